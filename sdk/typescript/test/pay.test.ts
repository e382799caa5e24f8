import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { inspect } from "node:util";
import * as sdk from "../src/index.js";
import {
  type Script,
  accepted,
  as_of,
  connect,
  connectWithoutHedging,
  finalBlock,
  inTurn,
  play,
  refusal,
  serve,
  settled,
  testBothModes,
  twice,
} from "./scripted.js";
import { order, network, payer, purchase, vectors } from "./vectors.js";
import { Virtual } from "./virtual.js";

const id = sdk.purchaseId(purchase(0));
const lastSlot = 2 * purchase(0).expiry - 1;
const says = (state: string) => ({ id, state, as_of });
const revoked = { ...says("pending"), revoked: true };

/** An honest node, which notes the lane of each send and fails unless that is of the vectors' first purchase. */
function honest(lanes: number[], ...answers: unknown[]): Script {
  return {
    kestrel_send: ({ payment }) => {
      const [lane, nonce] = [Number(`0x${payment.slice(66, 68)}`), BigInt(`0x${payment.slice(134, 150)}`)];
      lanes.push(payment === sdk.signPayment(purchase(0), payer, lane, nonce) ? lane : NaN);
      return accepted;
    },
    kestrel_payment: inTurn(...answers),
  };
}

/** Repeats a provisional receipt until the test has noted a step, so that a hedge cannot use up the script's answers. */
function provisionalUntilShown(steps: string[], script: Script): Script {
  return {
    ...script,
    kestrel_payment: (...call) => (steps.length === 0 ? settled("provisional") : script.kestrel_payment!(...call)),
  };
}

function undecided(error: unknown): boolean {
  return error instanceof sdk.UndecidedError && !sdk.safeToPayAfresh(error);
}

describe("pay sends the same purchase through another lane", { concurrency: true }, () => {
  const lie = (change: object) => ({ kestrel_payment: () => ({ ...settled("final"), ...change }) });
  const failures: Record<string, Script> = {
    "is cut off": { kestrel_send: refusal("cut_off", "elsewhere") },
    "stays overloaded": { kestrel_send: refusal("overloaded", "later", 1) },
    "has a wrong clock": { kestrel_send: refusal("expired", "never") },
    "keeps silent": { kestrel_send: () => undefined },
    "hangs up": { kestrel_payment: (_, node) => void node.hangUp() },
    "drops it": { kestrel_payment: () => says("dropped") },
    "is stale": { kestrel_payment: () => ({ id, state: "unknown", as_of: { ...as_of, stale: true } }) },
    "talks nonsense": { kestrel_payment: () => null },
    "gives no proof": lie({ proof: undefined }),
    "claims a higher level": lie({ proof: vectors.receipt_proofs.provisional }),
    "shows another purchase": lie({ ...settled("final", 1), id }),
    "answers about another id": { kestrel_payment: () => ({ ...says("pending"), id: sdk.purchaseId(purchase(1)) }) },
    "misplaces the receipt": lie({ receipt: { ...settled("final").receipt, seq: 2 } }),
    "calls it expired too soon": {
      kestrel_payment: () => says("expired"),
      kestrel_block: () => finalBlock(lastSlot - 1),
    },
  };
  for (const [name, script] of Object.entries(failures)) {
    testBothModes(`if the first node ${name}`, async (t, { connect, hedging }) => {
      const lanes: number[] = [];
      const client = await connect(t, { kestrel_send: () => accepted, ...script }, honest(lanes, settled("final")));
      const receipt = await client.pay(payer, purchase(0));
      assert.deepEqual([receipt.id, receipt.level, receipt.seq], [id, "final", 1]);
      assert.ok(lanes[0]! > 0 && !lanes.includes(NaN));
      if (!hedging) assert.equal(lanes.length, 1);
    });
  }
});

testBothModes("pay leaves a silent connection to its only node", async (t, { connect }) => {
  let first: unknown;
  const client = await connect(t, {
    ...honest([], settled("final")),
    kestrel_send: (_, connection) => (connection === (first ??= connection) ? undefined : accepted),
  });
  assert.equal((await client.pay(payer, purchase(0))).level, "final");
});

testBothModes("a silent host is left even if every caller gives up first", async (t, { connect, hedging }) => {
  let connections = 0;
  const silentAfterConnecting = { kestrel_network: () => (connections++ ? undefined : vectors.genesis) };
  const client = await connect(t, silentAfterConnecting, honest([], settled("final")));
  const pay = () => client.pay(payer, purchase(0), { signal: AbortSignal.timeout(300) }).catch(() => undefined);
  for (let tries = 0; !(await pay()); tries++) {
    // A client that hedges gives the host another chance at doubling intervals, which takes up to four of the tries.
    assert.ok(tries < (hedging ? 9 : 5), "it keeps to the silent host");
    await new Promise((resolve) => setTimeout(resolve, 2000)); // Its patience ends while nobody waits.
  }
});

testBothModes("one node is enough to leave a bad lane", async (t, { connect, hedging }) => {
  const lanes: number[] = [];
  const client = await connect(t, honest(lanes, says("dropped"), settled("locked")));
  await client.pay(payer, purchase(0), { level: "locked" });
  assert.deepEqual(hedging ? lanes.slice(0, 2) : lanes, [0, 1]);
});

test("pay obeys the retry hint", async (t) => {
  const sends: number[] = [];
  const client = await connectWithoutHedging(t, {
    kestrel_send: (...call) => (sends.push(Date.now()) > 1 ? accepted : refusal("overloaded", "later", 400)(...call)),
    kestrel_payment: () => settled("final"),
  });
  await client.pay(payer, purchase(0));
  assert.ok(sends[1]! - sends[0]! >= 399);
});

testBothModes("track sends again after a revocation", async (t, { connect, hedging }) => {
  const lanes: number[] = [];
  const levels: string[] = [];
  const answers = [revoked, says("dropped"), settled("locked"), settled("final")];
  const client = await connect(t, provisionalUntilShown(levels, honest(lanes, ...answers)));
  let hedges = 0;
  for await (const { level } of client.track(payer, purchase(0))) {
    if (hedging && level === "provisional") hedges = lanes.length - 1;
    levels.push(level);
  }
  assert.deepEqual(levels, ["provisional", "revoked", "locked", "final"]);
  assert.deepEqual(lanes.slice(hedges), [hedges % network.size, (hedges + 1) % network.size]);
});

describe("after a provisional receipt, track", { concurrency: true }, () => {
  const [provisional, final] = [settled("provisional"), settled("final")];
  const stale = { ...says("unknown"), as_of: { ...as_of, stale: true } };
  const stories: Record<string, [answers: unknown[], steps: string]> = {
    "reports a revocation that comes with the next receipt": [
      [{ ...provisional, revoked: true }, provisional, revoked, final],
      "revoked provisional revoked final",
    ],
    "reports a revocation from a stale node": [[stale, { ...stale, revoked: true }, final], "revoked final"],
    "reports a revocation before an expiry": [[says("expired")], "revoked ExpiredError"],
    "does not take a node that is behind for a revocation": [[says("pending"), stale, final], "final"],
    "believes no revocation after a lock": [[settled("locked"), revoked, final], "locked final"],
  };
  for (const [name, [answers, expected]] of Object.entries(stories)) {
    testBothModes(name, async (t, { connect }) => {
      const script = { ...honest([], ...answers), kestrel_block: () => finalBlock(lastSlot) };
      const steps: string[] = [];
      const client = await connect(
        t,
        provisionalUntilShown(steps, script),
        ...(expected.endsWith("ExpiredError") ? [script] : []),
      );
      try {
        for await (const { level } of client.track(payer, purchase(0))) steps.push(level);
      } catch (error) {
        steps.push((error as Error).name);
      }
      assert.equal(steps.join(" "), `provisional ${expected}`);
    });
  }
});

testBothModes(
  "track asks with the receipt's cursor, and waits at its only node though that is stale",
  async (t, { connect }) => {
    const client = await connect(t, {
      kestrel_send: () => accepted,
      kestrel_payment: ({ cursor, while_stale }) =>
        cursor === "c1"
          ? { ...says("unknown"), as_of: { ...as_of, stale: true }, revoked: while_stale }
          : { ...settled("provisional"), cursor: "c1" },
    });
    const steps = client.track(payer, purchase(0), { signal: AbortSignal.timeout(20_000) });
    const shown = (await steps.next()).value;
    assert.deepEqual((await steps.next()).value, { level: "revoked", id, revoked: shown });
  },
);

test("a wallet that is too busy to read does not take its node for silent", async (t) => {
  const lanes: number[] = [];
  const node = honest(lanes, settled("final"));
  const client = await connectWithoutHedging(t, {
    ...node,
    kestrel_send: (...call) => {
      // The answer is written first. It then lies unread for longer than the client's patience.
      if (lanes.length === 0) queueMicrotask(() => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 2000));
      return node.kestrel_send!(...call);
    },
  });
  await client.pay(payer, purchase(0));
  assert.deepEqual(lanes, [0]);
});

testBothModes("only a final decline makes it safe to pay afresh", async (t, { connect }) => {
  let level: sdk.Level = "provisional";
  const client = await connect(t, { kestrel_send: () => accepted, kestrel_payment: () => settled(level, 1) });
  const pay = (signal?: AbortSignal) => client.pay(payer, purchase(1), { level: "provisional", signal });
  await assert.rejects(pay(AbortSignal.timeout(500)), undecided);
  level = "final";
  await assert.rejects(pay(), (error) => error instanceof sdk.DeclinedError && sdk.safeToPayAfresh(error));
});

describe("a node that calls a purchase expired", { concurrency: true }, () => {
  const expired = (slot: number): Script => ({
    kestrel_payment: () => says("expired"),
    kestrel_block: () => finalBlock(slot),
  });
  test("is believed if another agrees", async (t) => {
    const client = await connect(t, ...twice(expired(lastSlot)));
    await assert.rejects(client.wait(id), (error) => error instanceof sdk.ExpiredError && sdk.safeToPayAfresh(error));
  });
  test("ends the wait, and is not believed, if no other can tell", async (t) => {
    for (const others of [[], [{ kestrel_payment: refusal("pruned", "elsewhere") }]]) {
      const error = await (await connect(t, expired(lastSlot), ...others)).wait(id).catch((failure) => failure);
      assert.ok(error instanceof sdk.UndecidedError && error.cause instanceof sdk.UnprovenError);
    }
  });
  test("is not believed if another has the receipt", async (t) => {
    const client = await connect(t, expired(lastSlot), honest([], settled("final")));
    assert.equal((await client.wait(id)).outcome, "paid");
  });
  test("is not believed while there is time", async (t) => {
    const client = await connect(t, expired(lastSlot - 1));
    await assert.rejects(client.wait(id, { signal: AbortSignal.timeout(2000) }), undecided);
  });
  test("is not believed after a lock", async (t) => {
    const client = await connect(t, { ...expired(lastSlot), ...honest([], settled("locked"), says("expired")) });
    await assert.rejects(client.wait(id, { signal: AbortSignal.timeout(2000) }), undecided);
  });
});

testBothModes("pruned history is not a no, and nor is closing the client", async (t, { connect }) => {
  const pruned = await connect(t, { kestrel_payment: refusal("pruned", "elsewhere") });
  await assert.rejects(pruned.wait(id), undecided);
  const closed: sdk.Client = await connect(t, { kestrel_send: () => closed.close() });
  await assert.rejects(closed.pay(payer, purchase(0)), undecided);
});

testBothModes("another chain, another key or a wrong amount sends nothing", async (t, { connect }) => {
  const lanes: number[] = [];
  const client = await connect(t, honest(lanes));
  const otherChain = vectors.state.root;
  await assert.rejects(client.pay(payer, { ...purchase(0), chain_id: otherChain }), sdk.WrongChainError);
  await assert.rejects(client.pay(sdk.Key.generate(), purchase(0)), sdk.MalformedError);
  await assert.rejects(sdk.Client.connect({ urls: [await serve(t, 0, {})], chainId: otherChain }), sdk.WrongChainError);
  for (const amount of [0n, -1n, 2n ** 64n, "1.50", 1.5]) {
    assert.throws(() => client.prepare({ ...order, amount: amount as bigint }), sdk.MalformedError);
  }
  assert.throws(() => client.prepare({ ...order, lifetimeMs: "20000" as any }), /lifetime must be/);
  assert.deepEqual(lanes, []);
});

test("a balance comes from a current node with a true proof", async (t) => {
  const proof = vectors.balance_proof;
  const truth = { balance: "7500000", proof, as_of: { ...as_of, hash: proof.state.closing } };
  const nodes = [{ balance: "7500001" }, { proof: undefined }, { as_of: { ...truth.as_of, stale: true } }, {}];
  const client = await connect(t, ...nodes.map((change) => ({ kestrel_balance: () => ({ ...truth, ...change }) })));
  assert.deepEqual(await client.provenBalance(payer.address), { ...truth, account: payer.address, level: "final" });
});

const soon = () => ({ signal: AbortSignal.timeout(20_000) });

test("a purchase that is always refused ends as expired", async (t) => {
  const denial = () => {
    throw { code: 1301, message: "scripted", data: { reason: "key_unknown", retry: "never", refused: true } };
  };
  for (const kestrel_send of [refusal("overflow", "never"), refusal("cut_off", "elsewhere"), denial]) {
    const client = await connect(
      t,
      ...twice({
        kestrel_status: () => ({ lane: 0, slot: lastSlot + 2, as_of }),
        kestrel_send,
        kestrel_payment: () => says("expired"),
        kestrel_block: () => finalBlock(lastSlot),
      }),
    );
    await assert.rejects(client.pay(payer, purchase(0), soon()), sdk.ExpiredError);
  }
});

test("after a refusal the client takes the lane and the epoch that its node has now", async (t) => {
  const lanes: number[] = [];
  let [status, askedForEpochs] = [{ lane: 0, epoch: 0, slot: 1, as_of }, false];
  const node = honest(lanes, settled("final"));
  const client = await connectWithoutHedging(t, {
    ...node,
    kestrel_status: () => status,
    kestrel_epochs: () => ((askedForEpochs = true), { proofs: [] }),
    kestrel_send: (...call) => {
      const answer = node.kestrel_send!(...call);
      return lanes.at(-1) === 2 && askedForEpochs ? answer : refusal("cut_off", "elsewhere")(...call);
    },
  });
  status = { ...status, lane: 2, epoch: 1 };
  await client.pay(payer, purchase(0), soon());
  lanes.length = 0;
  await client.pay(payer, purchase(0), soon());
  assert.deepEqual(lanes, [2]);
});

test("track sends nothing while a receipt is on show", async (t) => {
  const lanes: number[] = [];
  const answers = [settled("provisional"), null, says("pending"), says("pending"), settled("final")];
  const client = await connectWithoutHedging(t, honest(lanes, ...answers));
  for await (const _ of client.track(payer, purchase(0), soon()));
  assert.deepEqual(lanes, [0]);
});

test("no error shows the token in a URL", async () => {
  const hosts = [
    "127.0.0.1:1",
    "127.0.0.1:port",
    "127.0.0.256:1",
    "<host>:1",
    "127.0.0.1:1,http://x:SECRET@127.0.0.1:2",
  ];
  for (const url of ["x:SECRET@127.0.0.1:1", ...hosts.map((host) => `http://x:SECRET@${host}`)]) {
    for (const failing of [() => sdk.Client.connect({ urls: [url] }), () => new sdk.Index({ url }).status()]) {
      await assert.rejects(failing, (error) => !inspect(error, { depth: 9 }).includes("SECRET"));
    }
  }
});

test("an expiry takes a second node", async (t) => {
  const expired = () => says("expired");
  const script = { kestrel_payment: expired, kestrel_request: expired, kestrel_block: () => finalBlock(lastSlot) };
  const hangUp: Script[string] = (_, node) => void node.hangUp();
  const [first, second] = [await serve(t, 0, script), await serve(t, 1, script)];
  const dead = await serve(t, 1, { kestrel_payment: hangUp, kestrel_request: hangUp });
  const { payer: _, ...request } = purchase(0);
  for (const urls of [
    [first, dead],
    [first, first, dead],
    [first, dead, second],
  ]) {
    const client = await sdk.Client.connect({ urls });
    t.after(() => client.close());
    const believed = urls.includes(second);
    const options = () => (believed ? {} : { signal: AbortSignal.timeout(500) });
    await assert.rejects(client.wait(id, options()), (no) => sdk.safeToPayAfresh(no) === believed);
    await assert.rejects(
      client.waitForRequest(request, options()),
      (no) => no instanceof sdk.RequestExpiredError === believed,
    );
  }
});

test("a node that lags without being stale denies nothing for good", async (t) => {
  let [first, taken] = [0, false];
  const client = await connectWithoutHedging(t, {
    kestrel_send: () => {
      first ||= performance.now();
      // That is a current validator's lag, and its current read node's.
      if ((taken = performance.now() - first >= 450 + 420)) return accepted;
      throw { code: 1301, message: "scripted", data: { reason: "key_unknown", retry: "never", refused: true } };
    },
    kestrel_payment: () => (taken ? settled("final") : says("pending")),
  });
  await client.pay(payer, purchase(0));
});

describe("no mix of answers hides an expiry", () => {
  const deny = () => {
    throw { code: 1301, message: "scripted", data: { reason: "key_unknown", retry: "never", refused: true } };
  };
  const pruned = { kestrel_send: refusal("pruned", "elsewhere"), kestrel_payment: refusal("pruned", "elsewhere") };
  const timeless = { kestrel_status: () => ({ lane: 0, slot: 0, as_of }) };
  const stillPending = () => new Promise((resolve) => setTimeout(() => resolve(says("pending")), 100));
  const mixes: Record<string, Script[]> = {
    denied: twice({}),
    "denied and pruned": [...twice({}), pruned],
    "denied and dead": [{ kestrel_send: () => undefined, kestrel_payment: () => undefined }, ...twice({})],
    "hung up on": twice({ kestrel_send: (_, node) => void node.hangUp() }),
    "denied, without a time": twice(timeless),
    "cut off, without a time": twice({ ...timeless, kestrel_send: refusal("cut_off", "elsewhere") }),
    "a mix, without a time": [...twice(timeless), { ...timeless, ...pruned }],
    forbidden: [{ kestrel_payment: refusal("forbidden", "never") }, ...twice({})],
    "pending for ever": [{ kestrel_send: refusal("expired", "never"), kestrel_payment: stillPending }, ...twice({})],
  };
  for (const [name, scripts] of Object.entries(mixes)) {
    for (const slots of [1, 20]) {
      test(`${name}, ${slots} slots after it`, async (t) => {
        const [clock, stop] = [new Virtual(t), new AbortController()];
        const slot = () => lastSlot + slots + Math.floor(clock.now / 500);
        const usual: Script = {
          kestrel_status: () => ({ lane: 0, slot: slot(), as_of }),
          kestrel_block: () => finalBlock(slot()),
          kestrel_send: deny,
          kestrel_payment: () => says("expired"),
        };
        const urls = scripts.map((script, lane) => clock.listen(play(lane, { ...usual, ...script })));
        const client = await clock.until(sdk.Client.connect({ urls }));
        clock.after(10_000, () => stop.abort());
        const error = await clock.until(client.pay(payer, purchase(0), { signal: stop.signal }).catch((no) => no));
        client.close();
        assert.ok(error instanceof sdk.ExpiredError && sdk.safeToPayAfresh(error), `${error}`);
      });
    }
  }
});

test("a broken record of a hold is one node's failure", async (t) => {
  const broken = { kestrel_records: ({ keys }: any) => ({ records: [{ key: keys[0], value: null }], as_of }) };
  const client = await connect(t, broken, { kestrel_records: () => ({ records: [], as_of }) });
  assert.equal(await client.hold(id), undefined);
});
