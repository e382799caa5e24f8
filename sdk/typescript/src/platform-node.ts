// What "#platform" means in Node. platform.ts describes the functions.

import { Buffer } from "node:buffer";
import { createPrivateKey, createPublicKey, sign, verify } from "node:crypto";
import http from "node:http";
import https from "node:https";
import type { LookupFunction } from "node:net";
import os from "node:os";
import { systemLookup } from "./lookup-node.js";

/** An Ed25519 private key in PKCS #8 is these bytes and then the seed (RFC 8410). */
const PKCS8_PREFIX = Buffer.from("302e020100300506032b657004220420", "hex");
/** The same for a public key in X.509. */
const SPKI_PREFIX = Buffer.from("302a300506032b6570032100", "hex");

/** OpenSSL makes the same signatures as noble, many times as fast. */
export function signer(seed: Uint8Array): (digest: Uint8Array) => Uint8Array {
  const key = createPrivateKey({
    key: Buffer.concat([PKCS8_PREFIX, seed]),
    format: "der",
    type: "pkcs8",
  });
  return (digest) => Uint8Array.from(sign(null, digest, key));
}

/** OpenSSL checks the equation without the cofactor, so all that it accepts is good by ZIP 215 too. */
export function isPlainlyValid(signature: Uint8Array, digest: Uint8Array, publicKey: Uint8Array): boolean {
  try {
    const key = createPublicKey({
      key: Buffer.concat([SPKI_PREFIX, publicKey]),
      format: "der",
      type: "spki",
    });
    return verify(null, digest, key, signature);
  } catch {
    return false; // The full check decides.
  }
}

export function uptimeMs(): number {
  try {
    return os.uptime() * 1000;
  } catch {
    return 0; // Some sandboxes refuse it.
  }
}

/** All the receipts of a full partial block take more than the 100 MiB that the ws package allows by default. */
const LARGEST_MESSAGE = 256 << 20;

type Route = { agent: http.Agent } | { lookup: LookupFunction };

/** The ws package ignores Node's global agents. They lead to a proxy under NODE_USE_ENV_PROXY, or if the program has replaced them. */
export function socketOptions(
  url: string,
  turn: number,
  onLookup: (ended: Promise<void>) => void,
): [] | [Route & { maxPayload: number }] {
  const { Agent, globalAgent: agent } = /^(https|wss):/i.test(url) ? https : http;
  const { options } = agent as { options?: { proxyEnv?: object } };
  const route = agent.constructor !== Agent || options?.proxyEnv ? { agent } : { lookup: systemLookup(turn, onLookup) };
  return [{ ...route, maxPayload: LARGEST_MESSAGE }];
}

/** Node holds no WebSocket back. */
export const LONGEST_DIAL_DELAY_MS: number = 0;
