import type { Acceptance, Hex, Level, Payment, Progress, ProvenReceipt, Purchase, Receipt, Revocation } from "./api.js";
import { NoRoom } from "./backlog.js";
import { Denials, TapRefused, isDenial } from "./denials.js";
import {
  DeclinedError,
  DeniedError,
  ExpiredError,
  KestrelError,
  NotSealedError,
  ProofError,
  RpcError,
  SignerError,
  StaleError,
  SupersededError,
  UndecidedError,
  UnprovenError,
} from "./errors.js";
import { confirmExpiry, expiryOf, saysNever } from "./expiry.js";
import { Hedged, Hedger } from "./hedger.js";
import { LEVELS, rank } from "./level.js";
import { Nearby } from "./nearby.js";
import type { Network } from "./network.js";
import type { Link } from "./nodes.js";
import { AbsentCard } from "./p256.js";
import { verifyReceipt } from "./proof.js";
import { SLOT_MS, hasEvidence, mayPrompt, signPaymentAsync } from "./purchase.js";
import { Unconfirmed } from "./quorum.js";
import { belowSeals, checkSeals, sealFailure, sealReceipt } from "./seal.js";
import type { Signer } from "./signer.js";
import { SecondOpinion, Stay } from "./stay.js";
import { Tour } from "./tour.js";
import { isTransferId } from "./transfer.js";
import { decide } from "./verdict.js";
import { abortable, settlesWithin, sleep, within } from "./wait.js";
import { Moved } from "./watch.js";
import { HEAD_START_MS } from "./watchdog.js";

/** How long a node is asked to hold a question about a purchase without a receipt. A paused one is only noticed afterwards. */
const HOLD_MS = 500;
/** The same for a receipt's way to a higher level, so that one question is enough. The node is watched once that is overdue. */
const FINALITY_HOLD_MS = 1500;
const USUAL_FINALITY_MS = 1000;
/** How long before a send a read node's status may have come, so that a gateway's sends share one. */
const GLANCE_LIFE_MS = 50;
/** How far the client's time may be from the chain's. */
const CLOCK_ERROR_MS = 1000;
/** A current node can prove an expiry well within so long. */
export const VERDICT_DUE_MS = 3000;

class Dropped extends KestrelError {}

/** What a payer has, and a shop that only waits has not. */
export interface Wallet {
  /** Or the payments that a key has signed already, which are sent in turn. */
  key: Signer | Hex[];
  purchase: Purchase;
  hedge: boolean;
  /** Takes a node's word that the purchase is paid, which the caller proves in another way. */
  unproven?: boolean;
}

/** A provisional receipt that `track` has yielded, and may have to take back. */
interface Shown {
  receipt: ProvenReceipt;
  /** The hash of its partial block, and what a node needs to tell whether that still stands. */
  hash: Hex;
  cursor: string | undefined;
}

/** Follows one purchase to its end. */
export class Pursuit {
  /** How far the node had got that last denied the purchase, or called it expired. */
  refusedAt = 0;
  /** The acceptance that is still to be judged, if any. */
  #sent: Acceptance | undefined;
  /** The level of the receipt that stands, if any. */
  #executed: Level | undefined;
  /** The last restart that the client knew of at the latest step. */
  #restart: number | undefined;
  /** The receipt that `track` has last yielded, if that stands. */
  #yielded: ProvenReceipt | undefined;
  /** It came with the latest answer. */
  #cursor: string | undefined;
  #shown: Shown | undefined;
  /** Nothing more can be sent: the purchase's time is up, or the signer has failed. */
  #tooLate = false;
  /** Its end must rest on a sealed block. */
  #sealed = false;
  /** Why nothing more can be sent, if a node has refused the purchase for good. */
  #refusal: RpcError | undefined;
  /** The node that has done so first, whose word alone is not enough. */
  #refuser: number | undefined;
  /** The sends that failed through no fault of the purchase. */
  #detours = 0;
  #relayed = 0;
  /** The lane of the latest send, and the last one that was given up. */
  #lane: number | undefined;
  #leftLane: number | undefined;
  /** Set while the questions go to a nearer read node than the latest send did. */
  #askingNearby: Link | undefined;
  /** This client has drawn the attempt, and no call has paid it or a later one. */
  readonly #own: boolean;
  /** A lane has accepted one of this call's sends. */
  #wasAccepted = false;
  readonly #nearby = new Nearby();
  readonly #hedger: Hedger;
  readonly #denials = new Denials();
  readonly #stay = new Stay();
  readonly #second = new SecondOpinion();

  constructor(
    private readonly tour: Tour,
    private readonly id: Hex,
    private readonly wallet?: Wallet,
  ) {
    this.#hedger = new Hedger(tour, wallet?.hedge ?? false);
    this.#restart = tour.nodes.lastRestart;
    this.#own = !!wallet && tour.nodes.drawn.take(id);
    if (tour.nodes.ahead?.id === id) {
      this.#denials.weigh(id); // A node that lost the race to connect may have taken it.
      this.#lane = tour.nodes.ahead.lane;
    }
    if (isTransferId(id)) tour.onPruned = "keep asking";
  }

  /** Whether a lane has taken the latest send. None takes a purchase that is settled already. */
  get accepted(): boolean {
    return this.#sent !== undefined;
  }

  /** Returns the receipt of an earlier call's send, if a node shows one in time. Nothing is then signed unless that is revoked. */
  async lookUp(limitMs: number): Promise<ProvenReceipt | undefined> {
    const stop = new AbortController();
    const [tour, timer] = [new Tour(this.tour.nodes, stop.signal), setTimeout(() => stop.abort(), limitMs)];
    const ask = async (link: Link) => {
      const question = { id: this.id, proof: true, ignore_parents: link.network.genesis.parent && true };
      const answer = await tour.call<Payment>(link, "kestrel_payment", question);
      if (!answer.receipt && answer.as_of.stale) throw new StaleError();
      return answer.receipt && checkReceipt(link.network, this.id, answer);
    };
    // Sending the purchase finds its receipt too.
    const receipt = await within(this.tour.signal, stop, () => tour.read(ask)).catch(() => undefined);
    clearTimeout(timer);
    this.#executed = receipt?.level;
    return receipt;
  }

  /** Returns a paid receipt of the level or higher. */
  async reach(level: Level): Promise<ProvenReceipt> {
    this.#sealed = level === "sealed";
    return (await this.#next(level)) as ProvenReceipt; // Nothing has been shown, so nothing can be revoked.
  }

  /** Yields a receipt at each higher level that it sees, and a revocation whenever one is taken back. */
  async *track(last: Level): AsyncGenerator<Progress, void> {
    this.#sealed = last === "sealed";
    for (let level = LEVELS[0]; level && rank(level) <= rank(last);) {
      const step = await this.#next(level);
      this.#shown =
        step.level === "provisional"
          ? { receipt: step, hash: step.proof.headers[0]!.hash, cursor: this.#cursor }
          : undefined;
      this.#yielded = step.level === "revoked" ? undefined : step;
      level = step.level === "revoked" ? LEVELS[0] : LEVELS[rank(step.level) + 1];
      yield step;
    }
  }

  /** Returns a paid receipt of the level or higher, or the revocation of the one on show. */
  #next(level: Level): Promise<Progress> {
    return this.#sealed ? this.#nextWithSeals(level) : this.#nextBelowSeals(level);
  }

  async #nextWithSeals(level: Level): Promise<Progress> {
    const { tour } = this;
    if (this.#yielded?.level === "final") return sealReceipt(tour, this.#yielded);
    await checkSeals(tour).catch((cause) => Promise.reject(new UndecidedError(this.id, cause)));
    const step = await this.#nextBelowSeals(belowSeals(level)).catch((failure) => sealFailure(tour, failure));
    return level === "sealed" && step.level !== "revoked" ? sealReceipt(tour, step) : step;
  }

  async #nextBelowSeals(level: Level): Promise<Progress> {
    for (;;) {
      const step = await this.#confirmedStep(level).catch((failure) => this.#setBack(failure));
      if (step?.level === "revoked") return step;
      if (!step) continue;
      const looseId = step.refunds !== undefined && !step.details && !this.wallet;
      const verdict = decide({ wanted: level, receipt: step, rival: this.#lostTo(step), looseId });
      if (verdict.answer === "paid") return step;
      if (verdict.why === "rival") throw new SupersededError(step);
      if (verdict.why) throw new DeclinedError(this.tour.nodes.declines.note(step), this.#isNews);
      level = verdict.await!;
    }
  }

  /**
   * Whether a decline came after the attempt was drawn, and before any other call could have heard of it.
   * Only an acceptance shows that: a lane that answers with a receipt may have had the attempt from somebody else,
   * even after a send that went unanswered.
   */
  get #isNews(): boolean {
    return this.#own && this.#wasAccepted;
  }

  /** Whether the receipt is that of a refund which another has overtaken, or before version 5 that of a rival with its id. */
  #lostTo({ amount, reference, reason }: ProvenReceipt): boolean {
    const ours = this.wallet?.purchase;
    if (ours && hasEvidence(ours)) return reason === "refund_overtaken";
    return ours !== undefined && (ours.amount !== amount || ours.reference !== reference);
  }

  /** Is `#step`, but drops its result if the client has learned of a restart or an end meanwhile. */
  async #confirmedStep(level: Level): Promise<ProvenReceipt | Revocation | undefined> {
    const { nodes, signal } = this.tour;
    signal?.throwIfAborted();
    if (nodes.stop) throw nodes.stop;
    let step: ProvenReceipt | Revocation | undefined;
    let failure: { cause: unknown } | undefined;
    try {
      step = await this.#step(level);
    } catch (cause) {
      failure = { cause };
    }
    if (nodes.stop) throw nodes.stop;
    if (step?.level === "revoked") return step;
    const expired = failure?.cause instanceof ExpiredError || failure?.cause instanceof UnprovenError;
    const restart = nodes.lastRestart;
    if (this.#restart !== restart) {
      const revoked = this.#forgetUndone();
      this.#restart = restart;
      if (revoked) return { level: "revoked", id: this.id, revoked };
      if (!failure || expired) return undefined;
    }
    if (failure) throw failure.cause;
    return step;
  }

  /** Drops what the nodes said before the client knew of a restart. Returns the receipt that `track` has yielded, if that is undone. */
  #forgetUndone(): ProvenReceipt | undefined {
    this.#sent = this.#executed = this.#askingNearby = undefined;
    this.tour.absence.clear();
    if (!this.#yielded) return undefined;
    const header = this.#yielded.proof.headers[0]!;
    this.#executed = this.#yielded.level;
    try {
      this.tour.nodes.network?.committeeFor(header);
      return undefined;
    } catch (failure) {
      if (!(failure instanceof ProofError)) throw failure;
    }
    this.#executed = undefined;
    return this.#yielded;
  }

  /** While a receipt is on show, a slow signer must not hold up the news of its revocation. */
  get #mustSend(): boolean {
    return this.wallet !== undefined && !this.#sent && !this.#executed && !this.#shown && !this.#tooLate;
  }

  /** Sends the payment if one is called for, and asks once. */
  async #step(level: Level): Promise<ProvenReceipt | Revocation | undefined> {
    if (this.#askingNearby) return this.#stepNearby(this.#askingNearby, level);
    const { queue } = this.tour.nodes;
    const turnToSend = this.#mustSend && queue.turn("send");
    if (turnToSend) await turnToSend;
    if (this.#tooLate) this.#hedger.stop();
    const link = await this.#hedger.wait("connection", this.tour.link());
    let refusal: unknown;
    if (this.wallet && this.#mustSend) {
      await this.#send(link, this.wallet).catch((failure) => {
        if (!this.#asksDespite(failure)) throw failure;
        refusal = failure;
      });
    }
    const turnToAsk = this.wallet && queue.turn("ask");
    if (turnToAsk) await this.#hedger.excuse(turnToAsk);
    if (this.#askingNearby) return undefined;
    const denial = refusal instanceof DeniedError || isDenial(refusal) ? refusal : undefined;
    const answer = await this.#awaitAnswer(link, level).catch((failure) => Promise.reject(denial ?? failure));
    if (denial && !answer.receipt && answer.state !== "expired") throw denial;
    const revocation = this.#revocationIn(answer);
    if (revocation) return (this.#noteRevocation(), revocation);
    if (answer.state === "unknown" && this.#staleGraceMs > 0) return void this.#hedger.stillPending();
    const receipt = await this.#judge(link, answer).catch((failure) => {
      throw failure instanceof StaleError ? (refusal ?? failure) : failure;
    });
    // A stale node answers at once, so asking it again would only spin.
    if (answer.as_of.stale && (!receipt || rank(receipt.level) < rank(level)))
      throw (!receipt && refusal) || new StaleError();
    this.#checkStay(receipt, level);
    this.tour.served();
    if (refusal && !receipt) throw refusal;
    if (this.#sent && !receipt) this.#hedger.stillPending();
    return receipt;
  }

  #checkStay(receipt: ProvenReceipt | undefined, wanted: Level): void {
    const enough = receipt && rank(receipt.level) >= rank(wanted);
    if (this.#stay.isOver(receipt?.level, performance.now()) && !enough && this.tour.nodes.count > 1)
      throw new KestrelError("the node proves no higher level");
  }

  #noteRevocation(): void {
    if (!this.#stay.endsAtRevocation()) return;
    const { tour } = this;
    tour.nodes.advisor.suspect(tour.node, performance.now());
    tour.node = (tour.node + 1) % tour.nodes.count;
    this.#stay.moved();
  }

  /** Notes an answer's cursor, unless it takes back the receipt on show. */
  #revocationIn(answer: Payment): Revocation | undefined {
    if (answer.id !== this.id) throw new KestrelError("the node answered about another purchase");
    if (!this.#shown || !revokes(answer, this.#shown)) return void (this.#cursor = answer.cursor);
    this.#executed = undefined;
    return { level: "revoked", id: this.id, revoked: this.#shown.receipt };
  }

  /** Asks the nearest read node once. If that cannot help, the next step asks the node that took the send, and no failure is held against either. */
  async #stepNearby(link: Link, level: Level): Promise<ProvenReceipt | Revocation | undefined> {
    const leave = () => {
      this.#nearby.failed();
      this.#hedger.sent(); // The other node gets its time before a hedge.
      this.#askingNearby = undefined;
    };
    try {
      const answer = await this.#askNearby(link, level);
      const revocation = this.#revocationIn(answer);
      if (revocation) return (leave(), revocation);
      const receipt = answer.state === "unknown" && answer.as_of.stale ? undefined : await this.#judge(link, answer);
      const enough = receipt && rank(receipt.level) >= rank(level);
      if (!enough && !this.#nearby.keeps(answer.as_of, performance.now())) leave();
      if (!answer.as_of.stale) this.#checkStay(receipt, level);
      if (enough || !answer.as_of.stale) this.tour.served();
      return receipt;
    } catch (failure) {
      if (failure instanceof Hedged || this.tour.signal?.aborted) throw failure;
      leave();
      if (failure instanceof Dropped || failure instanceof ExpiredError) throw failure;
      return undefined;
    }
  }

  /** Fetches each proof at once, since that costs nothing here. It first waits for any receipt, if the lack of one would call for a hedge. */
  async #askNearby(link: Link, level: Level): Promise<Payment> {
    const { catchesUp } = this.#nearby;
    const mayHedge = this.#sent && !this.#executed && !this.#shown && !catchesUp;
    const asking = this.#question(link, mayHedge ? "provisional" : level, HOLD_MS, catchesUp);
    const bounded = settlesWithin(asking, HOLD_MS + 2 * (HEAD_START_MS + link.roundTripMs)).then((inTime) =>
      inTime ? asking : Promise.reject(new StaleError()),
    );
    return mayHedge ? this.#hedger.wait("receipt", bounded) : bounded;
  }

  /**
   * Whether to ask about the purchase before backing off from a send that failed. If a hedge is refused, the send
   * before it may still be on its way. And if the time may be up, there may be a verdict.
   * A denial says nothing of the sends before it.
   */
  #asksDespite(failure: unknown): boolean {
    if (failure instanceof DeniedError || isDenial(failure)) return true;
    const refused = failure instanceof RpcError || failure instanceof StaleError;
    return (this.#hedger.hedges > 0 && saysLater(failure)) || (refused && (this.#lifeMs ?? -1) < 0);
  }

  /**
   * Asks about the purchase, and fetches one proof if all goes well. After a send it first waits for any receipt, since that rules
   * out a hedge. If the caller wants more, the node's word does for that, once, and the proof comes with one wait for the level.
   */
  async #awaitAnswer(link: Link, level: Level): Promise<Payment> {
    if (!this.#executed && (!this.#sent || this.#shown)) return this.#ask(link, level);
    if (!this.#executed) {
      const onWord = level !== "provisional" && this.#hedger.takesWord && !this.wallet?.unproven;
      const answer = await this.#hedger.wait("receipt", this.#ask(link, "provisional", { proof: !onWord }));
      if (!onWord || !answer.receipt) return answer;
      this.#hedger.claimed();
    }
    return this.tour.nodes.watches[link.node]!.after(USUAL_FINALITY_MS, this.#ask(link, level, { rising: true }));
  }

  async #ask(link: Link, wait: Level, { proof = true, rising = false } = {}): Promise<Payment> {
    const { tour } = this;
    // If no node is current, waiting at them, in place of pausing between laps, brings a revocation sooner.
    const touring = this.#shown !== undefined && tour.laps > 0;
    const graceMs = rising ? 0 : this.#staleGraceMs;
    const holdMs = this.#denials.running && !this.#executed && !this.#tooLate ? 1 : HOLD_MS;
    const longestMs = touring ? HOLD_MS / tour.nodes.count : rising ? FINALITY_HOLD_MS : HOLD_MS;
    const timeout_ms = Math.ceil(rising ? longestMs : Math.min(graceMs || holdMs, longestMs));
    const began = performance.now();
    const answer = await this.#question(link, wait, timeout_ms, graceMs > 0 || touring, proof);
    if (touring) tour.waitedMs += performance.now() - began;
    return answer;
  }

  #question(link: Link, wait: Level, timeout_ms: number, whileStale: boolean, proof = true): Promise<Payment> {
    const question = {
      ...{ id: this.id, last_slot: this.#sent?.last_slot, cursor: this.#shown?.cursor, wait, timeout_ms },
      while_stale: whileStale || undefined,
      proof: proof && !this.wallet?.unproven,
      ignore_parents: link.network.genesis.parent && true,
    };
    return this.tour.call<Payment>(link, "kestrel_payment", question, timeout_ms);
  }

  async #send(link: Link, { key, purchase, hedge }: Wallet): Promise<void> {
    const [{ backlog, sentAhead }, { ahead }] = [link.connection, this.tour.nodes];
    if (sentAhead && ahead?.id === this.id) {
      link.connection.sentAhead = undefined;
      // If the first node lost the race, the last lane has probably failed with it. A second send through
      // the winner's own lane then saves the wait for a hedge, unless it would cost a prompt.
      const doubts = link.node > 0 && ahead.lane !== link.lane && hedge && !Array.isArray(key) && !mayPrompt(key);
      if (!doubts) return this.#awaitAcceptance(link, ahead.lane, () => abortable(sentAhead, this.tour.signal));
    }
    const room = this.tour.takeTurn() ? backlog.room(performance.now(), this.tour.failures > 0) : "shut";
    if (room !== "free") throw new NoRoom(room);
    // Any node forwards to any lane, so even a client with one URL can leave a bad lane.
    let lane = link.network.laneFrom(link.lane, Math.floor(this.#detours / this.tour.nodes.count));
    if (lane === this.#leftLane) lane = link.network.laneFrom(lane, 1); // Two read nodes may have the same nearest lane.
    this.tour.signal?.throwIfAborted(); // Nobody is asked to consent to what has been cancelled.
    let payment: Hex | undefined;
    backlog.reserved++;
    try {
      payment = Array.isArray(key)
        ? key[this.#relayed++ % key.length]
        : await abortable(signPaymentAsync(purchase, key, lane, undefined, this.tour.signal), this.tour.signal);
    } catch (failure) {
      if (!(failure instanceof SignerError) || this.#lane === undefined) throw failure;
      this.#tooLate = true; // An earlier send may have got in. Finality will tell.
    } finally {
      backlog.reserved--; // Nothing is awaited between here and the send, so no other payment can take the place.
    }
    if (payment) await this.#awaitAcceptance(link, lane, () => this.tour.call(link, "kestrel_send", { payment }));
  }

  async #awaitAcceptance(link: Link, lane: number, send: () => Promise<Payment>): Promise<void> {
    this.#lane = lane;
    this.#hedger.sent();
    const [reader, since] = [this.tour.nodes.readerBefore(link.node), performance.now() - GLANCE_LIFE_MS];
    if (reader) this.tour.nodes.glanceAt(reader, since);
    const { key } = this.wallet!;
    try {
      const watched = Array.isArray(key) || !mayPrompt(key) ? link : undefined; // A hedge would cost a prompt.
      this.#sent = (await this.#hedger.wait("acceptance", send(), watched)).acceptance;
      this.#wasAccepted ||= !!this.#sent;
      if (this.#sent) this.#hedger.accepted();
      this.#denials.weigh(this.id);
      const glance = this.#stay.hadReceipt ? undefined : reader?.glance; // It may be the one that replays an old receipt.
      if (glance && glance.at >= since && this.#nearby.takes(glance, this.#hedger.waitedMs, performance.now()))
        this.#askingNearby = reader;
    } catch (failure) {
      if (isDenial(failure)) this.refusedAt = (failure as RpcError).seq ?? 0;
      if (isDenial(failure) && this.#expiredFor(0)) {
        [this.#tooLate, this.#refusal] = [true, failure as RpcError]; // No key can pay it now. Finality will tell.
        return;
      }
      this.#denials.weigh(this.id, failure);
      if (isDenial(failure)) throw failure;
      if (!saysLater(failure) && !this.tour.signal?.aborted) this.tour.nodes.doubtLane(link);
      if (!(failure instanceof RpcError)) throw failure;
      await this.#weigh(link, failure);
    }
  }

  /** Throws what is left of a send's refusal. None ends the pursuit, since an earlier send may have got in. */
  async #weigh(link: Link, refusal: RpcError): Promise<void> {
    const { nodes, signal } = this.tour;
    if (refusal.reason === "expiry_too_far") {
      // Our time may be ahead, which would spoil the next purchases too. If this fails, the next refusal asks again.
      await abortable(nodes.askTime(link), signal).catch(() => {});
    }
    if (refusal.reason === "expired") {
      // Ask for the time afresh, because ours is behind if the device has slept unnoticed.
      await abortable(nodes.askTime(link), signal);
      if ((this.#lifeMs ?? 0) > CLOCK_ERROR_MS) throw new KestrelError("the lane's clock is ahead of the chain's");
    } else if (!saysNever(refusal)) {
      throw refusal;
    } else if (refusal.stale || refusal.reason === "no_such_lane") {
      throw new StaleError(); // It judges by an old state: we sign only for lanes that are proven.
    } else {
      nodes.stampsDoubted ||= refusal.reason === "bad_stamp";
      if ((this.#refuser ??= link.node) === link.node && nodes.count > 1)
        throw new KestrelError(`one node refuses it: ${refusal.message}`);
      this.#refusal = refusal;
    }
    this.#tooLate = true; // Finality will tell.
  }

  async #judge(link: Link, answer: Payment): Promise<ProvenReceipt | undefined> {
    // It lacks what we know to be there for good.
    if (this.#locked && answer.state !== "locked" && answer.state !== "final") throw new StaleError();
    if (answer.receipt) {
      if (this.wallet?.unproven && answer.receipt.outcome !== "paid") {
        this.wallet.unproven = false;
        return undefined;
      }
      const receipt = this.wallet?.unproven
        ? ({ ...membersOf(answer.receipt), level: belowSeals(answer.state as Level) } as ProvenReceipt)
        : checkReceipt(link.network, this.id, answer);
      this.#executed = receipt.level;
      this.tour.absence.clear();
      this.#hedger.executed();
      return receipt;
    }
    if (answer.state === "expired") {
      this.refusedAt = answer.as_of.seq;
      throw await this.#doubtExpiry(link);
    }
    if (answer.state !== "pending" && answer.state !== "dropped") throw new StaleError();
    this.#executed = undefined;
    if (answer.state === "pending" && this.#expiredFor(VERDICT_DUE_MS)) throw new StaleError();
    if (answer.state === "pending" && !this.wallet) this.#doubtPending();
    const tapRefused = this.#refusal && this.wallet?.key instanceof AbsentCard && !this.#expiredFor(0);
    if (answer.state === "pending" && tapRefused) throw new TapRefused(); // The customer is waiting, and can tap again.
    if (answer.state === "pending") return undefined;
    this.#denials.dropped();
    throw new Dropped("the payment was dropped");
  }

  #doubtPending(): void {
    const { nodes, node } = this.tour;
    const other = this.#second.instead(node, nodes.count, performance.now(), async (other) => {
      const { connection } = await nodes.link(other, true);
      return !!(await connection.call<Payment>("kestrel_payment", { id: this.id }, nodes.patienceMs)).receipt;
    });
    if (other !== undefined) throw new Moved(other);
  }

  /** How much longer the purchase can be sent, if the chain's time is known. */
  get #lifeMs(): number | undefined {
    const now = this.tour.nodes.clock.now();
    return now === undefined ? undefined : expiryOf({ id: this.id }) * 1000 - now;
  }

  /** Whether the purchase's time is known to have been up for so long. */
  #expiredFor(ms: number): boolean {
    return (this.#lifeMs ?? Infinity) <= -ms;
  }

  /** How much longer the pursuit stays at a stale node, to wait for the receipt of an accepted send. */
  get #staleGraceMs(): number {
    return this.#sent && !this.#executed ? this.#hedger.staleGraceMs : 0;
  }

  get #locked(): boolean {
    return this.#executed === "locked" || this.#executed === "final";
  }

  /** Guards against a false "expired", which would make the payer pay twice. */
  async #doubtExpiry(link: Link): Promise<Error> {
    await confirmExpiry(this.tour, link, { id: this.id }, this.#sealed ? "sealed" : "final").catch((failure) => {
      this.#tooLate ||= failure instanceof Unconfirmed;
      throw failure;
    });
    return new ExpiredError(this.id, this.#refusal);
  }

  /** Prepares the next step. Sending again without waiting for the last send's verdict is safe, and saves a second. */
  async #setBack(failure: unknown): Promise<undefined> {
    this.#stay.moved();
    if (failure instanceof ExpiredError || failure instanceof SignerError || failure instanceof DeniedError)
      throw failure;
    if (failure instanceof TapRefused) throw new UndecidedError(this.id, failure, this.#refusal);
    if (failure instanceof UnprovenError || (failure instanceof NotSealedError && this.tour.signal?.aborted))
      throw new UndecidedError(this.id, failure, this.#refusal);
    if (failure instanceof Moved) return void (this.tour.node = failure.node); // The next node is only asked.
    const node = this.tour.node;
    try {
      if (isDenial(failure)) {
        this.tour.node = (node + 1) % this.tour.nodes.count; // This one may have passed the payment on.
        return void (await sleep(this.#denials.pauseMs, this.tour.signal));
      }
      // Sending is of no use after the expiry. Only the nodes can say what became of the purchase, since an earlier call may have sent it.
      if (failure instanceof NoRoom) {
        this.#tooLate = this.#expiredFor(0);
        return void (await this.tour.findRoom(failure.room));
      }
      this.#tooLate ||= this.#expiredFor(CLOCK_ERROR_MS);
      if (!(failure instanceof Hedged)) await this.tour.recover(failure, this.#lifeMs);
    } catch (cause) {
      throw new UndecidedError(this.id, cause, this.#refusal);
    }
    if (!saysLater(failure)) this.#hedger.resent = true;
    // A node that puts off a question says nothing against a send that was accepted.
    if (!saysLater(failure) || (this.tour.node !== node && !this.#sent)) {
      this.#sent = this.#askingNearby = undefined;
      this.#leftLane = this.#lane;
      this.#detours++;
    }
  }
}

function saysLater(failure: unknown): failure is RpcError {
  return failure instanceof RpcError && failure.retry === "later";
}

/**
 * Whether an answer takes back the receipt on show. A node says so itself, unless it has pruned the history
 * that the cursor refers to. An answer that merely lacks the receipt may be from a node that is behind.
 */
function revokes({ revoked, state, proof }: Payment, shown: Shown): boolean {
  const lockedIn = state === "locked" || state === "final" ? proof?.headers[0]?.hash : undefined;
  return revoked === true || state === "expired" || (lockedIn !== undefined && lockedIn !== shown.hash);
}

/** Returns the answer's receipt at the level that its proof establishes. */
export function checkReceipt(network: Network, id: Hex, { state, receipt, proof }: Payment): ProvenReceipt {
  if (!receipt || !proof) throw new ProofError("the node gave no proof");
  const level = verifyReceipt(network, receipt, proof);
  const { seq, block, part, slot } = proof.headers[0]!;
  const placed =
    receipt.seq === seq && receipt.block === block && receipt.part === part && receipt.time === slot * SLOT_MS;
  const settles = receipt.outcome === "paid" || receipt.outcome === "declined";
  if (receipt.id !== id || state !== level || !settles || !placed || receipt.index !== proof.index) {
    throw new ProofError("the proof does not show what the node claims");
  }
  return { ...membersOf(receipt), level, proof };
}

/** Leaves out whatever else a node has sent, which could pass for something that the client has checked. */
function membersOf(receipt: Receipt): Receipt {
  const { id, payer, payee, amount, reference, expiry, salt, lane, outcome, seq, block, part, index, time } = receipt;
  const { refunds, details, signer, reason, transfer, act } = receipt;
  return {
    ...{ id, payer, payee, amount, reference, expiry, salt, lane, outcome, seq, block, part, index, time },
    ...(refunds && { refunds }),
    ...(details && { details: { kind: details.kind, raw: details.raw } }),
    ...(signer && { signer }),
    ...(reason && { reason }),
    ...(transfer && { transfer: { hash: transfer.hash, nonce: transfer.nonce, raw: transfer.raw } }),
    ...(act && { act: { kind: act.kind, version: act.version, raw: act.raw } }),
  };
}
