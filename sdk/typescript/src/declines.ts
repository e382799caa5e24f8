import type { Address, Hex, PaymentRequest, ProvenReceipt } from "./api.js";
import { marksRequest } from "./purchase.js";
import { NO_ID, UndecidedError } from "./errors.js";
import { saleOf } from "./sale.js";

const MOST_DECLINES = 256;
const [FENCE_LIFETIME_MS, LEAST_FENCE] = [90_000, 3];

const fencesCode = (declined: ProvenReceipt): boolean =>
  !marksRequest(declined.salt) && declined.reason !== "overtaken" && !!saleOf(declined).fence;

const stands = ({ time }: ProvenReceipt, now: number): boolean => now < time - (time % 1000) + FENCE_LIFETIME_MS;

export const isWorthAnotherTry = (declined: ProvenReceipt): boolean =>
  marksRequest(declined.salt) && declined.reason !== "already_paid";

/** A client's latest attempts at requests that were declined, and are worth another try. */
export class RecentDeclines {
  #ids: Hex[] = [];
  /** Those that have put up a fence at a printed code. A private network shows that only to the payer's keys. */
  #atCodes: ProvenReceipt[] = [];

  note(receipt: ProvenReceipt): ProvenReceipt {
    if (isWorthAnotherTry(receipt)) this.add(receipt.id);
    if (fencesCode(receipt)) this.#atCodes = [receipt, ...this.#atCodes.filter((old) => stands(old, receipt.time))];
    return receipt;
  }

  codeFence(payer: Address, { payee, reference }: PaymentRequest, now: number): number | undefined {
    const latest = this.#atCodes.find((r) => r.payer === payer && r.payee === payee && r.reference === reference);
    return latest && stands(latest, now) ? Math.max(Number(`0x${latest.id.slice(10, 18)}`), LEAST_FENCE) : undefined;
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
