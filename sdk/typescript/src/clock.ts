import { uptimeMs } from "#platform";

/** Beyond this, a difference between the wall clock's progress and the others' is no rounding error. */
const JUMP_MS = 2000;

/** How far a node's time may be ahead of what is known. */
export const TIME_TOLERANCE_MS = 10_000;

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
 * may stop while the device sleeps, so the wall clock serves as a hint that it is time to ask again.
 * It also spares a node the proof of a time that it has reached itself.
 */
export class ChainClock {
  #last: { told: number; asked: Instant } | undefined;
  #proven: { reached: number; at: Instant } | undefined;

  set(told: number, asked: Instant): void {
    if (!this.#last || asked.monotonic >= this.#last.asked.monotonic) this.#last = { told, asked };
  }

  /** Whether a time is not much later than the device's, or than what follows from a proven one. */
  expects(told: number): boolean {
    return told - Math.max(Date.now(), this.#provenNow()) < TIME_TOLERANCE_MS;
  }

  #provenNow(): number {
    return this.#proven ? this.#proven.reached + elapsedMs(this.#proven.at) : 0;
  }

  prove(reached: number): void {
    this.#proven = { reached, at: readDeviceClocks() };
  }

  /** In milliseconds since 1970, or undefined until a node has told it. */
  now(): number | undefined {
    return this.#last && this.#last.told + elapsedMs(this.#last.asked);
  }

  /** How far `now` is ahead of what a final block has proven. */
  leadMs(): number {
    return Math.max((this.now() ?? Infinity) - this.#provenNow(), 0);
  }

  /** Whether a node was asked within so long, and the wall clock has not jumped since. */
  isFresh(withinMs: number): boolean {
    if (!this.#last) return false;
    const [{ asked }, now] = [this.#last, readDeviceClocks()];
    const age = elapsedMs(asked, now);
    return age < withinMs && Math.abs(now.wall - asked.wall - age) < JUMP_MS;
  }
}
