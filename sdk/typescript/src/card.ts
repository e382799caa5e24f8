// The till's side of docs/cards.md.

import type { Address, Block, Hex, PaymentRequest, Purchase, Status } from "./api.js";
import { Tag, bytes32, bytes64, fromHex, hash, join, toHex, u64, u8 } from "./bytes.js";
import { AlteredError, CardError, ProofError, StaleError } from "./errors.js";
import { saysNever } from "./expiry.js";
import { Key } from "./key.js";
import { type Network, verifyAnchor } from "./network.js";
import type { Nodes } from "./nodes.js";
import { AbsentCard, SCHEME_CARD, lowSignature } from "./p256.js";
import { SLOT_MS, digestOf, encodeTerms, purchaseId, savable } from "./purchase.js";
import type { Signer } from "./signer.js";
import { Tour, promptly } from "./tour.js";

/** The way to a card in a reader's field, as PC/SC and NFC libraries give it. */
export interface Card {
  /** Sends a command APDU, and returns the response with its two bytes of status. */
  transmit(command: Uint8Array): Uint8Array | Promise<Uint8Array>;
}

/** What a card leaves behind: its consent to one purchase. Save it as JSON. Whoever steals it can only send that same purchase. */
export interface CardTap {
  purchase: Purchase;
  /** The card's public key. */
  card: Hex;
  stamp: Hex;
  signature: Hex;
  send_seed: Hex;
  /** A `CardTill` has reported that the nodes refuse it, and so sends it no more. */
  denied?: boolean;
  /** It is settled, and only saved so that a restarted till does not make the same attempt again. */
  declined?: boolean;
}

const SELECT = fromHex("0x00a4040008f04b45535452454c00");
const [PROFILE, MAX_DATA, STATUS_OK] = [1, 255, "0x9000"];
/** It outlasts a change of proposer and a quick restart of the till. */
const LEAST_TAP_LIFE_MS = 15_000;
/** Lanes allow 90 s, and a node's locked partial block may be older than its latest. */
const MAX_TAP_AGE_MS = 80_000;

export const takesCards = (network: Network): boolean => network.committee.protocol >= 5;

export function checkTapLife({ expiry }: PaymentRequest | Purchase, now: number): void {
  if (expiry * 1000 - now < LEAST_TAP_LIFE_MS)
    throw new CardError("request_ending", "the request expires too soon for a card");
}

const covers = (slot: number, purchase: Purchase): boolean => purchase.expiry * 1000 - slot * SLOT_MS <= MAX_TAP_AGE_MS;

export function stampFor(purchase: Purchase, latest: Pick<Status, "locked" | "slot"> | undefined): Hex {
  if (!latest?.locked?.seq || !covers(latest.slot, purchase)) throw new CardError("offline", "the till is offline");
  return toHex(join(u64(latest.locked.seq), bytes32(latest.locked.hash).subarray(0, 8)));
}

/** Returns what the next stamp is made of. A node's word costs no round trip, and will do until a lane has refused a stamp. */
export async function latestLocked(
  nodes: Nodes,
  purchase: Purchase,
  signal: AbortSignal | undefined,
): Promise<Nodes["latest"]> {
  if (!nodes.stampsDoubted) return nodes.latest;
  const prove = (signal: AbortSignal) => {
    const tour = new Tour(nodes, signal);
    return tour.read(async (link) => {
      const { anchor } = await tour.call<Block>(link, "kestrel_block", {}).catch((failure) => {
        throw saysNever(failure) ? new ProofError(`the node shows no block: ${failure.message}`) : failure; // Another may.
      });
      const { header, level } = verifyAnchor(link.network, anchor ?? { headers: [] });
      if (level !== "final" || !covers(header.slot, purchase)) throw new StaleError();
      return { locked: header, slot: header.slot };
    });
  };
  return promptly(nodes, signal, prove).catch(() => nodes.latest);
}

async function exchange(card: Card, command: Uint8Array): Promise<Uint8Array> {
  const response = await card.transmit(command.slice());
  const status = toHex(response.subarray(-2));
  if (status !== STATUS_OK) throw new Error(`it answered with the status ${status}`);
  return response.subarray(0, -2);
}

const unsigned = (cause: unknown) => new CardError("card", `the card has not signed: ${cause}`, { cause });

export async function selectCard(card: Card): Promise<{ key: Hex; account: Address }> {
  const answer = await exchange(card, SELECT).catch((cause) => Promise.reject(unsigned(cause)));
  if (answer.length < 86 || answer[0] !== PROFILE) throw unsigned("it is of an unknown profile");
  return { key: toHex(answer.subarray(1, 66)), account: toHex(answer.subarray(66, 86)) };
}

const messageOf = (purchase: Purchase, sendKey: Key, stamp: Hex) =>
  hash(Tag.card, digestOf({ purchase, isLogin: false, sendKey: sendKey.publicKey }), fromHex(stamp, 16));

export async function signTap(
  card: Card,
  key: Hex,
  purchase: Purchase,
  stamp: Hex,
  sendKey = Key.generate(),
): Promise<CardTap> {
  let data: Uint8Array = join(
    bytes32(purchase.chain_id),
    fromHex(stamp, 16),
    bytes32(sendKey.publicKey),
    encodeTerms(purchase),
  );
  try {
    for (; data.length > MAX_DATA; data = data.subarray(MAX_DATA))
      await exchange(card, join(Uint8Array.of(0x90, 0x2a, 0, 0, MAX_DATA), data.subarray(0, MAX_DATA)));
    const der = await exchange(card, join(Uint8Array.of(0x80, 0x2a, 0, 0, data.length), data, u8(0)));
    const signature = toHex(lowSignature(der, messageOf(purchase, sendKey, stamp), fromHex(key, 65)));
    return { purchase: savable({ ...purchase }), card: key, stamp, signature, send_seed: sendKey.exportSeed() };
  } catch (cause) {
    throw unsigned(cause);
  }
}

/** Returns a signer of the tap's purchase, for `pay` and `track`. It throws an AlteredError unless the card has signed just this. */
export function tapSigner({ purchase, card, stamp, signature, send_seed }: CardTap): Signer {
  const [sendKey, key] = [Key.fromSeed(send_seed), fromHex(card, 65)];
  try {
    const checked = lowSignature(bytes64(signature), messageOf(purchase, sendKey, stamp), key);
    return new AbsentCard(card, purchase.payer, {
      sendKey,
      credential: join(u8(SCHEME_CARD), key, checked, fromHex(stamp)),
    });
  } catch {
    throw new AlteredError(purchase.purchase_id ?? purchaseId(purchase));
  }
}
