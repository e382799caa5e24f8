// The table of the kinds of payment in which the payer signs a purchase.

import type { Terms } from "./api.js";
import { fromHex } from "./bytes.js";
import { MalformedError } from "./errors.js";
import { cancelKind } from "./kind-cancel.js";
import { captureKind, releaseKind } from "./kind-capture.js";
import { admitKind, removeKind, setHomeKind } from "./kind-home.js";
import { keyKinds } from "./kind-keys.js";
import type { Kind } from "./kind.js";
import { holdKind, saleKind } from "./sale.js";

const purchase: Kind = { name: "purchase" };

/** Its details swap the root of a tree of its payer's tallies. */
export const refundKind = { name: "refund", code: 32 } satisfies Kind;

/** Before version 5, rival refunds share an id, so that the ledger executes only one of them. */
const uncappedRefund: Kind = { name: "refund", identity: (terms) => ({ ...terms, amount: "0", reference: "" }) };

/** A row of a payout. Its details are the payout's id, the row's rank and the run's plan. */
export const payoutKind = { name: "payout", code: 16 } satisfies Kind;

export const KINDS: Kind[] = [
  purchase,
  refundKind,
  uncappedRefund,
  saleKind,
  holdKind,
  captureKind,
  releaseKind,
  cancelKind,
  payoutKind,
  setHomeKind,
  admitKind,
  removeKind,
  ...keyKinds,
];

/** Refuses a kind that this library does not know, which may not be a payment at all. */
export function kindOfTerms({ details, refunds }: Pick<Terms, "details" | "refunds">): Kind {
  if (details === undefined) return refunds === undefined ? purchase : uncappedRefund;
  const [code = 0] = fromHex(details.raw);
  const kind = KINDS.find((kind) => kind.code === code && kind.name === details.kind);
  if (!kind) throw new MalformedError(`this library knows no payment of the kind ${JSON.stringify(details.kind)}`);
  return kind;
}
