// P-256 keys, which sign once for each purchase: see "P-256 and passkeys" in docs/protocol.md.

import { p256 } from "@noble/curves/nist.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { utf8ToBytes } from "@noble/hashes/utils.js";
import type { Address, Hex, Purchase } from "./api.js";
import { Tag, bytes32, fromHex, hash, join, toHex, u8, varint } from "./bytes.js";
import { Key } from "./key.js";
import { type Signer, type PasskeyAssertion, addressOf, exportPublicKey } from "./signer.js";
import { type SharedAnswer, share } from "./wait.js";

export const [SCHEME_P256, SCHEME_WEBAUTHN, SCHEME_CARD] = [6, 7, 8];
const [FLAGS_AT, PRESENT_AND_VERIFIED] = [32, 0b101];
const [MAX_AUTHENTICATOR_DATA, MAX_CLIENT_DATA_TAIL] = [192, 512];
/** No purchase lives longer, and no login's terms are used for longer. */
const [KEEP_MS, KEEP_LOGIN_MS] = [60_000, 6 * 3_600_000];
export const ECDSA_P256 = { name: "ECDSA", namedCurve: "P-256", hash: "SHA-256" };

/** A P-256 key that the platform holds, so that no script can read its secret. */
export class P256Key implements Signer {
  readonly address: Address;

  private constructor(
    /** IndexedDB can store this as it is. Pass it to `fromPair` on the next visit. */
    readonly pair: CryptoKeyPair,
    readonly publicKey: Hex,
  ) {
    this.address = addressOf(publicKey);
  }

  /** Makes a key that cannot be exported, and so cannot be backed up. */
  static async generate(): Promise<P256Key> {
    return P256Key.fromPair(await crypto.subtle.generateKey(ECDSA_P256, false, ["sign", "verify"]));
  }

  static async fromPair(pair: CryptoKeyPair): Promise<P256Key> {
    return new P256Key(pair, await exportPublicKey(pair.publicKey));
  }

  async sign(challenge: Uint8Array): Promise<Uint8Array> {
    return new Uint8Array(await crypto.subtle.sign(ECDSA_P256, this.pair.privateKey, Uint8Array.from(challenge)));
  }
}

/** A one-off key that may send one purchase through any lane, and the opening of each such payment's body. */
interface Endorsement {
  sendKey: Key;
  credential: Uint8Array;
}

/** Stands in for a card that has left. It can sign only the purchase that the card has endorsed. */
export class AbsentCard implements Signer {
  constructor(
    readonly publicKey: Hex,
    readonly account: Address,
    readonly endorsement: Endorsement,
  ) {}

  sign(): never {
    throw new Error("the card has left");
  }
}

/** A purchase, and what its challenge is made of. */
interface Question {
  purchase: Purchase;
  isLogin: boolean;
  id: Uint8Array;
  beyondId: Uint8Array;
}

type Asked = WeakMap<Signer, Map<Hex, { at: number } & SharedAnswer<Endorsement>>>;
const [purchases, logins]: [Asked, Asked] = [new WeakMap(), new WeakMap()];

/** Asks the signer, unless it has been asked about this purchase and has not failed. */
export function endorse(signer: Signer, question: Question, signal?: AbortSignal): Promise<Endorsement> {
  if (signer instanceof AbsentCard) return Promise.resolve(signer.endorsement);
  const { id, beyondId, isLogin } = question;
  const [asked, keepMs] = isLogin ? [logins, KEEP_LOGIN_MS] : [purchases, KEEP_MS];
  if (!asked.has(signer)) asked.set(signer, new Map());
  const [recent, name, now] = [asked.get(signer)!, toHex(join(id, beyondId)), performance.now()];
  for (const [old, { at }] of recent) {
    if (now - at < keepMs) break;
    recent.delete(old);
  }
  if (!recent.has(name)) {
    const answer = ask(signer, question, signal);
    recent.set(name, { at: now, answer, signal });
    answer.catch(() => recent.delete(name));
  }
  return share(recent.get(name)!, signal, () => endorse(signer, question, signal));
}

export const challengeOf = (id: Uint8Array, sendKey: Hex, beyondId: Uint8Array): Uint8Array =>
  hash(Tag.endorsement, id, bytes32(sendKey), beyondId);

async function ask(signer: Signer, { id, beyondId, ...terms }: Question, signal?: AbortSignal) {
  const sendKey = Key.generate();
  const challenge = challengeOf(id, sendKey.publicKey, beyondId);
  const answer = await signer.sign(challenge.slice(), signal, { ...terms, sendKey: sendKey.publicKey });
  return { sendKey, credential: encodeCredential(fromHex(signer.publicKey, 65), challenge, answer) };
}

/** Nodes hold a bad signature against the connection that sent it, so this checks it. */
export function encodeCredential(
  key: Uint8Array,
  challenge: Uint8Array,
  answer: Uint8Array | PasskeyAssertion,
): Uint8Array {
  if (!("clientDataJSON" in answer)) return join(u8(SCHEME_P256), key, lowSignature(answer, challenge, key));
  const message = join(answer.authenticatorData, sha256(answer.clientDataJSON));
  return join(u8(SCHEME_WEBAUTHN), key, lowSignature(answer.signature, message, key), envelope(answer, challenge));
}

export function lowSignature(given: Uint8Array, message: Uint8Array, key: Uint8Array): Uint8Array {
  const parsed = p256.Signature.fromBytes(given, given.length === 64 ? "compact" : "der");
  const low = new p256.Signature(parsed.r, parsed.hasHighS() ? p256.Point.Fn.neg(parsed.s) : parsed.s).toBytes();
  if (!p256.verify(low, message, key)) throw new Error("its signature does not verify");
  return low;
}

/** Returns the client data after the beginning that validators assume. It throws if they would refuse such an answer. */
export function clientDataTail(
  type: "webauthn.get" | "webauthn.create",
  { authenticatorData, clientDataJSON }: Omit<PasskeyAssertion, "signature">,
  challenge: Uint8Array,
): Uint8Array {
  const base64url = btoa(String.fromCharCode(...challenge))
    .replaceAll("+", "-")
    .replaceAll("/", "_")
    .replace("=", "");
  const start = utf8ToBytes(`{"type":"${type}","challenge":"${base64url}",`);
  const tail = clientDataJSON.subarray(start.length);
  if (start.some((byte, i) => clientDataJSON[i] !== byte)) {
    throw new Error(`the client data does not begin with the type ${type} and this challenge`);
  }
  if (((authenticatorData[FLAGS_AT] ?? 0) & PRESENT_AND_VERIFIED) !== PRESENT_AND_VERIFIED) {
    throw new Error("the authenticator has not verified its user");
  }
  if (tail.length > MAX_CLIENT_DATA_TAIL) throw new Error("the client data is too long");
  return tail;
}

function envelope(assertion: PasskeyAssertion, challenge: Uint8Array): Uint8Array {
  const [{ authenticatorData }, tail] = [assertion, clientDataTail("webauthn.get", assertion, challenge)];
  if (authenticatorData.length > MAX_AUTHENTICATOR_DATA) throw new Error("the assertion is too long");
  return join(u8(authenticatorData.length), authenticatorData, varint(tail.length), tail);
}
