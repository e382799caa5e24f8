import type { Block } from "./api.js";
import { TIME_TOLERANCE_MS } from "./clock.js";
import { LAST_LOOK_MS } from "./connection.js";
import { ClosedError, NoTimeError, ProofError, StaleError } from "./errors.js";
import { firstFence } from "./fence.js";
import { verifyAnchor } from "./network.js";
import type { Nodes } from "./nodes.js";
import { SLOT_MS } from "./purchase.js";
import { Tour } from "./tour.js";
import { abortable, settlesWithin, sleep } from "./wait.js";

/** How old a node's answer may be while the time is in use, and how old before an idle client asks again. */
const FRESH_MS = 2000;
const ROUTINE_MS = 10_000;
/** How often the background looks at the device's clocks, and how long it waits after finding no current node. */
const LOOK_MS = 250;
const RETRY_MS = 1000;
/** How long ago the latest final block's slot began, at most, in a healthy chain. */
const USUAL_LEAD_MS = 1000;
/** How far the clock may be ahead of a final block before `provenTime` asks for a newer one. */
const MOST_LEAD_MS = 3000;

/** Keeps the nodes' ChainClock set. `Client.prepare` cannot wait for a node, so this also asks in the background. */
export class Timekeeper {
  #asking: Promise<boolean> | undefined;
  #askedAt = 0;
  #proving: Promise<boolean> | undefined;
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
    const settled = this.nodes.clock.isFresh(ROUTINE_MS) || (await this.#refresh(true));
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

  /**
   * Resolves once a final block is near the clock's time. The device's clock is no witness, since it may be fast.
   * While the chain seems to have no fences, that block must be a new one, whose header shows that it still has none.
   */
  async awaitProof(signal: AbortSignal | undefined): Promise<void> {
    for (; ; await this.time(signal)) {
      const shown = await abortable(this.beginProof(), signal);
      if (this.nodes.clock.leadMs() <= TIME_TOLERANCE_MS && (shown || this.#hasFences)) return;
      await sleep(SLOT_MS, signal);
    }
  }

  /** `time` for one who must not sign by too late a time. No node can put it more than USUAL_LEAD_MS ahead of the chain. */
  async provenTime(signal: AbortSignal | undefined): Promise<number> {
    await this.time(signal);
    if (this.nodes.clock.leadMs() > MOST_LEAD_MS) await this.awaitProof(signal);
    return this.#known() - Math.max(this.nodes.clock.leadMs() - USUAL_LEAD_MS, 0);
  }

  /** Lets the question of `awaitProof` go out beside another. It resolves to whether that succeeded. */
  beginProof(): Promise<boolean> {
    const end = (shown: boolean) => () => ((this.#proving = undefined), shown);
    return (this.#proving ??= this.#prove().then(end(true), end(false)));
  }

  get #hasFences(): boolean {
    return firstFence(this.nodes.network!) !== 0;
  }

  async #prove(): Promise<void> {
    const { clock } = this.nodes;
    if (clock.leadMs() <= USUAL_LEAD_MS && this.#hasFences) return;
    const tour = new Tour(this.nodes, undefined);
    await tour.read(async (link) => {
      const { anchor, as_of } = await tour.call<Block>(link, "kestrel_block", {});
      if (as_of.stale) throw new StaleError();
      const { header, level } = verifyAnchor(link.network, anchor ?? { headers: [] });
      const reached = header.slot * SLOT_MS;
      if (level !== "final" || clock.now()! - reached > TIME_TOLERANCE_MS)
        throw new ProofError("no final block is near the node's time");
      clock.prove(reached);
    });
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
  #refresh(spare = false): Promise<boolean> {
    return (this.#asking ??= this.#askEachNode(spare).finally(() => (this.#asking = undefined)));
  }

  /**
   * Each node has a head start over the next. This is an idle client's first call, so the
   * payment or the wait that follows is spared a node that has fallen silent.
   */
  #askEachNode(spare: boolean): Promise<boolean> {
    const { nodes } = this;
    const first = nodes.advisor.best();
    this.#askedAt = performance.now();
    return new Promise((resolve) => {
      let [asked, failed] = [0, 0];
      const askNext = async (): Promise<void> => {
        if (asked === nodes.count) return;
        const node = (first + asked++) % nodes.count;
        const asking = nodes.link(node, spare).then((link) => nodes.askTime(link));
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
