import type { Stage } from "./advisor.js";
import { LAST_LOOK_MS } from "./connection.js";
import type { Link } from "./nodes.js";
import type { Tour } from "./tour.js";
import { WAKING_HEAD_START_MS } from "./watchdog.js";

/** With half of the nodes silent, one payment in 64 meets six of them in a row. */
const MOST_HEDGES = 6;

/** Ends a wait that took unusually long. The tour is then at its next node. */
export class Hedged extends Error {}

/**
 * Decides when one payment is sent through another node and lane because it is slow.
 * The first send stays valid, and the chain executes only one of them.
 */
export class Hedger {
  hedges = 0;
  /** A receipt may be owed to an earlier send, so it tells nothing about the latest. */
  resent = false;
  #left: number;
  #sentAt: number | undefined;
  #executed = false;
  /** How long after the latest send its node claimed a receipt, if it has. */
  #wordAfter: number | undefined;

  constructor(
    private readonly tour: Tour,
    enabled: boolean,
  ) {
    this.#left = enabled ? MOST_HEDGES : 0;
    // A payment that can hedge can afford to try a node that has failed before.
    if (enabled) tour.node = tour.nodes.advisor.bestOrProbe(performance.now());
  }

  get active(): boolean {
    return this.#left > 0;
  }

  stop(): void {
    this.#left = 0;
  }

  sent(): void {
    [this.#sentAt, this.#wordAfter] = [performance.now(), undefined];
  }

  /** Whether a claim of a receipt would put off a hedge. It does so once for each send. */
  get takesWord(): boolean {
    return this.#wordAfter === undefined;
  }

  claimed(): void {
    this.#wordAfter = performance.now() - this.#sentAt!;
  }

  accepted(): void {
    const now = performance.now();
    this.tour.nodes.advisor.accepted(this.tour.node, now - this.#sentAt!, now);
  }

  /** Waits out a delay that is the client's own, after which the time of the receipt says nothing about the node. */
  async excuse(delay: Promise<void>): Promise<void> {
    const began = performance.now();
    await delay;
    this.resent = true;
    if (this.#sentAt !== undefined) this.#sentAt += performance.now() - began;
  }

  /** Only the first receipt counts, and it ends the hedging. */
  executed(): void {
    this.stop();
    if (this.#executed || this.#sentAt === undefined) return;
    this.#executed = true;
    const [{ advisor }, now] = [this.tour.nodes, performance.now()];
    advisor.earn();
    if (!this.resent) advisor.served(this.tour.node, this.#wordAfter ?? now - this.#sentAt, now);
  }

  /**
   * How much longer the latest send, once accepted, is left to work if its node is stale. In a short halt every
   * node is, while every lane still accepts. Sending again at once would put a copy into each of them.
   */
  get staleGraceMs(): number {
    return Math.max(2 * this.tour.nodes.advisor.usualLimit("receipt") - (performance.now() - this.#sentAt!), 0);
  }

  /** How long ago the latest send left. */
  get waitedMs(): number {
    return performance.now() - this.#sentAt!;
  }

  /**
   * Settles as the promise does, unless that takes unusually long and the budget allows a hedge. Then it throws Hedged.
   * With a link, it does so sooner if that answers nothing at all.
   */
  async wait<T>(stage: Stage, promise: Promise<T>, link?: Link): Promise<T> {
    if (!this.active) return promise;
    const [leftMs, from, sentAt] = [this.#leftMs(stage), this.tour.node, this.#sentAt!];
    let timer: ReturnType<typeof setTimeout> | undefined;
    const { onUnanswered } = this.tour.nodes.advisor;
    let leave = (_: number) => {};
    let stopWatching: (() => void) | undefined;
    const overdue = new Promise<never>((_, reject) => {
      const decide = () => this.#hedge(stage) && reject(new Hedged());
      // An idle wallet pays while it asks for the time, and that question is the first to be overdue.
      leave = (node) => void (node === this.tour.node && stage !== "receipt" && decide());
      onUnanswered.add(leave);
      stopWatching = link && this.#onSilence(link, leftMs, decide);
      // If this process was busy, the answer may lie unread in the socket. So it looks once more.
      timer = setTimeout(() => (timer = setTimeout(decide, LAST_LOOK_MS)), Math.max(leftMs - LAST_LOOK_MS, 0));
    });
    try {
      return await Promise.race([promise, overdue]);
    } catch (failure) {
      const noteLate = () => this.tour.nodes.advisor.acceptedLate(from, performance.now() - sentAt, performance.now());
      if (stage === "acceptance" && failure instanceof Hedged) promise.then(noteLate, () => {});
      throw failure;
    } finally {
      clearTimeout(timer);
      stopWatching?.();
      onUnanswered.delete(leave);
    }
  }

  /**
   * Calls `hedge` if a node neither accepts nor tells its status, which a slow lane does at once. It returns the way to stop,
   * or nothing if the usual limit is hardly longer, as a busy client's is.
   */
  #onSilence(link: Link, usualMs: number, hedge: () => void): (() => void) | undefined {
    const [{ nodes }, { answered }] = [this.tour, link.connection];
    const limitMs = WAKING_HEAD_START_MS + 2 * link.roundTripMs;
    if (nodes.count === 1 || usualMs <= limitMs + WAKING_HEAD_START_MS) return undefined;
    const askMs = limitMs / 2 - WAKING_HEAD_START_MS / 5;
    const lastLook = () => (timer = setTimeout(() => link.connection.answered === answered && hedge(), LAST_LOOK_MS));
    let timer = setTimeout(() => {
      nodes.glanceAt(link, performance.now());
      timer = setTimeout(lastLook, limitMs - askMs - LAST_LOOK_MS);
    }, askMs);
    return () => clearTimeout(timer);
  }

  /**
   * Notes that a node has answered without a receipt, and throws Hedged if one is overdue. The timer in `wait` is not
   * enough, because it never fires while each answer comes within the time that it allows for a last look.
   */
  stillPending(): void {
    if (this.active && this.#leftMs("receipt") <= 0 && this.#hedge("receipt")) throw new Hedged();
  }

  /** How long it is until a stage is overdue. */
  #leftMs(stage: Stage): number {
    // A receipt gets longer after each hedge, since two slow lanes suggest that the whole chain is slow.
    const limit = this.tour.nodes.advisor.usualLimit(stage) * (stage === "receipt" ? 1 + this.hedges / 4 : 1);
    return limit - (stage === "connection" ? 0 : performance.now() - this.#sentAt!);
  }

  #hedge(stage: Stage): boolean {
    const [{ advisor }, now] = [this.tour.nodes, performance.now()];
    // With or without a hedge, later payments avoid the slow node, which costs the chain nothing.
    advisor.suspect(this.tour.node, now, stage === "receipt" ? "slow" : "silent");
    // Passing on a hedge that was not accepted is free, or a run of dead nodes would use up the budget.
    // So is leaving a node that has lately accepted nothing, unless the chain may be full.
    const free = stage !== "receipt" && (this.hedges > 0 || advisor.seemsDead(this.tour.node, now));
    if (!free && !advisor.spend(stage, now)) {
      this.stop();
      return false;
    }
    // Nobody will see how long it would have taken. Leaving it out would keep the limit too low for good.
    advisor.observe(stage, advisor.usualLimit(stage), now);
    this.tour.node = advisor.hedgeTarget(this.tour.node, now);
    this.hedges++;
    this.#left--;
    this.resent = true;
    return true;
  }
}
