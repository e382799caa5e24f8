// Sends a signed act until it is final. client/act.go is its twin.

import { randomBytes } from "@noble/hashes/utils.js";
import { provesAbsence } from "./absence.js";
import { DecodedAct } from "./act.js";
import type { AsOf, Block, Governance, Header, Hex, Payment, ProvenReceipt, Records } from "./api.js";
import {
  ActExpiredError,
  ActSupersededError,
  DeclinedError,
  KestrelError,
  LostError,
  ProofError,
  RpcError,
  StaleError,
  UnprovenError,
  safeToSignAfresh,
} from "./errors.js";
import { proveAbsence } from "./expiry.js";
import { freezesKey, parseFreezes } from "./freeze.js";
import { governanceHash } from "./governance.js";
import { verifyAnchor } from "./network.js";
import type { Link } from "./nodes.js";
import type { Parent } from "./parent.js";
import { SLOT_MS, idOf } from "./purchase.js";
import { checkReceipt } from "./pursuit.js";
import { checkRecord } from "./records.js";
import { NEVER } from "./request.js";
import { endOfBlock } from "./seal-proof.js";
import { awaitSeal, checkSeals } from "./seal.js";
import { Quorum } from "./quorum.js";
import type { Tour } from "./tour.js";
import { sleep } from "./wait.js";

/** How long a node is asked to wait for the act to become final. */
const HOLD_MS = 3000;
const WRAPPING_LIFETIME_MS = 30_000;
/** Gives the act a moment in case the one before it is still on its way. */
const EARLY_TRIES = 3;
/** How often a state and its proof may be of different blocks, as they are while acts keep executing. */
const STATE_TRIES = 5;

/** How a submitted act took effect: through a send that this call saw accepted, or otherwise. */
export type Submitted = { repeat: false; receipt: ProvenReceipt } | { repeat: true };

/** Asks one node for the governance state at its latest final block, which must have reached a seq. */
export async function askGovernance(
  tour: Tour,
  link: Link,
  seq: number,
  onShort?: (at: AsOf) => void,
): Promise<Governance> {
  type Answer = { governance: Governance; records_size?: number; as_of: AsOf };
  const { governance, records_size, as_of } = await tour.followUp<Answer>(link, "kestrel_governance", {});
  if (as_of.seq < seq) onShort?.(as_of);
  if (as_of.stale || as_of.seq < seq) throw new StaleError();
  if (!governance?.versions?.every?.((v) => Number.isSafeInteger(v?.version)))
    throw new ProofError("the answer has no list of versions");
  return records_size ? { ...governance, records_size } : governance;
}

export class Submission {
  /** The seq at which the act's version was used, once that is proven. */
  settledAt = 0;
  /** That of the act's wrapping. It is renewed only when it runs out, so that the id stays the same. */
  #expiry = 0;
  /** The sends that lanes have accepted from this call. Another call may have had the same wrapping, but not in the same lane. */
  readonly #accepted: { id: Hex; lane: number }[] = [];
  #attempts = 0;
  #early = 0;
  /** The nodes that say so without a receipt. */
  #tookEffect: Quorum | undefined;
  /** Some node has reported it used. */
  #used = false;

  /** The final receipt of whichever act has used the version. */
  #grounds: ProvenReceipt | undefined;
  /** It signs the root of the latest state that is proven. */
  #provenAt: Header | undefined;
  /** A final block after which the act cannot execute, once one is known. */
  #blockPastDeadline = 0;

  constructor(
    readonly tour: Tour,
    readonly act: DecodedAct,
    readonly chainTime: () => Promise<number>,
    /** Set if the act is of an ended chain. */
    readonly parent?: Parent,
  ) {}

  /** Is `run`, but waits until the outcome is sealed. One without a proof is the nodes' word about their final state. */
  async runSealed(): Promise<Submitted> {
    const { tour } = this;
    await checkSeals(tour);
    const seal = async () =>
      awaitSeal(
        tour,
        this.#grounds ? endOfBlock(this.#grounds) : (this.#provenAt ?? (await tour.nodes.statusOf(tour.node)).final),
      );
    const done = await this.run().catch(async (failure) => {
      if (failure instanceof ActSupersededError || safeToSignAfresh(failure)) await seal();
      throw failure;
    });
    const proof = await seal();
    return done.repeat ? done : { repeat: false, receipt: { ...done.receipt, level: "sealed", seal: proof } };
  }

  async run(): Promise<Submitted> {
    for (;;) {
      this.tour.sendsAct = false;
      try {
        return await this.#attempt(await this.tour.link());
      } catch (failure) {
        const early = failure instanceof RpcError && failure.reason === "act_too_early";
        if (failure instanceof ActSupersededError || failure instanceof UnprovenError) throw failure;
        if (safeToSignAfresh(failure) || (early && ++this.#early === EARLY_TRIES)) throw failure;
        await this.tour.recover(failure);
      }
    }
  }

  async #attempt(link: Link): Promise<Submitted> {
    if (this.parent) return this.#recall(link, this.parent);
    const now = await this.chainTime();
    if (this.#expiry * 1000 - now < 1000) this.#expiry = Math.ceil((now + WRAPPING_LIFETIME_MS) / 1000);
    // Any node forwards to any lane, so even a client with one URL can leave a bad lane.
    const lane = link.network.laneFrom(link.lane, Math.floor(this.#attempts++ / this.tour.nodes.count));
    const params = { payment: this.act.wrap(lane, this.#expiry), wait: "final", timeout_ms: HOLD_MS, proof: true };
    let answer: Payment;
    try {
      answer = await this.tour.call<Payment>(link, "kestrel_send", params, HOLD_MS);
    } catch (failure) {
      if (failure instanceof RpcError && failure.reason === "act_version_used") return this.#fate(link);
      if (failure instanceof RpcError && failure.reason === "act_too_late") return this.#doubtLateness(link);
      this.tour.nodes.doubtLane(link);
      this.tour.sendsAct = true;
      if (!(failure instanceof RpcError && failure.reason === "expired")) throw failure;
      this.#expiry = 0;
      throw new KestrelError("the lane's clock is ahead of the chain's");
    }
    if (answer.acceptance) this.#accepted.push({ id: this.act.id(this.#expiry), lane });
    if (answer.state !== "final") throw new KestrelError(`the act is ${answer.state}`);
    if (!answer.acceptance) return this.#fate(link); // The receipt is that of an earlier send, and may be void.
    return this.#conclude(link, answer);
  }

  /** Finds the fate of an ended chain's act. The successor has inherited the versions, so one that is unused here was not used up to the base. */
  async #recall(link: Link, parent: Parent): Promise<Submitted> {
    const { subject, version, digest } = this.act;
    const { latest, proven } = await this.#stateAfter(link, 0, 0);
    if ((latest?.version ?? 0) <= version) {
      if (!proven) this.#confirmUnused("is lost");
      throw new LostError(digest);
    }
    try {
      return await this.#fate(link);
    } catch (failure) {
      if (!(failure instanceof RpcError && failure.reason === "pruned")) throw failure;
      return this.#judge(await parent.act(subject, version, { signal: this.tour.signal }));
    }
  }

  /** Finds out what used up the act's version. A lane goes by provisional blocks, so there may be no final answer yet. */
  async #fate(link: Link): Promise<Submitted> {
    const { subject, version } = this.act;
    this.#used = true;
    try {
      return this.#conclude(link, await this.tour.followUp<Payment>(link, "kestrel_act", { subject, version }));
    } catch (failure) {
      if (!(failure instanceof RpcError && failure.reason === "pruned")) throw failure;
      // The state still knows each subject's latest act.
      const { latest, proven } = await this.#stateAfter(link, 0, 0);
      this.#tookEffect ??= new Quorum(this.tour.nodes.urls);
      if (latest?.last !== this.act.digest || !latest.took_effect) throw failure;
      try {
        if (!proven) this.#tookEffect.hear(this.tour.node, "took effect");
      } catch {
        throw failure;
      }
      return { repeat: true };
    }
  }

  /**
   * Checks a lane's claim that the deadline has passed, because an earlier send may still be on its way into a block.
   */
  async #doubtLateness(link: Link): Promise<Submitted> {
    const { anchor } = await this.tour.followUp<Block>(link, "kestrel_block", {});
    const { header, level } = verifyAnchor(link.network, anchor ?? { headers: [] });
    if (level !== "final" || header.slot < 2 * this.act.deadline - 1) {
      throw new ProofError("no final block is past the act's deadline");
    }
    this.#blockPastDeadline = header.block;
    const { latest, proven } = await this.#stateAfter(link, header.seq, this.act.deadline);
    if ((latest?.version ?? 0) > this.act.version) return this.#fate(link);
    if (!proven) this.#confirmUnused("expired");
    throw new ActExpiredError();
  }

  /** Notes the present node's report that the version is unused, and throws unless that is to be believed. No node may have said otherwise. */
  #confirmUnused(claim: UnprovenError["claim"]): void {
    // Such an account has a record, so no number of nodes replaces its proof.
    if (this.act.caseOf && this.act.version > 0)
      throw this.tour.laps > 0
        ? new UnprovenError(claim)
        : new ProofError("the node does not prove the account's cases");
    this.tour.absence.hear(this.tour.node, claim);
    if (this.#used) throw new KestrelError("the nodes differ on whether the act's version is used");
  }

  /**
   * Returns the latest use of the act's subject, and whether that is proven to be final and past a second. Any proof of
   * absence holds the state's hash. A case's version is in a record instead.
   */
  async #stateAfter(link: Link, seq: number, second: number) {
    const cases = this.act.caseOf && (await this.#provenCases(link, this.act.caseOf, seq).catch(() => undefined));
    if (cases) return { latest: cases, proven: true };
    const provable = !this.act.caseOf && provesAbsence(link.network, NEVER - 1);
    for (let tries = 0; tries < STATE_TRIES && provable; tries++) {
      if (tries > 0) await sleep(SLOT_MS, this.tour.signal);
      const { slot } = await this.tour.followUp<Block>(link, "kestrel_block", {});
      const recent = Math.max(second, Math.floor((slot + 1) / 2));
      const { state, headers } = await proveAbsence(
        this.tour,
        link,
        { id: idOf(recent, randomBytes(32)) },
        link.network,
      );
      const governance = await askGovernance(this.tour, link, seq);
      if (!headers[0] || governanceHash(governance) !== state?.governance) continue;
      this.#provenAt = headers[0];
      return { latest: governance.versions.find((v) => v.subject === this.act.subject), proven: true };
    }
    return { latest: await this.#latest(link, seq), proven: false };
  }

  /** Gives an account's cases only from a proof that is not older than the block past the act's deadline. */
  async #provenCases(link: Link, account: Hex, seq: number) {
    const question = { keys: [freezesKey(account)], level: "final", proof: true, not_before: seq };
    const answer = await this.tour.followUp<Records>(link, "kestrel_records", question, HOLD_MS);
    const found = checkRecord(link.network, freezesKey(account), answer);
    const header = found.proof?.headers[0];
    if (!header || header.state_block < this.#blockPastDeadline) return undefined;
    this.#provenAt = header;
    return parseFreezes(account, found);
  }

  async #latest(link: Link, seq: number) {
    const account = this.act.caseOf;
    if (account) {
      const found = await this.tour.followUp<Records>(link, "kestrel_records", {
        keys: [freezesKey(account)],
        not_before: seq,
      });
      if (found.as_of.stale || found.as_of.seq < seq) throw new StaleError();
      return parseFreezes(account, found);
    }
    return (await askGovernance(this.tour, link, seq)).versions.find((v) => v.subject === this.act.subject);
  }

  /** Reads the act's fate from the receipt of whichever act used its version. */
  #conclude(link: Link, answer: Payment): Submitted {
    const receipt = checkReceipt(link.network, answer.id, answer);
    if (receipt.level === "final") [this.settledAt, this.#grounds] = [receipt.seq, receipt];
    return this.#judge(receipt);
  }

  #judge(receipt: ProvenReceipt): Submitted {
    const used = receipt.act && new DecodedAct(receipt.act);
    if (receipt.level !== "final" || used?.version !== this.act.version || used.subject !== this.act.subject) {
      throw new ProofError("it is not the final receipt for the act's version");
    }
    if (used.digest !== this.act.digest) {
      throw new ActSupersededError(receipt, receipt.outcome === "paid" && used.isLike(this.act));
    }
    if (receipt.outcome !== "paid") throw new DeclinedError(receipt);
    const ours = this.#accepted.some(({ id, lane }) => id === receipt.id && lane === receipt.lane);
    return ours ? { repeat: false, receipt } : { repeat: true };
  }
}
