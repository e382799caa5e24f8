// Reads an account's payments, and adds what a list needs to show each from that account's side.
import { ask } from "./api.js";

// askHistory takes a reference exactly. Only if no payment has that does it drop the spaces around it, which copying often adds.
export async function askHistory(address, query) {
  const account = address.toLowerCase(); // The index gets the capitals, which are a checksum.
  const list = (reference) => ask(`accounts/${encodeURIComponent(address)}/payments`, { ...query, reference, outcome: "any" });
  const trimmed = query.reference?.trim();
  const exact = trimmed && trimmed !== query.reference && (await list(query.reference).catch(excuse("not_held", "invalid_request")));
  const answer = exact?.payments?.length ? exact : await list(trimmed || query.reference);
  const fromOwnSide = async (payment) => ({ ...(await withLegs(payment)), ownPart: await ownPart(payment, account, query.level) });
  return { ...answer, payments: await Promise.all(answer.payments.map(fromOwnSide)) };
}

export const excuse = (...reasons) => (error) => (reasons.includes(error.reason) ? {} : Promise.reject(error));

// notHeld turns the index's word that it cannot know into an answer, for a view that has more to show.
export const notHeld = (error) => (error.reason === "not_held" ? { unknown: error.message } : Promise.reject(error));

// withLegs adds whom a payment was to pay. The index lists that only if it was paid.
export async function withLegs(payment) {
  if (payment.postings || !payment.total) return { ...payment, legs: payment.postings };
  const { legs } = await import("../js/sdk.js");
  return { ...payment, legs: legs(payment) };
}

// ownPart returns what one payee of a split got, and has given back. The payment's own sum is that of all its payees.
async function ownPart({ id, postings = [], refunded }, account, level) {
  const part = postings.length > 1 && postings.find(({ to }) => to === account);
  return part ? { amount: part.amount, refunded: refunded && (await refundedBy(account, id, refunded, level)) } : undefined;
}

// A view is renewed every few seconds, and these change only with the sum of all the payment's refunds.
const ownRefunds = new Map();

async function refundedBy(account, id, ofAll, level = "provisional") {
  const key = [account, id, ofAll].join();
  if (ownRefunds.has(key)) return ownRefunds.get(key);
  let [sum, lasting, page] = [0n, true];
  do {
    const { payments, refunded, next } = await ask(`payments/${id}/refunds`, { page, level, limit: 1000 });
    for (const refund of payments) if (refund.payer === account) sum += BigInt(refund.amount);
    lasting &&= refunded === ofAll && payments.every((refund) => refund.level !== "provisional");
    page = next;
  } while (page);
  if (lasting) ownRefunds.set(key, sum);
  return sum;
}
