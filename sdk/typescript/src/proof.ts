// Proofs of receipts and balances, as docs/protocol.md defines them.

import type { Account, Amount, BalanceProof, Execution, Hex, Level, ReceiptProof } from "./api.js";
import { Tag, bytes20, bytes32, hash, join, millionths, toHex, u64, u8 } from "./bytes.js";
import { ProofError } from "./errors.js";
import { parseAddress } from "./money.js";
import { type Network, verifyAnchor } from "./network.js";
import { kindOf } from "./postings.js";
import { purchaseId, termsBeyondId } from "./purchase.js";
import { REASON_NUMBERS } from "./reason.js";

const LIFETIME_SLOTS = 120;
const PAGE_SIZE = 16;
const OUTCOMES = ["paid", "declined", "duplicate", "void"];

/** Returns the root of a tree of `count` leaves that has this leaf and path. */
export function climb(node: Uint8Array, index: number, count: number, path: Hex[]): Hex {
  if (!Number.isSafeInteger(index) || index < 0 || index >= count) throw new ProofError("the index is out of range");
  const siblings = path.map(bytes32);
  const take = () => {
    const sibling = siblings.shift();
    if (!sibling) throw new ProofError("the path is too short");
    return sibling;
  };
  for (; count > 1; index = Math.floor(index / 2), count = Math.ceil(count / 2)) {
    if (index % 2 === 1) node = hash(Tag.branch, take(), node);
    else if (index + 1 < count) node = hash(Tag.branch, node, take());
  }
  if (siblings.length > 0) throw new ProofError("the path is too long");
  return toHex(node);
}

export function receiptLeaf(receipt: Execution): Uint8Array {
  const { id, payer, lane, outcome, reason } = receipt;
  if (!OUTCOMES.includes(outcome)) throw new ProofError(`no outcome is called ${outcome}`);
  const why = reason !== undefined && Object.hasOwn(REASON_NUMBERS, reason) ? REASON_NUMBERS[reason] : 0;
  if (reason !== undefined && why === 0) throw new ProofError(`no reason is called ${reason}`);
  return hash(
    Tag.receipt,
    bytes32(id),
    bytes20(payer),
    u8(lane),
    u8(OUTCOMES.indexOf(outcome) + 1 + 16 * why),
    termsBeyondId(receipt),
  );
}

export function pageLeaf(page: Account[]): Uint8Array {
  return hash(Tag.page, ...page.map((a) => join(bytes20(a.address), millionths(a.balance), u64(a.nonce))));
}

/**
 * Returns the level that a proof establishes for a receipt, or throws a ProofError. A shop must still
 * check that the payee, amount and reference are its own, and that the outcome is paid.
 */
export function verifyReceipt(network: Network, receipt: Execution, proof: ReceiptProof): Level {
  return strictly(() => {
    if (!consistent(network, receipt)) throw new ProofError("the receipt's id is that of other terms");
    const { header, level } = verifyAnchor(network, proof);
    if (climb(receiptLeaf(receipt), proof.index, header.count, proof.path) !== header.receipts) {
      throw new ProofError(`the receipt is not in partial block ${header.seq}`);
    }
    // Otherwise retired keys could put a new purchase into their own epoch. A transfer's id does not cover its expiry.
    const slotsLeft = 2 * receipt.expiry - 1 - header.slot;
    if (
      receipt.outcome !== "void" &&
      !kindOf(receipt).neverExpires &&
      !(slotsLeft >= 0 && slotsLeft <= LIFETIME_SLOTS)
    ) {
      throw new ProofError(`the purchase could not have executed in partial block ${header.seq}`);
    }
    return level;
  });
}

function consistent(network: Network, receipt: Execution): boolean {
  return kindOf(receipt).describes?.(receipt) ?? receipt.id === purchaseId({ ...receipt, chain_id: network.chainId });
}

/** Returns an account's balance and the final block at whose end it held, or throws a ProofError. */
export function verifyBalance(
  network: Network,
  account: string,
  proof: BalanceProof,
): { balance: Amount; block: number } {
  const address = parseAddress(account);
  return strictly(() => {
    const { header, level } = verifyAnchor(network, proof);
    const { closing, accounts, replay, governance } = proof.state;
    const count = u64(accounts);
    const pages = climb(pageLeaf(proof.page), proof.page_index, Math.ceil(accounts / PAGE_SIZE), proof.path);
    const root = toHex(hash(Tag.state, bytes32(closing), count, bytes32(pages), bytes32(replay), bytes32(governance)));
    const row = proof.page.find((a) => a.address === address);
    if (level === "provisional" || root !== header.state_root || !row) {
      throw new ProofError("the account is not under a certified state root");
    }
    return { balance: row.balance, block: header.state_block };
  });
}

/** A proof of the wrong shape is a bad proof like any other. */
export function strictly<T>(verify: () => T): T {
  try {
    return verify();
  } catch (cause) {
    throw cause instanceof ProofError ? cause : new ProofError(`the proof is malformed: ${cause}`, { cause });
  }
}
