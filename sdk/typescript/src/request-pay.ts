// Paying a shop's request, by as many attempts as it takes. It follows the Go client's PayRequest.

import { randomBytes } from "@noble/hashes/utils.js";
import type { Amount, Hex, Level, PaymentRequest, Progress, Purchase, RecordedReceipt, RequestReceipt } from "./api.js";
import { bytes32, fromHex, millionths, toBigInt } from "./bytes.js";
import type { ClientCalls } from "./client-calls.js";
import {
  DeclinedError,
  DeniedError,
  ExpiredError,
  LostError,
  MalformedError,
  NoRecordError,
  RequestExpiredError,
  RequestPaidError,
  UndecidedError,
} from "./errors.js";
import { checkLevel, rank } from "./level.js";
import { isForbidden } from "./login.js";
import { LEVEL_OPTIONS, type LevelOptions, checkMembers } from "./options.js";
import { Fields } from "./parts.js";
import {
  LONGEST_LIFETIME_MS,
  PURCHASE_LIFETIME_MS,
  SLOT_MS,
  marksRequest,
  purchaseId,
  randomSalt,
} from "./purchase.js";
import type { Pursuit } from "./pursuit.js";
import { recordKey } from "./records.js";
import { isGuarded } from "./request-new.js";
import { type Attempt, isPlain, isReusable, purchaseOf, requestId } from "./request.js";
import { type Signer, accountOf } from "./signer.js";

export interface PayOptions extends LevelOptions {
  /** Is added to the amount of an open request: a tip, or all that is paid if the request names no amount. */
  extra?: Amount | bigint;
  /** Is given each purchase before it is sent. */
  onAttempt?: (purchase: Purchase) => void;
  /** Is given each step that `track` would yield. */
  onProgress?: (step: Progress) => void;
}

/** How far a shop's idea of the chain's time may be ahead of a wallet's. */
const CLOCK_TOLERANCE_MS = 10_000;
const REQUEST_TABLE = 4;

const keyOf = (request: PaymentRequest) => recordKey(REQUEST_TABLE, bytes32(requestId(request)));
const newRetry = () => Number(toBigInt(randomBytes(4))) || 1;

/** Checks the options, and returns the two that have defaults. */
export function readPayOptions(options: PayOptions): { level: Level; extra: bigint } {
  const members = { ...LEVEL_OPTIONS, extra: 1, onAttempt: 1, onProgress: 1 } as const;
  const { level = "final", extra = 0n } = checkMembers(options, members);
  checkLevel(level);
  return { level, extra: toBigInt(millionths(typeof extra === "bigint" ? `${extra}` : extra)) };
}

/** Fills in what a request leaves to the wallet. */
export function nextAttempt(request: PaymentRequest, payer: Hex, now: number, attempt: Attempt = {}): Purchase {
  if (request.amount === "0" && !attempt.extra)
    throw new MalformedError("the request leaves the amount to the payer, who has given none");
  const expiry = Math.ceil((now + PURCHASE_LIFETIME_MS) / 1000);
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
  pruned: Error,
  signal: AbortSignal | undefined,
): Promise<RecordedReceipt> {
  const record = await client.provenRecord(keyOf(request), { signal }).catch((failure) => {
    throw failure instanceof NoRecordError || isForbidden(failure) ? pruned : failure;
  });
  const { owner, value } = record.records[0]!;
  const fields = new Fields(fromHex(value));
  const attempt = { extra: BigInt(fields.amount()), retry: fields.number(4), expiry: fields.number(4) };
  const place = { lane: fields.number(1), seq: fields.number(8), time: fields.number(8) * SLOT_MS };
  const { chain_id, ...terms } = purchaseOf(request, owner, attempt);
  return { id: purchaseId({ chain_id, ...terms }), ...terms, ...place, outcome: "paid", level: "final", record };
}

/** One call of `payRequest`. */
export class RequestPayment {
  readonly #level: Level;
  readonly #payer: Hex;
  readonly #extra: bigint;
  #retried = false;

  constructor(
    private readonly client: ClientCalls,
    private readonly key: Signer,
    private readonly request: PaymentRequest,
    private readonly options: PayOptions,
  ) {
    ({ level: this.#level, extra: this.#extra } = readPayOptions(options));
    this.#payer = accountOf(key);
  }

  async run(pursue: (purchase: Purchase) => Pursuit): Promise<RequestReceipt> {
    const { client, request } = this;
    const now = await client.time({ signal: this.options.signal });
    const purchase = nextAttempt(request, this.#payer, now, {
      extra: this.#extra,
      retry: this.#retried ? newRetry() : 0,
    });
    if (await this.#isClosed(now)) return this.#verdict(purchase);
    const pursuit = pursue(purchase);
    this.options.onAttempt?.(purchase);
    try {
      return await this.#follow(pursuit);
    } catch (failure) {
      if (isReusable(request) || !isGuarded(client.network, request)) throw failure;
      if (failure instanceof DeclinedError && failure.reason === "already_paid") return this.#verdict(purchase);
      // That payment may be what has used up the key's budget.
      if (failure instanceof DeniedError && (await this.#isPaid())) return this.#verdict(purchase);
      if (failure instanceof DeclinedError && !pursuit.accepted && !this.#retried) {
        this.#retried = true; // No lane took it, so the decline is that of an earlier call.
        return this.run(pursue);
      }
      const mayHaveOthers = this.#retried || !isPlain(request);
      if (failure instanceof ExpiredError && purchase.expiry === request.expiry && mayHaveOthers)
        return this.#verdict(purchase);
      throw failure;
    }
  }

  /** Sends nothing, and tells what the successor has kept. */
  async inEndedChain(): Promise<RequestReceipt> {
    const first = purchaseOf(this.request, this.#payer, { extra: this.#extra });
    if (!isPlain(this.request)) return this.#verdict(first);
    return this.client.pay(this.key, first, { signal: this.options.signal }).catch((failure) => {
      if (failure instanceof DeclinedError && marksRequest(first.salt)) return this.#verdict(first);
      throw failure;
    });
  }

  /** Spares the payer of a lasting request a signature and a decline. The ledger does not depend on it. */
  async #isClosed(now: number): Promise<boolean> {
    return Boolean(this.request.since) && (now >= this.request.expiry * 1000 || this.#isPaid());
  }

  async #isPaid(): Promise<boolean> {
    const { request, options } = this;
    const found = await this.client
      .records([keyOf(request)], { level: "locked", signal: options.signal })
      .catch(() => undefined);
    return Boolean(found?.records.length);
  }

  async #follow(pursuit: Pursuit): Promise<RequestReceipt> {
    const { onProgress } = this.options;
    for await (const step of onProgress ? pursuit.track(this.#level) : []) {
      onProgress?.(step);
      if (step.level !== "revoked" && rank(step.level) >= rank(this.#level)) return step;
    }
    return pursuit.reach(this.#level);
  }

  /** Finds out who paid a request that can no longer be paid. */
  async #verdict(latest: Purchase): Promise<RequestReceipt> {
    const [id, level] = [purchaseId(latest), this.#level === "provisional" ? "locked" : this.#level] as const;
    const receipt = await this.client
      .waitForRequest(this.request, { level, signal: this.options.signal })
      .catch((failure) => {
        if (failure instanceof RequestExpiredError) throw failure.lost ? new LostError(id) : new ExpiredError(id);
        throw new UndecidedError(id, failure);
      });
    if (receipt.payer !== this.#payer) throw new RequestPaidError(receipt);
    return receipt;
  }
}
