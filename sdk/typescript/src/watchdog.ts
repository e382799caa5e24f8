// It follows watchdog.go in the Go package internal/retry, rule for rule. All times are in milliseconds.

import type { AsOf } from "./api.js";

/** How long a node has to itself, beyond its usual round trip, before the client also turns to others. */
export const HEAD_START_MS = 100;
/** The same for an idle client's first question. A till and then a wallet may each lose it in one sale. */
export const WAKING_HEAD_START_MS = HEAD_START_MS / 2;
/** How many partial blocks another node must be ahead by. When the whole chain has been silent, one is always ahead for an instant. */
export const LEAD = 2;
/** How long a node may show no progress during a sale before it is asked for its status. */
const SALE_SILENCE_MS = 250;
/** The same while the client knows of no sale. A quiet subscription's heartbeats come sooner, so a node that is well is not asked. */
const QUIET_SILENCE_MS = 450;
/** The same for a client with no other node to move to. */
const LONE_SILENCE_MS = 1250;
/** Bounds the pauses between rounds of questions, which double while the whole chain stands still. */
const LONGEST_PAUSE_MS = 2000;
/** How many other nodes are asked at first. */
export const MOST_CANDIDATES = 3;

/** Chooses the other nodes to ask in a silence. */
export class Candidates {
  /** The rounds since one of them answered. Each doubles how many are asked, or a few silent nodes would hide all the rest. */
  unanswered = 0;

  constructor(readonly count: number) {}

  next(except: number): number[] {
    const all = Array.from({ length: this.count }, (_, node) => node);
    return all.filter((node) => node !== except).slice(0, MOST_CANDIDATES * 2 ** this.unanswered++);
  }
}

/**
 * Guards the waits at one node that bring no steady events: tills' and quiet subscriptions'. It asks that node for its
 * status. If the answer is overdue or shows no progress, it asks others, and the waits move to the first that is ahead.
 */
export class Watchdog {
  readonly #others: Candidates;
  /** The latest partial block that the node has shown, and when. */
  #head = 0;
  #heardAt = -Infinity;
  /** It is zero until the node has been asked in this silence. Then it is the time before the next round, at #askAt. */
  #pause = 0;
  #askAt = 0;

  constructor(
    private readonly node: number,
    count: number,
  ) {
    this.#others = new Candidates(count);
  }

  /** Begins a watch after a time without waits. */
  resume(): void {
    this.#pause = this.#others.unanswered = 0;
  }

  /** Notes how far the node has got, by any answer or event. */
  heard(seq: number, now: number): void {
    if (seq === this.#head) return;
    [this.#head, this.#heardAt] = [seq, now];
    this.resume();
  }

  /** Returns the nodes to ask for their status now, and when to call it again. */
  ask(selling: boolean, roundTrip: number, now: number): { nodes: number[]; again: number } {
    const silence = this.#others.count === 1 ? LONE_SILENCE_MS : selling ? SALE_SILENCE_MS : QUIET_SILENCE_MS;
    const due = this.#pause > 0 ? this.#askAt : this.#heardAt + silence;
    if (now < due) return { nodes: [], again: Math.min(due, now + SALE_SILENCE_MS) }; // A sale may begin meanwhile.
    const others = this.#pause > 0 ? this.#others.next(this.node) : [];
    this.#askAt = now + (this.#pause || HEAD_START_MS + roundTrip);
    this.#pause = Math.min(2 * this.#pause || HEAD_START_MS, LONGEST_PAUSE_MS);
    return { nodes: [...others, this.node], again: Math.min(this.#askAt, now + SALE_SILENCE_MS) };
  }

  /** Whether the waits should move to another node, which has answered as of a position. */
  prefers({ seq, stale }: AsOf): boolean {
    this.#others.unanswered = 0;
    return this.#pause > 0 && !stale && seq >= this.#head + LEAD;
  }
}
