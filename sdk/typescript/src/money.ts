// Amounts and addresses as people write them.

import { keccak_256 } from "@noble/hashes/sha3.js";
import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import type { Address, Amount } from "./api.js";
import { MalformedError } from "./errors.js";

/** Reads a number of units, such as "12.50". It never rounds. */
export function parseAmount(units: string): Amount {
  const [, whole, fraction = ""] = /^(\d+)(?:\.(\d{0,6}))?$/.exec(units) ?? [];
  const count = whole === undefined ? undefined : BigInt(whole + fraction.padEnd(6, "0"));
  if (count === undefined || count >= 1n << 64n) {
    throw new MalformedError(`"${units}" is not an amount with at most 6 decimals`);
  }
  return `${count}`;
}

/** Writes an amount in units, with two to six decimals. */
export function formatAmount(amount: Amount | bigint): string {
  const count = BigInt(amount);
  if (count < 0n) return `-${formatAmount(-count)}`;
  const digits = count.toString().padStart(7, "0");
  return `${digits.slice(0, -6)}.${digits.slice(-6).replace(/0{1,4}$/, "")}`;
}

/** Reads an address in lower case or with a correct checksum. The result can be compared with those in receipts. */
export function parseAddress(text: string): Address {
  if (!/^0x[0-9a-fA-F]{40}$/.test(text)) throw new MalformedError("an address is 0x and 40 hexadecimal digits");
  const address = text.toLowerCase() as Address;
  if (text !== address && text !== formatAddress(address)) throw new MalformedError(`${text} has a wrong checksum`);
  return address;
}

/** Writes an address with the mixed-case checksum of EIP-55. */
export function formatAddress(address: Address): string {
  const digits = address.slice(2).toLowerCase();
  const sum = bytesToHex(keccak_256(utf8ToBytes(digits)));
  return `0x${digits.replace(/[a-f]/g, (letter, i: number) => (sum.charAt(i) >= "8" ? letter.toUpperCase() : letter))}`;
}
