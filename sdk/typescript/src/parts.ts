// The parts of a payment that go to others than its payee.

import type { Address, Amount, Hex, Posting } from "./api.js";
import { bytes20, join, millionths, toBigInt, toHex, u8 } from "./bytes.js";
import { MalformedError } from "./errors.js";
import { formatAmount, parseAddress } from "./money.js";
import { checkMembers } from "./options.js";

/** What one of several payees gets of a payment. */
export interface Part {
  payee: Address;
  amount: Amount;
}

/** A part as a caller may write it. */
export interface PartOrder {
  payee: string;
  amount: Amount | bigint;
}

const MAX_PARTS = 8;

/** Reads a caller's amount, which must be above zero. */
export function positive(amount: Amount | bigint): bigint {
  const count = toBigInt(millionths(typeof amount === "bigint" ? `${amount}` : amount));
  if (count === 0n) throw new MalformedError("an amount must be above zero");
  return count;
}

/** Reads a caller's parts. */
export function parseParts(parts: readonly PartOrder[] = []): Part[] {
  if (!Array.isArray(parts)) throw new MalformedError("parts are a list of { payee, amount }");
  return parts.map((part: PartOrder) => {
    const { payee, amount } = checkMembers(part, { payee: 1, amount: 1 });
    return { payee: parseAddress(payee), amount: `${positive(amount)}` };
  });
}

export const sumOf = (parts: readonly { amount: Amount }[]): bigint =>
  parts.reduce((sum, { amount }) => sum + BigInt(amount), 0n);

/** Returns what the parts leave of a total for the payee. It refuses those that the chain would. */
export function leftAfter(parts: readonly Part[], total: Amount, payee: Address, least = 1n): Amount {
  const [payees, sum] = [parts.map((part) => part.payee), sumOf(parts)];
  if (parts.length > MAX_PARTS) throw new MalformedError(`a payment can have at most ${MAX_PARTS} parts`);
  if (payees.some((address) => BigInt(address) === 0n)) throw new MalformedError("a part's payee is the zero address");
  if (new Set([payee, ...payees]).size <= parts.length) throw new MalformedError("a payee is named twice");
  if (sum + least > positive(total)) {
    throw new MalformedError(
      `the parts add up to ${formatAmount(sum)}, which leaves the payee nothing of ${formatAmount(total)}`,
    );
  }
  return `${BigInt(total) - sum}`;
}

export const encodeParts = (parts: readonly Part[]): Uint8Array =>
  join(u8(parts.length), ...parts.flatMap(({ payee, amount }) => [bytes20(payee), millionths(amount)]));

/** Returns the payee's own leg, and then one like it for each part. */
export const legsWithParts = (own: Posting, parts: readonly Part[]): Posting[] => [
  own,
  ...parts.map(({ payee, amount }) => ({ ...own, to: payee, amount })),
];

/** Reads a kind's details or a record's value, field by field. */
export class Fields {
  constructor(private rest: Uint8Array) {}

  get more(): boolean {
    return this.rest.length > 0;
  }

  take(size: number): Uint8Array {
    if (size > this.rest.length) throw new MalformedError("the bytes are cut short");
    const taken = this.rest.subarray(0, size);
    this.rest = this.rest.subarray(size);
    return taken;
  }

  hex(size: number): Hex {
    return toHex(this.take(size));
  }

  number(size: number): number {
    return Number(toBigInt(this.take(size)));
  }

  amount(): Amount {
    return `${toBigInt(this.take(8))}`;
  }

  parts(length = this.number(1)): Part[] {
    return Array.from({ length }, () => ({ payee: this.hex(20), amount: this.amount() }));
  }
}
