// Proofs that a purchase or a request has expired unpaid, as docs/protocol.md defines them.

import type { AbsenceProof, Closed, Hex, PaymentRequest } from "./api.js";
import { Tag, bytes32, fromHex, hash, join, toHex, u32 } from "./bytes.js";
import { ProofError } from "./errors.js";
import { strictly, verifyState } from "./merkle.js";
import { type Network, closedHash } from "./network.js";
import { marksRequest } from "./purchase.js";
import { NEVER, readRequest, requestId } from "./request.js";

const FIRST_PROTOCOL = 5;
const FIRST_WITH_RECORDS = 3;
const LIFETIME = 60;
const DAY = 86_400;
const REQUEST_MEMORY = 14 * DAY;
export const END_MARGIN = DAY;
const PRINT_SIZE = 8;
const EMPTY = new Uint8Array(32);

interface Claim {
  print: Uint8Array;
  expiry: number;
  /** When the ledger forgets who paid, if it is a lasting request. */
  forgottenAt?: number;
}

/** Returns the latest expiry that no slot after this one allows. */
const closedThrough = (slot: number) => Math.floor((slot + 1) / 2);

/** Whether the verified epochs promise a proof for a purchase that expires then without having been settled. */
export function provesAbsence({ committees }: Network, expiry: number): boolean {
  const first = committees.find(({ protocol }) => protocol >= FIRST_PROTOCOL);
  const guarded = committees.find(({ protocol }) => protocol >= FIRST_WITH_RECORDS);
  if (!first || !guarded || expiry === NEVER || expiry <= closedThrough(first.baseSlot)) return false;
  return guarded.epoch === 0 || expiry > closedThrough(guarded.baseSlot) + LIFETIME;
}

/**
 * Throws a ProofError unless the purchase was neither paid nor declined in this chain, or nobody has paid the request,
 * and that is final. It is sealed once the proof's first header is. Once the network has a successor, only a proof
 * that rests on the successor's genesis counts, and that has no headers.
 */
export function verifyAbsence(
  network: Network,
  proof: AbsenceProof,
  of: { id: Hex } | { request: PaymentRequest },
): void {
  strictly(() => {
    const claim = "id" in of ? claimOfPurchase(of.id) : claimOfRequest(network, readRequest(of.request));
    const forgotten = network.successor || proof.headers.length === 0 ? byEnd(network, proof) : byRoot(network, proof);
    checkPath(proof, claim, forgotten);
  });
}

const printOf = (id: Hex) => bytes32(id).subarray(4, 4 + PRINT_SIZE);

function claimOfPurchase(id: Hex): Claim {
  const [print, expiry] = [printOf(id), Number(id.slice(0, 10))];
  if (expiry === NEVER || !id.endsWith("706179")) throw new ProofError("only a purchase's id has a proof of absence");
  return { print, expiry };
}

function claimOfRequest(network: Network, request: PaymentRequest): Claim {
  const { chain_id, expiry, salt, since } = request;
  if (chain_id !== network.chainId) throw new ProofError("the request is for another chain");
  if (expiry === NEVER || !marksRequest(salt)) throw new ProofError("only a request that is paid once has a proof");
  const claim = { print: printOf(requestId(request)), expiry };
  return since ? { ...claim, forgottenAt: expiry + REQUEST_MEMORY > NEVER ? expiry : expiry + REQUEST_MEMORY } : claim;
}

/** Checks `closed` against the successor's genesis. Returns the deadline up to which records may be missing from it. */
function byEnd({ successor }: Network, { closed }: { closed: Closed }): number {
  const parent = successor?.genesis.parent;
  if (!parent?.closed || closedHash(parent.closed) !== closedHash(closed)) {
    throw new ProofError("no known successor's genesis names what the absence rests on");
  }
  return Math.floor(parent.base.slot / 2) + END_MARGIN;
}

/** Is like `byEnd`, for a certified state root. */
function byRoot(network: Network, proof: AbsenceProof): number {
  const { closed, state, accounts_root, headers } = proof;
  verifyState(network, { ...proof, state: state! }, accounts_root!);
  // Without the slot, retired keys could close a second of today in their own epoch.
  if (state!.closed !== closedHash(closed) || closed.through > closedThrough(headers[0]!.slot)) {
    throw new ProofError("the absence is not under a certified state root");
  }
  return closed.through;
}

function checkPath({ closed, page, path }: AbsenceProof, { print, expiry, forgottenAt }: Claim, forgotten: number) {
  if (expiry > closed.through) throw new ProofError("it is from before the expiry");
  if (forgottenAt ? forgottenAt <= forgotten : expiry < closed.from) {
    throw new ProofError("it does not reach back to the expiry");
  }
  const [key, root] = forgottenAt ? [print, closed.lasting] : [join(u32(expiry), print), closed.seconds];
  const listed = fromHex(page);
  if (listed.length % PRINT_SIZE !== 0 || path.length > 8 * key.length) {
    throw new ProofError("its page or its path has an impossible length");
  }
  for (let at = 0; at < listed.length; at += PRINT_SIZE) {
    if (print.every((byte, i) => byte === listed[at + i])) throw new ProofError("its page lists what it should lack");
  }
  let node = listed.length > 0 ? hash(Tag.prints, listed) : EMPTY;
  for (const [i, sibling] of path.map(bytes32).entries()) {
    const depth = path.length - 1 - i;
    node = (key[depth >> 3]! << (depth % 8)) & 0x80 ? branch(sibling, node) : branch(node, sibling);
  }
  if (toHex(node) !== root) throw new ProofError("its page is not the one that would list it");
}

function branch(left: Uint8Array, right: Uint8Array): Uint8Array {
  return left.some(Boolean) || right.some(Boolean) ? hash(Tag.branch, left, right) : EMPTY;
}
