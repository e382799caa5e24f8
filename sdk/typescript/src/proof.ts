// Proofs of receipts and balances, as docs/protocol.md defines them.

import type { Account, Amount, BalanceProof, Execution, Level, ReceiptProof } from "./api.js";
import { Tag, bytes20, bytes32, fromHex, hash, join, millionths, toBigInt, u64, u8 } from "./bytes.js";
import { ProofError } from "./errors.js";
import { PAGE_SIZE, climb, isSet, strictly, verifyState } from "./merkle.js";
import { parseAddress } from "./money.js";
import { type Network, verifyAnchor } from "./network.js";
import { kindOf } from "./postings.js";
import { purchaseId, termsBeyondId } from "./purchase.js";
import { reasonNumber } from "./reason.js";
import { recordKey, verifyPath } from "./records.js";

const LIFETIME_SLOTS = 120;
const REASON_FOLLOWS = 8;
const STANDINGS = 0;
const STANDING_MARK = 0x80;
const OUTCOMES = ["paid", "declined", "duplicate", "void"];

export function receiptLeaf(receipt: Execution): Uint8Array {
  const { id, payer, lane, outcome, reason } = receipt;
  if (!OUTCOMES.includes(outcome)) throw new ProofError(`no outcome is called ${outcome}`);
  const why = reason === undefined ? 0 : reasonNumber(reason);
  if (why === undefined) throw new ProofError(`no reason is called ${reason}`);
  const what = OUTCOMES.indexOf(outcome) + 1;
  return hash(
    Tag.receipt,
    bytes32(id),
    bytes20(payer),
    u8(lane),
    why < 16 ? u8(what + 16 * why) : join(u8(what + REASON_FOLLOWS), u8(why)),
    termsBeyondId(receipt),
  );
}

export function pageLeaf(page: Account[]): Uint8Array {
  return hash(Tag.page, ...page.map((a) => join(bytes20(a.address), millionths(a.balance), markedNonce(a))));
}

function markedNonce({ nonce, has_standing }: Account): Uint8Array {
  const bytes = u64(nonce);
  if (bytes[0]! >= STANDING_MARK) throw new ProofError("no nonce is that high");
  if (isSet(has_standing)) bytes[0]! |= STANDING_MARK;
  return bytes;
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

/**
 * Returns an account's balance and the final block at whose end it had that, or throws a ProofError.
 * It adds the held money and the flags if the proof has them. That there are none is proven only if `proof.state.marks_standings` is set.
 */
export function verifyBalance(
  network: Network,
  account: string,
  proof: BalanceProof,
): { balance: Amount; block: number; held?: Amount; flags?: number } {
  const address = parseAddress(account);
  return strictly(() => {
    const count = Math.ceil(proof.state.accounts / PAGE_SIZE);
    const block = verifyState(network, proof, climb(pageLeaf(proof.page), proof.page_index, count, proof.path));
    const row = proof.page.find((a) => a.address === address);
    if (!row) throw new ProofError("the account is not under a certified state root");
    if (row.has_standing && !proof.standing) throw new ProofError("it leaves out the account's held money and flags");
    if (!proof.standing) return { balance: row.balance, block };
    const standing = fromHex(verifyPath(proof.state, recordKey(STANDINGS, bytes20(address)), proof.standing).value);
    return { balance: row.balance, block, held: `${toBigInt(standing.subarray(0, 8))}`, flags: standing.at(-1)! };
  });
}
