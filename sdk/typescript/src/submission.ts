// Sends an issuer's signed act until it is final. client/act.go is its twin.

import type { MoneyAct } from "./act.js";
import type { AsOf, Governance, Hex, Payment, ProvenReceipt } from "./api.js";
import { ActSupersededError, DeclinedError, KestrelError, RpcError, StaleError } from "./errors.js";
import type { Link } from "./nodes.js";
import { checkReceipt } from "./pursuit.js";
import type { Tour } from "./tour.js";

/** How long a node is asked to wait for the act to become final. */
const HOLD_MS = 3000;
const WRAPPING_LIFETIME_MS = 30_000;
/** Gives the act a moment in case the one before it is still on its way. */
const EARLY_TRIES = 3;

/** How a submitted act took effect: in this call, or before it. */
export type Submitted = { repeat: false; receipt: ProvenReceipt } | { repeat: true };

/** Asks one node for the governance state at its latest final block, which must have reached a seq. */
export async function askGovernance(tour: Tour, link: Link, seq: number): Promise<Governance> {
  type Answer = { governance: Governance; as_of: AsOf };
  const { governance, as_of } = await tour.call<Answer>(link, "kestrel_governance", {});
  if (as_of.stale || as_of.seq < seq) throw new StaleError();
  return governance;
}

export class Submission {
  /** That of the act's wrapping. It is renewed only when it runs out, so that the id stays the same. */
  #expiry = 0;
  readonly #ids: Hex[] = [];
  #attempts = 0;
  #early = 0;

  constructor(
    readonly tour: Tour,
    readonly act: MoneyAct,
    readonly chainTime: () => Promise<number>,
  ) {}

  async run(): Promise<Submitted> {
    for (;;) {
      try {
        return await this.#attempt(await this.tour.link());
      } catch (failure) {
        const early = failure instanceof RpcError && failure.reason === "act_too_early";
        const decided = failure instanceof DeclinedError || failure instanceof ActSupersededError;
        if (decided || (early && ++this.#early === EARLY_TRIES)) throw failure;
        await this.tour.recover(failure);
      }
    }
  }

  async #attempt(link: Link): Promise<Submitted> {
    const now = await this.chainTime();
    if (this.#expiry * 1000 - now < 1000) {
      this.#expiry = Math.ceil((now + WRAPPING_LIFETIME_MS) / 1000);
      this.#ids.push(this.act.id(this.#expiry));
    }
    // Any node forwards to any lane, so even a client with one URL can leave a bad lane.
    const lane = link.network.laneFrom(link.status.lane, Math.floor(this.#attempts++ / this.tour.nodes.count));
    const params = { payment: this.act.wrap(lane, this.#expiry), wait: "final", timeout_ms: HOLD_MS, proof: true };
    let answer: Payment;
    try {
      answer = await this.tour.call<Payment>(link, "kestrel_send", params, HOLD_MS);
    } catch (failure) {
      if (failure instanceof RpcError && failure.reason === "act_version_used") return this.#fate(link);
      if (!(failure instanceof RpcError && failure.reason === "expired")) throw failure;
      this.#expiry = 0;
      throw new KestrelError("the lane's clock is ahead of the chain's");
    }
    if (answer.state !== "final") throw new KestrelError(`the act is ${answer.state}`);
    if (!answer.acceptance && this.#attempts === 1) {
      this.#ids.length = 0; // Another call wrapped the act in the same second, and the receipt is that one's.
      return this.#fate(link);
    }
    return this.#conclude(link, this.act.id(this.#expiry), answer);
  }

  /** Finds out what used up the act's version. A lane goes by provisional blocks, so only a final one settles it. */
  async #fate(link: Link): Promise<Submitted> {
    const latest = (await askGovernance(this.tour, link, 0)).versions.find((v) => v.subject === this.act.subject);
    if (!latest || latest.version <= this.act.version) throw new KestrelError("the version's use is not final yet");
    for (const id of this.#ids) {
      const answer = await this.tour.call<Payment>(link, "kestrel_payment", { id, proof: true });
      if (answer.state === "final") return this.#conclude(link, id, answer);
    }
    if (latest.last === this.act.digest && latest.took_effect) return { repeat: true };
    throw new ActSupersededError(this.act.version, latest.version);
  }

  #conclude(link: Link, id: Hex, answer: Payment): Submitted {
    const receipt = checkReceipt(link.network, id, answer);
    if (receipt.outcome !== "paid") throw new DeclinedError(receipt);
    return { repeat: false, receipt };
  }
}
