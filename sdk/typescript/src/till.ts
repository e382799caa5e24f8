// Finding out whether anybody paid a request. The shop does not know the payer, so it asks by the request's terms.

import type { Hex, Level, Payment, PaymentRequest, ProvenReceipt } from "./api.js";
import { ProofError, RequestExpiredError, RpcError, StaleError } from "./errors.js";
import { rank } from "./level.js";
import { type Link, isLeftBehind } from "./nodes.js";
import { LONGEST_LIFETIME_MS } from "./purchase.js";
import { checkReceipt } from "./pursuit.js";
import { attemptsRequest, termsOf } from "./request.js";
import { askSeal, belowSeals, checkSeals } from "./seal.js";
import type { Tour } from "./tour.js";
import { Moved } from "./watch.js";

/** How long a node is asked to hold a question. The node's watch notices a silence long before. */
const HOLD_MS = 10_000;

/** Follows one request to its end. */
export class Till {
  readonly #told = new Set<Hex>();
  #lastDecline: Hex | undefined;

  constructor(
    private readonly tour: Tour,
    private readonly request: PaymentRequest,
    private readonly level: Level,
    private readonly onDeclined?: (receipt: ProvenReceipt) => void,
  ) {}

  async wait(): Promise<ProvenReceipt> {
    const { nodes } = this.tour;
    if (this.level === "sealed") await checkSeals(this.tour);
    for (await nodes.throwIfStopped(); ;) {
      nodes.sales.open(this.request.salt, LONGEST_LIFETIME_MS);
      const receipt = await nodes.watches[this.tour.node]!.during(this.#ask()).catch((failure) =>
        this.#setBack(failure),
      );
      await nodes.throwIfStopped();
      if (receipt?.outcome === "declined") this.#tell(receipt);
      else if (receipt && this.#isEnough(receipt)) return receipt;
    }
  }

  #isEnough({ level }: ProvenReceipt): boolean {
    return rank(level) >= rank(belowSeals(this.level));
  }

  #tell(declined: ProvenReceipt): void {
    if (!this.#told.has(declined.id)) this.onDeclined?.(declined);
    this.#told.add((this.#lastDecline = declined.id));
  }

  async #ask(): Promise<ProvenReceipt | undefined> {
    const request = termsOf(this.request);
    const declines = this.onDeclined && { declines: true, after_decline: this.#lastDecline };
    const question = { request, wait: belowSeals(this.level), timeout_ms: HOLD_MS, proof: true, ...declines };
    const link = await this.tour.link();
    const answer = await this.tour.call<Payment>(link, "kestrel_request", question, HOLD_MS);
    if (answer.state === "expired" && this.level === "sealed")
      await askSeal(this.tour, link, 0, 2 * request.expiry - 1);
    const receipt = this.#judge(link, answer);
    this.tour.served();
    return receipt;
  }

  #judge(link: Link, answer: Payment): ProvenReceipt | undefined {
    const { seq, stale } = answer.as_of;
    // A stale node may be on an abandoned branch, so the others are asked first.
    if (answer.state === "expired" && (!stale || (this.tour.laps > 0 && !isLeftBehind(link, seq, stale)))) {
      throw new RequestExpiredError();
    }
    if (answer.state === "pending" && !stale) return undefined;
    if (!answer.receipt) throw new StaleError();
    const receipt = checkReceipt(link.network, answer.id, answer);
    if (!attemptsRequest(receipt, this.request)) throw new ProofError("the receipt is for another request");
    // A stale node answers at once, so asking it again would only spin.
    if (stale && !this.#isEnough(receipt)) throw new StaleError();
    return receipt;
  }

  async #setBack(failure: unknown): Promise<undefined> {
    const { tour } = this;
    if (failure instanceof Moved) return void (tour.node = failure.node);
    if (failure instanceof RequestExpiredError) throw tour.nodes.stop ?? failure;
    if (this.request.since && failure instanceof RpcError && failure.reason === "pruned") throw failure;
    // A node that lacks the start of the request's lifetime can still see it paid.
    tour.onPruned = (tour.nodes.clock.now() ?? Infinity) < this.request.expiry * 1000 ? "keep asking" : "ask all";
    await tour.recover(failure);
  }
}
