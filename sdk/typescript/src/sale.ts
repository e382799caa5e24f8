// The optional terms of a purchase, and the two kinds that carry them.

import type { Amount, Hex, Terms } from "./api.js";
import { bytes8, fromHex, join, millionths, toHex, u32, u8 } from "./bytes.js";
import { MalformedError } from "./errors.js";
import type { Kind } from "./kind.js";
import { Fields, type Part, encodeParts, leftAfter, legsWithParts } from "./parts.js";

/**
 * The optional terms of a purchase, which combine freely. Whatever they are, the purchase's `amount` is what its payee
 * receives: the price less the parts, and nothing for a hold. `totalOf` gives the price.
 */
export interface SaleTerms {
  /** They come out of the price, and go to others than the payee. All are paid, or none. */
  parts?: Part[];
  /** Only reserves the price until then, in seconds since 1970, for the payee to capture. */
  hold_until?: number;
  /** What the purchase says of the request that it pays. */
  request?: Hex;
  /** Makes the purchase an attempt that names a fence. */
  fence?: number;
  /** That of the request, if it has one. */
  nonce?: Hex;
}

const [HAS_PARTS, HAS_HOLD, HAS_REQUEST, HAS_FENCE, HAS_NONCE] = [1, 2, 4, 8, 16];
const LONGEST_HOLD_DAYS = 31;

function readSale(details: Uint8Array): { terms: SaleTerms; held: Amount } {
  const fields = new Fields(details);
  const [flags, terms]: [number, SaleTerms] = [fields.number(1), {}];
  let held: Amount = "0";
  if (flags & HAS_PARTS) terms.parts = fields.parts();
  if (flags & HAS_HOLD) [terms.hold_until, held] = [fields.number(4), fields.amount()];
  if (flags & HAS_REQUEST) terms.request = fields.hex(fields.number(1));
  if (flags & HAS_FENCE) terms.fence = fields.number(4);
  if (flags & HAS_NONCE) terms.nonce = fields.hex(8);
  return { terms, held };
}

export const saleKind = {
  name: "sale",
  code: 1,
  legs: ({ payer, payee, amount }, details) =>
    legsWithParts({ from: payer, to: payee, amount, type: "moved" }, readSale(details).terms.parts ?? []),
} satisfies Kind;

export const holdKind = {
  name: "hold",
  code: 2,
  legs: ({ payer, payee }, details) => [{ from: payer, to: payee, amount: readSale(details).held, type: "held" }],
} satisfies Kind;

/** Returns a kind's details as JSON carries them. */
export const detailsOf = ({ name, code }: { name: string; code: number }, ...fields: Uint8Array[]) => ({
  kind: name,
  raw: toHex(join(u8(code), ...fields)),
});

/** Encodes a request's nonce, or nothing if it has none. */
export function encodeNonce(nonce: Hex | undefined): Uint8Array {
  if (!nonce) return new Uint8Array();
  const bytes = bytes8(nonce);
  if (!bytes.some(Boolean)) throw new MalformedError("a request's nonce must not be zero");
  return bytes;
}

/** Returns a plain purchase, whose amount is the whole price, with a sale's terms added. */
export function withSale<T extends Omit<Terms, "payer">>(plain: T, terms: SaleTerms): T {
  const { parts = [], hold_until, request, fence, nonce } = terms;
  const own = leftAfter(parts, plain.amount, plain.payee);
  const flags =
    (parts.length > 0 ? HAS_PARTS : 0) +
    (hold_until ? HAS_HOLD : 0) +
    (request ? HAS_REQUEST : 0) +
    (fence ? HAS_FENCE : 0) +
    (nonce ? HAS_NONCE : 0);
  if (flags === 0) return plain;
  const fields = [u8(flags)];
  if (parts.length > 0) fields.push(encodeParts(parts));
  if (hold_until) fields.push(u32(hold_until), millionths(plain.amount));
  if (request) fields.push(u8(fromHex(request).length), fromHex(request));
  if (fence) fields.push(u32(fence));
  if (nonce) fields.push(encodeNonce(nonce));
  return { ...plain, amount: hold_until ? "0" : own, details: detailsOf(hold_until ? holdKind : saleKind, ...fields) };
}

/** Returns a purchase's optional terms. Any other kind than a sale or a hold has none. */
export function saleOf({ details }: Pick<Terms, "details">): SaleTerms {
  const raw = fromHex(details?.raw ?? "0x");
  return raw[0] === saleKind.code || raw[0] === holdKind.code ? readSale(raw.subarray(1)).terms : {};
}

/** Returns a caller's length of a hold, if the chain allows it. */
export function checkHoldMs(holdMs: number): number {
  if (typeof holdMs !== "number" || !(holdMs >= 1000 && holdMs <= LONGEST_HOLD_DAYS * 86_400_000)) {
    throw new MalformedError(`a hold lasts from a second to ${LONGEST_HOLD_DAYS} days`);
  }
  return holdMs;
}
