import type { AsOf, Block, ChainEvent, NodeEvent, Status, SubscribeParams } from "./api.js";
import type { Connection } from "./connection.js";
import { ConflictError, ConnectionError, ResetError, RpcError, StaleError } from "./errors.js";
import { Lookout } from "./lookout.js";
import { verifyAnchor } from "./network.js";
import type { Tour } from "./tour.js";
import { Trail } from "./trail.js";
import { abortable } from "./wait.js";

/** The time between a quiet subscription's heartbeats. */
const QUIET_MS = 1000;

/** How often a lock is verified. It takes operators far longer to sign a restart. */
const LOCK_INTERVAL_MS = 60_000;

/** Ends a visit because another node is better. */
class Moved extends Error {
  constructor(readonly node: number) {
    super("another node is better");
  }
}

/** Carries one subscription from node to node. */
export class Follower {
  readonly #trail = new Trail();
  readonly #lookout: Lookout;
  /** As last yielded. */
  #stale = false;
  /** The loop is waiting for an event on this connection, so a silence is the node's doing. */
  #waitingOn: Connection | undefined;
  /** A current node's chain contradicts the cursor, and none has carried on from it since. */
  #contradicted = false;
  /** When to verify another lock. */
  #lockDue = 0;

  constructor(
    private readonly tour: Tour,
    /** Its cursor is always that of the last event yielded. */
    private params: SubscribeParams,
  ) {
    this.#lookout = new Lookout(tour.nodes.count);
  }

  async *events(): AsyncGenerator<ChainEvent, never> {
    for (;;) {
      try {
        yield* this.#visit();
      } catch (failure) {
        if (failure instanceof ResetError || failure instanceof ConflictError) throw failure;
        if (failure instanceof Moved) this.tour.node = failure.node;
        else await this.tour.recover(failure);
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
      const opened = await this.tour.call<{ cursor: string; as_of?: AsOf }>(link, "kestrel_subscribe", this.params);
      if (!this.params.cursor) this.#resumeAt(opened.cursor);
      this.#lookout.opened(node, opened.as_of?.seq ?? 0, performance.now());
      for (;;) {
        const event = this.#take(await this.#nextEvent(link.connection));
        if (!event.stale) this.#refreshLock(node).catch(() => {}); // The stream does not depend on it.
        yield event;
        this.#lookout.heard(event, performance.now());
      }
    } finally {
      dialing.then(
        (link) => link.connection.close(),
        () => {}, // It has been thrown above, or is of no more interest.
      );
    }
  }

  /** Waits for an event, and meanwhile asks other nodes how far they have got. A quiet subscription cannot compare. */
  async #nextEvent(connection: Connection): Promise<NodeEvent> {
    const [{ nodes, signal }, lookout] = [this.tour, this.#lookout];
    if (this.params.quiet) return abortable(connection.nextEvent(nodes.patienceMs + QUIET_MS), signal);
    let timer: ReturnType<typeof setTimeout> | undefined;
    const plan = () => (timer = setTimeout(look, Math.max(lookout.nextLook - performance.now(), 0)));
    const look = () => {
      // A node that cannot answer is no better.
      for (const node of lookout.look(performance.now())) this.#scout(node, connection).catch(() => {});
      plan();
    };
    plan();
    this.#waitingOn = connection;
    try {
      return await abortable(connection.nextEvent(nodes.patienceMs), signal);
    } finally {
      this.#waitingOn = undefined;
      clearTimeout(timer);
    }
  }

  /**
   * Verifies the node's latest final block now and then. Events have no proofs, so a client that only follows
   * would otherwise hold nothing that disproves an ordinary restart.
   */
  async #refreshLock(node: number): Promise<void> {
    if (performance.now() < this.#lockDue) return;
    this.#lockDue = performance.now() + LOCK_INTERVAL_MS;
    const link = await this.tour.nodes.link(node);
    const { anchor } = await this.tour.call<Block>(link, "kestrel_block", {});
    if (anchor) verifyAnchor(link.network, anchor);
  }

  /** Closes the visit's connection if the node is better. */
  async #scout(node: number, visit: Connection): Promise<void> {
    const { as_of } = await this.tour.call<Status>(await this.tour.nodes.link(node), "kestrel_status", {});
    if (this.#waitingOn === visit && this.#lookout.prefers(node, as_of, performance.now()))
      visit.close(new Moved(node));
  }

  #take(received: NodeEvent): ChainEvent {
    const { nodes, failures, laps } = this.tour;
    if (received.type === "ended" && received.error) throw new RpcError(received.error);
    if (received.conflict) {
      if (received.stale) throw new StaleError(); // It may be the node that is on the abandoned side.
      this.#contradicted = true;
    }
    if (received.type === "reset" && failures < nodes.count - 1) {
      throw new ConnectionError("the node cannot carry on from the cursor");
    }
    if (received.type === "reset" && this.#contradicted) throw new ConflictError();
    // Once all nodes have been tried, a stale one's events are better than none.
    const leavesStale = nodes.count > 1 && (received.type === "heartbeat" || laps === 0);
    if (received.stale && leavesStale && !this.#lookout.stays(performance.now())) throw new StaleError();
    const event = this.#trail.extend(received);
    if (event.type === "reset") throw new ResetError(event);
    if (!event.stale) {
      this.tour.failures = 0;
      this.#contradicted = false;
    }
    this.#stale = event.stale ?? false;
    this.#resumeAt(event.cursor);
    return event as ChainEvent;
  }

  #resumeAt(cursor: string): void {
    this.params = { ...this.params, cursor, from_seq: undefined };
  }
}
