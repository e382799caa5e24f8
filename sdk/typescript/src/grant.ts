// What one key may do for an account, and its bytes.

import type { Address, Amount } from "./api.js";
import { bytes20, join, millionths, u32, u8 } from "./bytes.js";
import { MalformedError } from "./errors.js";
import { parseAddress } from "./money.js";
import { type Members, checkMembers } from "./options.js";
import type { Fields } from "./parts.js";

/** In the order of their bits. A key with all of them and no limits is an owner key. */
export const ALL_RIGHTS = ["pay", "refund", "capture", "manage", "guard", "payout"] as const;
export type Right = (typeof ALL_RIGHTS)[number];

/** A limit that is left out does not apply. docs/keys.md explains each. */
export interface Grant<Money = Amount> {
  rights: readonly Right[];
  /** The second since 1970 from which the key can sign nothing. */
  expires?: number;
  /** The most that one payment may spend. */
  max_payment?: Money;
  /** The most that all its payments may spend in each `period`, or without one in all. */
  budget?: Money;
  /** Seconds, counted from the authorization, or the calendar's month in UTC. */
  period?: number | "month";
  /** The only accounts that it may give money to. */
  payees?: readonly string[];
}

const GRANT: Members<Grant> = { rights: 1, expires: 1, max_payment: 1, budget: 1, period: 1, payees: 1 };
const MONTHLY = 0xffffffff;
const MAX_PAYEES = 16;

/** Returns the grant by which a payee's key can collect up to so much in each period. Revoking the key cancels it. */
export function mandate(payee: string, budget: Amount | bigint, period: number | "month"): Grant<Amount | bigint> {
  if (budget === undefined || period === undefined) throw new MalformedError("a mandate needs a budget and a period");
  return { rights: ["pay"], budget, period, payees: [payee] };
}

/** The chain reads zero as no limit, which is the opposite of what a caller would mean by it. */
const isSeconds = (count: number) => Number.isInteger(count) && count > 0 && count <= 0xffffffff;

function flawOf({ rights, expires, max_payment, budget, period, payees }: Grant<Amount | bigint>): string | undefined {
  if (!Array.isArray(rights) || rights.length === 0 || rights.some((right) => !ALL_RIGHTS.includes(right))) {
    return `a key needs a list of some of the rights ${ALL_RIGHTS.join(", ")}`;
  }
  if ([expires, max_payment, budget, period].some((limit) => Number(limit) === 0)) return "a limit must be above zero";
  if (expires !== undefined && !isSeconds(expires)) return "expires is in whole seconds since 1970, not milliseconds";
  if (period !== undefined && period !== "month" && !isSeconds(period)) return 'a period is whole seconds, or "month"';
  if (payees !== undefined && !(Array.isArray(payees) && payees.length > 0 && payees.length <= MAX_PAYEES)) {
    return `a list of payees has 1 to ${MAX_PAYEES}`;
  }
  if (period !== undefined && budget === undefined) return "a period needs a budget";
  if (rights.includes("manage") && budget !== undefined) {
    return "a key that manages keys cannot have a budget, since it could add keys with fresh ones";
  }
  return undefined;
}

/** Refuses a key that is not meant to pay, but could give back every sale that its account has ever made. */
export function checkBound(grant: Grant<Amount | bigint>): void {
  encodeGrant(grant);
  const { rights, budget, payees } = grant;
  if (rights.includes("refund") && !rights.includes("pay") && !rights.includes("payout") && !budget && !payees) {
    throw new MalformedError(
      "a key that may refund but not pay needs a budget or a list of payees, since it could otherwise give back every sale",
    );
  }
}

export function encodeGrant(grant: Grant<Amount | bigint>): Uint8Array {
  const flaw = flawOf(checkMembers(grant, GRANT));
  if (flaw) throw new MalformedError(flaw);
  const { rights, expires = 0, max_payment = 0n, budget = 0n, period = 0, payees = [] } = grant;
  const money = (amount: Amount | bigint) => millionths(typeof amount === "bigint" ? `${amount}` : amount);
  return join(
    u8(rights.reduce((bits, right) => bits | (1 << ALL_RIGHTS.indexOf(right)), 0)),
    join(u32(expires), money(max_payment), money(budget), u32(period === "month" ? MONTHLY : period)),
    join(u8(payees.length), ...payees.map((payee) => bytes20(parseAddress(payee)))),
  );
}

export function readGrant(fields: Fields): Grant {
  const [bits, expires] = [fields.number(1), fields.number(4)];
  const [max_payment, budget, period] = [fields.amount(), fields.amount(), fields.number(4)];
  const payees = readAddresses(fields);
  return {
    rights: ALL_RIGHTS.filter((_, bit) => bits & (1 << bit)),
    ...(expires > 0 && { expires }),
    ...(max_payment !== "0" && { max_payment }),
    ...(budget !== "0" && { budget }),
    ...(period > 0 && { period: period === MONTHLY ? "month" : period }),
    ...(payees.length > 0 && { payees }),
  };
}

export const readAddresses = (fields: Fields): Address[] =>
  Array.from({ length: fields.number(1) }, () => fields.hex(20));
