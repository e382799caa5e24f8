// Paying a shop's request, by as many attempts as it takes. It follows the Go client's PayRequest.

import { randomBytes } from "@noble/hashes/utils.js";
import type {
  Amount,
  Hex,
  Level,
  PaymentRequest,
  Progress,
  ProvenReceipt,
  Purchase,
  RecordedReceipt,
  RequestReceipt,
} from "./api.js";
import { bytes32, fromHex, millionths, toBigInt } from "./bytes.js";
import type { ClientCalls } from "./client-calls.js";
import {
  DeclinedError,
  DeniedError,
  ExpiredError,
  LostError,
  MalformedError,
  NO_ID,
  RequestExpiredError,
  RequestPaidError,
  RpcError,
  UndecidedError,
} from "./errors.js";
import { checkLevel, rank } from "./level.js";
import type { Nodes } from "./nodes.js";
import { LEVEL_OPTIONS, type LevelOptions, checkMembers } from "./options.js";
import { Fields } from "./parts.js";
import {
  LONGEST_LIFETIME_MS,
  PURCHASE_LIFETIME_MS,
  lifetimeFor,
  SLOT_MS,
  marksRequest,
  mayPrompt,
  purchaseId,
  randomSalt,
} from "./purchase.js";
import type { Pursuit } from "./pursuit.js";
import { recordKey } from "./records.js";
import { isGuarded } from "./request-new.js";
import { type Attempt, isPlain, isReusable, purchaseOf, requestId } from "./request.js";
import { type Signer, accountOf } from "./signer.js";
import { type RequestQuestion, StillOpen } from "./till.js";
import type { Timekeeper } from "./timekeeper.js";
import { safeToPayAfresh, verdictOn } from "./verdict.js";
import { sleep } from "./wait.js";

export interface PayOptions extends LevelOptions {
  /** Is added to the amount of an open request: a tip, or all that is paid if the request names no amount. */
  extra?: Amount | bigint;
  /** Is given each purchase before it is sent. */
  onAttempt?: (purchase: Purchase) => void;
  /** Is given each step that `track` would yield. */
  onProgress?: (step: Progress) => void;
  /** Is told at once if the call's attempt is declined while the request is open. */
  onDeclined?: (receipt: ProvenReceipt) => void;
}

/** How far a shop's idea of the chain's time may be ahead of a wallet's. */
const CLOCK_TOLERANCE_MS = 10_000;
/**
 * The longest that an attempt at a link lives once it is sent. It leaves a person time to sign,
 * and lets a call outwait all earlier attempts within the usual timeout of 30 s.
 */
const LINK_ATTEMPT_LIFETIME_MS = 20_000;
/** This is a little less, because a proven time is always old, and the attempt would have to wait for that. */
const LINK_PROMPT_MS = LINK_ATTEMPT_LIFETIME_MS - SLOT_MS;
const LONGEST_PROMPT_MS = 55_000;
/** How far two clients' ideas of the chain's time may differ. */
const CLOCK_ERROR_MS = 1000;
/** Spares a first attempt a wait. Its expiry is rounded up to a second, as is the one that a later call outwaits. */
const LINK_LEEWAY_MS = 1000 + CLOCK_ERROR_MS / 2;
const REQUEST_TABLE = 4;

const keyOf = (request: PaymentRequest) => recordKey(REQUEST_TABLE, bytes32(requestId(request)));
const newRetry = () => Number(toBigInt(randomBytes(4))) || 1;

/** Checks the options, and returns the two that have defaults. */
export function readPayOptions(options: PayOptions): { level: Level; extra: bigint } {
  const members = { ...LEVEL_OPTIONS, extra: 1, onAttempt: 1, onProgress: 1, onDeclined: 1 } as const;
  const { level = "final", extra = 0n } = checkMembers(options, members);
  checkLevel(level);
  return { level, extra: toBigInt(millionths(typeof extra === "bigint" ? `${extra}` : extra)) };
}

/** Fills in what a request leaves to the wallet. */
export function nextAttempt(
  request: PaymentRequest,
  payer: Hex,
  now: number,
  attempt: Attempt = {},
  lifetimeMs = PURCHASE_LIFETIME_MS,
): Purchase {
  if (request.amount === "0" && !attempt.extra)
    throw new MalformedError("the request leaves the amount to the payer, who has given none");
  const expiry = Math.ceil((now + lifetimeMs) / 1000);
  const own = request.since
    ? { expiry: Math.min(Math.max(expiry, request.since), request.expiry), retry: newRetry() }
    : { expiry, salt: randomSalt() };
  const purchase = purchaseOf(request, payer, { ...attempt, ...own });
  // Validators would hold such a purchase off until its last minute, and charge it then, long after the tap.
  if (purchase.expiry * 1000 - now > LONGEST_LIFETIME_MS + CLOCK_TOLERANCE_MS) {
    throw new MalformedError("the request can only be paid in the last minute before its expiry");
  }
  return purchase;
}

/** Proves who paid a lasting request from the ledger's state, after the nodes have pruned the block. */
export async function recordedPayment(
  client: ClientCalls,
  request: PaymentRequest,
  signal: AbortSignal | undefined,
): Promise<RecordedReceipt> {
  const record = await client.provenRecord(keyOf(request), { signal });
  const { owner, value } = record.records[0]!;
  const fields = new Fields(fromHex(value));
  const attempt = { extra: BigInt(fields.amount()), retry: fields.number(4), expiry: fields.number(4) };
  const place = { lane: fields.number(1), seq: fields.number(8), time: fields.number(8) * SLOT_MS };
  const { chain_id, ...terms } = purchaseOf(request, owner, { ...attempt, fence: fields.more ? fields.number(4) : 0 });
  return { id: purchaseId({ chain_id, ...terms }), ...terms, ...place, outcome: "paid", level: "final", record };
}

/** Whether the ledger, at a seq or later, shows a brief request to be open. Its record ends with it, so in its last second that says nothing. */
export async function isUnrecorded(
  client: ClientCalls,
  request: PaymentRequest,
  seq: number,
  signal: AbortSignal | undefined,
): Promise<boolean> {
  const { records, as_of } = await client.records([keyOf(request)], { level: "provisional", signal });
  return records.length === 0 && as_of.seq >= seq && (await client.time({ signal })) < (request.expiry - 1) * 1000;
}

/** Whether one payer's purchases with different ids may pay the request, so that none of them speaks for it. */
const hasAttempts = (request: PaymentRequest): boolean => marksRequest(request.salt) && !isReusable(request);

/** Names the attempt only if its fate is that of the payment. */
export function undecidedAttempt(request: PaymentRequest, failure: UndecidedError): UndecidedError {
  if (!hasAttempts(request)) return failure;
  const message = failure.message.replace(`purchase ${failure.id}`, "the request");
  return Object.assign(new UndecidedError(NO_ID, failure.cause), { message });
}

/** What a RequestPayment needs beyond the client's public calls. */
export interface RequestCalls {
  pursue(purchase: Purchase): Pursuit;
  ask(question: RequestQuestion): Promise<RequestReceipt>;
  now(): number;
  timekeeper: Pick<Timekeeper, "beginProof" | "awaitProof">;
  /** Returns the seq of a final block that is past an expiry. */
  seqPast(expiry: number, sealed: boolean): Promise<number>;
  nodes: Pick<Nodes, "advisor" | "ahead" | "clock" | "patienceMs" | "checkProtocol">;
}

/** One call of `payRequest`. */
export class RequestPayment {
  readonly #level: Level;
  readonly #payer: Hex;
  readonly #extra: bigint;
  readonly #calledAt = performance.now();
  /** What a link's attempt gets beyond the usual, once the signer has been too slow. */
  #moreMs = 0;

  constructor(
    private readonly client: ClientCalls,
    private readonly calls: RequestCalls,
    private readonly key: Signer,
    private readonly request: PaymentRequest,
    private readonly options: PayOptions,
  ) {
    ({ level: this.#level, extra: this.#extra } = readPayOptions(options));
    this.#payer = accountOf(key);
  }

  async run(): Promise<RequestReceipt> {
    const { client, request } = this;
    return (request.chain_id === client.network.chainId ? this.#pay(0) : this.#inEndedChain()).catch((failure) => {
      throw failure instanceof UndecidedError ? undecidedAttempt(request, failure) : failure;
    });
  }

  /** Makes one attempt. It passes a no on only once the verdict on the request agrees. `skipped` is the seq of an earlier call's decline. */
  async #pay(retry: number, callBegan?: number, skipped?: number): Promise<RequestReceipt> {
    const { client, calls, request } = this;
    const lifetimeMs = Math.min(lifetimeFor(this.key), request.since ? LINK_PROMPT_MS : Infinity) + this.#moreMs;
    const attemptAt = (now: number) =>
      nextAttempt(request, this.#payer, now, { extra: this.#extra, retry }, lifetimeMs);
    const now = await client.time({ signal: this.options.signal });
    const began = callBegan ?? now;
    let purchase = attemptAt(now);
    if (request.since) {
      void calls.timekeeper.beginProof();
      const paid = await this.#verdictSoFar(purchase, 0); // Asking first spares the payer a signature and a decline.
      if (paid) return paid;
      await calls.timekeeper.awaitProof(this.options.signal).catch((failure) => {
        throw new UndecidedError(purchaseId(purchase), failure);
      });
      purchase = attemptAt(calls.now());
    }
    const pursuit = calls.pursue(purchase);
    // Any later call must outwait a link's attempt, even if a node has told too late a time.
    const longestMs = LINK_ATTEMPT_LIFETIME_MS + (this.#moreMs ? 0 : LINK_LEEWAY_MS);
    const mostLeftMs = () => purchase.expiry * 1000 - calls.now() + calls.nodes.clock.leadMs();
    if (request.since) pursuit.notBefore = performance.now() + mostLeftMs() - longestMs;
    const earlier = await this.#lookUp(pursuit, retry);
    if (earlier?.outcome === "declined" && earlier.reason !== "already_paid" && earlier.level !== "provisional")
      return this.#pay(retry + 1, began, earlier.seq);
    if (skipped && !earlier) {
      const paid = await this.#verdictSoFar(purchase, skipped);
      if (paid) return paid;
    }
    this.options.onAttempt?.(purchase);
    try {
      return await this.#follow(pursuit);
    } catch (no) {
      if (!hasAttempts(request) || !verdictOn(no).why) throw no;
      const decline = no instanceof DeclinedError ? no.receipt : undefined;
      if (decline?.reason === "already_paid") return this.#verdict(purchase);
      const paid = await this.#verdictSoFar(purchase, decline?.seq ?? pursuit.refusedAt).catch((failure) => {
        throw this.#confirms(failure, no) ? no : failure;
      });
      if (paid) return paid;
      const ofEarlierCall =
        decline &&
        !request.since && // At a link, no two calls share an attempt.
        (decline.time + SLOT_MS <= began || (!pursuit.accepted && (retry === 0 || decline.time <= began + SLOT_MS)));
      if (ofEarlierCall) await calls.nodes.checkProtocol();
      // Every call counts alike, and so takes up any attempt that another has left undecided.
      if (ofEarlierCall && isGuarded(client.network, request)) return this.#pay(retry + 1, began);
      if (no instanceof DeniedError) throw no;
      if (!decline && request.since && !this.#moreMs && pursuit.signingMs > LINK_PROMPT_MS - 1000) {
        this.#moreMs = Math.min(pursuit.signingMs + PURCHASE_LIFETIME_MS, LONGEST_PROMPT_MS) - LINK_PROMPT_MS;
        return this.#pay(0, began);
      }
      return this.#settle(purchase, no, began);
    }
  }

  /** Looks for an earlier call's receipt. That is only worth a round trip if signing may prompt a person, or such a call is known of. */
  async #lookUp(pursuit: Pursuit, retry: number): Promise<ProvenReceipt | undefined> {
    const [{ request }, { advisor, ahead, patienceMs }] = [this, this.calls.nodes];
    if (!isGuarded(this.client.network, request) || request.since || isReusable(request)) return undefined;
    if (retry > 0) return pursuit.lookUp(patienceMs);
    return mayPrompt(this.key) && !ahead ? pursuit.lookUp(2 * advisor.usualLimit("acceptance")) : undefined;
  }

  /** Says what an attempt's no means for an open request. Only a brief one with a fixed amount has no attempts but those that the call has taken up. */
  async #settle(latest: Purchase, no: unknown, began: number): Promise<RequestReceipt> {
    const decline = no instanceof DeclinedError ? no : undefined;
    if (decline) this.options.onDeclined?.(decline.receipt);
    if (!this.request.since) {
      if (decline) decline.unsettled = !!this.request.open;
      throw no;
    }
    const expiry = Math.ceil((began + LINK_ATTEMPT_LIFETIME_MS + CLOCK_ERROR_MS) / 1000);
    const paid = await this.#outwait(latest, expiry).catch((failure) => {
      if (decline && failure instanceof UndecidedError && this.options.signal?.aborted) decline.unsettled = true;
      else if (!(failure instanceof ExpiredError)) throw failure;
    });
    if (paid) return paid;
    throw no;
  }

  /** Is `#verdictSoFar`, once the request has a verdict or no purchase with the expiry can execute. */
  async #outwait(latest: Purchase, expiry: number): Promise<RequestReceipt | undefined> {
    for (let seq: number | undefined; seq === undefined;) {
      await sleep(1000, this.options.signal).catch(() => {}); // The verdict reports that.
      // A node may have told too early a time, so the device's clock must agree.
      const waited = performance.now() - this.#calledAt > LINK_ATTEMPT_LIFETIME_MS + LINK_LEEWAY_MS + SLOT_MS;
      if (waited && this.calls.now() > expiry * 1000 + SLOT_MS)
        seq = await this.calls.seqPast(expiry, this.#level === "sealed").catch(() => undefined);
      const paid = await this.#verdictSoFar(latest, seq ?? 0, seq !== undefined);
      if (paid) return paid;
    }
    return undefined;
  }

  /** Whether a verdict's failure leaves an attempt's no standing. Before version 3 a payer has only one attempt. */
  #confirms(failure: unknown, no: unknown): boolean {
    if (failure instanceof ExpiredError) return !(no instanceof DeniedError);
    const cause = failure instanceof UndecidedError && failure.cause;
    return cause instanceof RpcError && cause.reason === "no_method" && !isGuarded(this.client.network, this.request);
  }

  /** Sends nothing, and tells what the successor has kept. */
  async #inEndedChain(): Promise<RequestReceipt> {
    const { request, options } = this;
    const first = purchaseOf(request, this.#payer, { extra: this.#extra, expiry: request.expiry });
    if (!isPlain(request)) return this.#verdict(first);
    try {
      const receipt = await this.client.pay(this.key, first, { level: this.#level, signal: options.signal });
      options.onProgress?.(receipt);
      return receipt;
    } catch (failure) {
      if (safeToPayAfresh(failure) && hasAttempts(request)) return this.#verdict(first);
      throw failure;
    }
  }

  async #follow(pursuit: Pursuit): Promise<RequestReceipt> {
    const { onProgress } = this.options;
    for await (const step of onProgress ? pursuit.track(this.#level) : []) {
      onProgress?.(step);
      if (step.level !== "revoked" && rank(step.level) >= rank(this.#level)) return step;
    }
    return pursuit.reach(this.#level);
  }

  /** Is `#verdict`, but gives nothing if the request is still open at a node that has reached the seq. */
  async #verdictSoFar(latest: Purchase, seq: number, seconded = false): Promise<RequestReceipt | undefined> {
    const over = this.calls.now() >= this.request.expiry * 1000;
    return this.#verdict(latest, over ? undefined : seq, seconded).catch((failure) =>
      failure instanceof StillOpen ? undefined : Promise.reject(failure),
    );
  }

  /** Says what the request's state means for this payer. Without `openAt` it waits until that is paid or expired. */
  async #verdict(latest: Purchase, openAt?: number, seconded = false): Promise<RequestReceipt> {
    const [id, level] = [purchaseId(latest), this.#level === "provisional" ? "locked" : this.#level] as const;
    const receipt = await this.calls.ask({ request: this.request, level, openAt, seconded }).catch((failure) => {
      if (failure instanceof RequestExpiredError) throw failure.lost ? new LostError(id) : new ExpiredError(id);
      throw failure instanceof StillOpen ? failure : new UndecidedError(id, failure);
    });
    if (receipt.payer !== this.#payer) throw new RequestPaidError(receipt);
    return receipt;
  }
}
