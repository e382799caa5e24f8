// What a refund shows the ledger: see "Refunds" in docs/protocol.md.

import { utf8ToBytes } from "@noble/hashes/utils.js";
import type { Execution, Hex, Purchase, ReceiptProof } from "./api.js";
import { Tag, bytes20, bytes32, bytes64, flag, fromHex, hash, join, millionths, toHex, u32, u64, u8 } from "./bytes.js";
import { ProofError } from "./errors.js";
import type { RefundBook, Tally, TallyPath } from "./index-api.js";
import { refundKind } from "./kinds.js";
import { climb } from "./merkle.js";
import { encodeHeader } from "./network.js";
import { attachEvidence, encodeTerms } from "./purchase.js";

/** The byte after the tag says what is hashed. */
const OF = { key: u8(0), value: u8(1), leaf: u8(2), refunds: u8(3) };
const MAX_DEPTH = 64;
const EMPTY = new Uint8Array(32);

/** The tally before a payment's first refund. */
export const NO_TALLY: Tally = { refunded: "0", digest: toHex(EMPTY) };

/** Returns the tally after one more refund. */
export function tallyWith(
  { refunded, digest }: Tally,
  { amount, reference }: Pick<Purchase, "amount" | "reference">,
): Tally {
  const next = hash(Tag.tally, OF.refunds, bytes32(digest), millionths(amount), utf8ToBytes(reference));
  return { refunded: `${BigInt(refunded) + BigInt(amount)}`, digest: toHex(next) };
}

export const sameTally = (a: Tally, b: Tally): boolean => a.refunded === b.refunded && a.digest === b.digest;

/** Leads from a paid receipt to a hash that the ledger knows to be in its past. Its header is number `place` of so many `leaves`. */
export interface PaidProof {
  receipt: Pick<ReceiptProof, "index" | "path" | "headers">;
  place: number;
  leaves: number;
  climb: Hex[];
}

/** Shows that a refund goes back to a payment's payer, and stays within that payment. */
export interface RefundEvidence {
  /** The chain that the original's id belongs to. */
  chain: Hex;
  original: Execution;
  path: TallyPath;
  paid?: PaidProof;
}

const side = (key: Uint8Array, depth: number) => (key[depth >> 3]! >> (7 - (depth % 8))) & 1;

/** Returns the root that a path leads to, and the one that has the next tally instead. */
function roots(payment: Hex, { tally, siblings, neighbour }: TallyPath, next: Tally): Uint8Array[] {
  const key = hash(Tag.tally, OF.key, bytes32(payment));
  const leaf = ({ refunded, digest }: Tally) =>
    hash(Tag.tally, OF.leaf, key, hash(Tag.tally, OF.value, bytes32(payment), millionths(refunded), bytes32(digest)));
  const branch = (depth: number, own: Uint8Array, sibling: Uint8Array) =>
    side(key, depth) ? hash(Tag.branch, sibling, own) : hash(Tag.branch, own, sibling);
  const isNew = sameTally(tally, NO_TALLY);
  let [before, after] = [isNew ? EMPTY : leaf(tally), leaf(next)];
  let fork = siblings.length;
  if (neighbour) {
    const other = bytes32(neighbour.key);
    for (fork = 0; fork < MAX_DEPTH && side(key, fork) === side(other, fork);) fork++;
    before = hash(Tag.tally, OF.leaf, other, bytes32(neighbour.value));
    after = branch(fork, after, before);
  }
  if (siblings.length > MAX_DEPTH || (neighbour && (!isNew || fork < siblings.length || fork === MAX_DEPTH))) {
    throw new ProofError("the index gave a path that no tree has");
  }
  for (let depth = fork - 1; depth >= 0; depth--) {
    const sibling = siblings[depth];
    if (sibling) before = branch(depth, before, bytes32(sibling));
    after = branch(depth, after, sibling ? bytes32(sibling) : EMPTY);
  }
  return [before, after];
}

const encodePath = (path: Hex[]) => join(u8(path.length), ...path.map(bytes32));

function encodeProof(lane: number, { receipt, place, leaves, climb }: PaidProof): Uint8Array {
  const header = receipt.headers[0]!;
  const inBlock = join(u8(lane), u32(receipt.index), encodePath(receipt.path), encodeHeader(header));
  return join(inBlock, bytes64(header.signature), u64(place), u64(leaves), encodePath(climb));
}

export function encodeEvidence({
  chain,
  original,
  path: { tally, siblings, neighbour },
  paid,
}: RefundEvidence): Uint8Array {
  const raw = original.transfer && fromHex(original.transfer.raw);
  return join(
    join(bytes32(chain), bytes20(original.payer), flag(!!raw), raw ? join(u8(raw.length), raw) : encodeTerms(original)),
    join(millionths(tally.refunded), bytes32(tally.digest), encodePath(siblings), flag(!!neighbour)),
    ...(neighbour ? [bytes32(neighbour.key), bytes32(neighbour.value)] : []),
    flag(!!paid),
    ...(paid ? [encodeProof(original.lane, paid)] : []),
  );
}

/** Turns a plain purchase into a refund of the original, in one of its payer's books. Its payments will carry the evidence. */
export function refundOf(plain: Purchase, evidence: RefundEvidence, book: RefundBook, fence = 0): Purchase {
  const { original, path, paid } = evidence;
  const swap = [u32(book.from), u8(book.bits), ...roots(original.id, path, tallyWith(path.tally, plain))];
  if (paid) swap.push(bytes32(climb(bytes32(paid.receipt.headers[0]!.hash), paid.place, paid.leaves, paid.climb)));
  if (fence) swap.push(u32(fence));
  const details = { kind: refundKind.name, raw: toHex(join(u8(refundKind.code), ...swap)) };
  const salt: Hex = `0x00000000${plain.salt.slice(10)}`;
  return attachEvidence({ ...plain, salt, refunds: original.id, details }, encodeEvidence(evidence));
}
