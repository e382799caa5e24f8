// All that the client takes on the word of nodes in place of a proof: an expiry or an act's fate before version 5 of the
// protocol, the expiry of a request that the ledger does not remember, and that an account has never been frozen.

import { KestrelError, UnprovenError } from "./errors.js";
import { redact } from "./url.js";

/** Another node may yet confirm an answer. */
export class Unconfirmed extends KestrelError {}

/** Collects the nodes that give one answer. They are known by their names, so one that is listed twice does not confirm itself. */
export class Quorum {
  readonly #said = new Set<string>();
  /** Those that lack the history or the method to tell. */
  readonly #unable = new Set<string>();

  constructor(private readonly urls: readonly string[]) {}

  /**
   * Takes a node's claim, and returns once that is another's too. Until then it throws an Unconfirmed,
   * or an UnprovenError if no other can tell. One that is out of reach may be able to.
   */
  hear(node: number, claim: UnprovenError["claim"]): void {
    if (this.#said.add(redact(this.urls[node]!)).size > 1) return;
    if (this.urls.map(redact).every((name) => this.#said.has(name) || this.#unable.has(name)))
      throw new UnprovenError(claim);
    throw new Unconfirmed(`only one node says that it ${claim}`);
  }

  unable(node: number): void {
    this.#unable.add(redact(this.urls[node]!));
  }

  clear(): void {
    this.#said.clear();
    this.#unable.clear();
  }
}
