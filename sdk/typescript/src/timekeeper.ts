import { LAST_LOOK_MS } from "./connection.js";
import { ClosedError, NoTimeError } from "./errors.js";
import type { Nodes } from "./nodes.js";
import { abortable, settlesWithin, sleep } from "./wait.js";

/** How old a node's answer may be while the time is in use, and how old before an idle client asks again. */
const FRESH_MS = 2000;
const ROUTINE_MS = 10_000;
/** How often the background looks at the device's clocks, and how long it waits after finding no current node. */
const LOOK_MS = 250;
const RETRY_MS = 1000;

/** Keeps the nodes' ChainClock set. `Client.prepare` cannot wait for a node, so this also asks in the background. */
export class Timekeeper {
  #asking: Promise<boolean> | undefined;
  #askedAt = 0;
  #timer: ReturnType<typeof setTimeout> | undefined;

  constructor(private readonly nodes: Nodes) {}

  /**
   * Gets the time if connecting has not set the clock, and then starts the background. A node is stale for a moment after
   * a pause or a failover, so it keeps asking for a while. If the chain has halted, the client starts without the time.
   */
  async start(): Promise<void> {
    let patient = true;
    const giveUp = setTimeout(() => (patient = false), 2 * this.nodes.patienceMs);
    while (this.nodes.clock.now() === undefined && !this.nodes.stop && !(await this.#refresh()) && patient)
      await sleep(LOOK_MS, undefined);
    clearTimeout(giveUp);
    this.#schedule(LOOK_MS);
  }

  async #look(): Promise<void> {
    const settled = this.nodes.clock.isFresh(ROUTINE_MS) || (await this.#refresh());
    if (!this.nodes.closed) this.#schedule(settled ? LOOK_MS : RETRY_MS);
  }

  #schedule(afterMs: number): void {
    this.#timer = setTimeout(() => void this.#look(), afterMs);
    this.#timer.unref?.(); // In Node, this alone must not keep the process alive.
  }

  stop(): void {
    clearTimeout(this.#timer);
  }

  /** See `Client.time`. */
  async time(signal: AbortSignal | undefined): Promise<number> {
    try {
      for (; !this.nodes.closed; await sleep(LOOK_MS, signal)) {
        // Twice, because the first answer may be to a question from before the device slept.
        for (let tries = 0; tries < 2 && !this.nodes.clock.isFresh(FRESH_MS); tries++) {
          if (!(await abortable(this.#refreshPromptly(), signal))) break;
        }
        if (this.nodes.clock.now() !== undefined || this.nodes.stop) break;
      }
    } catch (failure) {
      if (!signal?.aborted) throw failure;
    }
    if (this.nodes.closed) throw new ClosedError();
    if (this.nodes.stop) await this.nodes.throwIfStopped();
    return this.#known();
  }

  /**
   * Returns the time at once, and asks again in the background if it is no longer fresh. A cold start can move the
   * chain's time, and a shop that only makes requests gets no refusal to tell it so.
   */
  now(): number {
    if (!this.nodes.closed && !this.nodes.clock.isFresh(FRESH_MS)) void this.#refresh();
    return this.#known();
  }

  #known(): number {
    if (this.nodes.stop) throw this.nodes.stop;
    const now = this.nodes.clock.now();
    if (now === undefined) throw new NoTimeError();
    return now;
  }

  /** While the clock can be counted on from, it waits only as long as an answer usually takes. The question goes on without it. */
  async #refreshPromptly(): Promise<boolean> {
    const [asking, { clock, advisor }] = [this.#refresh(), this.nodes];
    const leftMs = this.#askedAt + advisor.usualLimit("acceptance") - performance.now();
    return (!clock.isFresh(Infinity) || (await settlesWithin(asking, Math.max(leftMs, 0)))) && asking;
  }

  /** Callers that come while the nodes are being asked share the answer. */
  #refresh(): Promise<boolean> {
    return (this.#asking ??= this.#askEachNode().finally(() => (this.#asking = undefined)));
  }

  /**
   * Each node has a head start over the next. This is an idle client's first call, so the
   * payment or the wait that follows is spared a node that has fallen silent.
   */
  #askEachNode(): Promise<boolean> {
    const { nodes } = this;
    const first = nodes.advisor.best();
    this.#askedAt = performance.now();
    return new Promise((resolve) => {
      let [asked, failed] = [0, 0];
      const askNext = async (): Promise<void> => {
        if (asked === nodes.count) return;
        const node = (first + asked++) % nodes.count;
        const asking = nodes.link(node).then((link) => nodes.askTime(link));
        const overdue =
          !(await settlesWithin(asking, nodes.watches[node]!.headStartMs - LAST_LOOK_MS)) &&
          !(await settlesWithin(asking, LAST_LOOK_MS));
        if (overdue && asked < nodes.count) {
          nodes.advisor.unanswered(node, performance.now());
          void askNext();
        }
        if (await asking.catch(() => false)) {
          asked = nodes.count;
          resolve(true);
        } else if (++failed === nodes.count) resolve(false);
        else if (!overdue) void askNext();
      };
      void askNext();
    });
  }
}
