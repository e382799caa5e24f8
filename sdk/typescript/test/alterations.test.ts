// The first of two nodes alters one member of a true answer. The call must give the truth, and so must the next.

import assert from "node:assert/strict";
import { test } from "node:test";
import { isDeepStrictEqual } from "node:util";
import { Connection } from "../src/connection.js";
import * as sdk from "../src/index.js";
import { Devnet } from "./devnet.js";
import { type Script, serve } from "./scripted.js";

/** Yields, with names, copies of a JSON value in which one member is left out, emptied, retyped, changed or added. */
function* alterations(value: any): Generator<[string, any]> {
  for (const other of [null, {}, [], [value]]) yield [` as ${JSON.stringify(other).slice(0, 4)}`, other];
  if (Array.isArray(value)) {
    yield [" as an object", { ...value }];
    for (const [at, item] of value.entries()) {
      for (const [how, altered] of alterations(item))
        yield [`.${at}${how}`, value.map((v, i) => (i === at ? altered : v))];
    }
  } else if (typeof value === "object") {
    yield [" with a level", { ...value, level: "sealed" }];
    yield [" with a chain", { ...value, chain_id: `0x${"1".repeat(64)}` }];
    for (const name in value) {
      yield [`.${name} left out`, { ...value, [name]: undefined }];
      for (const [how, altered] of alterations(value[name])) yield [`.${name}${how}`, { ...value, [name]: altered }];
    }
  } else {
    const stem = `${value}`.slice(0, -1);
    const others = typeof value === "string" ? [`${stem}1`, `${stem}2`, 1] : [value + 1, 2 ** 50, `${value}`, !value];
    for (const other of others) yield [` as ${JSON.stringify(other)}`, other];
  }
}

test("no altered member of an answer is believed", { timeout: 600_000 }, async (t) => {
  const devnet = new Devnet();
  t.after(() => devnet.stop());
  await devnet.start();
  const real = await sdk.Client.connect({ urls: devnet.validators });
  t.after(() => real.close());
  const [key, payee, day] = [devnet.key(0), devnet.key(1).address, 86_400_000];
  const request = real.newRequest({ payee, amount: 10n, lifetimeMs: day, holdMs: day });
  const { id, seal } = await real.payRequest(key, request, { level: "sealed" });
  const record: sdk.Hex = `0x04${sdk.requestId(request).slice(2)}`;

  const node = new Connection(devnet.validators[0]!);
  t.after(() => node.close());
  await node.opened(30_000);
  const truth: Record<string, any> = {};
  const keep = async (method: string, params = {}) => (truth[method] = await node.call<any>(method, params, 30_000));
  const [final, read] = [
    { wait: "final", proof: true },
    { level: "final", proof: true, not_before: seal!.seal.header.seq },
  ];
  const { proof } = await keep("kestrel_payment", { id, ...final });
  await keep("kestrel_seal", { seq: proof.headers.find((h: sdk.Header) => h.closes).seq, timeout_ms: 10_000 });
  await keep("kestrel_request", { request, ...final });
  await keep("kestrel_balance", { account: key.address, ...read });
  await keep("kestrel_records", { keys: [record], ...read });
  await keep("kestrel_network");
  await keep("kestrel_status");

  // A plain balance is asked for afterwards, when the chain has gone on.
  const later = { ...truth.kestrel_balance, as_of: truth.kestrel_status.as_of };
  const lies = new Map<string, unknown>();
  const script = (answer: (method: string) => unknown): Script =>
    Object.fromEntries(
      Object.keys(truth).map((method) => [
        method,
        ({ account, proof }) => (account && !proof ? later : answer(method)),
      ]),
    );
  const lieOnce = (method: string) => {
    const lie = lies.get(method);
    return lies.delete(method) ? lie : truth[method];
  };
  truth.kestrel_epochs = { proofs: [] };
  const urls = [
    await serve(t, 0, script(lieOnce)),
    await serve(
      t,
      1,
      script((method) => truth[method]),
    ),
  ];
  const calls: Record<string, (client: sdk.Client, options: sdk.Options) => Promise<object>> = {
    kestrel_payment: (client, options) => client.wait(id, options),
    kestrel_request: (client, options) => client.waitForRequest(request, options),
    kestrel_balance: (client, options) => client.provenBalance(key.address, options),
    kestrel_records: (client, options) => client.provenRecord(record, options),
    kestrel_seal: (client, options) => client.wait(id, { ...options, level: "sealed" }),
  };
  for (const [method, call] of Object.entries(calls)) {
    const ask = async () => {
      const [client, options] = [await sdk.Client.connect({ urls }), { signal: AbortSignal.timeout(20_000) }];
      try {
        const { proof, seal, as_of, ...result } = (await call(client, options)) as Record<string, any>;
        await client.balance(key.address, options);
        return { ...result, proven: proof.headers[0].hash, sealed: seal?.seal.header.hash, block: as_of?.block };
      } finally {
        client.close();
      }
    };
    await t.test(method, async () => {
      const [want, believed] = [await ask(), [] as string[]];
      for (const [how, lie] of alterations(truth[method])) {
        if (how === ".records as []") continue; // Absence has no proof.
        lies.set(method, lie);
        const got = await ask().catch((failure) => failure);
        if (!isDeepStrictEqual(got, want)) believed.push(`result${how}: ${got}`);
      }
      assert.deepEqual(believed, []);
    });
  }
});
