// What the ledger knows of an open hold.

import { sha256 } from "@noble/hashes/sha2.js";
import { utf8ToBytes } from "@noble/hashes/utils.js";
import type { Address, Amount, Hex, LedgerRecord } from "./api.js";
import { bytes32, fromHex, toHex } from "./bytes.js";
import { Fields, type Part } from "./parts.js";
import { recordKey } from "./records.js";

/** An open hold. The ledger forgets one that is closed or has expired. */
export interface Hold {
  id: Hex;
  payer: Address;
  payee: Address;
  reference: string;
  /** In seconds since 1970. */
  until: number;
  /** What was held at first. */
  amount: Amount;
  /** What the captures have left of it. */
  held: Amount;
  /** Those of the whole amount. */
  parts: Part[];
  /** Those that have kept it open. A `name` stands for a reference. */
  captures: { id: Hex; name: Hex; amount: Amount }[];
  /** The currency's smallest unit when it was placed, if that is more than a millionth. Its captures keep to it. */
  unit?: Amount;
}

const HOLDS_TABLE = 1;
const CENT = 10_000n;
/** How many captures can keep one hold open. */
export const MAX_OPEN_CAPTURES = 32;

export const holdKey = (id: Hex): Hex => recordKey(HOLDS_TABLE, bytes32(id));

export const isHoldRecord = ({ key }: LedgerRecord): boolean => fromHex(key)[0] === HOLDS_TABLE;

export function readHold({ key, owner, deadline = 0, value }: LedgerRecord): Hold {
  const fields = new Fields(fromHex(value));
  const hold: Hold = {
    id: toHex(fromHex(key).subarray(1)),
    payer: owner,
    until: deadline,
    held: fields.amount(),
    amount: fields.amount(),
    payee: fields.hex(20),
    reference: new TextDecoder("utf-8", { ignoreBOM: true }).decode(fields.take(fields.number(1))),
    parts: [],
    captures: [],
  };
  const counts = fields.number(1);
  hold.parts = fields.parts(counts & 15);
  if (counts > 15) hold.unit = `${10n ** BigInt(counts >> 4)}`;
  while (fields.more) hold.captures.push({ id: fields.hex(32), name: fields.hex(8), amount: fields.amount() });
  return hold;
}

/** Returns the earlier capture that has the reference. */
export function captureNamed({ captures }: Hold, reference: string): Hold["captures"][number] | undefined {
  const wanted = toHex(sha256(utf8ToBytes(reference)).subarray(0, 8));
  return captures.find(({ name }) => name === wanted);
}

/** Returns how much of a part lies in the first so much of a whole. */
function prorate(part: bigint, taken: bigint, whole: bigint, least: bigint): bigint {
  const unit = least < CENT && part % CENT === 0n && whole % CENT === 0n ? CENT : least;
  const [units, rest] = [taken / unit, taken % unit];
  return ((part * units) / whole) * (unit - rest) + ((part * (units + 1n)) / whole) * rest;
}

/** Returns what the hold's parts are due of its next capture. Each shares in what the earlier ones leave. */
export function partsDue(hold: Hold, taken: bigint): Part[] {
  const least = BigInt(hold.unit ?? 1);
  let whole = BigInt(hold.amount);
  let before = whole - BigInt(hold.held);
  let after = before + taken;
  return hold.parts.flatMap(({ payee, amount }) => {
    const part = BigInt(amount);
    const [had, has] = [prorate(part, before, whole, least), prorate(part, after, whole, least)];
    [whole, before, after] = [whole - part, before - had, after - has];
    return has > had ? [{ payee, amount: `${has - had}` as const }] : [];
  });
}
