import type { Hex, Purchase } from "./api.js";
import { MalformedError } from "./errors.js";
import { signPaymentAsync } from "./purchase.js";
import type { Signer } from "./signer.js";

/** What a wallet without a connection hands to a gate or a till, for `Client.relay`. It holds no secret. */
export interface SignedPurchase {
  purchase: Purchase;
  /** That purchase, signed for one lane each. However many are sent, it executes once. */
  payments: Hex[];
}

/** Signs a purchase for some lanes, such as those that `Client.lanes` gave the gate. Like `purchaseOf`, it needs no node. */
export async function signOffline(key: Signer, purchase: Purchase, lanes: readonly number[]): Promise<SignedPurchase> {
  if (lanes.length === 0) throw new MalformedError("signing a purchase takes at least one lane");
  const payments: Hex[] = [];
  for (const lane of lanes) payments.push(await signPaymentAsync(purchase, key, lane));
  // The copy is written without the mark of a saved purchase. Every program that can relay knows details.
  return { purchase: { ...purchase }, payments };
}
