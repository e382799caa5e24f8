import { LONGEST_DIAL_DELAY_MS } from "#platform";

/** Chromium counts the failures of up to four minutes. Its delay doubles with each, and is negligible for the first few. */
const MEMORY_MS = 240_000;
const HARMLESS_FAILURES = 8;

/** After many failed WebSockets, a browser holds each new one back. That is no silence of the node's. */
class Throttle {
  longestDelayMs = LONGEST_DIAL_DELAY_MS;
  /** When the latest ones failed. */
  readonly #failures: number[] = [];

  failed(now: number): void {
    if (this.#failures.push(now) > HARMLESS_FAILURES) this.#failures.shift();
  }

  /** How long the next one may be held back. */
  delayMs(now: number): number {
    return this.#failures.length === HARMLESS_FAILURES && now - this.#failures[0]! < MEMORY_MS
      ? this.longestDelayMs
      : 0;
  }
}

/** The browser counts for all of a page's clients together. */
export const throttle = new Throttle();
