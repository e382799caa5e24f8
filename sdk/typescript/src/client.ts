import { DecodedAct, type MoneyOrder, checkMoneyOrder, moneySubject, signMoney } from "./act.js";
import type {
  Act,
  Amount,
  Balance,
  Block,
  BlockParams,
  ChainEvent,
  Governance,
  Hex,
  Level,
  PaymentRequest,
  Progress,
  ProvenReceipt,
  Purchase,
  Records,
  RequestReceipt,
  Status,
  SubscribeParams,
} from "./api.js";
import { bytes32, millionths, toHex } from "./bytes.js";
import { cancelRequest, checkFences, proveCancelled, withdraw } from "./cancel.js";
import {
  type Card,
  type CardTap,
  checkTapLife,
  latestLocked,
  selectCard,
  signTap,
  stampFor,
  takesCards,
} from "./card.js";
import { changeHome, homeOf } from "./home.js";
import { admitKind, removeKind, setHomeKind } from "./kind-home.js";
import { NO_FENCE, WITHDRAWAL, readFence, requestFenceKey } from "./fence.js";
import { type Capture, Capturer, type HoldChain, type Step, captureStep, releaseStep } from "./capture.js";
import { Agreement, type Found, type Said, agreedRecords } from "./confirmed.js";
import { endOf, lineage, takeSuccessor } from "./ending.js";
import {
  ClosedError,
  DeclinedError,
  DeniedError,
  MalformedError,
  NO_ID,
  NoAccountError,
  NoRecordError,
  OldProtocolError,
  ProofError,
  RpcError,
  StaleError,
  UndecidedError,
  WrongChainError,
} from "./errors.js";
import { putsUpFence } from "./declines.js";
import { Follower } from "./follower.js";
import { type Hold, holdKey, isHoldRecord, readHold } from "./hold.js";
import type { IndexedPayment } from "./index-api.js";
import type { Index } from "./index-client.js";
import { checkLevel } from "./level.js";
import { isForbidden } from "./login.js";
import { Keys } from "./keys.js";
import { fitsProof } from "./merkle.js";
import { parseAddress } from "./money.js";
import type { Network } from "./network.js";
import { type Link, Nodes } from "./nodes.js";
import {
  LEVEL_OPTIONS,
  type LevelOptions,
  type Members,
  OPTIONS,
  type Options,
  REQUEST_OPTIONS,
  type RequestOptions,
  SUBSCRIPTION,
  checkMembers,
  checkSwitches,
} from "./options.js";
import { AbsentCard } from "./p256.js";
import {
  type CaseOrder,
  type Freezes,
  type Seizure,
  encodeCaseOrder,
  freezesKey,
  parseFreezes,
  signCase,
} from "./freeze.js";
import { Parent, waitInLineage } from "./parent.js";
import { parseParts, sumOf } from "./parts.js";
import { type Payout, type PayoutOptions, PayoutRun, type RowResult } from "./payout.js";
import { verifyBalance } from "./proof.js";
import {
  marksRequest,
  LONGEST_LIFETIME_MS,
  PROMPT_LIFETIME_MS,
  PURCHASE_LIFETIME_MS,
  checkPayee,
  checkPayer,
  checkSaved,
  encodeTerms,
  purchaseId,
  savable,
} from "./purchase.js";
import { MAX_RECORD_KEYS, checkRecord, unprovenRecords } from "./records.js";
import { Pursuit } from "./pursuit.js";
import { type SignedPurchase, checkSigned, lanesNear } from "./relay.js";
import { underBase, underPeak } from "./refund-proof.js";
import { namePayment } from "./refund-seizure.js";
import { type Refund, Refunder } from "./refund.js";
import { type RefundChain, Refundable } from "./refundable.js";
import { REQUEST_LIFETIME_MS, type Sale, newRequest, plainTerms } from "./request-new.js";
import {
  type PayOptions,
  type RequestCalls,
  RequestPayment,
  newRetry,
  isUnrecorded,
  nextAttempt,
  readPayOptions,
  recordedPayment,
  setsOwnExpiry,
  undecidedAttempt,
} from "./request-pay.js";
import { RequestResolver, type ResolverCalls, hasAttempts } from "./request-resolve.js";
import { checkRequest, isReusable, purchaseOf, readRequest, requestOf } from "./request.js";
import { checkHoldMs, withSale } from "./sale.js";
import { Seen } from "./seen.js";
import { type Signer, accountOf, addressOf } from "./signer.js";
import { Submission, type Submitted, askGovernance } from "./submission.js";
import { type Ahead, fixedAttempt, signAhead } from "./tap.js";
import { READ_PATIENCE_MS, awaitSeal, belowSeals, raise } from "./seal.js";
import { type RequestQuestion, Till } from "./till.js";
import { Timekeeper } from "./timekeeper.js";
import { BRIEFLY_MS, Tour, promptly } from "./tour.js";
import { checkNodeUrl, redact } from "./url.js";
import { ofAttempt, safeToPayAfresh, unmarked, verdictOn } from "./verdict.js";
import { abortable, withTimeout, within } from "./wait.js";

const ACT_LIFETIME_MS = 3_600_000;
const CANCELLATION_PATIENCE_MS = 20_000;

export interface Config {
  /** Validators or read nodes, the nearest first. Put one from another region among the first few. */
  urls: readonly string[];
  /** Pins the chain, so that no node can forge a receipt. Without it, the first node that answers decides, but a successor is refused. */
  chainId?: string;
  /** Nodes of the ended chains that this one goes on from, if any. Only they have the receipts of those. */
  parentUrls?: readonly string[];
  /** The digests of the operators' waivers that the client accepts. Seals across one withstand only about a sixth of the validators, so behind any other nothing is sealed. */
  waivers?: readonly string[];
  /** Is shown to every node, for those that keep strangers out. Use it only with https URLs. */
  token?: string;
  /** The client reads these keys' accounts with them: see `logIn`. */
  keys?: readonly Signer[];
  /** How long a node may keep silent before the client gives up its connection. The default is 1,500. */
  patienceMs?: number;
  /** With false, a purchase is sent again only after a failure, and never because a node is slow. */
  hedge?: boolean;
}

/** A payment that the wallet itself decides on, such as money sent to a friend. */
export interface Order extends Omit<Sale, "open" | "reusable"> {
  payer: string;
  amount: Amount | bigint;
  /** How long the purchase may take to execute: 10,000 unless given, and under 60,000. */
  lifetimeMs?: number;
}

const CONFIG: Members<Config> = {
  urls: 1,
  chainId: 1,
  parentUrls: 1,
  waivers: 1,
  token: 1,
  keys: 1,
  patienceMs: 1,
  hedge: 1,
};
const TERMS = { payee: 1, amount: 1, reference: 1, lifetimeMs: 1, parts: 1, holdMs: 1 } as const;
const SALE: Members<Sale> = { ...TERMS, open: 1, reusable: 1 };
const ORDER: Members<Order> = { payer: 1, ...TERMS };

/**
 * Talks to a Kestrel network through whichever of its nodes works.
 *
 * What `pay`, `track`, `wait` and `provenBalance` return has been checked against the validators' keys.
 * Events and other balances are a node's word.
 */
export class Client {
  readonly network: Network;
  /** The ended chains that this one goes on from, the latest first. Most chains have none. */
  readonly parents: readonly Parent[];
  /** Reads and changes accounts' keys, mandates and guardians. */
  readonly keys = new Keys(this, (key, account, read) => this.#nodes.logins.during(key, account, read));
  readonly #nodes: Nodes;
  readonly #config: Config;
  readonly #timekeeper: Timekeeper;
  readonly #seen: Seen;

  /** Each stops a refund or a capture that is under way, which may be waiting for its index and for no node. */
  readonly #indexCalls = new Set<AbortController>();

  private constructor(nodes: Nodes, { network }: Link, config: Config) {
    this.#config = config;
    this.parents = lineage(network)
      .slice(0, -1)
      .map((successor) => {
        const { parentUrls = [], token } = config;
        const theirs = new Nodes([...parentUrls], nodes.patienceMs, successor.genesis.parent!.chain_id, token);
        [theirs.logins, theirs.waivers] = [nodes.logins, nodes.waivers];
        return new Parent(successor, theirs);
      });
    this.#nodes = nodes;
    this.network = network;
    this.#seen = new Seen(network);
    this.#timekeeper = new Timekeeper(nodes);
    for (const key of config.keys ?? []) this.logIn(key);
  }

  /**
   * Returns a client once one of the nodes has answered. If none is current, it first waits up to twice the patience
   * for one to tell the chain's time, which `prepare` needs.
   */
  static async connect(config: Config): Promise<Client> {
    return Client.#connect(config);
  }

  /**
   * Is `connect`, `payRequest` and `close` in one, for a wallet that has just started. It sends the payment while it
   * connects, which saves a round trip. For that it must sign before it has heard from any node, so it takes the lane
   * of the wallet's last receipt. If that lane fails, it signs for another.
   *
   * Nothing is saved unless `chainId` is pinned, and the request is for one order and lasts under a minute.
   */
  static async tap(
    config: Config,
    key: Signer,
    request: PaymentRequest,
    lane: number,
    options: PayOptions = {},
  ): Promise<RequestReceipt> {
    request = readRequest(request); // A copy, since a change while it connects would make a second purchase.
    const purchase = fixedAttempt(request, accountOf(key), readPayOptions(options).extra);
    let ahead: Ahead | undefined;
    if (purchase && request.chain_id === checkMembers(config, CONFIG).chainId) {
      ahead = await signAhead(purchase, key, lane, options.signal);
      await options.onAttempt?.(purchase);
    }
    const onAttempt = (next: Purchase) => purchaseId(next) !== ahead?.id && options.onAttempt?.(next);
    const [rest, connecting] = [{ ...options, onAttempt }, Client.#connect(config, ahead)];
    const undecided = (failure: unknown) =>
      Promise.reject(ahead ? undecidedAttempt(request, new UndecidedError(ahead.id, failure)) : failure);
    try {
      const client = await abortable(connecting, options.signal).catch(undecided);
      if (ahead) await client.time({ signal: options.signal }).catch(undecided);
      return await client.payRequest(key, request, rest);
    } finally {
      connecting.then((client) => client.close()).catch(() => {}); // That failure has been reported.
    }
  }

  static async #connect(config: Config, ahead?: Ahead): Promise<Client> {
    const { urls, chainId, parentUrls = [], token, patienceMs = 1500 } = checkMembers(config, CONFIG);
    checkSwitches({ hedge: config.hedge });
    if (urls.length === 0) throw new MalformedError("a client needs the URL of at least one node");
    [...urls, ...parentUrls].forEach(checkNodeUrl);
    if (token !== undefined && !/^\w+$/.test(token))
      throw new MalformedError("a token is one word, with no line break");
    const pinned = chainId === undefined ? undefined : toHex(bytes32(chainId));
    const nodes = new Nodes([...urls], patienceMs, pinned, token, ahead);
    nodes.waivers = (config.waivers ?? []).map((digest) => toHex(bytes32(digest)));
    const client = new Client(nodes, await nodes.first(), { ...config });
    await client.#timekeeper.start();
    return client;
  }

  /**
   * Returns a client of the chain that goes on from this one, which has ended. Calling it accepts the loss of whatever
   * that has not kept, so take the successor's id from the operators, and not only from an EndedError. For the next
   * start, save the id as `chainId`, and this client's URLs as `parentUrls`. This client stays open.
   *
   * Then pay or wait for every open or recent purchase again, with the new client. That sends nothing: it gives the old
   * receipt, or throws a LostError.
   */
  async adopt(successor: string, urls: readonly string[] = this.#nodes.urls): Promise<Client> {
    const [chainId, parentUrls] = [
      toHex(bytes32(successor)),
      [...this.#nodes.urls, ...(this.#config.parentUrls ?? [])],
    ];
    const next = await Client.connect({ ...this.#config, urls, chainId, parentUrls });
    try {
      takeSuccessor(this.network, next.network);
    } catch (failure) {
      next.close();
      throw failure;
    }
    return next;
  }

  /**
   * Lets the client read the key's account at nodes that keep accounts private. Paying, and following a payment or a
   * request, needs no key, and a call that takes one reads with that. The key signs only when such a node is asked
   * about its account, and a P-256 key or a passkey only once in six hours.
   */
  logIn(key: Signer): void {
    this.#nodes.logins.keep(key);
  }

  /** Ends every connection and operation. */
  close(): void {
    this.#nodes.close();
    for (const parent of this.parents) parent.close();
    this.#timekeeper.stop();
    for (const call of this.#indexCalls) call.abort(new ClosedError());
  }

  /**
   * Returns the chain's time, by which purchases expire, in milliseconds since 1970. It may be minutes from any wall clock.
   *
   * It asks a current node, unless one has answered in the last two seconds. If none answers promptly, it
   * counts on from the last answer. If there has never been an answer, it keeps asking until the signal aborts,
   * and then throws a NoTimeError.
   */
  async time(options: Options = {}): Promise<number> {
    const { signal } = checkMembers(options, OPTIONS);
    return this.#timekeeper.time(signal);
  }

  /**
   * Makes the payment request for one order, and starts its lifetime. It sends nothing. Every call makes a different
   * request, so save this one with the order before you show it, and make no other for that order until
   * `Index.requestStatus` or `waitForRequest` has said that this one expired.
   *
   * The expiry follows the chain's time, which the client keeps in the background. It throws a NoTimeError if no
   * current node has ever answered. A browser cannot tell how long it has slept, so there, await `time` first.
   */
  newRequest(sale: Sale): PaymentRequest {
    const request = newRequest(this.network, checkMembers(sale, SALE), this.#timekeeper.now());
    this.#nodes.sales.open(request.salt, Math.min(sale.lifetimeMs ?? REQUEST_LIFETIME_MS, LONGEST_LIFETIME_MS));
    return request;
  }

  /**
   * Returns a purchase by which a payer pays a request, for a wallet that signs now and sends later. Others use
   * `payRequest`, which also knows what became of the attempts of other processes. It needs the chain's time.
   *
   * For a request that lasts under a minute, this client gives a payer the same purchase until it has seen that
   * declined. For a longer one each call makes a new attempt, and once one is paid the others are declined.
   * For a reusable one, each is a new payment.
   *
   * Give it the result of `fenceFor`, and its decline rules out the payer's earlier attempts. Without that, a decline
   * at a link or with a tip is undecided, and any attempt is `overtaken` for 90 s after another client's that did name it.
   */
  purchaseFor(request: PaymentRequest, payer: string, fence = 0): Purchase {
    fence ||=
      this.#nodes.declines.requestFence(parseAddress(payer), readRequest(request), this.#nodes.clock.now() ?? 0) ?? 0;
    return this.#purchaseFor(request, payer, fence, PURCHASE_LIFETIME_MS);
  }

  /**
   * Has a card sign an attempt at a request, after which the card may leave. It sends nothing: a `CardTill` does that too.
   * It throws a CardError if it takes no tap, and needs version 5 of the protocol.
   */
  async readCard(card: Card, request: PaymentRequest, options: Options = {}): Promise<CardTap> {
    const sale = readRequest(request);
    this.#checkChainOf(sale);
    checkTapLife(sale, await this.time(options));
    if (!takesCards(this.network)) await this.status(options).catch(() => {}); // The chain may have switched meanwhile.
    if (!takesCards(this.network)) throw new OldProtocolError("cards need version 5 of the protocol");
    const holder = await selectCard(card);
    const attempt = (fence: number) => this.#purchaseFor(sale, holder.account, fence, PROMPT_LIFETIME_MS);
    const first = attempt(0);
    const isShared =
      !sale.since &&
      !isReusable(sale) &&
      !sale.open &&
      purchaseId(first) === purchaseId(purchaseOf(sale, holder.account));
    const purchase = isShared ? first : attempt(await this.#readFence(sale, holder.account, options.signal));
    const stamp = stampFor(purchase, await latestLocked(this.#nodes, purchase, options.signal));
    const tap = await signTap(card, holder.key, purchase, stamp);
    checkTapLife(purchase, this.#timekeeper.now()); // The card may have taken its time.
    return tap;
  }

  /** Tells of an attempt that was declined before this client began, so that `readCard` makes a new one. A `CardTill` does that itself. */
  recallDecline(id: Hex): void {
    this.#nodes.declines.add(id);
  }

  #purchaseFor(request: PaymentRequest, payer: string, fence: number, lifetimeMs: number): Purchase {
    request = readRequest(request);
    if (this.#parentOf(request) && !request.since && !isReusable(request))
      return purchaseOf(request, parseAddress(payer));
    this.#checkChainOf(request);
    for (let retry = 0; ; retry++) {
      // Every wallet must begin a brief request for a fixed amount with the same attempt.
      const attempt = { retry, fence: retry > 0 || request.open || request.since || isReusable(request) ? fence : 0 };
      if (attempt.fence && hasAttempts(request))
        return this.#drawAttempt(request, parseAddress(payer), fence, lifetimeMs);
      const purchase = nextAttempt(request, parseAddress(payer), this.#timekeeper.now(), attempt, lifetimeMs);
      if (!marksRequest(request.salt) || !this.#nodes.declines.has(purchaseId(purchase))) return purchase;
    }
  }

  /** Gives an attempt a random retry, so that nobody can have made it before, or foreseen the fence that its decline puts up. */
  #drawAttempt(request: PaymentRequest, payer: Hex, fence: number, lifetimeMs: number): Purchase {
    const [{ drawn, declines }, key] = [this.#nodes, requestFenceKey(request, payer)];
    const make = (retry: number) => nextAttempt(request, payer, this.#timekeeper.now(), { retry, fence }, lifetimeMs);
    const [latest, retry] = [drawn.find(key), newRetry()];
    const again = latest && !declines.has(latest.id) && make(latest.retry);
    if (again && purchaseId(again) === latest.id) return again;
    const purchase = make(retry);
    drawn.add(key, retry, purchaseId(purchase), performance.now());
    return purchase;
  }

  /**
   * Makes a new purchase and starts its lifetime, for a payment that no shop has requested. It sends nothing. Every
   * call makes a different purchase, even of an equal order, so call it once for each order, and not for each tap.
   * A wallet that may crash saves the result as JSON before it pays, and pays that again when it comes back.
   * It needs the chain's time, as `newRequest` does.
   */
  prepare(order: Order): Purchase {
    const { payer, lifetimeMs = PURCHASE_LIFETIME_MS, parts, holdMs, ...sale } = checkMembers(order, ORDER);
    if (typeof lifetimeMs !== "number" || !(lifetimeMs > 0 && lifetimeMs < LONGEST_LIFETIME_MS)) {
      throw new MalformedError(`a purchase's lifetime must be under ${LONGEST_LIFETIME_MS} ms`);
    }
    const terms = plainTerms(this.network, sale, this.#timekeeper.now() + lifetimeMs);
    checkRequest(terms);
    const plain = purchaseOf(terms, parseAddress(payer));
    const until = holdMs === undefined ? undefined : Math.ceil((this.#timekeeper.now() + checkHoldMs(holdMs)) / 1000);
    return savable(withSale(plain, { parts: parseParts(parts), hold_until: until }));
  }

  /**
   * Pays a purchase, and returns once it is paid at the level or higher. If a node or lane fails, or drops or
   * revokes the payment, it sends the same purchase through another, until there is an answer or the signal aborts.
   * It also does so, out of a small budget, if an acceptance or a receipt takes much longer than this client's usually do.
   *
   * It throws a DeclinedError, an ExpiredError or an UndecidedError; see `safeToPayAfresh`.
   * Any other error is about the arguments or the signer, and means that this call sent nothing.
   * If the signer fails after a send, it stops sending and waits for what becomes of that one.
   *
   * If the purchase is an attempt at a request, and fails, the result speaks of the request: see `resolveAttempt`.
   * Where that leaves a decline undecided, it settles that with `cancelPayment`, so the key signs once more.
   */
  async pay(key: Signer, purchase: Purchase, options: LevelOptions = {}): Promise<ProvenReceipt> {
    checkSaved(purchase);
    if (!this.#parentOf(purchase)) this.#refuseRefund(purchase);
    const receipt = await this.#payAttempt(key, purchase, options);
    if (receipt.proof) return receipt;
    throw new UndecidedError(NO_ID, `${receipt.id} has paid it, in a block that is pruned: payRequest returns that`);
  }

  async #payAttempt(key: Signer | Hex[], purchase: Purchase, options: LevelOptions): Promise<RequestReceipt> {
    const { level = "final", signal } = checkMembers(options, LEVEL_OPTIONS);
    const [parent, attempt] = [this.#parentOf(purchase), { ...purchase }];
    if (parent) {
      const kept = this.#raise(parent.receiptOf(purchase, { signal }), level, signal);
      return kept.catch((no) => this.#resolve(attempt, no, 0, options));
    }
    const pursuit = this.#paying(key, purchase, signal);
    return this.#reach(pursuit, level).catch((no) =>
      this.#resolve(attempt, no, pursuit.refusedAt, options).catch((end) => {
        const inDoubt = end instanceof UndecidedError && no instanceof DeclinedError && safeToPayAfresh(no);
        if (!inDoubt || Array.isArray(key) || key instanceof AbsentCard) throw end;
        return this.cancelPayment(key, requestOf(attempt)!, options).catch((settled) => {
          if (settled instanceof DeclinedError && putsUpFence(settled.receipt))
            throw new DeclinedError(no.receipt, true);
          throw safeToPayAfresh(settled) ? settled : end;
        });
      }),
    );
  }

  /**
   * Says what the failure of one attempt, as `track` or `wait` threw it, means for its request. It ends as `payRequest`
   * does, so a receipt is that of another attempt by the same account. If the request is open, and the failure does not
   * rule out the account's other attempts, it throws an UndecidedError. It also does for a decline that may be old, since
   * a later attempt may be on its way. It is known to be new only if the attempt names a fence, is this client's latest
   * from `purchaseFor` or a card, and a lane accepted it from the first call to pay it. So the first decline at a brief
   * request for a fixed amount is undecided, and a second tap decides, as `cancelPayment` does.
   *
   * It throws the failure as it is if that leaves the attempt itself open, or if the purchase is no attempt at a request that is paid once.
   */
  async resolveAttempt(attempt: Purchase, failure: unknown, options: LevelOptions = {}): Promise<RequestReceipt> {
    return this.#resolve(attempt, failure, 0, checkMembers(options, LEVEL_OPTIONS));
  }

  async #resolve(attempt: Purchase, no: unknown, seq: number, options: LevelOptions): Promise<RequestReceipt> {
    const { level = "final", signal } = options;
    const request = verdictOn(no).why && requestOf(attempt);
    if (!request) throw no;
    const payer = parseAddress(attempt.payer);
    return new RequestResolver(this.#forResolver(signal), request, payer, level).resolve(attempt, unmarked(no), seq);
  }

  #forResolver(signal: AbortSignal | undefined): ResolverCalls {
    return { ask: (question) => this.#awaitRequest(question, signal), now: () => this.#nodes.clock.now() };
  }

  /**
   * Is `pay` for a till that shows progress: it yields a receipt at each higher level that it sees, up to the one given.
   *
   * If a provisional receipt is taken back, it yields a step with the level "revoked" as soon as a node reports that,
   * and before anything that contradicts the receipt. The till must then stop showing the purchase as paid.
   * It goes on paying, so what follows is a new receipt at any level, or one of the errors of `pay`.
   * It speaks only of this purchase: see `resolveAttempt`.
   */
  async *track(key: Signer, purchase: Purchase, options: LevelOptions = {}): AsyncGenerator<Progress, void> {
    const { level = "final", signal } = checkMembers(options, LEVEL_OPTIONS);
    checkLevel(level);
    checkSaved(purchase);
    const parent = this.#parentOf(purchase);
    try {
      if (parent) return void (yield this.#raise(parent.receiptOf(purchase, { signal }), level, signal));
      this.#refuseRefund(purchase);
      for await (const step of this.#paying(key, purchase, signal).track(level)) {
        if (step.level !== "revoked") this.#seen.noteReceipt(step);
        yield step;
      }
    } catch (no) {
      throw ofAttempt(no, purchase);
    }
  }

  /**
   * Pays a shop's request. It is safe to call again after any error, at any time and from any device: if the account
   * has paid the request, it returns that receipt, and after a decline it tries again. It throws as `pay` does, or a
   * RequestPaidError. Each error speaks of the request, and not only of this call's attempt.
   *
   * A decline is safe as soon as it is final, since it rules out the attempts that earlier calls left undecided.
   * All calls begin a brief request with the same attempt, whose decline may be an old one. So a second follows, and the
   * key signs twice. Before version 5 of the protocol the decline of a link or of a request with a tip is undecided.
   *
   * A reusable request is different: each call is a new payment. Save the purchase that `onAttempt` is given, and after
   * a crash or an UndecidedError give that to `pay`.
   */
  async payRequest(key: Signer, request: PaymentRequest, options: PayOptions = {}): Promise<RequestReceipt> {
    return this.#payRequest(key, readRequest(request), options);
  }

  /**
   * Calls off the attempts that earlier calls of `payRequest` have left undecided, and pays nothing. It ends as that does:
   * with the receipt if the account has paid after all, and otherwise with a DeclinedError for `withdrawn`.
   * The request stays open. It needs version 5 of the protocol. For a reusable request, use `cancelPurchase`.
   */
  async cancelPayment(key: Signer, request: PaymentRequest, options: LevelOptions = {}): Promise<RequestReceipt> {
    const { level, signal } = checkMembers(options, LEVEL_OPTIONS);
    request = readRequest(request);
    if (!hasAttempts(request))
      throw new MalformedError("only the attempts at a request that is paid once can be called off together");
    if (!this.#parentOf(request))
      await checkFences(this, signal).catch((failure) => Promise.reject(new UndecidedError(NO_ID, failure)));
    const extra = request.amount === "0" ? sumOf(parseParts(request.parts)) + 1n : 0n; // The least that makes an attempt.
    return this.#payRequest(key, request, { level, signal, extra }, WITHDRAWAL);
  }

  /** Is `cancelPayment` for a use of a reusable request, which `onAttempt` was given. It ends as `pay` does. */
  async cancelPurchase(key: Signer, purchase: Purchase, options: LevelOptions = {}): Promise<ProvenReceipt> {
    const { signal } = checkMembers(options, LEVEL_OPTIONS);
    checkSaved(purchase);
    try {
      if (!this.#parentOf(purchase)) await withdraw(this, key, purchase, signal);
      return await this.pay(key, purchase, options); // That can no longer pay it, and gets its decline proven.
    } catch (failure) {
      if (!(failure instanceof DeniedError)) throw failure;
      return this.wait(purchaseId(purchase), options); // No lane takes it, so only its expiry has a proof.
    }
  }

  /**
   * Closes one of the key's account's requests, and returns the cancellation's receipt, which is at least locked. Nobody has
   * then paid the request, and nobody can. The key needs the right to capture. It is safe to call again, and needs version 5.
   * It throws a RequestPaidError if somebody was quicker, or a RequestExpiredError if there is nothing left to cancel.
   */
  async cancelRequest(key: Signer, request: PaymentRequest, options: LevelOptions = {}): Promise<ProvenReceipt> {
    checkMembers(options, LEVEL_OPTIONS);
    request = readRequest(request);
    if (!this.#parentOf(request)) this.#checkChainOf(request);
    return cancelRequest(this, key, request, options);
  }

  /** Returns the fence that a payer's next attempt at a request should name, for `purchaseFor` and `purchaseOf`. */
  async fenceFor(request: PaymentRequest, payer: string, options: Options = {}): Promise<number> {
    checkMembers(options, OPTIONS);
    request = readRequest(request);
    if (!marksRequest(request.salt)) return 0;
    const account = parseAddress(payer);
    const read = () => this.#readFence(request, account, options.signal);
    const reading = read();
    // The attempt needs a proven time, and only that proof shows whether the chain has fences.
    if (setsOwnExpiry(request)) await Promise.all([reading, this.#timekeeper.awaitProof(options.signal)]);
    return (await reading) || read();
  }

  /** Is prompt, since a card may be waiting. */
  async #readFence(request: PaymentRequest, payer: Hex, signal: AbortSignal | undefined): Promise<number> {
    if (!marksRequest(request.salt)) return 0;
    const key = requestFenceKey(request, payer);
    const fence = await promptly(this.#nodes, signal, (signal) => readFence(this, key, signal));
    const own = isReusable(request) && this.#nodes.declines.codeFence(payer, request, this.#nodes.clock.now() ?? 0);
    return (fence === NO_FENCE && own) || fence;
  }

  async #payRequest(
    key: Signer,
    request: PaymentRequest,
    options: PayOptions,
    fence?: number,
  ): Promise<RequestReceipt> {
    const calls: RequestCalls = {
      pursue: (purchase) => this.#paying(key, purchase, options.signal),
      ...this.#forResolver(options.signal),
      time: () => this.#timekeeper.now(),
      timekeeper: this.#timekeeper,
      noteFinal: (seq) => this.#seen.note("final", seq, true),
      nodes: this.#nodes,
    };
    const payment = new RequestPayment(this, calls, key, request, options, fence);
    if (this.#parentOf(request) && !isReusable(request)) return payment.run();
    this.#checkChainOf(request);
    const receipt = await payment.run();
    this.#seen.noteReceipt(receipt);
    return receipt;
  }

  /**
   * Returns up to three lanes for a wallet to sign for: those that a current node has last seen at work.
   * An idle client asks every ten seconds, so await `time` first.
   */
  lanes(): number[] {
    return lanesNear(this.network, this.#nodes.liveLanes);
  }

  /**
   * Is `pay` for a purchase that another has signed. If a lane fails, it turns to the others that were signed for.
   * A second tap on a request that the account has paid gets the first one's receipt. A first tap's decline may be
   * undecided: see `resolveAttempt`.
   * The purchase is the wallet's word, so check the receipt with `paysRequest`.
   */
  async relay(signed: SignedPurchase, options: LevelOptions = {}): Promise<RequestReceipt> {
    checkMembers(options, LEVEL_OPTIONS);
    const { purchase, payments } = checkSigned(signed);
    if (!this.#parentOf(purchase)) this.#refuseRefund(purchase);
    return this.#payAttempt([...payments], purchase, options);
  }

  /**
   * Pays each row of a payout that has not been paid, after checking that the account can afford them all. The ledger
   * remembers the paid rows, so it is safe to call again after any error or crash, from any machine, and twice at once.
   *
   * If it resolves, all rows are paid and final. Each result that is paid or declined is proven, except in a dry run,
   * and so is its id unless that is marked `idUnproven`.
   * If it has sent anything and fails, it throws a PayoutError with each row's result.
   */
  async payOut(key: Signer, payout: Payout, options: PayoutOptions = {}): Promise<RowResult[]> {
    // A hedge and a proof for each row would multiply the calls. One proof at the end covers them all, unless it is withheld.
    const proves = this.#nodes.limited;
    const prove = (id: Hex, signal: AbortSignal) => this.#wait(id, { level: "locked", signal }, "ask those in reach");
    const payTo = (level: Level, unproven: boolean) => (purchase: Purchase) => {
      const wallet = { key, purchase, hedge: false, unproven };
      return this.#reach(new Pursuit(new Tour(this.#nodes, options.signal), purchaseId(purchase), wallet), level);
    };
    const [pay, payProven] = [payTo("locked", !proves), payTo("final", false)];
    const expectFinal = () => this.#expectFinal();
    const rows = (keys: Hex[], notBefore: number) => {
      this.#seen.note("locked", notBefore);
      return this.#records(keys, "locked", options.signal, accountOf(key));
    };
    const agreedRows = (keys: Hex[]) => this.#agreedRecords(keys, options.signal, accountOf(key));
    const confirmed = (record: Hex) => this.#confirmedRecord(record, options.signal);
    const hasPassed = async (time: number) => (await this.#timekeeper.provenTime(options.signal)) >= time;
    const agreedThat = (record: Hex, holds: (found: Found) => boolean) =>
      this.#agreedThat(record, holds, options.signal);
    const payer = { pay, payProven, proves, prove, expectFinal, rows, agreedRows, agreedThat, confirmed, hasPassed };
    const provenTime = (signal: AbortSignal | undefined) => this.#timekeeper.provenTime(signal);
    const run = new PayoutRun(this, { ...payer, provenTime }, key, payout, options);
    await this.#nodes.checkProtocol();
    return this.#nodes.logins.during(key, accountOf(key), () => run.run());
  }

  /**
   * Pays money back to a payment's payer, and returns once that has reached the level. The key is the payee's.
   *
   * It is safe to call again after any error, however late, and from several processes at once. A payment gets one
   * refund for each reference, and the ledger keeps their sum within its amount. A repeated call returns the
   * first one's receipt. That lacks a proof, and is the index's word, only if the nodes in reach have pruned it.
   *
   * The index must hold the payee's account. While it is behind the chain, this waits for it until the signal aborts.
   * A key that may only refund must also prove the payment, so for an old one the client needs an archive among its nodes.
   *
   * It throws a RefundError, one of the errors of `pay`, or one of the index's.
   */
  async refund(key: Signer, index: Index, refund: Refund, options: LevelOptions = {}): Promise<IndexedPayment> {
    checkMembers(options, LEVEL_OPTIONS);
    return this.#withIndex(options.signal, (chain, signal) =>
      new Refunder(this.#forRefunds(chain, signal), key, index.readAs(key), refund, { ...options, signal }).run(),
    );
  }

  /**
   * Returns a seizure, for `signCase`, that counts as a refund of a payment, so that the frozen account cannot give that back
   * a second time. It must go to the payment's payer, and take no more than is left. Call it once the account is frozen.
   */
  async namePayment(index: Index, order: Seizure, payment: Hex, options: Options = {}): Promise<Seizure> {
    checkMembers(options, OPTIONS);
    encodeCaseOrder(order);
    const account = parseAddress(order.account);
    return this.#withIndex(options.signal, (chain, signal) =>
      namePayment(new Refundable(this.#forRefunds(chain, signal), index, payment, account, { signal }), order),
    );
  }

  #forRefunds(chain: HoldChain, signal: AbortSignal): RefundChain {
    const provePaid = (receipt: ProvenReceipt) => {
      const parent = this.#parentOf(receipt);
      return parent ? underBase(parent, receipt, signal) : underPeak(new Tour(this.#nodes, signal), receipt);
    };
    return { ...chain, provePaid, learnEpoch: () => this.status({ signal }) };
  }

  /**
   * Takes money of a hold, and returns once that has reached the level. The key signs for the hold's payee.
   * If the hold is still on its way, this waits for it.
   *
   * It is safe to call again after any error, however late, and from several processes at once: the ledger takes nothing
   * twice. A repeated call returns the first one's receipt. Once the hold is closed, only an index can find that.
   * So without one, it throws a HoldClosedError that leaves open what closed the hold.
   *
   * It may also throw a CaptureError, or one of the errors of `pay`.
   */
  async capture(
    key: Signer,
    index: Index | undefined,
    capture: Capture,
    options: LevelOptions = {},
  ): Promise<IndexedPayment> {
    return this.#useHold(key, index, captureStep(capture), options);
  }

  /** Gives all that is left of a hold back to its payer. Otherwise it is like `capture`. */
  async release(key: Signer, index: Index | undefined, hold: Hex, options: LevelOptions = {}): Promise<IndexedPayment> {
    return this.#useHold(key, index, releaseStep(hold), options);
  }

  /** Returns the keeper of an account's home at a level, if it has one. It is a current node's word, as `balance` is. */
  async home(account: string, options: LevelOptions = {}): Promise<Hex | undefined> {
    return homeOf(this, account, options);
  }

  /**
   * Moves the key's account to the home that another keeps, or with null out of its home. That home's nodes see all its
   * payments from the next partial block on. It is declined with `not_admitted` unless the keeper has called `admitToHome`.
   * Like the other two changes to a home, it needs version 5 and the right to manage, is safe to repeat, and fails as `pay` does.
   */
  async setHome(key: Signer, keeper: string | null, options: LevelOptions = {}): Promise<ProvenReceipt> {
    return changeHome(this, key, setHomeKind, keeper, checkMembers(options, LEVEL_OPTIONS));
  }

  /** Lets an account join the home that the key's account keeps, once and within seven days. */
  async admitToHome(key: Signer, account: string, options: LevelOptions = {}): Promise<ProvenReceipt> {
    return changeHome(this, key, admitKind, account, checkMembers(options, LEVEL_OPTIONS));
  }

  /** Takes that back, whether or not the account has joined. An account in another home stays there. */
  async removeFromHome(key: Signer, account: string, options: LevelOptions = {}): Promise<ProvenReceipt> {
    return changeHome(this, key, removeKind, account, checkMembers(options, LEVEL_OPTIONS));
  }

  /** Returns a hold as it stands at a level, if it is open. It is a current node's word, as `balance` is. */
  async hold(id: Hex, options: LevelOptions = {}): Promise<Hold | undefined> {
    const { records } = await this.records([holdKey(id)], options);
    return records.filter(({ key }) => key === holdKey(id)).map(readHold)[0];
  }

  #useHold(key: Signer, index: Index | undefined, step: Step, options: LevelOptions): Promise<IndexedPayment> {
    const { level = "final", signal } = checkMembers(options, LEVEL_OPTIONS);
    return this.#withIndex(signal, (chain, stop) =>
      new Capturer(chain, key, index?.readAs(key), step, level, stop).run(),
    );
  }

  async #withIndex<T>(
    signal: AbortSignal | undefined,
    work: (chain: HoldChain, stop: AbortSignal) => Promise<T>,
  ): Promise<T> {
    const stop = new AbortController();
    if (this.#nodes.closed) throw new ClosedError();
    const chain: HoldChain = {
      network: this.network,
      time: this.time.bind(this),
      pay: async (key, purchase, { level = "final", signal }) =>
        this.#reach(this.#paying(key, purchase, signal), level),
      wait: (id, options) => this.#wait(id, options, "ask those in reach"),
      hold: this.hold.bind(this),
      records: this.records.bind(this),
      finalHold: async (id) => {
        const [key, signal] = [holdKey(id), stop.signal];
        this.#seen.note("final", this.#seen.latest("locked"));
        const found = await this.provenRecord(key, { signal }).catch((failure) => {
          if (failure instanceof NoRecordError) return undefined;
          return isForbidden(failure) ? this.records([key], { signal }) : Promise.reject(failure);
        });
        return found?.records[0] && { ...readHold(found.records[0]), unproven: !found.proof };
      },
      timekeeper: this.#timekeeper,
      noteFinal: (seq) => this.#seen.note("final", seq, true),
      suspectNode: () => {
        this.#nodes.advisor.suspect(new Tour(this.#nodes, undefined).node, performance.now());
        return this.#nodes.count;
      },
      finalSeq: () => this.#seen.latest("final"),
      sealHold: async (id) => {
        const { as_of } = await this.records([holdKey(id)], { signal: stop.signal });
        return awaitSeal(new Tour(this.#nodes, stop.signal), as_of);
      },
      confirm: ({ id, chain_id }, level) => {
        const parent = this.#parentOf({ chain_id });
        if (parent) return this.#raise(parent.receipt(id, { signal: stop.signal }), level, stop.signal);
        const tour = new Tour(this.#nodes, stop.signal);
        tour.onPruned = "ask those in reach";
        return this.#reach(new Pursuit(tour, id), level);
      },
    };
    this.#indexCalls.add(stop);
    return within(signal, stop, async () => work(chain, stop.signal)).finally(() => this.#indexCalls.delete(stop));
  }

  /**
   * Waits for somebody else's purchase to be paid at the level or higher. It throws as `pay` does.
   * A refund is only returned once it is locked: until then its id does not fix its amount or its reference.
   */
  async wait(id: Hex, options: LevelOptions = {}): Promise<ProvenReceipt> {
    return this.#wait(id, checkMembers(options, LEVEL_OPTIONS), "ask all").catch((no) => Promise.reject(ofAttempt(no)));
  }

  async #wait(id: Hex, { level = "final", signal }: LevelOptions, onPruned: Tour["onPruned"]): Promise<ProvenReceipt> {
    if (id === NO_ID) throw new UndecidedError(id, "it has no id, so ask about the request itself");
    const pursuit = new Pursuit(Object.assign(new Tour(this.#nodes, signal), { onPruned }), toHex(bytes32(id)));
    const wait = () => this.#reach(pursuit, level);
    if (this.parents.length === 0) return wait();
    return this.#raise(waitInLineage(this.parents, new Tour(this.#nodes, signal), id, wait), level, signal);
  }

  /**
   * Waits until somebody has paid a request at the level or higher, and returns the first such receipt.
   * Any error but a RequestExpiredError leaves open whether the request was paid.
   *
   * A till may call it at any time, also after a restart of its own. Any node knows a request that lasts a minute or
   * more until 14 days after its expiry, and a briefer one while it keeps its history. `Index.requestStatus` outlasts both.
   */
  async waitForRequest(request: PaymentRequest, options: RequestOptions = {}): Promise<RequestReceipt> {
    const { level = "final", signal, onDeclined } = checkMembers(options, REQUEST_OPTIONS);
    checkLevel(level);
    return this.#awaitRequest({ request: readRequest(request), level, onDeclined }, signal);
  }

  /** This alone says whether a request is paid, for tills and for wallets. */
  #awaitRequest(question: RequestQuestion, signal: AbortSignal | undefined): Promise<RequestReceipt> {
    return this.#raise(this.#findRequest(question, signal), question.level, signal);
  }

  #raise<R extends RequestReceipt>(outcome: Promise<R>, level: Level, signal: AbortSignal | undefined): Promise<R> {
    return level === "sealed" ? raise(new Tour(this.#nodes, signal), outcome) : outcome;
  }

  /** Returns no more than a final receipt. */
  async #findRequest(question: RequestQuestion, signal: AbortSignal | undefined): Promise<RequestReceipt> {
    const { request, level } = question;
    const parent = this.#parentOf(request);
    if (parent) return parent.paymentOf(request, { signal });
    this.#checkChainOf(request);
    if (isReusable(request)) throw new MalformedError("a reusable request is never paid or expired: follow its payee");
    const openAt =
      question.openAt === undefined ? undefined : Math.max(question.openAt, this.#seen.latestProven("locked"));
    const recorded = () => recordedPayment(this, request, signal);
    const unrecorded = (seq: number) => isUnrecorded(this, request, seq, signal).catch(() => false);
    const cancelled = (id: Hex) =>
      withTimeout(CANCELLATION_PATIENCE_MS, signal, (signal) =>
        proveCancelled(request, level, {
          receipt: (level) => this.#wait(id, { level, signal }, "ask those in reach"),
          record: async (key) => {
            const { as_of } = await this.provenRecord(key, { signal });
            if (level === "sealed") await awaitSeal(new Tour(this.#nodes, signal), as_of);
          },
        }),
      );
    const receipt = await new Till(
      new Tour(this.#nodes, signal),
      { ...question, openAt },
      recorded,
      unrecorded,
      cancelled,
    ).wait();
    this.#seen.noteReceipt(receipt);
    return receipt;
  }

  /**
   * Yields a subscription's events, each once and in order, for as long as the loop runs. When a node fails, falls
   * silent, goes stale or skips a partial block, it carries on from the same place at another. To carry on after a
   * restart, save an event's cursor together with what the event caused, and pass it in `params`.
   *
   * Events have no proofs: confirm a payment with `wait` before handing over goods. Once every node has failed, or none
   * has been heard for two seconds, it yields a stale heartbeat. An event that old is stale too, also in a backlog.
   * If every node says that it lacks what follows the cursor, it throws a ResetError.
   * So it does if a node has given it a cursor from which others break the sequence: two of them, or one for ten seconds.
   * A node that is out of reach may have the events, so it waits for that one.
   * If the nodes' chain contradicts what the cursor was told is final, it throws a ConflictError.
   */
  follow(params: SubscribeParams = {}, options: Options = {}): AsyncGenerator<ChainEvent, void> {
    const { signal } = checkMembers(options, OPTIONS);
    const accounts = checkMembers(params, SUBSCRIPTION).accounts?.map(parseAddress);
    return new Follower(new Tour(this.#nodes, signal), { ...params, accounts }).events();
  }

  /** Returns a balance from a current node. It reflects every receipt and balance that this client has returned at that level. */
  async balance(account: string, options: LevelOptions = {}): Promise<Balance> {
    const { level = "final", signal } = checkMembers(options, LEVEL_OPTIONS);
    checkLevel(level);
    return this.#balance(account, level, false, signal);
  }

  /**
   * Returns a final balance, checked against the validators' keys. That takes about half a second.
   * The proof shows other accounts too, so a node that keeps those private refuses it: see `isForbidden`.
   */
  async provenBalance(account: string, options: Options = {}): Promise<Balance> {
    const { signal } = checkMembers(options, OPTIONS);
    const balance = await this.#balance(account, "final", true, signal);
    if (!balance.proof) throw new NoAccountError();
    return balance;
  }

  /** Returns those of some records that exist at a level. Many keys take several calls, and `as_of` is then that of the first. */
  async records(keys: Hex[], options: LevelOptions = {}): Promise<Records> {
    const { level = "final", signal } = checkMembers(options, LEVEL_OPTIONS);
    checkLevel(level);
    return this.#records(keys, level, signal);
  }

  /** The owner is that of a payout's rows. */
  async #records(keys: Hex[], level: Level, signal: AbortSignal | undefined, owner?: Hex): Promise<Records> {
    const params = { keys: keys.slice(0, MAX_RECORD_KEYS), level, owner };
    const found = await this.#readLedger<Records>("kestrel_records", params, signal, (answer) => {
      const checked = unprovenRecords(params.keys, belowSeals(level), answer);
      checked.records.filter(isHoldRecord).forEach(readHold); // A broken one is this node's failure.
      return checked;
    });
    if (keys.length <= MAX_RECORD_KEYS) return found;
    const more = await this.#records(keys.slice(MAX_RECORD_KEYS), level, signal, owner);
    return { ...found, records: found.records.concat(more.records) };
  }

  /** Returns a final record, checked against the validators' keys. That takes about half a second. */
  async provenRecord(key: Hex, options: Options = {}): Promise<Records> {
    const { signal } = checkMembers(options, OPTIONS);
    const params = { keys: [key], level: "final" as const, proof: true };
    const found = await this.#readLedger<Records>("kestrel_records", params, signal, (answer) =>
      checkRecord(this.network, key, answer),
    );
    if (found.records.length === 0) throw new NoRecordError();
    return found;
  }

  /** Makes final reads wait for all that the client has seen locked. */
  #expectFinal(): void {
    this.#seen.note("final", this.#seen.latest("locked"));
  }

  /** Reads a final record that one node cannot make up or hide. It is proven, unless it is absent or the proof is withheld. */
  async #confirmedRecord(key: Hex, signal: AbortSignal | undefined): Promise<Found> {
    this.#expectFinal();
    return this.provenRecord(key, { signal }).catch((failure) => {
      if (!isForbidden(failure) && !(failure instanceof NoRecordError)) throw failure;
      return this.#agreedRecords([key], signal);
    });
  }

  async #agreedRecords(all: Hex[], signal: AbortSignal | undefined, owner?: Hex): Promise<Found> {
    return agreedRecords(this.#nodes.urls.map(redact), all, (node, keys) => this.#recordsAt(node, keys, signal, owner));
  }

  async #agreedThat(key: Hex, holds: (found: Found) => boolean, signal: AbortSignal | undefined) {
    const poll = new Agreement(this.#nodes.urls.map(redact));
    const found = await poll.reach(
      (node) => this.#recordsAt(node, [key], signal),
      (found) => `${holds(found)}`,
    );
    return { met: holds(found), alone: poll.isAlone };
  }

  async #recordsAt(node: number, keys: Hex[], signal: AbortSignal | undefined, owner?: Hex): Promise<Said> {
    const tour = Object.assign(new Tour(this.#nodes, signal), { node });
    const link = await tour.link();
    this.#expectFinal();
    const params = { keys, owner, level: "final", not_before: this.#seen.latest("final") };
    const found = await tour.followUp<Records>(link, "kestrel_records", params, 2 * BRIEFLY_MS);
    if (found.as_of.stale) throw new StaleError();
    return { ...unprovenRecords(keys, "final", found), sliced: link.status.role === "sliced" };
  }

  /** Describes the node that the client is using. That is a stale one only if no current one is in reach. */
  async status(options: Options = {}): Promise<Status> {
    const { signal } = checkMembers(options, OPTIONS);
    const tour = new Tour(this.#nodes, signal);
    tour.afterEnd = true;
    return tour.read(
      (link) => tour.call<Status>(link, "kestrel_status", {}),
      ({ as_of }) => as_of,
    );
  }

  /**
   * Returns a block, or as much of it as has been streamed. Unless it is asked for by its number and is final,
   * it is a stale node's only if no current one is in reach. It is never one that a known restart has undone.
   * An ended chain gives blocks only by their numbers, and only `Parent.keeps` tells whether one still counts.
   */
  async block(params: BlockParams = {}, options: Options = {}): Promise<Block> {
    const { signal } = checkMembers(options, OPTIONS);
    const tour = new Tour(this.#nodes, signal);
    const { number = 0 } = checkMembers(params, { number: 1, receipts: 1, sub_blocks: 1, local: 1, part: 1 });
    tour.afterEnd = number > 0;
    const block = await tour.read(
      (link) => tour.call<Block>(link, "kestrel_block", params, BRIEFLY_MS),
      ({ level, as_of }) => (params.number && level === "final" ? undefined : as_of),
    );
    const end = endOf(this.network);
    if (end?.base && number > end.base.block) throw end;
    return block;
  }

  /** Returns the operators, the supply and the issuers at the latest final block. It is the word of one current node. */
  async governance(options: Options = {}): Promise<Governance> {
    const { signal } = checkMembers(options, OPTIONS);
    const tour = new Tour(this.#nodes, signal);
    return tour.read((link) => askGovernance(tour, link, this.#seen.latest("final"), (at) => this.#seen.doubt(at)));
  }

  /**
   * Signs an issue or a redemption for the issuer's current version. It can execute for an hour.
   * Every call makes a different act, even of an equal order. Store it before you submit it, and after a failure submit
   * that same act again. Sign another in its place only if `safeToSignAfresh` says so.
   */
  async signMoney(issuer: Signer, order: MoneyOrder, options: Options = {}): Promise<Act> {
    checkMoneyOrder(order);
    const { versions } = await this.governance(options);
    const version = versions.find((v) => v.subject === moneySubject(addressOf(issuer.publicKey)))?.version ?? 0;
    return signMoney(issuer, order, await this.#frame(version, options));
  }

  /** Returns an account's open cases at the latest final block. It is frozen if there are any. That is one current node's word. */
  async freezes(account: string, options: Options = {}): Promise<Freezes> {
    const address = parseAddress(account);
    return parseFreezes(address, await this.records([freezesKey(address)], checkMembers(options, OPTIONS)));
  }

  /** Is `signMoney` for a freeze or an unfreeze, which one compliance key signs, or for a seizure, which needs two. */
  async signCase(keys: Signer[], order: CaseOrder, options: Options = {}): Promise<Act> {
    encodeCaseOrder(order);
    const { version } = await this.freezes(order.account, options);
    return signCase(keys, order, await this.#frame(version, options));
  }

  async #frame(version: number, options: Options) {
    const deadline = Math.ceil(((await this.time(options)) + ACT_LIFETIME_MS) / 1000);
    return { chainId: this.network.chainId, version, deadline };
  }

  /**
   * Sends a signed act until it is final. It is safe to call again at any later time. It resolves if the act has taken
   * effect, now or earlier. A DeclinedError, an ActSupersededError or an ActExpiredError means that it never did and never
   * will; see `safeToSignAfresh`. After any other error, such as a lane's refusal, it may have taken effect or may yet.
   * An act of an ended chain is not sent to its successor. If that has not kept it, this throws a LostError.
   */
  async submit(signed: Act, options: LevelOptions = {}): Promise<Submitted> {
    const { level = "final", signal } = checkMembers(options, LEVEL_OPTIONS);
    if (level !== "final" && level !== "sealed") throw new MalformedError("an act's level is final or sealed");
    const act = new DecodedAct(signed);
    const parent = this.#parentOf({ chain_id: act.chainId });
    if (act.chainId !== this.network.chainId && !parent)
      throw new WrongChainError(`the act is for chain ${act.chainId}`);
    const submission = new Submission(new Tour(this.#nodes, signal), act, () => this.time({ signal }), parent);
    return (level === "sealed" ? submission.runSealed() : submission.run()).finally(() =>
      this.#seen.note("final", submission.settledAt),
    );
  }

  #parentOf({ chain_id }: { chain_id?: Hex }): Parent | undefined {
    return this.parents.find(({ chainId }) => chainId === chain_id);
  }

  #checkChainOf(request: PaymentRequest): void {
    if (request.chain_id !== this.network.chainId) {
      throw new WrongChainError(`the request is for chain ${request.chain_id}`);
    }
  }

  /** An expired refund passes, since paying that only asks what became of it. */
  #refuseRefund({ refunds, expiry }: Purchase): void {
    if (!refunds || this.#timekeeper.now() >= 1000 * expiry) return;
    throw new MalformedError("a refund cannot be paid as a purchase, which would overlook earlier refunds: use refund");
  }

  #paying(key: Signer | Hex[], purchase: Purchase, signal: AbortSignal | undefined): Pursuit {
    if (purchase.chain_id !== this.network.chainId) {
      throw new WrongChainError(`the purchase is for chain ${purchase.chain_id}`);
    }
    if (!Array.isArray(key)) checkPayer(purchase, key);
    encodeTerms(purchase); // A refund's id does not cover all of them.
    if (purchase.details?.kind !== setHomeKind.name) checkPayee(purchase.payee); // Leaving a home names nobody.
    if (!purchase.details && BigInt(purchase.amount) === 0n) throw new MalformedError("an amount must be above zero");
    // A copy, because a change between two sends would make a second purchase.
    const wallet = { key, purchase: { ...purchase }, hedge: this.#config.hedge ?? true };
    return new Pursuit(new Tour(this.#nodes, signal), purchaseId(purchase), wallet);
  }

  async #reach(pursuit: Pursuit, level: Level): Promise<ProvenReceipt> {
    checkLevel(level);
    const receipt = await pursuit.reach(level);
    this.#seen.noteReceipt(receipt);
    return receipt;
  }

  async #balance(account: string, level: Level, proof: boolean, signal: AbortSignal | undefined): Promise<Balance> {
    const params = { account: parseAddress(account), level, proof };
    return this.#readLedger<Balance>("kestrel_balance", params, signal, (answer) => {
      if (proof && (answer.proof || answer.balance !== "0")) checkBalance(this.network, account, answer);
      const { balance, held, flags, as_of } = answer;
      for (const amount of [balance, held ?? "0"]) millionths(amount);
      const optional = {
        ...(held && { held }),
        ...(flags && { flags }),
        ...(proof && answer.proof && { proof: answer.proof }),
      };
      return { account: params.account, balance, level: belowSeals(level), ...optional, as_of };
    });
  }

  /** Asks nodes until a current one answers. The answer reflects all that this client has returned at the level. */
  async #readLedger<T extends Balance | Records>(
    method: string,
    question: { level: Level },
    signal: AbortSignal | undefined,
    checked: (answer: T) => T,
  ): Promise<T> {
    const tour = new Tour(this.#nodes, signal);
    const level = belowSeals(question.level);
    const found = await tour.read(async (link) => {
      const params = { ...question, level, not_before: this.#seen.latest(level) };
      const answer = await tour.call<T>(link, method, params, 2 * BRIEFLY_MS).catch((failure) => {
        if (failure instanceof RpcError && failure.reason === "behind") this.#seen.doubt(failure);
        throw failure;
      });
      const { seq, stale } = answer.as_of;
      if (seq < params.not_before) this.#seen.doubt(answer.as_of);
      if (stale || !Number.isSafeInteger(seq) || seq < params.not_before) throw new StaleError();
      return checked(answer);
    });
    this.#seen.note(level, found.as_of.seq, found.proof !== undefined);
    if (question.level !== "sealed") return found;
    await awaitSeal(tour, found.as_of, READ_PATIENCE_MS);
    return { ...found, level: "sealed" };
  }
}

function checkBalance(network: Network, account: string, claim: Balance): void {
  const { balance, held = "0", flags = 0, proof, as_of } = claim;
  if (!proof) throw new ProofError("the node gave no proof");
  const proven = verifyBalance(network, account, proof);
  const same = proven.balance === balance && (proven.held ?? "0") === held && (proven.flags ?? 0) === flags;
  if (!same || !fitsProof(as_of, proven.block, proof)) {
    throw new ProofError("the proof is for another balance or block");
  }
}
