import assert from "node:assert/strict";
import os from "node:os";
import { type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import * as sdk from "../src/index.js";
import {
  type Script,
  as_of,
  connect,
  connectWithoutHedging,
  finalBlock,
  refusal,
  serve,
  testBothModes,
  twice,
} from "./scripted.js";
import { order, payer } from "./vectors.js";

const HOUR = 3_600_000;

/** Clocks that stand still until the test moves them. The chain's is seven minutes from the wall clock. */
function stopClocks(t: TestContext) {
  const clocks = { wall: Date.now(), monotonic: 0, uptime: 0, chain: Date.now() + 420_000 };
  t.mock.method(Date, "now", () => clocks.wall);
  t.mock.method(performance, "now", () => clocks.monotonic);
  t.mock.method(os, "uptime", () => clocks.uptime / 1000);
  const slot = () => Math.floor(clocks.chain / 500);
  return {
    slot,
    node: { kestrel_status: () => ({ lane: 0, slot: slot(), as_of }) } satisfies Script,
    move(by: Partial<typeof clocks>) {
      for (const name of Object.keys(by) as (keyof typeof clocks)[]) clocks[name] += by[name]!;
    },
    /** Whether a new purchase has its default ten seconds by the chain's time, rounded up. */
    hasFullLifetime(client: sdk.Client): boolean {
      const leftMs = client.prepare(order).expiry * 1000 - slot() * 500;
      return leftMs >= 10_000 && leftMs <= 12_000;
    },
  };
}

const stale: Script = { kestrel_status: () => ({ lane: 0, slot: 1000, as_of: { ...as_of, stale: true } }) };
const patient = { timeout: 30_000 };

const changesSeenAtOnce = {
  "is set back": { wall: -30_000 },
  "is set forward": { wall: 90_000 },
  "sleeps, on a system that counts its uptime": { wall: HOUR, uptime: HOUR, chain: HOUR },
};
for (const [name, change] of Object.entries(changesSeenAtOnce)) {
  test(`the very next expiry is right after the clock ${name}`, async (t) => {
    const clocks = stopClocks(t);
    const client = await connect(t, clocks.node);
    assert.ok(clocks.hasFullLifetime(client));
    clocks.move(change);
    assert.ok(clocks.hasFullLifetime(client));
  });
}

const changesThatNeedANode = {
  "sleeps, and only the wall clock shows it": { wall: HOUR, chain: HOUR },
  "drifts for some days": { wall: 100 * HOUR, monotonic: 100 * HOUR, uptime: 100 * HOUR, chain: 99.9 * HOUR },
};
for (const [name, change] of Object.entries(changesThatNeedANode)) {
  test(`the client soon finds the time by itself after the device ${name}`, patient, async (t) => {
    const clocks = stopClocks(t);
    const client = await connect(t, clocks.node);
    clocks.move(change);
    while (!clocks.hasFullLifetime(client)) await sleep(20, undefined, { signal: t.signal });
  });
  test(`time() makes the next expiry right after the device ${name}`, async (t) => {
    const clocks = stopClocks(t);
    const client = await connect(t, clocks.node);
    clocks.move(change);
    assert.ok(Math.abs((await client.time()) - clocks.slot() * 500) <= 500);
    assert.ok(clocks.hasFullLifetime(client));
  });
}

test("the time comes only from a current node", async (t) => {
  const clocks = stopClocks(t);
  assert.ok(clocks.hasFullLifetime(await connect(t, stale, clocks.node)));

  let node = stale;
  const client = await connect(t, { kestrel_status: (...call) => node.kestrel_status!(...call) });
  assert.throws(() => client.prepare(order), sdk.NoTimeError);
  await assert.rejects(client.time({ signal: AbortSignal.timeout(300) }), sdk.NoTimeError);
  node = clocks.node;
  await client.time();
  assert.ok(clocks.hasFullLifetime(client));

  // Without a current node, it counts on with the monotonic clock.
  node = stale;
  clocks.move({ wall: -HOUR, monotonic: 60_000, chain: 60_000 });
  await client.time();
  assert.ok(clocks.hasFullLifetime(client));
});

// A validator is stale for a moment after a pause, a restart or a failover.
test("connect waits for a node that is stale for a moment, so that prepare works at once", async (t) => {
  const clocks = stopClocks(t);
  let asked = 0;
  const url = await serve(t, 0, {
    kestrel_status: (...call) => (++asked <= 3 ? stale : clocks.node).kestrel_status!(...call),
  });
  const client = await sdk.Client.connect({ urls: [url], patienceMs: 600_000 });
  t.after(() => client.close());
  assert.ok(clocks.hasFullLifetime(client));
});

// A virtual machine that is paused has all its clocks stopped, so only the chain can tell it.
testBothModes("a purchase that expired during an unnoticed sleep ends, and sets the clock", async (t, { connect }) => {
  const clocks = stopClocks(t);
  const client = await connect(
    t,
    ...twice({
      ...clocks.node,
      kestrel_send: refusal("expired", "never"),
      kestrel_payment: ({ id }) => ({ id, state: "expired", as_of }),
      kestrel_block: () => finalBlock(clocks.slot()),
    }),
  );
  const late = client.prepare(order);
  clocks.move({ chain: HOUR });
  await assert.rejects(client.pay(payer, late, { signal: AbortSignal.timeout(10_000) }), sdk.ExpiredError);
  assert.ok(clocks.hasFullLifetime(client));
});

test("a refusal as too far off sets the clock", async (t) => {
  const clocks = stopClocks(t);
  const secondSend = new AbortController();
  const refusals = [refusal("expiry_too_far", "later", 1), () => secondSend.abort()];
  const client = await connectWithoutHedging(t, {
    ...clocks.node,
    kestrel_send: (...call) => refusals.shift()!(...call),
  });
  const early = client.prepare(order);
  clocks.move({ chain: -HOUR });
  await assert.rejects(client.pay(payer, early, { signal: secondSend.signal }), sdk.UndecidedError);
  assert.ok(clocks.hasFullLifetime(client));
});

// A shop sends nothing, so no refusal can tell it that a cold start has moved the chain's time.
test("a client that only sets expiries asks again once its time is two seconds old", patient, async (t) => {
  const clocks = stopClocks(t);
  const client = await connect(t, clocks.node);
  clocks.move({ wall: 2000, monotonic: 2000, uptime: 2000, chain: 3 * HOUR });
  while (!clocks.hasFullLifetime(client)) await sleep(20, undefined, { signal: t.signal });
});

test("a node cannot stretch what is signed, at once or bit by bit", async (t) => {
  const clocks = stopClocks(t);
  for (const slots of [HOUR, 10]) {
    let ahead = 0;
    const liar: Script = {
      kestrel_status: () => ({ lane: 0, slot: clocks.slot() + (ahead += slots), as_of }),
      kestrel_block: () => finalBlock(clocks.slot()),
    };
    const client = await connect(t, liar, clocks.node);
    for (let round = 0; round < 10; round++) {
      assert.ok((await client.time()) - clocks.slot() * 500 < 11_000);
      clocks.move({ wall: 3000, monotonic: 3000, uptime: 3000, chain: 3000 });
    }
  }
});
