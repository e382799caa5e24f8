import type { AsOf, Position } from "./api.js";
import { SLIP_LIMIT_MS } from "./lookout.js";
import { SLOT_MS } from "./purchase.js";
import { PARTIAL_MS, WORRYING_LAG } from "./standby.js";

/** When a partial block was made, by the chain's time. That is NaN if a node has not said. */
const dateOf = ({ seq, part }: Position, slot = 0) => ({ seq, madeMs: (slot || NaN) * SLOT_MS + part * PARTIAL_MS });

/**
 * Says how old the events of one visit to a node may be when the loop gets them. The node calls them
 * current when it sends them, and they age on a slow link, behind a slow loop, or in a backlog.
 */
export class Pace {
  /** That of the latest event. */
  #seq = 0;
  #askedAt: number;
  /** The dates of the node's head, as last told, and of the latest partial block heard. They show a halt between the two, which seqs do not. */
  #told = { seq: 0, madeMs: NaN };
  #latest = this.#told;

  /** The chain had got to `head` at `headAt`. It is taken to have gone on steadily, until an event or the node's answer corrects that. */
  constructor(
    private head: number,
    private headAt: number,
  ) {
    if (!Number.isInteger(head)) this.head = 0;
    this.#askedAt = headAt;
  }

  /** Takes the slot of the head that the visit began with. */
  opened(head: Position, slot: number | undefined): void {
    this.#told = dateOf(head, slot);
  }

  /** Takes the slot of a partial block, before `heard`. */
  dated(position: Position, slot: number | undefined): void {
    this.#latest = dateOf(position, slot);
  }

  /** How long before the head a partial block was made. */
  #behindHeadMs(seq: number): number {
    const [steadyMs, datedMs] = [(this.head - seq) * PARTIAL_MS, this.#told.madeMs - this.#latest.madeMs];
    const known = seq < this.head && this.#latest.seq === seq && this.#told.seq === this.head;
    return known && datedMs > steadyMs ? datedMs : steadyMs;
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
    const ageMs = now - this.headAt + this.#behindHeadMs(seq);
    if (ageMs < 0) [this.head, this.headAt] = [seq, now];
    const ask = !stale && Math.min(ageMs, now - this.#askedAt) >= SLIP_LIMIT_MS;
    if (ask) this.#askedAt = now;
    return { old: ageMs >= WORRYING_LAG * PARTIAL_MS, ask };
  }

  /** Takes the node's answer, and when it was asked for: it may have queued behind the events. */
  saw(asOf: AsOf, askedAt: number, slot?: number): void {
    if (asOf.stale || !Number.isInteger(asOf.seq)) return;
    [this.head, this.headAt, this.#told] = [asOf.seq, askedAt, dateOf(asOf, slot)];
  }
}
