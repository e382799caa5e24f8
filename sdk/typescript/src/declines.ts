import type { Hex, ProvenReceipt } from "./api.js";
import { marksRequest } from "./purchase.js";
import { NO_ID, UndecidedError } from "./errors.js";

const MOST_DECLINES = 256;

export const isWorthAnotherTry = (declined: ProvenReceipt): boolean =>
  marksRequest(declined.salt) && declined.reason !== "already_paid";

/** A client's latest attempts at requests that were declined, and are worth another try. */
export class RecentDeclines {
  #ids: Hex[] = [];

  note(receipt: ProvenReceipt): ProvenReceipt {
    if (isWorthAnotherTry(receipt)) this.add(receipt.id);
    return receipt;
  }

  add(id: Hex): void {
    if (!this.has(id)) this.#ids = [...this.#ids, id].slice(-MOST_DECLINES);
  }

  has(id: Hex): boolean {
    return this.#ids.includes(id);
  }
}

/** Takes the place of an expiry, in a call that another may have made before. */
export const ownAttemptExpired = (): UndecidedError =>
  new UndecidedError(NO_ID, "this call's attempt has expired, but another call may have done the same");
