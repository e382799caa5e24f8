// A purchase's id, and the bytes that a wallet signs and sends.

import { randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import type { Hex, Purchase, Terms } from "./api.js";
import { Tag, bytes20, bytes32, hash, join, millionths, toBigInt, toHex, u32, u64, u8 } from "./bytes.js";
import { MalformedError } from "./errors.js";
import type { Key } from "./key.js";

export const SLOT_MS = 500;
const KIND_ED25519 = 1;

function encodeTerms({ payee, amount, expiry, reference }: Terms): Uint8Array {
  if (typeof reference !== "string" || !/^[\x20-\x7e]{0,40}$/.test(reference)) {
    throw new MalformedError("a reference is at most 40 printable ASCII characters");
  }
  return join(bytes20(payee), millionths(amount), u32(expiry), u8(reference.length), utf8ToBytes(reference));
}

/** Returns the name under which any node reports on a purchase. */
export function purchaseId(purchase: Purchase): Hex {
  const sum = hash(Tag.purchase, bytes32(purchase.chain_id), bytes20(purchase.payer), encodeTerms(purchase));
  return toHex(join(u32(purchase.expiry), sum.slice(4)));
}

/** Returns the last slot in which the purchase with this id can execute. */
export function lastSlot(id: Hex): number {
  return Number(toBigInt(bytes32(id).slice(0, 4))) * (1000 / SLOT_MS) - 1;
}

/** Refuses another's key, whose signature would make another purchase, with another id. */
export function checkPayer(purchase: Purchase, key: Key): void {
  if (key.address !== purchase.payer) throw new MalformedError(`the key is not that of the payer, ${purchase.payer}`);
}

/** Signs a purchase for one lane, for `kestrel_send`. `Client.pay` does this by itself. */
export function signPayment(purchase: Purchase, key: Key, lane: number, nonce = toBigInt(randomBytes(8))): Hex {
  checkPayer(purchase, key);
  const signature = key.sign(hash(Tag.payment, bytes32(purchaseId(purchase)), u8(lane), u64(nonce)));
  const body = join(u8(KIND_ED25519), bytes32(key.publicKey), u64(nonce), encodeTerms(purchase), signature);
  return toHex(join(bytes32(purchase.chain_id), u8(lane), body));
}
