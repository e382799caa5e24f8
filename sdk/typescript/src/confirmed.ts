// A dry run and the refusal of a payout send nothing, so they cannot ask the ledger, and the absence of a record has no
// proof. They compare nodes instead. No call says on these grounds that a purchase is paid, or safe to pay afresh.

import type { Hex, LedgerRecord, Records } from "./api.js";
import { KestrelError } from "./errors.js";
import { isForbidden } from "./login.js";
import { MAX_RECORD_KEYS } from "./records.js";

const LAPS = 3;

export type Found = Pick<Records, "records" | "proof">;

/** What one node, which must be current, has said of some final records. */
export type Said = Found & { sliced?: boolean };

type Ask = (node: number, keys: Hex[]) => Promise<Said>;

/** Returns records on the word of two nodes, or of the client's only one. */
export async function agreedRecords(names: string[], keys: Hex[], ask: Ask): Promise<Found> {
  const [all, poll] = [[] as LedgerRecord[], new Agreement(names)];
  const textOf = ({ records }: Found) =>
    JSON.stringify(records.map(({ key, owner, deadline, value }) => [key, owner, deadline, value]));
  for (let from = 0; from < keys.length; from += MAX_RECORD_KEYS)
    all.push(...(await poll.reach((node) => ask(node, keys.slice(from, from + MAX_RECORD_KEYS)), textOf)).records);
  return { records: all };
}

/** Puts questions to nodes until two give the same answer. One that fails is asked last from then on. */
export class Agreement {
  #order: number[];
  /** Names each node's word. All sliced nodes share a name, since they may repeat one parent. One that refuses the caller has none. */
  readonly #witnesses: (string | undefined)[];

  constructor(private readonly names: string[]) {
    [this.#order, this.#witnesses] = [[...names.keys()], [...names]];
  }

  /** Whether the client has no two nodes whose word is independent. */
  get isAlone(): boolean {
    return new Set(this.#witnesses.filter(Boolean)).size === 1;
  }

  /** The sliced nodes that make up a client's only witness must all give the answer. */
  async reach(ask: (node: number) => Promise<Said>, textOf: (answer: Found) => string): Promise<Found> {
    const [saidBy, latest] = [new Map<string, Set<string>>(), new Map<string, string>()];
    const allGave = (text: string) =>
      this.names.every((name, node) => !this.#witnesses[node] || latest.get(name) === text);
    let cause: unknown = "they differ";
    for (const node of Array<number[]>(LAPS).fill(this.#order).flat()) {
      try {
        const answer = await ask(node);
        const text = textOf(answer);
        const witness = (this.#witnesses[node] = answer.sliced ? "sliced" : this.names[node]!);
        const witnesses = (saidBy.get(text) ?? new Set<string>()).add(witness);
        latest.set(this.names[node]!, text);
        if (witnesses.size > 1 || (this.isAlone && allGave(text))) return answer;
        saidBy.set(text, witnesses);
      } catch (failure) {
        cause = failure;
        if (isForbidden(failure)) this.#witnesses[node] = undefined;
        this.#order = [...this.#order.filter((other) => other !== node), node];
      }
    }
    throw new KestrelError(`without a proof, it takes the word of two nodes: ${cause}`, { cause });
  }
}
