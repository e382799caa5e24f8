// Freezing and seizing, as docs/protocol.md defines them.

import { type ActFrame, caseSubject, signAct } from "./act.js";
import type { Act, Address, Amount, Governance, Hex, Records } from "./api.js";
import { bytes20, flag, fromHex, join, millionths, toBigInt, toHex } from "./bytes.js";
import { MalformedError } from "./errors.js";
import { parseAddress } from "./money.js";
import { checkMembers } from "./options.js";
import { checkPayee, encodeReference } from "./purchase.js";
import { recordKey } from "./records.js";
import type { Signer } from "./signer.js";

const FREEZES_TABLE = 12;
// Where the fields of an account's record begin.
const [LAST_AT, TOOK_EFFECT_AT, CASES_AT] = [8, 40, 41];

/** An act on one case of one account. `reference` names the case, and everybody can read it. */
export type CaseOrder = { account: string; reference: string } & (
  | { kind: "freeze"; /** Stops payments to the account too. */ receiving?: boolean }
  | { kind: "unfreeze" }
  | { kind: "seize"; to: string; amount: Amount; /** `Client.namePayment` sets it. */ refund?: Hex }
);

export type Seizure = Extract<CaseOrder, { kind: "seize" }>;

/** An account is frozen if it has any open `cases`. The rest is the version of its subject. */
export type Freezes = Governance["versions"][number] & { cases: { reference: string; receiving: boolean }[] };

export const freezesKey = (account: Address): Hex => recordKey(FREEZES_TABLE, bytes20(account));

/** Reads the answer to a question for an account's record. */
export function parseFreezes(account: Address, { records }: Pick<Records, "records">): Freezes {
  const value = fromHex(records[0]?.value ?? "0x");
  const cases = [];
  for (let at = CASES_AT; at < value.length; at += value[at]! + 2) {
    const end = at + 1 + value[at]!;
    const reference = new TextDecoder("utf-8", { ignoreBOM: true }).decode(value.subarray(at + 1, end));
    cases.push({ reference, receiving: value[end] === 1 });
  }
  return {
    cases,
    subject: caseSubject(account),
    version: Number(toBigInt(value.subarray(0, LAST_AT))),
    last: toHex(value.length > 0 ? value.subarray(LAST_AT, TOOK_EFFECT_AT) : new Uint8Array(32)),
    took_effect: value[TOOK_EFFECT_AT] === 1,
  };
}

/** Encodes an order's change, and so checks it. */
export function encodeCaseOrder(order: CaseOrder): Uint8Array {
  const rest = encodeRest(order);
  if (order.reference === "") throw new MalformedError("a case needs a name");
  return join(bytes20(parseAddress(order.account)), encodeReference(order.reference, 0), rest);
}

function encodeRest(order: CaseOrder): Uint8Array {
  const common = { kind: 1, account: 1, reference: 1 } as const;
  switch (order?.kind) {
    case "freeze":
      return flag(checkMembers(order, { ...common, receiving: 1 }).receiving ?? false);
    case "unfreeze":
      checkMembers(order, common);
      return new Uint8Array();
    case "seize":
      checkMembers(order, { ...common, to: 1, amount: 1, refund: 1 });
      if (order.amount === "0" || parseAddress(order.to) === parseAddress(order.account)) {
        throw new MalformedError("a seizure moves more than nothing, to another account");
      }
      return join(
        bytes20(checkPayee(parseAddress(order.to))),
        order.refund === undefined ? new Uint8Array() : join(millionths("0"), fromHex(order.refund)),
        millionths(order.amount),
      );
  }
  throw new MalformedError('want the kind "freeze", "unfreeze" or "seize"');
}

/** Signs an act with compliance keys: one, or two for a seizure. It needs no node; `Client.signCase` looks the version up. */
export async function signCase(keys: Signer[], order: CaseOrder, frame: Omit<ActFrame, "salt">): Promise<Act> {
  const change = encodeCaseOrder(order);
  return signAct(keys, order.kind, change, checkMembers(frame, { chainId: 1, version: 1, deadline: 1 }));
}
