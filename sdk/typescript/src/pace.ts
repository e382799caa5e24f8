import type { AsOf } from "./api.js";
import { PARTIAL_MS, SLIP_LIMIT_MS, WORRYING_LAG } from "./lookout.js";

/**
 * Notices a subscription whose events keep coming, but more slowly than the chain makes them.
 * The node calls them current when it sends them, and they age on the way.
 */
export class Pace {
  /** That of the latest event. */
  #seq = 0;
  /** How old it may be. That grows whenever events are waited for longer than the chain takes to make them, until the node's answer corrects it. */
  #ageMs = 0;
  /** How long events have been waited for since the last question. */
  #unaskedMs = 0;

  /** Takes the seq that the events have reached, or zero if the last does not tell. Returns whether to ask the node how far it has got. */
  heard(seq: number, waitedMs: number, stale = false): boolean {
    if (!(seq > 0)) seq = this.#seq;
    const steps = Math.max(seq - this.#seq, 0);
    [this.#seq, this.#ageMs] = [seq, Math.max(this.#ageMs + waitedMs - steps * PARTIAL_MS, 0)];
    this.#unaskedMs += waitedMs;
    if (stale || Math.min(this.#ageMs, this.#unaskedMs) < SLIP_LIMIT_MS) return false;
    this.#unaskedMs = 0;
    return true;
  }

  /** Takes the node's answer, and how long that took: it may have queued behind the events. */
  saw({ seq, stale }: AsOf, tookMs: number): void {
    if (!stale && Number.isInteger(seq)) this.#ageMs = Math.max(tookMs + (seq - this.#seq) * PARTIAL_MS, 0);
  }

  /** Whether the latest event may be old. */
  get lags(): boolean {
    return this.#ageMs >= WORRYING_LAG * PARTIAL_MS;
  }
}
