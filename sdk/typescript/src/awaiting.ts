// Finding out whether anybody paid a request. The shop does not know the payer, so it has no id to ask for.

import type { Block, PaymentRequest, ProvenReceipt } from "./api.js";
import type { Client, LevelOptions } from "./client.js";
import { ClosedError, ConnectionError, RequestExpiredError, RpcError, StaleError, safeToPayAfresh } from "./errors.js";
import { LONGEST_LIFETIME_MS, SLOT_MS } from "./purchase.js";
import { paysRequest } from "./request.js";
import { BRIEFLY_MS, type Tour } from "./tour.js";

type Reader = Pick<Client, "follow" | "wait">;

/** Reads the payee's receipts over all the slots in which the request can be paid. */
export async function awaitRequest(
  client: Reader,
  tour: Tour,
  request: PaymentRequest,
  options: LevelOptions,
): Promise<ProvenReceipt> {
  const lastSlot = request.expiry * (1000 / SLOT_MS) - 1;
  const from_seq = await seqBefore(tour, lastSlot - LONGEST_LIFETIME_MS / SLOT_MS);
  /** The slots of the blocks that are not final yet. */
  const slots = new Map<number, number>();
  for await (const event of client.follow({ from_seq, accounts: [request.payee], signed: true }, options)) {
    if (event.type === "partial" && event.header) {
      slots.set(event.position.block, event.header.slot);
      for (const { id } of event.receipts?.filter((receipt) => paysRequest(receipt, request)) ?? []) {
        try {
          return await client.wait(id, options);
        } catch (error) {
          // A payment that was revoked may end declined or expired, and another payer's may still stand.
          if (!safeToPayAfresh(error)) throw error;
        }
      }
    } else if (event.type === "final") {
      if ((slots.get(event.position.block) ?? 0) >= lastSlot) throw new RequestExpiredError();
      slots.delete(event.position.block);
    }
  }
  throw new ClosedError();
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
  if (block.slot > slot) {
    // A slot has at most one block, so going back so many blocks goes back at least so many slots.
    const number = block.number - (block.slot - slot);
    if (number < 1) return 1;
    block = await tour.call<Block>(link, "kestrel_block", { number }, BRIEFLY_MS);
  } else if (block.as_of?.stale) {
    throw new StaleError();
  }
  if (!block.partials[0]) throw new ConnectionError("the node gave an empty block");
  return block.partials[0].header.seq;
}
