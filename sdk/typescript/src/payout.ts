// Many payments from one account, each at most once. It follows the Go client's PayOut.

import { randomBytes } from "@noble/hashes/utils.js";
import type { Address, Amount, Genesis, Hex, Purchase, Records, Reason } from "./api.js";
import { Tag, bytes20, fromHex, hash, join, millionths, toHex, u32 } from "./bytes.js";
import type { Found } from "./confirmed.js";
import { DeclinedError, KestrelError, MalformedError, ProofError } from "./errors.js";
import { payoutKind } from "./kinds.js";
import { formatAmount, parseAddress } from "./money.js";
import { isForbidden, payoutLogin } from "./login.js";
import { checkNewName, otherForms } from "./name.js";
import { OPTIONS, type Options, checkMembers } from "./options.js";
import { isPruned } from "./parent.js";
import { Fields, positive, sumOf } from "./parts.js";
import { DATED_SINCE, cleanPayoutName, payoutDayOf, refusalOfDay } from "./payout-date.js";
import { type MeansCalls, checkWholeUnits, lackOfAuthority, lackOfFunds, meansOf } from "./payout-means.js";
import {
  PURCHASE_LIFETIME_MS,
  SLOT_MS,
  checkPayee,
  encodeReference,
  mayPrompt,
  purchaseId,
  randomSalt,
} from "./purchase.js";
import { recordKey } from "./records.js";
import { detailsOf } from "./sale.js";
import { type Signer, accountOf } from "./signer.js";
import { verdictOn } from "./verdict.js";
import { abortable, sleep, withTimeout } from "./wait.js";

export interface Payout {
  /**
   * The payer's name for it, such as "salaries-2027-01". Under one name, each row is paid at most once, ever.
   * It must hold a date or a month, and the payout closes 35 days after that. Padding and the form of accents do not count.
   */
  id: string;
  rows: readonly PayoutRow[];
}

/** One payment. It is known by its payee, amount and reference, wherever it stands. Equal rows are separate payments. */
export interface PayoutRow {
  payee: string;
  amount: Amount | bigint;
  reference?: string;
}

export interface PayoutOptions extends Options {
  /** Makes all the checks and finds what has been paid, but sends nothing. With only one node it calls no row unpaid, but undecided. */
  dryRun?: boolean;
  /** The most rows to send in a second. The default, 1,400, leaves room for tills under a node's usual limit. */
  rate?: number;
  /** Is told of each row that is found to be paid, or is dealt with. That it is paid is one node's word until the call ends. */
  onResult?: (row: number, result: RowResult) => void;
}

/** What became of a row. Another run tries again whatever is neither paid, nor already paid by another run. */
export interface RowResult {
  /** It is `declined` only once no earlier run can pay it either. That takes a second attempt, 12 s after the run's first decline. */
  state: "unpaid" | "paid" | "already_paid" | "declined" | "undecided";
  /** That of the purchase that was paid, declined or left undecided. A paid row's is left out if it could not be confirmed, and may then be another run's. */
  id?: Hex;
  /** Why it was declined. An undecided row has one if another run could still pay it. */
  reason?: Reason;
  /** A dry run has the state on the word of two nodes, or of the client's only one. No read can prove a row unpaid, so pay it only under the same id. */
  unproven?: boolean;
  /** The row is proven to be paid, but its id is the word of two nodes, or of the client's only one. That is usual above 256 rows. `wait` proves it. */
  idUnproven?: boolean;
}

/**
 * A payout was refused, and nothing was paid: its id has no date or one too far ahead (`date`), or one over 35 days ago
 * (`closed`), the nodes do not find a paid row among these (`changed`, which has no proof), the account is frozen or cannot afford it (`funds`), or the key may not sign it all (`denied`).
 * Or some rows are not known to be paid (`incomplete`).
 */
export class PayoutError extends KestrelError {
  override name = "PayoutError";

  constructor(
    readonly reason: "date" | "closed" | "changed" | "funds" | "denied" | "incomplete",
    message: string,
    /** One for each row, if the payout is incomplete. */
    readonly results?: RowResult[],
    options?: ErrorOptions,
  ) {
    super(message, options);
  }
}

const [PAYOUT_TABLE, ROW_TABLE] = [5, 6];
/** How many rows may be on their way at once, and how often one may expire before the run stops. */
const [MOST_OPEN, ATTEMPTS] = [512, 3];
/** Beyond this time a row narrows the window. That can double before it shows, which must still fit a purchase's lifetime. */
const SLOW_ROW_MS = 3000;
/** How many rows' proofs may be asked for at once. */
const MOST_PROOFS_OPEN = 16;
/** How many rows of other runs are worth a proof each. An old one costs 50 calls of a node's rate. */
const MOST_ROWS_PROVEN = 256;
/** Ends the wait for the receipt of a row that is said to be paid. An invented one stays pending until its expiry. */
const PROOF_PATIENCE_MS = 20_000;
/** A run that has paid no row for so many seconds is taken to have ended. */
const RIVAL_PATIENCE = 5;
/** The longest that an attempt at a row can execute, with a second each for its expiry's rounding and the clocks. */
const ROW_LIFETIME_MS = PURCHASE_LIFETIME_MS + 2000;

interface Row {
  index: number;
  payee: Address;
  amount: Amount;
  reference: string;
  /** Tells equal rows apart. */
  rank: number;
  /** The hash under which the ledger remembers it. */
  name: Hex;
  result: RowResult;
  /** It is paid, and that has been checked for this very row. */
  proven?: boolean;
}

/** What a payout needs of its client beyond the public calls. */
interface Payer {
  /** Returns the locked records of some of the account's rows, as of a seq or later. */
  rows(keys: Hex[], notBefore: number): Promise<Records>;
  /** Pays until the purchase is locked, on a node's word. */
  pay(purchase: Purchase): Promise<unknown>;
  /** Pays until the purchase is proven to be final. */
  payProven(purchase: Purchase): Promise<unknown>;
  /** Whether `pay` proves each purchase after all. */
  proves: boolean;
  /** Resolves once the validators' keys prove that the purchase is paid. */
  prove(id: Hex, signal: AbortSignal): Promise<unknown>;
  /** Is `rows` for final records, on the word of two nodes. */
  agreedRows(keys: Hex[]): Promise<Found>;
  /** Whether a condition holds of a final record, on the word of two nodes, or alone on that of the client's only one. */
  agreedThat(key: Hex, holds: (found: Found) => boolean): Promise<{ met: boolean; alone: boolean }>;
  /** Returns a final record by a proof, or else by the word of two nodes. */
  confirmed(key: Hex): Promise<Found>;
  /** Whether the chain's time has reached this one, by a proof. */
  hasPassed(time: number): Promise<boolean>;
  /** The chain's time, which no node can put forward. */
  provenTime(signal: AbortSignal | undefined): Promise<number>;
  /** Makes final reads wait for all that has been locked. */
  expectFinal(): void;
}

function readRows(given: readonly PayoutRow[], payer: Address, id: Uint8Array): Row[] {
  const seen = new Map<string, number>();
  return given.map((row, index) => {
    try {
      const { payee, amount, reference = "" } = checkMembers(row, { payee: 1, amount: 1, reference: 1 });
      const text = encodeReference(reference, 0).subarray(1);
      const terms = { payee: checkPayee(parseAddress(payee)), amount: `${positive(amount)}` as const, reference };
      const alike = JSON.stringify(terms);
      const rank = seen.get(alike) ?? 0;
      seen.set(alike, rank + 1);
      const parties = join(bytes20(payer), bytes20(terms.payee));
      const name = toHex(hash(Tag.payoutRow, parties, id, u32(rank), millionths(terms.amount), text).subarray(0, 20));
      return { index, ...terms, rank, name, result: { state: "unpaid" } };
    } catch (cause) {
      throw new MalformedError(`row ${index + 1}: ${(cause as Error).message}`, { cause });
    }
  });
}

const payoutNamed = (id: string) => hash(Tag.payout, new TextEncoder().encode(id)).subarray(0, 16);
const isPaid = ({ result }: Row) => result.state === "paid" || result.state === "already_paid";
/** Another run may yet pay such a row, so `onResult` is not told of it at once. */
const isDeclinedForNow = ({ result }: Row) => result.state === "undecided" && result.reason !== undefined;
const isOpen = (row: Row) => row.result.state === "unpaid" || isDeclinedForNow(row);
const isOvertaken = ({ result }: Row) => result.reason === "payout_changed";
const keyOf = ({ name }: Row) => recordKey(ROW_TABLE, bytes20(name));

/**
 * Names the rows, whatever their order. Each payee sees the name, and could test guesses at the other rows but for
 * the secret. Only an Ed25519 key signs the same way each time, so no other is asked.
 */
export async function listOf(key: Signer, rows: readonly Row[]): Promise<Uint8Array> {
  const secret = fromHex(key.publicKey).length === 32 ? await payoutLogin(key) : toHex(randomBytes(32));
  const names = new Uint8Array(20 * rows.length);
  for (const [i, name] of rows
    .map((row) => row.name)
    .sort()
    .entries())
    names.set(bytes20(name), 20 * i);
  return hash(Tag.payoutList, hash(Tag.payoutList, new TextEncoder().encode(secret)), names).subarray(0, 8);
}

/** Tells by a paid row's expiry which chain it was signed for: this one, or one that it goes on from. */
function chainOfRow(expiry: number, chainId: Hex, { parent }: Genesis): Hex {
  const inParent = parent && expiry <= Math.ceil((parent.base.slot * SLOT_MS + PURCHASE_LIFETIME_MS) / 1000) + 1;
  return inParent ? chainOfRow(expiry, parent.chain_id, parent.genesis) : chainId;
}

function stateIn({ records: [record] }: Found) {
  const fields = record && new Fields(fromHex(record.value));
  return (
    fields && { closes: fields.number(4), rows: fields.number(4), total: BigInt(fields.amount()), list: fields.hex(8) }
  );
}

type State = NonNullable<ReturnType<typeof stateIn>>;

function closedPayout({ rows, total }: State): PayoutError {
  const paid = `${rows} rows for ${formatAmount(total)}`;
  return new PayoutError("closed", `the payout is closed: it paid ${paid}, but the chain no longer knows which`);
}

type RowReader = (keys: Hex[]) => Promise<Found>;

/** One call of `payOut`. */
export class PayoutRun {
  rows!: readonly Row[];
  /** That of the record that sums up the paid rows. */
  stateKey!: Hex;
  readonly #account: Address;
  #name!: string;
  #id!: Uint8Array;
  readonly #day: number;
  readonly #rate: number;
  #list: Uint8Array = new Uint8Array();
  /** Rows were sent to find out whether they are paid. */
  #askedLedger = false;
  /** No second node can confirm to a dry run that rows are unpaid. */
  #hasOneWitness = false;
  /** When earlier runs' attempts have all expired. The first decline sets it. */
  #earlierRunsEnd: number | undefined;

  constructor(
    private readonly client: MeansCalls,
    private readonly payer: Payer,
    private readonly key: Signer,
    payout: Payout,
    private readonly options: PayoutOptions,
  ) {
    const { id, rows } = checkMembers(payout, { id: 1, rows: 1 });
    this.#rate = checkMembers(options, { ...OPTIONS, dryRun: 1, rate: 1, onResult: 1 }).rate ?? 1400;
    if (typeof id !== "string" || cleanPayoutName(id) === "") throw new MalformedError("a payout needs an id");
    if (!Array.isArray(rows) || rows.length === 0) throw new MalformedError("the payout has no rows");
    if (!(this.#rate > 0)) throw new MalformedError("a payout's rate must be above zero");
    if (![undefined, true, false].includes(options.dryRun)) throw new MalformedError("dryRun must be true or false");
    this.#account = accountOf(key);
    this.#day = payoutDayOf(id);
    this.#nameRows(id, rows);
  }

  #nameRows(name: string, rows: readonly PayoutRow[]): void {
    this.#name = name;
    this.#id = payoutNamed(name);
    this.stateKey = recordKey(PAYOUT_TABLE, bytes20(this.#account), this.#id);
    this.rows = readRows(rows, this.#account, this.#id);
  }

  async run(): Promise<RowResult[]> {
    const results = () => this.rows.map((row) => row.result);
    const incomplete = (cause: unknown) =>
      new PayoutError("incomplete", `the payout is incomplete: ${cause}`, results(), { cause });
    const state = await this.#plan().catch((cause) => Promise.reject(this.#askedLedger ? incomplete(cause) : cause));
    if (this.options.dryRun) {
      await this.#proveEach(this.#confirmByRecords);
      for (const row of this.#unpaid())
        row.result = { state: this.#hasOneWitness ? "undecided" : "unpaid", unproven: true };
      return results();
    }
    const list = (this.#list = await abortable(listOf(this.key, this.rows), this.options.signal));
    // The count of paid rows lets this list take over from another. One that is too high could get a changed row paid again.
    if (state?.list !== toHex(list))
      await this.#proveEach(this.#askLedger).catch((cause) => {
        this.#doubtUnproven();
        throw this.#askedLedger ? incomplete(cause) : cause;
      });
    try {
      const plan = join(list, u32(this.rows.filter((row) => row.proven).length));
      await this.#sendAll(this.#unpaid(), (row) => this.#payRow(row, plan))
        .then(() => this.#settleDeclines(plan))
        .catch(async (failure) => {
          if (!(await this.#hasRival()) || !(await this.#paidByRival())) throw failure;
        })
        .finally(() => {
          for (const row of this.rows.filter(isDeclinedForNow)) this.options.onResult?.(row.index, row.result);
        })
        .catch(async (failure) => {
          for (const row of this.#unpaid()) if (row.result.id) this.#note(row, { ...row.result, state: "undecided" });
          await this.#prove(toHex(list)).catch(() => {}); // It marks the rows that it cannot prove.
          throw failure;
        });
      await this.#prove(toHex(list));
      const missing = this.rows.length - this.#paid().length;
      if (missing > 0) throw new KestrelError(`${missing} of its ${this.rows.length} rows were declined`);
    } catch (cause) {
      throw incomplete(cause);
    }
    return results();
  }

  #paid = () => this.rows.filter(isPaid);
  #unproven = () => this.#paid().filter((row) => !row.proven);
  #lockedRows: RowReader = (keys) => this.payer.rows(keys, 0);
  #unpaid = () => this.rows.filter(({ result }) => result.state === "unpaid");

  /**
   * Another run may be paying meanwhile, so the order of the reads matters: the means cover every row that is unpaid
   * later, and every row that the state counts is found later.
   */
  async #plan(): Promise<State | undefined> {
    const [client, signal] = [this.client, this.options.signal];
    const { balance } = await client.balance(this.#account, { level: "locked", signal });
    const means = await meansOf(client, this.key, BigInt(balance), { signal });
    await this.#cleanId();
    const state = await this.#recallEarlierRuns();
    if (!state) await this.#checkDate();
    const unpaid = this.#unpaid();
    if (unpaid.length === 0) return state;
    checkWholeUnits(means, unpaid);
    const [denied, short] = [lackOfAuthority(means, unpaid), lackOfFunds(means, unpaid)];
    if (denied) throw new PayoutError("denied", denied);
    if (short) throw new PayoutError("funds", short);
    return state;
  }

  /** Cleans the id, unless a payout began under it as it is. Version 0.2.0 took any. */
  async #cleanId(): Promise<void> {
    const clean = cleanPayoutName(this.#name);
    if (clean === this.#name || (await this.payer.agreedThat(this.stateKey, (found) => !!stateIn(found))).met) return;
    const given = this.rows.map(({ payee, amount, reference }) => ({ payee, amount, reference }));
    this.#nameRows(clean, given);
  }

  #isDated = () => this.client.network.committee.protocol >= DATED_SINCE;

  /**
   * Refuses a payout that cannot begin. A node could hide that it has begun, and the payer would then pay it again
   * under another id. So a real run sends its first row alone, and believes only the ledger's decline.
   */
  async #checkDate(): Promise<void> {
    const [first, signal] = [this.rows[0]!, this.options.signal];
    const refusal = this.#isDated() && refusalOfDay(this.#day, await this.client.time({ signal }));
    if (!refusal) return;
    if (!this.options.dryRun) {
      const plan = join(await abortable(listOf(this.key, this.rows), signal), u32(0));
      this.#askedLedger = true;
      const pay = (row: Row) => this.#payRow(row, plan, true);
      const failure = await this.#sendAll([first], pay).catch((failure) => failure);
      if (first.result.reason !== "payout_date") {
        this.#doubtUnproven();
        throw failure ?? new ProofError("a node has hidden that the payout has begun, or its date has just come");
      }
      this.#askedLedger = false;
    }
    const doubt = ". A dry run cannot prove that the payout has not begun, so run it for real before you change the id";
    throw new PayoutError(refusal.reason, refusal.message + (this.options.dryRun ? doubt : ""));
  }

  /**
   * Neither refuses a payout nor lets a dry run call rows unpaid on one node's word, since both invite paying in
   * another way. In a real run, the ledger declines a paid row that was hidden.
   */
  async #recallEarlierRuns(): Promise<State | undefined> {
    const state = stateIn(await this.client.records([this.stateKey], { level: "locked", signal: this.options.signal }));
    try {
      if (!state) await this.#checkNewId();
      else if ((await this.client.time({ signal: this.options.signal })) >= state.closes * 1000)
        throw closedPayout(state);
      else await this.#recallRows(state, this.#lockedRows);
    } catch (refusal) {
      if (!(refusal instanceof PayoutError)) throw refusal;
      return this.#recallConfirmed(refusal.message);
    }
    if (!this.options.dryRun || this.rows.every(isPaid)) return state;
    // The nodes' counts need not be equal, since another run may be paying.
    const countsMore = (found: Found) => (stateIn(found)?.rows ?? 0) > this.#paid().length;
    const { met: hidden, alone } = await this.payer.agreedThat(this.stateKey, countsMore);
    this.#hasOneWitness = alone;
    return hidden ? this.#recallConfirmed("more rows are paid") : state;
  }

  /** Finds the paid rows, or refuses the payout, by a proof or the word of two nodes. */
  async #recallConfirmed(claim: string): Promise<State> {
    const found = await this.payer.confirmed(this.stateKey);
    const state = stateIn(found);
    if (!state) throw new ProofError(`only one node says that ${claim}`);
    const [closes, provenTime] = [state.closes * 1000, (found.proof?.headers[0]?.slot ?? 0) * SLOT_MS];
    if (provenTime >= closes || (await this.payer.hasPassed(closes))) throw closedPayout(state);
    await this.#recallRows(state, this.payer.agreedRows);
    return state;
  }

  /** Throws unless all the rows that its state counts are among this run's. */
  async #recallRows(state: State, read: RowReader): Promise<void> {
    await this.#recall(this.#unpaid(), read);
    const strays = state.rows - this.#paid().length;
    if (strays > 0)
      throw new PayoutError(
        "changed",
        `${strays} paid rows are missing, or have another payee, amount or reference, or the nodes hide them`,
      );
  }

  async #checkNewId(): Promise<void> {
    const stateKey = (id: string) => recordKey(PAYOUT_TABLE, bytes20(this.#account), payoutNamed(id));
    const options = { level: "locked", signal: this.options.signal } as const;
    const { records } = await this.client.records(otherForms(this.#name).map(stateKey), options);
    checkNewName(this.#name, (id) => records.some(({ key }) => key === stateKey(id)));
  }

  /** Notes which of the rows are paid. */
  async #recall(rows: readonly Row[], read: RowReader): Promise<void> {
    for (const [row, id] of await this.#paymentsOf(rows, read)) this.#note(row, { state: "already_paid", id });
  }

  /** Returns the ids of the purchases that have paid any of the rows. */
  async #paymentsOf(rows: readonly Row[], read: RowReader): Promise<Map<Row, Hex>> {
    const [byKey, ids] = [new Map(rows.map((row) => [keyOf(row), row])), new Map<Row, Hex>()];
    const { records } = await read([...byKey.keys()]);
    for (const { key, value } of records) {
      const [row, fields] = [byKey.get(key), new Fields(fromHex(value))];
      const day = fromHex(value).subarray(24);
      if (!row) throw new ProofError("the node gave a record that was not asked for");
      const paid = this.#purchase(row, join(fromHex(fields.hex(12)), day), fields.number(4), fields.hex(8));
      const { chainId, genesis } = this.client.network;
      ids.set(row, purchaseId({ ...paid, chain_id: chainOfRow(paid.expiry, chainId, genesis) }));
    }
    return ids;
  }

  /** The plan ends with the day, if there is one. */
  #purchase({ payee, amount, reference, rank }: Row, plan: Uint8Array, expiry: number, salt: Hex): Purchase {
    const terms = { payer: this.#account, payee, amount, reference, expiry, salt };
    const details = detailsOf(payoutKind, join(this.#id, u32(rank), plan));
    return { chain_id: this.client.network.chainId, ...terms, details };
  }

  #note(row: Row, result: RowResult): void {
    row.result = result;
    if (!isDeclinedForNow(row)) this.options.onResult?.(row.index, result);
  }

  /** Sends no more rows once one has failed, but waits for those on their way. */
  async #sendAll(rows: Row[], attempt: (row: Row) => Promise<void>): Promise<void> {
    const [queue, failures] = [rows.map((row) => ({ row, attempts: ATTEMPTS })).reverse(), [] as unknown[]];
    // Only the worker whose turn is next has a timer, so none is left waiting after a failure.
    let [due, turn] = [0, Promise.resolve()];
    const waitUntil = async (time: number) => {
      const left = time - performance.now();
      if (failures.length === 0 && left > 0) await sleep(left, this.options.signal);
    };
    // A row ages while it waits for its signature. So a signer that may be slow begins with one worker, and gets more while rows are quick.
    const [least, workers] = [mayPrompt(this.key) ? 1 : MOST_OPEN, new Set<Promise<unknown>>()];
    let size = 0;
    const widen = () => (size++, workers.add(work().catch((failure) => failures.push(failure))));
    const work = async (): Promise<void> => {
      for (let next; (next = queue.pop());) {
        await this.payer.provenTime(this.options.signal); // Otherwise rows would gather behind a proof, and leave at once.
        const own = (due = Math.max(due + 1000 / this.#rate, performance.now()));
        await (turn = turn.then(() => waitUntil(own)));
        this.options.signal?.throwIfAborted();
        if (failures.length > 0) return;
        const began = performance.now();
        try {
          await attempt(next.row);
        } catch (failure) {
          if (verdictOn(failure).why !== "expired" || --next.attempts === 0) throw failure;
          queue.push(next);
        }
        const slow = performance.now() - began > SLOW_ROW_MS;
        if (slow && size > least) return void size--;
        if (!slow && size < MOST_OPEN) widen();
      }
      size--;
    };
    for (let i = 0; i < least; i++) widen();
    for (const worker of workers) await worker; // That includes those that are added meanwhile.
    if (failures.length > 0) throw failures[0];
  }

  async #attempt(row: Row, plan: Uint8Array): Promise<Purchase> {
    const now = await this.payer.provenTime(this.options.signal); // The next run outwaits this attempt.
    const day = this.#day > 0 && this.#isDated() ? u32(this.#day).subarray(2) : new Uint8Array();
    return this.#purchase(row, join(plan, day), Math.ceil((now + PURCHASE_LIFETIME_MS) / 1000), randomSalt());
  }

  async #payRow(row: Row, plan: Uint8Array, proves = false): Promise<void> {
    const dated = this.#isDated();
    const purchase = await this.#attempt(row, plan);
    const id = purchaseId(purchase);
    try {
      await (proves ? this.payer.payProven(purchase) : this.payer.pay(purchase));
    } catch (failure) {
      if (failure instanceof DeclinedError) {
        const { reason } = failure;
        if (reason === "already_paid") return this.#recallPaid(row, id, failure.receipt.seq);
        if (reason === "payout_date" && !dated && this.#isDated()) return this.#payRow(row, plan); // The chain has just switched.
        this.#note(row, { state: this.#stateAfter(failure), id, reason });
        if (reason === "payout_changed" || reason === "payout_date") throw failure;
        return;
      }
      const { answer, why } = verdictOn(failure);
      if (!why) this.#note(row, { state: "undecided", id });
      else if (answer === "undecided") row.result = { state: "unpaid", id }; // It stays open, since a rival may have paid it.
      throw failure;
    }
    row.proven = proves || this.payer.proves;
    this.#note(row, { state: "paid", id });
  }

  /**
   * Calls a row declined only if no earlier run's attempt can still pay it. Rows name no fence, so those must have
   * expired. They were signed before any of this run's declines, whose times are proven.
   */
  #stateAfter({ reason, receipt }: DeclinedError): RowResult["state"] {
    if (reason === "payout_changed") return "undecided"; // A rival may pay the row at any time.
    if (reason === "payout_date") return "declined"; // That refuses the other attempts too.
    const at = receipt.proof.headers[0]!.slot * SLOT_MS;
    return at < (this.#earlierRunsEnd ??= at + ROW_LIFETIME_MS) ? "undecided" : "declined";
  }

  /** Outwaits earlier runs' attempts, and then tries again the rows that were declined too early. */
  async #settleDeclines(plan: Uint8Array): Promise<void> {
    const { signal } = this.options;
    for (let round = 0; round < ATTEMPTS && this.rows.some(isDeclinedForNow); round++) {
      const left = this.#earlierRunsEnd! - (await this.client.time({ signal }));
      await sleep(Math.min(Math.max(left, 1000), ROW_LIFETIME_MS), signal);
      await this.#sendAll(this.rows.filter(isDeclinedForNow), (row) => this.#payRow(row, plan));
    }
  }

  /** Finds the payment of a row that was declined as already paid. */
  async #recallPaid(row: Row, id: Hex, seq: number): Promise<void> {
    try {
      await this.#recall([row], (keys) => this.payer.rows(keys, seq));
      if (!isPaid(row)) throw new ProofError(`the node hides the payment of row ${row.index + 1}`);
    } catch (failure) {
      this.#note(row, { state: "undecided", id });
      throw failure;
    }
  }

  /** Whether another run has paid rows since this one began. That may be why it failed, such as for its key's budget. */
  async #hasRival(): Promise<boolean> {
    const open = this.rows.filter(isOpen);
    await this.#recall(open, this.#lockedRows).catch(() => {}); // The final proof notices what this misses.
    return open.some(isPaid) || this.rows.some(isOvertaken);
  }

  /**
   * Waits for the run that has overtaken this one, and reports whether all the rows are then paid.
   * With another secret, the same rows have another list.
   */
  async #paidByRival(): Promise<boolean> {
    for (let idle = 0; !this.rows.every(isPaid) && idle < RIVAL_PATIENCE;) {
      const open = this.rows.filter(isOpen);
      await sleep(1000, this.options.signal);
      await this.#recall(open, this.#lockedRows);
      idle = open.some(isPaid) ? 0 : idle + 1;
    }
    return this.rows.every(isPaid);
  }

  /** Checks what the nodes have said of the rows. Those that still rest on one node's word become undecided. */
  async #prove(ownList: Hex): Promise<void> {
    const paid = this.#paid();
    if (paid.length === 0) return;
    // All paid rows belong to the state's list. If that is this run's, and its other rows are declined, their number tells which they are.
    const settled = this.rows.every((row) => isPaid(row) || row.result.state === "declined");
    const checked = this.#checkState(paid);
    try {
      if ((await checked.catch(() => undefined)) === ownList && settled) return await this.#proveIds();
      await this.#proveEach(this.#askLedger);
      await checked;
    } catch (failure) {
      this.#doubtUnproven();
      throw failure;
    }
  }

  #doubtUnproven(): void {
    for (const row of this.#unproven()) row.result = { ...row.result, state: "undecided" };
  }

  /**
   * Follows the proof of all rows at once, which does not say by which purchases they were paid: a node may have called
   * this run's decline paid. It drops the ids that it cannot confirm. The rows are paid all the same.
   */
  async #proveIds(): Promise<void> {
    const dropId = (row: Row) => Object.assign(row, { proven: true, result: { state: row.result.state } });
    if (this.#unproven().length > MOST_ROWS_PROVEN) {
      await this.#confirmByRecords(this.#unproven()).catch(() => {});
      // Old receipts are not worth a proof each.
      for (const row of this.#unproven()) if (row.result.state === "already_paid") dropId(row);
    }
    await this.#proveEach(this.#confirmByRecords).catch(() => {});
    this.#unproven().forEach(dropId);
  }

  /** Compares the payout's final record with the paid rows. It returns that record's list, if it is proven. */
  async #checkState(paid: Row[]): Promise<Hex | undefined> {
    const options = { signal: this.options.signal };
    this.payer.expectFinal();
    const proven = await this.client
      .provenRecord(this.stateKey, options)
      .catch((failure) => (isForbidden(failure) ? undefined : Promise.reject(failure)));
    const {
      rows = 0,
      total = 0n,
      list,
    } = stateIn(proven ?? (await this.client.records([this.stateKey], options))) ?? {};
    if (rows > paid.length) for (const row of this.#unpaid()) row.result = { state: "undecided" }; // Another run may have paid it.
    if (rows !== paid.length || total !== sumOf(paid)) {
      throw new ProofError(`the chain has ${rows} paid rows for ${formatAmount(total)}, but this run knows of others`);
    }
    return proven && list;
  }

  /**
   * Proves rows by their receipts, since a row's id stands for all its terms. Once one is pruned, it proves other runs'
   * rows by their records: asking every node for each receipt would wait as often for one that is silent.
   * It leaves them to another way if they are many, or if the nodes withhold those proofs.
   */
  async #proveEach(otherwise: (rows: Row[]) => Promise<void>): Promise<void> {
    const others = this.#unproven().filter(({ result }) => result.state === "already_paid");
    // What it fails to confirm is left to the proofs.
    if (others.length > MOST_ROWS_PROVEN) await otherwise(others).catch(() => {});
    const [queue, failures] = [this.#unproven().values(), [] as KestrelError[]];
    let [pruned, withheld] = [false, false];
    const proveRecord = async (row: Row) => {
      this.payer.expectFinal();
      const read: RowReader = ([key]) => this.client.provenRecord(key!, { signal: this.options.signal });
      const ids = withheld ? undefined : await this.#paymentsOf([row], read).catch(() => void (withheld = true));
      row.proven = ids !== undefined && ids.get(row) === row.result.id;
    };
    const work = async () => {
      for (const row of queue) {
        if (failures.length > 0) return;
        try {
          if (pruned && row.result.state === "already_paid") {
            await proveRecord(row);
            continue;
          }
          await withTimeout(PROOF_PATIENCE_MS, this.options.signal, (signal) =>
            this.payer.prove(row.result.id!, signal),
          );
          row.proven = true;
        } catch (failure) {
          if (row.result.state === "already_paid" && isPruned(failure)) {
            pruned = true;
            await proveRecord(row);
          } else failures.push(new KestrelError(`row ${row.index + 1}: ${failure}, although a node calls it paid`));
        }
      }
    };
    await Promise.all(Array.from({ length: MOST_PROOFS_OPEN }, work));
    if (failures.length > 0) throw failures[0];
    await otherwise(this.#unproven());
  }

  /**
   * Sends rows again that a node calls paid, for a proven decline. Their plan counts no paid rows,
   * so if the node has lied, they are paid only where they cannot repeat a row of another list.
   */
  #askLedger = (rows: Row[]): Promise<void> =>
    this.#sendAll(rows, async (row) => {
      this.#askedLedger = true;
      const purchase = await this.#attempt(row, join(this.#list, u32(0)));
      try {
        await this.payer.payProven(purchase);
        this.#note(row, { state: "paid", id: purchaseId(purchase) });
      } catch (failure) {
        if (!(failure instanceof DeclinedError && failure.reason === "already_paid")) throw failure;
        row.result = { state: "already_paid" };
      }
      row.proven = true;
    });

  /** Checks rows against the records on which two nodes agree. That is only good for a dry run, and for the ids of rows that are proven to be paid. */
  #confirmByRecords = async (rows: Row[]): Promise<void> => {
    const ids = await this.#paymentsOf(rows, this.payer.agreedRows);
    for (const row of rows) {
      row.proven = ids.get(row) === row.result.id;
      if (!row.proven) throw new ProofError(`only one node calls row ${row.index + 1} paid`);
      row.result = { ...row.result, ...(this.options.dryRun ? { unproven: true } : { idUnproven: true }) };
    }
  };
}
