// A till that finishes alone. It follows the Go client's CardTill.

import type { Hex, PaymentRequest, Progress } from "./api.js";
import { type Card, type CardTap, tapSigner } from "./card.js";
import type { Client } from "./client.js";
import { isWorthAnotherTry } from "./declines.js";
import { AlteredError, ClosedError, DeclinedError, DeniedError, UndecidedError } from "./errors.js";
import type { Options } from "./options.js";
import { purchaseId } from "./purchase.js";
import type { Signer } from "./signer.js";
import { neverExecutes } from "./verdict.js";

/** Keeps a till's taps until they are settled, and a declined one until a tap some minutes later. It has a `Map`'s methods, which may also return promises. */
export interface TapStore {
  /** Is done once the tap would survive a loss of power. It replaces any tap with that id. */
  set(id: Hex, tap: string): unknown;
  delete(id: Hex): unknown;
  entries(): Iterable<[Hex, string]> | Promise<Iterable<[Hex, string]>>;
}

/** News of a tap: a step that `track` would yield, a restart, or an error. */
export interface TapEvent {
  id: Hex;
  /** Is absent if the error is about a saved one that cannot be read. */
  tap?: CardTap;
  step?: Progress;
  /**
   * One of the errors of `pay`. Unless the event is settled, the tap stays saved. After a DeniedError the till never sends
   * it again, and only waits for the expiry. After any other it tries again when it is next opened.
   */
  error?: unknown;
  /**
   * The till has been opened again, and goes on with the tap. The event has no step. A provisional receipt from
   * before may have been revoked meanwhile, so stop showing it as paid. If it stands, it comes again.
   */
  resumed?: true;
  /** This is the tap's last event: a final receipt, a decline or an expiry. */
  settled: boolean;
}

type Calls = Pick<Client, "readCard" | "recallDecline" | "track" | "wait">;
type News = Pick<TapEvent, "step" | "error">;
type Origin = "taken" | "resumed";

/** A tap expires at most so long after it is taken. */
const MOST_TAP_LIFE_SECONDS = 70;

/** Takes cards, and gets each tap paid after its card has left: past failed lanes and nodes, a revocation, and its own restart. */
export class CardTill {
  #closed = false;
  readonly #finishes = new Map<AbortController, Promise<void>>();
  /** The expiries of the taps that are saved as declined. */
  readonly #declined = new Map<Hex, number>();

  private constructor(
    private readonly client: Calls,
    private readonly store: TapStore,
    private readonly onEvent: (event: TapEvent) => unknown,
  ) {}

  /**
   * Returns a till, which at once goes on with the taps that the store has.
   *
   * `onEvent` is called in order for each tap, and awaited, so do slow work elsewhere. A tap is forgotten only once its last event is done. So an event
   * may come again after a restart or a second tap: hand over goods once for each id. If it throws, the tap is paid all the same, and stays saved.
   */
  static async open(client: Calls, store: TapStore, onEvent: (event: TapEvent) => unknown): Promise<CardTill> {
    const till = new CardTill(client, store, onEvent);
    for (const [id, text] of [...(await store.entries())]) till.#begin(id, text, "resumed");
    return till;
  }

  /**
   * Is `Client.readCard`, but also saves the tap, and begins to pay it. The signal covers only the reading.
   * If it throws, nothing has been sent. If the store failed but kept the tap, that is paid when the till is next opened.
   */
  async take(card: Card, request: PaymentRequest, options: Options = {}): Promise<CardTap> {
    if (this.#closed) throw new ClosedError();
    const tap = await this.client.readCard(card, request, options);
    const [id, text] = [purchaseId(tap.purchase), JSON.stringify(tap)];
    await this.store.set(id, text);
    this.#begin(id, text, "taken");
    return tap;
  }

  /** Resolves once the last event is done. Taps that are not settled stay saved. */
  async close(): Promise<void> {
    this.#closed = true;
    for (const stop of this.#finishes.keys()) stop.abort(new ClosedError());
    await Promise.all(this.#finishes.values());
  }

  #begin(id: Hex, text: string, origin: Origin): void {
    if (this.#closed) return;
    const stop = new AbortController();
    const finish = this.#finish(id, text, origin, stop.signal).finally(() => this.#finishes.delete(stop));
    this.#finishes.set(stop, finish);
  }

  async #finish(id: Hex, text: string, origin: Origin, signal: AbortSignal): Promise<void> {
    let tap: CardTap, signer: Signer;
    try {
      signer = tapSigner((tap = JSON.parse(text)));
      if (purchaseId(tap.purchase) !== id) throw new AlteredError(id);
    } catch (cause) {
      return this.#report({ id, error: new UndecidedError(id, cause), settled: false });
    }
    if (tap.declined) return this.#remember(id, tap);
    // The till cannot know what the shop was last shown: saving that would put a write before every 'paid'.
    if (origin === "resumed") await this.#report({ id, tap, resumed: true, settled: false });
    for await (const news of this.#follow(id, tap, signer, signal)) {
      const settled = news.step ? ["final", "sealed"].includes(news.step.level) : neverExecutes(news.error);
      if (settled || news.step || !this.#closed) await this.#report({ id, tap, ...news, settled });
    }
    await this.#forgetDeclinesBefore(tap.purchase.expiry - MOST_TAP_LIFE_SECONDS);
  }

  /** Makes the account's next tap at the request a new attempt. */
  #remember(id: Hex, declined: CardTap): void {
    this.client.recallDecline(id);
    this.#declined.set(id, declined.purchase.expiry);
  }

  /** Takes a time that has passed. No tap can repeat an attempt that has expired. */
  async #forgetDeclinesBefore(past: number): Promise<void> {
    try {
      for (const [id, expiry] of this.#declined)
        if (expiry < past && this.#declined.delete(id)) await this.store.delete(id);
    } catch {
      // The next start finds it.
    }
  }

  async *#follow(id: Hex, tap: CardTap, signer: Signer, signal: AbortSignal): AsyncGenerator<News> {
    if (!tap.denied) {
      try {
        for await (const step of this.client.track(signer, tap.purchase, { signal })) yield { step };
      } catch (error) {
        // A shop that hears of a denial takes another payment. So it hears only once no restart can send this one.
        if (!(error instanceof DeniedError) || (await this.#markDenied(id, tap))) yield { error };
      }
    }
    // A denial has no proof, and the expiry will.
    if (tap.denied)
      yield await this.client.wait(id, { signal }).then(
        (step) => ({ step }),
        (error) => ({ error }),
      );
  }

  async #markDenied(id: Hex, tap: CardTap): Promise<boolean> {
    tap.denied = true;
    try {
      await this.store.set(id, JSON.stringify(tap));
      return true;
    } catch {
      return false;
    }
  }

  async #report(event: TapEvent): Promise<void> {
    try {
      await this.onEvent(event);
      const { id, tap, error, settled } = event;
      if (settled && tap && error instanceof DeclinedError && isWorthAnotherTry(error.receipt)) {
        this.#remember(id, tap);
        await this.store.set(id, JSON.stringify({ ...tap, declined: true }));
      } else if (settled) await this.store.delete(id);
    } catch {
      // The tap stays saved, so its last event comes again.
    }
  }
}
