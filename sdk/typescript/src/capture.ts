// Captures and releases that are safe to repeat. docs/payments.md explains how.

import type { Amount, Hex, Level, ProvenReceipt, Purchase, Records } from "./api.js";
import {
  CaptureError,
  DeclinedError,
  HoldClosedError,
  IndexError,
  MalformedError,
  NO_ID,
  UndecidedError,
} from "./errors.js";
import { Patience, WITHDRAWAL, firstFence, holdFenceKey, readFence } from "./fence.js";
import { type Hold, MAX_OPEN_CAPTURES, captureNamed, partsDue } from "./hold.js";
import type { HoldAnswer, HoldStatus, IndexedPayment } from "./index-api.js";
import type { Index } from "./index-client.js";
import { type Chain, INDEX_POLL_MS, confirmIndexed } from "./indexed.js";
import { captureOf, withCapture, withRelease } from "./kind-capture.js";
import { checkLevel } from "./level.js";
import { formatAmount } from "./money.js";
import { checkNewName } from "./name.js";
import { type LevelOptions, type Members, checkMembers } from "./options.js";
import { isPruned } from "./parent.js";
import { type Part, type PartOrder, parseParts, positive, sumOf } from "./parts.js";
import { totalOf } from "./postings.js";
import { encodeReference, isPurchaseId, lifetimeFor, randomSalt } from "./purchase.js";
import { saleOf } from "./sale.js";
import { type Signer, accountOf } from "./signer.js";
import type { Timekeeper } from "./timekeeper.js";
import { neverExecutes, othersMayPay, safeToPayAfresh, verdictOn } from "./verdict.js";
import { sleep, withTimeout } from "./wait.js";

/** Takes an `amount` of a hold, or with `all: true` all that is still held. */
export interface Capture {
  /** The id of the purchase that placed the hold. */
  hold: Hex;
  amount?: Amount | bigint;
  all?: true;
  /** Leaves the rest held for later captures. Otherwise the rest is released. */
  keepOpen?: boolean;
  /**
   * The shop's name for this capture, and its idempotency key: a hold gets one capture under each name.
   * `keepOpen` needs one. Otherwise the default is the hold's own.
   */
  reference?: string;
  /** They come out of the amount. Those that the hold names are paid in proportion, and need not be listed. */
  parts?: readonly PartOrder[];
}

/** A capture that has been checked. A release is one that takes nothing. */
export interface Step {
  hold: Hex;
  takes: bigint | "all";
  keepOpen: boolean;
  reference: string;
  parts: Part[];
}

const CAPTURE: Members<Capture> = { hold: 1, amount: 1, all: 1, keepOpen: 1, reference: 1, parts: 1 };
/** How many steps' proofs may be asked for at once. */
const MOST_PROOFS_OPEN = 8;
const RETRY_MS = 100;
/** After so long without a hold's receipt, its record is checked instead. */
const RECEIPT_PATIENCE_MS = 1500;
/** Takes its place once nothing else can confirm the hold. */
const SLOW_RECEIPT_PATIENCE_MS = 20_000;

const textOf = ({ payee, amount }: Part) => `${payee}=${amount}`;

export function releaseStep(hold: Hex): Step {
  if (!isPurchaseId(hold)) throw new MalformedError(`${hold} is not the id of a hold`);
  return { hold, takes: 0n, keepOpen: false, reference: "", parts: [] };
}

export function captureStep(capture: Capture): Step {
  const { hold, amount, all, keepOpen = false, reference = "", parts } = checkMembers(capture, CAPTURE);
  if (amount === undefined ? all !== true : all !== undefined) {
    throw new MalformedError("a capture needs either an amount, or `all: true` to take all that is held");
  }
  if (typeof keepOpen !== "boolean") throw new MalformedError("keepOpen must be true or false");
  if (keepOpen && (all || !reference)) {
    throw new MalformedError("keepOpen needs an amount, and a reference, which tells a retry from a second capture");
  }
  encodeReference(reference, 0);
  const takes = amount === undefined ? "all" : positive(amount);
  return { ...releaseStep(hold), takes, keepOpen, reference, parts: parseParts(parts) };
}

const inDoubt = () =>
  new UndecidedError(
    NO_ID,
    "this call took nothing, because only a node's word says what has become of the hold: name an index that has it",
  );

/** What a capturer needs of a client. `finalSeq` is the latest that it has reported as final. */
export interface HoldChain extends Chain {
  hold(id: Hex, options: LevelOptions): Promise<Hold | undefined>;
  records(keys: Hex[], options: LevelOptions): Promise<Records>;
  /** Returns the final hold, by a proof unless that is withheld. That it is closed is only a node's word. */
  finalHold(id: Hex): Promise<(Hold & { unproven: boolean }) | undefined>;
  timekeeper: Pick<Timekeeper, "beginProof" | "awaitProof">;
  noteFinal(seq: number): void;
  /** Has later reads begin at another node, and returns how many there are. */
  suspectNode(): number;
  wait(id: Hex, options: LevelOptions): Promise<ProvenReceipt>;
  finalSeq(): number;
  /** Waits until a hold's present final state is sealed. */
  sealHold(id: Hex): Promise<unknown>;
}

/** Makes one capture or release. An attempt gives undefined if it took nothing, because the hold was no longer as it had been read. */
export class Capturer {
  /** How many steps a node must show, to be past every record that led to a decline. */
  #leastSteps = 0;
  /** What the next attempt names. It is read with the hold. */
  #fence = 0;
  /** A denial, or a decline that did not fence. It is the answer only if the hold then shows that no other call has made the capture. */
  #no: unknown;
  /** A decline has proven the hold closed. */
  #closed = false;
  /** The hold's record is only a node's word. */
  #unproven = false;
  /** How often the ledger has contradicted a node. */
  #doubts = 0;
  readonly #patience: Patience;

  constructor(
    private readonly client: HoldChain,
    private readonly key: Signer,
    private readonly index: Pick<Index, "hold" | "payment"> | undefined,
    private readonly step: Step,
    private readonly level: Level,
    private readonly signal: AbortSignal,
  ) {
    checkLevel(level);
    this.#patience = new Patience(client.noteFinal);
  }

  async run(): Promise<IndexedPayment> {
    for (; ; await sleep(RETRY_MS, this.signal)) {
      const receipt = await this.#attempt().catch((verdict) => this.#throwOnceSealed(verdict));
      if (receipt) return receipt;
    }
  }

  /** Holds back an error that speaks of the hold's fate until that is sealed, if the call asks for a seal. */
  async #throwOnceSealed(verdict: unknown): Promise<never> {
    const ofFate =
      verdict instanceof HoldClosedError || (verdict instanceof CaptureError && verdict.reason === "captured_before");
    if (ofFate && this.level === "sealed") await this.client.sealHold(this.step.hold);
    throw verdict;
  }

  #at(level: Level): LevelOptions {
    return { level, signal: this.signal };
  }

  async #attempt(): Promise<IndexedPayment | undefined> {
    const said = (await this.#readHoldAndFence()) ?? (await this.#placedHold("provisional"));
    // Until it is final, what has closed the hold may yet be revoked.
    if (!said) return (await this.#placedHold("final")) ? undefined : this.#doubtClosure();
    if (said.captures.length > 0) {
      // A call that built on a step which is then revoked could be refused for nothing, or release what that gave back.
      const locked = await this.client.hold(this.step.hold, this.#at("locked"));
      if (locked?.held !== said.held) return undefined;
    }
    const provable = said.captures.length >= this.#leastSteps && !this.#refusesInDoubt(said);
    if (provable && (await this.#matchesReceipts(said, RECEIPT_PATIENCE_MS))) return this.#take(said);
    const confirmed = () => this.#confirmedHold();
    const hold = await confirmed()
      .then((found) => found ?? this.#placedHold("final").then(confirmed)) // It may have been too new.
      .catch(async (failure) => {
        if (provable && (await this.#matchesReceipts(said, SLOW_RECEIPT_PATIENCE_MS))) return said;
        throw failure;
      });
    if (!hold) return this.#doubtClosure();
    return this.#take(hold).catch((failure) => {
      const refused = failure instanceof CaptureError && failure.reason !== "captured_before";
      return refused && this.#unproven ? this.#doubtRefusal(hold, failure) : Promise.reject(failure);
    });
  }

  /** Answers a call that a node's word about the hold rules out. The ledger never sees such a call, so the index must agree. */
  #doubtRefusal(said: Hold, refusal: CaptureError): Promise<IndexedPayment | undefined> {
    return this.#recall().catch((verdict) => {
      if (verdict instanceof CaptureError) throw verdict;
      const status = verdict instanceof HoldClosedError ? verdict.status : undefined;
      if (status?.state === "open" && status.held === said.held && said.payee === accountOf(this.key)) throw refusal;
      return this.#doubtNode();
    });
  }

  async #readHoldAndFence(): Promise<Hold | undefined> {
    const [{ client, signal }, id] = [this, this.step.hold];
    if (firstFence(client.network)) void client.timekeeper.beginProof();
    const fence = readFence(client, holdFenceKey(id, accountOf(this.key)), signal);
    const hold = await client.hold(id, this.#at("provisional"));
    this.#fence = await fence;
    return hold;
  }

  async #confirmedHold(): Promise<Hold | undefined> {
    const hold = await this.client.finalHold(this.step.hold);
    if (!hold) return undefined;
    this.#unproven = hold.unproven;
    if (hold.unproven && !captureNamed(hold, this.step.reference)) await this.#second(hold);
    return hold;
  }

  /** Answers a call whose hold a node calls closed. Unless the index agrees, it asks the ledger. */
  async #doubtClosure(): Promise<IndexedPayment | undefined> {
    const asking = this.#askIndex();
    const known = await asking.catch(() => undefined);
    try {
      return await this.#recall(asking);
    } catch (verdict) {
      // Such an answer says nothing of what has closed it.
      const callsOpen = verdict instanceof HoldClosedError && (verdict.status?.state ?? "open") === "open";
      if (known && !callsOpen) throw verdict;
      if (this.#closed) throw known ? new HoldClosedError(undefined, "it calls the hold open") : verdict;
      if (this.#fence) await this.#probe();
      // An earlier call like this one may have closed it since the index answered.
      return this.#closed ? this.#doubtClosure() : this.#doubtNode();
    }
  }

  /** Sends a withdrawal, which takes nothing, and need not know the hold's payer. */
  async #probe(): Promise<void> {
    const own = accountOf(this.key);
    await this.#send((now) => withRelease(this.#plain(own, "", now), this.step.hold, own, WITHDRAWAL)).catch(
      (failure) => {
        if (!safeToPayAfresh(failure)) throw failure;
      },
    );
  }

  /** Has the hold read again at another node, until each has had its turn. */
  #doubtNode(): undefined {
    if (++this.#doubts > this.client.suspectNode()) throw inDoubt();
  }

  /**
   * Whether a record rules the call out for a reason that receipts may not prove, such as its unit.
   * They do prove that no more is held.
   */
  #refusesInDoubt(hold: Hold): boolean {
    try {
      if (!captureNamed(hold, this.step.reference)) this.#terms(hold, 0);
      return false;
    } catch (refusal) {
      return !(refusal instanceof CaptureError && refusal.reason === "exceeds_hold");
    }
  }

  /**
   * Whether a hold is just as its proven receipt and those of its steps made it.
   * If the node has hidden steps or misstated the unit, the ledger declines what they rule out.
   */
  async #matchesReceipts(hold: Hold, patienceMs: number): Promise<boolean> {
    const steps = hold.captures;
    if (steps.length > MAX_OPEN_CAPTURES || new Set(steps.map(({ id }) => id)).size < steps.length) return false;
    if (BigInt(hold.amount) - sumOf(steps) !== BigInt(hold.held)) return false;
    const prove = (id: Hex, level: Level) =>
      withTimeout(patienceMs, this.signal, (signal) => this.client.wait(id, { level, signal })).catch(() => undefined);
    const placed = await prove(this.step.hold, "provisional");
    let matches =
      placed?.details?.kind === "hold" &&
      (["payer", "payee", "reference"] as const).every((term) => placed[term] === hold[term]) &&
      totalOf(placed) === hold.amount &&
      (saleOf(placed).parts ?? []).map(textOf).join() === hold.parts.map(textOf).join();
    const wasMade = async (step: Hold["captures"][number]) => {
      const made = await prove(step.id, "locked");
      const terms = made && captureOf(made);
      if (!made || terms?.hold !== this.step.hold || !terms.keep_open) return false;
      return totalOf(made) === step.amount && captureNamed(hold, made.reference) === step;
    };
    for (let from = 0; matches && from < steps.length; from += MOST_PROOFS_OPEN)
      matches = (await Promise.all(steps.slice(from, from + MOST_PROOFS_OPEN).map(wasMade))).every(Boolean);
    return matches;
  }

  async #take(hold: Hold): Promise<IndexedPayment | undefined> {
    this.#checkPayee(hold);
    const earlier = captureNamed(hold, this.step.reference);
    if (earlier) return this.#repeat(earlier);
    if (this.#no) throw this.#no;
    try {
      return await this.#send((now) => this.#terms(hold, now));
    } catch (error) {
      const { why } = verdictOn(error);
      if (error instanceof DeclinedError) return this.#afterDecline(error, hold);
      if (why === "denied") this.#no = error;
      else if (why === "expired") this.#patience.bearExpiry();
      else throw error;
      return undefined;
    }
  }

  #afterDecline(decline: DeclinedError, hold: Hold): undefined {
    if (decline.reason === "overtaken") return void this.#patience.bearOvertaking(decline.receipt);
    if (decline.reason === "hold_closed" || decline.reason === "capture_mismatch") {
      this.#leastSteps = Math.max(this.#leastSteps, hold.captures.length + 1);
      return this.#unproven ? this.#doubtNode() : undefined;
    }
    if (this.#fence) throw decline;
    if (!firstFence(this.client.network)) this.#no = othersMayPay(decline); // Otherwise the chain has just switched.
  }

  /** Makes one attempt, and notes what its decline proves. */
  async #send(termsAt: (now: number) => Purchase): Promise<ProvenReceipt> {
    const { client, signal } = this;
    if (this.#fence) await client.timekeeper.awaitProof(signal); // By too late a time, the attempt could outlast a fence.
    const terms = termsAt(await client.time({ signal }));
    return client.pay(this.key, terms, this.#at(this.level)).catch((error) => {
      if (error instanceof DeclinedError) {
        client.noteFinal(error.receipt.seq);
        // Without a fence, it also answers a wrong payer.
        this.#closed = error.reason === "hold_closed" && (this.#fence > 0 || !this.#unproven);
      }
      throw error;
    });
  }

  /** Needs the index to agree wherever the ledger would accept a wrong capture that was built on a false record. */
  async #second({ held, parts }: Hold): Promise<void> {
    if (this.step.takes !== "all" || this.#fence) return;
    const status = (await this.#askIndex().catch(() => undefined))?.payment.hold;
    if (status?.held === held && (status.parts ?? []).map(textOf).join() === parts.map(textOf).join()) return;
    throw inDoubt();
  }

  #checkPayee({ payee }: { payee: Hex }): void {
    if (payee !== accountOf(this.key)) {
      throw new CaptureError("not_capturable", `the key is not that of the hold's payee, ${payee}`);
    }
  }

  /** Reads the hold once its purchase has reached a level. */
  async #placedHold(level: Level): Promise<Hold | undefined> {
    const noHold = new CaptureError("not_capturable", `no hold was placed with the id ${this.step.hold}`);
    try {
      if ((await this.client.wait(this.step.hold, this.#at(level))).details?.kind !== "hold") throw noHold;
    } catch (error) {
      if (!isPruned(error)) throw neverExecutes(error) ? noHold : error;
    }
    return this.client.hold(this.step.hold, this.#at(level));
  }

  #plain(payee: Hex, reference: string, now: number): Purchase {
    const expiry = Math.ceil((now + lifetimeFor(this.key)) / 1000);
    return {
      chain_id: this.client.network.chainId,
      payer: payee,
      payee,
      amount: "0",
      reference,
      expiry,
      salt: randomSalt(),
    };
  }

  #terms(hold: Hold, now: number): Purchase {
    const { takes, keepOpen, reference, parts } = this.step;
    const amount = takes === "all" ? BigInt(hold.held) : takes;
    const name = reference || (captureNamed(hold, hold.reference) ? "" : hold.reference);
    const plain: Purchase = { ...this.#plain(hold.payee, name, now), amount: `${amount}` };
    if (amount === 0n) return withRelease(plain, hold.id, hold.payer, this.#fence);
    if (amount > BigInt(hold.held)) {
      throw new CaptureError("exceeds_hold", `only ${formatAmount(hold.held)} is left of the hold`);
    }
    if (keepOpen) checkNewName(reference, (name) => !!captureNamed(hold, name));
    const unit = BigInt(hold.unit ?? 1);
    if (amount % unit || parts.some((part) => BigInt(part.amount) % unit)) {
      throw new CaptureError("not_capturable", `the capture and its parts must be multiples of ${formatAmount(unit)}`);
    }
    if (keepOpen && amount < BigInt(hold.held) && hold.captures.length >= MAX_OPEN_CAPTURES) {
      throw new CaptureError("not_capturable", `after ${MAX_OPEN_CAPTURES} captures, the next must close the hold`);
    }
    const unnamed = partsDue(hold, amount).filter((due) => {
      const named = parts.find(({ payee }) => payee === due.payee);
      if (named && BigInt(named.amount) < BigInt(due.amount)) {
        throw new CaptureError("not_capturable", `the hold gives ${due.payee} at least ${formatAmount(due.amount)}`);
      }
      return !named;
    });
    return withCapture(plain, {
      hold: hold.id,
      from: hold.payer,
      keep_open: keepOpen,
      raised: parts.length,
      parts: [...unnamed, ...parts],
      fence: this.#fence,
      held: takes === "all" ? hold.held : "0",
    });
  }

  /** Answers a call whose reference an open hold remembers. */
  async #repeat({ id, amount }: { id: Hex; amount: Amount }): Promise<IndexedPayment | undefined> {
    const differs = new CaptureError(
      "reference_used",
      `the capture "${this.step.reference}" had other terms, and took ${formatAmount(amount)}`,
    );
    if (BigInt(amount) !== this.step.takes || !this.step.keepOpen) throw differs;
    try {
      const receipt = await this.client.wait(id, this.#at(this.level));
      if (!this.#madeBy(receipt)) throw differs;
      return receipt;
    } catch (error) {
      if (safeToPayAfresh(error)) return undefined; // It has been revoked.
      if (!isPruned(error)) throw error;
    }
    return this.#recall().catch((failure) => {
      if (failure instanceof HoldClosedError && failure.status) throw differs;
      if (this.#unproven) throw inDoubt();
      throw new CaptureError("captured_before", "this capture was made earlier, and the nodes have pruned its receipt");
    });
  }

  /** Asks the index for the receipt of an earlier call like this one. */
  async #recall(asking = this.#askIndex()): Promise<IndexedPayment> {
    const { payment, steps } = await asking.catch((cause) => {
      const lacksIt = cause instanceof IndexError && ["not_found", "not_held"].includes(cause.reason);
      throw this.index && !lacksIt ? cause : new HoldClosedError(undefined, cause);
    });
    this.#checkPayee(payment);
    const earlier = steps.find((step) => this.#madeBy(step, payment.hold));
    if (!earlier) throw new HoldClosedError(payment.hold);
    return confirmIndexed(this.client, this.index!, earlier, this.level, { signal: this.signal });
  }

  /** Waits until the index has all that the client knows to be final. */
  async #askIndex(): Promise<HoldAnswer> {
    if (!this.index) throw new Error("none was named");
    for (
      const place = { level: "final", not_before: this.client.finalSeq() } as const;
      ;
      await sleep(INDEX_POLL_MS, this.signal)
    ) {
      try {
        return await this.index.hold(this.step.hold, place, { signal: this.signal });
      } catch (error) {
        if (!(error instanceof IndexError && error.reason === "behind")) throw error;
      }
    }
  }

  /** Whether a step of the hold did what this call asks for. Only a capture of all needs the status. */
  #madeBy(step: IndexedPayment, status?: HoldStatus): boolean {
    const [{ hold, takes, keepOpen, reference }, terms] = [this.step, captureOf(step)];
    const sameAmount = takes === "all" ? status?.released === "0" : BigInt(totalOf(step)) === takes;
    return (
      terms?.hold === hold &&
      sameAmount &&
      terms.keep_open === keepOpen &&
      [step.reference, ""].includes(reference) &&
      this.#namesPartsOf(step)
    );
  }

  /** Whether the call that made a step named the same parts as this one, in any order. */
  #namesPartsOf(step: IndexedPayment): boolean {
    const { parts = [], raised = 0 } = captureOf(step) ?? {};
    const sorted = (some: Part[]) => some.map(textOf).sort().join();
    return sorted(parts.slice(parts.length - raised)) === sorted(this.step.parts);
  }
}
