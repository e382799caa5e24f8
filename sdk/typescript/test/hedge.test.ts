import assert from "node:assert/strict";
import { describe, test, type TestContext } from "node:test";
import { Advisor } from "../src/advisor.js";
import { Client, purchaseId } from "../src/index.js";
import { Lookout } from "../src/lookout.js";
import { type Script, accepted, as_of, connectWithoutHedging, refusal, serve, settled } from "./scripted.js";
import { payer, purchase } from "./vectors.js";

/** Its patience outlasts the test, so only a hedge or a look at other nodes gets it past a silence. */
async function connectPatiently(t: TestContext, ...scripts: Script[]): Promise<Client> {
  const urls = await Promise.all(scripts.map((script) => serve(t, 0, script)));
  const client = await Client.connect({ urls, patienceMs: 600_000 });
  t.after(() => client.close());
  return client;
}

const soon = () => ({ signal: AbortSignal.timeout(20_000) });
const laneOf = (payment: string) => Number(`0x${payment.slice(66, 68)}`);

describe("pay hedges through another lane", { concurrency: true }, () => {
  const pending = { id: purchaseId(purchase(0)), state: "pending", as_of };
  const slow: Record<string, Script> = {
    "does not accept": {},
    "accepts, and then is silent": { kestrel_send: () => accepted },
    "accepts, and never sees it executed": { kestrel_send: () => accepted, kestrel_payment: () => pending },
  };
  for (const [name, script] of Object.entries(slow)) {
    test(`if the first node ${name}`, async (t) => {
      const lanes: number[] = [];
      const second: Script = {
        kestrel_send: ({ payment }) => (lanes.push(laneOf(payment)), accepted),
        kestrel_payment: () => settled("final"),
      };
      await (await connectPatiently(t, script, second, second, second)).pay(payer, purchase(0), soon());
      assert.equal(lanes[0], 1); // Every node's nearest lane is 0.
    });
  }
});

// The node answers "pending" at once, again and again, so no single question ever lasts long enough for a timer to fire.
test("a payment that is still pending after its limit is hedged, however quickly the node says so", async (t) => {
  let now = performance.now();
  t.mock.method(performance, "now", () => now);
  const second = { kestrel_send: () => accepted, kestrel_payment: () => settled("final") };
  let questions = 0;
  const first: Script = {
    kestrel_send: () => accepted,
    kestrel_payment: ({ id }) => (questions++, (now += 5000), { id, state: "pending", as_of }),
  };
  await (await connectPatiently(t, first, second, second, second)).pay(payer, purchase(0), soon());
  assert.ok(questions <= 1, `it asked the first node ${questions} times`);
});

test("a refused hedge does not keep pay from the first send's receipt", async (t) => {
  const busy = { kestrel_send: refusal("overloaded", "later", 10_000), kestrel_payment: () => settled("final") };
  await (await connectPatiently(t, {}, busy, busy, busy)).pay(payer, purchase(0), soon());
});

test("pauses after refusals double", async (t) => {
  const sends: number[] = [];
  const client = await connectPatiently(t, {
    kestrel_send: (...call) => (sends.push(Date.now()) > 3 ? accepted : refusal("overloaded", "later", 100)(...call)),
    kestrel_payment: () => settled("final"),
  });
  await client.pay(payer, purchase(0), soon());
  assert.ok(sends[3]! - sends[0]! >= 695);
});

test("follow moves to a node that is ahead of its silent one", async (t) => {
  const node = (seq: number, head: number): Script => ({
    kestrel_status: () => ({ lane: 0, slot: 1, as_of: { ...as_of, seq: head } }),
    kestrel_subscribe: (_, { notify }) => {
      notify({ type: "partial", position: { seq }, cursor: `${seq}` });
      return { cursor: "0" };
    },
  });
  const events = (await connectPatiently(t, node(1, 1), node(9, 2), node(2, 3))).follow({}, soon());
  assert.deepEqual([(await events.next()).value?.cursor, (await events.next()).value?.cursor], ["1", "2"]);
});

test("the budget holds a second's receipts, grows by a tenth of each, and is closed by a refusal", () => {
  const advisor = new Advisor(2, 0);
  const spendAll = (now: number) => Array.from({ length: 1000 }).filter(() => advisor.spend("receipt", now)).length;
  for (let now = 0; now < 60_000; now += 10) advisor.served(0, 100, now);
  assert.ok(Math.abs(spendAll(60_000) - 100) <= 1);
  for (let i = 0; i < 200; i++) advisor.earn();
  advisor.refused(60_000);
  assert.equal(spendAll(60_000), 0);
  for (let now = 60_000; now < 61_000; now += 10) advisor.served(0, 100, now);
  assert.ok(Math.abs(spendAll(61_000) - 20) <= 1);
});

test("the limit follows the measured waits", () => {
  for (const usual of [50, 600]) {
    const advisor = new Advisor(2, 0);
    for (let i = 0; i < 6000; i++) advisor.served(0, usual + (i % 100), 10 * i);
    const limit = advisor.usualLimit("receipt");
    assert.ok(limit > usual + 100 && limit < usual + 200, `${limit} for waits from ${usual}`);
  }
});

test("when every node is suspected, those that still accept payments come first", () => {
  const advisor = new Advisor(4, 0);
  advisor.suspect(0, 0, "silent");
  advisor.suspect(1, 1, "refusing");
  advisor.suspect(2, 2, "refusing");
  advisor.suspect(3, 3, "slow");
  assert.deepEqual([advisor.best(), advisor.best(3), advisor.nextOpen(0, 4)], [3, 1, 3]);
  advisor.accepted(2, 1, 4);
  assert.deepEqual([advisor.best(3), advisor.isShut(2, 4), advisor.isShut(1, 4)], [2, false, true]);
});

test("a failed node gets ever fewer payments, until it serves one", () => {
  const advisor = new Advisor(2, 0);
  advisor.suspect(0, 0);
  const probes = Array.from({ length: 100 }, (_, i) => 100 * i).filter((now) => advisor.bestOrProbe(now) === 0);
  assert.deepEqual(probes, [1000, 3000, 7000]);
  advisor.served(0, 100, 10_000);
  assert.equal(advisor.best(), 0);
});

test("a subscriber that has moved returns to its nearest node once that is level", () => {
  const lookout = new Lookout(3);
  lookout.opened(1, 0, 0);
  lookout.heard({ type: "partial", position: { ...as_of, seq: 50 }, cursor: "" }, 4990);
  assert.deepEqual(lookout.look(5000), [0]);
  assert.deepEqual(
    [49, 50].map((seq) => lookout.prefers(0, { ...as_of, seq }, 5010)),
    [false, true],
  );
});

test("hedges try nodes side by side until one accepts", () => {
  const advisor = new Advisor(8, 0);
  const targets = [0, 0, 0].map((from) => advisor.hedgeTarget(from, 1000));
  advisor.accepted(2, 1, 1000);
  assert.deepEqual([...targets, advisor.hedgeTarget(0, 1000)], [1, 2, 3, 2]);
});

// In a short halt every node is stale, while every lane still accepts.
test("a halt does not multiply an accepted payment", async (t) => {
  let now = performance.now();
  t.mock.method(performance, "now", () => now);
  const sends: number[] = [];
  const halted: Script = {
    kestrel_send: () => (sends.push(now), accepted),
    kestrel_payment: ({ id, while_stale, timeout_ms }) => {
      if (sends.length === 2) return settled("final");
      if (while_stale) now += timeout_ms;
      return { id, state: "unknown", as_of: { ...as_of, stale: true } };
    },
  };
  await (await connectWithoutHedging(t, halted, halted, halted, halted)).pay(payer, purchase(0), soon());
  const gap = sends[1]! - sends[0]!;
  assert.ok(Math.abs(gap - 700) <= 1, `it was sent again after ${gap} ms, and not twice the limit for a receipt`);
});

test("one refusal as overloaded costs no pause", async (t) => {
  const full = { kestrel_send: refusal("overloaded", "later", 10_000) };
  const well = { kestrel_send: () => accepted, kestrel_payment: () => settled("final") };
  await (await connectWithoutHedging(t, full, well)).pay(payer, purchase(0), { signal: AbortSignal.timeout(9000) });
});

test("a refused question does not make pay send again", async (t) => {
  let [sends, questions] = [0, 0];
  const busy: Script = {
    kestrel_send: () => (sends++, accepted),
    kestrel_payment: (...call) => (questions++ < 3 ? refusal("rate_limited", "later", 1)(...call) : settled("final")),
  };
  await (await connectWithoutHedging(t, busy, busy)).pay(payer, purchase(0), soon());
  assert.equal(sends, 1);
});

test("after a long halt the nearest node gets a payment within a second", () => {
  const advisor = new Advisor(2, 0);
  for (let now = 0; now < 40_000; now += 250) {
    advisor.bestOrProbe(now);
    for (const node of [1, 0]) advisor.suspect(node, now + 1 - node, "refusing");
    advisor.halted = true;
  }
  advisor.accepted(1, 10, 40_000);
  advisor.served(1, 100, 40_100);
  assert.equal(advisor.bestOrProbe(41_000), 0);
});
