// The steps that all proofs share.

import type { Anchor, AsOf, Hex, LedgerState } from "./api.js";
import { Tag, bytes32, hash, toHex, u64 } from "./bytes.js";
import { ProofError } from "./errors.js";
import { type Network, verifyAnchor } from "./network.js";

export const PAGE_SIZE = 16;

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

/** Returns the final block whose certified root commits to a state and to this root of the accounts. */
export function verifyState(network: Network, proof: Anchor & { state: LedgerState }, pages: Hex): number {
  const { header, level } = verifyAnchor(network, proof);
  const { closing, accounts, replay, governance, marks_standings, closed } = proof.state;
  const fields = [bytes32(closing), u64(accounts), bytes32(pages), bytes32(replay), bytes32(governance)];
  const marks = new Uint8Array(isSet(marks_standings) ? [1] : []);
  const root = hash(Tag.state, ...fields, marks, closed === undefined ? new Uint8Array() : bytes32(closed));
  if (level === "provisional" || toHex(root) !== header.state_root) {
    throw new ProofError("it is not under a certified state root");
  }
  return header.state_block;
}

/** Reads a flag that a proof may leave out. */
export function isSet(flag: boolean | undefined): boolean {
  if (flag !== undefined && typeof flag !== "boolean") throw new ProofError("a flag is neither true nor false");
  return flag === true;
}

/** Whether a position can be the end of the block whose state a proof shows. The proof only bounds its seq. */
export function fitsProof(at: AsOf, block: number, { state, headers }: Anchor & { state: LedgerState }): boolean {
  return at.block === block && at.hash === state.closing && at.seq < headers[0]!.seq;
}

/** A proof of the wrong shape is a bad proof like any other. */
export function strictly<T>(verify: () => T): T {
  try {
    return verify();
  } catch (cause) {
    throw cause instanceof ProofError ? cause : new ProofError(`the proof is malformed: ${cause}`, { cause });
  }
}
