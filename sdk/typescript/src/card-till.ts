// A till that finishes alone. It follows the Go client's CardTill.

import type { Hex, PaymentRequest } from "./api.js";
import { type TapEvent, TapMachine, type TapNews, type TapStore, succeeds } from "./card-state.js";
import { type Card, type CardTap, tapSigner } from "./card.js";
import type { Client } from "./client.js";
import { ClosedError, UndecidedError } from "./errors.js";
import type { Options } from "./options.js";
import { purchaseId } from "./purchase.js";
import { neverExecutes, ofAttempt } from "./verdict.js";
import { sleep } from "./wait.js";

export type { TapEvent, TapStore };

type Calls = Pick<Client, "readCard" | "recallDecline" | "track" | "wait">;

/** A tap expires at most so long after it is taken. */
const MOST_TAP_LIFE_SECONDS = 70;
/** After a round that has settled nothing, a till pauses for twice as long each time. */
const [LEAST_PAUSE_MS, LONGEST_PAUSE_MS] = [250, 30_000];

/** A TapMachine whose calls take turns. No turn lasts through an event. */
class OpenTap {
  /** Ends the present round with the nodes, and the pause after it. */
  round = new AbortController();
  #turn: Promise<unknown> = Promise.resolve();

  constructor(readonly machine: TapMachine) {}

  inTurn<T>(work: () => T | Promise<T>): Promise<T> {
    const done = this.#turn.then(work);
    this.#turn = done.catch(() => {});
    return done;
  }

  get toSend(): CardTap | undefined {
    return this.machine.state === "declined" ? undefined : this.machine.taps[0];
  }
}

/** Takes cards, and gets each tap paid after its card has left: past failed lanes and nodes, a revocation, and its own restart. */
export class CardTill {
  #closed = false;
  readonly #finishes = new Set<Promise<unknown>>();
  /** Those that are not settled. */
  readonly #taps = new Map<Hex, OpenTap>();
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
    for (const [id, text] of [...(await store.entries())]) till.#resume(id, text);
    return till;
  }

  /**
   * Is `Client.readCard`, but also saves the tap, and begins to pay it. The signal covers only the reading.
   * If it throws, nothing has been sent. If the store failed but kept the tap, that is paid when the till is next opened.
   */
  async take(card: Card, request: PaymentRequest, options: Options = {}): Promise<CardTap> {
    if (this.#closed) throw new ClosedError();
    const tap = await this.client.readCard(card, request, options);
    await this.#add(purchaseId(tap.purchase), JSON.parse(JSON.stringify(tap)));
    this.#begin(this.#forgetDeclinesBefore(tap.purchase.expiry - MOST_TAP_LIFE_SECONDS));
    return tap;
  }

  /** Resolves once the last event is done. Taps that are not settled stay saved. */
  async close(): Promise<void> {
    this.#closed = true;
    for (const { round } of this.#taps.values()) round.abort(new ClosedError());
    await Promise.all(this.#finishes);
  }

  #begin(work: Promise<unknown>): void {
    const finish = work.finally(() => this.#finishes.delete(finish));
    this.#finishes.add(finish);
  }

  #resume(id: Hex, text: string): void {
    try {
      const tap = new OpenTap(new TapMachine(id, this.store, text));
      if (!tap.toSend) return this.#remember(tap.machine);
      this.#taps.set(id, tap);
      this.#begin(this.#finish(tap));
    } catch (cause) {
      this.#begin(succeeds(() => this.onEvent({ id, error: new UndecidedError(id, cause), settled: false })));
    }
  }

  async #add(id: Hex, signed: CardTap): Promise<void> {
    const known = this.#taps.get(id);
    const tap = known ?? new OpenTap(new TapMachine(id, this.store));
    const adding = tap.inTurn(async () => {
      if (this.#taps.get(id) !== tap) return false; // It has just been settled.
      await tap.machine.add(signed);
      if (!tap.machine.level) tap.round.abort(); // A round that has a receipt must go on watching that.
      return true;
    });
    this.#taps.set(id, tap);
    if (!known) this.#begin(this.#finish(tap));
    if (!(await adding)) await this.#add(id, signed);
  }

  /** Goes to the nodes again and again, until the tap is settled. */
  async #finish(tap: OpenTap): Promise<void> {
    for (let pauseMs = LEAST_PAUSE_MS; ;) {
      const sent = await tap.inTurn(() => this.#beginRound(tap));
      if (!sent) return;
      const { signal } = tap.round;
      for await (const news of this.#follow(tap.machine.id, sent, signal)) {
        if (news.error instanceof ClosedError || (news.error as Error | undefined)?.cause instanceof ClosedError)
          return;
        if (news.step || neverExecutes(news.error) || !signal.aborted) await this.#report(tap, news);
      }
      if (tap.toSend === sent && (await succeeds(() => sleep(pauseMs, signal))))
        pauseMs = Math.min(2 * pauseMs, LONGEST_PAUSE_MS);
    }
  }

  #beginRound(tap: OpenTap): CardTap | undefined {
    tap.round = new AbortController();
    if (tap.toSend && !this.#closed) return tap.toSend;
    if (tap.machine.state === "declined") this.#remember(tap.machine);
    this.#taps.delete(tap.machine.id);
    return undefined;
  }

  async *#follow(id: Hex, sent: CardTap, signal: AbortSignal): AsyncGenerator<TapNews> {
    try {
      // A refusal has no proof, and the expiry will.
      if (sent.denied) yield { sent, step: await this.client.wait(id, { signal }) };
      else for await (const step of this.client.track(tapSigner(sent), sent.purchase, { signal })) yield { sent, step };
    } catch (error) {
      yield { sent, error: ofAttempt(error, sent.purchase) };
    }
  }

  async #report(tap: OpenTap, news: TapNews): Promise<void> {
    const { event, again } = await tap.inTurn(() => tap.machine.hear(news));
    if (!event) return;
    const kept = await succeeds(() => this.onEvent(event));
    await tap.inTurn(() => tap.machine.told(event, kept));
    if (again) await this.#report(tap, news);
  }

  /** Makes the account's next tap at the request a new attempt. */
  #remember({ id, taps }: TapMachine): void {
    this.client.recallDecline(id);
    this.#declined.set(id, taps[0]!.purchase.expiry);
  }

  /** Takes a time that has passed. No tap can repeat an attempt that has expired. If the store fails, the next start finds it. */
  async #forgetDeclinesBefore(past: number): Promise<void> {
    for (const [id, expiry] of this.#declined)
      if (expiry < past && this.#declined.delete(id)) await succeeds(() => this.store.delete(id));
  }
}
