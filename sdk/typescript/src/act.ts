// Administrative acts, as docs/protocol.md defines them. Issuers and compliance keys sign theirs here; operators use the command line.

import { randomBytes } from "@noble/hashes/utils.js";
import type { Act, Address, Amount, Execution, Hex, Posting } from "./api.js";
import { Tag, bytes20, bytes32, fromHex, hash, join, millionths, toBigInt, toHex, u32, u64, u8 } from "./bytes.js";
import { MalformedError } from "./errors.js";
import type { Kind } from "./kind.js";
import { parseAddress } from "./money.js";
import { checkMembers } from "./options.js";
import { checkPayee, encodeEnding, encodeReference, idOf } from "./purchase.js";
import { type Signer, addressOf } from "./signer.js";

const KIND_ACT = 3;
const CODES: Record<string, number> = { issue: 1, redeem: 2, freeze: 11, unfreeze: 12, seize: 13 };
const LEG_TYPES: Record<string, Posting["type"]> = { issue: "issued", redeem: "redeemed", seize: "moved" };
const NOBODY: Address = "0x0000000000000000000000000000000000000000";
const SALT_SIZE = 8;
const NO_SALT = "0x0000000000000000";
// Where an encoded act's fields begin.
const [VERSION_AT, DEADLINE_AT, CODE_AT, CHANGE_AT] = [32, 40, 44, 45];

const kindWithCode = (code?: number) => Object.keys(CODES).find((kind) => CODES[kind] === code);

export const actKind: Kind = {
  name: "act",
  legs: ({ act, payer, payee, amount }) => [
    {
      from: payer,
      to: payee,
      amount,
      type: LEG_TYPES[act!.kind] ?? "noted",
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

/** Returns the subject whose versions all the cases of an account share. */
export const caseSubject = (account: Address): string => `freezes of ${account}`;

export function checkMoneyOrder(order: MoneyOrder): void {
  checkMembers(order, { kind: 1, amount: 1, to: 1, reference: 1 });
  if (order.kind === "redeem" && order.to !== undefined) throw new MalformedError("a redemption has no `to`");
}

/** Signs an issue or a redemption. It needs no node; `Client.signMoney` looks the version up. */
export async function signMoney(key: Signer, order: MoneyOrder, frame: ActFrame): Promise<Act> {
  checkMoneyOrder(order);
  checkMembers(frame, { chainId: 1, version: 1, deadline: 1, salt: 1 });
  const [{ kind, amount, to, reference = "" }, issuer] = [order, addressOf(key.publicKey)];
  if ((kind !== "issue" && kind !== "redeem") || amount === "0")
    throw new MalformedError("want an issue or a redemption of more than nothing");
  const payee = kind === "issue" ? bytes20(checkPayee(parseAddress(to ?? issuer))) : new Uint8Array();
  const salt = frame.salt === undefined ? randomBytes(SALT_SIZE) : fromHex(frame.salt, SALT_SIZE);
  return signAct(
    [key],
    kind,
    join(bytes20(issuer), payee, millionths(amount), encodeReference(reference, 0), salt),
    frame,
  );
}

export async function signAct(keys: Signer[], kind: string, change: Uint8Array, frame: ActFrame): Promise<Act> {
  const unsigned = join(bytes32(frame.chainId), u64(frame.version), u32(frame.deadline), u8(CODES[kind]!), change);
  const approvals = [];
  for (const key of [...keys].sort((a, b) => (a.publicKey < b.publicKey ? -1 : 1))) {
    approvals.push(bytes32(key.publicKey), (await key.sign(hash(Tag.act, unsigned))) as Uint8Array);
  }
  return { kind, version: frame.version, raw: toHex(join(unsigned, u32(keys.length), ...approvals)) };
}

/** An act of an issuer or of compliance keys, decoded as far as a client needs to submit it. */
export class DecodedAct {
  readonly raw: Uint8Array;
  readonly chainId: Hex;
  readonly version: number;
  readonly deadline: number;
  readonly subject: string;
  readonly digest: Hex;
  /** The account whose case the act concerns, if any. */
  readonly caseOf?: Address;
  readonly #money: Pick<Execution, "payer" | "payee" | "amount"> & { reference: Uint8Array };
  /** Takes the place of the reference in the id of a seizure that names a payment. */
  readonly #ending?: Uint8Array;

  constructor(act: Act) {
    const raw = (this.raw = fromHex(act.raw));
    const kind = kindWithCode(raw[CODE_AT]);
    if (!kind) throw new MalformedError("the act is neither an issuer's nor a compliance key's");
    let at = CHANGE_AT;
    const take = (size: number) => raw.slice(at, (at += size));
    const [address, amount, reference] = [
      () => toHex(take(20)),
      (): Amount => `${toBigInt(take(8))}`,
      () => take(1 + raw[at]!),
    ];
    const account = address();
    if (kind === "issue" || kind === "redeem") {
      const [payer, payee] = kind === "issue" ? [NOBODY, address()] : [account, NOBODY];
      this.#money = { payer, payee, amount: amount(), reference: reference() };
      this.subject = moneySubject(account);
      take(SALT_SIZE);
    } else {
      const named = { payer: account, reference: reference() };
      this.#money =
        kind === "seize" ? { ...named, payee: address(), amount: amount() } : { ...named, payee: NOBODY, amount: "0" };
      if (kind === "seize" && this.#money.amount === "0") {
        // It names a payment, and has a refund's details and evidence.
        const sized = () => take(raw[at]! < 128 ? take(1)[0]! : take(1)[0]! - 128 + 128 * take(1)[0]!);
        const [refunds, details] = [toHex(take(32)), { kind: "refund", raw: toHex(sized()) }];
        sized();
        const name = new TextDecoder("utf-8", { ignoreBOM: true }).decode(named.reference.subarray(1));
        this.#money.amount = amount();
        this.#ending = encodeEnding({ reference: name, refunds, details });
      }
      [this.subject, this.caseOf] = [caseSubject(account), account];
      if (kind === "freeze") take(1);
    }
    this.chainId = toHex(raw.slice(0, VERSION_AT));
    this.version = Number(toBigInt(raw.slice(VERSION_AT, DEADLINE_AT)));
    this.deadline = Number(toBigInt(raw.slice(DEADLINE_AT, CODE_AT)));
    this.digest = toHex(hash(Tag.act, raw.slice(0, at)));
  }

  /** Whether two acts on one subject may have been signed for one purpose: they have one reference, or move the same money. */
  isLike(other: DecodedAct): boolean {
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
    return actId({ ...this.#money, expiry }, this.#ending ?? this.#money.reference, this.raw);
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

/** Whether a receipt's id and terms are those of its act. Of the kinds, those of the operators are not told apart. */
export function describesAct(act: Act, receipt: Execution): boolean {
  const raw = fromHex(act.raw);
  const kind = kindWithCode(raw[CODE_AT]);
  return (
    (kind ? act.kind === kind : !(act.kind in CODES)) &&
    act.version === Number(toBigInt(raw.slice(VERSION_AT, DEADLINE_AT))) &&
    receipt.salt === NO_SALT &&
    receipt.id === actId(receipt, encodeEnding(receipt), raw)
  );
}
