import type { NodeEvent, Position, Receipt } from "./api.js";
import { ConnectionError, ResetError } from "./errors.js";

const NOWHERE: Position = { seq: 0, block: 0, part: 0, hash: `0x${"00".repeat(32)}` };

/** The events that have a place in the sequence. */
const KINDS = ["partial", "heartbeat", "locked", "final", "revoked", "reset"];

/** How long one node may contradict the trail, while no other carries it on. */
const DISPUTE_PATIENCE_MS = 10_000;

/** What a follower has yielded. It checks each event against that. */
export class Trail {
  /** The latest partial block that stands, once known. */
  #head: Position | undefined;
  /** The trail has seen every partial block after this seq. */
  #since = Infinity;
  /** The seq up to which nothing may be revoked, and the receipts after it. */
  #locked = 0;
  #unlocked: Receipt[] = [];
  /** The seqs of the latest such events, which come again after a return to the checkpoint. */
  #told = { locked: -1, final: -1 };
  /** The latest event that stated the head. A lock does not, so its cursor may hide that an event was left out before it. */
  #checkpoint: { head?: Position; cursor?: string } = {};
  /** Set if a node has broken the sequence since the checkpoint last moved. The dissenters have broken it from there too. */
  #dispute: { since: number; dissenters: Set<string> } | undefined;

  /** Where to go on after a break. */
  get checkpoint(): string | undefined {
    return this.#checkpoint.cursor;
  }

  get head(): Position {
    return this.#head ?? NOWHERE;
  }

  /** The seq that the events have got to. A trail that began at a cursor may hear of locks first. */
  get reached(): number {
    return Math.max(this.head.seq, this.#locked);
  }

  /**
   * Returns the event that follows a cursor with what only the trail knows added, or nothing if it is to be passed over.
   * It throws if the event cannot come next: a ResetError, once the nodes outweigh the trail.
   */
  extend(event: NodeEvent, node: string, after: string): NodeEvent | undefined {
    const { type, position, skipped = 0 } = event;
    const isLock = type === "locked" || type === "final";
    const fits = this.#allows(type, position.seq, this.#head && this.#head.seq + skipped);
    if (!fits && (!KINDS.includes(type) || !this.#isOutweighedBy(node))) {
      const broken = new ConnectionError(`the node broke the sequence: ${type} ${position.seq} after ${this.head.seq}`);
      this.#head = this.#checkpoint.head;
      throw broken;
    }
    // A lock does not say where the gap ends, but a later event will.
    if (!fits && !isLock) {
      const incomplete = this.#locked < this.#since || position.seq <= this.#locked;
      throw new ResetError(
        { type: "reset", position, cursor: this.checkpoint ?? after, receipts: this.#unlocked, incomplete },
        "the nodes do not carry on from what one of them has told, so events may be missing or come again",
      );
    }
    if (skipped > 0 && this.#head) this.#head = { ...NOWHERE, seq: this.#head.seq + skipped };
    if (isLock) return fits && this.#lock(type, position.seq) ? event : undefined;
    event = this.#move(event);
    if (this.#head?.seq !== this.#checkpoint.head?.seq) this.#dispute = undefined;
    this.#checkpoint = { head: this.#head, cursor: event.cursor };
    return event;
  }

  /** Notes a break. The first may be the fault of a lock's cursor. After that it takes two nodes, or one and patience. */
  #isOutweighedBy(node: string): boolean {
    const [dispute, now] = [this.#dispute, performance.now()];
    this.#dispute ??= { since: now, dissenters: new Set() };
    return !!dispute && (dispute.dissenters.add(node).size > 1 || now - dispute.since >= DISPUTE_PATIENCE_MS);
  }

  /** Returns whether that is news. */
  #lock(type: "locked" | "final", seq: number): boolean {
    if (seq <= this.#told[type]) return false;
    this.#told[type] = seq;
    this.#locked = Math.max(this.#locked, seq);
    this.#unlocked = this.#unlocked.filter((r) => r.seq > seq);
    return true;
  }

  /** Takes an event that states the head. */
  #move(event: NodeEvent): NodeEvent {
    const { seq } = event.position;
    switch (event.type) {
      case "partial":
        this.#since = Math.min(this.#since, seq - 1 - (event.skipped ?? 0));
        this.#head = event.position;
        this.#unlocked = this.#unlocked.concat(event.receipts ?? []);
        this.#told = { locked: Math.min(this.#told.locked, seq - 1), final: Math.min(this.#told.final, seq - 1) };
        return event;
      case "revoked":
        return this.#revoke(event);
      case "reset":
        return { ...event, receipts: this.#unlocked, incomplete: this.#locked < this.#since };
      default:
        return event;
    }
  }

  #allows(type: NodeEvent["type"], seq: number, head: number | undefined): boolean {
    switch (type) {
      case "partial":
        return head === undefined || seq === head + 1;
      case "heartbeat":
        return head === undefined || seq === head;
      case "locked":
      case "final":
        return head === undefined || seq <= head;
      case "revoked":
      case "reset":
        return seq >= this.#locked;
      default:
        return false;
    }
  }

  #revoke(event: NodeEvent): NodeEvent {
    const { seq } = event.position;
    if (event.incomplete) {
      const earlier = (event.receipts ?? []).filter((r) => r.seq <= this.#since);
      const ours = this.#unlocked.filter((r) => r.seq > seq);
      event = { ...event, receipts: [...earlier, ...ours], incomplete: seq < this.#since };
    }
    this.#since = Math.min(this.#since, seq);
    this.#head = event.position;
    this.#unlocked = this.#unlocked.filter((r) => r.seq <= seq);
    return event;
  }
}
