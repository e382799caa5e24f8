// A queue of one client's calls for each account. It only saves time: the keyring's version is what keeps them correct.

import type { Hex } from "./api.js";
import { abortable, settlesWithin } from "./wait.js";

/**
 * A change of keys takes about this long to learn that it has lost a race. So waiting longer would gain nothing,
 * and a call that is stuck at a prompt or a seal cannot hold up the others.
 */
const LONGEST_TURN_MS = 2000;

export class Turns {
  /** The end of each account's latest turn. */
  readonly #latest = new Map<Hex, Promise<void>>();

  /** Does the work once the account's earlier turns have ended. */
  take<T>(account: Hex, signal: AbortSignal | undefined, work: () => Promise<T>): Promise<T> {
    const earlier = this.#latest.get(account) ?? Promise.resolve();
    const result = abortable(earlier, signal).then(work);
    const ended: Promise<void> = earlier.then(async () => {
      await settlesWithin(result, LONGEST_TURN_MS);
      if (this.#latest.get(account) === ended) this.#latest.delete(account);
    });
    this.#latest.set(account, ended);
    return result;
  }
}
