import type { NodeEvent, Position, Receipt } from "./api.js";
import { ConnectionError } from "./errors.js";

const NOWHERE: Position = { seq: 0, block: 0, part: 0, hash: `0x${"00".repeat(32)}` };

/** What a follower has yielded. It checks each event against that. */
export class Trail {
  /** The latest partial block that stands, once known. */
  #head: Position | undefined;
  /** The trail has seen every partial block after this seq. */
  #since = Infinity;
  /** The seq up to which nothing may be revoked, and the receipts after it. */
  #locked = 0;
  #unlocked: Receipt[] = [];
  /** The nodes whose events have not fitted the head. Two outweigh the one that gave it. */
  readonly #dissenters = new Set<string>();

  get head(): Position {
    return this.#head ?? NOWHERE;
  }

  /** The seq that the events have got to. A trail that began at a cursor may hear of locks first. */
  get reached(): number {
    return Math.max(this.head.seq, this.#locked);
  }

  /** Returns the event with what only the trail knows added, or throws if it cannot come next. */
  extend(event: NodeEvent, node: string): NodeEvent {
    const { seq } = event.position;
    const skipped = event.skipped ?? 0;
    if (!this.#allows(event.type, seq, this.#head && this.#head.seq + skipped)) {
      const broken = new ConnectionError(`the node broke the sequence: ${event.type} ${seq} after ${this.head.seq}`);
      if (this.#dissenters.add(node).size > 1) this.#head = undefined;
      throw broken;
    }
    this.#dissenters.clear();
    if (skipped > 0 && this.#head) this.#head = { ...NOWHERE, seq: this.#head.seq + skipped };
    switch (event.type) {
      case "partial":
        this.#since = Math.min(this.#since, seq - 1 - skipped);
        this.#head = event.position;
        this.#unlocked = this.#unlocked.concat(event.receipts ?? []);
        return event;
      case "locked":
      case "final":
        this.#locked = Math.max(this.#locked, seq);
        this.#unlocked = this.#unlocked.filter((r) => r.seq > seq);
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
