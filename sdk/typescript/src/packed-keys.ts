// The one record that holds an account's plain keys from version 5. Nodes unpack it, so only a proof shows it.

import type { Hex, LedgerRecord } from "./api.js";
import { bytes20, fromHex, join, toHex, u32, u8 } from "./bytes.js";
import { Fields } from "./parts.js";

/** Begins the key of such a record, whose rest is the owner. */
export const PACKED_KEYS = "0x07";

/** The bytes of a keyring between its root and its list, which are about guardians. */
const GUARDIAN_FIELDS = 77;

/** Returns the keyring, the keys and the origins that a record stands for, if it is packed. */
export function unpackKeys({ key, owner, value }: LedgerRecord): LedgerRecord[] {
  if (!key.startsWith(PACKED_KEYS)) return [];
  const [account, fields] = [bytes20(owner), new Fields(fromHex(value))];
  const records: LedgerRecord[] = [];
  const add = (table: number, name: Uint8Array[], ...parts: Uint8Array[]) => {
    const key: Hex = toHex(join(u8(table), account, ...name));
    records.push({ key, owner, value: toHex(join(...parts)) });
  };
  const [version, listed] = [fields.take(8), [] as Uint8Array[]];
  while (fields.more) {
    const [address, rightsAndExpiry, period, since] = [fields.take(20), fields.take(5), fields.take(4), fields.take(4)];
    const width = fields.number(1);
    const amount = () => join(new Uint8Array(8 - width), fields.take(width));
    const [most, budget, spent] = [amount(), amount(), amount()];
    listed.push(address);
    add(9, [address], spent, since, rightsAndExpiry, most, budget, period, u8(0));
    add(10, [address], u32(0), u32(listed.length), u8(1), account);
  }
  add(8, [], version, account, new Uint8Array(GUARDIAN_FIELDS), u8(listed.length), ...listed);
  return records;
}
