// The notation of docs/protocol.md. The values come from JSON that anyone may have written,
// so each encoder accepts one spelling only: what was hashed is then what the caller reads.

import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import type { Amount, Hex } from "./api.js";
import { MalformedError } from "./errors.js";

export const join = concatBytes;

export const Tag = {
  genesis: 1,
  address: 2,
  purchase: 3,
  payment: 4,
  header: 7,
  proposal: 8,
  vote: 9,
  receipt: 10,
  branch: 11,
  page: 12,
  state: 14,
  act: 15,
  actId: 16,
  governance: 17,
  succession: 18,
  consent: 19,
  submission: 20,
  records: 32,
  request: 48,
  code: 52,
  key: 53,
  seal: 57,
  handover: 58,
  prints: 60,
  closed: 61,
  payout: 49,
  payoutRow: 50,
  payoutList: 51,
  endorsement: 40,
  login: 41,
  card: 42,
  tally: 70,
} as const;

export function hash(tag: (typeof Tag)[keyof typeof Tag], ...parts: Uint8Array[]): Uint8Array {
  return sha256(join(Uint8Array.of(tag), ...parts));
}

export function toHex(bytes: Uint8Array): Hex {
  return `0x${bytesToHex(bytes)}`;
}

/** Its error never quotes the text, which may be a secret. */
export function fromHex(text: string, size?: number): Uint8Array {
  if (typeof text !== "string" || !/^0x([0-9a-f]{2})*$/.test(text) || (size && text.length !== 2 + 2 * size)) {
    throw new MalformedError(`want 0x and ${size ? 2 * size : "pairs of"} lower-case hexadecimal digits`);
  }
  return hexToBytes(text.slice(2));
}

export const bytes8 = (text: string) => fromHex(text, 8);
export const bytes20 = (text: string) => fromHex(text, 20);
export const bytes32 = (text: string) => fromHex(text, 32);
export const bytes64 = (text: string) => fromHex(text, 64);

function unsigned(value: number | bigint, size: number): Uint8Array {
  if ((typeof value !== "bigint" && !Number.isSafeInteger(value)) || value < 0 || value >= 1n << BigInt(8 * size)) {
    throw new MalformedError(`${value} is not a u${8 * size}`);
  }
  return hexToBytes(value.toString(16).padStart(2 * size, "0"));
}

export const u8 = (value: number) => unsigned(value, 1);
export const u32 = (value: number) => unsigned(value, 4);
export const u64 = (value: number | bigint) => unsigned(value, 8);

/** Encodes a length below 16,384 in LEB128. */
export const varint = (n: number) => (n < 128 ? u8(n) : join(u8(128 + (n % 128)), u8(n >> 7)));

export function flag(value: boolean): Uint8Array {
  if (typeof value !== "boolean") throw new MalformedError(`${value} is not a flag`);
  return Uint8Array.of(value ? 1 : 0);
}

export function millionths(value: Amount): Uint8Array {
  if (typeof value !== "string" || !/^(0|[1-9]\d{0,19})$/.test(value)) {
    throw new MalformedError(`an amount is a string that counts millionths, not ${value}: see parseAmount`);
  }
  return u64(BigInt(value));
}

export function toBigInt(bytes: Uint8Array): bigint {
  return BigInt(`0x0${bytesToHex(bytes)}`);
}
