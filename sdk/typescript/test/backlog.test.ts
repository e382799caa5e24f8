import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Advisor } from "../src/advisor.js";
import { Backlog } from "../src/backlog.js";
import { Client, ExpiredError, RpcError, purchaseId } from "../src/index.js";
import type { Nodes } from "../src/nodes.js";
import { lastSlot } from "../src/purchase.js";
import { Tour } from "../src/tour.js";
import { accepted, as_of, connect, finalBlock, serve, settled, twice } from "./scripted.js";
import { payer, purchase } from "./vectors.js";

// Without hedging or a timeout, only the bound on a connection's queue can get these purchases past the first node.
test("purchases that do not fit a stalled connection go through another node", { timeout: 120_000 }, async (t) => {
  let queued = 0;
  const urls = [
    await serve(t, 0, { kestrel_send: () => void queued++ }),
    await serve(t, 1, { kestrel_send: () => accepted, kestrel_payment: () => settled("final") }),
  ];
  const client = await Client.connect({ urls, hedge: false, patienceMs: 600_000 });
  t.after(() => client.close());
  const payments = Array.from({ length: 520 }, () => client.pay(payer, purchase(0)));
  for (const payment of payments) payment.catch(() => {});
  await Promise.all(payments.slice(512));
  assert.ok(queued <= 512, `${queued} sends joined the queue`);
});

test("a thin link stays full, but its queue stays short", () => {
  const [backlog, open] = [new Backlog(), [] as { number: number; at: number }[]];
  let [freeAt, sent, longestWait] = [0, 0, 0];
  // Eight sends are offered each millisecond, and the link carries one.
  for (let now = 0; now < 15_000; now += 1 / 8) {
    while (open[0] && open[0].at <= now) backlog.answered(open.shift()!.number, now);
    if (backlog.room(now) !== "free") continue;
    freeAt = Math.max(freeAt, now) + 1;
    open.push({ number: backlog.sent(now), at: freeAt + 20 });
    if (now >= 5000) [sent, longestWait] = [sent + 1, Math.max(longestWait, freeAt + 20 - now)];
  }
  assert.ok(sent > 9000 && longestWait < 600, `${sent} sends, which waited up to ${longestWait} ms`);
});

test("a slow connection has room for a first send when it has none for a repeat", () => {
  const backlog = new Backlog();
  for (let i = 0; i < 1000; i++) backlog.sent(0);
  backlog.answered(0, 1);
  backlog.answered(599, 400);
  assert.deepEqual([backlog.room(400), backlog.room(400, true)], ["free", "backed up"]);
});

test("a burst waits for answers, and leaves only if none come", () => {
  const backlog = new Backlog();
  for (let i = 0; i < 512; i++) backlog.sent(0);
  assert.deepEqual([backlog.room(0), backlog.room(1000)], ["busy", "backed up"]);
  backlog.answered(511, 1000);
  assert.equal(backlog.room(1000), "free");
});

// Behind a thin link the far nodes are backed up, and the near ones have room, but once said that they were cut off.
test("a payment that finds no room tries every node that is not shut", async () => {
  const advisor = new Advisor(4, 0);
  for (const near of [0, 3]) advisor.suspect(near, performance.now(), "refusing");
  await sleep(600); // until they are no longer shut
  const [tour, tried] = [new Tour({ recall() {}, advisor, count: 4 } as Nodes, undefined), new Set<number>()];
  for (let i = 0; i < 2 * 4; i++) {
    await tour.findRoom("backed up");
    tried.add(tour.node);
  }
  assert.equal(tried.size, 4);
});

test("purchases that are cut off everywhere take turns until a node accepts one", async (t) => {
  const advisor = new Advisor(1, 0);
  const tours = [0, 1, 2].map(() => new Tour({ recall() {}, advisor, count: 1 } as Nodes, undefined));
  const cutOff = new RpcError({ code: 1, message: "", data: { reason: "cut_off", retry: "elsewhere" } });
  for (let tries = 0; tries < 3; tries++) {
    assert.ok(tours.every((tour) => tour.takeTurn()));
    await Promise.all(tours.map((tour) => tour.recover(cutOff)));
  }
  const now = performance.now();
  t.mock.method(performance, "now", () => now);
  advisor.suspect(0, now, "refusing");
  assert.equal(tours.filter((tour) => tour.takeTurn()).length, 1);
  advisor.accepted(0, 1, now);
  assert.ok(tours.every((tour) => tour.takeTurn()));
});

test("a purchase that never finds room ends as expired", async (t) => {
  const last = lastSlot(purchaseId(purchase(0)));
  const client = await connect(
    t,
    ...twice({
      kestrel_status: () => ({ lane: 0, slot: last + 1, as_of }),
      kestrel_payment: ({ id }) => ({ id, state: "expired", as_of }),
      kestrel_block: () => finalBlock(last),
    }),
  );
  t.mock.method(Backlog.prototype, "room", () => "backed up");
  await assert.rejects(client.pay(payer, purchase(0), { signal: AbortSignal.timeout(10_000) }), ExpiredError);
});

test("a crowd that a full chain turns away stays in its lane", async (t) => {
  t.mock.method(performance, "now", () => 1000);
  for (const chain_full of [false, true]) {
    const nodes = { recall() {}, advisor: new Advisor(4, 0), count: 4 } as Nodes;
    const tours = Array.from({ length: 100 }, () => new Tour(nodes, undefined));
    const refusal = new RpcError({ code: 1, message: "", data: { reason: "overloaded", retry: "later", chain_full } });
    await Promise.all(tours.map((tour) => tour.recover(refusal)));
    assert.equal(tours.filter((tour) => tour.node !== 0).length, chain_full ? 32 : 100);
  }
});

test("a run of hedges leaves a limit that a timer can take", () => {
  const advisor = new Advisor(2, 0);
  for (let now = 0; now < 1000; now++) advisor.observe("acceptance", advisor.usualLimit("acceptance"), now * 1000);
  assert.ok(advisor.usualLimit("acceptance") <= 300_000);
});
