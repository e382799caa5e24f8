import type { AsOf } from "./api.js";
import { SLIP_LIMIT_MS } from "./lookout.js";
import { PARTIAL_MS, WORRYING_LAG } from "./standby.js";

/**
 * Says how old the events of one visit to a node may be when the loop gets them. The node calls them
 * current when it sends them, and they age on a slow link, behind a slow loop, or in a backlog.
 */
export class Pace {
  /** That of the latest event. */
  #seq = 0;
  #askedAt: number;

  /** The chain had got to `head` at `headAt`. It is taken to have gone on steadily, until an event or the node's answer corrects that. */
  constructor(
    private head: number,
    private headAt: number,
  ) {
    if (!Number.isInteger(head)) this.head = 0;
    this.#askedAt = headAt;
  }

  /**
   * Takes the seq that the events have reached, or zero if the last does not tell.
   * Returns whether that event may be old, and whether to ask the node how far it has got.
   */
  heard(seq: number, now: number, stale = false): { old: boolean; ask: boolean } {
    if (!(seq > 0)) seq = this.#seq || this.head;
    // A revocation is no older than what it takes back.
    if (seq < this.#seq) this.headAt += (this.#seq - seq) * PARTIAL_MS;
    this.#seq = seq;
    const ageMs = now - this.headAt + (this.head - seq) * PARTIAL_MS;
    if (ageMs < 0) [this.head, this.headAt] = [seq, now];
    const ask = !stale && Math.min(ageMs, now - this.#askedAt) >= SLIP_LIMIT_MS;
    if (ask) this.#askedAt = now;
    return { old: ageMs >= WORRYING_LAG * PARTIAL_MS, ask };
  }

  /** Takes the node's answer, and when it was asked for: it may have queued behind the events. */
  saw({ seq, stale }: AsOf, askedAt: number): void {
    if (!stale && Number.isInteger(seq)) [this.head, this.headAt] = [seq, askedAt];
  }
}
