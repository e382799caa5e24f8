// Receipts of payments from Ethereum wallets, whose ids come from their transactions' hashes.

import { RLP } from "@ethereumjs/rlp";
import { keccak_256 } from "@noble/hashes/sha3.js";
import type { Execution, Hex, Transfer } from "./api.js";
import { bytes32, fromHex, join, toBigInt, toHex, u32 } from "./bytes.js";
import type { Kind } from "./kind.js";

const NEVER = 0xffffffff;
const NO_SALT = "0x0000000000000000";
const WEI_PER_MILLIONTH = 10n ** 12n;
const TYPE_DYNAMIC_FEE = 2;

export const transferKind: Kind = {
  name: "transfer",
  neverExpires: true,
  describes: (receipt) => describes(receipt.transfer!, receipt),
};

/** Returns the id of the transfer with this transaction hash, for `Client.wait`. */
export function transferId(transactionHash: Hex): Hex {
  return toHex(join(u32(NEVER), bytes32(transactionHash).slice(4)));
}

export function isTransferId(id: Hex): boolean {
  return id.startsWith(toHex(u32(NEVER)));
}

/** Whether a receipt's id and terms are those of its transaction. The payer is in the receipt's leaf. */
function describes(transfer: Transfer, receipt: Execution): boolean {
  const raw = fromHex(transfer.raw);
  const { nonce, to, value } = readTransaction(raw);
  return (
    transfer.hash === toHex(keccak_256(raw)) &&
    transfer.nonce === Number(toBigInt(nonce)) &&
    receipt.id === transferId(transfer.hash) &&
    receipt.payee === toHex(to) &&
    receipt.amount === `${toBigInt(value) / WEI_PER_MILLIONTH}` &&
    receipt.expiry === NEVER &&
    receipt.salt === NO_SALT &&
    receipt.refunds === undefined &&
    receipt.details === undefined &&
    receipt.reference === ""
  );
}

function readTransaction(raw: Uint8Array) {
  const typed = raw[0] === TYPE_DYNAMIC_FEE;
  const fields = RLP.decode(typed ? raw.slice(1) : raw);
  const [nonce, to, value] = typed ? [fields[1], fields[5], fields[6]] : [fields[0], fields[3], fields[4]];
  if (nonce instanceof Uint8Array && to instanceof Uint8Array && value instanceof Uint8Array) {
    return { nonce, to, value };
  }
  throw new TypeError("not a transaction");
}
