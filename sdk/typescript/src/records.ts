// The ledger's lasting records and their proofs, as docs/protocol.md defines them.

import type { Hex, LedgerRecord, LedgerState, Level, RecordPath, RecordProof, Records } from "./api.js";
import { Tag, bytes32, fromHex, hash, join, toBigInt, toHex, u32, u8 } from "./bytes.js";
import { ProofError } from "./errors.js";
import type { Network } from "./network.js";
import { PAGE_SIZE, climb, fitsProof, strictly, verifyState } from "./merkle.js";

/** The most keys that one call may ask for. */
export const MAX_RECORD_KEYS = 256;

/** Returns the key of a record: its table's number, and then the parts. */
export function recordKey(table: number, ...parts: Uint8Array[]): Hex {
  return toHex(join(u8(table), ...parts));
}

/** Returns a record and the final block at whose end the ledger had it, or throws a ProofError. Its deadline may have passed. */
export function verifyRecord(network: Network, key: Hex, proof: RecordProof): { record: LedgerRecord; block: number } {
  return strictly(() => ({
    block: verifyState(network, proof, proof.accounts_root),
    record: verifyPath(proof.state, key, proof.path),
  }));
}

/** Returns the members that an answer without a proof has, and only the records that were asked for. */
export function unprovenRecords(keys: Hex[], level: Level, { records, as_of }: Records): Records {
  const asked = new Set(keys.map((key) => key.toLowerCase()));
  if (!Array.isArray(records) || !records.every((record) => asked.has(record?.key))) {
    throw new ProofError("the answer is no list of the records that were asked for");
  }
  return { records, level, as_of };
}

/** Returns what an answer's proof shows: the record, or none if that has expired since. Absence needs no proof. */
export function checkRecord(network: Network, key: Hex, answer: Records): Records {
  const claim = unprovenRecords([key], "final", answer);
  if (claim.records.length === 0) return claim;
  if (!answer.proof) throw new ProofError("the node gave no proof");
  const { record, block } = verifyRecord(network, key, answer.proof);
  if (!fitsProof(answer.as_of, block, answer.proof)) {
    throw new ProofError("the proof is for another block");
  }
  const expired = record.deadline !== undefined && 2 * record.deadline <= answer.proof.headers[0]!.slot;
  return { ...claim, records: expired ? [] : [record], proof: answer.proof };
}

/** Returns the record with this key that a path shows to be in a state. */
export function verifyPath(state: LedgerState, key: Hex, path: RecordPath): LedgerRecord {
  u32(path.row); // Nothing hashes it, and arithmetic would take text too.
  const [page, live] = [fromHex(path.page), fromHex(path.live)];
  const [index, count] = [Math.floor(path.row / PAGE_SIZE), Math.ceil(path.count / PAGE_SIZE)];
  const pages = climb(hash(Tag.records, u8(0), page), index, count, path.page_path);
  const summary = join(u32(path.size), u32(path.count), bytes32(pages), hash(Tag.records, u8(1), live));
  const log = climb(hash(Tag.records, u8(2), summary), path.segment, path.segments, path.segment_path);
  const replay = toHex(hash(Tag.records, u8(3), bytes32(path.memory), u32(path.segments), bytes32(log)));
  const record = decodePage(page)[path.row % PAGE_SIZE];
  if (replay !== state.replay || record?.key !== key || !(live[path.row >> 3]! & (1 << (path.row & 7)))) {
    throw new ProofError("the record is not in that state");
  }
  return record;
}

function decodePage(page: Uint8Array): LedgerRecord[] {
  const records: LedgerRecord[] = [];
  let at = 0;
  const take = (size: number) => page.subarray(at, (at += size));
  const number = (size: number) => Number(toBigInt(take(size)));
  while (at < page.length) {
    const [deadline, key, owner] = [number(4), toHex(take(number(1) + 1)), toHex(take(20))];
    records.push({ key, owner, ...(deadline > 0 && { deadline }), value: toHex(take(number(2))) });
  }
  return records;
}
