import type { Address, Hex, Purchase } from "./api.js";
import { Tag, fromHex, hash, toHex } from "./bytes.js";
import { parseAddress } from "./money.js";

/**
 * Signs payments for one account. `Key`, `WebCryptoKey`, `P256Key` and `Passkey` all do. Your own may ask a key service or a device.
 *
 * A P-256 key is asked once for each purchase, and an Ed25519 key for each lane that the client tries.
 * If that needs a person's consent, connect with `hedge: false`, which leaves only the retries after a failure.
 */
export interface Signer {
  /** An Ed25519 key of 32 bytes, or an uncompressed P-256 key of 65. */
  readonly publicKey: Hex;
  /** The account that it signs for, if that is not the key's own. See `onBehalfOf`. */
  readonly account?: Address;
  /**
   * Signs the digest's 32 bytes as a message: with plain Ed25519, with ECDSA and SHA-256 (in DER, or as r and s),
   * or as a passkey's challenge. A P-256 key also gets the payment's signal, to close its prompt by.
   * All but an administrative act come with their terms, from which `digestOf` computes the digest again.
   */
  sign(
    digest: Uint8Array,
    signal?: AbortSignal,
    terms?: SignedTerms,
  ): Uint8Array | Promise<Uint8Array | PasskeyAssertion>;
}

/** What a digest stands for: one send for an Ed25519 key, or all of a send key's for a P-256 key. */
export type SignedTerms = {
  /** It may be of any kind, such as a change of keys: see its `details`. */
  purchase: Purchase;
  isLogin: boolean;
} & ({ lane: number; nonce: bigint } | { sendKey: Hex });

/** What a passkey returns for a challenge, under WebAuthn's names. */
export interface PasskeyAssertion {
  authenticatorData: Uint8Array;
  clientDataJSON: Uint8Array;
  signature: Uint8Array;
}

export const isP256 = (publicKey: Hex): boolean => publicKey?.length === 2 + 2 * 65;

export const exportPublicKey = async (key: CryptoKey): Promise<Hex> =>
  toHex(new Uint8Array(await crypto.subtle.exportKey("raw", key)));

/** Returns the account that a public key controls. */
export function addressOf(publicKey: Hex): Address {
  return toHex(hash(Tag.address, fromHex(publicKey, isP256(publicKey) ? 65 : 32)).slice(-20));
}

/** Returns the address by which receipts and an account's table name a signer's key. An `EthereumSigner` has only that. */
export const keyAddress = ({ publicKey }: Signer): Address =>
  publicKey?.length === 2 + 2 * 20 ? publicKey : addressOf(publicKey);

/** Returns the account that a signer signs for. */
export const accountOf = (signer: Signer): Address => signer.account ?? keyAddress(signer);

class AddedKey implements Signer {
  readonly publicKey: Hex;

  constructor(
    readonly account: Address,
    readonly key: Signer,
  ) {
    this.publicKey = key.publicKey;
  }

  sign(digest: Uint8Array, signal?: AbortSignal, terms?: SignedTerms) {
    return this.key.sign(digest, signal, terms);
  }
}

/** Returns a signer that uses a key for an account whose owner has authorized it. */
export function onBehalfOf(account: string, key: Signer): Signer {
  return new AddedKey(parseAddress(account), bare(key));
}

/** Returns the key that a signer uses, for that key's own account. */
export const bare = (signer: Signer): Signer => (signer instanceof AddedKey ? signer.key : signer);

/** A payer's key that the platform holds, so that no script can read its secret, not even the page's own. */
export class WebCryptoKey implements Signer {
  readonly address: Address;

  private constructor(
    /** IndexedDB can store this as it is, and the secret stays hidden. Pass it to `fromPair` on the next visit. */
    readonly pair: CryptoKeyPair,
    readonly publicKey: Hex,
  ) {
    this.address = addressOf(publicKey);
  }

  /** Makes a key that cannot be exported, and so cannot be backed up: its money is lost with the browser's storage. */
  static async generate(): Promise<WebCryptoKey> {
    return WebCryptoKey.fromPair(await crypto.subtle.generateKey({ name: "Ed25519" }, false, ["sign", "verify"]));
  }

  static async fromPair(pair: CryptoKeyPair): Promise<WebCryptoKey> {
    return new WebCryptoKey(pair, await exportPublicKey(pair.publicKey));
  }

  async sign(digest: Uint8Array): Promise<Uint8Array> {
    return new Uint8Array(await crypto.subtle.sign("Ed25519", this.pair.privateKey, Uint8Array.from(digest)));
  }
}
