import type { Address, Hex, PaymentRequest, ProvenReceipt } from "./api.js";
import { marksRequest } from "./purchase.js";
import { NO_ID, UndecidedError } from "./errors.js";
import { attemptsRequest } from "./request.js";
import { saleOf } from "./sale.js";

const MOST_DECLINES = 256;
export const FENCE_LIFETIME_MS = 90_000;
const LEAST_FENCE = 3;
const WITHOUT_FENCE: unknown[] = ["overtaken", "already_paid", "request_too_old", "request_cancelled"];

/** Whether the decline of a sale or a hold rules out all of its account's earlier attempts at that request or code. */
export const putsUpFence = (declined: ProvenReceipt): boolean =>
  !WITHOUT_FENCE.includes(declined.reason) && !!saleOf(declined).fence;

const fenceOf = (declined: ProvenReceipt | undefined, now: number): number | undefined =>
  declined && stands(declined, now) ? Math.max(Number(`0x${declined.id.slice(10, 18)}`), LEAST_FENCE) : undefined;

const stands = ({ time }: ProvenReceipt, now: number): boolean => now < time - (time % 1000) + FENCE_LIFETIME_MS;

export const isWorthAnotherTry = (declined: ProvenReceipt): boolean =>
  marksRequest(declined.salt) && declined.reason !== "already_paid";

/** A client's latest attempts at requests that were declined, and are worth another try. */
export class RecentDeclines {
  #ids: Hex[] = [];
  /** Those that have put up a fence at a printed code. A private network shows that only to the payer's keys. */
  #atCodes: ProvenReceipt[] = [];
  /** The latest that have put one up at a request, for a caller that does not read the fence. */
  #atRequests: ProvenReceipt[] = [];

  note(receipt: ProvenReceipt): ProvenReceipt {
    if (isWorthAnotherTry(receipt)) this.add(receipt.id);
    if (!putsUpFence(receipt)) return receipt;
    if (marksRequest(receipt.salt)) this.#atRequests = [receipt, ...this.#atRequests].slice(0, MOST_DECLINES);
    else this.#atCodes = [receipt, ...this.#atCodes.filter((old) => stands(old, receipt.time))];
    return receipt;
  }

  codeFence(payer: Address, { payee, reference }: PaymentRequest, now: number): number | undefined {
    const latest = this.#atCodes.find((r) => r.payer === payer && r.payee === payee && r.reference === reference);
    return fenceOf(latest, now);
  }

  requestFence(payer: Address, request: PaymentRequest, now: number): number | undefined {
    const latest = this.#atRequests.find(
      (r) => r.payer === payer && r.salt === request.salt && attemptsRequest(r, request),
    );
    return fenceOf(latest, now);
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
