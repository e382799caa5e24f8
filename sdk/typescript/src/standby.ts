// It follows standby.go in the Go package internal/retry, rule for rule. All times are in milliseconds.

import type { NodeEvent, SubscribeParams } from "./api.js";
import { LEAD, MOST_CANDIDATES } from "./watchdog.js";

/** The time between two partial blocks. */
export const PARTIAL_MS = 100;
/**
 * After leaving a node whose events were slow to arrive, a subscriber rests from such moves: this long at first, and
 * then twice as long each time. The thin part of the way may be its own, which no move cures.
 */
export const FIRST_REST_MS = 2000;
export const LONGEST_REST_MS = 32_000;
/** How many partial blocks slow events may put it behind before its loop is told. */
export const WORRYING_LAG = 20;
/** How many partial blocks a subscriber may fall behind at another node before it prefers a nearest one that is stale. */
export const LAG_LIMIT = 5;
/** How much later than its standby a node may show each partial block for good. Neighbours differ by that much. */
const TOLERATED_MS = 10;
/**
 * A subscriber moves once its node's lateness beyond that adds up to this. One partial block counts for an interval at
 * most, so it is not enough: a proposer that fails may have given it to a few nodes only.
 */
const LATE_LIMIT_MS = 120;
/** The same for a quiet subscription, which hears only of partial blocks that somebody is waiting for. */
const QUIET_LATE_LIMIT_MS = 50;
/** How late a partial block counts if its node calls itself slow, and the standby does not. */
const SLOW_PENALTY_MS = (LATE_LIMIT_MS * 2) / 3;
/** A standby that brings nothing current for so long is replaced. While none does, that time doubles. */
const STANDBY_PATIENCE_MS = 2000;
/** How many partial blocks a standby must be ahead of a stale node by, if it is stale or slow itself. */
const STALE_LEAD = 10;

type Told = Pick<NodeEvent, "type" | "position" | "stale" | "slow">;

/** What to subscribe to at a standby. It needs no receipts, unless they decide which partial blocks are told. */
export function standbyParams(shown: SubscribeParams): SubscribeParams {
  return shown.quiet ? { ...shown, cursor: undefined, from_seq: undefined, signed: undefined } : { no_receipts: true };
}

/** What one of the two nodes has shown. */
class Runner {
  /** The latest partial block that it has sent, and when. */
  #partial = 0;
  #partialAt = 0;
  stale = false;
  slow = false;

  constructor(
    readonly node: number,
    /** How far it has got. */
    public seq = 0,
  ) {}

  /** Returns whether the event is a partial block. */
  hear({ type, position, stale = false, slow = false }: Told, now: number): boolean {
    [this.stale, this.slow] = [stale, slow];
    if (type === "partial" || type === "heartbeat") this.seq = Math.max(this.seq, position.seq);
    if (type === "partial") [this.#partial, this.#partialAt] = [position.seq, now];
    if (type === "revoked" || type === "reset") [this.seq, this.#partial] = [position.seq, 0];
    return type === "partial";
  }

  get isWell(): boolean {
    return this.seq > 0 && !this.stale && !this.slow;
  }

  /** Until when it counts as ahead of the other. A long lead is a backlog, or a matter for the Lookout. */
  leadsUntil({ seq }: Runner): number {
    return seq > 0 && this.#partial > seq && this.#partial <= seq + WORRYING_LAG ? this.#partialAt + PARTIAL_MS : 0;
  }
}

/**
 * A subscriber's second subscription, at another node. Its events are never shown. They only tell when that node had
 * each partial block, so that the subscriber can move to it once its own is late, over a connection that is already open.
 */
export class Standby {
  /** The first node is not returned to before this. */
  shunnedUntil = 0;
  readonly #limitMs: number;
  /** The node whose events are shown, and the standby. */
  #present = new Runner(0);
  #other = new Runner(-1);
  /** How late the present node has been against the standby, and the reverse. They are as of #reckonedAt. */
  #lateMs = 0;
  #earlyMs = 0;
  #reckonedAt = 0;
  /** When the standby is replaced, when it was chosen, and how many in a row brought nothing. */
  #renewAt = Infinity;
  #chosenAt = 0;
  #failures = 0;
  /** After a move the subscriber rests from further ones, since the late part of the way may be its own. */
  #nextRestMs = 0;
  #restUntil = 0;

  constructor(
    private readonly count: number,
    quiet: boolean,
  ) {
    this.#limitMs = quiet ? QUIET_LATE_LIMIT_MS : LATE_LIMIT_MS;
  }

  /** Begins a visit to a node that had reached the seq `head`. */
  opened(node: number, head: number, now: number): void {
    [this.#present, this.#other] = [new Runner(node, head), new Runner(-1)];
    [this.#lateMs, this.#earlyMs, this.#reckonedAt, this.#failures] = [0, 0, now, 0];
    if (this.count > 1) this.#renewAt = now;
  }

  /** Returns a node if the standby is to be closed, and one opened there. That is the nearest other node that serves. */
  renew(now: number): number | undefined {
    if (now < this.#renewAt) return undefined;
    let node = this.#failures > 0 ? (this.#other.node + 1) % this.count : 0;
    if (node === this.#present.node) node = (node + 1) % this.count;
    const laps = Math.floor(this.#failures++ / (this.count - 1));
    this.#renewAt = now + Math.min(STANDBY_PATIENCE_MS * 2 ** laps, LONGEST_REST_MS);
    [this.#other, this.#chosenAt, this.#lateMs, this.#earlyMs] = [new Runner(node), now, 0, 0];
    return node;
  }

  /**
   * The standby's node, if it has kept up. A subscriber goes there after its first failure, since the next node may be
   * silent. After further ones it goes to each node in turn, so that none is left out.
   */
  get ready(): number | undefined {
    return this.#other.isWell && this.#other.seq + LAG_LIMIT > this.#present.seq ? this.#other.node : undefined;
  }

  /** The node at which it listens. */
  get node(): number {
    return this.#other.node;
  }

  /** Takes note of one of the standby's events. */
  heard(event: Told, now: number): void {
    this.#reckon(now);
    if (this.#other.hear(event, now)) this.#earlyMs = Math.max(this.#earlyMs - TOLERATED_MS, 0);
    // A slow standby is never moved to, and neighbours tend to be slow together. So the first few give way at once.
    const unfit = event.slow && this.count > 2;
    if (unfit && this.#failures < Math.min(this.count - 1, MOST_CANDIDATES)) this.#renewAt = now;
    if (unfit || event.stale || event.type === "ended") return;
    this.#renewAt = now + STANDBY_PATIENCE_MS;
    if (this.#other.node === (this.#present.node === 0 ? 1 : 0)) this.#failures = 1;
    else if (now >= this.#chosenAt + LONGEST_REST_MS) [this.#renewAt, this.#failures] = [now, 0]; // A nearer one may be back.
  }

  /** Takes note of an event of the present node. */
  shown(event: Told, now: number): void {
    const [present, other] = [this.#present, this.#other];
    this.#reckon(now);
    if (!present.hear(event, now)) return;
    const shed = present.slow && other.isWell && other.seq + LEAD > present.seq;
    this.#lateMs = Math.max(this.#lateMs + (shed ? SLOW_PENALTY_MS : -TOLERATED_MS), 0);
  }

  /** Adds the time since it was last called to the lateness of whichever node was behind. */
  #reckon(now: number): void {
    const lead = (a: Runner, b: Runner) => Math.max(Math.min(a.leadsUntil(b), now) - this.#reckonedAt, 0);
    const behindMs = lead(this.#other, this.#present) - lead(this.#present, this.#other);
    const bounded = (ms: number) => Math.min(Math.max(ms, 0), this.#limitMs);
    [this.#lateMs, this.#earlyMs] = [bounded(this.#lateMs + behindMs), bounded(this.#earlyMs - behindMs)];
    this.#reckonedAt = Math.max(now, this.#reckonedAt);
    if (this.#other.node === 0 && (this.#earlyMs > this.#limitMs / 2 || this.#other.slow)) {
      this.shunnedUntil = Math.max(this.shunnedUntil, now + FIRST_REST_MS);
    }
  }

  /** Notes that the subscriber's own loop kept it from taking events for a time, which is not the node's doing. */
  busy(from: number, until: number): void {
    if (until - from > TOLERATED_MS) [this.#lateMs, this.#reckonedAt] = [0, until];
  }

  /** When `renew` or `outrun` may next return a node, unless an event comes first. */
  get due(): number {
    const at = Math.max(this.#reckonedAt + this.#limitMs - this.#lateMs, this.#restUntil);
    const inTime = this.#other.isWell && (this.#lateMs >= this.#limitMs || at <= this.#other.leadsUntil(this.#present));
    return Math.min(inTime ? at : Infinity, this.#renewAt);
  }

  /** Is for the Lookout, which may excuse the lateness so far. */
  outrun(excused: boolean, now: number): number | undefined {
    this.#reckon(now);
    if (excused) this.#lateMs = 0;
    const late = this.#lateMs >= this.#limitMs && this.#other.isWell;
    const farBehind = this.#present.stale && this.#other.seq >= this.#present.seq + STALE_LEAD;
    if (excused || !(late || farBehind) || now < this.#restUntil) return undefined;
    if (now > this.#restUntil + LONGEST_REST_MS) this.#nextRestMs = 0;
    this.#restUntil = now + this.#nextRestMs;
    this.#nextRestMs = Math.min(Math.max(2 * this.#nextRestMs, FIRST_REST_MS / 2), LONGEST_REST_MS);
    if (this.#present.node === 0) this.shunnedUntil = now + 2 * this.#nextRestMs;
    return this.#other.node;
  }
}
