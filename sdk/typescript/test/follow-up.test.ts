// A step of several calls must get through at a rate that its first call overdraws.

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { DecodedAct } from "../src/act.js";
import type { Hex } from "../src/api.js";
import { bytes32 } from "../src/bytes.js";
import { waitOutRate } from "../src/follow-up.js";
import { ActExpiredError, Client, ExpiredError, RpcError } from "../src/index.js";
import { Nodes } from "../src/nodes.js";
import { climb } from "../src/merkle.js";
import { Tour } from "../src/tour.js";
import { as_of, finalBlock, refusal, settled, setClockAhead } from "./scripted.js";
import { payer, purchase, vectors } from "./vectors.js";
import { Virtual } from "./virtual.js";

const limited = (retry_after_ms: number) => ({
  code: 3001,
  message: "scripted",
  data: { reason: "rate_limited", retry: "later" as const, retry_after_ms },
});

type Script = Record<string, (params: any) => unknown>;

/** Works at two nodes where each costly call overdraws the rate by a second. */
async function atAModestRate<T>(
  t: TestContext,
  script: Script,
  work: (client: Client, signal: AbortSignal) => Promise<T>,
) {
  const clock = new Virtual(t);
  setClockAhead(t);
  const methods: typeof script = {
    kestrel_network: () => vectors.genesis,
    kestrel_status: () => ({ lane: 0, slot: 2 * purchase(0).expiry + 100, as_of }),
    kestrel_send: refusal("expired", "never") as () => unknown,
    ...script,
  };
  const listen = (spentUntil = 0) =>
    clock.listen((socket) =>
      socket.on("message", (text) => {
        const { id, method, params } = JSON.parse(`${text}`);
        try {
          if (clock.now < spentUntil) throw limited(Math.floor(spentUntil - clock.now));
          if (method !== "kestrel_send" && method !== "kestrel_status") spentUntil = clock.now + 1000;
          socket.send(JSON.stringify({ id, result: methods[method]!(params) }));
        } catch (error) {
          socket.send(JSON.stringify({ id, error }));
        }
      }),
    );
  const client = await clock.until(Client.connect({ urls: [listen(), listen()] }));
  const timeout = new AbortController();
  clock.after(60_000, () => timeout.abort());
  try {
    return await clock.until(work(client, timeout.signal));
  } finally {
    client.close();
  }
}

function payAtAModestRate(t: TestContext, script: Script, prepare = (_: Client) => {}) {
  return atAModestRate(t, script, (client, signal) => (prepare(client), client.pay(payer, purchase(0), { signal })));
}

test("a modest rate is enough to learn an act's fate", async (t) => {
  const { act } = vectors.acts[1].receipt;
  const script = {
    kestrel_send: refusal("act_too_late", "never") as () => unknown,
    kestrel_block: () => finalBlock(2 * new DecodedAct(act).deadline),
    kestrel_governance: () => ({ governance: { versions: [] }, as_of: { ...as_of, seq: 1000 } }),
  };
  const submitting = atAModestRate(t, script, (client, signal) => client.submit(act, { signal }));
  await assert.rejects(submitting, ActExpiredError);
});

test("a modest rate is enough to learn that a purchase has expired", async (t) => {
  const paying = payAtAModestRate(t, {
    kestrel_payment: ({ id }) => ({ id, state: "expired", as_of }),
    kestrel_block: () => finalBlock(2 * purchase(0).expiry),
  });
  await assert.rejects(paying, ExpiredError);
});

test("a modest rate is enough to prove a payment from before a forced restart", async (t) => {
  const { hash, seq, slot } = settled("final").proof.headers[0];
  const kept = { hash, path: Array<Hex>(9).fill(`0x${"cd".repeat(32)}`) };
  const script = { kestrel_payment: () => settled("final"), kestrel_epochs: () => ({ proofs: [], kept }) };
  const receipt = await payAtAModestRate(t, script, ({ network }) => {
    const { committee } = network;
    const restart = {
      epoch: 8,
      restart: true,
      forced: true,
      base: { ...committee.base, seq: 512 },
      baseSlot: slot + 100,
    };
    const baseAncestors = climb(bytes32(hash), seq, 512, kept.path);
    network.committees = [committee, { ...committee, ...restart, baseAncestors }];
  });
  assert.equal(receipt.outcome, "paid");
});

test("a node that limits the rate for ever is left", async (t) => {
  const clock = new Virtual(t);
  for (const hint of [-1, 0, 1000, 2 ** 62]) {
    const began = clock.now;
    let calls = 0;
    const asking = waitOutRate(() => (calls++, Promise.reject(new RpcError(limited(hint)))));
    await assert.rejects(clock.until(asking), RpcError);
    assert.ok(clock.now - began <= 3000 && calls <= 8, `${calls} calls took ${clock.now - began} ms`);
  }
});

/** Starts a node that refuses each of these methods so many times, with a hint of 900 ms, and notes what it is asked. */
function refusing(clock: Virtual, times: Record<string, number>, asked: string[] = [], script: Script = {}): string {
  const methods: Script = {
    kestrel_network: () => vectors.genesis,
    kestrel_status: () => ({ lane: 0, slot: 100, as_of }),
    kestrel_subscribe: () => ({ cursor: "c", as_of }),
    ...script,
  };
  return clock.listen((socket) =>
    socket.on("message", (text) => {
      const { id, method, params } = JSON.parse(`${text}`);
      asked.push(method);
      const answer = times[method]!-- > 0 ? { error: limited(900) } : { result: methods[method]!(params) };
      socket.send(JSON.stringify({ id, ...answer }));
    }),
  );
}

test("connecting waits at a node that limits the rate only if no other answers", async (t) => {
  const clock = new Virtual(t);
  for (const up of [true, false]) {
    const urls = [refusing(clock, { kestrel_status: 3 }), refusing(clock, { kestrel_network: up ? 0 : 1 })];
    const began = clock.now;
    (await clock.until(Client.connect({ urls }))).close();
    assert.equal(clock.now - began < 900, up);
  }
});

test("a subscription says that it is stale while it waits out a rate", async (t) => {
  const clock = new Virtual(t);
  const times = { kestrel_status: 0, kestrel_subscribe: 3 };
  const client = await clock.until(Client.connect({ urls: [refusing(clock, times)] }));
  times.kestrel_status = 3;
  const began = clock.now;
  const first = async () => {
    for await (const event of client.follow({})) return event;
  };
  assert.equal((await clock.until(first()))?.stale, true);
  client.close();
  assert.ok(clock.now - began < 4000, `it took ${clock.now - began} ms`);
});

test("a call that was answered is not repeated because a later one is refused", async (t) => {
  const clock = new Virtual(t);
  const asked: string[] = [];
  const script = { kestrel_subscribe: () => ({ cursor: "c", epoch: 1 }) };
  const nodes = new Nodes([refusing(clock, {}, asked, script)], 1500, undefined);
  const link = await clock.until(nodes.first());
  const tour = new Tour(nodes, undefined);
  t.mock.method(nodes, "reachEpochOf", () => Promise.reject(new RpcError(limited(100))));
  await assert.rejects(clock.until(tour.followUp(link, "kestrel_subscribe", {})), RpcError);
  nodes.close();
  assert.equal(asked.filter((method) => method === "kestrel_subscribe").length, 1);
});
