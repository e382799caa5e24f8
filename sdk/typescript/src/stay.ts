import type { Level } from "./api.js";
import { rank } from "./level.js";

/** How long a node may answer about an executed purchase without proving a higher level. */
const LONGEST_STAY_MS = 3000;

/** Bounds how long one node can keep a pursuit from the others with a receipt that is true, but old. */
export class Stay {
  /** The highest level proven so far, even if that was taken back. */
  #best: Level | undefined;
  /** When the present node has had its turn, once it has answered. */
  #until: number | undefined;
  /** Those of the present node. */
  #revocations = 0;

  get hadReceipt(): boolean {
    return this.#best !== undefined;
  }

  /** Notes the level that an answer proves, if any. */
  isOver(level: Level | undefined, now: number): boolean {
    if (level && (!this.#best || rank(level) > rank(this.#best))) [this.#best, this.#until] = [level, undefined];
    this.#until ??= now + LONGEST_STAY_MS;
    return this.#best !== undefined && now > this.#until;
  }

  /** Notes a revocation. A node's second ends the stay, since it can show and take back one receipt without end. */
  endsAtRevocation(): boolean {
    return ++this.#revocations > 1;
  }

  moved(): void {
    [this.#until, this.#revocations] = [undefined, 0];
  }
}

/** Keeps a node that says "pending" from holding a wait, which has no send to hedge. It asks the others in turn, beside the wait. */
export class SecondOpinion {
  #due: number | undefined;
  #asked = 0;
  #settledAt: number | undefined;

  /** Returns another node, once that has claimed a receipt. */
  instead(
    node: number,
    count: number,
    now: number,
    hasReceipt: (other: number) => Promise<boolean>,
  ): number | undefined {
    const settledAt = this.#settledAt;
    this.#settledAt = undefined;
    if (settledAt !== undefined || count === 1 || now < (this.#due ??= now + LONGEST_STAY_MS)) return settledAt;
    const other = (node + 1 + (this.#asked++ % (count - 1))) % count;
    this.#due = now + LONGEST_STAY_MS;
    hasReceipt(other).then(
      (has) => has && (this.#settledAt = other),
      () => {},
    );
    return undefined;
  }
}
