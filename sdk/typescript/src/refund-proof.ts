// Shows the ledger that a payment was paid, as a key must that may only refund.

import type { Anchor, AsOf, Hex, ProvenReceipt } from "./api.js";
import { bytes32 } from "./bytes.js";
import { ProofError, StaleError } from "./errors.js";
import { climb } from "./merkle.js";
import { LATEST_PROTOCOL, MAX_EPOCH, verifyAnchor } from "./network.js";
import type { Parent } from "./parent.js";
import type { PaidProof } from "./refund-evidence.js";
import { BRIEFLY_MS, type Tour } from "./tour.js";

/** How many partial blocks a refund may take before its proof's peak merges into another. It is then declined, and made again. */
const PEAK_MARGIN = 8;

/** The height of the peak that holds the partial block with a seq, among so many ancestors. */
const heightOf = (seq: number, ancestors: number) => (BigInt(seq) ^ BigInt(ancestors)).toString(2).length - 1;

export interface PaymentProof extends PaidProof {
  /** Whether it still holds in the partial block with a seq. */
  lastsUntil(seq: number): boolean;
}

/** Proves a payment that an ended chain has kept. */
export async function underBase(parent: Parent, { proof }: ProvenReceipt, signal?: AbortSignal): Promise<PaymentProof> {
  const [{ seq }, lastsUntil] = [proof!.headers[0]!, () => true];
  if (seq === parent.base.seq) return { receipt: proof!, place: 0, leaves: 1, climb: [], lastsUntil };
  const { path } = await parent.pathOf(seq, { signal });
  return { receipt: proof!, place: seq, leaves: parent.base.seq, climb: path, lastsUntil };
}

/** Proves a payment of the present chain. It returns nothing while no proof would last, as for a payment of the last seconds. */
export function underPeak(tour: Tour, { proof }: ProvenReceipt): Promise<PaymentProof | undefined> {
  const { seq, hash } = proof!.headers[0]!;
  const question = { after: MAX_EPOCH, protocol: LATEST_PROTOCOL };
  return tour.read(async (link) => {
    const { lock, as_of } = await tour.call<{ lock?: Anchor; as_of: AsOf }>(link, "kestrel_epochs", question);
    if (!lock || as_of.stale) throw new StaleError();
    const top = verifyAnchor(tour.nodes.network!, lock).header;
    const height = heightOf(seq, top.seq);
    const lastsUntil = (later: number) => heightOf(seq, later) === height;
    if (top.seq <= seq || !lastsUntil(top.seq + PEAK_MARGIN)) return undefined;
    type Answer = { kept?: { path: Hex[] }; kept_later?: boolean };
    const asked = { ...question, kept: seq, kept_in: top.seq };
    const { kept, kept_later } = await tour.followUp<Answer>(link, "kestrel_epochs", asked, BRIEFLY_MS);
    if (kept_later) return undefined;
    if (!kept || climb(bytes32(hash), seq, top.seq, kept.path) !== top.ancestors) {
      throw new ProofError(`the node has no path from partial block ${seq} to the present`);
    }
    const leaves = 2 ** height;
    return { receipt: proof!, place: seq % leaves, leaves, climb: kept.path.slice(0, height), lastsUntil };
  });
}
