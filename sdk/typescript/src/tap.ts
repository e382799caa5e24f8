// What `Client.tap` signs before it connects. It follows the Go client's Tap.

import type { Hex, PaymentRequest, Purchase } from "./api.js";
import { LONGEST_LIFETIME_MS, purchaseId, signPaymentAsync } from "./purchase.js";
import { isReusable, purchaseOf } from "./request.js";
import type { Signer } from "./signer.js";
import { abortable } from "./wait.js";

/** A payment that goes to a node with the request to connect. */
export interface Ahead {
  id: Hex;
  lane: number;
  payment: Hex;
}

/**
 * Returns the purchase that `payRequest` will begin with, if no node's answer can change that.
 * The device's clock only keeps it from signing what `payRequest` would refuse to.
 */
export function fixedAttempt(request: PaymentRequest, payer: Hex, extra: bigint): Purchase | undefined {
  if (request.since || isReusable(request) || request.expiry * 1000 - Date.now() > LONGEST_LIFETIME_MS)
    return undefined;
  return request.amount === "0" && !extra ? undefined : purchaseOf(request, payer, { extra });
}

export async function signAhead(purchase: Purchase, key: Signer, lane: number, signal?: AbortSignal): Promise<Ahead> {
  signal?.throwIfAborted(); // Nobody is asked to consent to what has been cancelled.
  const payment = await abortable(signPaymentAsync(purchase, key, lane, undefined, signal), signal);
  return { id: purchaseId(purchase), lane, payment };
}
