// What a client may conclude about a payment. It is Go's internal/verdict, and both play that package's cases.txt.

import type { Level } from "./api.js";
import { DeclinedError, DeniedError, ExpiredError, RequestPaidError, UndecidedError, UnprovenError } from "./errors.js";
import { UnfencedDecline } from "./fence.js";
import { rank } from "./level.js";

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

/** Judges the error that a pursuit has ended with. That has waited for the level that was wanted. */
export function verdictOn(error: unknown): Verdict {
  const wanted = "final";
  const othersOpen = error instanceof UndecidedError && error.cause instanceof UnfencedDecline;
  if (error instanceof DeclinedError || othersOpen)
    return decide({ wanted, receipt: { outcome: "declined", level: wanted }, othersOpen });
  if (error instanceof RequestPaidError)
    return decide({ wanted, receipt: { outcome: "paid", level: wanted }, rival: true });
  return decide({
    wanted,
    absent: error instanceof ExpiredError ? wanted : undefined,
    saidExpired: error instanceof UndecidedError && error.cause instanceof UnprovenError,
    denied: error instanceof DeniedError,
  });
}

/** Whether an error means that the purchase was not paid and never will be, so that another may take its place. */
export function safeToPayAfresh(error: unknown): error is DeclinedError | ExpiredError | RequestPaidError {
  return verdictOn(error).answer === "no";
}
