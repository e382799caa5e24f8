// Nodes of the previous release lack kestrel_request. At those, a till reads its shop's payments over the request's whole lifetime.

import type { Block, Hex, PaymentRequest, ProvenReceipt, Receipt } from "./api.js";
import { ClosedError, ConnectionError, RequestExpiredError, RpcError, StaleError } from "./errors.js";
import { Follower } from "./follower.js";
import { parseAddress } from "./money.js";
import type { Link } from "./nodes.js";
import type { LevelOptions } from "./options.js";
import { LONGEST_LIFETIME_MS, SLOT_MS } from "./purchase.js";
import { paysRequest } from "./request.js";
import { BRIEFLY_MS, Tour } from "./tour.js";
import { safeToPayAfresh } from "./verdict.js";
import { sleep, within } from "./wait.js";

const GLANCE_MS = 1000;

interface Reader {
  wait(id: Hex, options: LevelOptions): Promise<ProvenReceipt>;
}

export async function replayRequest(
  client: Reader,
  tour: Tour,
  request: PaymentRequest,
  options: LevelOptions,
): Promise<ProvenReceipt> {
  for (; ; await sleep(SLOT_MS, options.signal)) {
    const receipt = await readRequest(client, tour, request, options);
    if (receipt) return receipt;
  }
}

/**
 * Reads the payee's receipts over all the slots in which the request can be paid. It returns nothing if the events
 * begin too late, because the node which named the first seq is on another branch than the one which served it.
 */
async function readRequest(
  client: Reader,
  tour: Tour,
  request: PaymentRequest,
  options: LevelOptions,
): Promise<ProvenReceipt | undefined> {
  const lastSlot = request.expiry * (1000 / SLOT_MS) - 1;
  const firstSlot = lastSlot - LONGEST_LIFETIME_MS / SLOT_MS;
  const from_seq = await seqBefore(tour, firstSlot);
  /** The slots of the blocks that are not final yet. */
  const slots = new Map<number, number>();
  /** The receipts that pay the request, and have not been revoked. */
  let told: Receipt[] = [];
  const params = { from_seq, accounts: [parseAddress(request.payee)], signed: true };
  for await (const event of new Follower(new Tour(tour.nodes, options.signal), params, true).events()) {
    const [{ seq }, before] = [event.position, told.length];
    if (event.type === "partial" && event.header) {
      if (seq === from_seq && seq > 1 && event.header.slot > firstSlot) return undefined;
      slots.set(event.position.block, event.header.slot);
      told.push(...(event.receipts?.filter((receipt) => paysRequest(receipt, request)) ?? []));
      const receipt = before === 0 && told[0] && (await glance(client, told[0].id, options));
      if (receipt) return receipt;
    } else if (event.type === "revoked") {
      told = told.filter((receipt) => receipt.seq <= seq);
    } else if (event.type === "locked" || event.type === "final") {
      for (; told[0] && told[0].seq <= seq; told.shift()) {
        try {
          return await client.wait(told[0].id, options);
        } catch (error) {
          if (!safeToPayAfresh(error)) throw error;
        }
      }
    }
    if (event.type === "final") {
      if ((slots.get(event.position.block) ?? 0) >= lastSlot) throw new RequestExpiredError();
      slots.delete(event.position.block);
    }
  }
  throw new ClosedError();
}

/** Is `wait` for a payment that may be revoked. That would stay pending until its expiry, while another payer's may stand. */
async function glance(client: Reader, id: Hex, { level, signal }: LevelOptions): Promise<ProvenReceipt | undefined> {
  const stop = new AbortController();
  const timer = setTimeout(() => stop.abort(), GLANCE_MS);
  const receipt = await within(signal, stop, () => client.wait(id, { level, signal: stop.signal })).catch(
    () => undefined,
  );
  clearTimeout(timer);
  return receipt;
}

/** Returns the start of a final block that is no later than the slot, or of the chain. It waits for a node that can tell. */
async function seqBefore(tour: Tour, slot: number): Promise<number> {
  for (;;) {
    try {
      return await askSeqBefore(tour, slot);
    } catch (failure) {
      await tour.recover(failure);
    }
  }
}

/** Asks one node. A stale one that has not reached the slot cannot tell, since its latest block may be long past. */
async function askSeqBefore(tour: Tour, slot: number): Promise<number> {
  const link = await tour.link();
  let block = await tour.call<Block>(link, "kestrel_block", {}, BRIEFLY_MS).catch((error) => {
    if (!(error instanceof RpcError && error.reason === "not_found")) throw error;
    if (error.stale) throw new StaleError();
  });
  if (!block) return 1; // No block is final yet.
  if (block.slot > slot) block = await searchBack(tour, link, block, slot);
  else if (block.as_of?.stale) throw new StaleError();
  if (!block.partials[0]) throw new ConnectionError("the node gave an empty block");
  return block.partials[0].header.seq;
}

/**
 * Looks for a block that is no later than the slot, before one that is. A slot has at most one block, so going back so
 * many blocks goes back at least so many slots. After a halt that is too far, and if the node has pruned that block,
 * a bisection finds a later one.
 */
async function searchBack(tour: Tour, link: Link, late: Block, slot: number): Promise<Block> {
  let pruned: RpcError | undefined;
  let number = Math.max(late.number - (late.slot - slot), 1);
  for (let [low, high] = [number, late.number]; ; number = Math.floor((low + high) / 2)) {
    try {
      const block = await tour.followUp<Block>(link, "kestrel_block", { number }, BRIEFLY_MS);
      if (!pruned || block.slot <= slot) return block;
      high = number;
    } catch (error) {
      if (!(error instanceof RpcError && error.reason === "pruned")) throw error;
      [low, pruned] = [number, error];
    }
    if (high - low <= 1) throw pruned;
  }
}
