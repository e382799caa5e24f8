// One payee's part of a payment, and its refunds, as an index shows them.

import type { Hex, ProvenReceipt } from "./api.js";
import type { HoldChain } from "./capture.js";
import { lineage } from "./ending.js";
import { IndexError, LostError, ProofError, RefundError, WrongChainError } from "./errors.js";
import type { IndexStatus, IndexedPayment, Query, TallyAnswer } from "./index-api.js";
import type { Index } from "./index-client.js";
import { type Chain, INDEX_POLL_MS } from "./indexed.js";
import { sourceOf } from "./kind-capture.js";
import { formatAmount } from "./money.js";
import type { Network } from "./network.js";
import type { Options } from "./options.js";
import { kindOf, partFor } from "./postings.js";
import { LONGEST_LIFETIME_MS, SLOT_MS, isPurchaseId, lastSlot, purchaseId } from "./purchase.js";
import { NO_TALLY, sameTally, tallyWith } from "./refund-evidence.js";
import type { PaymentProof } from "./refund-proof.js";
import { isTransferId, transferId } from "./transfer.js";
import { sleep } from "./wait.js";

export type RefundIndex = Pick<Index, "status" | "payment" | "refunds" | "history" | "tally">;

/** What refunds need of a client. `learnEpoch` has it ask a node for the latest. */
export interface RefundChain extends Chain, Pick<HoldChain, "records" | "timekeeper" | "noteFinal"> {
  learnEpoch(): Promise<unknown>;
  provePaid(receipt: ProvenReceipt): Promise<PaymentProof | undefined>;
}

/** The first version of the protocol whose ledger caps refunds. */
const CAPPED_FROM = 5;
/** Far more than a list of refunds that is a moment newer or older than its tally explains. */
const MOST_MISMATCHES = 30;

export class Refundable {
  readonly id: Hex;
  /** The tally that the lists of refunds have failed to give, and how many times in a row. */
  #unmatched = { tally: NO_TALLY, times: 0 };
  /** These are set by `find`. `madeIn` is the chain that the id belongs to, and `began` the chain's time at the call. */
  original!: IndexedPayment;
  received!: bigint;
  madeIn!: Hex;
  began!: number;

  constructor(
    readonly client: RefundChain,
    readonly index: RefundIndex,
    idOrHash: Hex,
    readonly payee: Hex,
    readonly options: Options,
  ) {
    this.id = isPurchaseId(idOrHash) ? idOrHash : transferId(idOrHash);
  }

  /** Finds the payment, which may be so new that the index does not have it yet. */
  async find(): Promise<void> {
    this.began = await this.client.time(this.options);
    for (; ; await sleep(INDEX_POLL_MS, this.options.signal)) {
      const status = await this.index.status(this.options);
      const { chain_id } = status;
      if (chain_id !== this.client.network.chainId) throw new WrongChainError(`the index follows chain ${chain_id}`);
      try {
        return this.#take((await this.index.payment(this.id, { level: "locked" }, this.options)).payment);
      } catch (error) {
        if (error instanceof LostError) throw new RefundError("not_refundable", error.message);
        if (!isNotFound(error)) throw error;
        // Only the answer itself says how far it holds: the status may be another index's, behind the same proxy.
        if ((error.asOf?.final_time ?? 0) <= this.began + SLOT_MS) continue;
        await this.#checkHeld(status, error.asOf?.since);
        if (this.#mayYetExecute(error.asOf!.final_time!)) continue;
        throw new RefundError("not_refundable", `the index does not hold ${this.id}`);
      }
    }
  }

  /** Whether the purchase was alive at the call, and outlives a time. Its shop may have seen it paid, and then revoked. */
  #mayYetExecute(after: number): boolean {
    const last = lastSlot(this.id) * SLOT_MS;
    return !isTransferId(this.id) && last - LONGEST_LIFETIME_MS <= this.began + SLOT_MS && after < last;
  }

  /** Throws if the index would lack the payment even if it had been made. */
  async #checkHeld(status: IndexStatus, since: number | undefined): Promise<void> {
    this.#checkBegun(since);
    this.#checkBegun(await this.checkAccountHeld(status, this.payee));
  }

  #checkBegun(since: number | undefined): void {
    if (since && (isTransferId(this.id) || since > lastSlot(this.id) * SLOT_MS - LONGEST_LIFETIME_MS)) {
      const message = `the payment may have been made before ${new Date(since).toISOString()}, where this index begins`;
      throw new IndexError({ reason: "not_held", message });
    }
  }

  /** Also returns since when the index holds it. */
  async checkAccountHeld({ limited, scope }: IndexStatus, account: Hex): Promise<number | undefined> {
    if (!limited && !scope.share && !scope.accounts?.length) return undefined;
    // It refuses an account that it does not show.
    return (await this.index.history(account, { limit: 1 }, this.options)).as_of.since;
  }

  #take(original: IndexedPayment): void {
    if (BigInt(original.payer) === 0n)
      throw new RefundError("not_refundable", "the payment issued new money, and has no payer");
    if (original.act)
      throw new RefundError("not_refundable", "it is an act, such as a seizure; give the money back with a payment");
    const isOf = ({ chainId }: Network) =>
      original.transfer
        ? kindOf(original).describes!(original) && chainId === (original.chain_id ?? this.client.network.chainId)
        : purchaseId({ ...original, chain_id: chainId }) === original.id;
    const madeIn = lineage(this.client.network).find(isOf);
    if (original.id !== this.id || !madeIn) {
      throw new ProofError("the index gave terms that do not belong to the payment's id");
    }
    if (original.outcome !== "paid") throw new RefundError("not_refundable", `the payment was ${original.outcome}`);
    if (original.is_refund) throw new RefundError("not_refundable", "the payment is a refund itself");
    if (original.details?.kind === "hold") {
      throw new RefundError("not_refundable", "a hold pays nobody; refund a capture by its own id");
    }
    const received = partFor(original, this.payee);
    if (received === undefined) {
      throw new RefundError("not_refundable", `the key is not that of the payee, ${original.payee}`);
    }
    [this.original, this.received, this.madeIn] = [original, received, madeIn.chainId];
  }

  /** Whether the chain has switched to version 5. Until the client knows that, it asks a node each time. */
  async isCapped(): Promise<boolean> {
    if (this.client.network.committee.protocol < CAPPED_FROM) await this.client.learnEpoch();
    return this.client.network.committee.protocol >= CAPPED_FROM;
  }

  /** Returns what the next refund builds on, as of some seq or later. It returns nothing while the index is behind. */
  async state(not_before?: number): Promise<(TallyAnswer & { made: IndexedPayment[] }) | undefined> {
    if (this.original.refunds) throw new RefundError("not_refundable", "the payment claims to be a refund itself");
    const answer = await this.index.tally(this.id, this.payee, { level: "provisional", not_before }, this.options);
    const committee = () => this.client.network.committees.find(({ epoch }) => epoch === answer.epoch);
    if (!committee()) await this.client.learnEpoch();
    if ((committee()?.protocol ?? 0) < CAPPED_FROM) return; // No tally covers the refunds of earlier versions.
    const { refunds: made } = await this.list({ level: "provisional" });
    const { tally } = answer.path;
    if (sameTally(tally, made.filter(({ details }) => details).reduce(tallyWith, NO_TALLY))) return { ...answer, made };
    if (!sameTally(tally, this.#unmatched.tally)) this.#unmatched = { tally, times: 0 };
    if (++this.#unmatched.times > MOST_MISMATCHES) throw this.lacksRefunds();
    return undefined;
  }

  /** Refunds from before version 5 may have gone beyond the payment. */
  left(made: IndexedPayment[]): bigint {
    const left = made.reduce((rest, { amount }) => rest - BigInt(amount), this.received);
    return left > 0n ? left : 0n;
  }

  exceeded(left: bigint): RefundError {
    return new RefundError(
      "exceeds_payment",
      `${formatAmount(left)} of ${formatAmount(this.received)} is left to refund`,
    );
  }

  lacksRefunds(): IndexError {
    const message = `this index's refunds by ${this.payee} are not those that the ledger has counted: use one that has them all`;
    return new IndexError({ reason: "not_held", message });
  }

  /** Returns the payee's refunds of the payment, and the time up to which the index is sure to have them all. */
  async list(query: Query): Promise<{ refunds: IndexedPayment[]; finalTime: number }> {
    const refunds: IndexedPayment[] = [];
    const isOwn = ({ payer, payee }: IndexedPayment) => payer === this.payee && payee === sourceOf(this.original);
    for (let page: string | undefined; ;) {
      const { payments, next, as_of } = await this.index.refunds(
        this.id,
        { ...query, limit: 1000, page },
        this.options,
      );
      refunds.push(...payments.filter(isOwn));
      // The oldest come first, so the last page is the one that says how far the list is complete.
      if (!next) return { refunds, finalTime: as_of.final_time ?? 0 };
      page = next;
    }
  }
}

/** Whether an error may pass with time. Another index may have answered, which lacks the payment so far. */
export const isBehind = (error: unknown): boolean =>
  isNotFound(error) || (error instanceof IndexError && error.reason === "behind");

function isNotFound(error: unknown): error is IndexError {
  if (!(error instanceof IndexError)) return false;
  return error.reason === "not_found" || (error.reason === "not_held" && error.asOf !== undefined);
}
