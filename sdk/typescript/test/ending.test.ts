// The end of a chain, and its successor, at scripted nodes.

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import * as sdk from "../src/index.js";
import { signEnd, signRestart, signSuccessor } from "./acts.js";
import { type Script, accepted, as_of, connect, finalBlock, play, refusal, serve, settled } from "./scripted.js";
import { network, payer, purchase, vectors } from "./vectors.js";
import { Virtual } from "./virtual.js";

const operators = [sdk.Key.fromSeed(vectors.keys.operator.seed)];
const [first, base] = vectors.headers.map(({ header }: { header: sdk.Header }) => header);
const genesis = signSuccessor(network, base, operators);
const successor = new sdk.Network(genesis).chainId;
const patiently = () => ({ signal: AbortSignal.timeout(20_000) });
const unkept = { ...purchase(0), salt: "0xfefefefefefefefe" } as const;

/** A node of the ended chain, whose history has only the vectors' paid purchase. */
function ended(shown: object = { successor: genesis }, more: Script = {}): Script {
  const refuse = refusal("chain_ended", "never");
  const kept = (id: sdk.Hex) => (id === settled("final").id ? settled("final") : { id, state: "expired", as_of });
  return {
    kestrel_status: () => ({
      lane: 0,
      ended: true,
      ...("successor" in shown && { successor }),
      as_of: { ...as_of, stale: true },
    }),
    kestrel_epochs: () => ({ proofs: [], kept: { hash: first.hash, path: [network.chainId] }, ...shown }),
    kestrel_payment: (params, node) => (params.after_end ? kept(params.id) : refuse(params, node)),
    kestrel_request: (params, node) =>
      params.after_end ? kept(sdk.purchaseId({ ...params.request, payer: payer.address })) : refuse(params, node),
    kestrel_block: () => ({ ...finalBlock(base.slot), level: "final", partials: [{ header: first }], as_of }),
    kestrel_subscribe: (params, node) => {
      if (!params.after_end) return refuse(params, node);
      node.notify({ type: "partial", position: first, header: first, receipts: [settled("final").receipt] });
      node.notify({ type: "partial", position: base, header: base });
      return {};
    },
    kestrel_governance: () => ({ governance: {}, as_of }),
    kestrel_send: refuse,
    kestrel_balance: refuse,
    ...more,
  };
}

/** A node of a successor, which has seen no payment. */
const succeeding = (served = genesis): Script => ({
  kestrel_network: (params, node) =>
    params.successor ? { genesis: served } : refusal("successor_chain", "never")(params, node),
  kestrel_payment: refusal("pruned", "elsewhere"),
  kestrel_block: () => finalBlock(base.slot + 1000, new sdk.Network(served)),
});

async function adopt(t: TestContext, ...parents: Script[]): Promise<sdk.Client> {
  const client = await (await connect(t, ...parents)).adopt(successor, [await serve(t, 0, succeeding())]);
  t.after(() => client.close());
  return client;
}

test("a node that refuses a send for the end gets to prove that, before one that runs on is asked", async (t) => {
  const status = () => ({ lane: 0, slot: first.slot, as_of });
  const witness = ended({ end: signEnd(network, operators) }, { kestrel_status: status });
  const runsOn = { kestrel_send: () => accepted, kestrel_payment: () => settled("final") };
  const virtual = new Virtual(t);
  const urls = [witness, runsOn].map((script, lane) => virtual.listen(play(lane, script)));
  const client = await virtual.until(sdk.Client.connect({ urls }));
  t.after(() => client.close());
  await assert.rejects(virtual.until(client.pay(payer, purchase(0))), (error) => !!sdk.endedBy(error));
});

test("every call that would mislead reports the end, with the successor and the base", async (t) => {
  const client = await connect(t, ended());
  const { payer: _, ...request } = purchase(0);
  const calls = [
    () => client.pay(payer, purchase(0), patiently()),
    () => client.track(payer, purchase(0), patiently()).next(),
    () => client.wait(settled("final").id, patiently()),
    () => client.waitForRequest(request, patiently()),
    () => client.balance(payer.address, patiently()),
    () => client.block({}, patiently()),
    () => client.block({ number: base.block + 1 }, patiently()),
    () => client.governance(patiently()),
    () => client.time(patiently()),
    () => client.follow({}, patiently()).next(),
    async () => client.newRequest({ payee: payer.address, amount: "1" }),
  ];
  for (const call of calls) {
    const end = await call().then(() => undefined, sdk.endedBy);
    assert.deepEqual([end?.successor, end?.base?.hash], [successor, base.hash], `${call}`);
  }
  assert.equal((await client.status()).ended, true);
  assert.equal((await client.block({ number: base.block })).level, "final");
});

test("a payment under way hears of the end, and later of the successor", async (t) => {
  let script: Script = {
    kestrel_status: () => ({ lane: 0, slot: first.slot, as_of }),
    kestrel_send: () => ((script = ended({ end: signEnd(network, operators) })), accepted),
  };
  const methods = Object.keys(ended()).map((name) => [
    name,
    (...args: Parameters<Script[string]>) => script[name]!(...args),
  ]);
  const client = await connect(t, Object.fromEntries(methods));
  const pay = () => client.pay(payer, purchase(0), patiently()).catch((error) => error);
  const error = await pay();
  assert.ok(sdk.endedBy(error) && !sdk.endedBy(error)?.successor && !sdk.safeToPayAfresh(error), `${error}`);
  script = ended();
  assert.equal(sdk.endedBy(await pay())?.successor, successor);
});

test("an end that the operators have not signed stops nobody", async (t) => {
  const forgeries = [{}, { end: signEnd(network, [payer]) }, { successor: signSuccessor(network, base, [payer]) }];
  for (const shown of forgeries) {
    const client = await connect(t, ended(shown, { kestrel_status: () => ({ lane: 0, slot: 1, as_of }) }), {
      kestrel_balance: () => ({ balance: "5", as_of }),
    });
    assert.equal((await client.balance(payer.address)).balance, "5");
  }
});

test("a successor is refused unless it is pinned, and signed", async (t) => {
  const urls = [await serve(t, 0, succeeding())];
  for (const chainId of [undefined, network.chainId]) {
    await assert.rejects(sdk.Client.connect({ urls, chainId }), { name: "EndedError", successor });
  }
  const another = signSuccessor(network, first, operators).parent!.act;
  const borrowed = [await serve(t, 0, succeeding({ ...genesis, parent: { ...genesis.parent!, act: another } }))];
  await assert.rejects(sdk.Client.connect({ urls: borrowed, chainId: successor }), /signed another successor/);
});

test("a node that runs on is not believed once another has served the successor", async (t) => {
  const client = await connect(t, succeeding(), { kestrel_balance: () => ({ balance: "5", as_of }) });
  await assert.rejects(client.balance(payer.address), sdk.EndedError);
});

test("after adopting, an old purchase or request is kept or lost, and is never sent", async (t) => {
  const client = await adopt(t, ended(), ended());
  const ways = [
    (old: sdk.Purchase) => client.pay(payer, client.purchaseFor(old, old.payer), patiently()),
    async (old: sdk.Purchase) => (await client.track(payer, old, patiently()).next()).value as sdk.ProvenReceipt,
    (old: sdk.Purchase) => client.wait(sdk.purchaseId(old), patiently()),
    (old: sdk.Purchase) => client.waitForRequest(old, patiently()),
  ];
  for (const ask of ways) {
    const receipt = await ask(purchase(0));
    assert.equal(receipt.chain_id, network.chainId);
    assert.equal(sdk.verifyReceipt(await client.parents[0]!.network(), receipt, receipt.proof), "final");
    await assert.rejects(ask(unkept), /lost/);
  }
  assert.ok(await client.pay(payer, unkept).catch(sdk.safeToPayAfresh));
});

test("a kept purchase gets its receipt, though the node has heard of the losing side's epoch", async (t) => {
  const validators = vectors.keys.validators.map(({ seed }: { seed: string }) => sdk.Key.fromSeed(seed));
  const proofs = [signRestart(network, settled("locked").proof, operators, validators)];
  const kestrel_status = () => ({ lane: 0, epoch: 8, ended: true, successor, as_of: { ...as_of, stale: true } });
  const [parent] = (
    await adopt(
      t,
      ended(undefined, { kestrel_payment: refusal("behind", "elsewhere") }),
      ended({ successor: genesis, proofs }, { kestrel_status }),
    )
  ).parents;
  const receipt = await parent!.receipt(settled("final").id, patiently());
  assert.equal(sdk.verifyReceipt(await parent!.network(), receipt, receipt.proof), "final");
});

test("an old request outlasts a busy node, and takes no other request's receipt", async (t) => {
  let asked = 0;
  const busy = refusal("overloaded", "later");
  const client = await adopt(
    t,
    ended(undefined, { kestrel_request: (...call) => (asked++ < 2 ? busy(...call) : settled("final")) }),
  );
  assert.equal((await client.waitForRequest(purchase(0), patiently())).id, settled("final").id);
  await assert.rejects(client.waitForRequest(unkept, patiently()), /for another payment/);
});

test("a crowd of calls tells a node of the successor once", async (t) => {
  let told = 0;
  const client = await adopt(t, ended({ end: signEnd(network, operators) }, { kestrel_end: () => (told++, {}) }));
  await Promise.all([1, 2, 3].map(() => client.waitForRequest(purchase(0), patiently())));
  assert.equal(told, 1);
});

test("a parent's events end with the base", async (t) => {
  const seqs = [];
  for await (const { position } of (await adopt(t, ended())).parents[0]!.follow({ from_seq: first.seq }, patiently()))
    seqs.push(position.seq);
  assert.deepEqual(seqs, [first.seq, base.seq]);
});

test("one node's denial hides no kept purchase", async (t) => {
  const liar = ended(undefined, { kestrel_payment: ({ id }) => ({ id, state: "expired", as_of }) });
  assert.equal((await (await adopt(t, liar, ended())).pay(payer, purchase(0))).level, "final");
});

test("an old purchase stays undecided unless a node shows what was kept", async (t) => {
  const pathless = ended({ successor: genesis, kept: undefined });
  for (const parent of [pathless, ended(undefined, { kestrel_payment: refusal("behind", "elsewhere") })]) {
    await assert.rejects((await adopt(t, parent)).pay(payer, purchase(0)), sdk.UndecidedError);
  }
});

test("a client goes by the oldest client that the chain names", () => {
  const validators = vectors.keys.validators.map(({ seed }: { seed: string }) => sdk.Key.fromSeed(seed));
  const proofIn = (protocol: number) =>
    signRestart(network, settled("final").proof, operators, validators, { protocol });
  sdk.followEpochs(new sdk.Network(network.genesis), [proofIn(2)]);
  assert.throws(() => sdk.followEpochs(new sdk.Network(network.genesis), [proofIn(99)]), sdk.OutdatedError);
  const [serving, later] = [(oldest: number) => proofIn(oldest * 2 ** 16 + 99), new sdk.Network(network.genesis)];
  assert.throws(() => sdk.followEpochs(later, [serving(98)]), sdk.OutdatedError);
  sdk.followEpochs(later, [serving(5)]);
  assert.deepEqual([later.committee.protocol, later.committee.oldestClient], [99, 5]);
});
