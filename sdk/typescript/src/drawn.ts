import type { Hex } from "./api.js";
import { FENCE_LIFETIME_MS } from "./declines.js";

/**
 * The latest attempt to which a client has given a random retry, for each payer at each request.
 * Nobody can have made that one before, so its decline is news without any clock.
 */
export class DrawnAttempts {
  /** By the fence's key, oldest first. */
  readonly #latest = new Map<Hex, { retry: number; id: Hex; until: number }>();
  /** The ids of those that no call has begun to pay. */
  readonly #unpaid = new Set<Hex>();

  add(key: Hex, retry: number, id: Hex, now: number): void {
    this.#drop(key);
    for (const [old, { until }] of this.#latest) {
      if (until > now) break;
      this.#drop(old);
    }
    this.#latest.set(key, { retry, id, until: now + FENCE_LIFETIME_MS });
    this.#unpaid.add(id);
  }

  find(key: Hex): { retry: number; id: Hex } | undefined {
    return this.#latest.get(key);
  }

  /** Whether the purchase was drawn here, and no call has paid it before. */
  take(id: Hex): boolean {
    return this.#unpaid.delete(id);
  }

  /** Notes an attempt that a call has drawn for itself, and that may thus follow the latest one's decline. */
  outdate(key: Hex): void {
    const drawn = this.#latest.get(key);
    if (drawn) this.#unpaid.delete(drawn.id);
  }

  #drop(key: Hex): void {
    this.outdate(key);
    this.#latest.delete(key);
  }
}
