// The values of an index's HTTP API, as docs/index.md and docs/webhooks.md describe them.
// Every time is a number of milliseconds since 1970, unless it says otherwise.

import type { Address, Amount, Hex, Level, PaymentRequest, Position, Posting, Receipt } from "./api.js";

/** How much of the chain an index's answer reflects. The position is that of its latest partial block. */
export interface IndexAsOf extends Position {
  time?: number;
  /** The seqs up to which the index has reached those levels. */
  locked: number;
  final: number;
  sealed?: number;
  /** The index holds every payment up to this time, as final. */
  final_time?: number;
  /** Set at the level sealed when final payments have waited over two seconds for a seal. The answer lacks those. */
  seals_behind?: true;
  behind_ms: number | null;
  /** The index may be more than two seconds behind. It then shows nothing provisional. */
  stale: boolean;
  /** Set if the index lacks the payments before this time. */
  since?: number;
}

export interface IndexStatus {
  chain_id: Hex;
  /** The accounts that it holds. If this is empty, it holds all. */
  scope: { accounts?: Address[]; share?: { index: number; of: number }; spread?: Address[] };
  /** Set if the token is for some accounts only. `scope` then lists those of them that the index holds, and `payments` is 0. */
  limited?: true;
  /** The chain's, such as "EUR". It is missing if the genesis names none, or no node has answered yet. */
  currency?: string;
  payments: number;
  /** Why the index is not following the chain, if it is not. */
  problem?: string;
  /** Set if the nodes' chain contradicts what the index holds as final. It then answers nothing about payments. */
  conflict?: true;
  /** Set if the operators have ended the chain, until the index adopts the `successor`. It then answers nothing about payments. */
  ended?: true;
  successor?: Hex;
  /** Set while the index holds back the webhooks whose payments it cannot tell to stand. */
  webhooks_held?: true;
  as_of: IndexAsOf;
}

/** A receipt, paid or declined, with the level that it has reached. */
export interface IndexedPayment extends Receipt {
  level: Level;
  /** What `postings` returns, if the payment has details and was paid. */
  postings?: Posting[];
  /** All that a payment with `details` asks to move or to hold. Its `amount` is only what its payee receives. */
  total?: Amount;
  /** What a payment with `details` gave the account whose history or webhook this is. */
  received?: Amount;
  /** The status of the hold that the payment has placed. */
  hold?: HoldStatus;
  /** The terms of a capture or a release. `from` is the hold's payer. */
  of_hold?: { hold: Hex; from: Address; keep_open?: true; parts?: { payee: Address; amount: Amount }[] };
  /** The terms of a change of keys. `keyChangeOf` returns them with their type. */
  key_change?: object;
  /**
   * Set if `refunds` names an earlier, paid payment, and this one goes from its payee back to its payer.
   * Anybody can name any payment, so without `is_refund` this is a payment like any other.
   */
  is_refund?: true;
  /** Set only in a payment of an ended chain, which the present one has kept. Its seq and block are that chain's. */
  chain_id?: Hex;
  /** How much of this payment has been given back, if any has, by refunds of the level that was asked for. */
  refunded?: Amount;
  /** The index holds only some of a split's payees, and not its payer. `refunded` is only theirs. */
  refunds_incomplete?: boolean;
}

/** Whether a payment request is paid. An index that cannot know answers with an error instead. */
export type RequestStatus =
  | {
      state: "paid";
      currency?: string;
      /** The first that paid it, and how much of that has been given back. */
      payment: IndexedPayment;
      refunded: Amount;
      /** Later payments of the same request, by other payers. The payee has their money too. */
      extra?: IndexedPayment[];
      /** `extra` has only the first 20. The payee's history by reference has them all. */
      more_extra?: boolean;
      as_of: IndexAsOf;
    }
  /** An open request may still be paid, so make no other for its order. Nobody paid an expired one, and nobody can. */
  | {
      state: "open" | "expired";
      /** It has expired early, because its payee has cancelled it. */ cancelled?: true;
      payment?: undefined;
      refunded?: undefined;
      extra?: undefined;
      as_of: IndexAsOf;
    };

/** What has become of a hold. `held`, `captured` and `released` add up to its `amount`. */
export interface HoldStatus {
  state: "open" | "captured" | "released" | "expired";
  /** In seconds since 1970. */
  until: number;
  amount: Amount;
  held: Amount;
  captured: Amount;
  released: Amount;
  /** What others get of the whole amount. Each capture pays them in proportion. */
  parts?: { payee: Address; amount: Amount }[];
}

export interface HoldAnswer {
  payment: IndexedPayment & { hold: HoldStatus };
  /** The paid captures and any release, the oldest first. */
  steps: IndexedPayment[];
  as_of: IndexAsOf;
}

export interface PaymentPage {
  currency?: string;
  payments: IndexedPayment[];
  /** Set if there are more. Repeat the query with this as its `page`. */
  next?: string;
  as_of: IndexAsOf;
}

export interface RefundPage extends PaymentPage {
  /** The original, and the sum of its paid refunds on all pages. */
  payment: IndexedPayment;
  refunded: Amount;
}

/** What one payee has given back of one payment. The digest covers each refund's amount and reference. */
export interface Tally {
  refunded: Amount;
  digest: Hex;
}

/** Shows a payment's tally under a root, or that it has none. Its place may then hold a neighbour. */
export interface TallyPath {
  tally: Tally;
  siblings: Hex[];
  neighbour?: { key: Hex; value: Hex };
}

/** Holds an account's tallies of the payments that expire `from` some second on, in 2 to the power of `bits` trees. */
export interface RefundBook {
  from: number;
  bits: number;
}

/** What one payee's next refund of a payment must show the ledger. The index has every refund from before its `epoch`. */
export interface TallyAnswer {
  book: RefundBook;
  path: TallyPath;
  epoch: number;
  as_of: IndexAsOf;
}

/** Chooses the payments of a list, and one page of them. */
export interface Query {
  /** The least that a payment must have reached. The default is locked, which nothing can revoke. */
  level?: Level;
  /** The default is paid. */
  outcome?: "paid" | "declined" | "any";
  /** The seq of a receipt that the answer must reflect. An index that lacks it waits 1.5 s, and then fails. */
  not_before?: number;
  /** The size of a page: 50 unless given, and at most 1,000. */
  limit?: number;
  page?: string;
}

export interface HistoryQuery extends Query {
  /** A day such as "2027-01-05", or an instant. A day given as `to` is included, and an instant is not. */
  from?: string | number | Date;
  to?: string | number | Date;
  /** Says where midnight falls, such as "Europe/Berlin". The default is UTC. */
  tz?: string;
  direction?: "in" | "out";
  /**
   * Keeps the payments, in or out, that carry exactly this text. Any payer can write any reference,
   * so this cannot tell whether an order is paid: `requestStatus` does.
   */
  reference?: string;
  /** The default is "desc": the newest first. */
  order?: "asc" | "desc";
  /** Asks an index of a share for its part of an account that is spread over all shares. The parts add up to the whole. */
  part?: boolean;
}

/** A range of days such as "2027-01-05". Both ends are included. */
export interface Days {
  from: string;
  to: string;
  tz?: string;
}

export interface Total {
  count: number;
  amount: Amount;
}

export interface DailyTotals {
  currency?: string;
  days: DayTotals[];
  as_of: IndexAsOf;
}

/** An account's paid, final payments of one day. */
export interface DayTotals {
  date: string;
  in: Total;
  out: Total;
  /** The parts of `in` and `out` that have `is_refund`. */
  refunds_in: Total;
  refunds_out: Total;
  /** The index holds the whole day, so these totals will not change. */
  complete: boolean;
  /** Something that counts as a payment may be a refund of one from before the index's period. */
  refunds_incomplete?: boolean;
}

/** A URL that is told of one account's payments, once they reach the level. */
export interface WebhookEndpoint {
  id: string;
  url: string;
  /** It has either an account or a group. */
  account?: Address;
  group?: string;
  level: Level;
  /** It answered 410, its group is missing, or its token no longer covers it. Nothing is sent meanwhile. */
  paused?: boolean;
}

/** The body of a request to an endpoint. */
export type Webhook = {
  /** The time of the payment's block, in ISO 8601. */
  timestamp: string;
  /** Of two messages about one payment and account, the one with the higher sequence holds. */
  sequence: number;
  /** The member that the message is for, if the endpoint is a group's. */
  account?: Address;
} & (
  | { type: "payment.received" | "payment.part_received" | "payment.sent"; data: IndexedPayment }
  | { type: "hold.placed" | "hold.released" | "hold.expired"; data: IndexedPayment }
  | { type: "account.frozen" | "account.unfrozen"; data: IndexedPayment }
  | { type: "key.authorized" | "key.revoked" | "guardian.changed"; data: IndexedPayment }
  | { type: "account.stopped" | "account.resumed" | "recovery.started" | "recovery.cancelled"; data: IndexedPayment }
  | { type: "payment.revoked"; data: WebhookRevocation }
  /** Ask the index about each provisional payment that was announced earlier, and has this time or a later one. */
  | { type: "provisional.recheck"; data: { id: Hex; since: number } }
  | { type: "request.paid"; data: RequestEnd & { payment: IndexedPayment } }
  | { type: "request.expired"; data: RequestEnd }
);

/** Names a request that `Index.watchRequest` was given. Its end is final, whatever the endpoint's level. */
export interface RequestEnd {
  id: Hex;
  uri: string;
  request: PaymentRequest;
  /** It has expired early, because its payee has cancelled it. */
  cancelled?: true;
}

/**
 * Takes a payment back. It has none of the payment's terms, and an id of its own,
 * so that a handler can take it neither for a payment nor for a repeat of the announcement.
 */
export interface WebhookRevocation {
  id: string;
  payment_id: Hex;
  /** The payment was locked or final in an ended chain, and the successor has not kept it. Endpoints of every level are told. */
  lost?: true;
}

/** What became of one webhook. */
export interface WebhookMessage {
  /** The header webhook-id of every attempt. */
  id: string;
  sequence: number;
  type: Webhook["type"];
  payment: Hex;
  state: "pending" | "delivered" | "failed" | "cancelled";
  attempts: number;
  /** The time of the next attempt, and what went wrong in the last one. */
  due?: number;
  problem?: string;
}

/** Chooses messages to send again: one by its id, or those about payments from a time on. */
export type WebhookReplay = { message: string } | { from: number; only_failed?: boolean };
