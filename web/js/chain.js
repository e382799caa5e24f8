// The last minute of the chain, as the feed told it.
import { slotMillis } from "./sdk.js";

export const proposerOf = (header) => (header.term % 256) - 1;
const settles = (receipt) => receipt.outcome === "paid" || receipt.outcome === "declined";

const blocksKept = 130;

// It fires "change" after each event that it has taken in.
export class Chain extends EventTarget {
  // By number. A block has the parts that stand, and those that were revoked.
  blocks = new Map();
  head = null;
  locked = 0;
  final = { seq: 0, block: 0 };
  // For each revoked purchase that has not come again, the part that had shown it.
  #awaited = new Map();

  constructor(feed) {
    super();
    feed.addEventListener("event", ({ detail: event }) => {
      if (event.type === "partial") this.#extend(event);
      if (event.type === "locked" || event.type === "final") this.#lock(event.position.seq);
      if (event.type === "final") this.final = event.position;
      if (event.type === "revoked") this.#revoke(event.position.seq);
      if (event.type === "reset") this.blocks.clear();
      this.dispatchEvent(new Event("change"));
    });
  }

  // throughput counts final payments by the second of their slot, for the seconds that are complete.
  throughput() {
    const final = [...this.blocks.values()].filter((block) => block.number <= this.final.block);
    const seconds = new Map();
    for (const { slot, parts } of final) {
      const second = Math.floor((slot * slotMillis) / 1000);
      seconds.set(second, parts.reduce((sum, part) => sum + part.settled, seconds.get(second) ?? 0));
    }
    return new Map([...seconds].slice(1, -1));
  }

  #extend({ header, receipts = [] }) {
    const settled = receipts.filter(settles);
    const lanes = [];
    for (const { id, lane } of settled) {
      lanes[lane] = (lanes[lane] ?? 0) + 1;
      const earlier = this.#awaited.get(id);
      if (this.#awaited.delete(id)) earlier.returned++;
    }
    if (!this.blocks.has(header.block)) this.blocks.set(header.block, { number: header.block, parts: [], revoked: [] });
    const block = this.blocks.get(header.block);
    block.slot = header.slot;
    block.parts.push({
      seq: header.seq, part: header.part, hash: header.hash, proposer: proposerOf(header),
      lanes, settled: settled.length, ids: settled.map((receipt) => receipt.id), returned: 0,
    });
    this.head = header;
    for (const number of this.blocks.keys()) {
      if (number <= header.block - blocksKept) this.blocks.delete(number);
    }
  }

  #lock(seq) {
    this.locked = Math.max(this.locked, seq);
    // Ids are only kept for as long as they can be revoked.
    for (const block of this.blocks.values()) {
      for (const part of block.parts) if (part.seq <= seq) part.ids = null;
    }
  }

  // The event's own list may be incomplete, so this goes by what was shown here.
  #revoke(after) {
    this.#awaited.clear();
    for (const block of this.blocks.values()) {
      const revoked = block.parts.filter((part) => part.seq > after);
      for (const part of revoked) for (const id of part.ids) this.#awaited.set(id, part);
      block.revoked.push(...revoked);
      block.parts = block.parts.filter((part) => part.seq <= after);
    }
  }
}
