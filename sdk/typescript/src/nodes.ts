import { Advisor } from "./advisor.js";
import type { Anchor, Block, Certificate, EndProof, EpochProof, Genesis, Hex, Status } from "./api.js";
import { ChainClock, type Instant, TIME_TOLERANCE_MS, readDeviceClocks } from "./clock.js";
import { Connection, HangUp, Silence } from "./connection.js";
import { RecentDeclines } from "./declines.js";
import { DrawnAttempts } from "./drawn.js";
import { PayQueue } from "./pay-queue.js";
import { endOf, lineage, reviewEnd, takeSuccessor, verifyEnd } from "./ending.js";
import { followEpochs, isOrdinaryRestartAfter } from "./epochs.js";
import {
  ClosedError,
  ConnectionError,
  EndedError,
  KestrelError,
  OutdatedError,
  RpcError,
  WrongChainError,
} from "./errors.js";
import { waitOutRate } from "./follow-up.js";
import { Logins } from "./login.js";
import type { Glance } from "./nearby.js";
import { LATEST_PROTOCOL, MAX_EPOCH, Network, checkBegun, epochOf, verifyAnchor } from "./network.js";
import { doubled, hintOf, spread } from "./pause.js";
import { SLOT_MS } from "./purchase.js";
import type { Ahead } from "./tap.js";
import { redact } from "./url.js";
import { settlesWithin, sleep } from "./wait.js";
import { OpenSales, Watch } from "./watch.js";
import { HEAD_START_MS } from "./watchdog.js";

/** How long a new client waits out "try later". */
const CONNECT_PATIENCE_MS = 10_000;
/** The least time between two questions to a node for its lane. */
const LANE_INTERVAL_MS = 500;

/** A connection to a node that serves our chain. */
export interface Link {
  /** Its place among the URLs. */
  node: number;
  connection: Connection;
  /** Shared by all links. */
  network: Network;
  /** Set while this node is being asked for proofs of epochs. */
  askingEpochs?: Promise<void> | undefined;
  /** The latest epoch that the node is known to have reached. */
  epoch?: number;
  /** As of connecting. */
  status: Status;
  /** The one that the node named in its latest status, and the time before which a failure need not ask for another. */
  lane: number;
  laneDue: number;
  /** How long the first status took. */
  roundTripMs: number;
  /** The latest answer to `Nodes.glanceAt`, and whether another is awaited. */
  glance?: Glance;
  glancing?: boolean;
}

/** In the race for the first link, a slow look-up holds up no other node. */
const LOOKUP_PATIENCE_MS = 60_000;

interface GreetOptions {
  putOff?: () => void;
  signal?: AbortSignal;
  payment?: Hex;
  spare?: boolean;
  lookupPatienceMs?: number;
}

/** What a node has said of itself, before any of it is checked. */
interface Greeting extends Pick<Link, "node" | "connection" | "status" | "roundTripMs"> {
  genesis: Genesis;
  asked: ReturnType<typeof readDeviceClocks>;
}

/** Returns the latest epoch that an answer speaks of: that of a status, a proof or an anchor. */
export function epochNeededFor(answer: unknown): number {
  const { epoch, proof, anchor } = (answer ?? {}) as { epoch?: number; proof?: Anchor; anchor?: Anchor };
  const { headers, certificate } = proof ?? anchor ?? {};
  // A certificate without votes refers to a restart that followed.
  return epoch ?? epochOf(headers?.at(-1)?.term ?? 0) + (certificate?.votes?.length === 0 ? 1 : 0);
}

/** Reports whether a node that has answered so is on a branch which the operators have ended, by what the client has verified. */
export function isLeftBehind({ network, epoch = 0 }: Link, seq: number, stale = false): boolean {
  // One that is stale and short of the base may only be behind.
  return network.committees.some((later) => later.restart && later.epoch > epoch && (seq > later.base.seq || !stale));
}

/** The nodes that a client knows, and its connections to them. */
export class Nodes {
  readonly queue = new PayQueue();
  logins = new Logins();
  /** One of the nodes keeps accounts private. */
  limited = false;
  readonly declines = new RecentDeclines();
  readonly drawn = new DrawnAttempts();
  /** Which node to use. It starts afresh when the first node answers. */
  advisor: Advisor;
  closed = false;
  /** The nodes may be on any side of a fork, so the epochs of one must not be held against another. */
  ofParent = false;
  /** Every status from a current node sets it. */
  readonly clock = new ChainClock();
  /** The nearest lane and the two proposers, by the latest status that set the clock. */
  liveLanes = [0];
  /** That status, for a card's stamp. */
  latest: Pick<Status, "locked" | "slot"> | undefined;
  /** A lane has refused a stamp, so a node's word will no longer do for one. */
  stampsDoubted = false;
  readonly sales = new OpenSales();
  readonly watches: readonly Watch[];

  readonly #token: string | undefined;
  #network: Network | undefined;
  #outdated: OutdatedError | undefined;
  #askingSuccessor: Promise<unknown> | undefined;
  readonly #shared = new Map<number, Promise<Link>>();
  /** The latest of those that has been made, for each node. */
  readonly #linked = new Map<number, Link>();
  readonly #connections = new Set<Connection>();
  /** As in `Config`. */
  waivers: readonly Hex[] = [];

  constructor(
    readonly urls: readonly string[],
    readonly patienceMs: number,
    private chainId: Hex | undefined,
    token?: string,
    /** It goes to each node in the race for the first link. */
    readonly ahead?: Ahead,
  ) {
    this.#token = token;
    this.advisor = new Advisor(urls.length, 0);
    this.watches = urls.map((_, node) => new Watch(this, node));
  }

  get count(): number {
    return this.urls.length;
  }

  get hasOneNode(): boolean {
    return new Set(this.urls.map(redact)).size === 1;
  }

  /**
   * Returns a link to the first node that answers, which settles the chain if it was not pinned.
   * The nodes race, and each has a head start over the next, unless it says to try later.
   */
  async first(): Promise<Link> {
    const [failures, race] = [[] as unknown[], new AbortController()];
    const greetings = new Map<number, Promise<Greeting>>();
    const fail = (node: number, failure: unknown) => void (failures[node] = failure);
    for (let next = 0; next < this.count || greetings.size > 0; next++) {
      let timer: ReturnType<typeof setTimeout> | undefined;
      const headStart = new Promise<void>((over) => {
        if (next >= this.count) return;
        timer = setTimeout(over, HEAD_START_MS);
        greetings.set(next, this.#greetPatiently(next, over, race.signal));
      });
      const endings = [...greetings].map(([node, greeting]) => Promise.allSettled([greeting]).then(() => node));
      const node = await Promise.race([headStart, ...endings]);
      clearTimeout(timer);
      if (node === undefined) continue;
      const link = await greetings
        .get(node)!
        .then((greeting) => this.#finish(greeting))
        .catch((failure) => fail(node, failure));
      greetings.delete(node);
      if (!link) continue;
      race.abort();
      this.#beginWith(link, failures);
      return link;
    }
    throw (
      failures.find((failure) =>
        [WrongChainError, EndedError, OutdatedError].some((kind) => failure instanceof kind),
      ) ?? new ConnectionError(`no node is in reach:\n${failures.join("\n")}`, { cause: new AggregateError(failures) })
    );
  }

  /** Returns the shared link to a node, and makes it if need be. While only `spare` work has used it, it gives way to its token's others. */
  async link(node: number, spare = false): Promise<Link> {
    const existing = this.#shared.get(node);
    const link = await (existing ?? this.#share(node, spare));
    if (!spare) link.connection.keep(this.patienceMs);
    if (!existing || !link.connection.failure) return link;
    // Another operation may have replaced it while this one waited.
    return this.#shared.get(node) === existing ? this.#share(node, spare) : this.link(node, spare);
  }

  /** Makes the shared link to a node spare, unless it has been needed. So a program that only follows holds one place. */
  offerPlace(node: number): void {
    this.#linked.get(node)?.connection.tellPlace(this.patienceMs);
  }

  #beginWith(link: Link, failures: unknown[]): void {
    for (const loser of this.#connections) if (loser !== link.connection) loser.close();
    this.chainId = link.network.chainId;
    this.advisor = new Advisor(this.count, link.roundTripMs);
    for (let node = 0; node < this.count; node++) {
      if (failures[node]) this.advisor.suspect(node, performance.now());
      else if (node < link.node) this.advisor.unanswered(node, performance.now());
    }
    this.#shared.set(link.node, Promise.resolve(link));
    this.#keep(link);
  }

  #share(node: number, spare: boolean): Promise<Link> {
    const dialing = this.dial(node, spare);
    this.#shared.set(node, dialing);
    dialing.then(
      (link) => this.#keep(link),
      () => {
        this.#shared.delete(node);
        this.advisor.suspect(node, performance.now()); // Here, because every caller may have given up before the dial did.
      },
    );
    return dialing;
  }

  #keep(link: Link): void {
    this.#linked.set(link.node, link);
    this.limited ||= link.status.limited === true;
    this.watches[link.node]!.roundTripMs = link.roundTripMs;
    this.heard(link, link.status);
  }

  /** Notes that a node has told its status. */
  heard(link: Link, { lane, as_of }: Status): void {
    link.lane = lane;
    this.watches[link.node]!.heard(as_of.seq);
    if (!as_of.stale) this.advisor.answered(link.node);
    this.advisor.noteSlowness(link.node, as_of, performance.now());
  }

  /** Returns the link to the nearest read node, if that is nearer than the node. */
  readerBefore(node: number): Link | undefined {
    const nearer = this.urls.slice(0, node).map((_, other) => this.#linked.get(other));
    return nearer.find((link) => link?.status.role === "reader" && !link.connection.failure);
  }

  isLinked(node: number): boolean {
    const link = this.#linked.get(node);
    return !!link && !link.connection.failure;
  }

  /** Asks for a node's status in the background, unless it is being asked, or has told it since a time. */
  glanceAt(link: Link, since: number): void {
    if (link.glancing || (link.glance && link.glance.at >= since)) return;
    const asked = performance.now();
    link.glancing = true;
    link.connection
      .call<Status>("kestrel_status", {}, this.patienceMs)
      .then((status) => {
        this.heard(link, status);
        link.glance = { asOf: status.as_of, at: performance.now(), roundTripMs: performance.now() - asked };
      })
      .catch(() => {}) // That shows in the lack of a glance.
      .finally(() => (link.glancing = false));
  }

  /** Asks in the background whether the nearer nodes that did not answer are back. */
  recall(): void {
    for (const node of this.advisor.recall(performance.now())) {
      this.statusOf(node, true).catch(() => {}); // It stays unanswered.
    }
  }

  /** Makes a link for the caller alone. */
  async dial(node: number, spare = false): Promise<Link> {
    return this.#finish(await this.#greet(node, { spare }));
  }

  /** Repeats `#greet` for as long as the node, or a proxy before it, says to try later. */
  async #greetPatiently(node: number, putOff: () => void, signal: AbortSignal): Promise<Greeting> {
    for (let refusals = 0, silent = false, giveUp = performance.now() + CONNECT_PATIENCE_MS; ; refusals++) {
      try {
        return await this.#greet(node, {
          putOff,
          signal,
          payment: this.ahead?.payment,
          lookupPatienceMs: LOOKUP_PATIENCE_MS,
        });
      } catch (failure) {
        silent =
          !silent &&
          (failure instanceof Silence || failure instanceof HangUp) &&
          !signal.aborted &&
          performance.now() < giveUp;
        if (silent) continue; // A balancer may choose better, and a crowded node drops new connections.
        // A program that has just restarted may find its token's places still taken.
        if (!(failure instanceof RpcError && (failure.retry === "later" || failure.reason === "too_many_connections")))
          throw failure;
        putOff();
        const pause = spread(Math.max(doubled(hintOf(failure), refusals), hintOf(failure)));
        if (performance.now() + pause >= giveUp) throw failure;
        await sleep(pause, signal);
      }
    }
  }

  /** Connects to a node, and asks what it serves. That changes nothing in the client. It calls `putOff` before it waits out a rate. */
  async #greet(node: number, { putOff, signal, payment, spare, lookupPatienceMs }: GreetOptions): Promise<Greeting> {
    if (this.closed) throw new ClosedError();
    for (const old of this.#connections) if (old.failure) this.#connections.delete(old);
    const connection = new Connection(this.urls[node]!, this.#token, true, payment, spare);
    connection.onSilence = () => this.advisor.unanswered(node, performance.now());
    this.#connections.add(connection);
    const noteLimit = (failure: unknown) => {
      if (failure instanceof RpcError && failure.reason === "rate_limited") putOff?.();
      throw failure;
    };
    const askStatus = async () => {
      const [asked, began] = [readDeviceClocks(), performance.now()];
      const status = await connection.call<Status>("kestrel_status", {}, this.patienceMs);
      return { asked, status, roundTripMs: performance.now() - began };
    };
    try {
      const openingMs = await connection.opened(this.patienceMs, lookupPatienceMs);
      // TCP, perhaps TLS, and the upgrade took a round trip each. The status may take none.
      const handshakeMs = openingMs / (/^(https|wss):/.test(connection.url) ? 3 : 2);
      const [{ genesis }, told] = await Promise.all([
        waitOutRate(() => this.#askGenesis(connection).catch(noteLimit), signal),
        waitOutRate(() => askStatus().catch(noteLimit), signal),
      ]);
      return { node, connection, genesis, ...told, roundTripMs: Math.max(told.roundTripMs, handshakeMs) };
    } catch (failure) {
      connection.close();
      throw failure;
    }
  }

  /** Checks that a node which has been greeted serves our chain, and learns what it knows of that. */
  async #finish({ node, connection, genesis, asked, status, roundTripMs }: Greeting): Promise<Link> {
    try {
      const network = this.#admit(new Network(genesis), connection.url);
      const link = { node, connection, network, status, lane: status.lane, laneDue: 0, roundTripMs };
      await this.reachEpochOf(link, status);
      await this.#takeTime(link, status, asked);
      return link;
    } catch (failure) {
      connection.close();
      throw failure;
    }
  }

  #askGenesis(connection: Connection): Promise<{ genesis: Genesis }> {
    const ask = (params: object) => connection.call<{ genesis: Genesis }>("kestrel_network", params, this.patienceMs);
    return ask({}).catch((failure) => {
      if (!(failure instanceof RpcError && failure.reason === "successor_chain")) throw failure;
      return waitOutRate(() => ask({ successor: true }));
    });
  }

  /** Returns the client's network, or throws if a node serves another. If none is pinned, that cannot be a successor. */
  #admit(served: Network, url: string): Network {
    const chains = lineage(served);
    const wanted = this.chainId ? chains.find(({ chainId }) => chainId === this.chainId) : (chains[1] ?? served);
    if (!wanted) throw new WrongChainError(`${url} serves chain ${served.chainId}, not ${this.chainId}`);
    const network = this.#network?.chainId === wanted.chainId ? this.#network : wanted;
    network.takeVersionOf(wanted);
    if (chains[1]) takeSuccessor(wanted === served ? chains[1] : network, served);
    this.#network = network;
    if (wanted !== served) throw endOf(network);
    return network;
  }

  /** Verifies a node's claim that the chain has ended, unless the client knows all that it says. */
  async hearEnd(
    { connection, network }: Link,
    { ended, successor }: Pick<Status, "ended" | "successor">,
  ): Promise<void> {
    if (!ended || (network.end && (network.successor || !successor))) return;
    const question = { after: MAX_EPOCH, protocol: LATEST_PROTOCOL };
    const answer = await waitOutRate(() =>
      connection.call<{ end: EndProof; successor?: Genesis }>("kestrel_epochs", question, this.patienceMs),
    );
    if (answer.successor) return takeSuccessor(network, new Network(answer.successor));
    verifyEnd(network, answer.end);
    network.end ??= answer.end;
  }

  /** Why the client cannot go on with its chain, if it cannot. */
  get stop(): KestrelError | undefined {
    return (this.#network && endOf(this.#network)) ?? this.#outdated;
  }

  /** Throws `stop`. While an end has no successor, it first asks all nodes for one. */
  async throwIfStopped(): Promise<void> {
    if (this.#network?.end && !this.#network.successor) {
      const askAll = () => Promise.allSettled(this.urls.map(async (_, node) => this.askTime(await this.link(node))));
      await (this.#askingSuccessor ??= settlesWithin(askAll(), this.patienceMs / 3).finally(
        () => (this.#askingSuccessor = undefined),
      ));
    }
    if (this.stop) throw this.stop;
  }

  /** Verifies the node's proofs of the epochs and the end that its answer speaks of, unless they are known. */
  async reachEpochOf(link: Link, answer: unknown): Promise<void> {
    const needed = this.ofParent ? 0 : epochNeededFor(answer);
    link.epoch = Math.max(link.epoch ?? 0, needed);
    // An answer that is already on its way may be too old for this epoch, so it can take two.
    for (let tries = 0; tries < 2 && needed > link.network.committee.epoch; tries++) {
      await (link.askingEpochs ??= this.#askEpochs(link).finally(() => (link.askingEpochs = undefined)));
    }
    await this.hearEnd(link, answer ?? {});
  }

  async #askEpochs(link: Link): Promise<void> {
    const { connection, network } = link;
    const after = network.committee.epoch;
    type Answer = { proofs: EpochProof[]; beginning?: Certificate };
    const ask = () => connection.call<Answer>("kestrel_epochs", { after, protocol: LATEST_PROTOCOL }, this.patienceMs);
    const { proofs, beginning } = await waitOutRate(ask);
    if (proofs.some((proof) => isOrdinaryRestartAfter(proof, after))) await this.#gatherLocks(link);
    const check = (next: Network) => checkBegun(next, beginning);
    try {
      followEpochs(network, proofs, check);
    } catch (failure) {
      if (failure instanceof OutdatedError) this.#outdated = failure;
      throw failure;
    }
    reviewEnd(network);
  }

  /**
   * Verifies the latest locks of the other nodes that the client is connected to. Any of them may disprove an ordinary restart.
   * It learns no epochs from them, since they may be waiting for this node in the same way.
   */
  async #gatherLocks(except: Link): Promise<void> {
    const others = [...this.#linked.values()].filter(({ connection }) => connection.url !== except.connection.url);
    const asking = others.map(async ({ connection, network }) => {
      const takeLock = async () => {
        const { anchor } = await connection.call<Block>("kestrel_block", {}, this.patienceMs);
        if (anchor) verifyAnchor(network, anchor);
      };
      const ask = async () => {
        const taking = takeLock();
        if (await settlesWithin(taking, this.patienceMs / 3)) await taking;
      };
      await waitOutRate(ask, undefined, (this.patienceMs * 4) / 3);
    });
    await Promise.allSettled(asking);
  }

  /** It is known once a node has answered. */
  get network(): Network | undefined {
    return this.#network;
  }

  /** The epoch of the latest restart that the client knows of, if any. */
  get lastRestart(): number | undefined {
    return this.#network?.lastRestart?.epoch;
  }

  /** Sets the clock by one node, and takes its lane and its epoch. It returns false if that node is not current. */
  async askTime(link: Link): Promise<boolean> {
    return (await this.#askStatus(link)).current;
  }

  /** Returns a node's status. That is stale if the node is on a branch which has ended. */
  async statusOf(node: number, spare = false): Promise<Status> {
    const link = await this.link(node, spare);
    const { status } = await this.#askStatus(link);
    status.as_of.stale ||= isLeftBehind(link, status.as_of.seq);
    return status;
  }

  async #askStatus(link: Link): Promise<{ status: Status; current: boolean }> {
    const asked = readDeviceClocks();
    const status = await link.connection.call<Status>("kestrel_status", {}, this.patienceMs);
    this.heard(link, status);
    await this.reachEpochOf(link, status);
    return { status, current: await this.#takeTime(link, status, asked) };
  }

  /**
   * Sets the clock by a status, or returns false. A stale node's time is old, and a chain has none before its first block.
   * A time that is too late would stretch all that the client signs, so the node must prove one that is later than expected.
   */
  async #takeTime({ connection, network }: Link, status: Status, asked: Instant): Promise<boolean> {
    const { slot, as_of } = status;
    if (as_of.stale || !Number.isSafeInteger(slot) || slot <= 0) return false;
    const told = (slot + 0.5) * SLOT_MS;
    if (!this.clock.expects(told)) {
      const reached = await waitOutRate(() => connection.call<Block>("kestrel_block", {}, this.patienceMs))
        .then(({ anchor }) => verifyAnchor(network, anchor ?? { headers: [] }))
        .then(
          ({ header, level }) => (level === "final" ? header.slot * SLOT_MS : 0),
          () => 0,
        );
      if (told - reached > TIME_TOLERANCE_MS) return false;
      this.clock.prove(reached);
    }
    this.clock.set(told, asked);
    this.latest = status;
    this.liveLanes = [status.lane, status.proposer, status.next_proposer];
    return true;
  }

  /**
   * Is for a caller that refuses something in an early version. Any genesis passes for one of version 1,
   * with the same id, if its version is left out. So this gives the other nodes a moment to name that.
   */
  async checkProtocol(): Promise<void> {
    if (this.#network?.genesis.protocol || this.#network?.committee.epoch) return;
    await settlesWithin(Promise.allSettled(this.urls.map((_, node) => this.link(node))), this.patienceMs);
  }

  /** Asks a node in the background which lane it offers now, and so also learns of new validators. */
  doubtLane(link: Link): void {
    if (performance.now() < link.laneDue) return;
    link.laneDue = performance.now() + LANE_INTERVAL_MS;
    this.askTime(link).catch(() => {}); // The next failure asks again.
  }

  close(): void {
    this.closed = true;
    for (const connection of this.#connections) connection.close(new ClosedError());
  }
}
