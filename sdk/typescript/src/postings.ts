// What a receipt of any kind asked for, and what it moved.

import { actKind } from "./act.js";
import type { Address, Amount, Execution, Posting, Terms } from "./api.js";
import { fromHex } from "./bytes.js";
import { sourceOf } from "./kind-capture.js";
import type { Kind } from "./kind.js";
import { kindOfTerms } from "./kinds.js";
import { parseAddress } from "./money.js";
import { sumOf } from "./parts.js";
import { transferKind } from "./transfer.js";

export function kindOf(receipt: Execution): Kind {
  if (receipt.act) return actKind;
  return receipt.transfer ? transferKind : kindOfTerms(receipt);
}

/** Returns the movements that a payment asked for, whatever its outcome. They name every account that it concerns. */
export function legs(receipt: Execution): Posting[] {
  const { payer, payee, amount, details } = receipt;
  return (
    kindOf(receipt).legs?.(receipt, fromHex(details?.raw ?? "0x").subarray(1)) ?? [
      { from: payer, to: payee, amount, type: "moved" },
    ]
  );
}

/** Returns the money that a payment moved, in order. There is none unless it was paid. It checks no proof. */
export function postings(receipt: Execution): Posting[] {
  return receipt.outcome === "paid" ? legs(receipt).filter(({ type }) => type !== "noted") : [];
}

/** Returns how much a payment asks to move from its payer to a payee, if it has such a leg. */
export function partFor(receipt: Execution, payee: Address): bigint | undefined {
  const own = legs(receipt).filter(
    ({ from, to, type }) => (type === "moved" || type === "captured") && from === sourceOf(receipt) && to === payee,
  );
  return own.length === 0 ? undefined : own.reduce((sum, { amount }) => sum + BigInt(amount), 0n);
}

/** Returns all that a purchase asks to move or to hold: its amount, and the parts that go to others. */
export function totalOf(terms: Terms): Amount {
  return `${sumOf(legs({ id: "0x", lane: 0, outcome: "paid", ...terms }).filter(({ type }) => type !== "noted"))}`;
}

/** Returns how much an account has received by a payment: nothing unless it was paid, and nothing by a hold. It checks no proof. */
export function receivedBy(receipt: Execution, account: string): Amount {
  const address = parseAddress(account);
  return `${sumOf(postings(receipt).filter(({ to, type }) => to === address && type !== "held"))}`;
}
