// A purchase's id, and the bytes that a wallet signs and sends.

import { ed25519 } from "@noble/curves/ed25519.js";
import { randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import type { Hex, Purchase, Terms } from "./api.js";
import {
  Tag,
  bytes8,
  bytes20,
  bytes32,
  fromHex,
  hash,
  join,
  millionths,
  toBigInt,
  toHex,
  u32,
  u64,
  u8,
  varint,
} from "./bytes.js";
import { AlteredError, MalformedError, SignerError } from "./errors.js";
import { EthereumSigner, KIND_ETHEREUM } from "./ethereum-signer.js";
import { Key } from "./key.js";
import { kindOfTerms } from "./kinds.js";
import { challengeOf, endorse } from "./p256.js";
import { type SignedTerms, type Signer, accountOf, bare, isP256, keyAddress } from "./signer.js";

export const SLOT_MS = 500;
export const LONGEST_LIFETIME_MS = 60_000;
/** That of a purchase, unless its payer chooses another. */
export const PURCHASE_LIFETIME_MS = 10_000;
/** It leaves a user time to answer a passkey's prompt. */
export const PROMPT_LIFETIME_MS = 50_000;
export const KIND_ED25519 = 1;
/** Is added to the kind of key when it signs for another account than its own, whose address then follows. */
export const FOR_ACCOUNT = 0x80;
/** Ends every purchase's id, so that no node takes a transaction's hash for one. */
const ID_SUFFIX = utf8ToBytes("pay");

/** Is added to the length of the reference when the id of a refunded payment follows. */
const REFUND_FLAG = 0x80;

/** Stands where the length of the reference would, when details come first. */
const DETAILS_MARKER = 0x7f;

const MAX_REFERENCE_BYTES = 64;
/** What could command a terminal, break a line or reverse text. Also half a surrogate pair, which UTF-8 cannot hold. */
const NOT_IN_A_REFERENCE = /[\x00-\x1f\x7f-\x9f\u2028-\u202e\u2066-\u2069\p{Surrogate}]/u;

export function encodeReference(reference: string, flags: number): Uint8Array {
  if (typeof reference !== "string" || NOT_IN_A_REFERENCE.test(reference)) {
    throw new MalformedError("a reference is text without control characters or line breaks");
  }
  const bytes = utf8ToBytes(reference);
  if (bytes.length > MAX_REFERENCE_BYTES) {
    throw new MalformedError(`a reference must be at most ${MAX_REFERENCE_BYTES} bytes of UTF-8`);
  }
  return join(u8(bytes.length + flags), bytes);
}

/**
 * Whether a salt begins with four zero bytes. Every refund has such a salt, and no request does.
 * So whatever has a request's salt is no refund, and its id stands for all its terms.
 */
export const isReserved = (salt: Hex): boolean => salt.startsWith("0x00000000");

/** Begins the salt of a request that is paid once. Its last byte is the version of requests. */
export const REQUEST_MARK = "0x6b7202";
export const marksRequest = (salt: Hex): boolean => salt.startsWith(REQUEST_MARK);

/** Draws the salt of a new request. */
export function randomSalt(): Hex {
  const salt = toHex(randomBytes(8));
  return isReserved(salt) || marksRequest(salt) ? randomSalt() : salt;
}

/** Returns the address, unless it is the zero address, which the chain does not let anybody pay. */
export function checkPayee(payee: Hex): Hex {
  if (/^0x0+$/.test(payee)) {
    throw new MalformedError("the payee is the zero address, which nobody owns, so the money would be lost");
  }
  return payee;
}

function encodeDetails(details: Terms["details"]): Uint8Array {
  if (details === undefined) return new Uint8Array();
  const raw = fromHex(details.raw);
  return join(u8(DETAILS_MARKER), varint(raw.length), raw);
}

/**
 * Follows the salt of a saved purchase that has details, so that a program which knows no details refuses it.
 * Without them it is another purchase, and would be paid again.
 */
const DETAILS_MARK = "/v2";

/** Returns the purchase, which `JSON.stringify` then writes with its id, and with that mark if it needs one. */
export function savable(purchase: Purchase): Purchase {
  return Object.defineProperty(purchase, "toJSON", { value: saved });
}

function saved(this: Purchase): Purchase {
  return { ...this, ...(this.details && { salt: `${this.salt}${DETAILS_MARK}` }), purchase_id: purchaseId(this) };
}

/** Refuses a purchase whose terms do not give the id that was saved with them. */
export function checkSaved(purchase: Purchase): void {
  const { purchase_id } = purchase;
  if (purchase_id && purchase_id !== purchaseId(purchase)) throw new AlteredError(purchase_id);
}

/** Takes the mark off the salt of a saved purchase. */
export const bareSalt = (salt: Hex): Hex =>
  `${salt}`.endsWith(DETAILS_MARK) ? (salt.slice(0, -DETAILS_MARK.length) as Hex) : salt;

/** Encodes every field but the payer, and so checks each. */
export function encodeTerms(terms: Omit<Terms, "payer">): Uint8Array {
  const { payee, amount, expiry, salt, refunds, details } = terms;
  const fixed = join(bytes20(payee), millionths(amount), u32(expiry), bytes8(details ? bareSalt(salt) : salt));
  if (refunds !== undefined && !isReserved(salt)) {
    throw new MalformedError("a refund's salt must begin with four zero bytes");
  }
  return join(fixed, encodeEnding(terms));
}

/** Encodes the terms that follow the salt. */
export function encodeEnding({
  reference,
  refunds,
  details,
}: Pick<Terms, "reference" | "refunds" | "details">): Uint8Array {
  if (refunds === undefined) return join(encodeDetails(details), encodeReference(reference, 0));
  return join(encodeDetails(details), encodeReference(reference, REFUND_FLAG), bytes32(refunds));
}

/** By a refund's details, which its copies share. */
const evidenceOf = new WeakMap<object, Uint8Array>();

/** Returns a refund, each of whose payments will end with its evidence. */
export function attachEvidence(refund: Purchase, evidence: Uint8Array): Purchase {
  evidenceOf.set(refund.details!, evidence);
  return refund;
}

export const hasEvidence = ({ details }: Purchase): boolean => details !== undefined && evidenceOf.has(details);

function encodeEvidence({ refunds, details }: Purchase): Uint8Array {
  if (!refunds || !details) return new Uint8Array();
  const evidence = evidenceOf.get(details) ?? new Uint8Array();
  return join(varint(evidence.length), evidence);
}

/** Returns what a signature and a receipt's leaf cover besides the id: nothing if the id covers all the terms. */
export function termsBeyondId(terms: Terms): Uint8Array {
  return kindOfTerms(terms).identity ? encodeTerms(terms) : new Uint8Array();
}

/** Returns the name under which any node reports on a purchase. */
export function purchaseId(purchase: Purchase): Hex {
  const identity = kindOfTerms(purchase).identity?.(purchase) ?? purchase;
  const sum = hash(Tag.purchase, bytes32(purchase.chain_id), bytes20(purchase.payer), encodeTerms(identity));
  return idOf(purchase.expiry, sum);
}

/** Whether a value ends as a purchase's id does, and so is no transaction's hash. */
export const isPurchaseId = (id: Hex): boolean => toHex(bytes32(id).slice(-ID_SUFFIX.length)) === toHex(ID_SUFFIX);

/** Makes an id out of an expiry and a hash. */
export function idOf(expiry: number, sum: Uint8Array): Hex {
  return toHex(join(u32(expiry), sum.slice(4, -ID_SUFFIX.length), ID_SUFFIX));
}

/** Returns the last slot in which the purchase with this id can execute. */
export function lastSlot(id: Hex): number {
  return Number(toBigInt(bytes32(id).slice(0, 4))) * (1000 / SLOT_MS) - 1;
}

/** Refuses another's key, whose signature would make another purchase, with another id. */
export function checkPayer(purchase: Purchase, signer: Signer): void {
  if (accountOf(signer) !== purchase.payer) {
    throw new MalformedError(`the key is not that of the payer, ${purchase.payer}`);
  }
}

const randomNonce = () => toBigInt(randomBytes(8));

/** Returns what opens a payment's body: the kind of key, and the payer unless that is the key's own account. */
function openBody(kind: number, payer: Hex, key: Hex): Uint8Array {
  return key === payer ? u8(kind) : join(u8(kind + FOR_ACCOUNT), bytes20(payer));
}

export const paymentDigest = (purchase: Purchase, lane: number, nonce: Uint8Array): Uint8Array =>
  hash(Tag.payment, bytes32(purchaseId(purchase)), u8(lane), nonce, termsBeyondId(purchase));

/** Returns what a signer is asked to sign for these terms, so that it need not take the digest on trust. */
export const digestOf = ({ purchase, ...terms }: SignedTerms): Uint8Array =>
  "sendKey" in terms
    ? challengeOf(bytes32(purchaseId(purchase)), terms.sendKey, termsBeyondId(purchase))
    : paymentDigest(purchase, terms.lane, u64(terms.nonce));

/** Returns what the payer signs, and a function that makes the payment from that signature. */
function unsigned(purchase: Purchase, signer: Signer, lane: number, nonce: bigint) {
  checkSaved(purchase);
  checkPayer(purchase, signer);
  const digest = paymentDigest(purchase, lane, u64(nonce));
  const send = join(u64(nonce), encodeTerms(purchase));
  const finish = (signature: Uint8Array, kind = KIND_ED25519, keys = bytes32(signer.publicKey)) =>
    toHex(
      join(
        bytes32(purchase.chain_id),
        u8(lane),
        openBody(kind, purchase.payer, keyAddress(signer)),
        keys,
        send,
        signature,
        encodeEvidence(purchase),
      ),
    );
  return { digest, finish };
}

/** Signs a purchase for one lane, for `kestrel_send`. `Client.pay` does this by itself. */
export function signPayment(purchase: Purchase, key: Key, lane: number, nonce = randomNonce()): Hex {
  const { digest, finish } = unsigned(purchase, key, lane, nonce);
  return finish(key.sign(digest));
}

/** Is `signPayment` for any signer. It throws a SignerError if the signer fails, or its signature does not verify. */
export async function signPaymentAsync(
  purchase: Purchase,
  signer: Signer,
  lane: number,
  nonce = randomNonce(),
  signal?: AbortSignal,
): Promise<Hex> {
  const { digest, finish } = unsigned(purchase, signer, lane, nonce);
  const key = bare(signer);
  if (key instanceof Key) return finish(key.sign(digest));
  // A copy, because a change between two sends would make a second purchase.
  const copy = { ...purchase, ...(purchase.details && { details: { ...purchase.details } }) };
  const shown = { purchase: copy, isLogin: purchase.chain_id === toHex(hash(Tag.login)) };
  try {
    if (key instanceof EthereumSigner) return finish(await key.sign(digest), KIND_ETHEREUM, new Uint8Array());
    if (isP256(key.publicKey)) {
      const question = { ...shown, id: bytes32(purchaseId(purchase)), beyondId: termsBeyondId(purchase) };
      const { sendKey, credential } = await endorse(key, question, signal);
      return finish(sendKey.sign(digest), credential[0], join(credential.subarray(1), bytes32(sendKey.publicKey)));
    }
    const signature = (await signer.sign(digest, undefined, { ...shown, lane, nonce })) as Uint8Array;
    // Nodes hold a bad signature against the connection that sent it, so it is better caught here.
    if (!ed25519.verify(signature, digest, bytes32(signer.publicKey))) throw new Error("its signature does not verify");
    return finish(signature);
  } catch (cause) {
    throw new SignerError(`the signer failed: ${cause}`, { cause });
  }
}

/** Whether a signer may ask its user, as any but a Key may. */
export const mayPrompt = (key: Signer): boolean => !(bare(key) instanceof Key);

/** Returns the lifetime of a purchase that the client itself prepares for a key. */
export function lifetimeFor(key: Signer): number {
  return mayPrompt(key) ? PROMPT_LIFETIME_MS : PURCHASE_LIFETIME_MS;
}
