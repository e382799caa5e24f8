// What the library must know of a kind of payment. CONTRIBUTING.md walks through a new one.

import type { Execution, Posting, Terms } from "./api.js";

export interface Kind {
  name: string;
  /** Opens the kind's details, if it has any. */
  code?: number;
  /** Set if a nonce guards it, and not an expiry. */
  neverExpires?: true;
  /** Returns the terms that the id is made from, if not all. */
  identity?(terms: Terms): Terms;
  /** Returns the movements that are asked for, unless that is just the amount, from the payer to the payee. */
  legs?(receipt: Execution, details: Uint8Array): Posting[];
  /** Whether the receipt's id and terms are those of the signed document that it encloses, if it does. */
  describes?(receipt: Execution): boolean;
}
