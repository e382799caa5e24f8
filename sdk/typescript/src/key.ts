import { ed25519 } from "@noble/curves/ed25519.js";
import { signer } from "#platform";
import type { Address, Hex } from "./api.js";
import { bytes32, toHex } from "./bytes.js";
import { type Signer, addressOf } from "./signer.js";

/** A payer's Ed25519 key. Logging it, or turning it into JSON, shows only its public half. */
export class Key implements Signer {
  readonly publicKey: Hex;
  readonly address: Address;
  readonly #seed: Uint8Array;
  readonly #sign: (digest: Uint8Array) => Uint8Array;

  private constructor(seed: Uint8Array) {
    const publicKey = ed25519.getPublicKey(seed);
    this.#seed = seed;
    this.#sign = signer(seed);
    this.publicKey = toHex(publicKey);
    this.address = addressOf(this.publicKey);
  }

  static generate(): Key {
    return new Key(ed25519.utils.randomSecretKey());
  }

  /** Reads `0x` and 64 hexadecimal digits, which is what a file from `kestrel key new` holds. */
  static fromSeed(text: string): Key {
    return new Key(bytes32(text.trim().toLowerCase()));
  }

  /** Returns the secret, for `fromSeed`. */
  exportSeed(): Hex {
    return toHex(this.#seed);
  }

  sign(digest: Uint8Array): Uint8Array {
    return this.#sign(digest);
  }
}
