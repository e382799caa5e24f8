import type { Level, RequestReceipt } from "./api.js";
import { LEVELS, rank } from "./level.js";
import type { Network } from "./network.js";

/** Ten seconds of partial blocks. A node that is so far behind knows that it is stale. */
const GREATEST_LAG = 100;

type Seqs = Record<Level, number>;

/** The latest seq that a client has reported at each level, and that no restart has undone since. */
export class Seen {
  readonly #all: Seqs = { provisional: 0, locked: 0, final: 0, sealed: 0 };
  /** Only those that came with a proof. */
  readonly #proven: Seqs = { ...this.#all };
  #epoch = 0;

  constructor(private readonly network: Network) {}

  latest(level: Level): number {
    this.#forgetUndone();
    return this.#all[level];
  }

  latestProven(level: Level): number {
    this.#forgetUndone();
    return this.#proven[level];
  }

  note(level: Level, seq: number, proven = false): void {
    if (!Number.isSafeInteger(seq)) return; // It may come from a receipt without a proof.
    this.#raise(this.#all, level, seq);
    if (proven) this.#raise(this.#proven, level, seq);
  }

  noteReceipt(receipt: RequestReceipt): void {
    this.note(receipt.level, receipt.seq, !!(receipt.proof || receipt.record));
  }

  /**
   * Takes the position of a node that is short of what the client has seen. If that node is current, an unproven seq
   * far beyond it was a lie, and must not make the client refuse honest nodes.
   */
  doubt({ seq = Infinity, stale }: { seq: number | undefined; stale: boolean }): void {
    for (const level of LEVELS) {
      if (!stale && this.#all[level] > seq + GREATEST_LAG) this.#all[level] = this.#proven[level];
    }
  }

  #raise(seqs: Seqs, level: Level, seq: number): void {
    this.#forgetUndone();
    for (const lower of LEVELS.slice(0, rank(level) + 1)) seqs[lower] = Math.max(seqs[lower], seq);
  }

  #forgetUndone(): void {
    for (const { epoch, restart, base } of this.network.committees) {
      if (!restart || epoch <= this.#epoch) continue;
      for (const seqs of [this.#all, this.#proven])
        for (const level of LEVELS) seqs[level] = Math.min(seqs[level], base.seq);
    }
    this.#epoch = this.network.committee.epoch;
  }
}
