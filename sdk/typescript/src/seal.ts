// Waiting for seals. Nodes answer up to the level final, and prove a seal apart.

import type { Handover, Hex, Level, RequestReceipt, SealProof, Status } from "./api.js";
import {
  ClosedError,
  DeclinedError,
  LostError,
  NotSealedError,
  OutsealedError,
  StaleError,
  SupersededError,
  UndecidedError,
} from "./errors.js";
import type { Network } from "./network.js";
import type { Link } from "./nodes.js";
import { checkSeal, endOfBlock, hasSeals, sealedAt, waiverFault } from "./seal-proof.js";
import { Tour } from "./tour.js";
import { abortable, sleep } from "./wait.js";

/** How long a node is asked to hold a question for a seal, before the next is asked. */
const HOLD_MS = 1000;
const LEAST_TURN_MS = 100;
/** How long a balance or a record waits for its seal. */
export const READ_PATIENCE_MS = 5000;
/** Enough for a few seconds of blocks. */
const MOST_QUESTIONS = 16;

const handovers = new WeakMap<Network, readonly Handover[]>();
/** All the receipts of a block share one question at each node. */
const questions = new WeakMap<Link, Map<string, Promise<SealProof>>>();

/** The level to ask a node for. */
export const belowSeals = (level: Level): Level => (level === "sealed" ? "final" : level);

/** Returns a node's verified proof that its chain is sealed up to a seq and a slot. */
export function askSeal({ nodes, signal }: Tour, link: Link, seq: number, slot = 1): Promise<SealProof> {
  const [asked, key] = [questions.get(link) ?? new Map<string, Promise<SealProof>>(), `${seq} ${slot}`];
  let answer = asked.get(key);
  if (!answer) {
    answer = fetchSeal(new Tour(nodes, undefined), link, seq, slot);
    answer.catch(() => asked.delete(key));
    questions.set(link, asked.set(key, answer));
    if (asked.size > MOST_QUESTIONS) asked.delete(asked.keys().next().value!);
  }
  return abortable(answer, signal);
}

async function fetchSeal(tour: Tour, link: Link, seq: number, slot: number): Promise<SealProof> {
  const known = handovers.get(link.network) ?? [];
  const params = { seq, slot, after: known.at(-1)?.epoch, timeout_ms: HOLD_MS };
  const answer = await tour.followUp<Partial<SealProof> & { paused?: string }>(link, "kestrel_seal", params, HOLD_MS);
  const { seal, paused = "the seal has yet to come" } = answer;
  if (!seal || !(seal.header.seq >= seq && seal.header.slot >= slot)) {
    throw new NotSealedError(`${paused}`.slice(0, 200));
  }
  await tour.nodes.reachEpochOf(link, { anchor: { headers: [seal.header] } });
  const proof = checkSeal(link.network, { ...answer, seal }, known);
  if (seq > 0) sealedAt(proof, seq);
  const fault = waiverFault(proof, tour.nodes.waivers);
  if (fault) throw new NotSealedError(fault); // It is not kept, since the missing votes may yet come.
  if (proof.handovers!.length > (handovers.get(link.network)?.length ?? 0)) {
    handovers.set(link.network, structuredClone(proof.handovers!));
  }
  return proof;
}

/**
 * Asks one node after another until a partial block is proven to be sealed. A node is not to blame for a pause in
 * the sealing, so this holds nothing against any, and other payments stay where they are.
 */
export async function awaitSeal(
  tour: Tour,
  at?: { seq: number; hash: Hex },
  patienceMs = Infinity,
): Promise<SealProof> {
  const { nodes, signal } = tour;
  const giveUp = performance.now() + patienceMs;
  let reason: string | undefined;
  for (let node = tour.node; ; node = (node + 1) % nodes.count) {
    const began = performance.now();
    const proof = await abortable(nodes.link(node), signal)
      .then((link) => askSeal(tour, link, at?.seq ?? 0))
      .catch((failure) => {
        if (failure instanceof NotSealedError) reason = failure.reason;
        else if (!signal?.aborted) reason ??= `${failure}`;
      });
    if (proof && at?.seq && sealedAt(proof, at.seq) !== at.hash) throw new OutsealedError();
    if (proof) return proof;
    if (nodes.closed) throw new ClosedError();
    await nodes.throwIfStopped();
    await sleep(Math.max(began + LEAST_TURN_MS - performance.now(), 0), signal).catch(() => {});
    if (signal?.aborted || performance.now() >= giveUp) {
      throw new NotSealedError(reason ?? "the seal has yet to come", signal?.reason);
    }
  }
}

/** Refuses the level sealed on a chain that has none. The client may just have missed the switch, so it asks first. */
export async function checkSeals({ nodes, signal }: Tour): Promise<void> {
  if (hasSeals(nodes.network!.committee)) return;
  const tour = new Tour(nodes, signal);
  await tour.read(async (link) => {
    if ((await tour.call<Status>(link, "kestrel_status", {})).as_of.stale) throw new StaleError();
  });
  await nodes.checkProtocol();
  const { committee } = nodes.network!;
  if (!hasSeals(committee)) throw new NotSealedError(`version ${committee.protocol} of the protocol has no seals`);
}

/** Returns a final receipt once it is sealed. What a successor has kept of an ended chain is fixed by its genesis. */
export async function sealReceipt<R extends RequestReceipt>(tour: Tour, receipt: R): Promise<R> {
  if (receipt.level === "sealed") return receipt;
  const at = receipt.chain_id ? undefined : receipt.proof ? endOfBlock(receipt) : receipt.record.proof!.headers[0];
  const seal = await awaitSeal(tour, at).catch(undecided(receipt.id));
  return { ...receipt, level: "sealed", seal };
}

const undecided = (id: Hex) => (cause: unknown) => Promise.reject(new UndecidedError(id, cause));

/** Throws a final no once it is sealed, and any other failure at once. An expiry is proven where it is found. */
export async function sealFailure(tour: Tour, failure: unknown): Promise<never> {
  if (failure instanceof DeclinedError)
    throw new DeclinedError(await sealReceipt(tour, failure.receipt), failure.isNews);
  if (failure instanceof SupersededError) throw new SupersededError(await sealReceipt(tour, failure.by));
  if (failure instanceof LostError) await awaitSeal(tour).catch(undecided(failure.id));
  throw failure;
}

/** Takes a purchase's final outcome, and gives it back once it is sealed. */
export function raise<R extends RequestReceipt>(tour: Tour, outcome: Promise<R>): Promise<R> {
  return outcome.then(
    (receipt) => sealReceipt(tour, receipt),
    (failure) => sealFailure(tour, failure),
  );
}
