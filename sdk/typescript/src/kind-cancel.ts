// The kind by which a request's payee cancels it.

import type { Hex, PaymentRequest, Purchase } from "./api.js";
import { bytes8, flag, millionths, u32 } from "./bytes.js";
import type { Kind } from "./kind.js";
import { encodeParts, parseParts } from "./parts.js";
import { detailsOf, encodeNonce } from "./sale.js";

export const cancelKind = {
  name: "cancel_request",
  code: 5,
  legs: ({ payer, payee }) => [{ from: payer, to: payee, amount: "0", type: "noted" }],
} satisfies Kind;

/** Returns the purchase that cancels a request. It must expire no later than that. */
export function cancellationOf(request: PaymentRequest, expiry: number, salt: Hex): Purchase {
  const { chain_id, payee, reference, since = 0, hold_seconds = 0, open = false } = request;
  const terms = [millionths(request.amount), u32(request.expiry), bytes8(request.salt), u32(since), u32(hold_seconds)];
  const parts = encodeParts(parseParts(request.parts));
  const details = detailsOf(cancelKind, ...terms, flag(open), parts, encodeNonce(request.nonce));
  return { chain_id, payer: payee, payee, amount: "0", reference, expiry, salt, details };
}
