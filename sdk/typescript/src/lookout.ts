import type { AsOf, ChainEvent } from "./api.js";

/**
 * How many partial blocks another node must be ahead by. When the whole chain has been
 * silent, some node is always one ahead for an instant, and every shop would rush there.
 */
const LEAD = 2;
/** The silence after which a node that is well would have that lead. */
const FIRST_LOOK_MS = 220;
/** How many other nodes are asked at each look. */
const MOST_CANDIDATES = 3;
/** How often a subscriber that has moved asks whether its nearest node is well again. */
const HOME_INTERVAL_MS = 5000;

/**
 * Watches one subscription at one node. When that falls silent, the subscriber asks other nodes
 * for their status, and moves if one is ahead. So it stays put while the whole chain is silent.
 */
export class Lookout {
  #heardAt: number;
  #lookAt: number;
  #homeAt: number;

  constructor(
    private readonly node: number,
    private readonly count: number,
    /** The latest partial block that the node is known to have. */
    private head: number,
    now: number,
  ) {
    this.#heardAt = now;
    this.#lookAt = now + FIRST_LOOK_MS;
    this.#homeAt = node === 0 ? Infinity : now + HOME_INTERVAL_MS;
  }

  heard({ type, position }: ChainEvent, now: number): void {
    if (type !== "partial" && type !== "revoked") return;
    this.head = type === "partial" ? Math.max(this.head, position.seq) : position.seq;
    this.#heardAt = now;
    this.#lookAt = now + FIRST_LOOK_MS;
  }

  /** When `look` will next have nodes to ask, unless an event comes first. */
  get nextLook(): number {
    return Math.min(this.#lookAt, this.#homeAt);
  }

  /** Returns the nodes to ask for their status now. It asks ever less often as a silence lasts. */
  look(now: number): number[] {
    if (now >= this.#lookAt) {
      this.#lookAt = now + (now - this.#heardAt) * 0.4;
      const all = Array.from({ length: this.count }, (_, node) => node);
      return all.filter((node) => node !== this.node).slice(0, MOST_CANDIDATES);
    }
    if (now < this.#homeAt) return [];
    this.#homeAt = now + HOME_INTERVAL_MS;
    return [0];
  }

  /** Whether to move to a node that has answered as of a position. */
  prefers(node: number, { seq, stale }: AsOf, now: number): boolean {
    if (stale) return false;
    return now - this.#heardAt >= FIRST_LOOK_MS ? seq >= this.head + LEAD : node === 0 && seq >= this.head;
  }
}
