// All that refunds need on a chain which has not switched to version 5. Its ledger checks nothing, so the clients keep the limit.
//
// Time is divided into windows, and a refund expires at the end of one. A refunder uses the window that the index's
// latest final block is in, so the index has every refund of the earlier windows. Within a window, the salt numbers the
// refunds from 0. The ledger executes only one for each number, so a refunder gets to a number only by learning of all before it.

import type { Amount, Purchase } from "./api.js";
import { toHex, u64 } from "./bytes.js";
import { DeclinedError, RefundError, SupersededError } from "./errors.js";
import type { IndexedPayment } from "./index-api.js";
import { confirmIndexed } from "./indexed.js";
import { sourceOf } from "./kind-capture.js";
import { totalOf } from "./postings.js";
import { purchaseId } from "./purchase.js";
import type { Refundable } from "./refundable.js";

/** All such refunds expire at a multiple of this, in every client. */
const WINDOW_SECONDS = 30;

/** What a refunder does in every version. `settle` returns an earlier call's refund, or else the amount to send. */
interface Steps {
  reference: string;
  settle(made: IndexedPayment[]): Promise<IndexedPayment | Amount>;
  pay(purchase: Purchase): Promise<IndexedPayment>;
}

/** Tries to refund within the index's present window. It returns nothing if the chain has left that window. */
export async function attemptUncapped(of: Refundable, steps: Steps): Promise<IndexedPayment | undefined> {
  await checkAmount(of);
  await checkRefundsHeld(of);
  const { refunds: settled, finalTime } = await of.list({ level: "locked", outcome: "any" });
  const terms = {
    chain_id: of.client.network.chainId,
    payer: of.payee,
    payee: sourceOf(of.original),
    reference: steps.reference,
    expiry: (Math.floor(finalTime / 1000 / WINDOW_SECONDS) + 1) * WINDOW_SECONDS,
    refunds: of.id,
  };
  for (let number = 0; ; number++) {
    const purchase: Purchase = { ...terms, amount: "0", salt: toHex(u64(number)) };
    const id = purchaseId(purchase);
    if (settled.some((refund) => refund.id === id)) continue;
    const amount = await steps.settle(settled.filter(({ outcome }) => outcome === "paid"));
    if (typeof amount === "object") return amount;
    if ((await of.client.time(of.options)) >= terms.expiry * 1000) return undefined;
    try {
      return await steps.pay({ ...purchase, amount });
    } catch (error) {
      if (error instanceof SupersededError) settled.push(error.by);
      // An earlier call may have sent the same terms. Since then the account may have been topped up, or the refund made.
      else if (error instanceof DeclinedError && error.receipt.time < of.began) settled.push(error.receipt);
      else throw error;
    }
  }
}

/** Demands a proof of a payment that claims to be a refund, since its id leaves its amount out. */
async function checkAmount({ client, index, original, options }: Refundable): Promise<void> {
  if (!original.refunds || "proof" in (await confirmIndexed(client, index, original, "locked", options))) return;
  throw new RefundError(
    "not_refundable",
    "it claims to be a refund, and no node in reach can prove its amount any more; name an archive",
  );
}

/** Throws unless the index has all earlier refunds. It keeps a split for any one party, but a refund only for its own two. */
async function checkRefundsHeld(of: Refundable): Promise<void> {
  if (of.received === BigInt(totalOf(of.original))) return; // The payment has no other party.
  const status = await of.index.status(of.options);
  await of
    .checkAccountHeld(status, of.payee)
    .catch((failure) => of.checkAccountHeld(status, sourceOf(of.original)).catch(() => Promise.reject(failure)));
}
