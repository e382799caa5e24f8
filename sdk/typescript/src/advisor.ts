// What a client learns about its nodes and its waits. It follows the Go package internal/retry, rule for rule.
// All times are in milliseconds, and each "now" counts from any fixed moment.

import type { AsOf } from "./api.js";
import { LEAST_PAUSE_MS } from "./pause.js";
import { PARTIAL_MS } from "./standby.js";

/** Something that a payer waits for. The waits for an acceptance and for a receipt both count from the send. */
export type Stage = "connection" | "acceptance" | "receipt";

/** How many times as long as an acceptance a new connection may take. */
const DIAL_ROUND_TRIPS = 4;
/** More refusals in a second than any wallet or till gets. */
const LEAST_CROWD = 32;
/**
 * The budget for hedges grows by this share with each receipt, and by one each IDLE_REFILL_MS. Each half holds as many as
 * the client gets receipts in a second, which covers all that are in flight when a node fails, or else LEAST_BURST.
 */
const HEDGE_SHARE = 0.1;
const IDLE_REFILL_MS = 10_000;
const LEAST_BURST = 2;
/** How long a client neither hedges nor leaves a backed-up node, after a node has told it to come back later. */
const QUIET_AFTER_REFUSAL_MS = 1000;
/** A node that failed gets one payment after this long, and then at doubling intervals, until it serves one in time. */
const FIRST_PROBE_MS = 1000;
const LAST_PROBE_MS = 32_000;
/** A node that calls itself slow is passed over for so long, unless all others are worse. */
const SLOW_FOR_MS = 5000;
/** An acceptance that takes longer is from a node that was frozen. */
const FROZEN_MS = 1500;
/** The age at which a wait counts 1/e as much as a new one. */
const MEMORY_MS = 5000;
/** A client that pays rarely still remembers so many waits. A first guess counts as GUESS_WEIGHT. */
const LEAST_WEIGHT = 8;
const GUESS_WEIGHT = 3;
/** Every hedge counts as a wait of the limit, even an early one, so a run of them would raise that without end. */
const LONGEST_WAIT_MS = 60_000;

/** A moving mean and mean deviation of waits, like the one from which TCP takes its timeout. */
class Estimate {
  /** How many waits the mean stands for, and how many came lately. Both are as of #updated. */
  #weight = GUESS_WEIGHT;
  #count = 0;
  #updated = 0;

  constructor(
    private mean: number,
    private deviation: number,
    readonly floor: number,
  ) {}

  /** The wait beyond which something is unusually slow. */
  get limit(): number {
    return Math.max(this.mean + 4 * this.deviation, this.floor);
  }

  perSecond(now: number): number {
    return (this.#count * this.#fading(now) * 1000) / MEMORY_MS;
  }

  /** Counts a wait as no longer than the limit. So one outage barely raises the limit, and lasting slowness does. */
  add(wait: number, now: number): void {
    const [fading, off] = [this.#fading(now), Math.min(wait, this.limit, LONGEST_WAIT_MS) - this.mean];
    this.#count = this.#count * fading + 1;
    this.#updated = now;
    this.#weight = Math.max(this.#weight * fading, Math.min(this.#weight, LEAST_WEIGHT)) + 1;
    this.mean += off / this.#weight;
    this.deviation += (Math.abs(off) - this.deviation) / this.#weight;
  }

  /** Takes a wait for the usual one, if that is longer. It then counts as a first guess, so that it is soon corrected. */
  raise(wait: number): void {
    if (wait > this.limit) [this.mean, this.deviation, this.#weight] = [wait, wait / 4, GUESS_WEIGHT];
  }

  #fading(now: number): number {
    return Math.exp((this.#updated - now) / MEMORY_MS);
  }
}

/**
 * How a node has failed, and for how long it is then taken to accept nothing. A slow one accepts payments.
 * A refusing one is cut off or overloaded, and a silent one gave no useful answer.
 */
const SHUT_MS = { slow: 0, refusing: 500, silent: 2000 };

/** A node has failed since it last served a payment in time. */
interface Suspicion {
  failedAt: number;
  probeAt: number;
  interval: number;
  /** When the node is worth asking again, or zero if it has accepted a payment since it last refused one or was silent. */
  shutUntil: number;
}

const NO_FAILURE: Suspicion = { failedAt: 0, probeAt: 0, interval: 0, shutUntil: 0 };

/** When the whole chain has been slow every node is suspected, and those that still accept payments must then come first. */
function milder(a: Suspicion, b: Suspicion): boolean {
  return (a.shutUntil - b.shutUntil || a.failedAt - b.failedAt) < 0;
}

/** Remembers which of a client's nodes have failed, how long payments usually take, and how many hedges it can afford. */
export class Advisor {
  /** A purchase has found every node shut. That says nothing against any, so the next acceptance begins their probes afresh. */
  halted = false;
  readonly #suspicions = new Map<number, Suspicion>();
  /** The nodes that have left a question open for too long. No payment probes one: it is asked for its status, from this time on. */
  readonly #recallAt = new Map<number, number>();
  /** Each is told of such a node. */
  readonly onUnanswered = new Set<(node: number) => void>();
  /** The nodes that count as slow on their own word, and until when. That is milder than any failure. */
  readonly #slowUntil = new Map<number, number>();
  /** Until these times, each node counts as having just accepted a payment, and as having just been sent a hedge. */
  readonly #aliveUntil: number[] = [];
  readonly #triedUntil: number[] = [];
  /** When each may next be tried although it is shut. */
  readonly #turnAt: number[] = [];
  readonly #waits: Record<"acceptance" | "receipt", Estimate>;
  /** The latest acceptance that came after the client had hedged. */
  #overdue: { node: number; wait: number; at: number } | undefined;
  /** The part of the budget that was in use at #spentAt. */
  #spent = 0;
  #spentAt = 0;
  #quietUntil = 0;
  /** The purchases that a full chain has turned away in about the second before #crowdAt. */
  #crowd = 0;
  #crowdAt = 0;

  /** Until it has timed some payments, it goes by the round trip to the first node that answered. */
  constructor(
    readonly count: number,
    roundTripMs: number,
  ) {
    this.#waits = {
      acceptance: new Estimate(50 + roundTripMs, 50, 100),
      receipt: new Estimate(150 + 2 * roundTripMs, 50, 200),
    };
  }

  /** Spares later operations a node that has failed. */
  suspect(node: number, now: number, how: keyof typeof SHUT_MS = "silent"): void {
    const first = { probeAt: now + FIRST_PROBE_MS, interval: FIRST_PROBE_MS, shutUntil: 0 };
    const earlier = this.#suspicions.get(node) ?? first;
    const shutUntil = how === "slow" ? earlier.shutUntil : now + SHUT_MS[how];
    this.#suspicions.set(node, { ...earlier, failedAt: now, shutUntil });
  }

  /** Spares later operations a node whose answer is overdue, until `answered`. */
  unanswered(node: number, now: number): void {
    const known = this.#recallAt.has(node);
    this.#recallAt.set(node, now);
    if (!known) for (const tell of this.onUnanswered) tell(node);
  }

  /** Spares later operations a node that has called itself slow, if its answer does. */
  noteSlowness(node: number, asOf: AsOf | undefined, now: number): void {
    if (asOf?.slow) this.#slowUntil.set(node, now + SLOW_FOR_MS);
  }

  /** Notes that a node has told its status, and is current. */
  answered(node: number): void {
    this.#recallAt.delete(node);
  }

  /** The nodes to ask for their status now: those that left a question unanswered, and are nearer than the one in use. */
  recall(now: number): number[] {
    for (const [node, until] of this.#slowUntil) if (now >= until) this.#slowUntil.delete(node);
    const due = [];
    for (let node = 0; this.#isHeld(node); node++) {
      if (now < (this.#recallAt.get(node) ?? Infinity)) continue;
      this.#recallAt.set(node, now + FIRST_PROBE_MS);
      due.push(node);
    }
    return due;
  }

  #isHeld(node: number): boolean {
    return this.#recallAt.has(node) || this.#suspicions.has(node) || this.#slowUntil.has(node);
  }

  /** Counts a purchase that a full chain has turned away, and returns whether the client has many such. */
  joinsCrowd(now: number): boolean {
    this.#crowd = this.#crowd * Math.exp((this.#crowdAt - now) / 1000) + 1;
    this.#crowdAt = now;
    return this.#crowd > LEAST_CROWD;
  }

  seemsDead(node: number, now: number): boolean {
    return now >= (this.#aliveUntil[node] ?? 0) && !this.isQuiet(now);
  }

  isShut(node: number, now: number): boolean {
    return now < (this.#suspicions.get(node)?.shutUntil ?? 0);
  }

  /** Whether one of the purchases that are shut out everywhere may try this node now. */
  takeTurn(node: number, now: number): boolean {
    if (this.isShut(node, now) && now < (this.#turnAt[node] ?? 0)) return false;
    this.#turnAt[node] = now + LEAST_PAUSE_MS;
    return true;
  }

  /** The next node in turn that is not shut, or else the best. */
  nextOpen(after: number, now: number): number {
    for (let step = 1; step < this.count; step++) {
      const node = (after + step) % this.count;
      if (!this.isShut(node, now)) return node;
    }
    return this.best(after);
  }

  /** The nearest node that is not suspected, or else the one with the mildest failure. It is `except` only if there is no other. */
  best(except?: number): number {
    const others = Array.from({ length: this.count }, (_, node) => node).filter((node) => node !== except);
    const answering = others.filter((node) => !this.#recallAt.has(node));
    let best: { node: number; suspicion: Suspicion } | undefined;
    for (const node of answering.length > 0 ? answering : others) {
      const suspicion = this.#suspicions.get(node) ?? (this.#slowUntil.has(node) ? NO_FAILURE : undefined);
      if (!suspicion) return node;
      if (!best || milder(suspicion, best.suspicion)) best = { node, suspicion };
    }
    return best?.node ?? 0;
  }

  /** Is `best`, unless a nearer node is due another chance. */
  bestOrProbe(now: number): number {
    const best = this.best();
    for (let node = 0; node < best; node++) {
      const suspicion = this.#suspicions.get(node)!;
      if (this.#recallAt.has(node) || this.#slowUntil.has(node) || now < suspicion.probeAt) continue;
      suspicion.interval = Math.min(2 * suspicion.interval, LAST_PROBE_MS);
      suspicion.probeAt = now + suspicion.interval;
      return node;
    }
    return best;
  }

  /**
   * The nearest unsuspected node that has just accepted a payment, or else the nearest that no other hedge is trying.
   * So when many nodes fail together, a busy client tries them side by side, and not one after another.
   */
  hedgeTarget(except: number, now: number): number {
    let untried: number | undefined;
    for (let node = 0; node < this.count; node++) {
      if (node === except || this.#isHeld(node)) continue;
      if (now < (this.#aliveUntil[node] ?? 0)) return node;
      if (now >= (this.#triedUntil[node] ?? 0)) untried ??= node;
    }
    if (untried === undefined) return this.best(except);
    this.#triedUntil[untried] = now + this.usualLimit("acceptance");
    return untried;
  }

  /** Notes how long a node took to accept a payment. */
  accepted(node: number, wait: number, now: number): void {
    this.observe("acceptance", wait, now);
    this.#aliveUntil[node] = now + this.usualLimit("acceptance");
    const suspicion = this.#suspicions.get(node);
    if (suspicion) suspicion.shutUntil = 0;
    if (!this.halted) return;
    this.halted = false;
    for (const failed of this.#suspicions.values())
      [failed.interval, failed.probeAt] = [FIRST_PROBE_MS, Math.min(failed.probeAt, now + FIRST_PROBE_MS)];
  }

  /**
   * Notes an acceptance that came after its purchase had moved on. If two nodes have just given one, the delay is on the
   * client's own way. Hedges would only add to it, so the limits rise at once, and do not wait for the estimates.
   */
  acceptedLate(node: number, wait: number, now: number): void {
    const [last, { acceptance, receipt }] = [this.#overdue, this.#waits];
    if (wait > FROZEN_MS || wait <= acceptance.floor) return;
    if (last && last.node !== node && now - last.at < 1000) {
      acceptance.raise(Math.min(wait, last.wait));
      receipt.raise(Math.min(wait, last.wait) + PARTIAL_MS);
    }
    this.#overdue = { node, wait, at: now };
  }

  usualLimit(stage: Stage): number {
    return stage === "connection" ? DIAL_ROUND_TRIPS * this.#waits.acceptance.limit : this.#waits[stage].limit;
  }

  observe(stage: Stage, wait: number, now: number): void {
    if (stage !== "connection") this.#waits[stage].add(wait, now);
  }

  /** Notes how long a node took to show the receipt of a purchase's only send. */
  served(node: number, wait: number, now: number): void {
    if (wait <= this.usualLimit("receipt")) this.#suspicions.delete(node);
    this.observe("receipt", wait, now);
  }

  /** Notes that a node said "later". */
  refused(now: number): void {
    this.#quietUntil = now + QUIET_AFTER_REFUSAL_MS;
  }

  /** Whether a node has lately said "later", so that the chain may be full. */
  isQuiet(now: number): boolean {
    return now < this.#quietUntil;
  }

  /** Adds one receipt's share to the budget. */
  earn(): void {
    this.#spent = Math.max(this.#spent - HEDGE_SHARE, 0);
  }

  /**
   * Takes one hedge from the budget, if there is one. Slow receipts may use only half of the budget. When the proposer fails
   * together with some lanes, all receipts are slow, and the rest is then left for the payments that no node has accepted.
   */
  spend(stage: Stage, now: number): boolean {
    this.#spent = Math.max(this.#spent - (now - this.#spentAt) / IDLE_REFILL_MS, 0);
    this.#spentAt = now;
    const burst = Math.max(this.#waits.receipt.perSecond(now), LEAST_BURST) * (stage === "receipt" ? 1 : 2);
    if (this.isQuiet(now) || this.#spent + 1 > burst) return false;
    this.#spent++;
    return true;
  }
}
