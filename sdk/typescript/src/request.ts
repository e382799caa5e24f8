// A shop's request to be paid, and its URI, as docs/protocol.md gives them.

import type { Amount, Execution, Hex, PaymentRequest, Purchase } from "./api.js";
import { bytes32 } from "./bytes.js";
import { MalformedError } from "./errors.js";
import { checkPayee, encodeTerms, isReserved, purchaseId } from "./purchase.js";

const URI = /^kestrel:(\w+)\?amount=(\d+)&reference=([^&]*)&expiry=(\d+)&salt=(\w+)&chain=(\w+)$/;

export function checkRequest(request: PaymentRequest): void {
  bytes32(request.chain_id);
  encodeTerms(request);
  if (request.amount === "0") throw new MalformedError("the amount must be above zero");
  checkPayee(request.payee);
  if (isReserved(request.salt)) throw new MalformedError("a request's salt must not begin with four zero bytes");
}

/** Returns the URI that a shop hands over, as a QR code or a link. */
export function formatRequest(request: PaymentRequest): string {
  checkRequest(request);
  const { payee, amount, reference, expiry, salt, chain_id } = request;
  // encodeURIComponent leaves five characters alone that RFC 3986 reserves.
  const escape = (character: string) => `%${character.charCodeAt(0).toString(16).toUpperCase()}`;
  const text = encodeURIComponent(reference).replace(/[!'()*]/g, escape);
  return `kestrel:${payee}?amount=${amount}&reference=${text}&expiry=${expiry}&salt=${salt}&chain=${chain_id}`;
}

/** Reads a request's URI. It accepts only the spelling that `formatRequest` gives. */
export function parseRequest(uri: string): PaymentRequest {
  const problem = "this is not a payment request, or it was changed or cut short";
  const fields = URI.exec(uri);
  if (!fields) throw new MalformedError(problem);
  try {
    const request: PaymentRequest = {
      chain_id: fields[6] as Hex,
      payee: fields[1] as Hex,
      amount: fields[2] as Amount,
      reference: decodeURIComponent(fields[3]!),
      expiry: Number(fields[4]),
      salt: fields[5] as Hex,
    };
    if (formatRequest(request) === uri) return request;
  } catch (cause) {
    throw new MalformedError(problem, { cause });
  }
  throw new MalformedError(problem);
}

/** Returns the one purchase by which a payer can pay a request. */
export function purchaseOf({ chain_id, payee, amount, reference, expiry, salt }: PaymentRequest, payer: Hex): Purchase {
  return { chain_id, payer, payee, amount, reference, expiry, salt };
}

/** Whether a receipt says that somebody paid this request. It checks no proof. */
export function paysRequest(receipt: Execution, request: PaymentRequest): boolean {
  return receipt.outcome === "paid" && attemptsRequest(receipt, request);
}

/** Whether a receipt is that of an attempt to pay this request, whatever its outcome. */
export function attemptsRequest(receipt: Execution, request: PaymentRequest): boolean {
  const fields = ["payee", "amount", "reference", "expiry", "salt"] as const;
  return (
    fields.every((field) => receipt[field] === request[field]) &&
    receipt.id === purchaseId(purchaseOf(request, receipt.payer))
  );
}

/** Leaves out any other members, which a node would refuse. */
export function termsOf({ chain_id, payee, amount, reference, expiry, salt }: PaymentRequest): PaymentRequest {
  return { chain_id, payee, amount, reference, expiry, salt };
}
