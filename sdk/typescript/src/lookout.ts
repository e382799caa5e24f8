import type { AsOf, ChainEvent } from "./api.js";
import { Halt, SHORT_HALT_MS } from "./halt.js";
import { FIRST_REST_MS, LAG_LIMIT, LONGEST_REST_MS, PARTIAL_MS, Standby, WORRYING_LAG } from "./standby.js";
import { Candidates, LEAD } from "./watchdog.js";

/** The silence after which a node that is well would have that lead. */
const FIRST_LOOK_MS = 220;
/** How often a subscriber that has moved asks whether its nearest node is well again, once the move is old. */
const HOME_INTERVAL_MS = 2000;
/** How much time a run of late events may lose before other nodes are asked. */
export const SLIP_LIMIT_MS = 1000;
/** Whether that or a silence was the reason, their answers count for so long, also if more events come first. */
const SLOW_SPELL_MS = 3000;
/** It lets the wait for one event grow to minutes. */
const MOST_DOUBLINGS = 8;
/** It then stays there for this long at most, and only while that shows a partial block every STAY_PATIENCE_MS. */
const LONGEST_STAY_MS = 15_000;
const STAY_PATIENCE_MS = 3000;

/**
 * Watches one subscription. When its node falls silent, the subscriber asks other nodes for
 * their status, and moves if one is ahead. So it stays put while the whole chain is silent.
 *
 * A subscriber whose link cannot carry its events from afar returns to its nearest node, even if that is stale.
 * That node needs far fewer bytes for a partial block, and can catch up only if its subscribers leave the link to it.
 *
 * A large event can look like a silence, and the next node would begin it afresh. So while its bytes arrive, a move waits for its end.
 * A browser hides them, so each visit that ends in silence also doubles the waits, and each step forward halves them.
 */
export class Lookout {
  #node = 0;
  /** The latest partial block that the node is known to have. */
  #head = 0;
  #heardAt = 0;
  #lookAt = 0;
  #homeAt = 0;
  /** The start of the visit, plus the time that the chain took to make the partial blocks shown since. */
  #pacedUntil = 0;
  /** The time that late events have lost since it last caused a look, and the end of the spell that the latest look began. */
  #slipMs = 0;
  #slowUntil = 0;
  /** The highest seq that any node has shown, even if it was revoked later: a stale node may still hold that branch. */
  #furthest = 0;
  /** It ends a stay at the nearest node while that is stale. */
  #stayUntil = 0;
  /** How often the waits have been doubled. */
  #doublings = 0;
  /** This visit has brought a step forward. */
  #fruitful = false;
  /** When bytes last came of an event that is slow to arrive, and the node to move to after that event, if any. */
  #arrivingAt = -Infinity;
  #better: number | undefined;
  #lags = false;
  #openedAt = 0;
  /** How far the node had got then, and how far the nearest had when it last answered in this visit. */
  #openedHead = 0;
  #homeSeq = 0;
  /** How long the latest rest lasts, and when it ends. */
  #restMs = 0;
  #restUntil = 0;
  #halt = new Halt();

  readonly #others: Candidates;
  /** Until when each node counts as one that does not hold the subscription's accounts. */
  readonly #lacksUntil = new Map<number, number>();

  /** Tells when the node is late, though not silent. */
  readonly standby: Standby;

  constructor(count: number, quiet = false) {
    this.standby = new Standby(count, quiet);
    this.#others = new Candidates(count);
  }

  /** Begins a visit to a node that had reached the seq `head`. */
  opened(node: number, head: number, now: number): void {
    [this.#node, this.#head, this.#heardAt, this.#pacedUntil] = [node, head, now, now];
    this.#lookAt = now + this.stretch(FIRST_LOOK_MS);
    [this.#openedAt, this.#openedHead, this.#homeSeq] = [now, head, 0];
    this.standby.opened(node, head, now);
    this.#homeAt = node === 0 ? Infinity : this.#nextLookHome(now);
    [this.#fruitful, this.#better, this.#lags] = [false, undefined, false];
    [this.#slipMs, this.#slowUntil, this.#halt] = [0, 0, new Halt()];
  }

  /** It asks often at first, since a node that fell silent is usually back soon. One with slow events is not. */
  #nextLookHome(now: number): number {
    if (this.#leftSlowEvents) return now + HOME_INTERVAL_MS;
    return now + Math.min(Math.max((now - this.#openedAt) / 4, FIRST_LOOK_MS), HOME_INTERVAL_MS);
  }

  get #leftSlowEvents(): boolean {
    return this.#restUntil > this.#openedAt;
  }

  /** How long to bear a silence that would usually be borne for so long. */
  stretch(usualMs: number): number {
    return usualMs * 2 ** this.#doublings;
  }

  /** Notes that the visit has ended in silence. Once is no sign of a large event. */
  gaveUp(): void {
    if (!this.#fruitful) this.#doublings = Math.min(this.#doublings + 1, MOST_DOUBLINGS);
  }

  /**
   * Notes that a node does not hold the subscription's accounts. Its status and its standby do not show that, so for a
   * time only a silence leads there.
   */
  lacks(node: number, now: number): void {
    this.#lacksUntil.set(node, now + LONGEST_REST_MS);
  }

  #isLacking(node: number, now: number): boolean {
    return now < (this.#lacksUntil.get(node) ?? -Infinity);
  }

  /** Notes when bytes last came of an event that is slow to arrive. */
  arriving(at: number): void {
    this.#arrivingAt = at;
  }

  /** Says, once, that another node was seen far ahead while events were slow. */
  lags(): boolean {
    const lags = this.#lags;
    this.#lags = false;
    return lags;
  }

  /** Returns the node of a move that has been waiting for the event that has just come. The subscriber must then move. */
  leaves(now: number): number | undefined {
    if (this.#better === undefined) return undefined;
    if (now > this.#restUntil + LONGEST_REST_MS) this.#restMs = 0;
    this.#restMs = Math.min(Math.max(2 * this.#restMs, FIRST_REST_MS), LONGEST_REST_MS);
    this.#restUntil = now + this.#restMs;
    return this.#better;
  }

  heard({ type, position, stale, skipped }: ChainEvent, now: number): void {
    if (!stale) this.#stayUntil = 0;
    if (type !== "heartbeat" || skipped) [this.#fruitful, this.#doublings] = [true, Math.max(this.#doublings - 1, 0)];
    if (type === "partial") {
      this.#head = Math.max(this.#head, position.seq);
      this.#furthest = Math.max(this.#furthest, position.seq);
      this.#pacedUntil += PARTIAL_MS;
      // A longer gap is a silence, which causes its own look, or a pause of the loop, which is not the node's doing.
      this.#slipMs = Math.max(this.#slipMs + Math.min(now - this.#heardAt, FIRST_LOOK_MS) - PARTIAL_MS, 0);
    } else if (type === "revoked") {
      this.#head = position.seq;
    } else {
      return;
    }
    this.#halt.forgetRound();
    this.#heardAt = now;
    this.#lookAt = this.#slipMs >= SLIP_LIMIT_MS ? now : now + this.stretch(FIRST_LOOK_MS);
  }

  /** When `look` will next have nodes to ask, unless an event comes first. */
  get nextLook(): number {
    return Math.min(this.#lookAt, this.#homeAt);
  }

  /** Returns the nodes to ask for their status now. It asks ever less often as a silence lasts. */
  look(now: number): number[] {
    if (now >= this.#lookAt) {
      if (this.#slipMs >= SLIP_LIMIT_MS) this.#slipMs = 0;
      this.#slowUntil = now + SLOW_SPELL_MS;
      this.#lookAt = Math.max(now + (now - this.#heardAt) * 0.4, this.#heardAt + this.stretch(FIRST_LOOK_MS));
      this.#halt.beginRound(now);
      const others = this.#others.next(this.#node);
      return this.#mayBeInShortHalt(now) && others.length > 0 ? [...others, this.#node] : others;
    }
    if (now < this.#homeAt) return [];
    this.#homeAt = this.#nextLookHome(now);
    return [0];
  }

  /** Whether to move to a node that has answered as of a position. If so, the subscriber must move. */
  prefers(node: number, { seq, stale, slow }: AsOf, now: number): boolean {
    if (this.#mayBeInShortHalt(now) && !stale && seq < this.#head + LEAD) this.#halt.noteLevel(node === this.#node);
    if (node === this.#node) return false;
    this.#others.unanswered = 0;
    const served = now - Math.max(this.#heardAt, this.#arrivingAt) < this.stretch(FIRST_LOOK_MS);
    if (this.stays(now) || (served && this.#isLacking(node, now))) return false;
    if (stale) {
      if (node !== 0 || !(this.#starvesHome(seq, now) || this.#losesGround(seq, now))) return false;
      this.#stayUntil = now + LONGEST_STAY_MS;
      return true;
    }
    const [silenceMs, rested] = [
      this.stretch(FIRST_LOOK_MS),
      now >= Math.max(this.#restUntil, this.standby.shunnedUntil),
    ];
    if (node === 0 && !this.#leftSlowEvents && this.#losesGround(seq, now)) return true;
    if (now - this.#heardAt < silenceMs) {
      const outpaced = now < this.#slowUntil && seq >= this.#furthest + LAG_LIMIT;
      if (outpaced) this.#outpacedBy(node, seq, now);
      return !outpaced && node === 0 && this.#fruitful && rested && seq >= this.#head && !slow;
    }
    if (seq < this.#head + LEAD) return false;
    if (this.#arrivingAt > this.#heardAt && now - this.#arrivingAt < silenceMs) {
      this.#outpacedBy(node, seq, now);
      return false;
    }
    this.gaveUp();
    return true;
  }

  /**
   * Returns the standby's node if the present one has been late against it for long enough. The subscriber must then move.
   * The node is not to blame for an event whose bytes are arriving, or that has been too slow at another node too.
   */
  outrun(now: number): number | undefined {
    const arriving = this.#arrivingAt > this.#heardAt && now - this.#arrivingAt < FIRST_LOOK_MS;
    const lacking = this.#isLacking(this.standby.node, now);
    const node = this.standby.outrun(this.stays(now) || lacking || this.#doublings > 0 || arriving, now);
    if (node !== undefined) this.gaveUp();
    return node;
  }

  /** Plans a move, after the next event, to a node that slow events have let get ahead to this seq. */
  #outpacedBy(node: number, seq: number, now: number): void {
    this.#better = now >= this.#restUntil ? node : undefined;
    this.#lags = this.#furthest > 0 && seq >= this.#furthest + WORRYING_LAG;
  }

  /**
   * Whether the subscriber is well behind, is not catching up, and has been overtaken by its nearest node, which is at
   * the seq `home`. The last tells a thin link from a nearest node that is cut off, and so has nothing more to show.
   */
  #losesGround(home: number, now: number): boolean {
    const behind = this.#furthest > 0 && Math.max(home, this.#head) >= this.#furthest + LAG_LIMIT;
    return behind && this.#pacedUntil < now && home > this.#furthest;
  }

  /**
   * Whether a subscriber that has just left its nearest node, which is at the seq `home`, is not catching up, while that
   * still advances. Its own events may then be what keeps that node from ever overtaking it.
   */
  #starvesHome(home: number, now: number): boolean {
    const [advances, visitMs] = [this.#homeSeq > 0 && home > this.#homeSeq, now - this.#openedAt];
    this.#homeSeq = home;
    const lags =
      this.#openedHead + Math.floor(visitMs / PARTIAL_MS) >= this.#furthest + LAG_LIMIT && this.#pacedUntil < now;
    return advances && lags && visitMs < SLOW_SPELL_MS && home + WORRYING_LAG > this.#furthest;
  }

  #mayBeInShortHalt(now: number): boolean {
    return this.#node === 0 && now >= this.#heardAt + FIRST_LOOK_MS && now < this.#heardAt + SHORT_HALT_MS;
  }

  /** Whether the subscriber keeps to a stale node: it has lost ground elsewhere, or the whole chain has just stood still. */
  stays(now: number): boolean {
    if (now < this.#halt.until && now - this.#heardAt < SHORT_HALT_MS) return true;
    return (
      this.#node === 0 && now < this.#stayUntil && now - Math.max(this.#heardAt, this.#arrivingAt) < STAY_PATIENCE_MS
    );
  }
}
