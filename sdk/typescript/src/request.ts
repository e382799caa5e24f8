// A shop's request to be paid, its URI and the attempts to pay it, as docs/protocol.md gives them.

import type { Amount, Execution, Hex, PaymentRequest, Purchase } from "./api.js";
import { Tag, bytes20, bytes32, bytes8, flag, fromHex, hash, join, millionths, toHex, u32, u8 } from "./bytes.js";
import { AlteredError, MalformedError } from "./errors.js";
import { Fields, encodeParts, parseParts, sumOf } from "./parts.js";
import { totalOf } from "./postings.js";
import { checkPayee, encodeTerms, isReserved, bareSalt, marksRequest, purchaseId, savable } from "./purchase.js";
import { checkHoldMs, encodeNonce, saleOf, withSale } from "./sale.js";

/** The versions of the URI that brought the options, and the nonce. */
const [OPTIONS_VERSION, NONCE_VERSION] = ["2", "3"];
const URI = new RegExp(
  /^kestrel:(\w+)\?(?:v=[23]&)?amount=(\d+)(&open=1)?((?:&part=\w+:\d+){0,8})(?:&hold=(\d+))?/.source +
    /&reference=([^&]*)(?:&since=(\d+))?&expiry=(\d+)&salt=(\w+)(?:&nonce=(\w+))?&chain=(\w+)$/.source,
);

/** The expiry of a reusable request. */
export const NEVER = 0xffff_ffff;
export const LONGEST_REQUEST_DAYS = 90;

/** Whether this is a code to print. It never expires, and each use of it is a purchase of its own. */
export const isReusable = ({ expiry, salt }: PaymentRequest): boolean => expiry === NEVER && marksRequest(salt);

/** Whether the request has no options, so that each payer has one first attempt. */
export const isPlain = (r: PaymentRequest): boolean =>
  !(r.since || isReusable(r) || r.open || r.parts?.length || r.hold_seconds);

/** Refuses a request that nobody could pay. */
export function checkRequest(request: PaymentRequest): void {
  const { amount, since, expiry, salt, parts = [], hold_seconds } = request;
  bytes32(request.chain_id);
  encodeTerms(request);
  if (amount === "0" && !request.open) throw new MalformedError("the amount must be above zero");
  checkPayee(request.payee);
  if (isReserved(salt)) throw new MalformedError("a request's salt must not begin with four zero bytes");
  if (encodeNonce(request.nonce).length > 0 && (!marksRequest(salt) || isReusable(request)))
    throw new MalformedError("only a request that is paid once can have a nonce");
  if (isPlain(request)) return;
  if (!marksRequest(salt)) throw new MalformedError("the salt of a request with these terms must mark it as one");
  if (since && !(since < expiry && expiry - since <= LONGEST_REQUEST_DAYS * 86_400 && expiry !== NEVER))
    throw badLifetime();
  if (hold_seconds) checkHoldMs(hold_seconds * 1000);
  purchaseOf(request, request.payee, {
    expiry: since || 1,
    extra: amount === "0" ? sumOf(parseParts(parts)) + 1n : 0n,
  });
}

/** Returns a copy of a caller's request with only its terms, or throws a MalformedError. An option that is null is not used. */
export function readRequest(stored: PaymentRequest): PaymentRequest {
  const request = typedTerms(stored);
  checkRequest(request);
  return request;
}

/** Is `termsOf`, but refuses a member of the wrong type. */
function typedTerms(stored: PaymentRequest): PaymentRequest {
  const { since, open, parts, hold_seconds } = stored;
  if (
    ![since ?? 0, hold_seconds ?? 0].every(Number.isInteger) ||
    typeof (open ?? false) !== "boolean" ||
    !Array.isArray(parts ?? [])
  ) {
    throw new MalformedError(
      "a request's since and hold_seconds are whole numbers, open is true or false, and parts is a list",
    );
  }
  const request = termsOf(stored);
  bytes32(request.chain_id);
  encodeTerms(request);
  parseParts(request.parts);
  encodeNonce(request.nonce);
  checkSavedRequest(stored);
  return request;
}

/** Refuses a request whose terms do not give the id that was saved with them. */
function checkSavedRequest(stored: PaymentRequest): void {
  if (stored.request_id && stored.request_id !== requestId(stored)) throw new AlteredError(stored.request_id);
}

/** Returns the request, which `JSON.stringify` then writes with its id. */
export function savableRequest(request: PaymentRequest): PaymentRequest {
  return Object.defineProperty(request, "toJSON", { value: saved });
}

function saved(this: PaymentRequest): PaymentRequest {
  return { ...this, request_id: requestId(this) };
}

export const badLifetime = () =>
  new MalformedError(`a request's lifetime must be above zero, and at most ${LONGEST_REQUEST_DAYS} days`);

/** Returns the URI that a shop hands over, as a QR code or a link. */
export function formatRequest(stored: PaymentRequest): string {
  const request = readRequest(stored);
  const { payee, amount, open, parts = [], hold_seconds, reference, since, expiry, salt, nonce, chain_id } = request;
  // encodeURIComponent leaves five characters alone that RFC 3986 reserves.
  const escape = (character: string) => `%${character.charCodeAt(0).toString(16).toUpperCase()}`;
  const fields = [
    nonce ? `v=${NONCE_VERSION}` : !isPlain(request) && `v=${OPTIONS_VERSION}`,
    `amount=${amount}`,
    open && "open=1",
    ...parseParts(parts).map((part) => `part=${part.payee}:${part.amount}`),
    hold_seconds && `hold=${hold_seconds}`,
    `reference=${encodeURIComponent(reference).replace(/[!'()*]/g, escape)}`,
    since && `since=${since}`,
    `expiry=${expiry}&salt=${salt}`,
    nonce && `nonce=${nonce}`,
  ];
  return `kestrel:${payee}?${fields.filter(Boolean).join("&")}&chain=${chain_id}`;
}

/** Reads a request's URI. It accepts only the spelling that `formatRequest` gives. */
export function parseRequest(uri: string): PaymentRequest {
  const [, version = OPTIONS_VERSION] = /^kestrel:[^?]*\?v=(\d{1,9})&/.exec(uri) ?? [];
  if (version !== OPTIONS_VERSION && version !== NONCE_VERSION)
    throw new MalformedError(`this is a payment request of version ${version}, which takes a newer wallet`);
  const problem = "this is not a payment request, or it was changed or cut short";
  const fields = URI.exec(uri);
  if (!fields) throw new MalformedError(problem);
  const [, payee, amount, open, parts, hold, reference, since, expiry, salt, nonce, chain_id] = fields;
  try {
    const request = termsOf({
      ...({ chain_id, payee, amount, salt, nonce } as PaymentRequest),
      reference: decodeURIComponent(reference!),
      expiry: Number(expiry),
      since: Number(since),
      open: Boolean(open),
      parts: [...parts!.matchAll(/(\w+):(\d+)/g)].map((part) => ({ payee: part[1] as Hex, amount: part[2] as Amount })),
      hold_seconds: Number(hold),
    });
    if (formatRequest(request) === uri) return savableRequest(request);
  } catch (cause) {
    throw new MalformedError(problem, { cause });
  }
  throw new MalformedError(problem);
}

/** Names a request by all its terms but the chain. A payment on any other terms pays another request. */
export function requestId(request: PaymentRequest): Hex {
  const { payee, amount, expiry, salt, since = 0, hold_seconds = 0, open = false, parts = [] } = termsOf(request);
  const reference = new TextEncoder().encode(request.reference);
  const fixed = join(bytes20(payee), millionths(amount), u32(expiry), bytes8(salt), u32(since), u32(hold_seconds));
  const ending = join(encodeParts(parts).subarray(1), encodeNonce(request.nonce));
  return toHex(hash(Tag.request, fixed, flag(open), u8(reference.length), reference, ending));
}

/** What a payer adds to a request to make a purchase of it. */
export interface Attempt {
  /** What the payer adds to the amount of an open request. */
  extra?: bigint;
  /** Zero at first. A decline uses up a purchase's id, and any other number gives a new one. */
  retry?: number;
  /** The purchase's own, if the request is lasting or reusable. The salt is too, if it is reusable. */
  expiry?: number;
  salt?: Hex;
  /** The one that stands for the payer at the request, on a chain that has fences. */
  fence?: number;
}

/** Returns the purchase that makes an attempt at a request. */
export function purchaseOf(request: PaymentRequest, payer: Hex, attempt: Attempt = {}): Purchase {
  const { chain_id, payee, reference, since = 0, open = false, hold_seconds, nonce } = request;
  const { extra = 0n, retry = 0, fence } = attempt;
  checkSavedRequest(request);
  if (extra !== 0n && !open) throw new MalformedError("the request fixes the amount, and takes no tip");
  const reusable = isReusable(request);
  // With the link's own expiry, it would be charged only in the link's last minute.
  if (since && !attempt.expiry) throw new MalformedError("an attempt at a link needs an expiry of its own");
  const expiry = ((since || reusable) && attempt.expiry) || request.expiry;
  const salt = (reusable && attempt.salt) || request.salt;
  const plain: Purchase = {
    chain_id,
    payer,
    payee,
    amount: `${BigInt(request.amount) + extra}`,
    reference,
    expiry,
    salt,
  };
  if (isPlain(request) && !retry && !fence && !nonce) return savable(plain);
  const terms = join(flag(open), millionths(`${extra}`), u32(retry), u32(since), u32(since && request.expiry));
  const purchase = withSale(plain, {
    parts: parseParts(request.parts),
    hold_until: hold_seconds && expiry + hold_seconds,
    request: !reusable && terms.some(Boolean) ? toHex(terms) : undefined,
    fence,
    nonce,
  });
  return savable(purchase);
}

/** Undoes `purchaseOf`, if the purchase is an attempt at a request that is paid once. */
export function requestOf(purchase: Purchase): PaymentRequest | undefined {
  const [{ chain_id, payee, reference }, salt] = [purchase, bareSalt(purchase.salt)];
  if (!marksRequest(salt) || !["sale", "hold", undefined].includes(purchase.details?.kind)) return undefined;
  const { parts, hold_until, nonce, request: added } = saleOf(purchase);
  const terms = new Fields(added ? fromHex(added) : new Uint8Array(21));
  const [open, extra] = [terms.number(1) === 1, BigInt(terms.amount())];
  terms.take(4); // The retry.
  const [since, until] = [terms.number(4), terms.number(4)];
  const amount: Amount = `${BigInt(totalOf(purchase)) - extra}`;
  const expiry = since ? until : purchase.expiry;
  const hold_seconds = hold_until && hold_until - purchase.expiry;
  const request = termsOf({
    chain_id,
    payee,
    amount,
    reference,
    expiry,
    salt,
    nonce,
    since,
    open,
    parts,
    hold_seconds,
  });
  const made = { ...purchase, salt, id: purchaseId(purchase) };
  return attemptsRequest(made, request) ? request : undefined;
}

/** Whether a receipt says that somebody paid this request. It checks no proof. */
export function paysRequest(receipt: Execution, request: PaymentRequest): boolean {
  return receipt.outcome === "paid" && attemptsRequest(receipt, request);
}

/** Whether a receipt is that of an attempt to pay this request, whatever its outcome. */
export function attemptsRequest(receipt: Omit<Purchase, "chain_id"> & { id: Hex }, stored: PaymentRequest): boolean {
  const request = typedTerms(stored);
  if (receipt.salt !== request.salt || isReusable(request)) return false;
  try {
    const terms = new Fields(fromHex(saleOf(receipt).request ?? "0x").subarray(1));
    const added = terms.more && { extra: BigInt(terms.amount()), retry: terms.number(4) };
    const purchase = purchaseOf(request, receipt.payer, {
      ...added,
      expiry: receipt.expiry,
      fence: saleOf(receipt).fence,
    });
    const fields = ["payee", "amount", "reference", "expiry"] as const;
    return fields.every((field) => receipt[field] === purchase[field]) && receipt.id === purchaseId(purchase);
  } catch (failure) {
    if (failure instanceof MalformedError) return false; // Anybody can send terms that the request does not allow.
    throw failure;
  }
}

/** Leaves out any other members, which a node would refuse, and the options that are not used. */
export function termsOf(request: PaymentRequest): PaymentRequest {
  const { chain_id, payee, amount, reference, expiry, salt, nonce, since, open, parts, hold_seconds } = request;
  const options = Object.entries({ nonce, since, open, parts: parts?.length && parts, hold_seconds });
  return {
    chain_id,
    payee,
    amount,
    reference,
    expiry,
    salt,
    ...Object.fromEntries(options.filter(([, used]) => used)),
  };
}
