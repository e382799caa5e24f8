import type {
  ErrorObject,
  Hex,
  NodeEvent,
  Position,
  ProvenReceipt,
  Reason,
  RequestReceipt,
  Receipt,
  Retry,
  Scope,
} from "./api.js";
import type { HoldStatus, IndexAsOf } from "./index-api.js";
import { explainReason } from "./reason.js";

/** The base of every error that this library makes. */
export class KestrelError extends Error {
  override name = "KestrelError";
}

/** A value has the wrong form, or is out of range. */
export class MalformedError extends KestrelError {
  override name = "MalformedError";
}

/**
 * A saved purchase or request no longer has the terms that it was saved with, as after a change of its encoding.
 * Nothing was sent for it, but the original may have been paid: restore that, or wait for a purchase's `id`.
 */
export class AlteredError extends KestrelError {
  override name = "AlteredError";

  constructor(readonly id: Hex) {
    super(`the terms of ${id} have changed since it was saved`);
  }
}

/** A signer threw the `cause`, or gave a signature that does not verify. This call sent nothing. */
export class SignerError extends KestrelError {
  override name = "SignerError";
}

/** No tap was taken, and nothing was sent. */
export class CardError extends KestrelError {
  override name = "CardError";

  constructor(
    /** The card left, refused or answered wrongly; the request expires too soon; or no current node has answered lately. */
    readonly reason: "card" | "request_ending" | "offline",
    message: string,
    options?: ErrorOptions,
  ) {
    super(message, options);
  }
}

/** A proof does not prove its claim. */
export class ProofError extends KestrelError {
  override name = "ProofError";
}

/** A node, an index or a saved purchase belongs to another chain. */
export class WrongChainError extends KestrelError {
  override name = "WrongChainError";
}

/** A node could not be reached, fell silent or broke the protocol. */
export class ConnectionError extends KestrelError {
  override name = "ConnectionError";
}

/** The client was closed. */
export class ClosedError extends KestrelError {
  override name = "ClosedError";
  override message = "the client is closed";
}

/** A node has reason to think that the chain has moved on without it. */
export class StaleError extends KestrelError {
  override name = "StaleError";
  override message = "the node is not current";
}

/** No current node has told the client the chain's time yet, so it cannot set an expiry. */
export class NoTimeError extends KestrelError {
  override name = "NoTimeError";
  override message = "no current node has told the chain's time";
}

/** A node knows no such account. Its balance is zero, but absence has no proof. */
export class NoAccountError extends KestrelError {
  override name = "NoAccountError";
  override message = "the account has never held money";
}

/** A node knows no such record, or it has expired. Absence has no proof. */
export class NoRecordError extends KestrelError {
  override name = "NoRecordError";
  override message = "the ledger has no such record";
}

/** A node's own answer. docs/api.md lists the reasons, and what to do about each. */
export class RpcError extends KestrelError {
  override name = "RpcError";
  readonly code: number;
  readonly reason: string;
  readonly retry: Retry;
  readonly retryAfterMs: number;
  /** With `overloaded`: the validators are what is full, so another lane has no more room. */
  readonly chainFull: boolean;
  /** This call's send had no effect. Another copy of the payment may still execute. */
  readonly refused: boolean;
  /** Only "purchase" says that no copy has executed or ever will. */
  readonly scope: Scope | undefined;
  /** The node was not current when it answered. */
  readonly stale: boolean;
  /** The latest partial block that the node had then. */
  readonly seq: number | undefined;

  constructor({ code, message, data }: ErrorObject) {
    super(data ? `${data.reason}: ${message}` : message);
    this.code = code;
    this.reason = data?.reason ?? "unknown";
    this.retry = data?.retry ?? "elsewhere";
    this.retryAfterMs = Number(data?.retry_after_ms) || 0;
    this.chainFull = data?.chain_full === true;
    this.refused = Boolean(data?.refused ?? data?.scope);
    this.scope = data?.scope;
    this.seq = data?.as_of?.seq;
    this.stale = data?.as_of?.stale ?? false;
  }
}

/** An index's own answer. docs/index.md lists the reasons. After "behind" or "unavailable", try again later. */
export class IndexError extends KestrelError {
  override name = "IndexError";
  readonly reason: string;
  /** The parameter that is at fault, if one is. */
  readonly parameter: string | undefined;

  constructor(
    { reason, message, parameter }: { reason: string; message: string; parameter?: string },
    /** With "not_found", which is only true as of then. */
    readonly asOf?: IndexAsOf,
  ) {
    super(`${reason}: ${message}`);
    this.reason = reason;
    this.parameter = parameter;
  }
}

/** A request cannot be believed to come from the index. Answer it with status 400. */
export class WebhookError extends KestrelError {
  override name = "WebhookError";
}

/** `refund` refused, and moved no money. */
export class RefundError extends KestrelError {
  override name = "RefundError";

  constructor(
    readonly reason: "not_refundable" | "exceeds_payment" | "reference_used",
    message: string,
  ) {
    super(message);
  }
}

/** `capture` or `release` refused, and moved no money. With "captured_before", an earlier call has made this very capture. */
export class CaptureError extends KestrelError {
  override name = "CaptureError";

  constructor(
    readonly reason: "not_capturable" | "exceeds_hold" | "reference_used" | "captured_before",
    message: string,
  ) {
    super(message);
  }
}

/** A call took and released nothing, because its hold had been closed or had expired. That is final. */
export class HoldClosedError extends KestrelError {
  override name = "HoldClosedError";

  /** `status` is the index's account of the hold. Without it, `cause` says why, and an earlier call may have done the same as this one. */
  constructor(
    readonly status?: HoldStatus,
    cause?: unknown,
  ) {
    super(
      status
        ? `the hold is already ${status.state}`
        : `the hold is no longer open, and only an index can tell why: ${cause}`,
      { cause },
    );
  }
}

/** No money moved. This is final, and proven, and so is the reason. */
export class DeclinedError extends KestrelError {
  override name = "DeclinedError";
  readonly reason: Reason;

  /** `isNews` says that no attempt from before the call can have followed the decline. */
  constructor(
    readonly receipt: ProvenReceipt,
    readonly isNews = false,
  ) {
    super(`${receipt.act ? "act" : "purchase"} ${receipt.id} was declined: ${explainReason(receipt.reason!)}`);
    this.reason = receipt.reason!;
  }
}

/** Another account has paid the request, so this one was not charged. `by` is locked or final. */
export class RequestPaidError extends KestrelError {
  override name = "RequestPaidError";
  readonly reason = "already_paid";

  constructor(readonly by: RequestReceipt) {
    super(`the request was already paid, by ${by.payer}`);
  }
}

/**
 * The key has no authority for the purchase. docs/keys.md lists the reasons, such as "over_budget". That is the nodes' word
 * about the key, and leaves the purchase undecided: another key of the account can still pay it, and a node that lies
 * may have passed it on. Keep the purchase, and pay that again. After its expiry that gives a proven answer.
 */
export class DeniedError extends KestrelError {
  override name = "DeniedError";
  readonly reason: string;

  constructor(
    readonly id: Hex,
    refusal: RpcError,
  ) {
    super(`purchase ${id} was denied: ${refusal.message}`, { cause: refusal });
    this.reason = refusal.reason;
  }
}

/** The key to revoke was not among the account's, and nothing went with it. */
export class NoSuchKeyError extends KestrelError {
  override name = "NoSuchKeyError";
  override message = "the account has no such key: it was revoked earlier, or never authorized";
}

const explain = (refusal?: RpcError) => (refusal ? `; it was refused: ${refusal.message}` : "");

/** The purchase's time ran out before it executed. This is final. */
export class ExpiredError extends KestrelError {
  override name = "ExpiredError";

  constructor(
    readonly id: Hex,
    refusal?: RpcError,
  ) {
    super(`purchase ${id} expired without executing${explain(refusal)}`, refusal && { cause: refusal });
  }
}

/**
 * A refund from before version 5 will never execute, because a rival with the same id did: one that differs only in its amount or its
 * reference. No other kind of purchase can end so.
 */
export class SupersededError extends KestrelError {
  override name = "SupersededError";

  /** The rival's receipt is locked or final. It may be a decline. */
  constructor(readonly by: ProvenReceipt) {
    super(`another refund, "${by.reference}", took the id ${by.id}`);
  }
}

/**
 * Nobody paid a request and nobody can any more, so the shop may make another for the same order.
 * That is proven, unless it is from before version 5 of the protocol: see UnprovenError.
 */
export class RequestExpiredError extends KestrelError {
  override name = "RequestExpiredError";

  /** `lost` says that its chain has ended, and that the successor has kept no payment of it, whether or not it had one. */
  constructor(readonly lost = false) {
    super(`the request expired unpaid${lost ? ", or its payment was lost when its chain ended" : ""}`);
  }
}

/** A request's payee has cancelled it before anybody paid. That is proven. */
export class RequestCancelledError extends RequestExpiredError {
  override name = "RequestCancelledError";
  override message = "the shop has cancelled the request, and nobody has paid it";
}

/** The chain has not yet switched to the version of the protocol that a call needs. Nothing was sent. */
export class OldProtocolError extends KestrelError {
  override name = "OldProtocolError";
}

/**
 * Leaves a purchase, a request or an act undecided. One node has answered, but the chain has no proof of that answer,
 * and no other of the client's nodes can confirm it. Name a second node, or ask an index.
 * For a purchase it is the `cause` of an UndecidedError.
 */
export class UnprovenError extends KestrelError {
  override name = "UnprovenError";

  constructor(readonly claim: "expired" | "is lost" | "took effect") {
    super(`one node says that it ${claim}, but that has no proof, and no second node can confirm it`);
  }
}

/** Stands where no one purchase's id speaks for a request. */
export const NO_ID: Hex = `0x${"0".repeat(64)}`;

/**
 * The client stopped before the purchase had an answer; `cause` says why. The money may have moved, or may yet.
 * Pay the same purchase again or wait for it, but do not prepare another in its place.
 * If a request is undecided, `id` is all zeros, since no one attempt speaks for that. Pay or wait for the request again.
 */
export class UndecidedError extends KestrelError {
  override name = "UndecidedError";

  constructor(
    readonly id: Hex,
    cause: unknown,
    refusal?: RpcError,
  ) {
    super(`${id === NO_ID ? "the request" : `purchase ${id}`} is undecided: ${cause}${explain(refusal)}`, { cause });
  }
}

/**
 * A receipt that `track` has yielded may or may not stand, even if it was locked. Show the purchase as neither paid
 * nor unpaid, and pay that same purchase again in the successor to find out.
 */
export class InDoubtError extends KestrelError {
  override name = "InDoubtError";
}

/**
 * The operators have ended the chain for good, after a fork or the loss of most validators. Even a final payment may be
 * lost. Go on with `Client.adopt`. For a purchase it is the `cause` of an UndecidedError: see `endedBy`.
 */
export class EndedError extends InDoubtError {
  override name = "EndedError";
  /** The last partial block that the successor keeps. */
  readonly base: Position | undefined;

  /** The successor is set once a node in reach knows it. An index gives only a message, and has the rest in its status. */
  constructor(
    readonly chainId?: Hex,
    readonly successor?: Hex,
    base?: Position,
  ) {
    const sequel = base
      ? `. Its successor, ${successor}, keeps it up to partial block ${base.seq}, and all else is lost`
      : "";
    super(`the operators have ended the chain${chainId ? ` ${chainId}` : ""}${sequel}`);
    this.base = base && { seq: base.seq, block: base.block, part: base.part, hash: base.hash };
  }
}

/** Returns the end of the chain, if that is why a call failed. */
export function endedBy(error: unknown): EndedError | undefined {
  const cause = error instanceof UndecidedError ? error.cause : error;
  return cause instanceof EndedError ? cause : undefined;
}

/** The successor of an ended chain has not kept the purchase, whatever receipt it had there. It is safe to pay afresh. */
export class LostError extends ExpiredError {
  override name = "LostError";
  override message = `${this.id} is lost: its chain has ended, and the successor has not kept it`;
}

/** The oldest client that the chain serves is later than this library. */
export class OutdatedError extends ProofError {
  override name = "OutdatedError";

  constructor(readonly protocol: number) {
    super(`this client is too old, so update it: the chain runs version ${protocol} of the protocol`);
  }
}

/**
 * Every node lacks what follows a subscription's cursor, or nodes keep breaking the sequence from a cursor that one has given.
 * Payments up to `position` may have been missed, and a receipt that was not locked may or may not have survived:
 * no later event speaks for it.
 */
export class ResetError extends KestrelError {
  override name = "ResetError";
  /** Follow from here to go on after the gap. */
  readonly cursor: string;
  readonly position: Position;
  /** The unlocked receipts that this loop yielded. */
  readonly inDoubt: Receipt[];
  /** Set if an earlier loop may have yielded others. */
  readonly incomplete: boolean;
  /** Unless this is set, the gap is unverified: nothing shows that the node is on the cursor's side of any fork. */
  readonly kept: boolean;

  constructor(event: NodeEvent, message = `the nodes' history only starts after block ${event.position.block}`) {
    super(message);
    this.cursor = event.cursor;
    this.position = event.position;
    this.inDoubt = event.receipts ?? [];
    this.kept = event.kept ?? false;
    this.incomplete = event.incomplete ?? false;
  }
}

/**
 * A current node's chain contradicts what a subscription was told is locked or final, and no node in reach carries on
 * from the cursor. The chain has forked, and the subscriber followed the side that was abandoned. Payments that it took
 * for final may have been undone, so ask again for each recent one by its id.
 */
export class ConflictError extends KestrelError {
  override name = "ConflictError";

  constructor() {
    super(
      "the nodes' chain contradicts what this subscription was told is final, so final payments may have been undone by a fork",
    );
  }
}

/** Another act used this one's version, so this one never took effect and never will. That is final, and proven. */
export class ActSupersededError extends KestrelError {
  override name = "ActSupersededError";

  /**
   * `by` is the other act's receipt. `alike` says that it took effect, and had the same reference, or like this had none and moved the same money.
   * One of the two may then have replaced the other, and a third would move the money twice.
   */
  constructor(
    readonly by: ProvenReceipt,
    readonly alike: boolean,
  ) {
    super(
      `another act used version ${by.act?.version} in block ${by.block}, so this one never took effect and never will`,
    );
  }
}

/** The act's deadline passed before it executed. This is final. */
export class ActExpiredError extends KestrelError {
  override name = "ActExpiredError";
  override message = "the act's deadline has passed, so it never took effect and never will";
}

/** Whether an error from `submit` means that the act never took effect and never will, nor one like it, so that another may take its place. */
export function safeToSignAfresh(
  error: unknown,
): error is DeclinedError | ActSupersededError | ActExpiredError | LostError {
  if (error instanceof ActSupersededError) return !error.alike;
  return error instanceof DeclinedError || error instanceof ActExpiredError || error instanceof LostError;
}

/** No node has shown a seal in time. What is final stays final, and may be sealed later. */
export class NotSealedError extends KestrelError {
  override name = "NotSealedError";

  constructor(
    readonly reason: string,
    cause?: unknown,
  ) {
    super(`not sealed: ${reason}`, { cause });
  }
}

/** The chain has forked, and another block is sealed in the place of one that a node called final. */
export class OutsealedError extends KestrelError {
  override name = "OutsealedError";
  override message = "the chain has forked, and another block is sealed in the place of this one";
}
