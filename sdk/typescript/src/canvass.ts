import type { Nodes } from "./nodes.js";
import { abortable, settlesWithin } from "./wait.js";

/** The time between two rounds, while the client is in use. */
const INTERVAL_MS = 5000;
/** How much longer a round still counts. The next one ends by then, so a busy client never waits. */
const GRACE_MS = 2000;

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

  constructor(private readonly nodes: Nodes) {}

  /** Begins a round if one is due. Returns the round to wait for, or nothing if a recent one has ended. */
  begin(): Promise<void> | undefined {
    if (this.nodes.count === 1) return undefined;
    const now = performance.now();
    if (now >= this.#due) {
      this.#due = now + INTERVAL_MS;
      this.#round = this.#askEveryNode(now);
    }
    return now < this.#until ? undefined : this.#round;
  }

  /** Returns once the client has lately asked all its nodes. */
  async wait(signal: AbortSignal | undefined): Promise<void> {
    const round = this.begin();
    if (round) await abortable(round, signal);
  }

  /** It ends when all have answered or failed, or after two thirds of the client's patience, but within the grace. Later answers still count. */
  async #askEveryNode(began: number): Promise<void> {
    const { nodes } = this;
    const asking = nodes.urls.map(async (_, node) => {
      const link = await nodes.link(node);
      await nodes.reachEpochOf(link, await link.connection.call("kestrel_status", {}, nodes.patienceMs));
    });
    await settlesWithin(Promise.allSettled(asking), Math.min((nodes.patienceMs * 2) / 3, GRACE_MS));
    this.#until = Math.max(this.#until, began + INTERVAL_MS + GRACE_MS);
  }
}
