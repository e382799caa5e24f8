// Making a request from what a shop asks for.

import { bytesToHex, randomBytes } from "@noble/hashes/utils.js";
import type { Amount, PaymentRequest } from "./api.js";
import { MalformedError } from "./errors.js";
import { parseAddress } from "./money.js";
import type { Network } from "./network.js";
import { checkSwitches } from "./options.js";
import { type PartOrder, parseParts } from "./parts.js";
import { LONGEST_LIFETIME_MS, REQUEST_MARK, randomSalt } from "./purchase.js";
import { LONGEST_REQUEST_DAYS, NEVER, badLifetime, checkRequest, savableRequest, termsOf } from "./request.js";
import { checkHoldMs } from "./sale.js";

/** What a shop wants to be paid for one order. */
export interface Sale {
  payee: string;
  amount?: Amount | bigint;
  /** The shop's name for the order: at most 64 bytes of UTF-8 without control characters. By default a random one. */
  reference?: string;
  /** How long the customer has to pay: 50,000 unless given, and at most 90 days. */
  lifetimeMs?: number;
  /** Lets the payer add a tip to the amount, or choose all of it if there is none. */
  open?: boolean;
  /** Makes a code to print, in place of a request for one order. It never expires, and each use is a new payment. */
  reusable?: boolean;
  /** They come out of the amount, and go to other payees. All are paid, or none. */
  parts?: readonly PartOrder[];
  /** Only reserves the amount for so long. The payee then captures or releases it. */
  holdMs?: number;
}

export const REQUEST_LIFETIME_MS = 50_000;
/** The one version that takes payments and has no nonces. An earlier one is only what a node has made of the genesis. */
const WITHOUT_NONCES = 4;

/** Returns the terms that every purchase has, with a new salt. */
export function plainTerms(
  network: Network,
  { payee, amount = "0", reference }: Sale,
  expiresMs: number,
): PaymentRequest {
  return {
    chain_id: network.chainId,
    payee: parseAddress(payee),
    amount: typeof amount === "bigint" ? `${amount}` : amount,
    reference: reference || bytesToHex(randomBytes(10)),
    expiry: Math.ceil(expiresMs / 1000),
    salt: randomSalt(),
  };
}

export function newRequest(network: Network, sale: Sale, now: number): PaymentRequest {
  const { lifetimeMs = REQUEST_LIFETIME_MS, open, reusable, holdMs } = sale;
  checkSwitches({ open, reusable });
  if (typeof lifetimeMs !== "number" || !(lifetimeMs > 0 && lifetimeMs <= LONGEST_REQUEST_DAYS * 86_400_000))
    throw badLifetime();
  if (reusable && sale.lifetimeMs)
    throw new MalformedError("a reusable request never expires, so it takes no lifetime");
  const request = termsOf({
    ...plainTerms(network, sale, now + lifetimeMs),
    ...(reusable && { expiry: NEVER }),
    salt: `${REQUEST_MARK}${randomSalt().slice(REQUEST_MARK.length)}`,
    // A random reference does as well, and so does each use's own salt.
    nonce: sale.reference && !reusable && network.committee.protocol !== WITHOUT_NONCES ? randomSalt() : undefined,
    since: lifetimeMs < LONGEST_LIFETIME_MS ? 0 : Math.ceil(now / 1000),
    open,
    parts: parseParts(sale.parts),
    hold_seconds: holdMs === undefined ? 0 : Math.ceil(checkHoldMs(holdMs) / 1000),
  });
  checkRequest(request);
  return savableRequest(request);
}
