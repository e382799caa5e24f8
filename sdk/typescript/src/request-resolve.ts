// Turning the fate of an attempt into an answer about its request. It follows the Go client's request_resolve.go.

import type { Hex, Level, PaymentRequest, Purchase, RequestReceipt } from "./api.js";
import {
  DeclinedError,
  DeniedError,
  ExpiredError,
  LostError,
  NO_ID,
  RequestExpiredError,
  RequestPaidError,
  UndecidedError,
} from "./errors.js";
import { marksRequest, purchaseId } from "./purchase.js";
import { isReusable } from "./request.js";
import { saleOf } from "./sale.js";
import { type RequestQuestion, StillOpen } from "./till.js";
import { othersMayPay, safeToPayAfresh, verdictOn } from "./verdict.js";

/** Whether one payer's purchases with different ids may pay the request, so that none of them speaks for it. */
export const hasAttempts = (request: PaymentRequest): boolean => marksRequest(request.salt) && !isReusable(request);

/** Whether all of a payer's wallets begin with the same attempt, and make no other until that is declined. */
export const hasOneFirstAttempt = (request: PaymentRequest): boolean => !request.since && !request.open;

/** What a RequestResolver needs of a client. `now` is the chain's time, if that is known. */
export interface ResolverCalls {
  ask(question: RequestQuestion): Promise<RequestReceipt>;
  now(): number | undefined;
}

/** Alone says what an attempt's failure means for its request. A `seq` is how far the node had got that gave it. */
export class RequestResolver {
  constructor(
    private readonly calls: ResolverCalls,
    private readonly request: PaymentRequest,
    private readonly payer: Hex,
    private readonly level: Level,
  ) {}

  /** Is for a caller that cannot make another attempt. */
  async resolve(attempt: Purchase, no: unknown, seq: number): Promise<RequestReceipt> {
    const paid = await this.after(attempt, no, seq);
    if (paid) return paid;
    throw no instanceof DeclinedError && !no.isNews ? othersMayPay(no) : this.whileOpen(no);
  }

  /** Gives nothing if the request is still open. */
  async after(attempt: Purchase, no: unknown, seq: number): Promise<RequestReceipt | undefined> {
    const decline = no instanceof DeclinedError ? no.receipt : undefined;
    if (decline?.reason === "request_cancelled") throw no;
    // If it is known to be closed, no node may call it open. All attempts at a brief request expire with it.
    const closed = decline?.reason === "already_paid" || (verdictOn(no).why === "expired" && !this.request.since);
    return (closed ? this.ask(attempt) : this.askSoFar(attempt, decline?.seq ?? seq)).catch((failure) => {
      throw failure instanceof ExpiredError && safeToPayAfresh(no) ? no : failure; // They agree, and the attempt's says more.
    });
  }

  /** Returns an attempt's failure if that speaks for a request which is still open. */
  whileOpen(no: unknown): unknown {
    const declined = no instanceof DeclinedError && safeToPayAfresh(no);
    const speaks = declined && (saleOf(no.receipt).fence || hasOneFirstAttempt(this.request));
    return speaks || no instanceof DeniedError ? no : othersMayPay(no);
  }

  /** Is `ask`, but gives nothing if the request is still open at a node that has reached the seq. */
  async askSoFar(latest: Purchase, seq: number): Promise<RequestReceipt | undefined> {
    const over = (this.calls.now() ?? 0) >= this.request.expiry * 1000;
    return this.ask(latest, over ? undefined : seq).catch((failure) =>
      failure instanceof StillOpen ? undefined : Promise.reject(failure),
    );
  }

  /** Says what the request's state means for the payer. Without `openAt` it waits until that is paid or expired. */
  async ask(latest: Purchase, openAt?: number): Promise<RequestReceipt> {
    const [id, level] = [purchaseId(latest), this.level === "provisional" ? "locked" : this.level] as const;
    const receipt = await this.calls.ask({ request: this.request, level, openAt }).catch((failure) => {
      if (failure instanceof RequestExpiredError) throw failure.lost ? new LostError(id) : new ExpiredError(id);
      throw failure instanceof StillOpen ? failure : new UndecidedError(NO_ID, failure);
    });
    if (receipt.payer !== this.payer) throw new RequestPaidError(receipt);
    return receipt;
  }
}
