// The records that say who has a say over an account.

import type { Address, Amount, Hex } from "./api.js";
import { bytes20, fromHex } from "./bytes.js";
import { type Grant, readAddresses, readGrant } from "./grant.js";
import { type Guardian, encodeGuardian, readGuardian } from "./kind-keys.js";
import { Fields } from "./parts.js";
import { recordKey } from "./records.js";

export const keyringKey = (account: Address): Hex => recordKey(8, bytes20(account));
export const grantKey = (account: Address, key: Address): Hex => recordKey(9, bytes20(account), bytes20(key));
/** From version 4, this record says through which keys a key or a guardian was added. */
export const originKey = (account: Address, of: Address | Guardian): Hex =>
  recordKey(10, bytes20(account), typeof of === "string" ? bytes20(of) : encodeGuardian(of));
export const readSponsors = (origin: Hex): Address[] => readAddresses(new Fields(fromHex(origin).slice(8)));
/** From version 4, this record counts the seconds without a block, which a keyring's times leave out. */
export const haltsKey = (): Hex => recordKey(11);

/** Keys are named by their addresses, and times are seconds since 1970. */
export interface Keyring {
  account: Address;
  /** Differs after each change. */
  version: number;
  /** The first key, or the latest that a guardian installed, until that is revoked or changed. */
  root?: Address;
  guardian?: Guardian;
  /** Nothing can be signed for the account but changes of its keys, by an owner key. */
  stopped: boolean;
  /** At `recovery_due` this key takes the place of all, and the stop ends. */
  recovery_key?: Address;
  recovery_due?: number;
  /** At `next_guardian_due` this guardian, or none, takes the place of the present one, and the stop ends. */
  next_guardian?: Guardian;
  next_guardian_due?: number;
}

/** One of an account's keys. `spent` is how much of its budget is gone in the period that began at `since`. */
export interface AccountKey extends Grant {
  key: Address;
  spent: Amount;
  since?: number;
}

/** Returns the keyring in a record's value, if there is one, with all that is due by a second carried out. It lists the keys beside its root. */
export function readKeyring(
  account: Address,
  value: Hex | undefined,
  now: number,
  halted = 0,
): Keyring & { listed: Address[] } {
  if (!value) return { account, version: 0, root: account, stopped: false, listed: [] };
  const fields = new Fields(fromHex(value));
  const readDue = (second = fields.number(4)) => second && second + halted;
  const [version, root, guardian] = [fields.number(8), fields.hex(20), readGuardian(fields)];
  const [stopped, recovery_key, recovery_due] = [fields.number(1) === 1, fields.hex(20), readDue()];
  const [next_guardian, next_guardian_due] = [readGuardian(fields), readDue()];
  const keys = { account, version, stopped: false, listed: readAddresses(fields), ...(BigInt(root) > 0n && { root }) };
  const isDue = (second: number) => second > 0 && second <= now;
  if (isDue(next_guardian_due)) return { ...keys, ...(next_guardian && { guardian: next_guardian }) };
  const guarded = {
    ...keys,
    ...(guardian && { guardian }),
    ...(next_guardian && { next_guardian }),
    ...(next_guardian_due > 0 && { next_guardian_due }),
  };
  if (isDue(recovery_due)) return { ...guarded, root: recovery_key, listed: [] };
  return { ...guarded, stopped, ...(recovery_due > 0 && { recovery_key, recovery_due }) };
}

/** Returns the key in a record's value, in the period that holds a second. */
export function readAccountKey(key: Address, value: Hex, now: number): AccountKey {
  const fields = new Fields(fromHex(value));
  const [spent, since, grant] = [fields.amount(), fields.number(4), readGrant(fields)];
  const start = periodStart(grant.period, since, now);
  return start > since ? { key, ...grant, spent: "0", since: start } : { key, ...grant, spent, since };
}

function periodStart(period: Grant["period"], earlier: number, now: number): number {
  if (period !== "month") return period ? earlier + Math.floor((now - earlier) / period) * period : earlier;
  const today = new Date(now * 1000);
  return Date.UTC(today.getUTCFullYear(), today.getUTCMonth()) / 1000;
}
