import type { Hex, ProvenReceipt } from "./api.js";
import { marksRequest } from "./purchase.js";
import { NO_ID, UndecidedError } from "./errors.js";

const MOST_DECLINES = 256;

/** A client's latest attempts at requests that were declined, and are worth another try. */
export class RecentDeclines {
  #ids: Hex[] = [];

  note(receipt: ProvenReceipt): ProvenReceipt {
    if (marksRequest(receipt.salt) && receipt.reason !== "already_paid")
      this.#ids = [...this.#ids, receipt.id].slice(-MOST_DECLINES);
    return receipt;
  }

  has(id: Hex): boolean {
    return this.#ids.includes(id);
  }
}

/** Takes the place of an expiry, in a call that another may have made before. */
export const ownAttemptExpired = (): UndecidedError =>
  new UndecidedError(NO_ID, "this call's attempt has expired, but another call may have done the same");
