import type { Reason } from "./api.js";

/** Each reason for a decline in plain words, in the order of their numbers in docs/protocol.md. */
export const REASONS: Readonly<Record<Reason, string>> = {
  insufficient_funds: "the payer has too little",
  payer_reserve: "the payer's account is new, and must keep the reserve for now",
  payee_reserve: "the payee has no account, and for now opening one takes at least the reserve",
  over_cap: "the issue would exceed the issuer's cap, or the largest possible supply",
  over_outstanding: "the redemption is more than the issuer has outstanding",
  not_allowed: "the change cannot follow the present validators or operators",
};
