import type { Address, Hex } from "./api.js";
import { Tag, bytes32, hash, toHex } from "./bytes.js";
import { parseAddress } from "./money.js";

/**
 * Signs payments for one account. A `Key` is one, and so is a `WebCryptoKey`. Your own may ask a key service or a device.
 *
 * The client asks for a signature for each lane that it tries, so one purchase may need several.
 * If each needs a person's consent, connect with `hedge: false`, which leaves only the retries after a failure.
 */
export interface Signer {
  readonly publicKey: Hex;
  /** The account that it signs for, if that is not the key's own. See `onBehalfOf`. */
  readonly account?: Address;
  /** Returns the plain Ed25519 signature of the digest's 32 bytes. */
  sign(digest: Uint8Array): Uint8Array | Promise<Uint8Array>;
}

/** Returns the account that an Ed25519 public key controls. */
export function addressOf(publicKey: Hex): Address {
  return toHex(hash(Tag.address, bytes32(publicKey)).slice(-20));
}

/** Returns the address by which receipts and an account's table name a signer's key. */
export const keyAddress = (signer: Signer): Address => addressOf(signer.publicKey);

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

  sign(digest: Uint8Array) {
    return this.key.sign(digest);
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
    return new WebCryptoKey(pair, toHex(new Uint8Array(await crypto.subtle.exportKey("raw", pair.publicKey))));
  }

  async sign(digest: Uint8Array): Promise<Uint8Array> {
    return new Uint8Array(await crypto.subtle.sign("Ed25519", this.pair.privateKey, Uint8Array.from(digest)));
  }
}
