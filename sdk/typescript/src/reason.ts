import type { Reason } from "./api.js";

/** Each reason for a decline in plain words. */
export const REASONS: Readonly<Record<Reason, string>> = {
  insufficient_funds: "the payer has too little",
  payer_reserve: "the payer's account is new, and must keep the reserve for now",
  payee_reserve: "the payee has no account, and for now opening one takes at least the reserve",
  payer_frozen: "the payer's account is frozen",
  payee_frozen: "a payee's account is frozen, and cannot be paid",
  over_cap: "the issue would exceed the issuer's cap, or the largest possible supply",
  over_outstanding: "the redemption is more than the issuer has outstanding",
  hold_closed: "the payee has no such open hold: it was captured or released, has expired, or was never placed",
  capture_mismatch:
    "the capture does not fit its hold: it repeats a reference, takes more than is left, gives a part other than its due, or is one too many",
  odd_amount: "an amount is not a multiple of the currency's smallest unit",
  already_paid: "it has been paid already",
  request_too_old:
    "the network has just been upgraded, and cannot tell whether this request was paid before: ask the shop, and get a new request in a minute",
  payout_date: "the payout's id has no date, or one that is over 31 days ahead or 35 days ago",
  not_admitted: "the home's keeper has not admitted the account, or did so over seven days ago",
  overtaken: "another attempt at the same payment was declined first, which rules this one out",
  withdrawn: "the payer has called the payment off",
  request_cancelled: "the shop has cancelled the request",
  refund_overtaken:
    "the refund's evidence is out of date, usually because another refund by the same account came first: make it again",
  payout_changed: "another run, with other rows, has paid under the payout's id meanwhile",
  not_allowed:
    "the change cannot follow the present validators, operators or open cases, or the issuer's key is revoked, limited or stopped",
  storage_reserve:
    "the payer must keep more in its balance for its holds, keys and paid rows: top it up, or wait until some end. If no balance is enough, the network has reached its limit on records",
};

/** Each reason's number in docs/protocol.md. */
export const REASON_NUMBERS: Readonly<Record<Reason, number>> = {
  insufficient_funds: 1,
  payer_reserve: 2,
  payee_reserve: 3,
  over_cap: 4,
  over_outstanding: 5,
  not_allowed: 6,
  payout_changed: 7,
  odd_amount: 8,
  request_too_old: 9,
  hold_closed: 12,
  capture_mismatch: 13,
  already_paid: 14,
  payer_frozen: 10,
  payee_frozen: 11,
  storage_reserve: 15,
  payout_date: 24,
  not_admitted: 25,
  overtaken: 16,
  withdrawn: 17,
  request_cancelled: 18,
  refund_overtaken: 20,
};

/** The number of a reason, if there can be one of that name. Those of later versions end in their number. */
export function reasonNumber(name: string): number | undefined {
  if (Object.hasOwn(REASON_NUMBERS, name)) return REASON_NUMBERS[name as Reason];
  const number = Number(/^\w{1,60}_([1-9]\d{0,2})$/.exec(name)?.[1]);
  return number < 256 && !Object.values(REASON_NUMBERS).includes(number) ? number : undefined;
}

/** A reason in plain words, also one of a later version. */
export function explainReason(reason: Reason): string {
  if (Object.hasOwn(REASONS, reason)) return REASONS[reason];
  return `the network gives reason ${reasonNumber(reason)}, which this program is too old to explain`;
}
