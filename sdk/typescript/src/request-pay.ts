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
import { DeclinedError, DeniedError, MalformedError, NO_ID, UndecidedError } from "./errors.js";
import { Patience, WITHDRAWAL, firstFence, readFence, requestFenceKey } from "./fence.js";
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
import { RequestResolver, type ResolverCalls, hasAttempts } from "./request-resolve.js";
import { type Attempt, isPlain, isReusable, purchaseOf, requestId } from "./request.js";
import { type Signer, accountOf } from "./signer.js";
import type { Timekeeper } from "./timekeeper.js";
import { verdictOn } from "./verdict.js";

export interface PayOptions extends LevelOptions {
  /** Is added to the amount of an open request: a tip, or all that is paid if the request names no amount. */
  extra?: Amount | bigint;
  /** Is given each purchase before it is sent. If it returns a promise, as saving may, the send waits for that. */
  onAttempt?: (purchase: Purchase) => unknown;
  /** Is given each step that `track` would yield. */
  onProgress?: (step: Progress) => void;
  /** Is told at once if the call's attempt is declined while the request is open. */
  onDeclined?: (receipt: ProvenReceipt) => void;
}

/** How far a shop's idea of the chain's time may be ahead of a wallet's. */
const CLOCK_TOLERANCE_MS = 10_000;
const REQUEST_TABLE = 4;
const CLOSING_REASONS: unknown[] = ["already_paid", "request_cancelled"];

const keyOf = (request: PaymentRequest) => recordKey(REQUEST_TABLE, bytes32(requestId(request)));
export const newRetry = () => Number(toBigInt(randomBytes(4))) || 1;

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

/** Whether an attempt expires by the wallet's idea of the time. By too late a time it could outlast a fence. */
export const setsOwnExpiry = (request: PaymentRequest): boolean => !!request.since || isReusable(request);

/** Names the attempt only if its fate is that of the payment. */
export function undecidedAttempt(request: PaymentRequest, failure: UndecidedError): UndecidedError {
  if (!hasAttempts(request)) return failure;
  const message = failure.message.replace(`purchase ${failure.id}`, "the request");
  return Object.assign(new UndecidedError(NO_ID, failure.cause), { message });
}

/** What a RequestPayment needs beyond the client's public calls. */
export interface RequestCalls extends ResolverCalls {
  pursue(purchase: Purchase): Pursuit;
  /** Throws unless the time is known. */
  time(): number;
  timekeeper: Pick<Timekeeper, "beginProof" | "awaitProof">;
  noteFinal(seq: number): void;
  nodes: Pick<Nodes, "advisor" | "ahead" | "drawn" | "logins" | "patienceMs">;
}

/**
 * One call of `payRequest` or `cancelPayment`.
 *
 * Every call begins a brief request with the same attempt, which names no fence and so is a plain purchase. All other
 * attempts are the call's own, and name one. On a chain without fences, every call counts its retries alike instead.
 */
export class RequestPayment {
  readonly #level: Level;
  readonly #payer: Hex;
  readonly #extra: bigint;
  readonly #patience: Patience;
  readonly #resolver: RequestResolver;
  /** The chain's time at the first attempt. */
  #began = 0;
  /** The next attempt's number, if it names no fence. */
  #retry = 0;
  /** The seq of a decline that said nothing of the request, if that has not been asked about since. */
  #skipped = 0;

  constructor(
    private readonly client: ClientCalls,
    private readonly calls: RequestCalls,
    private readonly key: Signer,
    private readonly request: PaymentRequest,
    private readonly options: PayOptions,
    /** What the next attempt names. */
    private fence = 0,
  ) {
    ({ level: this.#level, extra: this.#extra } = readPayOptions(options));
    this.#payer = accountOf(key);
    this.#patience = new Patience(calls.noteFinal);
    this.#resolver = new RequestResolver(calls, request, this.#payer, this.#level);
  }

  async run(): Promise<RequestReceipt> {
    const { client, request } = this;
    return (request.chain_id === client.network.chainId ? this.#pay() : this.#inEndedChain()).catch((failure) => {
      throw failure instanceof UndecidedError ? undecidedAttempt(request, failure) : failure;
    });
  }

  get #firstFence(): number {
    return firstFence(this.client.network);
  }

  async #pay(): Promise<RequestReceipt> {
    const { request } = this;
    this.#began = await this.client.time({ signal: this.options.signal });
    const first = this.#nextAttempt();
    if (setsOwnExpiry(request)) void this.calls.timekeeper.beginProof();
    if (setsOwnExpiry(request) || (request.open && !this.calls.nodes.ahead)) this.fence ||= this.#firstFence;
    // Looking first costs a round trip, and may spare a prompt and a decline.
    for (
      let looks = !!request.since || (this.fence > 0 && mayPrompt(this.key));
      ;
      looks = this.fence > 0 || !!request.since
    ) {
      const receipt = (looks ? await this.#look(first) : undefined) ?? (await this.#attempt());
      if (receipt) return receipt;
    }
  }

  #nextAttempt(): Purchase {
    // With a random retry, nobody can have foreseen the fence that its decline puts up.
    const attempt = { extra: this.#extra, retry: this.fence ? newRetry() : this.#retry, fence: this.fence };
    return nextAttempt(this.request, this.#payer, this.calls.time(), attempt, lifetimeFor(this.key));
  }

  /** Gives nothing if an attempt is called for, once that is ready to be made. */
  async #look(latest: Purchase): Promise<RequestReceipt | undefined> {
    const skipped = this.#skipped;
    const fence = this.fence && this.fence !== WITHDRAWAL ? this.#readFence() : this.fence;
    this.#skipped = 0;
    const paid = isReusable(this.request) ? undefined : await this.#resolver.askSoFar(latest, skipped);
    if (!paid) this.fence = await fence;
    return paid;
  }

  /** Logs in only once that is known to be worth a prompt. Only a printed code's fence can need it. */
  #readFence(): Promise<number> {
    const read = () => readFence(this.client, requestFenceKey(this.request, this.#payer), this.options.signal);
    const logsIn = isReusable(this.request) && this.#patience.overtaken > 0;
    return logsIn ? this.calls.nodes.logins.during(this.key, this.#payer, read) : read();
  }

  /** Leaves a decline behind that says nothing of the request. */
  #moveOn(decline: ProvenReceipt): undefined {
    [this.fence, this.#retry, this.#skipped] = [this.#firstFence, this.#retry + 1, decline.seq];
  }

  /** Gives nothing if only another attempt can decide. */
  async #attempt(): Promise<RequestReceipt | undefined> {
    if (setsOwnExpiry(this.request)) {
      await this.calls.timekeeper.awaitProof(this.options.signal).catch((failure) => {
        throw this.request.since ? new UndecidedError(NO_ID, failure) : failure;
      });
      this.fence ||= this.#firstFence;
    }
    const purchase = this.#nextAttempt();
    const pursuit = this.calls.pursue(purchase);
    const earlier = await this.#lookUp(pursuit);
    const closes = CLOSING_REASONS.includes(earlier?.reason);
    if (earlier?.outcome === "declined" && !closes && earlier.level !== "provisional") return this.#moveOn(earlier);
    const paid = this.#skipped && !earlier && (await this.#resolver.askSoFar(purchase, this.#skipped));
    if (paid) return paid;
    this.#skipped = 0;
    if (this.fence) this.calls.nodes.drawn.outdate(requestFenceKey(this.request, this.#payer));
    await this.options.onAttempt?.(purchase);
    try {
      return await this.#follow(pursuit);
    } catch (no) {
      if (no instanceof DeclinedError && marksRequest(this.request.salt))
        return this.#afterDecline(purchase, no, pursuit.accepted);
      if (!hasAttempts(this.request) || !verdictOn(no).why) throw no;
      const paid = await this.#resolver.after(purchase, no, pursuit.refusedAt);
      if (paid) return paid;
      if (no instanceof DeniedError) throw no;
      return void this.#patience.bearExpiry();
    }
  }

  /** Makes another attempt wherever a decline does not speak for the request, and a later one could. */
  async #afterDecline(purchase: Purchase, no: DeclinedError, accepted: boolean): Promise<RequestReceipt | undefined> {
    const [{ request }, decline] = [this, no.receipt];
    if (no.reason === "overtaken") {
      this.#patience.bearOvertaking(decline);
      return this.#moveOn(decline);
    }
    // An attempt that names a fence is this call's own, so its decline is news. Any call may have made the others, and then another.
    const leavesOpen = !CLOSING_REASONS.includes(no.reason);
    const speaks = isReusable(request) || (this.fence > 0 && leavesOpen);
    if (!speaks && leavesOpen && this.#firstFence) return this.#moveOn(decline);
    if (!speaks) {
      const paid = await this.#resolver.after(purchase, no, 0);
      if (paid) return paid;
      if (!this.fence && !request.since && this.#isEarlier(decline, accepted)) return this.#moveOn(decline);
    }
    this.options.onDeclined?.(decline);
    throw speaks ? no : this.#resolver.whileOpen(no);
  }

  /** Whether a decline is that of an earlier call, on a chain without fences. No lane accepts a purchase that is settled already. */
  #isEarlier({ time }: ProvenReceipt, accepted: boolean): boolean {
    return time + SLOT_MS <= this.#began || (!accepted && (this.#retry === 0 || time <= this.#began + SLOT_MS));
  }

  /** Looks for an earlier call's receipt. That is only worth a round trip if signing may prompt a person, or such a call is known of. */
  async #lookUp(pursuit: Pursuit): Promise<ProvenReceipt | undefined> {
    const [{ request }, { advisor, ahead, patienceMs }] = [this, this.calls.nodes];
    if (this.fence || !hasAttempts(request) || request.since) return undefined;
    if (this.#retry > 0) return pursuit.lookUp(patienceMs);
    return mayPrompt(this.key) && !ahead ? pursuit.lookUp(2 * advisor.usualLimit("acceptance")) : undefined;
  }

  /** Sends nothing, and tells what the successor has kept. */
  async #inEndedChain(): Promise<RequestReceipt> {
    const { request, options } = this;
    const first = purchaseOf(request, this.#payer, { extra: this.#extra, expiry: request.expiry });
    if (!isPlain(request) || this.fence === WITHDRAWAL) return this.#resolver.ask(first);
    const receipt = await this.client.pay(this.key, first, { level: this.#level, signal: options.signal });
    options.onProgress?.(receipt);
    return receipt;
  }

  async #follow(pursuit: Pursuit): Promise<RequestReceipt> {
    const { onProgress } = this.options;
    for await (const step of onProgress ? pursuit.track(this.#level) : []) {
      onProgress?.(step);
      if (step.level !== "revoked" && rank(step.level) >= rank(this.#level)) return step;
    }
    return pursuit.reach(this.#level);
  }
}
