// What a till saves and reports of one purchase. All libraries play client/testdata/taps.txt, which has the transitions.

import type { Hex, Level, Progress, ProvenReceipt } from "./api.js";
import { type CardTap, tapSigner } from "./card.js";
import { isWorthAnotherTry } from "./declines.js";
import { TapRefused } from "./denials.js";
import { AlteredError, DeclinedError, DeniedError, UndecidedError, endedBy } from "./errors.js";
import { rank } from "./level.js";
import { purchaseId } from "./purchase.js";
import { neverExecutes } from "./verdict.js";

/** Keeps a till's taps until they are settled, and a declined one until a tap some minutes later. It has a `Map`'s methods, which may also return promises. */
export interface TapStore {
  /** Is done once the tap would survive a loss of power. It replaces any tap with that id. */
  set(id: Hex, tap: string): unknown;
  delete(id: Hex): unknown;
  /** Give a tap that cannot be read as empty, so that the others are still finished. */
  entries(): Iterable<[Hex, string]> | Promise<Iterable<[Hex, string]>>;
}

/** News of a tap: a step that `track` would yield, or an error. */
export interface TapEvent {
  id: Hex;
  /** Is absent if the error is about a saved one that cannot be read. */
  tap?: CardTap;
  step?: Progress;
  /**
   * One of the errors of `pay`. Unless the event is settled, the tap stays saved, and the till goes on with it. If the
   * tap is `denied`, as after a DeniedError, the till never sends it again, and only waits for the expiry.
   */
  error?: unknown;
  /** This is the tap's last event: a final receipt, a decline or an expiry. */
  settled: boolean;
}

/** A step or an error from the nodes, which were last sent a tap. */
export interface TapNews extends Pick<TapEvent, "step" | "error"> {
  sent: CardTap;
}

export type TapState = "gone" | "sending" | "shown" | "refused" | "declined";

const refusesTap = (error: unknown): boolean =>
  error instanceof DeniedError || (error instanceof UndecidedError && error.cause instanceof TapRefused);

const isLocked = (level: Level): boolean => rank(level) >= rank("locked");

const partialBlockOf = (receipt: ProvenReceipt): Hex | undefined => receipt.proof?.headers?.[0]?.hash;

/** Why a till cannot tell a tap's fate. The shop hears of each once, until there is other news. */
const [NO_DOUBT, NODES_CANNOT_SAY, CHAIN_HAS_ENDED] = [0, 1, 2];

/**
 * Asks no node. Begin each call only once the one before is done.
 * What a restart must know is saved before the shop hears of it, and what a restart may forget only afterwards.
 */
export class TapMachine {
  /** The latest first, since the cards of one account can all sign the same. Only a last one that is left can be denied or declined. */
  taps: CardTap[] = [];
  /** That of the receipt which the shop has last heard of, since the till was opened. */
  level: Level | undefined;
  /** A receipt that the shop may have seen, and that is not final. */
  #shown: ProvenReceipt | undefined;
  #doubt = NO_DOUBT;
  /** A card has signed since the latest event was made. */
  #retapped = false;

  /** Throws if the saved text cannot be used. */
  constructor(
    readonly id: Hex,
    private readonly store: TapStore,
    saved?: string,
  ) {
    if (saved === undefined) return;
    const { earlier = [], shown, ...latest } = JSON.parse(saved);
    this.taps = [latest, ...earlier];
    this.#shown = shown && { ...shown.receipt, level: shown.locked ? "locked" : "provisional", proof: shown.proof };
    for (const tap of this.taps) {
      tapSigner(tap);
      if (purchaseId(tap.purchase) !== id) throw new AlteredError(id);
    }
  }

  get state(): TapState {
    const [latest] = this.taps;
    if (!latest) return "gone";
    if (latest.declined) return "declined";
    if (this.#shown) return "shown";
    return latest.denied ? "refused" : "sending";
  }

  /** Makes a tap the one to send. Those of other cards stay, in case it is refused. */
  async add(tap: CardTap): Promise<void> {
    const others = this.taps.filter((old) => !old.denied && !old.declined && old.card !== tap.card);
    await this.#save([tap, ...others], this.#shown);
    [this.#doubt, this.#retapped] = [NO_DOUBT, true];
  }

  /**
   * Returns the next event that the news calls for, if any. Call `told` once the shop has had it.
   * If it is a revocation that the news only implies, the news must then be heard `again`.
   */
  async hear(news: TapNews): Promise<{ event?: TapEvent; again?: boolean }> {
    const [{ sent, ...told }, id, shown] = [news, this.id, this.#shown];
    const { step, error } = told;
    this.#retapped = false;
    if (shown && revokes(news, shown)) {
      const revocation = { level: "revoked", id, revoked: shown } as const;
      return { event: { id, tap: this.taps[0], step: revocation, settled: false }, again: step?.level !== "revoked" };
    }
    if (step?.level === "revoked") return {};
    const settled = step ? rank(step.level) >= rank("final") : neverExecutes(error);
    let tell: boolean;
    if (settled) tell = true;
    else if (step) tell = await this.#show(step);
    else if (refusesTap(error)) tell = !shown && (await this.#giveUp(sent));
    else tell = this.#noteDoubt(error);
    return tell ? { event: { id, tap: this.taps[0], ...told, settled } } : {};
  }

  /** Notes that the shop has had an event. If the store fails, or the shop has failed to `keep` it, that comes again after a restart. */
  async told({ step, error, settled }: TapEvent, kept: boolean): Promise<void> {
    if (step?.level === "revoked") [this.#shown, this.level, this.#doubt] = [undefined, undefined, NO_DOUBT];
    else if (!settled || this.#retapped)
      return; // The later tap gets a last event of its own.
    else {
      const stays = error instanceof DeclinedError && isWorthAnotherTry(error.receipt);
      [this.taps, this.#shown] = [stays ? [{ ...this.taps[0]!, declined: true }] : [], undefined];
    }
    if (kept) await succeeds(() => (this.state === "gone" ? this.store.delete(this.id) : this.#save(this.taps)));
  }

  async #save(taps: CardTap[], shown?: ProvenReceipt): Promise<void> {
    const [latest, ...earlier] = taps;
    const { level, proof, ...receipt } = shown ?? {};
    const locked = level === "locked" || undefined;
    const extras = { ...(earlier.length > 0 && { earlier }), ...(shown && { shown: { receipt, proof, locked } }) };
    await this.store.set(this.id, JSON.stringify({ ...latest, ...extras }));
    [this.taps, this.#shown] = [taps, shown];
  }

  /** Reports whether a receipt that is not final is news. If the store fails, the shop waits for the final one. */
  async #show(receipt: ProvenReceipt): Promise<boolean> {
    const shown = this.#shown;
    if (shown) {
      if (partialBlockOf(receipt) !== partialBlockOf(shown) || rank(receipt.level) < rank(shown.level)) return false;
      if (receipt.level === this.level && this.#doubt === NO_DOUBT) return false;
    }
    if (receipt.level !== shown?.level && !(await succeeds(() => this.#save(this.taps, receipt)))) return false;
    [this.#shown, this.level, this.#doubt] = [receipt, receipt.level, NO_DOUBT];
    return true;
  }

  /** Reports whether no tap is left. A shop that hears so takes another payment, so no restart may send this one. */
  async #giveUp(refused: CardTap): Promise<boolean> {
    const left = this.taps.filter(({ signature }) => signature !== refused.signature);
    if (left.length === 0) return succeeds(() => this.#save([{ ...refused, denied: true }]));
    await succeeds(() => this.#save(left));
    this.taps = left; // If the store has failed, a restart only tries it once more.
    return false;
  }

  #noteDoubt(error: unknown): boolean {
    const before = this.#doubt;
    this.#doubt = Math.max(before, endedBy(error) ? CHAIN_HAS_ENDED : NODES_CANNOT_SAY);
    return this.#doubt > before;
  }
}

/** Takes a node's word against a provisional receipt, unless that is another one: the node may be on a dead branch. */
function revokes({ step, error }: TapNews, shown: ProvenReceipt): boolean {
  if (!step) return neverExecutes(error) || (!isLocked(shown.level) && refusesTap(error));
  if (step.level === "revoked") return !isLocked(shown.level) && partialBlockOf(step.revoked) === partialBlockOf(shown);
  return isLocked(step.level) && partialBlockOf(step) !== partialBlockOf(shown);
}

export async function succeeds(work: () => unknown): Promise<boolean> {
  try {
    await work();
    return true;
  } catch {
    return false;
  }
}
