import { RpcError } from "./errors.js";
import type { Nodes } from "./nodes.js";
import { abortable, settlesWithin, sleep } from "./wait.js";

/** The time between two rounds, while the client is in use. */
const INTERVAL_MS = 5000;
/** How much longer a round still counts. The next one ends by then, so a busy client never waits. */
const GRACE_MS = 2000;
/** The longest that a round waits for a busy node, and all that a node gains by always saying so. */
const LIMIT_MS = 4000;
/** A busy node is asked again after the pause that it names, within these bounds. */
const [LEAST_PAUSE_MS, LONGEST_PAUSE_MS] = [100, 1000];
const BUSY = ["rate_limited", "overloaded", "too_many_connections"];

/** Reports whether a call's answer waits for a round. A pursuit decides for itself, since a tap must not wait. */
export function needsCanvass(method: string, params: object): boolean {
  if (method === "kestrel_send") return "wait" in params;
  return ["kestrel_balance", "kestrel_block", "kestrel_governance", "kestrel_act"].includes(method);
}

/**
 * Asks all of a client's nodes for their status, in rounds, and so learns of any restart that one of them has.
 * Validators that a restart has removed can run on unaware, and nothing in their answers says so.
 */
export class Canvass {
  #round: Promise<void> | undefined;
  /** When to begin another round, and until when the last to end counts. */
  #due = -Infinity;
  #until = -Infinity;
  /** When the last pause for a busy node ends. */
  #pausedUntil = -Infinity;

  constructor(private readonly nodes: Nodes) {}

  /** Begins a round if one is due. Returns the round to wait for, or nothing if a recent one has ended. */
  begin(): Promise<void> | undefined {
    if (this.nodes.count === 1) return undefined;
    const now = performance.now();
    if (now >= this.#due) {
      this.#due = now + INTERVAL_MS;
      this.#round = this.#askEveryNode(now, now >= this.#until);
    }
    return now < this.#until ? undefined : this.#round;
  }

  /** Returns once the client has lately asked all its nodes. */
  async wait(signal: AbortSignal | undefined): Promise<void> {
    const round = this.begin();
    if (round) await abortable(round, signal);
  }

  /** Keeps a round open while the client pauses for a busy node. That node is up, and may have a restart. */
  notePause(ms: number): void {
    this.#pausedUntil = Math.max(this.#pausedUntil, performance.now() + ms);
  }

  /**
   * It ends when all have answered or failed, or after two thirds of the client's patience, but within the grace. Later answers still count.
   * For a new or idle client, which has no earlier round to go by, that time starts afresh after each pause for a busy node.
   */
  async #askEveryNode(began: number, first: boolean): Promise<void> {
    const limit = began + LIMIT_MS;
    const answered = Promise.allSettled(this.nodes.urls.map((_, node) => this.#askWhileBusy(node, limit)));
    const silenceMs = Math.min((this.nodes.patienceMs * 2) / 3, GRACE_MS);
    for (let left = silenceMs; left > 0 && !(await settlesWithin(answered, left)) && first;) {
      left = Math.min(this.#pausedUntil + silenceMs, limit) - performance.now();
    }
    this.#until = Math.max(this.#until, began + INTERVAL_MS + GRACE_MS);
  }

  /** Asks a node for its status, and again up to a time for as long as it says that it is busy. */
  async #askWhileBusy(node: number, limit: number): Promise<void> {
    const { nodes } = this;
    for (let least = LEAST_PAUSE_MS; ; least += LEAST_PAUSE_MS) {
      try {
        const link = await nodes.link(node);
        return await nodes.reachEpochOf(link, await link.connection.call("kestrel_status", {}, nodes.patienceMs));
      } catch (failure) {
        if (!(failure instanceof RpcError && BUSY.includes(failure.reason))) return;
        const pause = Math.max(Math.min(failure.retryAfterMs, LONGEST_PAUSE_MS) + 1, least); // The hint was rounded down.
        if (performance.now() + pause >= limit) return;
        this.notePause(pause);
        await sleep(pause, undefined);
      }
    }
  }
}
