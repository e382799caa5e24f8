import type { AsOf, Block, ChainEvent, NodeEvent, Status, SubscribeParams } from "./api.js";
import { type Connection, Overflow, Silence } from "./connection.js";
import { ConflictError, ResetError, RpcError, SignerError, StaleError } from "./errors.js";
import { isForbidden } from "./login.js";
import { Lookout } from "./lookout.js";
import { verifyAnchor } from "./network.js";
import { type Link, isLeftBehind } from "./nodes.js";
import { Pace } from "./pace.js";
import { Poll } from "./poll.js";
import { StandbyLink } from "./standby-link.js";
import { standbyParams } from "./standby.js";
import type { Tour } from "./tour.js";
import { Trail } from "./trail.js";
import { abortable, settlesWithin } from "./wait.js";
import { Moved } from "./watch.js";

/** The longest time between a quiet subscription's heartbeats. */
const QUIET_MS = 1000;

/** How long a loop may go without an event before it is told, whatever the follower is waiting for. */
const LONGEST_SILENCE_MS = 2000;

/** How often a lock is verified. It takes operators far longer to sign a restart. */
const LOCK_INTERVAL_MS = 60_000;

/** Begins a cursor that stands for `from_seq`, until a node has given one. */
const FROM = "from:";

/** Ends a visit because the node has nothing that follows the cursor, which the poll has noted. */
class NoSequel extends Error {}

/** An answer may wait behind many events. */
const HEAD_PATIENCE_MS = 60_000;

/** Carries one subscription from node to node. */
export class Follower {
  readonly #trail = new Trail();
  readonly #lookout: Lookout;
  /** What the nodes have said about the cursor. */
  readonly #poll: Poll;
  /** How far the present node had got at the start of the visit. */
  #opened = { seq: 0, stale: false };
  /** As last yielded. */
  #stale = false;
  /** When the loop was done with the last event. */
  #heardAt = performance.now();
  /** The loop is waiting for an event on this connection, so a silence is the node's doing. */
  #waitingOn: Connection | undefined;
  /** A current node's chain contradicts the cursor, and none has carried on from it since. */
  #contradicted = false;
  /** How often nodes have not accepted its token or its logins, since one last did. */
  #refusals = 0;
  /** When to verify another lock. */
  #lockDue = 0;
  #standby: StandbyLink | undefined;
  /** While the loop waits for an event, this compares the node with the standby. */
  #compare: (() => void) | undefined;

  constructor(
    private readonly tour: Tour,
    /** Its cursor is that of the last event taken, or after a break that of the trail's checkpoint. */
    private params: SubscribeParams,
    /** The loop needs the client's shared connection. That is made first, or subscriptions could take all that a token allows. */
    private readonly asks = false,
  ) {
    const from_seq = params.cursor?.startsWith(FROM) && Number(params.cursor.slice(FROM.length));
    if (from_seq) this.params = { ...params, cursor: undefined, from_seq };
    this.#lookout = new Lookout(tour.nodes.count, params.quiet);
    this.#poll = new Poll(tour.nodes.count);
  }

  async *events(): AsyncGenerator<ChainEvent, never> {
    try {
      return yield* this.#visits();
    } finally {
      this.#standby?.close();
    }
  }

  async *#visits(): AsyncGenerator<ChainEvent, never> {
    for (;;) {
      try {
        yield* this.#visit();
      } catch (failure) {
        if (failure instanceof ResetError || failure instanceof ConflictError) throw failure;
        if (failure instanceof Moved) this.tour.node = failure.node;
        else if (!(failure instanceof Overflow)) yield* this.#await(this.#recover(failure));
      }
      if (this.tour.laps > 0) yield* this.#warn();
    }
  }

  async #recover(failure: unknown): Promise<void> {
    if (isForbidden(failure)) this.#refusals++;
    if (failure instanceof SignerError || this.#refusals > 2 * this.tour.nodes.count) throw failure;
    if (failure instanceof RpcError && failure.reason === "pruned") {
      this.#poll.unable(this.tour.node, Infinity, performance.now()); // A node of another home leaves a larger gap than any.
      this.#lookout.lacks(this.tour.node, performance.now());
    } else if (!(failure instanceof NoSequel)) this.#poll.failed(this.tour.node);
    await this.tour.recover(failure);
    if (this.tour.failures === 1) this.tour.node = this.#lookout.standby.ready ?? this.tour.node;
  }

  /** Tells the loop, once, that it is no longer hearing from the chain. */
  *#warn(): Generator<ChainEvent> {
    if (this.#stale) return;
    this.#stale = true;
    const cursor = this.params.cursor || (this.params.from_seq ? FROM + this.params.from_seq : "");
    yield { type: "heartbeat", position: this.#trail.head, cursor, stale: true };
  }

  /** Waits for something, and warns the loop if that falls due meanwhile. */
  async *#await<T>(pending: Promise<T>): AsyncGenerator<ChainEvent, T> {
    const leftMs = Math.max(this.#heardAt + LONGEST_SILENCE_MS - performance.now(), 0);
    if (!this.#stale && !(await settlesWithin(pending, leftMs))) yield* this.#warn();
    return pending;
  }

  /** Follows one node for as long as it serves. The connection is its own, so a slow loop holds up nothing else. */
  async *#visit(): AsyncGenerator<ChainEvent, never> {
    const { nodes, node, signal } = this.tour;
    const shared = this.asks ? (yield* this.#await(abortable(nodes.link(node), signal))).connection : undefined;
    const open = this.#standby?.handOver();
    this.#standby = undefined;
    nodes.offerPlace(node);
    const dialing = open ? Promise.resolve(open) : nodes.dial(node);
    try {
      const link = yield* this.#await(abortable(dialing, signal));
      const askedAt = performance.now(); // The answer may be late.
      const opened = yield* this.#await(
        this.tour.followUp<{ cursor: string; slot?: number; as_of?: AsOf }>(link, "kestrel_subscribe", this.params),
      );
      this.#refusals = 0;
      this.#opened = opened.as_of ?? { seq: 0, stale: false };
      const pace = new Pace(this.#opened.seq, askedAt);
      if (opened.as_of) pace.opened(opened.as_of, opened.slot);
      if (!this.params.cursor) {
        if (isLeftBehind(link, this.#opened.seq, this.#opened.stale)) throw new StaleError(); // Its cursor would be on the branch that has ended.
        this.#beginAt(opened.cursor);
      }
      if (shared) {
        // It may have ended without a word, and then this connection must make room. A refusal shows life too.
        const asking = shared.call("kestrel_status", {}, nodes.patienceMs).catch(() => {});
        yield* this.#await(abortable(asking, signal));
        if (shared.failure) throw shared.failure;
      }
      this.#lookout.opened(node, this.#opened.seq, performance.now());
      for (;;) {
        const next = this.#nextEvent(link.connection).catch((failure) => {
          if (failure instanceof Silence) this.#lookout.gaveUp();
          throw failure;
        });
        const received = yield* this.#await(next);
        this.#lookout.arriving(link.connection.arrivingAt);
        if (nodes.stop) throw nodes.stop;
        const undone = isLeftBehind(link, received.position?.seq ?? 0, received.stale);
        const event = this.#take(undone ? { ...received, conflict: true, stale: true } : received);
        if (!event) continue;
        if (!event.stale) this.#refreshLock(link).catch(() => {}); // The stream does not depend on it.
        const now = performance.now();
        // A quiet trail has no head until its first receipt.
        const seq = event.type === "heartbeat" ? event.position.seq : this.#trail.reached;
        if (event.type === "partial") pace.dated(event.position, event.slot);
        const { old, ask } = pace.heard(seq, now, event.stale);
        if (ask) {
          // It asks on the subscription's own connection, since a token may allow no other.
          link.connection
            .call<Status>("kestrel_status", {}, HEAD_PATIENCE_MS)
            .then(({ as_of, slot }) => pace.saw(as_of, now, slot))
            .catch(() => {}); // It asks again in a second.
        }
        this.#stale ||= old;
        this.#lookout.standby.shown(event, now);
        yield old ? { ...event, stale: true } : event;
        this.#heardAt = performance.now();
        this.#lookout.standby.busy(now, performance.now());
        this.#lookout.heard(event, performance.now());
        if (this.#lookout.lags()) yield* this.#warn();
        const better = this.#lookout.leaves(performance.now());
        if (better !== undefined) throw new Moved(better);
      }
    } finally {
      dialing.then(
        (link) => link.connection.close(),
        () => {}, // It has been thrown above, or is of no more interest.
      );
    }
  }

  #beginAt(cursor: string): void {
    const { seq, stale } = this.#opened;
    // A stale node's head may be long past.
    if (!this.params.from_seq && stale && !this.#poll.stale(this.tour.node, seq, performance.now()))
      throw new NoSequel();
    this.#resumeAt(cursor);
  }

  get #patienceMs(): number {
    return this.tour.nodes.patienceMs + (this.params.quiet ? QUIET_MS : 0);
  }

  /** Waits for an event, and meanwhile asks other nodes how far they have got. */
  async #nextEvent(connection: Connection): Promise<NodeEvent> {
    const lookout = this.#lookout;
    const next = abortable(connection.nextEvent(lookout.stretch(this.#patienceMs)), this.tour.signal);
    this.#race(connection, next);
    if (this.params.quiet) return this.#watch(next);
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
      return await next;
    } finally {
      this.#waitingOn = undefined;
      clearTimeout(timer);
    }
  }

  /** Until the event comes, it closes the visit's connection if the standby outruns that, and replaces the standby when that is due. */
  #race(visit: Connection, next: Promise<unknown>): void {
    const lookout = this.#lookout;
    let timer: ReturnType<typeof setTimeout> | undefined;
    const plan = () => {
      clearTimeout(timer);
      const { due } = lookout.standby;
      if (due < Infinity) timer = setTimeout(compare, Math.max(due - performance.now(), 0));
    };
    const compare = () => {
      lookout.arriving(visit.arrivingAt);
      const better = lookout.outrun(performance.now());
      if (better !== undefined) return visit.close(new Moved(better));
      const node = lookout.standby.renew(performance.now());
      if (node !== undefined) {
        this.#standby?.close();
        const [params, heard] = [standbyParams(this.params), () => this.#compare?.()];
        this.#standby = new StandbyLink(this.tour, node, params, this.asks, lookout.standby, heard);
      }
      plan();
    };
    const stop = () => (clearTimeout(timer), (this.#compare = undefined));
    this.#compare = compare;
    next.then(stop, stop);
    plan();
  }

  /** Has the node's watch guard a quiet subscription's wait. */
  async #watch(next: Promise<NodeEvent>): Promise<NodeEvent> {
    const { nodes, node } = this.tour;
    const event = await nodes.watches[node]!.during(next);
    if (event.type === "partial" || event.type === "heartbeat") nodes.watches[node]!.heard(event.position.seq);
    nodes.sales.notePaid(event.receipts);
    return event;
  }

  /**
   * Verifies the node's latest final block now and then. Events have no proofs, so a client that only follows
   * would otherwise hold nothing that disproves an ordinary restart.
   */
  async #refreshLock(own: Link): Promise<void> {
    if (performance.now() < this.#lockDue) return;
    this.#lockDue = performance.now() + LOCK_INTERVAL_MS;
    // The shared connection outlasts this visit, but the token may have no place for it.
    const link = await this.tour.nodes.link(own.node, true).catch(() => own);
    const { anchor } = await this.tour.call<Block>(link, "kestrel_block", {});
    if (anchor) verifyAnchor(link.network, anchor);
  }

  /** Closes the visit's connection if the node is better. */
  async #scout(node: number, visit: Connection): Promise<void> {
    const { as_of } = await this.tour.call<Status>(await this.tour.nodes.link(node, true), "kestrel_status", {});
    if (this.#waitingOn !== visit || visit.failure) return;
    this.#lookout.arriving(visit.arrivingAt);
    if (this.#lookout.prefers(node, as_of, performance.now())) visit.close(new Moved(node));
  }

  #take(received: NodeEvent): ChainEvent | undefined {
    this.#object(received);
    const event = this.#extendTrail(received);
    if (!event) return void this.#resumeAt(received.cursor);
    if (event.type === "reset") throw new ResetError(event);
    if (!event.stale) {
      this.tour.served();
      this.#contradicted = false;
    } else if (event.type !== "heartbeat") this.tour.advanced();
    this.#stale = event.stale ?? false;
    this.#resumeAt(event.cursor);
    return event as ChainEvent;
  }

  #extendTrail(received: NodeEvent): NodeEvent | undefined {
    try {
      return this.#trail.extend(received, this.tour.nodes.urls[this.tour.node]!, this.params.cursor!);
    } catch (broken) {
      this.params = { ...this.params, cursor: this.#trail.checkpoint ?? this.params.cursor };
      throw broken;
    }
  }

  /** Throws if there is a reason to leave the node instead of yielding its event. */
  #object({ type, position, stale, conflict, skipped, error }: NodeEvent): void {
    const [{ nodes, node, laps }, opened, now] = [this.tour, this.#opened, performance.now()];
    if (type === "ended" && error) throw new RpcError(error);
    this.#contradicted ||= Boolean(conflict && !stale);
    if (type === "reset" && !(conflict && stale)) {
      const settle = this.#poll.unable(node, position.seq, now);
      // The abandoned side's nodes may never return, so the news of a fork does not wait for them.
      if (this.#contradicted && this.#poll.allTried) throw new ConflictError();
      if (!settle) throw new NoSequel();
      return;
    }
    // Once all nodes have been tried, a stale one's events are better than none.
    const idle = type === "heartbeat" && !skipped;
    const leaves = stale && nodes.count > 1 && (idle || laps === 0) && !this.#lookout.stays(now);
    // A stale node that contradicts the cursor may be the one that is on the abandoned side.
    if ((conflict && stale) || (leaves && idle && opened.stale && opened.seq <= position.seq)) {
      this.#poll.stale(node, opened.seq, now);
      throw new NoSequel();
    }
    if (leaves) throw new StaleError();
  }

  #resumeAt(cursor: string): void {
    this.params = { ...this.params, cursor, from_seq: undefined };
    this.#poll.clear();
  }
}
