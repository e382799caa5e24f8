// Records that have no proof, and that one node must not be able to make up or hide.

import type { Hex, LedgerRecord, Records } from "./api.js";
import { KestrelError } from "./errors.js";
import { MAX_RECORD_KEYS } from "./records.js";

const LAPS = 3;

export type Found = Pick<Records, "records">;

/** Asks one node, which must be current, for final records. */
type Ask = (node: number, keys: Hex[]) => Promise<Found>;

/** Returns records on the word of two nodes, or of the client's only one. Nodes of one name count as one. */
export async function agreedRecords(names: string[], keys: Hex[], ask: Ask): Promise<Found> {
  const all: LedgerRecord[] = [];
  for (let from = 0; from < keys.length; from += MAX_RECORD_KEYS)
    all.push(...(await poll(names, keys.slice(from, from + MAX_RECORD_KEYS), ask)));
  return { records: all };
}

async function poll(names: string[], keys: Hex[], ask: Ask): Promise<LedgerRecord[]> {
  const [needed, saidBy] = [Math.min(2, new Set(names).size), new Map<string, Set<string>>()];
  let cause: unknown = "they differ";
  for (let turn = 0; turn < LAPS * names.length; turn++) {
    const node = turn % names.length;
    try {
      const { records } = await ask(node, keys);
      const answer = JSON.stringify(records.map(({ key, owner, deadline, value }) => [key, owner, deadline, value]));
      const witnesses = (saidBy.get(answer) ?? new Set<string>()).add(names[node]!);
      if (witnesses.size === needed) return records;
      saidBy.set(answer, witnesses);
    } catch (failure) {
      cause = failure;
    }
  }
  throw new KestrelError(`without a proof, it takes the word of two nodes: ${cause}`, { cause });
}
