// All on the payer's side that could stop a payout halfway. It follows the Go client's means.

import type { Address, Amount } from "./api.js";
import { bytes20, fromHex } from "./bytes.js";
import type { ClientCalls } from "./client-calls.js";
import { MalformedError } from "./errors.js";
import type { AccountKey } from "./keyring.js";
import type { Keys } from "./keys.js";
import { formatAmount } from "./money.js";
import type { Options } from "./options.js";
import { Fields, sumOf } from "./parts.js";
import { recordKey } from "./records.js";
import { type Signer, accountOf, keyAddress } from "./signer.js";

const [STANDING_TABLE, FROZEN] = [0, 16];
/** In bytes: the records of a row and of a payout, the most that an account can store for free, and what one reserve covers. */
const [ROW_SIZE, STATE_SIZE, MOST_FREE, PER_RESERVE] = [74, 88, 16 << 20, 2048];
/** The default limit on all records. With each 64th of it, the free storage halves. */
const [RECORD_LIMIT, HALVINGS] = [2 ** 33, 64];
const MAX_RESERVES_BY_LIMITED_KEY = 2;

export interface MeansCalls extends ClientCalls {
  readonly keys: Pick<Keys, "list">;
  governance(
    options: Options,
  ): Promise<{ reserve: Amount; unit?: Amount; record_limit?: number; records_size?: number }>;
}

export interface Means {
  balance: bigint;
  reserve: bigint;
  /** The currency's smallest. */
  unit: bigint;
  stored: number;
  reserves: number;
  /** The size of all accounts' records, or zero if the node does not tell, and the limit on that. */
  allRecords: number;
  limit: number;
  frozen: boolean;
  stopped: boolean;
  /** The one that signs, unless the account lacks it or it has expired. */
  key: AccountKey | undefined;
}

type Rows = readonly { index: number; payee: Address; amount: Amount }[];

export async function meansOf(
  client: MeansCalls,
  signer: Signer,
  balance: bigint,
  { signal }: Options,
): Promise<Means> {
  const [account, address, locked] = [accountOf(signer), keyAddress(signer), { level: "locked", signal } as const];
  const [{ records }, { keys, stopped }, { reserve, unit = "1", record_limit, records_size }, now] = await Promise.all([
    client.records([recordKey(STANDING_TABLE, bytes20(account))], locked),
    client.keys.list(account, locked),
    client.governance({ signal }),
    client.time({ signal }),
  ]);
  const standing = records[0] && new Fields(fromHex(records[0].value).subarray(8));
  const [stored, reserves, flags] = standing ? [standing.number(8), standing.number(4), standing.number(1)] : [0, 0, 0];
  const key = keys.find(({ key, expires = Infinity }) => key === address && now < expires * 1000);
  return {
    balance,
    reserve: BigInt(reserve),
    unit: BigInt(unit),
    stored,
    reserves,
    allRecords: Number(records_size) || 0,
    limit: record_limit || RECORD_LIMIT,
    frozen: (flags & FROZEN) !== 0,
    stopped,
    key,
  };
}

export function checkWholeUnits({ unit }: Means, rows: Rows): void {
  const odd = rows.find(({ amount }) => BigInt(amount) % unit !== 0n);
  if (!odd) return;
  const why = `${formatAmount(odd.amount)} is not a multiple of the currency's smallest unit, ${formatAmount(unit)}`;
  throw new MalformedError(`row ${odd.index + 1}: ${why}`);
}

/** Says why the key may not sign all of the rows, if that is so. */
export function lackOfAuthority({ key, stopped }: Means, rows: Rows): string | undefined {
  if (!key) return "the key is not authorized for the account: it has expired, has been revoked, or was never added";
  if (stopped) return "the account's guardian has stopped its payments";
  if (!key.rights.includes("payout")) return "the key has no right to sign payouts";
  for (const { index, payee, amount } of rows) {
    if (key.payees?.length && !key.payees.includes(payee)) return `row ${index + 1}: the key may not pay this payee`;
    if (key.max_payment && BigInt(amount) > BigInt(key.max_payment))
      return `row ${index + 1}: the amount is over the key's limit for one payment`;
  }
  const due = sumOf(rows);
  if (!key.budget || due + BigInt(key.spent) <= BigInt(key.budget)) return undefined;
  return `the total to pay is ${formatAmount(due)}, and the key has spent ${formatAmount(key.spent)} of its budget of ${formatAmount(key.budget)}`;
}

/** Says why the account cannot afford all of the rows, if that is so. The rows have their own share in crowding the ledger. */
export function lackOfFunds(
  { balance, reserve, stored, reserves, allRecords, limit, frozen, key }: Means,
  rows: Rows,
): string | undefined {
  const due = sumOf(rows);
  if (frozen) return "the payer's account is frozen";
  if (due > balance) return `the total to pay is ${formatAmount(due)}, and the balance is ${formatAmount(balance)}`;
  const added = STATE_SIZE + rows.length * ROW_SIZE;
  if (allRecords + added > limit) return "so many rows would take the network's records past their limit";
  const free = Math.floor(MOST_FREE / 2 ** Math.floor((allRecords + added) / (limit / HALVINGS)));
  const least = Math.ceil((stored + added - free) / PER_RESERVE);
  // If the node does not tell of a crowd, only the reserves that the account keeps do.
  const needed = !allRecords && reserves > 0 ? Math.max(least, reserves + Math.ceil(added / PER_RESERVE)) : least;
  if (reserve > 0n && key?.budget && needed > Math.max(reserves, MAX_RESERVES_BY_LIMITED_KEY))
    return "so many rows exceed the account's free storage, so sign with a key that has no budget";
  const kept = BigInt(needed) * reserve;
  if (balance - due >= kept) return undefined;
  return `the payout would leave ${formatAmount(balance - due)}, but the account must keep ${formatAmount(kept)} for as long as the chain remembers so many rows`;
}
