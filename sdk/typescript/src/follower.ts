import type { ChainEvent, NodeEvent, SubscribeParams } from "./api.js";
import { ConnectionError, ResetError, RpcError, StaleError } from "./errors.js";
import type { Tour } from "./tour.js";
import { Trail } from "./trail.js";
import { abortable } from "./wait.js";

/** The time between a quiet subscription's heartbeats. */
const QUIET_MS = 1000;

/** Carries one subscription from node to node. */
export class Follower {
  readonly #trail = new Trail();
  /** As last yielded. */
  #stale = false;

  constructor(
    private readonly tour: Tour,
    /** Its cursor is always that of the last event yielded. */
    private params: SubscribeParams,
  ) {}

  async *events(): AsyncGenerator<ChainEvent, never> {
    for (;;) {
      try {
        yield* this.#visit();
      } catch (failure) {
        if (failure instanceof ResetError) throw failure;
        await this.tour.recover(failure);
      }
      if (this.tour.laps > 0 && !this.#stale) {
        this.#stale = true;
        yield { type: "heartbeat", position: this.#trail.head, cursor: this.params.cursor ?? "", stale: true };
      }
    }
  }

  /** Follows one node for as long as it serves. The connection is its own, so a slow loop holds up nothing else. */
  async *#visit(): AsyncGenerator<ChainEvent, never> {
    const { nodes, node, signal } = this.tour;
    const dialing = nodes.dial(node);
    try {
      const link = await abortable(dialing, signal);
      const opened = await this.tour.call<{ cursor: string }>(link, "kestrel_subscribe", this.params);
      if (!this.params.cursor) this.#resumeAt(opened.cursor);
      const patienceMs = nodes.patienceMs + (this.params.quiet ? QUIET_MS : 0);
      for (;;) yield this.#take(await abortable(link.connection.nextEvent(patienceMs), signal));
    } finally {
      dialing.then(
        (link) => link.connection.close(),
        () => {}, // It has been thrown above, or is of no more interest.
      );
    }
  }

  #take(received: NodeEvent): ChainEvent {
    const { nodes, failures, laps } = this.tour;
    if (received.type === "ended" && received.error) throw new RpcError(received.error);
    if (received.type === "reset" && failures < nodes.count - 1) {
      throw new ConnectionError("the node's history does not go back to the cursor");
    }
    // Once all nodes have been tried, a stale one's events are better than none.
    if (received.stale && nodes.count > 1 && (received.type === "heartbeat" || laps === 0)) throw new StaleError();
    const event = this.#trail.extend(received);
    if (event.type === "reset") throw new ResetError(event);
    if (!event.stale) this.tour.failures = 0;
    this.#stale = event.stale ?? false;
    this.#resumeAt(event.cursor);
    return event as ChainEvent;
  }

  #resumeAt(cursor: string): void {
    this.params = { ...this.params, cursor, from_seq: undefined };
  }
}
