// Refunds that are safe to repeat, and stay within their payment. "Refunding safely" in docs/protocol.md explains how.

import type { Amount, Hex, Level, Purchase } from "./api.js";
import { millionths, toHex, u64 } from "./bytes.js";
import { lineage } from "./ending.js";
import {
  DeclinedError,
  ExpiredError,
  IndexError,
  LostError,
  MalformedError,
  ProofError,
  RefundError,
  SupersededError,
  WrongChainError,
} from "./errors.js";
import type { IndexStatus, IndexedPayment } from "./index-api.js";
import type { Index } from "./index-client.js";
import { type Chain, INDEX_POLL_MS, confirmIndexed } from "./indexed.js";
import { sourceOf } from "./kind-capture.js";
import { checkLevel } from "./level.js";
import { formatAmount } from "./money.js";
import { checkNewName } from "./name.js";
import type { Network } from "./network.js";
import { partFor, totalOf } from "./postings.js";
import { type LevelOptions, type Options, checkMembers } from "./options.js";
import { LONGEST_LIFETIME_MS, SLOT_MS, encodeReference, isPurchaseId, lastSlot, purchaseId } from "./purchase.js";
import { type Signer, accountOf } from "./signer.js";
import { isTransferId, transferId } from "./transfer.js";
import { verdictOn } from "./verdict.js";
import { sleep } from "./wait.js";

/** All refunds expire at a multiple of this, in every client. */
const WINDOW_SECONDS = 30;

/**
 * Gives back an `amount` of a payment, or with `all: true` all that has not been refunded yet.
 *
 * The `payment` is its id, or the hash of an Ethereum transaction.
 * The `reference` is the shop's name for this refund, and its idempotency key: a payment gets one refund under each name.
 * With `all`, the default is "refund".
 */
export type Refund =
  | { payment: Hex; amount: Amount | bigint; all?: undefined; reference: string }
  | { payment: Hex; all: true; amount?: undefined; reference?: string };

/** One payment's refunds by their ids. All are locked or final, and paid or declined. */
type Settled = Map<Hex, IndexedPayment>;

/**
 * Makes one refund.
 *
 * Time is divided into windows, and a refund expires at the end of one. A refunder uses the window that the index's
 * latest final block is in, so the index has every refund of the earlier windows. Within a window, the salt numbers the
 * refunds from 0. The ledger executes only one for each number, so a refunder gets to a number only by learning of all before it.
 */
export class Refunder {
  readonly #payment: Hex;
  /** It is undefined for all that is left. */
  readonly #amount: bigint | undefined;
  readonly #reference: string;
  readonly #level: Level;
  readonly #options: Options;

  constructor(
    private readonly client: Chain,
    private readonly key: Signer,
    private readonly index: Pick<Index, "status" | "payment" | "refunds" | "history">,
    refund: Refund,
    { level = "final", signal }: LevelOptions,
  ) {
    checkLevel(level);
    const { payment, amount, all, reference } = checkMembers(refund, { payment: 1, amount: 1, all: 1, reference: 1 });
    if (amount === undefined ? all !== true : all !== undefined) {
      throw new MalformedError("a refund needs either an amount, or `all: true` to give back all that is left");
    }
    if (amount !== undefined) {
      millionths(typeof amount === "bigint" ? `${amount}` : amount);
      this.#amount = BigInt(amount);
      if (this.#amount === 0n) throw new MalformedError("an amount must be above zero");
      if (!reference)
        throw new MalformedError("a refund with an amount needs a reference, which tells a retry from a second refund");
    }
    this.#payment = isPurchaseId(payment) ? payment : transferId(payment);
    this.#reference = reference === undefined || reference === "" ? "refund" : reference;
    encodeReference(this.#reference, 0);
    this.#level = level;
    this.#options = { signal };
  }

  async run(): Promise<IndexedPayment> {
    const began = await this.client.time(this.#options);
    const original = await this.#awaitOriginal(began);
    this.#checkOriginal(original);
    await this.#checkAmount(original);
    await this.#checkRefundsHeld(original);
    for (; ; await sleep(INDEX_POLL_MS, this.#options.signal)) {
      try {
        return await this.#attempt(original, began);
      } catch (error) {
        // Another index may have answered, which lacks the payment so far.
        if (verdictOn(error).why !== "expired" && !isNotFound(error)) throw error;
      }
    }
  }

  /** Finds the payment, which may be so new that the index does not have it yet. */
  async #awaitOriginal(began: number): Promise<IndexedPayment> {
    for (; ; await sleep(INDEX_POLL_MS, this.#options.signal)) {
      const status = await this.index.status(this.#options);
      const { chain_id } = status;
      if (chain_id !== this.client.network.chainId) throw new WrongChainError(`the index follows chain ${chain_id}`);
      try {
        return (await this.index.payment(this.#payment, { level: "locked" }, this.#options)).payment;
      } catch (error) {
        if (error instanceof LostError) throw new RefundError("not_refundable", error.message);
        if (!isNotFound(error)) throw error;
        // Only the answer itself says how far it holds: the status may be another index's, behind the same proxy.
        if ((error.asOf?.final_time ?? 0) <= began + SLOT_MS) continue;
        await this.#checkHeld(status, error.asOf?.since);
        throw new RefundError("not_refundable", `the index does not hold ${this.#payment}`);
      }
    }
  }

  /** Throws if the index would lack the payment even if it had been made. */
  async #checkHeld(status: IndexStatus, since: number | undefined): Promise<void> {
    if (since && (isTransferId(this.#payment) || since > lastSlot(this.#payment) * SLOT_MS - LONGEST_LIFETIME_MS)) {
      const message = `the payment may have been made before ${new Date(since).toISOString()}, where this index begins`;
      throw new IndexError({ reason: "not_held", message });
    }
    await this.#checkAccountHeld(status, this.#refunder);
  }

  /** Demands a proof of a payment that claims to be a refund, since its id leaves its amount out. */
  async #checkAmount(original: IndexedPayment): Promise<void> {
    if (
      !original.refunds ||
      "proof" in (await confirmIndexed(this.client, this.index, original, "locked", this.#options))
    )
      return;
    throw new RefundError(
      "not_refundable",
      "it claims to be a refund, and no node in reach can prove its amount any more; name an archive",
    );
  }

  /** Throws unless the index has all earlier refunds. It keeps a split for any one party, but a refund only for its own two. */
  async #checkRefundsHeld(original: IndexedPayment): Promise<void> {
    if (partFor(original, this.#refunder) === BigInt(totalOf(original))) return; // The payment has no other party.
    const status = await this.index.status(this.#options);
    await this.#checkAccountHeld(status, this.#refunder).catch((failure) =>
      this.#checkAccountHeld(status, sourceOf(original)).catch(() => Promise.reject(failure)),
    );
  }

  async #checkAccountHeld({ limited, scope }: IndexStatus, account: Hex): Promise<void> {
    // It refuses an account that it does not show.
    if (limited || scope.share || scope.accounts?.length)
      await this.index.history(account, { limit: 1 }, this.#options);
  }

  get #refunder(): Hex {
    return accountOf(this.key);
  }

  #checkOriginal(original: IndexedPayment): void {
    if (BigInt(original.payer) === 0n)
      throw new RefundError("not_refundable", "the payment issued new money, and has no payer");
    // No index counts an act's refunds, so none could be repeated safely.
    if (original.act)
      throw new RefundError("not_refundable", "it is an act, such as a seizure; give the money back with a payment");
    // A transfer's id does not cover its payer, so only a purchase can be checked against its id.
    const isOf = ({ chainId }: Network) => purchaseId({ ...original, chain_id: chainId }) === original.id;
    if (original.id !== this.#payment || !(isTransferId(original.id) || lineage(this.client.network).some(isOf))) {
      throw new ProofError("the index gave terms that do not belong to the payment's id");
    }
    if (original.outcome !== "paid") throw new RefundError("not_refundable", `the payment was ${original.outcome}`);
    if (original.is_refund) throw new RefundError("not_refundable", "the payment is a refund itself");
    if (original.details?.kind === "hold") {
      throw new RefundError("not_refundable", "a hold pays nobody; refund a capture by its own id");
    }
    if (partFor(original, this.#refunder) === undefined) {
      throw new RefundError("not_refundable", `the key is not that of the payee, ${original.payee}`);
    }
  }

  /** Tries to refund within the index's present window. It throws an ExpiredError if the chain has left that window. */
  async #attempt(original: IndexedPayment, began: number): Promise<IndexedPayment> {
    const { settled, finalTime } = await this.#settledRefunds(original);
    const terms = {
      chain_id: this.client.network.chainId,
      payer: this.#refunder,
      payee: sourceOf(original),
      reference: this.#reference,
      expiry: (Math.floor(finalTime / 1000 / WINDOW_SECONDS) + 1) * WINDOW_SECONDS,
      refunds: original.id,
    };
    for (let number = 0; ; number++) {
      const purchase: Purchase = { ...terms, amount: "0", salt: toHex(u64(number)) };
      const id = purchaseId(purchase);
      if (settled.has(id)) continue;
      const paid = [...settled.values()].filter(({ outcome }) => outcome === "paid");
      const earlier = paid.find(({ reference }) => reference === this.#reference);
      // Refunds that were made by hand may have gone beyond the payment.
      const left = paid.reduce((rest, { amount }) => rest - BigInt(amount), partFor(original, this.#refunder)!);
      if (earlier) return this.#repeat(earlier, left);
      purchase.amount = this.#amountWithin(left, original);
      if (this.#amount !== undefined)
        checkNewName(this.#reference, (name) => paid.some(({ reference }) => reference === name));
      if ((await this.client.time(this.#options)) >= terms.expiry * 1000) throw new ExpiredError(id);
      try {
        return await this.client.pay(this.key, purchase, { ...this.#options, level: this.#level });
      } catch (error) {
        if (error instanceof SupersededError) settled.set(id, error.by);
        // An earlier call may have sent the same terms. Since then the account may have been topped up, or the refund made.
        else if (error instanceof DeclinedError && error.receipt.time < began) settled.set(id, error.receipt);
        else throw error;
      }
    }
  }

  /** Returns the payment's refunds, and the time up to which the index is sure to have them all. */
  async #settledRefunds(original: IndexedPayment): Promise<{ settled: Settled; finalTime: number }> {
    const settled: Settled = new Map();
    for (let page: string | undefined; ;) {
      const query = { level: "locked", outcome: "any", limit: 1000, page } as const;
      const { payments, next, as_of } = await this.index.refunds(original.id, query, this.#options);
      for (const refund of payments) {
        if (refund.payer === this.#refunder && refund.payee === sourceOf(original)) settled.set(refund.id, refund);
      }
      // The oldest come first, so the last page is the one that says how far the list is complete.
      if (!next) return { settled, finalTime: as_of.final_time ?? 0 };
      page = next;
    }
  }

  /** Answers a call whose refund has been made already. If that was for all the rest, nothing can be left. */
  async #repeat(earlier: IndexedPayment, left: bigint): Promise<IndexedPayment> {
    if (this.#amount === undefined ? left > 0n : this.#amount !== BigInt(earlier.amount)) {
      throw new RefundError(
        "reference_used",
        `the refund "${earlier.reference}" gave back ${formatAmount(earlier.amount)}`,
      );
    }
    return confirmIndexed(this.client, this.index, earlier, this.#level, this.#options);
  }

  #amountWithin(left: bigint, original: IndexedPayment): Amount {
    if (left <= 0n || (this.#amount ?? 0n) > left) {
      throw new RefundError(
        "exceeds_payment",
        `${formatAmount(left > 0n ? left : 0n)} of ${formatAmount(partFor(original, this.#refunder)!)} is left to refund`,
      );
    }
    return `${this.#amount ?? left}`;
  }
}

function isNotFound(error: unknown): error is IndexError {
  if (!(error instanceof IndexError)) return false;
  return error.reason === "not_found" || (error.reason === "not_held" && error.asOf !== undefined);
}
