// How long a client pauses after it was turned away.

import type { RpcError } from "./errors.js";

/** The first pause after a refusal without a hint, or after every node has failed. */
export const LEAST_PAUSE_MS = 25;
/** Pauses after refusals double up to this. A node's own hint is obeyed up to LONGEST_HINT_MS. */
export const LONGEST_PAUSE_MS = 2000;
const LONGEST_HINT_MS = 10_000;

export function hintOf(refusal: RpcError): number {
  return Math.min(refusal.retryAfterMs, LONGEST_HINT_MS);
}

export function doubled(hint: number, times: number): number {
  return Math.min(Math.max(hint, LEAST_PAUSE_MS) * 2 ** times, LONGEST_PAUSE_MS);
}

/** The jitter keeps a crowd that was turned away together from returning together. */
export function spread(ms: number): number {
  return ms * (1 + Math.random() / 2);
}
