import type { Advisor } from "./advisor.js";
import type { Hex, Receipt, Status } from "./api.js";
import { RpcError } from "./errors.js";
import { SLOT_MS } from "./purchase.js";
import { settlesWithin } from "./wait.js";
import { WAKING_HEAD_START_MS, Watchdog } from "./watchdog.js";

/** How long a sale stays open after its receipt was shown, for the lock and finality. */
const UNTIL_FINAL_MS = 3 * SLOT_MS;

/** Ends a wait at a node because another is better. */
export class Moved extends Error {
  constructor(readonly node: number) {
    super("another node is better");
  }
}

/** What a watch needs of a client's nodes. */
interface Watched {
  count: number;
  advisor: Advisor;
  sales: OpenSales;
  watches: readonly Watch[];
  statusOf(node: number, spare: boolean): Promise<Status>;
}

/** Runs one node's Watchdog for all the waits at that node, while there are any. */
export class Watch {
  roundTripMs = 0;
  readonly #dog: Watchdog;
  readonly #waits = new Set<(moved: Moved) => void>();
  #timer: ReturnType<typeof setTimeout> | undefined;

  constructor(
    private readonly nodes: Watched,
    private readonly node: number,
  ) {
    this.#dog = new Watchdog(node, nodes.count);
  }

  /** How long the node may take over the time before another is asked. */
  get headStartMs(): number {
    return WAKING_HEAD_START_MS + this.roundTripMs;
  }

  /** Is `during`, but does not watch the node for as long as such a wait usually takes. */
  async after<T>(usualMs: number, waiting: Promise<T>): Promise<T> {
    return (await settlesWithin(waiting, usualMs)) ? waiting : this.during(waiting);
  }

  /** Settles as a wait at the node does, unless the node stands still while another is ahead. Then it throws Moved. */
  during<T>(waiting: Promise<T>): Promise<T> {
    return new Promise((resolve, reject) => {
      const leave = () => this.#waits.delete(fail) && this.#waits.size === 0 && clearTimeout(this.#timer);
      const fail = (failure: unknown) => (leave(), reject(failure));
      if (this.#waits.add(fail).size === 1) {
        this.#dog.resume();
        this.#look();
      }
      waiting.then((value) => (leave(), resolve(value)), fail);
    });
  }

  heard(seq: number): void {
    this.#dog.heard(seq, performance.now());
  }

  #look(): void {
    const now = performance.now();
    const { nodes, again } = this.#dog.ask(this.nodes.sales.anyOpen, this.roundTripMs, now);
    this.#timer = setTimeout(() => this.#look(), again - now);
    for (const node of nodes) {
      this.#ask(node).catch((failure) => {
        if (failure instanceof RpcError && failure.seq !== undefined) this.nodes.watches[node]!.heard(failure.seq);
      });
    }
  }

  async #ask(node: number): Promise<void> {
    const { as_of } = await this.nodes.statusOf(node, true);
    if (node === this.node || !this.#dog.prefers(as_of)) return;
    this.#dog.resume();
    this.nodes.advisor.unanswered(this.node, performance.now());
    for (const move of [...this.#waits]) move(new Moved(node));
  }
}

/** The requests that a client has made or is waiting for, and has not seen paid. */
export class OpenSales {
  /** By salt. Times that have passed are removed when it has grown to #sweepAt. */
  readonly #until = new Map<Hex, number>();
  #sweepAt = 0;

  open(salt: Hex, lifetimeMs: number): void {
    const now = performance.now();
    if (this.#until.size >= this.#sweepAt) {
      for (const [old, until] of this.#until) if (until <= now) this.close(old);
      this.#sweepAt = 2 * this.#until.size + 1;
    }
    this.#until.set(salt, now + lifetimeMs);
  }

  close(salt: Hex): void {
    this.#until.delete(salt);
  }

  get anyOpen(): boolean {
    for (const [salt, until] of this.#until) {
      if (performance.now() < until) return true;
      this.close(salt);
    }
    return false;
  }

  /** Winds up the sales that these receipts pay. */
  notePaid(receipts: readonly Receipt[] = []): void {
    for (const { outcome, salt } of receipts) {
      if (outcome === "paid" && this.#until.has(salt)) this.open(salt, UNTIL_FINAL_MS);
    }
  }
}
