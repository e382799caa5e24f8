// A decline rules out its account's earlier attempts by putting up a fence, as docs/protocol.md defines it.

import type { Address, Hex, PaymentRequest, ProvenReceipt } from "./api.js";
import { Tag, bytes20, bytes32, hash } from "./bytes.js";
import type { ClientCalls } from "./client-calls.js";
import { ownAttemptExpired } from "./declines.js";
import { NO_ID, UndecidedError } from "./errors.js";
import type { Network } from "./network.js";
import { recordKey } from "./records.js";
import { isReusable, requestId } from "./request.js";

/** What an attempt names while no fence stands. */
export const NO_FENCE = 1;
/** In place of a fence, makes an attempt that is always declined, and so only puts up its own. */
export const WITHDRAWAL = 2;

const [FENCES_TABLE, CODE_FENCES_TABLE] = [13, 15];
const FENCES_SINCE = 5;
const [MOST_EXPIRED, MOST_OVERTAKEN] = [3, 8];

/** What an attempt names while no fence is known of. That is zero on a chain that seems to have none, which only `awaitProof` proves. */
export const firstFence = (network: Network): number => (network.committee.protocol >= FENCES_SINCE ? NO_FENCE : 0);

const keyIn = (table: number, account: Address, subject: Uint8Array) =>
  recordKey(table, bytes20(account), subject.subarray(4, 20));

export const holdFenceKey = (hold: Hex, payee: Address): Hex => keyIn(FENCES_TABLE, payee, bytes32(hold));

export const refundFenceKey = (payment: Hex, payee: Address): Hex => keyIn(FENCES_TABLE, payee, bytes32(payment));

export function requestFenceKey(request: PaymentRequest, payer: Address): Hex {
  if (!isReusable(request)) return keyIn(FENCES_TABLE, payer, bytes32(requestId(request)));
  const code = hash(Tag.code, bytes20(request.payee), new TextEncoder().encode(request.reference));
  const shop = hash(Tag.code, bytes20(request.payee));
  return recordKey(CODE_FENCES_TABLE, bytes20(payer), shop.subarray(0, 8), code.subarray(0, 8));
}

/** Is a node's word, or a guess if none answers: a wrong one only gets the attempt declined as `overtaken`. */
export async function readFence(
  client: Pick<ClientCalls, "network" | "records">,
  key: Hex,
  signal: AbortSignal | undefined,
): Promise<number> {
  if (!firstFence(client.network)) return 0;
  const found = await client.records([key], { level: "provisional", signal }).catch(() => undefined);
  const value = `${found?.records.find((record) => record.key === key)?.value}`;
  // No node can turn an attempt into a withdrawal, or into one that does not fence.
  return /^0x[0-9a-f]{8}$/.test(value) && Number(value) > WITHDRAWAL ? Number(value) : NO_FENCE;
}

/** Counts the attempts of one call that have decided nothing, and throws once it is not worth another. */
export class Patience {
  overtaken = 0;
  #expired = 0;

  /** `noteFinal` has later reads see a seq. */
  constructor(private readonly noteFinal: (seq: number) => void) {}

  bearExpiry(): void {
    if (++this.#expired === MOST_EXPIRED) throw ownAttemptExpired();
  }

  bearOvertaking(decline: ProvenReceipt): void {
    this.noteFinal(decline.seq);
    if (++this.overtaken === MOST_OVERTAKEN)
      throw new UndecidedError(NO_ID, "other attempts keep being declined first, or the nodes do not tell their fence");
  }
}
