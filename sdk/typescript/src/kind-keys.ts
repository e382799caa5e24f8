// The kinds that change who has a say over an account. They move no money, and their payee is that account.

import type { Address, Amount, Hex, Terms } from "./api.js";
import { Tag, bytes20, fromHex, hash, join, toHex, u32, u64, u8 } from "./bytes.js";
import { type Grant, encodeGrant, readGrant } from "./grant.js";
import type { Kind } from "./kind.js";
import { Fields } from "./parts.js";
import { detailsOf } from "./sale.js";

/** An account that can stop another at once, and give it a new key after a delay. */
export interface Guardian {
  account: Address;
  delay_seconds: number;
}

/** The fields of each, in the order of the kinds' codes. */
const ACTIONS = {
  authorize_key: ["version", "key", "grant"],
  revoke_key: ["key"],
  set_guardian: ["version", "guardian"],
  cancel_recovery: [],
  stop_account: [],
  resume_account: ["version"],
  recover_account: ["version", "key"],
  keep_only_keys: ["guardian", "keep"],
};
const FIRST_CODE = 24;
const KEY_TAG_SIZE = 16;

export interface KeyChange<Money = Amount> {
  action: keyof typeof ACTIONS;
  /** How many changes the account had before, if this one gives authority. */
  version?: number;
  /** A key's address. */
  key?: Address;
  grant?: Grant<Money>;
  /** Left out of a `set_guardian` that removes the guardian. */
  guardian?: Guardian;
  /** The tags of the keys that a `keep_only_keys` keeps beside its signer: see `keyTag`. */
  keep?: Hex[];
}

export const keyKinds = Object.keys(ACTIONS).map(
  (name, i) =>
    ({
      name,
      code: FIRST_CODE + i,
      legs: ({ payer, payee }) => [{ from: payer, to: payee, amount: "0", type: "noted" }],
    }) satisfies Kind,
);

const has = (action: KeyChange["action"], field: string) => (ACTIONS[action] as string[]).includes(field);

export function readGuardian(fields: Fields): Guardian | undefined {
  const guardian = { account: fields.hex(20), delay_seconds: fields.number(4) };
  return guardian.delay_seconds > 0 ? guardian : undefined;
}

export function encodeGuardian(guardian: Guardian | undefined): Uint8Array {
  return guardian ? join(bytes20(guardian.account), u32(guardian.delay_seconds)) : new Uint8Array(24);
}

/** Names a key together with its grant. So one whose grant a thief has changed is no longer the one that was meant. */
export const keyTag = (key: Address, grant: Grant): Hex =>
  toHex(hash(Tag.key, bytes20(key), encodeGrant(grant)).subarray(0, KEY_TAG_SIZE));

/** Returns the details of a change of keys. */
export function keyChangeDetails({ action, version, key, grant, guardian, keep = [] }: KeyChange<Amount | bigint>) {
  const parts: Uint8Array[] = [];
  if (has(action, "version")) parts.push(u64(version!));
  if (has(action, "key")) parts.push(bytes20(key!));
  if (has(action, "grant")) parts.push(encodeGrant(grant!));
  if (has(action, "guardian")) parts.push(encodeGuardian(guardian));
  if (has(action, "keep")) parts.push(u8(keep.length), ...keep.map((tag) => fromHex(tag)));
  const kind = keyKinds.find(({ name }) => name === action)!;
  return detailsOf(kind, ...parts);
}

/** Returns the terms of a change of keys, if the payment is one. */
export function keyChangeOf({ details }: Pick<Terms, "details">): KeyChange | undefined {
  const raw = fromHex(details?.raw ?? "0x");
  const action = keyKinds.find(({ code }) => code === raw[0])?.name as KeyChange["action"] | undefined;
  if (!action) return undefined;
  const fields = new Fields(raw.subarray(1));
  const change: KeyChange = { action };
  if (has(action, "version")) change.version = fields.number(8);
  if (has(action, "key")) change.key = fields.hex(20);
  if (has(action, "grant")) change.grant = readGrant(fields);
  const guardian = has(action, "guardian") && readGuardian(fields);
  const kept = has(action, "keep") ? fields.number(1) : 0;
  if (kept > 0) change.keep = Array.from({ length: kept }, () => fields.hex(KEY_TAG_SIZE));
  return guardian ? { ...change, guardian } : change;
}
