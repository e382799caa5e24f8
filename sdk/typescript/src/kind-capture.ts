// The two kinds by which a hold's payee takes money of it, or gives it up.

import type { Address, Amount, Hex, Terms } from "./api.js";
import { bytes20, bytes32, fromHex, millionths, u32, u8 } from "./bytes.js";
import type { Kind } from "./kind.js";
import { Fields, type Part, encodeParts, leftAfter, legsWithParts } from "./parts.js";
import { detailsOf } from "./sale.js";

/** The terms of a capture or a release. The hold's payee signs it, and so is its `payer` as well as its `payee`. */
export interface CaptureTerms {
  hold: Hex;
  /** The hold's payer. */
  from: Address;
  /** The rest stays held for later captures, and is not released. */
  keep_open: boolean;
  /** So many of the last `parts` may exceed their due. */
  raised?: number;
  parts: Part[];
  /** The one that stands for the hold, on a chain that has fences. */
  fence?: number;
  /** What must be left of the hold, if the capture says. It needs a `fence`. */
  held?: Amount;
}

const KEEPS_OPEN = 1;
const RAISED_SHIFT = 1;

function readRelease(details: Uint8Array): CaptureTerms {
  const fields = new Fields(details);
  const terms = { hold: fields.hex(32), from: fields.hex(20), keep_open: false, parts: [] };
  return fields.more ? { ...terms, fence: fields.number(4) } : terms;
}

function readCapture(details: Uint8Array): CaptureTerms {
  const fields = new Fields(details);
  const name = { hold: fields.hex(32), from: fields.hex(20) };
  const flags = fields.number(1);
  const terms = {
    ...name,
    keep_open: (flags & KEEPS_OPEN) !== 0,
    parts: fields.parts(),
  };
  const raised = flags >> RAISED_SHIFT;
  const [fence, held] = fields.more ? [fields.number(4), fields.amount()] : [0, "0" as const];
  return { ...terms, ...(raised > 0 && { raised }), ...(fence > 0 && { fence }), ...(held !== "0" && { held }) };
}

export const captureKind = {
  name: "capture",
  code: 3,
  legs({ payee, amount }, details) {
    const { from, parts } = readCapture(details);
    return legsWithParts({ from, to: payee, amount, type: "captured" }, parts);
  },
} satisfies Kind;

export const releaseKind = {
  name: "release",
  code: 4,
  legs: ({ payee }, details) => [{ from: readRelease(details).from, to: payee, amount: "0", type: "noted" }],
} satisfies Kind;

/** Turns a plain purchase, whose amount is all that is to be taken, into a capture. */
export function withCapture<T extends Terms>(plain: T, terms: CaptureTerms): T {
  const { hold, from, keep_open, raised = 0, parts, fence, held = "0" } = terms;
  const fenced = fence ? [u32(fence), millionths(held)] : [];
  const flags = (keep_open ? KEEPS_OPEN : 0) | (raised << RAISED_SHIFT);
  const details = detailsOf(captureKind, bytes32(hold), bytes20(from), u8(flags), encodeParts(parts), ...fenced);
  return {
    ...plain,
    amount: leftAfter(parts, plain.amount, plain.payee, 0n),
    details,
  };
}

/** Turns a plain purchase into the release of the hold that an account has placed. */
export function withRelease<T extends Terms>(plain: T, hold: Hex, from: Address, fence?: number): T {
  return {
    ...plain,
    amount: "0",
    details: detailsOf(releaseKind, bytes32(hold), bytes20(from), ...(fence ? [u32(fence)] : [])),
  };
}

/** Returns the terms of a capture or a release. */
export function captureOf({ details }: Pick<Terms, "details">): CaptureTerms | undefined {
  const raw = fromHex(details?.raw ?? "0x");
  if (raw[0] === releaseKind.code) return readRelease(raw.subarray(1));
  return raw[0] === captureKind.code ? readCapture(raw.subarray(1)) : undefined;
}

/** Returns the account whose money a payment is about: its payer, or for a capture and a release the hold's. */
export const sourceOf = (terms: Terms): Address => captureOf(terms)?.from ?? terms.payer;
