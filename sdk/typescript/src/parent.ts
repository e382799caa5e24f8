// Reading an ended chain. client/parent.go is its twin.

import type {
  Block,
  ChainEvent,
  EpochProof,
  Header,
  Hex,
  Payment,
  PaymentRequest,
  ProvenReceipt,
  Purchase,
  SubscribeParams,
} from "./api.js";
import { END_MARGIN } from "./absence.js";
import { bytes32, toHex } from "./bytes.js";
import {
  ConnectionError,
  DeclinedError,
  ExpiredError,
  KestrelError,
  LostError,
  MalformedError,
  ProofError,
  RequestExpiredError,
  RpcError,
  SupersededError,
  UndecidedError,
  UnprovenError,
} from "./errors.js";
import { type Absentee, isProvable, proveAbsence } from "./expiry.js";
import { takeSuccessor } from "./ending.js";
import { followEpochs } from "./epochs.js";
import { waitOutRate } from "./follow-up.js";
import { parseAddress } from "./money.js";
import { LATEST_PROTOCOL, MAX_EPOCH, type Network, epochOf, verifyAnchor } from "./network.js";
import type { Link, Nodes } from "./nodes.js";
import { OPTIONS, type Options, SUBSCRIPTION, checkMembers } from "./options.js";
import { climb } from "./merkle.js";
import { LONGEST_LIFETIME_MS, SLOT_MS, lastSlot, purchaseId } from "./purchase.js";
import { checkReceipt } from "./pursuit.js";
import { Quorum } from "./quorum.js";
import { paysRequest, termsOf } from "./request.js";
import { BRIEFLY_MS, Tour } from "./tour.js";
import { isTransferId } from "./transfer.js";
import { abortable, sleep } from "./wait.js";

const LIFETIME_SLOTS = LONGEST_LIFETIME_MS / SLOT_MS;
/** After an end, every shop asks about its open orders at once. So a busy node is asked again, after the others. */
const [BUSY_PAUSE_MS, BUSY_PATIENCE_MS] = [250, 15_000];

/**
 * Reads an ended chain as far as its successor has kept it, at the nodes of `parentUrls`. All that it returns is final.
 * If none of them answers, the error is an RpcError with the reason "pruned": an index may still know.
 */
export class Parent {
  readonly chainId: Hex;
  /** The last partial block that is kept. */
  readonly base: Header;
  readonly #successor: Network;
  readonly #nodes: Nodes;
  /** The epochs that each node has proven. */
  readonly #sides = new WeakMap<Link, Network>();
  readonly #announcing = new WeakMap<Link, Promise<unknown>>();

  constructor(successor: Network, nodes: Nodes) {
    ({ chain_id: this.chainId, base: this.base } = successor.genesis.parent!);
    this.#successor = successor;
    this.#nodes = nodes;
    nodes.ofParent = true;
  }

  /** Returns what `verifyReceipt` needs for the ended chain. The losing side of a fork has true proofs too: see `keeps`. */
  async network(options: Options = {}): Promise<Network> {
    return this.#eachNode(options, async (link, tour) => {
      const side = await this.#sideOf(link, tour);
      if (this.base.seq > 0) verifyAnchor(side, { headers: [this.base] });
      return side;
    });
  }

  /**
   * Returns one node's epochs, up to that of the base or of an answer's certificate.
   * Each side of a fork may have begun its own, and a node may have heard of the other side's later ones.
   */
  async #sideOf(link: Link, tour: Tour, answer?: Payment): Promise<Network> {
    const until = Math.max(epochOf(this.base.term), epochOf(answer?.proof?.certificate?.term ?? 0));
    const side = this.#sides.get(link) ?? link.network.until(0);
    if (side.committee.epoch < until) {
      const question = { after: side.committee.epoch, protocol: LATEST_PROTOCOL };
      const { proofs } = await tour.followUp<{ proofs: EpochProof[] }>(link, "kestrel_epochs", question, BRIEFLY_MS);
      followEpochs(side, proofs);
      this.#sides.set(link, side);
    }
    return Object.assign(side.until(until), { end: link.network.end, successor: this.#successor });
  }

  /**
   * Returns the proven receipt of one of the ended chain's purchases, or throws a LostError, a DeclinedError or an
   * UndecidedError. That it is lost is proven, unless the chain ended before version 5 of the protocol: see UnprovenError.
   */
  async receipt(id: Hex, options: Options = {}): Promise<ProvenReceipt> {
    checkMembers(options, OPTIONS);
    if (!isTransferId(id) && lastSlot(id) - LIFETIME_SLOTS > this.base.slot) throw new LostError(id);
    const question = { id, ignore_parents: true };
    const receipt = await this.#lookUp(
      { id },
      "kestrel_payment",
      question,
      (answer) => answer.id === id,
      options,
    ).catch((cause) => {
      throw new UndecidedError(id, cause);
    });
    if (!receipt) throw new LostError(id);
    if (receipt.outcome === "declined") throw new DeclinedError(receipt);
    return receipt;
  }

  /** Asks until a node proves a kept receipt, or the loss, which gives nothing. It ignores answers that do not fit. */
  #lookUp(
    sought: Absentee,
    method: string,
    question: object,
    fits: (answer: Payment) => boolean,
    options: Options,
  ): Promise<ProvenReceipt | void> {
    const { closed, base } = this.#successor.genesis.parent!;
    const provable = isProvable(
      sought,
      (expiry) => expiry >= (closed?.from || Infinity),
      Math.floor(base.slot / 2) + END_MARGIN,
    );
    const denials = new Quorum(this.#nodes.urls);
    let [denied, doubtful] = [false, false];
    return this.#eachNode(options, async (link, tour) => {
      const params = { ...question, proof: true, after_end: true };
      const answer = await tour.followUp<Payment>(link, method, params, BRIEFLY_MS);
      if (!fits(answer)) throw new ProofError("its answer is for another payment");
      if (answer.state === "expired") {
        if (provable) return void (await proveAbsence(tour, link, sought, link.network));
        if (doubtful) throw new KestrelError("another node has a receipt");
        denied = true;
        return denials.hear(link.node, "is lost");
      }
      const shown = checkReceipt(await this.#sideOf(link, tour, answer), answer.id, answer);
      const kept = await this.keeps(shown.proof.headers[0]!, options).catch(() => void (doubtful = true));
      if (!kept) throw new ProofError("its receipt is not shown to be kept");
      return { ...shown, level: "final", chain_id: this.chainId } satisfies ProvenReceipt;
    }).catch((error) => {
      throw denied && !doubtful && !options.signal?.aborted ? new UnprovenError("is lost") : error;
    });
  }

  /** Reports whether a partial block of the ended chain is the base or leads to it. Either answer is proven. */
  async keeps({ seq, hash }: { seq: number; hash: Hex }, options: Options = {}): Promise<boolean> {
    checkMembers(options, OPTIONS);
    if (seq >= this.base.seq) return hash === this.base.hash;
    return (await this.pathOf(seq, options)).hash === hash;
  }

  /** Returns the kept partial block with a seq before the base's, and its verified path to that. */
  pathOf(seq: number, options: Options): Promise<{ hash: Hex; path: Hex[] }> {
    const question = { after: MAX_EPOCH, protocol: LATEST_PROTOCOL, kept: seq, kept_in: this.base.seq };
    return this.#eachNode(options, async (link, tour) => {
      const { kept } = await tour.followUp<{ kept?: { hash: Hex; path: Hex[] } }>(
        link,
        "kestrel_epochs",
        question,
        BRIEFLY_MS,
      );
      if (!kept || climb(bytes32(kept.hash), seq, this.base.seq, kept.path ?? []) !== this.base.ancestors) {
        throw new ProofError(`it has no path from partial block ${seq} to the base`);
      }
      return { hash: kept.hash, path: kept.path ?? [] };
    });
  }

  /**
   * Yields the events of the type "partial" from `from_seq` up to the base, and ends there. With it a subscriber reads
   * what it has missed, before it follows the successor from seq 1. Like all events, they are a node's word.
   */
  async *follow(params: SubscribeParams, options: Options = {}): AsyncGenerator<ChainEvent, void> {
    const { signal } = checkMembers(options, OPTIONS);
    let { from_seq = 0 } = checkMembers(params, SUBSCRIPTION);
    if (!from_seq || params.cursor)
      throw new MalformedError("following an ended chain takes a from_seq, and no cursor");
    const filter = { ...params, accounts: params.accounts?.map(parseAddress), quiet: false, after_end: true };
    while (from_seq <= this.base.seq) {
      // A node counts as serving once it has given the first event. If it fails later, all are tried again from there.
      const { link, first } = await this.#eachNode(options, async (_, tour) => {
        const link = await this.#nodes.dial(tour.node);
        try {
          await tour.followUp(link, "kestrel_subscribe", { ...filter, from_seq });
          return { link, first: await this.#nextPartial(link, from_seq, signal) };
        } catch (failure) {
          link.connection.close();
          throw failure;
        }
      });
      try {
        for (let event: ChainEvent | void = first; event;) {
          yield event;
          if (++from_seq > this.base.seq) return;
          event = await this.#nextPartial(link, from_seq, signal).catch(() => {});
        }
      } finally {
        link.connection.close();
      }
    }
  }

  async #nextPartial({ connection }: Link, seq: number, signal: AbortSignal | undefined): Promise<ChainEvent> {
    for (;;) {
      const event = await abortable(connection.nextEvent(BRIEFLY_MS + this.#nodes.patienceMs), signal);
      const { type, position } = event;
      if (type === "locked" || type === "final" || type === "heartbeat") continue;
      if (type !== "partial" || position.seq !== seq || (seq === this.base.seq && position.hash !== this.base.hash)) {
        throw new ConnectionError(`it does not give partial block ${seq}`);
      }
      return { ...event, type };
    }
  }

  /** Is `receipt` for a payer, who knows the terms. @internal */
  async receiptOf(purchase: Purchase, options: Options): Promise<ProvenReceipt> {
    const receipt = await this.receipt(purchaseId(purchase), options);
    if (receipt.amount !== purchase.amount || receipt.reference !== purchase.reference)
      throw new SupersededError(receipt);
    return receipt;
  }

  /** Returns the first payment of a request that is kept. @internal */
  async paymentOf(request: PaymentRequest, options: Options): Promise<ProvenReceipt> {
    const last = (request.since || request.expiry) * (1000 / SLOT_MS) - 1;
    if (last - LIFETIME_SLOTS <= this.base.slot) {
      const question = { request: termsOf(request), timeout_ms: BRIEFLY_MS };
      const fits = ({ receipt }: Payment) => !receipt || paysRequest(receipt, request);
      const receipt = await this.#lookUp({ request }, "kestrel_request", question, fits, options);
      if (receipt) return receipt;
    }
    throw new RequestExpiredError(true);
  }

  /** Returns the kept receipt of the act that used a version. @internal */
  act(subject: string, version: number, options: Options): Promise<ProvenReceipt> {
    return this.#eachNode(options, async (link, tour) => {
      const answer = await tour.followUp<Payment>(link, "kestrel_act", { subject, version }, BRIEFLY_MS);
      const shown = checkReceipt(await this.#sideOf(link, tour, answer), answer.id, answer);
      if (!(await this.keeps(shown.proof.headers[0]!, options))) throw new ProofError("its receipt is not kept");
      return { ...shown, level: "final", chain_id: this.chainId };
    });
  }

  /** @internal */
  close(): void {
    this.#nodes.close();
  }

  /** Runs a query at one node after another until it succeeds. */
  async #eachNode<T>(options: Options, query: (link: Link, tour: Tour) => Promise<T>): Promise<T> {
    const tour = new Tour(this.#nodes, checkMembers(options, OPTIONS).signal);
    const failures = [
      `that is a matter of the ended chain ${this.chainId}, and none of its nodes (parentUrls) has answered`,
    ];
    const queue = [...Array(this.#nodes.count).keys()];
    const giveUp = performance.now() + BUSY_PATIENCE_MS;
    for (const [turn, node] of queue.entries()) {
      if (turn >= this.#nodes.count) await sleep(BUSY_PAUSE_MS, tour.signal);
      tour.node = node;
      try {
        const link = await tour.link();
        if (link.network.successor?.chainId !== this.#successor.chainId) takeSuccessor(link.network, this.#successor);
        await this.#introduce(link, tour.signal);
        return await query(link, tour);
      } catch (failure) {
        tour.signal?.throwIfAborted();
        const busy = failure instanceof RpcError && ["overloaded", "rate_limited"].includes(failure.reason);
        if (busy && performance.now() < giveUp) queue.push(node);
        else failures.push(`${failure}`);
      }
    }
    throw new RpcError({ code: 0, message: failures.join("\n"), data: { reason: "pruned", retry: "elsewhere" } });
  }

  /** Gives the successor's genesis to a node that did not know it, and so could not tell what is kept. */
  async #introduce(link: Link, signal: AbortSignal | undefined): Promise<void> {
    if (link.status.successor === this.#successor.chainId) return;
    if (!this.#announcing.has(link)) {
      const genesis = toHex(new TextEncoder().encode(JSON.stringify(this.#successor.genesis)));
      const announce = () => link.connection.call("kestrel_end", { genesis }, BRIEFLY_MS + this.#nodes.patienceMs);
      const announced = waitOutRate(announce).finally(() => this.#announcing.delete(link));
      announced.catch(() => {}); // Every caller may have left.
      this.#announcing.set(link, announced);
    }
    await abortable(this.#announcing.get(link)!, signal);
    link.status.successor = this.#successor.chainId;
  }
}

/** Returns the receipt that any of them has kept, or nothing. An id does not say which chain it is of. */
async function findKept(parents: readonly Parent[], id: Hex, options: Options): Promise<ProvenReceipt | undefined> {
  for (const parent of parents) {
    try {
      return await parent.receipt(id, options);
    } catch (error) {
      if (!(error instanceof LostError)) throw error;
    }
  }
  return undefined;
}

/** Is `Client.wait` in a successor, given how to wait in the successor alone. */
export async function waitInLineage(
  parents: readonly Parent[],
  tour: Tour,
  id: Hex,
  wait: () => Promise<ProvenReceipt>,
): Promise<ProvenReceipt> {
  const { signal, nodes } = tour;
  // A successor would keep it pending until its expiry, which a transfer does not have.
  const glance = findKept(parents, id, { signal: AbortSignal.timeout(nodes.patienceMs) });
  const found = await abortable(glance, signal).catch((error) => {
    if (error instanceof DeclinedError) throw error;
  });
  if (found) return found;
  try {
    return await wait();
  } catch (error) {
    const expired = error instanceof ExpiredError;
    if (!expired && !isPruned(error)) throw error;
    const kept = await findKept(parents, id, { signal });
    if (kept) return kept;
    const first = await tour
      .read(async (link) => {
        const { anchor } = await tour.call<Block>(link, "kestrel_block", { number: 1 }, BRIEFLY_MS);
        const { header, level } = verifyAnchor(link.network, anchor ?? { headers: [] });
        if (level !== "final" || header.block !== 1) throw new ProofError("that is not the first block");
        return header;
      })
      .catch(() => {});
    throw first && lastSlot(id) - (expired ? LIFETIME_SLOTS : 0) < first.slot ? new LostError(id) : error;
  }
}

/** Whether a purchase is undecided only because the nodes in reach lack its time. */
export function isPruned(error: unknown): boolean {
  return error instanceof UndecidedError && error.cause instanceof RpcError && error.cause.reason === "pruned";
}
