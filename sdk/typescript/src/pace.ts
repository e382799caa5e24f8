import { PARTIAL_MS, SLIP_LIMIT_MS, WORRYING_LAG } from "./lookout.js";

/**
 * Notices a subscription whose events keep coming, but more slowly than the chain makes them.
 * The node calls them current when it sends them, and they age on the way.
 */
export class Pace {
  /** That of the latest event, and the one that a lagging subscriber must reach. */
  #seq = 0;
  #staleBefore = 0;
  /** How much longer recent events were waited for than the chain took to make them. */
  #lostMs = 0;

  /** Takes the seq that the events have reached. Returns whether to ask the node how far it has got. */
  heard(seq: number, waitedMs: number): boolean {
    const steps = Math.max(seq - this.#seq, 0);
    [this.#seq, this.#lostMs] = [seq, Math.max(this.#lostMs + waitedMs - steps * PARTIAL_MS, 0)];
    const ask = steps > 0 && this.#lostMs >= SLIP_LIMIT_MS;
    if (ask) this.#lostMs = 0;
    return ask;
  }

  /** Takes the node's answer. */
  saw(seq: number): void {
    if (seq >= this.#seq + WORRYING_LAG) this.#staleBefore = seq;
  }

  /** Whether the latest event is known to be old. */
  get lags(): boolean {
    return this.#seq < this.#staleBefore;
  }
}
