// How many sends one connection may hold. It follows the Go type retry.Backlog, rule for rule. All times are in milliseconds.

/** How much longer than the quickest one a send may wait for its answer before its connection counts as slow. */
const QUEUE_LIMIT_MS = 300;
/** How long a connection still counts as slow after that. Otherwise it would take a new burst whenever it had drained. */
const SLOW_MEMORY_MS = 2000;
/**
 * A connection may hold as many sends as it has lately carried in the time that one may wait, and this
 * many more: a burst if it is well, and if it is slow just enough to find out when it has recovered.
 */
const BURST_SENDS = 512;
const FEW_SENDS = 16;

/**
 * Whether a connection should take another send. A busy one holds a burst, and will have room once answers come.
 * One that is backed up is slow, and holds all that it can carry in time. A shut one's node accepts nothing, and
 * another purchase has just tried it.
 */
export type Room = "free" | "busy" | "backed up" | "shut";

/** Says that a payment was not sent, because its connection had no room. */
export class NoRoom extends Error {
  constructor(readonly room: Room) {
    super(`the connection is ${room}`);
  }
}

/**
 * Bounds the sends that are queued on one connection, wherever they wait: in the client, in either kernel, in the network
 * or at the node. A node reads them in order, so an answer shows that all earlier sends have left the queue too.
 */
export class Backlog {
  /** The sends that have room, and are still being signed. */
  reserved = 0;
  /** The times of the sends after the latest that was answered. The first of them has the number #first. */
  readonly #sentAt: number[] = [];
  #first = 0;
  #quickest: number | undefined;
  /** Counts the sends that have left the queue, and fades with their age. It is as of #carriedAt. */
  #carried = 0;
  #carriedAt = 0;
  #slowUntil = 0;

  /** Adds a send, and returns its number. */
  sent(now: number): number {
    return this.#first + this.#sentAt.push(now) - 1;
  }

  /** Takes note of any answer to the send with this number. */
  answered(number: number, now: number): void {
    if (number < this.#first) return;
    this.#noteDelay(now);
    const gone = this.#sentAt.splice(0, number - this.#first + 1);
    this.#quickest = Math.min(this.#quickest ?? Infinity, now - gone.at(-1)!);
    this.#carried = this.#carriedLately(now) + gone.length;
    this.#carriedAt = now;
    this.#first = number + 1;
  }

  /** A purchase that has failed before gets only half of a slow connection's room, so that a refused crowd leaves some for new ones. */
  room(now: number, repeat = false): Room {
    this.#noteDelay(now);
    const queued = this.#sentAt.length + this.reserved;
    const carried = Math.floor(this.#carriedLately(now));
    if (now < this.#slowUntil && queued >= (repeat ? Math.floor(carried / 2) : carried) + FEW_SENDS) return "backed up";
    return queued >= carried + BURST_SENDS ? "busy" : "free";
  }

  get #allowedWait(): number {
    return (this.#quickest ?? 0) + QUEUE_LIMIT_MS;
  }

  /** Finds the connection slow if its queue is long and old. A few late sends may just be waiting for a distant lane. */
  #noteDelay(now: number): void {
    if (this.#sentAt.length >= FEW_SENDS && now - this.#sentAt[0]! > this.#allowedWait) {
      this.#slowUntil = now + SLOW_MEMORY_MS;
    }
  }

  /** At a steady rate, this is how many sends the connection carries in the time that one may wait. */
  #carriedLately(now: number): number {
    return this.#carried * Math.exp((this.#carriedAt - now) / this.#allowedWait);
  }
}
