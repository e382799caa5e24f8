// What a client may conclude about a payment. It is Go's internal/verdict, and both play that package's cases.txt.

import type { Hex, Level } from "./api.js";
import {
  DeclinedError,
  DeniedError,
  ExpiredError,
  NO_ID,
  RequestPaidError,
  UndecidedError,
  UnprovenError,
} from "./errors.js";
import { rank } from "./level.js";
import { marksRequest } from "./purchase.js";

/** What a client has checked against the validators' keys, apart from a denial and a claim of an expiry. */
export interface Evidence {
  /** The level that the caller waits for. */
  wanted: Level;
  receipt?: { outcome: string; level: Level };
  /** The receipt is of another payment, which has taken this one's place. */
  rival?: boolean;
  /** The receipt is known only by an id that leaves some terms open, so its payer could still give it others. */
  looseId?: boolean;
  /** The level of the proof that it never executed and never will. */
  absent?: Level;
  /** One node calls it expired, and nothing can confirm that. */
  saidExpired?: boolean;
  /** Nodes refuse its key. Any of them may have passed the payment on, or may do so later. */
  denied?: boolean;
  /** Another attempt at the same request or hold may still execute. */
  othersOpen?: boolean;
}

export interface Verdict {
  /** Only after "no" may another payment take this one's place. */
  answer: "paid" | "no" | "undecided";
  /** Is set once the attempt has failed. With "undecided", that does not rule the payment out. */
  why?: "declined" | "expired" | "rival" | "denied";
  /** The level that would decide, while there is neither an answer nor a `why`. */
  await?: Level;
}

/** Weighs the evidence. A receipt outweighs all else. */
export function decide(evidence: Evidence): Verdict {
  const { wanted, receipt, rival, looseId, absent, saidExpired, denied, othersOpen } = evidence;
  /** Gives a verdict that is proven at one level, and could be taken back below another. */
  const once = (proven: Level, lasting: Level, verdict: Verdict): Verdict => {
    const needed = rank(wanted) > rank(lasting) ? wanted : lasting;
    return rank(proven) < rank(needed) ? { answer: "undecided", await: needed } : verdict;
  };
  const answer = othersOpen ? "undecided" : "no";
  if (!receipt && absent) return once(absent, "final", { answer, why: "expired" });
  if (!receipt && saidExpired) return { answer: "undecided", why: "expired" };
  if (!receipt) return denied ? { answer: "undecided", why: "denied" } : { answer: "undecided", await: wanted };
  // Until it is locked, a revocation could let ours through. After that no other attempt can pay either.
  if (rival) return once(receipt.level, "locked", { answer: "no", why: "rival" });
  // Until it is final, a revocation could turn it into a payment.
  if (receipt.outcome !== "paid") return once(receipt.level, "final", { answer, why: "declined" });
  return once(receipt.level, looseId ? "locked" : "provisional", { answer: "paid" });
}

/** The end of one attempt at a request or a hold, while another may still execute. It is the cause of an UndecidedError. */
class FailedAttempt extends Error {
  constructor(override readonly cause: unknown) {
    super(`this attempt has failed (${cause}), but that does not rule out another`);
  }
}

export const othersMayPay = (no: unknown) => new UndecidedError(NO_ID, new FailedAttempt(no));

/** Whether a decline says that its request has another attempt, which may be the same account's. */
const pointsToAnotherAttempt = ({ reason, receipt }: DeclinedError): boolean =>
  (reason === "already_paid" || reason === "overtaken") && marksRequest(receipt.salt);

/** The ends of single attempts, whose requests have not been asked about. */
const unresolved = new WeakSet<object>();

/** Marks a purchase's end if that does not speak for its request. Only a decline tells a purchase that is not given. */
export function ofAttempt(error: unknown, purchase?: { salt: Hex }): unknown {
  const decline = error instanceof DeclinedError ? error : undefined;
  const salt = (decline?.receipt ?? purchase)?.salt;
  const speaks = decline?.reason === "request_cancelled";
  if (neverExecutes(error) && salt && marksRequest(salt) && !speaks) unresolved.add(error as Error);
  return error;
}

/** Returns an error without that mark. */
export const unmarked = (error: unknown): unknown =>
  unresolved.has(error as Error)
    ? Object.create(Object.getPrototypeOf(error), Object.getOwnPropertyDescriptors(error))
    : error;

/** Judges the error that a pursuit has ended with. That has waited for the level that was wanted. */
export function verdictOn(error: unknown, othersOpen = false): Verdict {
  const wanted = "final";
  othersOpen ||= unresolved.has(error as Error);
  if (error instanceof UndecidedError && error.cause instanceof FailedAttempt)
    return verdictOn(error.cause.cause, true);
  if (error instanceof DeclinedError) {
    othersOpen ||= pointsToAnotherAttempt(error);
    return decide({ wanted, receipt: { outcome: "declined", level: wanted }, othersOpen });
  }
  if (error instanceof RequestPaidError)
    return decide({ wanted, receipt: { outcome: "paid", level: wanted }, rival: true });
  return decide({
    wanted,
    absent: error instanceof ExpiredError ? wanted : undefined,
    saidExpired: error instanceof UndecidedError && error.cause instanceof UnprovenError,
    denied: error instanceof DeniedError,
    othersOpen,
  });
}

/** Whether an error proves that of one purchase, whatever became of its request. */
export const neverExecutes = (error: unknown): boolean =>
  error instanceof DeclinedError || error instanceof ExpiredError;

/**
 * Whether an error means that the account has not paid and never will, so that another payment may take its place.
 * `track` and `wait` follow one attempt at a request, so give their errors to `resolveAttempt` first.
 * An id alone does not show that it is such an attempt's, so never ask `wait` whether a request has expired.
 */
export function safeToPayAfresh(error: unknown): error is DeclinedError | ExpiredError | RequestPaidError {
  return verdictOn(error).answer === "no";
}
