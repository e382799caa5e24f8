// internal/retry/nearby.go is its twin, and gives the reasons.

import type { AsOf } from "./api.js";

/** How much longer than the read node a far node may take to answer, before the client takes its own way there for full. */
const QUEUED_AFTER_MS = 80;
/** How long a purchase stays at a read node that is current, at a stale one that shows no progress, and at most. */
const USUAL_STAY_MS = 1500;
const STAY_PATIENCE_MS = 3000;
const LONGEST_STAY_MS = 15_000;

/** A status that was asked for beside a send. It shows that a node is alive, and how far it has got. */
export interface Glance {
  asOf: AsOf;
  at: number;
  roundTripMs: number;
}

/** Keeps a purchase's questions at the wallet's nearest read node, although it had to be sent through a farther node. */
export class Nearby {
  /** The read node is stale. The wallet then asks with `while_stale`, and does not hedge. */
  catchesUp = false;
  /** The answer to the latest send was late. */
  #queued = false;
  #seq = 0;
  #since = 0;
  #until = 0;
  #left = false;

  /** Whether to ask the read node about a send that had its answer after so long. */
  takes({ asOf, roundTripMs }: Glance, waitMs: number, now: number): boolean {
    [this.#queued, this.catchesUp, this.#seq] = [waitMs - roundTripMs > QUEUED_AFTER_MS, !!asOf.stale, asOf.seq];
    [this.#since, this.#until] = [now, now + (this.#queued ? STAY_PATIENCE_MS : USUAL_STAY_MS)];
    return !this.#left && (this.#queued || (!asOf.stale && !asOf.slow));
  }

  /** Takes an answer that fell short of the level, and returns whether to ask there again. */
  keeps({ stale, seq }: AsOf, now: number): boolean {
    if (this.#queued && this.catchesUp && seq > this.#seq)
      this.#until = Math.min(now + STAY_PATIENCE_MS, this.#since + LONGEST_STAY_MS);
    [this.catchesUp, this.#seq] = [!!stale, seq];
    this.#left ||= now >= this.#until || (this.catchesUp && !this.#queued);
    return !this.#left;
  }

  failed(): void {
    this.#left = true;
  }
}
