// A dry run and the refusal of a payout send nothing, so they cannot ask the ledger, and the absence of a record has no
// proof. They compare nodes instead. No call says on these grounds that a purchase is paid, or safe to pay afresh.

import type { Hex, LedgerRecord, Records } from "./api.js";
import { KestrelError } from "./errors.js";
import { MAX_RECORD_KEYS } from "./records.js";

const LAPS = 3;

export type Found = Pick<Records, "records" | "proof">;

/** Asks one node, which must be current, for final records. */
type Ask = (node: number, keys: Hex[]) => Promise<Found>;

/** Returns records on the word of two nodes, or of the client's only one. */
export async function agreedRecords(names: string[], keys: Hex[], ask: Ask): Promise<Found> {
  const [all, poll] = [[] as LedgerRecord[], new Agreement(names)];
  const textOf = ({ records }: Found) =>
    JSON.stringify(records.map(({ key, owner, deadline, value }) => [key, owner, deadline, value]));
  for (let from = 0; from < keys.length; from += MAX_RECORD_KEYS)
    all.push(...(await poll.reach((node) => ask(node, keys.slice(from, from + MAX_RECORD_KEYS)), textOf)).records);
  return { records: all };
}

/** Puts questions to nodes until two give the same answer. Nodes of one name count as one. One that fails is asked last from then on. */
export class Agreement {
  #order: number[];

  constructor(private readonly names: string[]) {
    this.#order = [...names.keys()];
  }

  async reach<T>(ask: (node: number) => Promise<T>, textOf: (answer: T) => string): Promise<T> {
    const [needed, saidBy] = [Math.min(2, new Set(this.names).size), new Map<string, Set<string>>()];
    let cause: unknown = "they differ";
    for (const node of Array<number[]>(LAPS).fill(this.#order).flat()) {
      try {
        const answer = await ask(node);
        const text = textOf(answer);
        const witnesses = (saidBy.get(text) ?? new Set<string>()).add(this.names[node]!);
        if (witnesses.size === needed) return answer;
        saidBy.set(text, witnesses);
      } catch (failure) {
        cause = failure;
        this.#order = [...this.#order.filter((other) => other !== node), node];
      }
    }
    throw new KestrelError(`without a proof, it takes the word of two nodes: ${cause}`, { cause });
  }
}
