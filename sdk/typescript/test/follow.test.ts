import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { type ChainEvent, ConflictError, ResetError, RpcError } from "../src/index.js";
import { type Script, connect, refusal } from "./scripted.js";

/** Reads "partial 3 a b": the type, the seq, and the references of its receipts. The text is also its cursor. */
function event(text: string) {
  const [type, seq, ...words] = text.split(" ");
  const receipts = words.filter((word) => word.length === 1).map((reference) => ({ reference, seq: Number(seq) }));
  const flags = { stale: words.includes("stale"), incomplete: words.includes("incomplete") };
  const conflict = words.includes("conflict");
  return { type, position: { seq: Number(seq) }, cursor: text, receipts, conflict, ...flags };
}

/** A node that carries on from each cursor with these events. */
function feed(after: Record<string, string>): Script {
  return {
    kestrel_subscribe: ({ cursor = "start" }, node) => {
      for (const text of after[cursor]?.split(", ") ?? ["hang up"]) {
        if (text === "hang up") node.hangUp();
        else node.notify(event(text));
      }
      return { cursor };
    },
  };
}

async function expect(events: AsyncGenerator<ChainEvent, void>, transcript: string): Promise<void> {
  for (const want of transcript.split(", ")) {
    const { type, position, receipts = [], stale, incomplete } = (await events.next()).value!;
    const words = [
      type,
      position.seq,
      ...receipts.map((r) => r.reference),
      stale && "stale",
      incomplete && "incomplete",
    ];
    assert.equal(words.filter(Boolean).join(" "), want);
  }
}

describe("follow carries on at another node", { concurrency: true }, () => {
  const failures = {
    "hangs up": ", hang up",
    "falls silent": "",
    "skips a partial block": ", partial 4",
    "repeats one": ", partial 2 b",
    "goes stale": ", heartbeat 2 stale",
    "revokes what is locked": ", revoked 0",
    "lacks the history": ", reset 9",
    "has another chain": ", reset 9 conflict",
  };
  for (const [name, failure] of Object.entries(failures)) {
    test(`if the first ${name}`, async (t) => {
      const first = feed({ start: `partial 1 a, locked 1, partial 2 b${failure}` });
      const client = await connect(t, first, feed({ "partial 2 b": "partial 3 c, final 3" }));
      await expect(client.follow(), "partial 1 a, locked 1, partial 2 b, partial 3 c, final 3");
    });
  }
});

test("follow leaves a silent connection to its only node, and resumes at its cursor", async (t) => {
  const client = await connect(t, feed({ start: "partial 1 a", "partial 1 a": "partial 2 b" }));
  await expect(client.follow(), "partial 1 a, heartbeat 1 stale, partial 2 b");
});

test("follow says when no node is in reach", async (t) => {
  const client = await connect(t, feed({ start: "partial 1, hang up" }), feed({}));
  await expect(client.follow(), "partial 1, heartbeat 1 stale");
});

test("follow fills in a revocation that the node cannot list", async (t) => {
  const first = feed({ start: "partial 1 a, partial 2 b, partial 3 c, hang up" });
  const client = await connect(t, first, feed({ "partial 3 c": "revoked 1 incomplete, partial 2 c" }));
  await expect(client.follow(), "partial 1 a, partial 2 b, partial 3 c, revoked 1 b c, partial 2 c");
  // A loop that did not deliver them cannot know them either.
  await expect(client.follow({ cursor: "partial 3 c" }), "revoked 1 incomplete");
});

test("a gap is an error that lists the receipts in doubt", async (t) => {
  const client = await connect(
    t,
    feed({ start: "partial 1 a, locked 1, partial 2 b, reset 9", "reset 9": "partial 10" }),
  );
  const events = client.follow();
  await expect(events, "partial 1 a, locked 1, partial 2 b");
  const gap = await events.next().catch((error) => error);
  assert.ok(gap instanceof ResetError);
  assert.deepEqual([gap.inDoubt.map((r) => r.reference), gap.incomplete], [["b"], false]);
  await expect(client.follow({ cursor: gap.cursor }), "partial 10");
});

test("a slow loop loses nothing", async (t) => {
  const last = 5000;
  const client = await connect(t, {
    kestrel_subscribe: ({ cursor = "partial 0" }, node) => {
      for (let seq = event(cursor).position.seq + 1; seq <= last; seq++) node.notify(event(`partial ${seq}`));
      return { cursor };
    },
  });
  let seq = 0;
  for await (const { type, position } of client.follow()) {
    if (type === "partial") assert.equal(position.seq, ++seq);
    if (seq === 1) await new Promise((resolve) => setTimeout(resolve, 500));
    if (seq === last) break;
  }
});

test("follow ends with its signal, or with wrong parameters", async (t) => {
  const silent = await connect(t, feed({ start: "partial 1" }));
  const stop = new AbortController();
  const events = silent.follow({}, { signal: stop.signal });
  await expect(events, "partial 1");
  stop.abort();
  await assert.rejects(events.next(), { name: "AbortError" });
  const strict = await connect(t, { kestrel_subscribe: refusal("invalid_params", "never") });
  await assert.rejects(strict.follow().next(), RpcError);
});

describe("follow says that the chain contradicts what was final", () => {
  const others = {
    "with one node": [],
    "also if the next node only lacks the history": [feed({ "final 5": "reset 9" })],
  };
  for (const [name, scripts] of Object.entries(others)) {
    test(name, { timeout: 10_000 }, async (t) => {
      const first = feed({ start: "partial 5 a, final 5, reset 3 conflict" });
      const events = (await connect(t, first, ...scripts)).follow({}, { signal: t.signal });
      await expect(events, "partial 5 a, final 5");
      await assert.rejects(events.next(), ConflictError);
    });
  }
});

test("follow does not believe a stale node that contradicts it", async (t) => {
  const client = await connect(
    t,
    feed({ start: "partial 1, final 1, reset 9 conflict stale", "final 1": "partial 2" }),
  );
  await expect(client.follow(), "partial 1, final 1, heartbeat 1 stale, partial 2");
});
