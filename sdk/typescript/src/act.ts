// Administrative acts, as docs/protocol.md defines them. Issuers sign theirs here; operators use the command line.

import { randomBytes } from "@noble/hashes/utils.js";
import type { Act, Amount, Execution, Hex } from "./api.js";
import { Tag, bytes20, bytes32, fromHex, hash, join, millionths, toBigInt, toHex, u32, u64, u8 } from "./bytes.js";
import { MalformedError } from "./errors.js";
import type { Kind } from "./kind.js";
import { parseAddress } from "./money.js";
import { checkMembers } from "./options.js";
import { checkPayee, encodeReference, idOf } from "./purchase.js";
import { type Signer, addressOf } from "./signer.js";

const KIND_ACT = 3;
const CODES: Record<string, number> = { issue: 1, redeem: 2 };
const NOBODY = "0x0000000000000000000000000000000000000000";
const SALT_SIZE = 8;
const NO_SALT = "0x0000000000000000";
// Where an encoded act's fields begin.
const [VERSION_AT, DEADLINE_AT, CODE_AT, CHANGE_AT] = [32, 40, 44, 45];
/** An issuer's act ends with a list of one key and its signature. */
const ONE_APPROVAL = 4 + 32 + 64;

export const actKind: Kind = {
  name: "act",
  legs: ({ act, payer, payee, amount }) => [
    {
      from: payer,
      to: payee,
      amount,
      type: act!.kind === "issue" ? "issued" : act!.kind === "redeem" ? "redeemed" : "noted",
    },
  ],
  describes: (receipt) => !receipt.transfer && describesAct(receipt.act!, receipt),
};

export interface MoneyOrder {
  kind: "issue" | "redeem";
  amount: Amount;
  /** Who gets the money of an issue. The default is the issuer. */
  to?: string;
  reference?: string;
}

/** What an act names besides its change. */
export interface ActFrame {
  chainId: Hex;
  version: number;
  /** In seconds since 1970. */
  deadline: number;
  /** Eight bytes that keep equal orders apart. Leave it out, and it is drawn at random. */
  salt?: Hex;
}

/** Returns the subject whose versions an issuer's issues and redemptions share. */
export function moneySubject(issuer: Hex): string {
  return `money of ${issuer}`;
}

export function checkMoneyOrder(order: MoneyOrder): void {
  checkMembers(order, { kind: 1, amount: 1, to: 1, reference: 1 });
  if (order.kind === "redeem" && order.to !== undefined) throw new MalformedError("a redemption has no `to`");
}

/** Signs an issue or a redemption. It needs no node; `Client.signMoney` looks the version up. */
export async function signMoney(key: Signer, order: MoneyOrder, frame: ActFrame): Promise<Act> {
  checkMoneyOrder(order);
  checkMembers(frame, { chainId: 1, version: 1, deadline: 1, salt: 1 });
  const [{ kind, amount, to, reference = "" }, issuer] = [order, addressOf(key.publicKey)];
  if (!CODES[kind] || amount === "0") throw new MalformedError("want an issue or a redemption of more than nothing");
  const payee = kind === "issue" ? bytes20(checkPayee(parseAddress(to ?? issuer))) : new Uint8Array();
  const salt = frame.salt === undefined ? randomBytes(SALT_SIZE) : fromHex(frame.salt, SALT_SIZE);
  const change = join(u8(CODES[kind]), bytes20(issuer), payee, millionths(amount), encodeReference(reference, 0), salt);
  const unsigned = join(bytes32(frame.chainId), u64(frame.version), u32(frame.deadline), change);
  const raw = join(unsigned, u32(1), bytes32(key.publicKey), await key.sign(hash(Tag.act, unsigned)));
  return { kind, version: frame.version, raw: toHex(raw) };
}

/** An issue or a redemption, decoded as far as a client needs to submit it. */
export class MoneyAct {
  readonly raw: Uint8Array;
  readonly chainId: Hex;
  readonly version: number;
  readonly deadline: number;
  readonly subject: string;
  readonly digest: Hex;
  readonly #money: Pick<Execution, "payer" | "payee" | "amount"> & { reference: Uint8Array };

  constructor(act: Act) {
    const raw = (this.raw = fromHex(act.raw));
    const issues = raw[CODE_AT] === CODES.issue;
    if (!issues && raw[CODE_AT] !== CODES.redeem) throw new MalformedError("the act is no issue or redemption");
    const issuer = toHex(raw.slice(CHANGE_AT, CHANGE_AT + 20));
    const amountAt = CHANGE_AT + (issues ? 40 : 20);
    this.chainId = toHex(raw.slice(0, VERSION_AT));
    this.version = Number(toBigInt(raw.slice(VERSION_AT, DEADLINE_AT)));
    this.deadline = Number(toBigInt(raw.slice(DEADLINE_AT, CODE_AT)));
    this.subject = moneySubject(issuer);
    this.digest = toHex(hash(Tag.act, raw.slice(0, -ONE_APPROVAL)));
    this.#money = {
      payer: issues ? NOBODY : issuer,
      payee: issues ? toHex(raw.slice(CHANGE_AT + 20, amountAt)) : NOBODY,
      amount: `${toBigInt(raw.slice(amountAt, amountAt + 8))}`,
      reference: raw.slice(amountAt + 8, -SALT_SIZE - ONE_APPROVAL),
    };
  }

  /** Whether two acts of one issuer may have been signed for one purpose: they have one reference, or move the same money. */
  isLike(other: MoneyAct): boolean {
    const [ours, theirs] = [this.#money, other.#money];
    const sameMoney = ours.payee === theirs.payee && ours.amount === theirs.amount;
    return (
      this.raw[CODE_AT] === other.raw[CODE_AT] &&
      toHex(ours.reference) === toHex(theirs.reference) &&
      (sameMoney || toHex(ours.reference) !== toHex(encodeReference("", 0)))
    );
  }

  /** Returns the id of the act when it is wrapped with this expiry. */
  id(expiry: number): Hex {
    return actId({ ...this.#money, expiry }, this.#money.reference, this.raw);
  }

  /** Returns the payment that carries the act through one lane, for `kestrel_send`. */
  wrap(lane: number, expiry: number): Hex {
    return toHex(join(bytes32(this.chainId), u8(lane), u8(KIND_ACT), u32(expiry), this.raw));
  }
}

type Movement = Pick<Execution, "payer" | "payee" | "amount" | "expiry">;

function actId({ payer, payee, amount, expiry }: Movement, reference: Uint8Array, raw: Uint8Array): Hex {
  return idOf(expiry, hash(Tag.actId, bytes20(payer), bytes20(payee), millionths(amount), u32(expiry), reference, raw));
}

/** Returns the receipt of an act that moves no money, and took effect. */
export function plainActReceipt(act: Act, lane: number, expiry: number): Execution {
  const terms = { payer: NOBODY, payee: NOBODY, amount: "0", expiry } as const;
  const id = actId(terms, encodeReference("", 0), fromHex(act.raw));
  return { ...terms, id, reference: "", salt: NO_SALT, lane, outcome: "paid", act };
}

/** Whether a receipt's id and terms are those of its act. Of the kinds, only an issue and a redemption are told apart. */
export function describesAct(act: Act, receipt: Execution): boolean {
  const raw = fromHex(act.raw);
  const moneyKind = Object.keys(CODES).find((kind) => CODES[kind] === raw[CODE_AT]);
  return (
    (moneyKind ? act.kind === moneyKind : !(act.kind in CODES)) &&
    act.version === Number(toBigInt(raw.slice(VERSION_AT, DEADLINE_AT))) &&
    receipt.salt === NO_SALT &&
    receipt.refunds === undefined &&
    receipt.details === undefined &&
    receipt.id === actId(receipt, encodeReference(receipt.reference, 0), raw)
  );
}
