// The values of an index's books, as docs/books.md describes them. They count only final payments.

import type { Address, Amount, Hex } from "./api.js";
import type { HistoryQuery, IndexAsOf, Total } from "./index-api.js";

/** So that all pages cover the same while the period is not over, pass on the first answer's `to`. */
export type PeriodQuery = Pick<HistoryQuery, "from" | "to" | "tz" | "not_before" | "limit" | "page">;

/** The time that an answer covers: from `from` up to, but not including, `to`. */
export interface Covered {
  from: number;
  to: number;
  /** This is all that was asked for. Otherwise `to` is just after the index's latest final block. */
  complete: boolean;
  /** Something that counts as a payment may be a refund of one from before the index's period. */
  refunds_incomplete?: boolean;
  as_of: IndexAsOf;
}

/** Its balances include held money, which is still its payer's. */
export interface Statement {
  account: Address;
  opening: Amount;
  in: Total;
  out: Total;
  closing: Amount;
}

export interface StatementPage extends Covered {
  currency: string;
  statements: Statement[];
  next?: string;
}

/** One change of an account's balance. `leg` and `out` tell the entries of one payment apart. */
export interface Entry {
  time: number;
  block: number;
  id: Hex;
  leg?: number;
  kind: "payment" | "part" | "capture" | "refund" | "issue" | "redemption" | "seizure";
  /** The amount left the account. */
  out?: boolean;
  amount: Amount;
  /** The account on the other side. An issue and a redemption have none. */
  other?: Address;
  reference: string;
  refunds?: Hex;
}

/** A page may be empty although another follows. */
export interface EntryPage extends Covered {
  entries: Entry[];
  next?: string;
}

export interface Settlement extends Covered {
  currency: string;
  parties: Party[];
}

/** A group, or an issuer, whose name is `issuer:` and its address. */
export interface Party {
  name: string;
  /** The parts of splits and captures that its accounts received. */
  fees: Total;
  fees_refunded: Total;
  issued: Total;
  redeemed: Total;
  /**
   * What its side received from everybody else, less what it paid or issued to them. It may be negative. A group's side
   * includes the issuers among its members, and an issuer's the groups that it is in.
   * Only an index of all accounts gives it.
   */
  position?: Amount;
  /** `with` names the parties of the accounts on the other side, and is empty for everybody else. `net` may be negative. */
  flows: { with: string[]; in: Total; out: Total; net: Amount }[];
}
