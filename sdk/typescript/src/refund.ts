// Refunds that are safe to repeat, and stay within their payment. docs/refunds.md explains how.

import type { Amount, Hex, Level, ProvenReceipt, Purchase } from "./api.js";
import { millionths } from "./bytes.js";
import {
  DeclinedError,
  DeniedError,
  MalformedError,
  ProofError,
  RefundError,
  RpcError,
  SupersededError,
} from "./errors.js";
import { Patience, readFence, refundFenceKey } from "./fence.js";
import type { IndexedPayment, TallyAnswer } from "./index-api.js";
import { INDEX_POLL_MS, confirmIndexed } from "./indexed.js";
import { sourceOf } from "./kind-capture.js";
import { checkLevel } from "./level.js";
import { formatAmount } from "./money.js";
import { checkNewName } from "./name.js";
import { type LevelOptions, checkMembers } from "./options.js";
import { isPruned } from "./parent.js";
import { encodeReference, lifetimeFor, mayPrompt, randomSalt } from "./purchase.js";
import { refundOf } from "./refund-evidence.js";
import type { PaymentProof } from "./refund-proof.js";
import { attemptUncapped } from "./refund-version4.js";
import { type RefundChain, type RefundIndex, Refundable, isBehind } from "./refundable.js";
import { type Signer, accountOf, keyAddress } from "./signer.js";
import { neverExecutes, verdictOn } from "./verdict.js";
import { sleep } from "./wait.js";

/**
 * How often an attempt that the ledger found out of date is made again on the same tally, before the index is blamed.
 * The tally may have been early, and not old: a revocation can put the refund that it builds on after the attempt.
 */
const MOST_RESENT = 2;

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

/**
 * Makes one refund.
 *
 * Each attempt builds on the payment's tally, which covers all its refunds so far. The ledger declines the attempt unless that
 * is still the tally. So whoever makes a refund has seen every earlier one, whatever the index says and whatever else is on its way.
 */
export class Refunder {
  readonly #of: Refundable;
  /** It is undefined for all that is left. */
  readonly #amount: bigint | undefined;
  readonly #reference: string;
  readonly #level: Level;

  /** Whether the key may need the payment's proof, and that receipt or the lack of it. */
  #proves: boolean;
  #proven: ProvenReceipt | "pruned" | undefined;
  /** The book and the roots of the last attempt that the ledger found out of date, and the seq at which it did. */
  #overtaken: { swap?: string; seq?: number } = {};
  #resent = 0;
  /** What the next attempt names, or zero if that has to be read. */
  #fence = 0;
  readonly #patience: Patience;

  constructor(
    private readonly client: RefundChain,
    private readonly key: Signer,
    index: RefundIndex,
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
    this.#of = new Refundable(client, index, payment, accountOf(key), { signal });
    this.#reference = reference === undefined || reference === "" ? "refund" : reference;
    encodeReference(this.#reference, 0);
    this.#level = level;
    this.#patience = new Patience(client.noteFinal);
    this.#proves = keyAddress(key) !== accountOf(key);
  }

  async run(): Promise<IndexedPayment> {
    await this.#of.find();
    for (; ; await sleep(INDEX_POLL_MS, this.#of.options.signal)) {
      try {
        const refund = await this.#attempt();
        if (refund) return refund;
      } catch (error) {
        if (verdictOn(error).why !== "expired" && !isBehind(error)) throw error;
      }
    }
  }

  /** Returns nothing if it has moved no money, and the next attempt may. */
  async #attempt(): Promise<IndexedPayment | undefined> {
    const { client } = this;
    const pay = (purchase: Purchase) => client.pay(this.key, purchase, { ...this.#of.options, level: this.#level });
    if (!(await this.#of.isCapped())) {
      return attemptUncapped(this.#of, { reference: this.#reference, settle: (made) => this.#settle(made), pay });
    }
    void client.timekeeper.beginProof();
    this.#fence ||= await readFence(client, refundFenceKey(this.#of.id, this.#of.payee), this.#of.options.signal);
    const state = await this.#of.state(this.#overtaken.seq);
    // Until they are locked, a revocation could change any answer but to pay.
    if (!state || (this.#mayNotPay(state.made) && state.made.some(({ level }) => level === "provisional"))) return;
    const amount = await this.#settle(state.made);
    if (typeof amount === "object") return amount;
    const prepared = await this.#prepare(state, amount);
    return prepared && pay(prepared.purchase).catch((error) => this.#weigh(error, prepared.swap, prepared.paid));
  }

  async #prepare({ book, path, as_of }: TallyAnswer, amount: Amount) {
    const { original, madeIn, payee, options } = this.#of;
    if (this.#proves) this.#proven ??= await this.#confirmOriginal();
    const proven = typeof this.#proven === "object" ? this.#proven : undefined;
    const paid = proven && (await this.client.provePaid(proven));
    if (proven && !paid) return undefined;
    await this.client.timekeeper.awaitProof(options.signal); // By too late a time, the attempt could outlast a fence.
    const expiry = Math.ceil(((await this.client.time(options)) + lifetimeFor(this.key)) / 1000);
    const parties = { chain_id: this.client.network.chainId, payer: payee, payee: sourceOf(original) };
    const plain = { ...parties, amount, reference: this.#reference, expiry, salt: randomSalt() };
    const purchase = refundOf(plain, { chain: madeIn, original: proven ?? original, path, paid }, book, this.#fence);
    const swap = purchase.details!.raw.slice(0, paid ? -72 : -8); // Without the peak and the fence.
    if (swap !== this.#overtaken.swap) {
      this.#resent = 0;
      return { purchase, swap, paid };
    }
    const { seq = 0 } = this.#overtaken;
    if (as_of.locked < seq && seq <= as_of.seq) return undefined; // The index may be on a branch that is about to be revoked.
    if (++this.#resent > MOST_RESENT) throw this.#of.lacksRefunds();
    return { purchase, swap, paid };
  }

  #confirmOriginal(): Promise<ProvenReceipt | "pruned"> {
    return this.client.confirm(this.#of.original, "locked").catch((error) => {
      if (isPruned(error)) return "pruned"; // The key may not need it.
      if (!neverExecutes(error)) throw error;
      throw new ProofError(`the index lists the payment ${this.#of.id} otherwise than the chain does`);
    });
  }

  /** Throws an attempt's error, unless another attempt can do better. */
  #weigh(error: unknown, swap: string, paid: PaymentProof | undefined): undefined {
    const lacksRight = error instanceof DeniedError && error.reason === "key_lacks_right";
    if (error instanceof SupersededError) {
      const { seq } = error.by;
      this.#overtaken = { seq, swap: !paid || paid.lastsUntil(seq) ? swap : undefined };
    } else if (error instanceof DeclinedError && error.reason === "overtaken") {
      this.#fence = 0;
      this.#patience.bearOvertaking(error.receipt);
    } else if (lacksRight && !this.#proves) {
      this.#proves = true;
    } else if (verdictOn(error).why === "expired" && (error as Error).cause instanceof RpcError) {
      throw new ProofError(`what the index gave does not allow the refund: ${(error as Error).message}`);
    } else {
      if (verdictOn(error).why === "expired" && mayPrompt(this.key)) this.#patience.bearExpiry(); // Each attempt may cost a prompt.
      if (lacksRight && this.#proven === "pruned") {
        error.message +=
          ". A key that may only refund must prove the payment, and the nodes in reach have pruned it: name an archive";
      }
      throw error;
    }
  }

  #mayNotPay(made: IndexedPayment[]): boolean {
    return named(made, this.#reference) !== undefined || (this.#amount ?? 1n) > this.#of.left(made);
  }

  /** Returns the refund that an earlier call has made, or else the amount to send. */
  async #settle(made: IndexedPayment[]): Promise<IndexedPayment | Amount> {
    const [earlier, left] = [named(made, this.#reference), this.#of.left(made)];
    // If the earlier one was for all the rest, nothing can be left.
    if (earlier && (this.#amount === undefined ? left > 0n : this.#amount !== BigInt(earlier.amount))) {
      const message = `the refund "${earlier.reference}" gave back ${formatAmount(earlier.amount)}`;
      throw new RefundError("reference_used", message);
    }
    if (earlier) return confirmIndexed(this.client, this.#of.index, earlier, this.#level, this.#of.options);
    if (this.#mayNotPay(made)) throw this.#of.exceeded(left);
    if (this.#amount !== undefined) checkNewName(this.#reference, (name) => named(made, name) !== undefined);
    return `${this.#amount ?? left}`;
  }
}

/** Returns the refund that has a reference. A seizure's is no name of the payee's. */
function named(made: IndexedPayment[], name: string): IndexedPayment | undefined {
  return made.find(({ reference, act }) => reference === name && !act);
}
