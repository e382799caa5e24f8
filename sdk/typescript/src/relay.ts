import { ed25519 } from "@noble/curves/ed25519.js";
import type { Hex, Purchase } from "./api.js";
import { fromHex, toHex } from "./bytes.js";
import { MalformedError } from "./errors.js";
import { KIND_ETHEREUM } from "./ethereum-signer.js";
import type { Network } from "./network.js";
import { checkMembers } from "./options.js";
import { SCHEME_P256, SCHEME_WEBAUTHN } from "./p256.js";
import { Fields } from "./parts.js";
import { FOR_ACCOUNT, KIND_ED25519, checkSaved, encodeTerms, paymentDigest, signPaymentAsync } from "./purchase.js";
import { type Signer, addressOf } from "./signer.js";

const LANES = 3;

/** What a wallet without a connection hands to a gate or a till, for `Client.relay`. It holds no secret. */
export interface SignedPurchase {
  purchase: Purchase;
  /** That purchase, signed for one lane each. However many are sent, it executes once. */
  payments: Hex[];
}

/**
 * Signs a purchase for some lanes, such as those that `Client.lanes` gave the gate. It needs no node.
 * Take the purchase from the gate's `purchaseFor`, which knows of earlier declines.
 */
export async function signOffline(key: Signer, purchase: Purchase, lanes: readonly number[]): Promise<SignedPurchase> {
  if (lanes.length === 0) throw new MalformedError("signing a purchase takes at least one lane");
  const payments: Hex[] = [];
  for (const lane of lanes) payments.push(await signPaymentAsync(purchase, key, lane));
  // The copy is written without the mark of a saved purchase. Every program that can relay knows details.
  return { purchase: { ...purchase }, payments };
}

/** Returns some lanes that are at work. If those are too few, their neighbours fill up. */
export function lanesNear(network: Network, live: readonly number[]): number[] {
  const near = Array.from({ length: LANES }, (_, steps) => live.map((lane) => network.laneFrom(lane, steps)));
  return [...new Set(near.flat())].slice(0, LANES);
}

/** Refuses payments that are not the purchase. They could pay, while the purchase itself expires. */
export function checkSigned(signed: SignedPurchase): SignedPurchase {
  const { purchase, payments } = checkMembers(signed, { purchase: 1, payments: 1 });
  if (!Array.isArray(payments) || payments.length === 0) throw new MalformedError("the purchase is signed for no lane");
  checkSaved(purchase);
  if (!payments.every((payment) => isPaymentOf(purchase, new Fields(fromHex(payment)))))
    throw new MalformedError("a payment is not the purchase, signed by its payer");
  return { purchase, payments };
}

function isPaymentOf(purchase: Purchase, payment: Fields): boolean {
  const [chain, lane, code] = [payment.hex(32), payment.number(1), payment.number(1)];
  const [kind, account] = [code & ~FOR_ACCOUNT, code & FOR_ACCOUNT ? payment.hex(20) : undefined];
  if (![KIND_ED25519, KIND_ETHEREUM, SCHEME_P256, SCHEME_WEBAUTHN].includes(kind)) return false;
  const endorser = kind === SCHEME_P256 || kind === SCHEME_WEBAUTHN ? readEndorser(kind, payment) : undefined;
  const sendKey = kind === KIND_ETHEREUM ? undefined : payment.take(32);
  const [nonce, terms] = [payment.take(8), encodeTerms(purchase)];
  if (chain !== purchase.chain_id || payment.hex(terms.length) !== toHex(terms)) return false;
  const signer = sendKey ? addressOf(endorser ?? toHex(sendKey)) : payment.hex(20);
  const signature = payment.take(sendKey ? 64 : 65);
  if (payment.more || (account ?? signer) !== purchase.payer) return false;
  return !sendKey || ed25519.verify(signature, paymentDigest(purchase, lane, nonce), sendKey);
}

/** Returns the P-256 key that has endorsed the send key, and skips its signature, which the lane checks. */
function readEndorser(kind: number, payment: Fields): Hex {
  const key = payment.hex(65);
  payment.take(64);
  if (kind === SCHEME_WEBAUTHN) {
    payment.take(payment.number(1));
    const low = payment.number(1); // The client data's length is a varint of at most two bytes.
    payment.take(low < 0x80 ? low : low - 0x80 + 0x80 * payment.number(1));
  }
  return key;
}
