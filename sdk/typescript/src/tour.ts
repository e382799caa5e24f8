import { Quorum } from "./quorum.js";
import type { Anchor, AsOf, Block, Header, Hex, Status } from "./api.js";
import type { Room } from "./backlog.js";
import { bytes32 } from "./bytes.js";
import { ClosedError, KestrelError, ProofError, RpcError, SignerError, StaleError } from "./errors.js";
import { waitOutRate } from "./follow-up.js";
import { type Committee, LATEST_PROTOCOL, MAX_EPOCH } from "./network.js";
import { type Link, type Nodes, epochNeededFor, isLeftBehind } from "./nodes.js";
import { LEAST_PAUSE_MS, LONGEST_PAUSE_MS, doubled, hintOf, spread } from "./pause.js";
import { Poll } from "./poll.js";
import { climb } from "./merkle.js";
import { abortable, settlesWithin, sleep, within } from "./wait.js";

/** How long a node may hold a query for a position or a proof. */
export const BRIEFLY_MS = 1500;
/** These take logins. */
const PRIVATE_METHODS = ["kestrel_balance", "kestrel_records", "kestrel_act", "kestrel_subscribe"];
/** A pause after "later" takes at most the purchase's remaining life divided by this, unless the hint is longer. */
const LIFE_SHARE = 3;
/** A refused purchase pauses for at least the time that it has been failing, divided by this. */
const OUTAGE_SHARE = 2;
/** After its first lap a purchase tries at most so many nodes between two pauses. */
const LONGEST_ROUND = 4;
/** A purchase takes turns with the others once it has failed so often, and then looks for one after each pause. */
const FREE_TRIES = 3;
const TURN_PAUSE_MS = 200;

/** Takes one operation from node to node until one of them serves it. */
export class Tour {
  node: number;
  /** Those since the last success. */
  failures = 0;
  /** The time spent waiting at stale nodes since the last pause. It counts towards the next. */
  waitedMs = 0;
  /**
   * When that answer ends the operation: once every node has given it; without waiting for those out of reach, for a caller
   * who has another source; or never, for a payment without an expiry, which a node that calls it pruned may yet see.
   */
  onPruned: "ask all" | "ask those in reach" | "keep asking" = "ask all";
  /** The operation is of use even if the chain has ended. */
  afterEnd = false;
  /** One lane's refusal ends it. It must not look for a more lenient one. */
  sendsAct = false;
  /** The nodes that say that what it looks for never executed, if that has no proof. */
  readonly absence: Quorum;
  readonly #poll: Poll;
  /** The nodes that have said, since the last success, that they will never serve it. For a read, two are enough. */
  readonly #unwilling = new Set<number>();
  #isRead = false;
  #refusals = 0;
  #backedUp = 0;
  #shutOut = 0;
  /** The time of the first of the failures. */
  #failingSince = 0;
  /** Says that one of them was a refusal of a send. The round that a pause follows may end at a dead node. */
  #refused = false;
  /** It is one of a crowd in this client, which learns of a halt's end together. */
  #takesTurns = false;
  /** It has asked a second node at once, because one lane's "overloaded" is not enough to make a shopper wait. */
  #doubted = false;

  constructor(
    readonly nodes: Nodes,
    readonly signal: AbortSignal | undefined,
  ) {
    nodes.recall();
    this.node = nodes.advisor.best();
    this.absence = new Quorum(nodes.urls);
    this.#poll = new Poll(nodes.count);
  }

  /** Notes a success. A subscription's next outage then begins with short pauses again. */
  served(): void {
    this.failures = this.#refusals = 0;
    this.advanced();
  }

  /** Notes that a subscription's cursor has changed, so that a node which lacked what followed the old one may serve again. */
  advanced(): void {
    this.#poll.clear();
  }

  /** How many times every node has failed since the last success. */
  get laps(): number {
    return Math.floor(this.failures / this.nodes.count);
  }

  async link(): Promise<Link> {
    this.signal?.throwIfAborted();
    return abortable(this.nodes.link(this.node), this.signal);
  }

  /** Makes one call, which the node may hold for so long, and learns the epochs that it takes to verify the answer. */
  call<T>(link: Link, method: string, params: object, heldMs = 0): Promise<T> {
    return this.#checked(link, method, () => this.#ask<T>(link, method, params, heldMs));
  }

  /** Is `call` for one that follows another at the same node, in one step of an operation. Only a refused call is repeated. */
  followUp<T>(link: Link, method: string, params: object, heldMs = 0): Promise<T> {
    const ask = () => this.#ask<T>(link, method, params, heldMs);
    return this.#checked(link, method, () => waitOutRate(ask, this.signal));
  }

  #ask<T>(link: Link, method: string, params: object, heldMs: number): Promise<T> {
    const { nodes, signal } = this;
    const ask = (question: object) => link.connection.call<T>(method, question, heldMs + nodes.patienceMs);
    if (!link.status.limited || !PRIVATE_METHODS.includes(method)) return abortable(ask(params), signal);
    const signing = nodes.logins.addTo(params, nodes.urls[link.node]!, nodes.clock.now() ?? Date.now(), signal);
    return abortable(signing.then(ask), signal);
  }

  /** Holds the answer against all that the client knows, or can learn, of epochs and restarts. */
  async #checked<T>(link: Link, method: string, asking: () => Promise<T>): Promise<T> {
    this.signal?.throwIfAborted();
    const answer = await asking();
    const status = method === "kestrel_status" ? (answer as Status) : undefined;
    if (status) this.nodes.heard(link, status);
    if (status?.ended || epochNeededFor(answer) > link.network.committee.epoch) {
      await abortable(this.nodes.reachEpochOf(link, answer), this.signal);
    }
    if (status && link.network.end) {
      // The node may run on unaware.
      [status.ended, status.successor, status.as_of.stale] = [true, link.network.successor?.chainId, true];
    }
    const asOf = (answer as { as_of?: AsOf } | undefined)?.as_of;
    this.nodes.advisor.noteSlowness(link.node, asOf, performance.now());
    const last = method === "kestrel_block" ? (answer as Block).partials?.at(-1)?.header : undefined;
    if (asOf && (asOf.stale ? last || method === "kestrel_governance" : isLeftBehind(link, asOf.seq))) {
      // The node may have learned of a restart or an end since it last said.
      const ask = () => abortable(link.connection.call("kestrel_status", {}, this.nodes.patienceMs), this.signal);
      const status = await waitOutRate(ask, this.signal);
      await abortable(this.nodes.reachEpochOf(link, status), this.signal);
      asOf.stale ||= isLeftBehind(link, asOf.seq);
    }
    // An abandoned node still shows the blocks that a restart has undone, for its operators.
    if (last && link.network.hasUndone(last)) throw new StaleError();
    const proven = (answer as { proof?: Anchor } | undefined)?.proof?.headers?.[0];
    await this.checkKept(link, proven ?? (asOf?.stale && last?.seq ? last : undefined));
    return answer;
  }

  /**
   * Has the node, or else any other, show that a header from before a forced restart is of the branch which that kept.
   * The restart may have settled a fork, and the certificates of both sides stay valid below its base.
   */
  async checkKept(link: Link, proven: Header | undefined): Promise<void> {
    const restart = proven && this.#forcedAfter(proven);
    if (!restart) return;
    const shows = (asked: Link) => this.#askKept(asked, proven, restart);
    if (await waitOutRate(() => abortable(shows(link), this.signal), this.signal)) return;
    for (let node = 0; node < this.nodes.count; node++) {
      const asking = this.nodes.link(node).then((other) => other !== link && shows(other));
      if (
        await abortable(
          asking.catch(() => false),
          this.signal,
        )
      )
        return;
    }
    throw new ProofError(`the node does not show that the restart kept partial block ${proven.seq}`);
  }

  #forcedAfter({ seq }: Header): Committee | undefined {
    return this.nodes.network?.committees.find(({ forced, base }) => forced && base.seq > seq);
  }

  /** Returns whether a node has a path from this header to a restart's base. */
  async #askKept({ connection }: Link, { seq, hash }: Header, restart: Committee): Promise<boolean> {
    const { kept } = await connection.call<{ kept?: { hash: Hex; path: Hex[] } }>(
      "kestrel_epochs",
      { after: MAX_EPOCH, protocol: LATEST_PROTOCOL, kept: seq },
      this.nodes.patienceMs,
    );
    return !!kept && climb(bytes32(hash), seq, restart.base.seq, kept.path) === restart.baseAncestors;
  }

  /**
   * Does what a failure asks for: waits, or moves to the next node. It throws if there is no point in going on.
   * `lifeMs` is how much longer the purchase can be sent, if that is known.
   */
  async recover(failure: unknown, lifeMs = 0): Promise<void> {
    this.signal?.throwIfAborted();
    if (this.nodes.closed) throw new ClosedError();
    if (failure instanceof RpcError && failure.reason === "chain_ended") {
      // Without a proof, that answer is a failure like any other.
      await this.link()
        .then((link) => this.nodes.hearEnd(link, { ended: true }))
        .catch(() => {});
      failure = new KestrelError("the node says that the chain has ended, but has not proven it");
    }
    if (this.nodes.stop && !this.afterEnd) await this.nodes.throwIfStopped();
    this.failures++;
    let refusal = failure instanceof RpcError ? failure : undefined;
    const now = performance.now();
    if (this.failures === 1) [this.#failingSince, this.#refused] = [now, false];
    if (refusal?.refused && refusal.reason !== "pruned") this.#refused = true;
    if (refusal?.reason === "pruned" || refusal?.reason === "no_method") this.absence.unable(this.node);
    if (this.failures === 1) this.#unwilling.clear();
    if (refusal?.reason === "no_method" || (refusal?.reason === "pruned" && this.onPruned !== "keep asking")) {
      this.#unwilling.add(this.node);
    } else if (refusal?.retry === "never" && !(this.sendsAct && refusal.refused)) {
      const again = this.#unwilling.has(this.node);
      this.#unwilling.add(this.node);
      if (this.#isRefusedByAll(again)) throw failure;
      if (!again) return void (this.node = (this.node + 1) % this.nodes.count); // It may be right, so it is not suspected yet.
      refusal = undefined;
    }
    if (this.#isHopeless(refusal, now)) throw failure;
    const pause = this.#moveOn(refusal, now, lifeMs);
    const spreads = pause > 0 && this.#refused && !this.#takesTurns;
    await this.#pause(spreads ? Math.max(pause, this.#outagePause(now, lifeMs)) : pause);
  }

  /** Whether a "never" ends the operation. Once it has come round again, the nodes that are out of reach do not count. */
  #isRefusedByAll(again: boolean): boolean {
    const mayServe = (node: number) => !this.#unwilling.has(node) && (!again || this.nodes.isLinked(node));
    return (this.#isRead && this.#unwilling.size > 1) || !this.nodes.urls.some((_, node) => mayServe(node));
  }

  /**
   * The least pause of a purchase that no node takes. All the wallets that have waited out a halt would otherwise
   * return within half a second, however long it was, and at ten or twenty times the usual rate.
   */
  #outagePause(now: number, lifeMs: number): number {
    return Math.min((now - this.#failingSince) / OUTAGE_SHARE, lifeMs / LIFE_SHARE, LONGEST_PAUSE_MS);
  }

  /** Chooses the next node, and returns the pause without its random part. */
  #moveOn(refusal: RpcError | undefined, now: number, lifeMs: number): number {
    if (refusal?.retry === "later") return this.#comeBackLater(refusal, now, lifeMs);
    const { advisor, count } = this.nodes;
    let pause = 0;
    if (refusal?.reason === "cut_off" || (refusal?.reason === "behind" && refusal.refused)) {
      pause = this.#findOpenLane(now);
    } else {
      // It visits every node in turn, so that none can hide a receipt.
      if (refusal?.reason !== "pruned") advisor.suspect(this.node, now);
      this.node = (this.node + 1) % count;
    }
    // The first round is a whole lap. A purchase's later ones are short, or what a halt costs would grow with the list of nodes.
    const round = lifeMs !== 0 && this.waitedMs === 0 ? Math.min(count, LONGEST_ROUND) : count;
    const beyond = this.failures - count;
    if (beyond >= 0 && beyond % round === 0) {
      pause = Math.max(pause, (LEAST_PAUSE_MS << Math.min(1 + beyond / round, 4)) - this.waitedMs);
      this.waitedMs = 0;
    }
    return pause > 0 && refusal ? Math.max(pause, hintOf(refusal)) : pause; // It is about to return to a node that has failed.
  }

  /**
   * Whether a failure ends the operation. A node speaks only for itself about its history and its methods,
   * and so does a stale one that refuses a send, since it judges by an old state.
   */
  #isHopeless(refusal: RpcError | undefined, now: number): boolean {
    const never = refusal?.retry === "never";
    if (refusal?.reason === "no_method") return this.#poll.unable(this.node, 0, now) || this.#poll.allTried;
    if (
      (never && refusal.refused && refusal.stale) ||
      (refusal?.reason === "pruned" && this.onPruned !== "keep asking")
    ) {
      return this.#poll.unable(this.node, 0, now) || (this.onPruned === "ask those in reach" && this.#poll.allTried);
    }
    this.#poll.failed(this.node);
    return never;
  }

  /**
   * Moves on from a node that says "later", since it may be the only one with a problem, and returns how long to pause first.
   */
  #comeBackLater(refusal: RpcError, now: number, lifeMs: number): number {
    const [{ advisor }, overloaded] = [this.nodes, refusal.reason === "overloaded"];
    advisor.refused(now);
    // Its lane gets all the room that there is. Elsewhere the crowd would only push others out.
    if (refusal.chainFull && advisor.joinsCrowd(now)) return this.#backOff(refusal, lifeMs);
    if (overloaded) advisor.suspect(this.node, now, "refusing");
    this.node = advisor.nextOpen(this.node, now);
    if (overloaded && !this.#doubted && !advisor.isShut(this.node, now)) {
      this.#doubted = true;
      return 0;
    }
    return this.#backOff(refusal, lifeMs);
  }

  /**
   * The pauses double, and then shrink again as the purchase's life runs out. Otherwise one that had waited out a halt
   * would sleep through its last chances.
   */
  #backOff(refusal: RpcError, lifeMs: number): number {
    const hint = hintOf(refusal);
    let pause = doubled(hint, this.#refusals++);
    if (lifeMs > 0) pause = Math.min(pause, lifeMs / LIFE_SHARE);
    return Math.max(pause, hint, LEAST_PAUSE_MS);
  }

  /**
   * Moves on from a node that is cut off or behind, and returns how long to pause first. While the chain stands
   * still every node is, and each waiting purchase would otherwise run through them all.
   */
  #findOpenLane(now: number): number {
    const { advisor } = this.nodes;
    advisor.suspect(this.node, now, "refusing");
    // Later laps go in turn, or two nodes that serve others could pass this purchase back and forth.
    this.node = this.laps === 0 ? advisor.hedgeTarget(this.node, now) : advisor.nextOpen(this.node, now);
    if (!advisor.isShut(this.node, now)) return 0;
    advisor.halted = true;
    return LEAST_PAUSE_MS << Math.min(this.#shutOut++, 4);
  }

  /**
   * Whether to send now. The purchases that have found every node shut take turns at trying one, until it accepts a
   * payment. Otherwise a gateway would sign all its open purchases again twice a second, throughout a halt.
   */
  takeTurn(): boolean {
    if (this.#shutOut === 0 || this.failures < FREE_TRIES) return true;
    return this.nodes.advisor.takeTurn(this.node, performance.now());
  }

  /**
   * Is `recover` for a payment that was not sent, because the connection had no room. Moving adds no load then. But while
   * nodes say that the chain is full, another lane could only serve the purchase in place of one of its own, so it waits.
   */
  async findRoom(room: Room): Promise<void> {
    this.signal?.throwIfAborted();
    if (this.nodes.closed) throw new ClosedError();
    if (room === "busy") return this.#pause(LEAST_PAUSE_MS);
    if (room === "shut") {
      this.node = this.nodes.advisor.nextOpen(this.node, performance.now());
      this.#takesTurns = true;
      return this.#pause(TURN_PAUSE_MS);
    }
    const [{ advisor, count }, now, times] = [this.nodes, performance.now(), ++this.#backedUp];
    if (advisor.isQuiet(now)) return this.#pause(LEAST_PAUSE_MS << Math.min(times, 4));
    advisor.suspect(this.node, now, "slow");
    // Being backed up is the mildest failure, so the best nodes could pass this purchase back and forth until it expired.
    this.node = times < count ? advisor.best(this.node) : advisor.nextOpen(this.node, now);
    if (times % count === 0) await this.#pause(LEAST_PAUSE_MS << Math.min(times / count, 4));
  }

  async #pause(ms: number): Promise<void> {
    if (ms > 0) await sleep(spread(ms), this.signal);
  }

  /**
   * Runs a query until a node answers it, or all have failed three times. If a stale node can answer too, `asOf` gives
   * an answer's position. A stale one is then returned only if no node in reach is current, or has got further.
   */
  async read<T>(query: (link: Link) => Promise<T>, asOf?: (answer: T) => AsOf | undefined): Promise<T> {
    this.#isRead = true;
    for (const poll = new Poll(this.nodes.count); ;) {
      let failure: unknown;
      try {
        const answer = await query(await this.link());
        if (this.nodes.stop && !this.afterEnd) throw this.nodes.stop;
        const at = asOf?.(answer);
        if (!at?.stale || poll.stale(this.node, at.seq, performance.now())) return answer;
        failure = new StaleError();
      } catch (error) {
        poll.failed(this.node);
        failure = error instanceof TypeError ? new ProofError(`the answer is malformed: ${error.message}`) : error;
      }
      if (this.laps === 3 || failure instanceof SignerError) throw failure;
      await this.recover(failure);
    }
  }
}

/** Returns the first result of a read. Whenever a head start passes without one, it begins that read again at the next node. */
export function promptly<T>(
  nodes: Nodes,
  signal: AbortSignal | undefined,
  read: (signal: AbortSignal) => Promise<T>,
): Promise<T> {
  const [stop, reads] = [new AbortController(), [] as Promise<T>[]];
  const race = async (): Promise<T> => {
    for (;;) {
      const first = nodes.advisor.best();
      reads.push(read(stop.signal));
      const result = Promise.race(reads);
      if (reads.length === nodes.count || (await settlesWithin(result, nodes.watches[first]!.headStartMs)))
        return result;
      nodes.advisor.unanswered(first, performance.now());
    }
  };
  return within(signal, stop, race).finally(() => stop.abort());
}
