import type { Hex } from "./api.js";
import { DeniedError, KestrelError, RpcError } from "./errors.js";

// A denial is reported once it has lasted this long, at one node after another. A node can lag almost a second behind an authorization
// before it calls itself stale. And an earlier send may be executing, which takes longer to rule out.
const LASTS_MS = 1000;
const LASTS_AFTER_A_SEND_MS = 2000;

/** How long to wait before sending again after a denial that is not believed yet. */
const PAUSE_MS = LASTS_MS / 4;

/** Whether a node has refused a send because its key has no authority. */
export function isDenial(failure: unknown): boolean {
  return failure instanceof RpcError && failure.code > 1300 && failure.code < 1320;
}

/** Follows the refusals of one purchase's sends for their key. */
export class Denials {
  /** When the present run of them began, if the latest send was denied. */
  #first: number | undefined;
  #latest = 0;
  /** The sends that may have reached a lane, and are not known to be dropped. */
  #open = 0;

  get running(): boolean {
    return this.#first !== undefined;
  }

  /** How long it is until the next send. */
  get pauseMs(): number {
    return Math.max(this.#latest + PAUSE_MS - performance.now(), 0);
  }

  dropped(): void {
    this.#open--;
  }

  /** Takes the failure of a send, or nothing for its acceptance. Throws a DeniedError once a denial is to be believed. */
  weigh(id: Hex, failure?: unknown): void {
    const refusal = failure instanceof RpcError ? failure : undefined;
    if (!refusal || !isDenial(refusal)) {
      this.#first = undefined;
      if (!refusal?.refused) this.#open++;
      return;
    }
    this.#latest = performance.now();
    this.#first ??= this.#latest;
    const needed = this.#open > 0 ? LASTS_AFTER_A_SEND_MS : LASTS_MS;
    if (this.#latest - this.#first >= needed) throw new DeniedError(id, refusal);
  }
}

/** Is for another reason than the card's authority, such as the stamp. It is the cause of an UndecidedError. */
export class TapRefused extends KestrelError {
  override message = "the nodes refuse the tap";
}
