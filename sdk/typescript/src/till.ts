// Finding out whether anybody paid a request. The shop does not know the payer, so it asks by the request's terms.

import type { Hex, Level, Payment, PaymentRequest, ProvenReceipt, RecordedReceipt, RequestReceipt } from "./api.js";
import { ProofError, RequestExpiredError, RpcError, StaleError, UnprovenError } from "./errors.js";
import { confirmExpiry } from "./expiry.js";
import { type Link, isLeftBehind } from "./nodes.js";
import { LONGEST_LIFETIME_MS } from "./purchase.js";
import { VERDICT_DUE_MS, checkReceipt } from "./pursuit.js";
import { Unconfirmed } from "./quorum.js";
import { attemptsRequest } from "./request.js";
import { belowSeals, checkSeals } from "./seal.js";
import type { Tour } from "./tour.js";
import { decide } from "./verdict.js";
import { Moved } from "./watch.js";

/** How long a node is asked to hold a question. The node's watch notices a silence long before. */
const HOLD_MS = 10_000;

/** That of a wallet's question, which a node would hold for as long as the request is open, also after a revocation. */
const BRIEF_HOLD_MS = 500;

/** Is time enough for a second node to answer. A first that answers sooner, with nothing, must not keep that from being heard. */
const LEAST_HOLD_MS = 1000;

/** Asks who has paid a request. */
export interface RequestQuestion {
  request: PaymentRequest;
  level: Level;
  onDeclined?: (receipt: ProvenReceipt) => void;
  /** Ends the wait with StillOpen once a current node that has reached this seq knows of no payment. */
  openAt?: number;
}

/** What one node said about a request. */
interface Answer {
  link: Link;
  answer: Payment;
}

/** Nobody has paid the request yet. */
export class StillOpen extends Error {}

/** Follows one request to its end. */
export class Till {
  readonly #told = new Set<Hex>();
  #lastDecline: Hex | undefined;
  /** The latest answer had a payment below the level. */
  #rising = false;
  /** A node has called it expired without a proof. */
  #suspected = false;

  constructor(
    private readonly tour: Tour,
    private readonly question: RequestQuestion,
    /** Proves the payment of a lasting request without its block. */
    private readonly recorded: () => Promise<RecordedReceipt>,
    /** Tells that a brief request is open without its history. */
    private readonly unrecorded: (seq: number) => Promise<boolean>,
    /** Throws a RequestCancelledError if the cancellation with this id is proven. */
    private readonly cancelled: (id: Hex) => Promise<never>,
  ) {}

  async wait(): Promise<RequestReceipt> {
    const [{ nodes }, { request, level, openAt }] = [this.tour, this.question];
    if (level === "sealed") await checkSeals(this.tour);
    try {
      for (await nodes.throwIfStopped(); ;) {
        if (openAt === undefined) nodes.sales.open(request.salt, LONGEST_LIFETIME_MS);
        const receipt = await nodes.watches[this.tour.node]!.during(this.#ask()).catch((failure) =>
          this.#setBack(failure),
        );
        await nodes.throwIfStopped();
        this.#rising = receipt?.outcome === "paid";
        if (receipt?.proof && receipt.outcome === "declined") this.#tell(receipt);
        else if (receipt && this.#isEnough(receipt)) return receipt;
      }
    } finally {
      if (openAt === undefined) nodes.sales.close(request.salt);
    }
  }

  #isEnough({ level }: RequestReceipt): boolean {
    return decide({ wanted: belowSeals(this.question.level), receipt: { outcome: "paid", level } }).answer === "paid";
  }

  #tell(declined: ProvenReceipt): void {
    if (!this.#told.has(declined.id)) this.question.onDeclined?.(declined);
    this.#told.add((this.#lastDecline = declined.id));
  }

  async #ask(): Promise<ProvenReceipt | undefined> {
    const { request, level, onDeclined, openAt } = this.question;
    const declines = onDeclined && { declines: true, after_decline: this.#lastDecline };
    const timeout_ms = openAt === undefined ? HOLD_MS : BRIEF_HOLD_MS;
    const wait = openAt === undefined || this.#rising ? belowSeals(level) : undefined;
    const question = { request, wait, timeout_ms, proof: true, ...declines };
    const ask = async (linking: Promise<Link>) => {
      const link = await linking;
      return { link, answer: await this.tour.call<Payment>(link, "kestrel_request", question, timeout_ms) };
    };
    const { nodes, node } = this.tour;
    const [asked, own] = [performance.now(), ask(this.tour.link())];
    // During a sale it asks the next best node too. So a node that is slow, or has just failed, delays no sale.
    const racing = openAt === undefined && nodes.count > 1;
    const first = await (racing ? this.#ifNews(own, ask(nodes.link(nodes.advisor.best(node), true))) : own);
    if (!("answer" in first)) return first;
    const { link, answer } = first;
    // A payer is left to its attempt, whose decline is proven anyway.
    if (answer.state === "cancelled") throw openAt === undefined ? await this.cancelled(answer.id) : new StillOpen();
    const receipt = await this.#judge(link, answer);
    const overdue = (nodes.clock.now() ?? 0) - request.expiry * 1000 > VERDICT_DUE_MS;
    if (openAt === undefined && !this.#isNews(receipt) && (performance.now() - asked < LEAST_HOLD_MS || overdue))
      throw new StaleError();
    this.tour.absence.clear();
    this.tour.served();
    return receipt;
  }

  /** Returns the receipt that a second node proves, if that moves the sale on. Otherwise it ends as the first node's answer does. */
  async #ifNews(own: Promise<Answer>, other: Promise<Answer>): Promise<ProvenReceipt | Answer> {
    const first = await Promise.race([own.then(() => undefined), other.catch(() => undefined)]);
    if (!first?.answer.receipt || first.answer.as_of.stale || first.answer.state === "expired") return own;
    const receipt = await this.#judge(first.link, first.answer).catch(() => undefined);
    return receipt && this.#isNews(receipt) ? receipt : own;
  }

  #isNews(receipt: ProvenReceipt | undefined): boolean {
    if (receipt?.outcome === "declined") return !!this.question.onDeclined && !this.#told.has(receipt.id);
    return !!receipt && this.#isEnough(receipt);
  }

  async #judge(link: Link, answer: Payment): Promise<ProvenReceipt | undefined> {
    const { request, level, openAt } = this.question;
    const { seq, stale } = answer.as_of;
    // A stale node may be on an abandoned branch, so the others are asked first.
    if (answer.state === "expired" && (!stale || (this.tour.laps > 0 && !isLeftBehind(link, seq, stale)))) {
      await confirmExpiry(this.tour, link, { request }, level);
      throw new RequestExpiredError();
    }
    if (answer.state === "pending" && !stale) {
      if (openAt === undefined) return undefined;
      if (!(seq >= openAt)) throw new StaleError();
      throw new StillOpen();
    }
    if (!answer.receipt) throw new StaleError();
    const receipt = checkReceipt(link.network, answer.id, answer);
    if (!attemptsRequest(receipt, request)) throw new ProofError("the receipt is for another request");
    // A stale node answers at once, so asking it again would only spin.
    if (stale && !this.#isEnough(receipt)) throw new StaleError();
    return receipt;
  }

  async #setBack(failure: unknown): Promise<RecordedReceipt | undefined> {
    const [{ tour }, { since, expiry }] = [this, this.question.request];
    if (failure instanceof Moved) return void (tour.node = failure.node);
    if ([StillOpen, RequestExpiredError, UnprovenError].some((end) => failure instanceof end))
      throw tour.nodes.stop ?? failure;
    if (failure instanceof Unconfirmed && !this.#suspected) {
      this.#suspected = true;
      return void (tour.node = (tour.node + 1) % tour.nodes.count); // Requests often expire, which is no fault of the node.
    }
    const pruned = failure instanceof RpcError && failure.reason === "pruned";
    if (since && pruned) {
      const proven = await this.recorded().catch(() => undefined); // Another node may have the block.
      if (proven) return proven;
    }
    const { openAt } = this.question;
    if (!since && openAt !== undefined && pruned && (await this.unrecorded(openAt))) throw new StillOpen();
    // A node that lacks the start of a brief request's lifetime can still see it paid.
    tour.onPruned = !since && (tour.nodes.clock.now() ?? Infinity) < expiry * 1000 ? "keep asking" : "ask all";
    return void (await tour.recover(failure));
  }
}
