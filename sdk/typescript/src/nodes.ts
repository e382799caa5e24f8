import { Advisor } from "./advisor.js";
import type { Anchor, Block, Certificate, EndProof, EpochProof, Genesis, Hex, Status } from "./api.js";
import { ChainClock, readDeviceClocks } from "./clock.js";
import { Connection } from "./connection.js";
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
import { LATEST_PROTOCOL, MAX_EPOCH, Network, checkBegun, epochOf, verifyAnchor } from "./network.js";
import { settlesWithin } from "./wait.js";

/** The least time between two questions to a node for its lane. */
const LANE_INTERVAL_MS = 500;

/** A connection to a node that serves our chain. */
export interface Link {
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
  /** Which node to use. It starts afresh when the first node answers. */
  advisor: Advisor;
  closed = false;
  /** Every status from a current node sets it. */
  readonly clock = new ChainClock();

  readonly #token: string | undefined;
  #network: Network | undefined;
  #outdated: OutdatedError | undefined;
  #askingSuccessor: Promise<unknown> | undefined;
  readonly #shared = new Map<number, Promise<Link>>();
  /** The latest of those that has been made, for each node. */
  readonly #linked = new Map<number, Link>();
  readonly #connections = new Set<Connection>();

  constructor(
    readonly urls: readonly string[],
    readonly patienceMs: number,
    private chainId: Hex | undefined,
    token?: string,
  ) {
    this.#token = token;
    this.advisor = new Advisor(urls.length, 0);
  }

  get count(): number {
    return this.urls.length;
  }

  /**
   * Returns a link to the first node that answers, which settles the chain if it was not pinned. A node that limits the rate is
   * put off until the others have failed. Its connection is kept meanwhile, since beginning afresh could overdraw a modest rate again.
   */
  async first(): Promise<Link> {
    const failures: unknown[] = [];
    const putOff: { node: number; resume: () => Promise<Link> }[] = [];
    const begin = (node: number) =>
      new Promise<Link | undefined>((resolve, reject) => {
        const wait = () =>
          new Promise<void>((goOn) => {
            putOff.push({ node, resume: () => (goOn(), dialing) });
            resolve(undefined);
          });
        const dialing = this.#share(node, node < this.count - 1 ? wait : undefined);
        dialing.then(resolve, reject);
      });
    for (let turn = 0; turn < this.count || putOff.length > 0; turn++) {
      const { node, resume } = turn < this.count ? { node: turn, resume: undefined } : putOff.shift()!;
      try {
        const link = await (resume?.() ?? begin(node));
        if (!link) continue;
        this.advisor = new Advisor(this.count, link.roundTripMs);
        for (let failed = 0; failed < node; failed++) this.advisor.suspect(failed, performance.now());
        this.chainId = link.network.chainId;
        for (const other of putOff) void other.resume(); // Only now, so that they cannot settle the chain.
        return link;
      } catch (failure) {
        failures.push(failure);
      }
    }
    throw (
      failures.find((failure) =>
        [WrongChainError, EndedError, OutdatedError].some((kind) => failure instanceof kind),
      ) ?? new ConnectionError(`no node is in reach:\n${failures.join("\n")}`, { cause: new AggregateError(failures) })
    );
  }

  /** Returns the shared link to a node, and makes it if need be. */
  async link(node: number): Promise<Link> {
    const existing = this.#shared.get(node);
    const link = await (existing ?? this.#share(node));
    if (!existing || !link.connection.failure) return link;
    // Another operation may have replaced it while this one waited.
    return this.#shared.get(node) === existing ? this.#share(node) : this.link(node);
  }

  #share(node: number, ifLimited?: () => Promise<void>): Promise<Link> {
    const dialing = this.dial(node, ifLimited);
    this.#shared.set(node, dialing);
    dialing.then(
      (link) => this.#linked.set(node, link),
      () => {
        this.#shared.delete(node);
        this.advisor.suspect(node, performance.now()); // Here, because every caller may have given up before the dial did.
      },
    );
    return dialing;
  }

  /** Makes a link for the caller alone. If the node limits the rate, it waits for `ifLimited` before it waits that out. */
  async dial(node: number, ifLimited?: () => Promise<void>): Promise<Link> {
    if (this.closed) throw new ClosedError();
    for (const old of this.#connections) if (old.failure) this.#connections.delete(old);
    const connection = new Connection(this.urls[node]!, this.#token);
    this.#connections.add(connection);
    try {
      await connection.opened(this.patienceMs);
      const askStatus = async () => {
        const [asked, began] = [readDeviceClocks(), performance.now()];
        return { asked, began, status: await connection.call<Status>("kestrel_status", {}, this.patienceMs) };
      };
      const askPatiently = () => waitOutRate(askStatus);
      const askLater = (failure: unknown) =>
        failure instanceof RpcError && failure.reason === "rate_limited" && !connection.failure
          ? ifLimited!().then(askPatiently)
          : Promise.reject(failure);
      const [{ genesis }, { asked, began, status }] = await Promise.all([
        this.#askGenesis(connection),
        ifLimited ? askStatus().catch(askLater) : askPatiently(),
      ]);
      const roundTripMs = performance.now() - began;
      const network = this.#admit(new Network(genesis), connection.url);
      this.clock.set(status, asked);
      const link = { connection, network, status, lane: status.lane, laneDue: 0, roundTripMs };
      await this.reachEpochOf(link, status);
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
    const needed = epochNeededFor(answer);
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
    const asked = readDeviceClocks();
    const status = await link.connection.call<Status>("kestrel_status", {}, this.patienceMs);
    const current = this.clock.set(status, asked);
    link.lane = status.lane;
    await this.reachEpochOf(link, status);
    return current;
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
