// What "#platform" means outside Node: the best that every browser can do.

import { ed25519 } from "@noble/curves/ed25519.js";

/** Returns a function that signs with the Ed25519 key of this seed. */
export function signer(seed: Uint8Array): (digest: Uint8Array) => Uint8Array {
  return (digest) => ed25519.sign(digest, seed);
}

/** A quick check of an Ed25519 signature, where the platform has one. Only `true` settles anything. */
export function isPlainlyValid(_signature: Uint8Array, _digest: Uint8Array, _publicKey: Uint8Array): boolean {
  return false;
}

/** Reads a clock that nobody can set and that goes on while the device sleeps. Browsers have none. */
export function uptimeMs(): number {
  return 0;
}

/** Returns any further arguments for a WebSocket. A browser finds its proxy by itself, and chooses among addresses. */
export function socketOptions(_url: string, _turn: number, _onLookup: (ended: Promise<void>) => void): [] {
  return [];
}

/** How long a new WebSocket may be held back, after many have failed. */
export const LONGEST_DIAL_DELAY_MS: number = 5000;
