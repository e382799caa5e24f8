// Setting and reading an account's home. It follows the Go client's home.go.

import type { Hex, ProvenReceipt } from "./api.js";
import { fromHex } from "./bytes.js";
import type { ClientCalls } from "./client-calls.js";
import { MalformedError, OldProtocolError } from "./errors.js";
import { setHomeKind } from "./kind-home.js";
import { parseAddress } from "./money.js";
import type { LevelOptions } from "./options.js";
import { lifetimeFor, randomSalt } from "./purchase.js";
import { recordKey } from "./records.js";
import { detailsOf } from "./sale.js";
import { type Signer, accountOf } from "./signer.js";

const HOMES_TABLE = 30;
const HOMES_SINCE = 5;
const NOBODY: Hex = `0x${"00".repeat(20)}`;

/** Returns the key of the record that names an account's home. Its value is the keeper's address. */
export const homeKey = (account: string): Hex => recordKey(HOMES_TABLE, fromHex(parseAddress(account)));

/** Is `Client.home`. */
export async function homeOf(client: ClientCalls, account: string, options: LevelOptions): Promise<Hex | undefined> {
  const { records } = await client.records([homeKey(account)], options);
  return records[0] && parseAddress(records[0].value);
}

/** Makes a payment of one of the three kinds that concern homes. Only leaving a home names no other account. */
export async function changeHome(
  client: ClientCalls,
  key: Signer,
  kind: { name: string; code: number },
  other: string | null,
  options: LevelOptions,
): Promise<ProvenReceipt> {
  const payee = other === null ? NOBODY : parseAddress(other);
  if (payee === NOBODY && kind !== setHomeKind) throw new MalformedError("an admission or a removal names an account");
  const now = await client.time({ signal: options.signal }); // That also tells of a switch.
  if (client.network.committee.protocol < HOMES_SINCE)
    throw new OldProtocolError("there are no homes before version 5 of the protocol");
  const terms = { chain_id: client.network.chainId, payer: accountOf(key), payee, amount: "0", reference: "" } as const;
  const expiry = Math.ceil((now + lifetimeFor(key)) / 1000);
  return client.pay(key, { ...terms, expiry, salt: randomSalt(), details: detailsOf(kind) }, options);
}
