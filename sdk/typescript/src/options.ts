import type { Level, ProvenReceipt, SubscribeParams } from "./api.js";
import { MalformedError } from "./errors.js";

export interface Options {
  /** Gives up, as in `AbortSignal.timeout(30_000)`. That cannot call back a payment that has been sent. */
  signal?: AbortSignal;
}

export interface LevelOptions extends Options {
  /** The default is final. */
  level?: Level;
}

export interface RequestOptions extends LevelOptions {
  /**
   * Is given each declined attempt at once, at any level. The wait goes on: anyone who has seen the request can make
   * one, and the customer may pay from another account. Nodes of the previous release tell of none.
   */
  onDeclined?: (receipt: ProvenReceipt) => void;
}

/** Names each member of a type. The compiler notices one that is missing. */
export type Members<T> = Record<keyof T, 1>;

export const OPTIONS: Members<Options> = { signal: 1 };
export const LEVEL_OPTIONS: Members<LevelOptions> = { level: 1, signal: 1 };
export const REQUEST_OPTIONS: Members<RequestOptions> = { ...LEVEL_OPTIONS, onDeclined: 1 };
export const SUBSCRIPTION: Members<SubscribeParams> = {
  cursor: 1,
  from_seq: 1,
  accounts: 1,
  share: 1,
  payers: 1,
  spread: 1,
  no_receipts: 1,
  signed: 1,
  quiet: 1,
};

/**
 * Returns a caller's options, or throws a MalformedError if they have a member that would be ignored.
 * Plain JavaScript has no compiler to notice a misspelt one, and a payment cannot be called back.
 */
export function checkMembers<T extends object>(options: T, members: Members<T>): T {
  const known = () => Object.keys(members).join(", ");
  if (Object.prototype.toString.call(options) !== "[object Object]") {
    throw new MalformedError(`want an object with some of these members: ${known()}`);
  }
  for (const name in options) {
    if (!Object.hasOwn(members, name)) throw new MalformedError(`there is no option "${name}" here, only ${known()}`);
  }
  return options;
}

/** Refuses a switch such as "false", which would count as true. */
export function checkSwitches(switches: Record<string, unknown>): void {
  for (const [name, value] of Object.entries(switches)) {
    if (typeof (value ?? false) !== "boolean") throw new MalformedError(`${name} must be true or false`);
  }
}
