// Checks a node's claim that a purchase or a request has expired. client/absence.go is its twin.

import { provesAbsence, verifyAbsence } from "./absence.js";
import type { AbsenceProof, Block, Hex, Level, PaymentRequest } from "./api.js";
import { ProofError, RpcError } from "./errors.js";
import { type Network, verifyAnchor } from "./network.js";
import type { Link } from "./nodes.js";
import { lastSlot, marksRequest } from "./purchase.js";
import { NEVER, termsOf } from "./request.js";
import { askSeal, awaitSeal } from "./seal.js";
import { BRIEFLY_MS, type Tour } from "./tour.js";
import { decide } from "./verdict.js";

/** How long after a link's expiry the ledger still knows who paid it, in seconds. */
const REQUEST_MEMORY = 14 * 86_400;

export type Absentee = { id: Hex } | { request: PaymentRequest };

export const expiryOf = (of: Absentee) => ("id" in of ? (lastSlot(of.id) + 1) / 2 : of.request.expiry);

/** Whether an honest node has a proof, on a chain whose proofs cover some expiries, and that has reached a second. */
export function isProvable(of: Absentee, covers: (expiry: number) => boolean, reached: number): boolean {
  const expiry = expiryOf(of);
  if (expiry === NEVER || ("request" in of && !marksRequest(of.request.salt))) return false;
  return "request" in of && of.request.since ? covers(NEVER - 1) && reached < expiry + REQUEST_MEMORY : covers(expiry);
}

/** Leaves out the chain's end, which the node is asked to prove. */
export function saysNever(failure: unknown): failure is RpcError {
  return failure instanceof RpcError && failure.retry === "never" && failure.reason !== "chain_ended";
}

/** Returns a node's proof, once that is verified. */
export async function proveAbsence(tour: Tour, link: Link, of: Absentee, network: Network): Promise<AbsenceProof> {
  const question = {
    ...("id" in of ? of : { request: termsOf(of.request) }),
    after_end: tour.nodes.ofParent || undefined,
  };
  const { proof } = await tour
    .followUp<{ proof: AbsenceProof }>(link, "kestrel_absence", question, 2 * BRIEFLY_MS)
    .catch((failure) => {
      throw saysNever(failure) ? new ProofError(`the node does not prove the expiry: ${failure.message}`) : failure; // Another may.
    });
  verifyAbsence(network, proof, of);
  return proof;
}

/** Returns if a node's claim of an expiry holds at the level. It throws an UnprovenError if no node can confirm it. */
export async function confirmExpiry(tour: Tour, link: Link, of: Absentee, wanted: Level): Promise<void> {
  const now = (tour.nodes.clock.now() ?? 0) / 1000;
  const canProve = () => isProvable(of, (expiry) => provesAbsence(link.network, expiry), now);
  if (!canProve()) {
    await proveTime(tour, link, 2 * expiryOf(of) - 1, wanted === "sealed"); // Its final block may tell of a switch of versions too.
    if (!canProve()) return tour.absence.hear(link.node, "expired");
  }
  const [header] = (await proveAbsence(tour, link, of, link.network)).headers;
  if (!header) throw new ProofError("the proof is about an ended chain");
  if (decide({ wanted, absent: "final" }).await) await awaitSeal(tour, header);
}

/** Has the node prove a final block that has reached a slot, and perhaps a sealed one too. */
async function proveTime(tour: Tour, link: Link, slot: number, sealed: boolean): Promise<void> {
  const { anchor } = await tour.followUp<Block>(link, "kestrel_block", {});
  const { header, level } = verifyAnchor(link.network, anchor ?? { headers: [] });
  if (level !== "final" || header.slot < slot) throw new ProofError("no final block is past the purchase's expiry");
  if (sealed) await askSeal(tour, link, 0, slot);
}
