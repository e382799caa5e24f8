import { uptimeMs } from "#platform";
import type { Status } from "./api.js";
import { SLOT_MS } from "./purchase.js";

/** Beyond this, a difference between the wall clock's progress and the others' is no rounding error. */
const JUMP_MS = 2000;

/** A reading of all the device's clocks, in milliseconds. */
export interface Instant {
  wall: number;
  monotonic: number;
  uptime: number;
}

export function readDeviceClocks(): Instant {
  return { wall: Date.now(), monotonic: performance.now(), uptime: uptimeMs() };
}

/** The monotonic clock may stop during sleep, and the uptime may be coarse or missing, so take the larger. */
export function elapsedMs(from: Instant, to = readDeviceClocks()): number {
  return Math.max(to.monotonic - from.monotonic, to.uptime - from.uptime);
}

/**
 * Keeps the chain's time between two answers from nodes. It runs on clocks that nobody can set. In a browser those
 * may stop while the device sleeps, so the wall clock serves as a hint that it is time to ask again, and for nothing else.
 */
export class ChainClock {
  #last: { told: number; asked: Instant } | undefined;

  /**
   * Takes the time from a status that was asked for at the instant. It returns false if the
   * status has none: a stale node's time is old, and a chain has no time before its first block.
   */
  set({ slot, as_of }: Status, asked: Instant): boolean {
    if (as_of.stale || !(slot > 0)) return false;
    if (!this.#last || asked.monotonic >= this.#last.asked.monotonic)
      this.#last = { told: (slot + 0.5) * SLOT_MS, asked };
    return true;
  }

  /** In milliseconds since 1970, or undefined until a node has told it. */
  now(): number | undefined {
    return this.#last && this.#last.told + elapsedMs(this.#last.asked);
  }

  /** Whether a node was asked within so long, and the wall clock has not jumped since. */
  isFresh(withinMs: number): boolean {
    if (!this.#last) return false;
    const [{ asked }, now] = [this.#last, readDeviceClocks()];
    const age = elapsedMs(asked, now);
    return age < withinMs && Math.abs(now.wall - asked.wall - age) < JUMP_MS;
  }
}
