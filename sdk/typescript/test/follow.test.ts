import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Connection } from "../src/connection.js";
import { type ChainEvent, Client, ConflictError, ResetError, RpcError, followEpochs } from "../src/index.js";
import { Lookout } from "../src/lookout.js";
import { LATEST_PROTOCOL } from "../src/network.js";
import { type Script, as_of, connect, finalBlock, refusal, setClockAhead } from "./scripted.js";
import { payer, vectors } from "./vectors.js";
import { Virtual } from "./virtual.js";

/** Reads "partial 3 a b": the type, the seq, and the references of its receipts. The text is also its cursor. */
function event(text: string) {
  const [type, seq, ...words] = text.split(" ");
  const receipts = words.filter((word) => word.length === 1).map((reference) => ({ reference, seq: Number(seq) }));
  const flags = { stale: words.includes("stale"), incomplete: words.includes("incomplete") };
  const conflict = words.includes("conflict");
  return { type, position: { seq: Number(seq) }, cursor: text, receipts, conflict, ...flags };
}

const movedOut = { code: 2005, message: "scripted", data: { reason: "pruned", retry: "elsewhere" } };

/** A node that carries on from each cursor with these events. */
function feed(after: Record<string, string>): Script {
  return {
    kestrel_subscribe: ({ cursor = "start" }, node) => {
      for (const text of after[cursor]?.split(", ") ?? ["hang up"]) {
        if (text === "hang up") node.hangUp();
        else if (text === "moved out") node.notify({ type: "ended", error: movedOut });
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

test("a node of another home keeps no gap untold", async (t) => {
  const client = await connect(t, feed({ "partial 1": "reset 9" }), feed({ "partial 1": "moved out" }));
  const events = client.follow({ cursor: "partial 1" }, { signal: AbortSignal.timeout(30_000) });
  await assert.rejects(async () => {
    for await (const { type } of events) assert.equal(type, "heartbeat");
  }, ResetError);
});

test("a shop moves there and back while its nodes are stale", async (t) => {
  const client = await connect(
    t,
    feed({ "partial 1": "moved out", "partial 2 stale": "partial 3" }),
    feed({ "partial 1": "partial 2 stale, moved out" }),
  );
  for await (const { position } of client.follow({ cursor: "partial 1" })) if (position.seq === 3) break;
});

test("a backlog that begins with a lock is stale", async (t) => {
  const client = await connect(t, {
    kestrel_subscribe: ({ cursor }, node) => {
      for (const text of ["locked 1", "partial 2"]) node.notify(event(text));
      return { cursor, as_of: { ...as_of, seq: 100 } };
    },
  });
  await expect(client.follow({ cursor: "partial 1" }), "locked 1 stale, partial 2 stale");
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

test("follow returns to a stale first node that has overtaken it, and hears of a revocation there", async (t) => {
  const first = feed({
    start: "partial 1 a, heartbeat 1 stale",
    "partial 2 b": "heartbeat 2 stale, revoked 1 b stale, partial 2 c stale",
  });
  const client = await connect(
    t,
    { ...first, kestrel_status: () => ({ lane: 0, slot: 1, as_of: { ...as_of, seq: 9, stale: true } }) },
    feed({ "partial 1 a": "partial 2 b" }),
  );
  await expect(client.follow(), "partial 1 a, partial 2 b, heartbeat 2 stale, revoked 1 b stale, partial 2 c stale");
});

describe("a subscriber that left its first node at seq 100", () => {
  const partial = (seq: number, stale = false) => ({ type: "partial", position: { seq }, stale }) as ChainEvent;
  const staleAt = (seq: number) => ({ ...as_of, seq, stale: true });
  /** In 2 s, node 1 has shown it so many more. */
  function away(shown: number): Lookout {
    const lookout = new Lookout(3);
    lookout.heard(partial(100), 0);
    lookout.opened(1, 104, 0);
    for (let i = 0; i < shown; i++) lookout.heard(partial(101 + i), 2000);
    return lookout;
  }
  test("returns while that is stale only if it loses ground", () => {
    const returns = (shown: number, home: number) => away(shown).prefers(0, staleAt(home), 2000);
    assert.deepEqual(
      [returns(3, 108), returns(0, 100), returns(18, 120), returns(500, 9000)],
      [true, false, false, false],
    );
  });
  test("stays until the node has been current, shows nothing for 3 s, or 15 s have passed", () => {
    const endOfStay = (showsUntil: number, currentAt = 0) => {
      let [lookout, now] = [away(3), 2000];
      lookout.prefers(0, staleAt(108), now);
      for (lookout.opened(0, 108, now); lookout.stays(now);) {
        if ((now += 1000) <= showsUntil) lookout.heard(partial(109, now !== currentAt), now);
      }
      return now;
    };
    assert.deepEqual([endOfStay(Infinity, 5000), endOfStay(4000), endOfStay(Infinity)], [5000, 7000, 17_000]);
  });
});

// Events have no proofs. Without a lock, the client would follow an ordinary restart from before them.
test("a client that only follows verifies a lock", async (t) => {
  const block = finalBlock(7);
  const client = await connect(t, { ...feed({ start: "partial 1 a" }), kestrel_block: () => block });
  await expect(client.follow({}), "partial 1 a");
  for (let tries = 0; !client.network.lock && tries < 500; tries++) await sleep(10);
  assert.equal(client.network.lock?.hash, block.anchor.certificate!.hash);
});

test("follow yields nothing from a node that has gone on without a restart that the client has verified", async (t) => {
  setClockAhead(t);
  const client = await connect(t, feed({ start: "partial 2, final 2" }));
  followEpochs(client.network, [vectors.epochs.restart.proof]);
  await expect(client.follow(), "heartbeat stale");
});

test("a client takes no restart that nothing shows to have begun", async (t) => {
  const { restart, beginning } = vectors.epochs;
  for (const shown of [undefined, restart.proof.certificate, { ...beginning, seq: beginning.seq + 1 }]) {
    const client = await connect(
      t,
      {
        kestrel_status: () => ({ lane: 1, epoch: 2, as_of }),
        kestrel_epochs: () => ({ proofs: [restart.proof], beginning: shown }),
        kestrel_balance: () => ({ balance: "7", as_of }),
      },
      { kestrel_balance: () => ({ balance: "5", as_of }), kestrel_block: () => ({}) },
    );
    assert.equal(String((await client.balance(payer.address)).balance), "5");
    assert.equal(client.network.lastRestart, undefined);
  }
});

test("in version 2 only a restart's own votes show that it has begun", async (t) => {
  const { restart, beginning } = vectors.epochs.version_2;
  for (const shown of [beginning, vectors.epochs.beginning]) {
    const client = await connect(
      t,
      {
        kestrel_status: () => ({ lane: 1, epoch: 2, as_of }),
        kestrel_epochs: () => ({ proofs: [restart], beginning: shown }),
        kestrel_balance: () => ({ balance: "7", as_of }),
      },
      { kestrel_balance: () => ({ balance: "5", as_of }), kestrel_block: () => ({}) },
    );
    assert.equal(String((await client.balance(payer.address)).balance), shown === beginning ? "7" : "5");
  }
});

test("a client claims its version of the protocol", async (t) => {
  const { restart, beginning } = vectors.epochs;
  const claims: unknown[] = [];
  const client = await connect(t, {
    kestrel_status: () => ({ lane: 1, epoch: 2, as_of }),
    kestrel_epochs: ({ protocol }) => {
      claims.push(protocol);
      return { proofs: [restart.proof], beginning };
    },
    kestrel_block: () => ({}),
  });
  assert.ok(client.network.lastRestart);
  assert.equal(claims[0], LATEST_PROTOCOL);
});

test("a loop that stalls holds only a few megabytes of events", async (t) => {
  const clock = new Virtual(t);
  const padding = "x".repeat(1 << 20);
  let sent = 0;
  const url = clock.listen((socket) => {
    const next = () => {
      if (socket.readyState !== socket.OPEN) return;
      socket.send(JSON.stringify({ params: { event: { ...event(`partial ${++sent}`), padding } } }));
      clock.after(10, next);
    };
    socket.on("message", () => socket.send(JSON.stringify({ id: 1, result: {} }), next));
  });
  const connection = new Connection(url);
  await clock.until(connection.opened(1000).then(() => connection.call("kestrel_subscribe", {}, 1000)));
  await clock.until(new Promise<void>((resolve) => clock.after(500, resolve)));
  assert.ok(connection.failure && sent < 12, `${sent} were sent`);
});

test("follow goes to its spare standby when its node fails and the next is silent", async (t) => {
  const clock = new Virtual(t);
  const head = () => Math.floor(clock.now / 100) + 1;
  const spare: boolean[][] = [[], [], []];
  const urls = spare.map((subscriptions, node) =>
    clock.listen((socket, { headers }) => {
      const send = (message: object) => socket.send(JSON.stringify(message));
      let subscription = 0;
      const stream = (own: number, seq: number): void => {
        if (own !== subscription || socket.readyState !== socket.OPEN) return;
        if (node === 0 && clock.now > 5000) return socket.terminate();
        for (; seq <= head(); seq++) send({ params: { subscription, event: event(`partial ${seq}`) } });
        clock.after(20, () => stream(own, seq));
      };
      socket.on("message", (text) => {
        const { id, method, params } = JSON.parse(`${text}`);
        const result = { lane: node, slot: 1, as_of: { ...as_of, seq: head() }, subscription: id, cursor: "partial 0" };
        if (node === 0 && clock.now > 5000) return socket.terminate();
        if (node === 1) return;
        send({ id, result: method === "kestrel_network" ? vectors.genesis : result });
        if (method !== "kestrel_subscribe") return;
        subscriptions.push(headers["sec-websocket-protocol"]!.includes("kestrel.spare"));
        stream((subscription = id), params.cursor ? Number(params.cursor.split(" ")[1]) + 1 : head());
      });
    }),
  );
  const follow = async () => {
    const client = await Client.connect({ urls });
    let last = clock.now;
    for await (const { position } of client.follow({ cursor: "partial 0" })) {
      assert.ok(clock.now - last < 300, `nothing came for ${clock.now - last} ms before seq ${position.seq}`);
      last = clock.now;
      if (position.seq > 60) break;
    }
    client.close();
  };
  await clock.until(follow());
  assert.deepEqual(spare, [[false], [], [true, true]]);
});

test("the cursor of a first stale heartbeat keeps the start", async (t) => {
  const cutOff = (await connect(t, { kestrel_subscribe: (_, node) => void node.hangUp() })).follow({ from_seq: 7 });
  const { cursor } = (await cutOff.next()).value!;
  await cutOff.return();
  const client = await connect(t, {
    kestrel_subscribe: ({ from_seq = 99 }, node) => (node.notify(event(`partial ${from_seq}`)), { cursor: "c" }),
  });
  await expect(client.follow({ cursor }), "partial 7");
});

test("a stream that falls behind is marked stale", async (t) => {
  let seq = 0;
  const client = await connect(t, {
    kestrel_status: () => ({ lane: 0, slot: 1, as_of: { ...as_of, seq: 3 * seq } }),
    kestrel_subscribe: (_, node) => {
      const trickle = setInterval(() => node.notify(event(`partial ${++seq}`)), 300);
      t.after(() => clearInterval(trickle));
      return { cursor: "c" };
    },
    kestrel_block: () => ({}),
  });
  for await (const { type, position, stale } of client.follow()) {
    if (type === "partial" && stale) break;
    assert.ok(position.seq < 40);
  }
});

test("one node's false position does not shut the others out", async (t) => {
  const honest = feed({ "partial 900": "partial 6, partial 7" });
  const client = await connect(t, feed({ start: "partial 900, partial 6" }), honest, honest);
  for await (const { position } of client.follow({}, { signal: AbortSignal.timeout(20_000) }))
    if (position.seq === 7) break;
});

test("a quiet shop is current before its first sale", async (t) => {
  let seq = 1000;
  const client = await connect(t, {
    kestrel_status: () => ({ lane: 0, slot: 1, as_of: { ...as_of, seq } }),
    kestrel_subscribe: (_, node) => {
      const beat = setInterval(() => node.notify({ ...event(`heartbeat ${(seq += 1000)}`), skipped: 1000 }), 300);
      t.after(() => clearInterval(beat));
      return { cursor: "c" };
    },
    kestrel_block: () => ({}),
  });
  for await (const { position, stale } of client.follow({ quiet: true })) {
    assert.ok(!stale || position.seq === 0); // The follower's own warning is for a silence.
    if (position.seq > 10_000) break;
  }
});
