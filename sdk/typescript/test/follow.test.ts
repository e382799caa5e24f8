import assert from "node:assert/strict";
import { getEventListeners } from "node:events";
import { type TestContext, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Connection } from "../src/connection.js";
import { type ChainEvent, Client, ConflictError, ResetError, RpcError, followEpochs } from "../src/index.js";
import { Lookout } from "../src/lookout.js";
import { LATEST_PROTOCOL } from "../src/network.js";
import { type Script, as_of, connect, finalBlock, play, refusal, setClockAhead } from "./scripted.js";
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

test("a halt ages only the partial blocks before it", async (t) => {
  const client = await connect(t, {
    kestrel_subscribe: ({ cursor }, node) => {
      node.notify({ ...event("partial 2"), position: { seq: 2, part: 5 }, slot: 20 });
      node.notify({ ...event("partial 3"), position: { seq: 3, part: 1 }, slot: 27 });
      return { cursor, slot: 27, as_of: { ...as_of, seq: 4, part: 2 } };
    },
  });
  await expect(client.follow({ cursor: "partial 1" }), "partial 2 stale, partial 3");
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

/** Starts a node of a chain that makes a partial block every 100 ms. It notes the calls of each connection, and whether that is spare. */
function liveNode(
  clock: Virtual,
  state: () => "well" | "dead" | "frozen",
  busy?: () => boolean | object,
  connections: string[][] = [],
): string {
  const head = () => Math.floor(clock.now / 100) + 1;
  return clock.listen((socket, { headers }) => {
    const send = (message: object) => socket.send(JSON.stringify(message));
    const calls = headers["sec-websocket-protocol"]!.includes("kestrel.spare") ? ["spare"] : [];
    connections.push(calls);
    let subscription = 0;
    const stream = (own: number, seq: number): void => {
      if (own !== subscription || socket.readyState !== socket.OPEN || state() === "frozen") return;
      if (state() === "dead") return socket.terminate();
      for (; seq <= head(); seq++) send({ params: { subscription, event: event(`partial ${seq}`) } });
      clock.after(20, () => stream(own, seq));
    };
    socket.on("message", (text) => {
      const { id, method, params } = JSON.parse(`${text}`);
      const result = { lane: 0, slot: 1, as_of: { ...as_of, seq: head() }, subscription: id, cursor: "partial 0" };
      if (state() === "dead") return socket.terminate();
      if (state() === "frozen") return;
      calls.push(method === "kestrel_spare" ? (params.spare ? "offer" : "keep") : method.replace("kestrel_", ""));
      send({ id, result: method === "kestrel_network" ? vectors.genesis : result });
      if (method === "kestrel_subscribe")
        stream((subscription = id), params.cursor ? Number(params.cursor.split(" ")[1]) + 1 : head());
    });
  }, busy);
}

/** Follows until a time, and returns when the first current event came after each of the moments. */
async function firstEventsAfter(clock: Virtual, urls: string[], moments: number[], signal?: AbortSignal) {
  const follow = async () => {
    const [client, waits] = [await Client.connect({ urls, token: "shop" }), [] as number[]];
    for await (const { stale } of client.follow({ cursor: "partial 0" }, { signal })) {
      if (!stale && clock.now >= moments[waits.length]!) waits.push(Math.round(clock.now - moments[waits.length]!));
      if (waits.length === moments.length) break;
    }
    client.close();
    return waits;
  };
  return clock.until(follow());
}

test("follow is soon back at its node after a restart, while others hold its token's places at the second", async (t) => {
  const clock = new Virtual(t);
  const error = { code: 3002, message: "scripted", data: { reason: "too_many_connections", retry: "elsewhere" } };
  const urls = [
    liveNode(clock, () => (clock.now % 10_000 > 5000 ? "dead" : "well")),
    liveNode(
      clock,
      () => "well",
      () => ({ jsonrpc: "2.0", id: null, error }),
    ),
  ];
  const waits = await firstEventsAfter(clock, urls, [10_000, 20_000, 30_000, 40_000]);
  assert.ok(Math.max(...waits) < 700, `it waited ${waits} ms`);
});

test("the refusals of past outages do not lengthen a follower's pauses", async (t) => {
  const clock = new Virtual(t);
  const out = () => clock.now % 5000 > 4800;
  const url = liveNode(clock, () => (out() ? "dead" : "well"), out);
  const waits = await firstEventsAfter(clock, [url], [5000, 10_000, 15_000, 20_000]);
  assert.ok(Math.max(...waits) < 1500, `it waited ${waits} ms`);
});

test("a follower that moves to its standby keeps that connection, and needs no other there", async (t) => {
  const [clock, connections] = [new Virtual(t), [] as string[][]];
  const urls = [
    liveNode(clock, () => (clock.now > 3000 ? "dead" : "well")),
    liveNode(clock, () => "well", undefined, connections),
  ];
  await firstEventsAfter(clock, urls, [70_000]);
  const needed = connections.filter((calls) => calls[0] !== "spare" || calls.includes("keep"));
  assert.deepEqual(needed, [["spare", "network", "status", "subscribe", "unsubscribe", "keep", "subscribe"]]);
});

test("a follower offers the place of its first connection, until a call needs that", async (t) => {
  const [clock, connections] = [new Virtual(t), [] as string[][]];
  const run = async () => {
    const client = await Client.connect({
      urls: [liveNode(clock, () => "well", undefined, connections)],
      token: "shop",
    });
    for (let times = 0; times < 2; times++) {
      for await (const _ of client.follow({ cursor: "partial 0" })) break;
      await client.status();
    }
    client.close();
  };
  await clock.until(run());
  assert.deepEqual(
    connections[0]!.filter((call) => call === "offer" || call === "keep"),
    ["offer", "keep"],
  );
});

test("a follower with just one place at a node verifies locks on that", async (t) => {
  const [clock, connections] = [new Virtual(t), [] as string[][]];
  const urls = [
    liveNode(clock, () => (clock.now > 3000 ? "dead" : "well")),
    liveNode(
      clock,
      () => "well",
      () => connections.length > 0,
      connections,
    ),
  ];
  await firstEventsAfter(clock, urls, [70_000]);
  assert.deepEqual(
    connections.map((calls) => calls.includes("block")),
    [true],
  );
});

test("a follower among frozen nodes puts one listener on its signal, and leaves none", async (t) => {
  const [clock, { signal }] = [new Virtual(t), new AbortController()];
  const urls = [0, 1, 2, 3].map(() => liveNode(clock, () => (clock.now % 8000 > 4000 ? "frozen" : "well")));
  let most = 0;
  const count = () => ((most = Math.max(most, getEventListeners(signal, "abort").length)), clock.after(10, count));
  count();
  await firstEventsAfter(clock, urls, [16_000], signal);
  assert.deepEqual([most, getEventListeners(signal, "abort").length], [1, 0]);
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

/** Follows scripted nodes on a virtual clock, also past resets, and returns the first events that are no heartbeats. */
function transcript(t: TestContext, count: number, scripts: Script[]): Promise<string> {
  const clock = new Virtual(t);
  const urls = scripts.map((script, lane) => clock.listen(play(lane, script)));
  const follow = async () => {
    const [client, told] = [await Client.connect({ urls }), [] as string[]];
    const goOn = () => told.length < count && clock.now < 60_000;
    const stop = new AbortController();
    clock.after(60_000, () => stop.abort());
    for (let cursor: string | undefined; goOn();) {
      try {
        for await (const { type, position, receipts = [] } of client.follow({ cursor }, { signal: stop.signal })) {
          if (type !== "heartbeat") told.push([type, position.seq, ...receipts.map((r) => r.reference)].join(" "));
          if (!goOn()) break;
        }
      } catch (gap) {
        if (!(gap instanceof ResetError)) break;
        told.push(["reset", gap.position.seq, ...gap.inDoubt.map((r) => r.reference)].join(" "));
        cursor = gap.cursor;
      }
    }
    client.close();
    return told.join(", ");
  };
  return clock.until(follow());
}

/** In each, the first node lies once, and every node is honest about every cursor. */
const lies: Record<string, [feeds: Record<string, string>, told: string]> = {
  "omits a partial block before a lock": [
    { start: "partial 1 a, locked 1, partial 3", "locked 1": "partial 3", "partial 1 a": "locked 1, partial 2 b" },
    "partial 1 a, locked 1, partial 2 b",
  ],
  "omits a revocation before a lock": [
    {
      start: "partial 1, partial 2 a, locked 1, partial 2 b",
      "locked 1": "partial 2 b",
      "partial 2 a": "locked 1, revoked 1 incomplete, partial 2 b",
    },
    "partial 1, partial 2 a, locked 1, revoked 1 a, partial 2 b",
  ],
  "repeats an old lock": [
    {
      start: "partial 1, locked 1, partial 2 a, locked 1, hang up",
      "locked 1": "partial 2 a",
      "partial 2 a": "partial 3",
    },
    "partial 1, locked 1, partial 2 a, partial 3",
  ],
  "gives a false position": [
    { start: "partial 900 a, partial 6", "partial 900 a": "partial 6, partial 7" },
    "partial 900 a, reset 6 a, partial 6, partial 7",
  ],
  "gives a partial block a later cursor": [
    { start: "partial 1 a, hang up", "partial 1 a": "locked 2, partial 4 b" },
    "partial 1 a, reset 4 a, locked 2, partial 4 b",
  ],
};
for (const [lie, [feeds, told]] of Object.entries(lies)) {
  for (const nodes of [1, 3]) {
    test(`follow neither hangs nor hides a break if the first of ${nodes} ${lie}`, async (t) => {
      assert.equal(await transcript(t, told.split(", ").length, Array(nodes).fill(feed(feeds))), told);
    });
  }
}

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

for (const nodes of [1, 2, 5]) {
  test(`follow says stale two seconds after all of ${nodes} nodes fall silent`, async (t) => {
    const clock = new Virtual(t);
    const urls = Array.from({ length: nodes }, () => liveNode(clock, () => (clock.now > 5000 ? "frozen" : "well")));
    const follow = async () => {
      const client = await Client.connect({ urls });
      let last = clock.now;
      for await (const { stale } of client.follow({ cursor: "partial 0" })) {
        if (stale) break;
        last = clock.now;
      }
      client.close();
      return clock.now - last;
    };
    const silentMs = await clock.until(follow());
    assert.ok(clock.now > 5000 && silentMs <= 2001, `it was told after ${silentMs} ms`);
  });
}

test("a late answer to the subscription makes no old event current", async (t) => {
  const clock = new Virtual(t);
  const url = clock.listen(
    play(0, {
      kestrel_subscribe: async (_, node) => {
        await new Promise((resolve) => setTimeout(resolve, 1400));
        for (let seq = 1; seq <= 30; seq++) node.notify(event(`partial ${seq}`));
        return { cursor: "partial 0", as_of: { ...as_of, seq: 30 } };
      },
    }),
  );
  const firstCurrent = async () => {
    const client = await Client.connect({ urls: [url] });
    for await (const { stale, position } of client.follow({ cursor: "partial 0" }))
      if (!stale) return (client.close(), position.seq);
  };
  assert.equal(await clock.until(firstCurrent()), 25); // The head is 1.4 s old by then.
});
