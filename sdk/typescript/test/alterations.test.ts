// The first of three nodes alters one member of a true answer. The call must give the truth, and so must the next.
// Then a node keeps to one lie. Alone, it gets nothing false believed. Beside an honest node, the call gives the truth.

import assert from "node:assert/strict";
import { test } from "node:test";
import { isDeepStrictEqual } from "node:util";
import * as sdk from "../src/index.js";
import { DecodedAct } from "../src/act.js";
import { Connection } from "../src/connection.js";
import { LATEST_PROTOCOL } from "../src/network.js";
import { alterations, oneForEachMember } from "./alterations.js";
import { Devnet, currentAnswer } from "./devnet.js";
import { type Script, play, refusal, serve } from "./scripted.js";
import { Virtual } from "./virtual.js";

/** Yields each error that the library tells apart, and every alteration of one. */
function* inventedErrors(as_of: object): Generator<[string, any]> {
  const error = (reason: string, retry: string) => ({
    code: 1,
    message: "invented",
    data: { reason, retry, refused: true, scope: "purchase" },
  });
  for (const reason of [
    "forbidden",
    "no_method",
    "expired",
    "chain_ended",
    "successor_chain",
    "act_version_used",
    "act_too_late",
    "malformed",
  ])
    yield [` ${reason}`, error(reason, "never")];
  for (const reason of ["behind", "cut_off"]) yield [` ${reason}`, error(reason, "elsewhere")];
  const { data, ...pruned } = error("pruned", "elsewhere");
  yield* alterations({ ...pruned, data: { ...data, retry_after_ms: 1, as_of } });
}

const LASTING_ERRORS: [string, sdk.Retry][] = [
  ["forbidden", "never"],
  ["invalid_params", "never"],
  ["no_method", "never"],
  ["chain_ended", "never"],
  ["pruned", "elsewhere"],
  ["behind", "elsewhere"],
  ["overloaded", "later"],
  ["rate_limited", "later"],
];

const VERDICTS = [
  sdk.DeclinedError,
  sdk.ExpiredError,
  sdk.RequestExpiredError,
  sdk.ActExpiredError,
  sdk.ActSupersededError,
  sdk.EndedError,
  sdk.NoRecordError,
  sdk.NoAccountError,
];
/** An error may stop a call, but must not decide it. */
const leavesOpen = (got: unknown) => got instanceof sdk.KestrelError && !VERDICTS.some((kind) => got instanceof kind);

type Question = (client: sdk.Client, options: sdk.Options) => Promise<any>;

/** Returns what no node may change about a result. */
function gist({ proof, seal, as_of, ...result }: Record<string, any>) {
  return { ...result, proven: proof?.headers[0].hash, sealed: seal?.seal.header.hash, block: as_of?.block };
}

/** For a result that is only a node's word, that is nothing. But it must not make the library stumble. */
const nodesWord = (result: Promise<unknown>) =>
  result.then(
    () => ({}),
    (no) => (no instanceof sdk.KestrelError ? {} : Promise.reject(no)),
  );

test("no altered member of an answer is believed", { timeout: 1_200_000 }, async (t) => {
  const devnet = new Devnet();
  let stopping: Promise<void> | undefined;
  const stopDevnet = () => (stopping ??= devnet.stop());
  t.after(stopDevnet);
  await devnet.start();
  const real = await sdk.Client.connect({ urls: devnet.validators });
  t.after(() => real.close());
  const [key, payee, day] = [devnet.key(0), devnet.key(1).address, 86_400_000];
  const order = { payer: key.address, payee, amount: 1n };
  const unsent = sdk.purchaseId(real.prepare({ ...order, lifetimeMs: 1 }));
  await devnet.decide("cap", key.address, "100");
  await devnet.rekey(1);
  const issue = await real.signMoney(key, { kind: "issue", amount: "1" });
  await real.submit(issue);
  const request = real.newRequest({ payee, amount: 10n, lifetimeMs: day, holdMs: day });
  let purchase!: sdk.Purchase;
  const { id, seq, seal } = await real.payRequest(key, request, { level: "sealed", onAttempt: (p) => (purchase = p) });
  const record: sdk.Hex = `0x04${sdk.requestId(request).slice(2)}`;

  const node = new Connection(devnet.validators[0]!);
  t.after(() => node.close());
  await node.opened(30_000);
  /** An answer's name is that of its method, unless the method has several. */
  const truth: Record<string, any> = {};
  const keep = async (method: string, params = {}, name = method) =>
    (truth[name] = await currentAnswer(node, `kestrel_${method}`, params));
  const [final, read] = [
    { wait: "final", proof: true },
    { level: "final", proof: true, not_before: seal!.seal.header.seq },
  ];
  const { proof } = await keep("payment", { id, ...final });
  await keep("payment", { id: unsent, ...final }, "expiry");
  await keep("absence", { id: unsent });
  await keep("seal", { seq: proof.headers.find((h: sdk.Header) => h.closes).seq, timeout_ms: 10_000 });
  await keep("request", { request, ...final });
  await keep("balance", { account: key.address, ...read });
  await keep("records", { keys: [record], ...read });
  await keep("act", { subject: new DecodedAct(issue).subject, version: 0 });
  await keep("epochs", { protocol: LATEST_PROTOCOL });
  await keep("send", { payment: sdk.signPayment(real.prepare(order), key, 0) });
  for (const method of ["block", "governance", "network", "status"]) await keep(method);
  await keep("subscribe", { from_seq: seq, accounts: [payee] });
  do truth.event = await node.nextEvent(30_000);
  while (truth.event.type !== "partial");
  // It is asked for afterwards, when the chain has gone on.
  truth["plain balance"] = {
    ...truth.balance,
    proof: undefined,
    as_of: { ...truth.status.as_of, seq: truth.status.as_of.seq + 10 },
  };

  node.close();

  const script = (answer: (name: string) => any): Script => ({
    ...Object.fromEntries(Object.keys(truth).map((name) => [`kestrel_${name}`, () => answer(name)])),
    kestrel_payment: (params) => answer(params.id === unsent ? "expiry" : "payment"),
    kestrel_balance: ({ proof, not_before }) => {
      if (proof) return answer("balance");
      const [plain, next] = [answer("plain balance"), truth["plain balance"].as_of.seq + 1];
      return not_before === next ? { ...plain, as_of: { ...plain.as_of, seq: next } } : plain;
    },
    kestrel_send: (params, node) => (params.wait ? refusal("act_version_used", "never")(params, node) : answer("send")),
    kestrel_subscribe: (_, node) => (node.notify(answer("event")), answer("subscribe")),
  });
  const [lies, errors] = [new Map<string, unknown>(), new Map<string, unknown>()];
  const lieOnce = (name: string) => {
    if (errors.has(name)) throw errors.get(name);
    const lie = lies.get(name);
    return lies.delete(name) ? lie : truth[name];
  };
  const honest = script((name) => truth[name]);
  const urls = await Promise.all([script(lieOnce), honest, honest].map((methods, lane) => serve(t, lane, methods)));
  const sealed: Question = (client, options) => client.wait(id, { ...options, level: "sealed" });
  const expired: Question = (client, options) =>
    client.wait(unsent, options).catch((no) => (no instanceof sdk.ExpiredError ? {} : Promise.reject(no)));
  const follow: Question = async (client, options) => {
    for await (const _ of client.follow({ from_seq: seq }, options)) break;
    return {};
  };
  const questions: Record<string, Question> = {
    network: (client, options) => client.wait(id, options),
    status: sealed,
    epochs: sealed,
    seal: sealed,
    send: (client, options) => client.pay(key, purchase, options),
    payment: (client, options) => client.wait(id, options),
    expiry: expired,
    absence: expired,
    request: (client, options) => client.waitForRequest(request, options),
    act: (client, options) => client.submit(issue, options),
    balance: (client, options) => client.provenBalance(key.address, options),
    records: (client, options) => client.provenRecord(record, options),
    "plain balance": (client, options) => nodesWord(client.balance(key.address, options)),
    governance: (client, options) => nodesWord(client.signMoney(key, { kind: "issue", amount: "1" }, options)),
    subscribe: follow,
    event: follow,
  };
  for (const [name, question] of Object.entries(questions)) {
    const ask = async () => {
      const [client, options] = [
        await sdk.Client.connect({ urls, chainId: real.network.chainId }),
        { signal: AbortSignal.timeout(20_000) },
      ];
      try {
        const result = gist(await question(client, options));
        await client.balance(key.address, options);
        return result;
      } finally {
        client.close();
      }
    };
    await t.test(name, async () => {
      const [want, believed] = [await ask(), [] as string[]];
      for (const [how, lie] of alterations(truth[name])) {
        if (how === ".records as []") continue; // Absence has no proof.
        lies.set(name, lie);
        const got = await ask().catch((failure) => failure);
        if (!isDeepStrictEqual(got, want)) believed.push(`result${how}: ${got}`);
        assert.ok(!lies.has(name), `the client never asked for the answer with result${how}`);
      }
      lies.clear();
      for (const [how, error] of inventedErrors({ seq: 1, stale: false })) {
        errors.set(name, error);
        const got = await ask().catch((failure) => failure);
        if (got.record && got.id === id) continue; // The ledger proves what a node calls pruned.
        if (!isDeepStrictEqual(got, want) && !leavesOpen(got)) believed.push(`error${how}: ${got}`);
      }
      errors.clear();
      assert.deepEqual(believed, []);
    });
  }

  real.close();
  await stopDevnet();
  for (const [name, question] of Object.entries(questions)) {
    await t.test(`${name}, again and again`, async (t) => {
      const virtual = new Virtual(t);
      let habit: () => unknown = () => truth[name];
      const slowly = (answer: unknown) => new Promise((resolve) => virtual.after(50, () => resolve(answer)));
      const answer = (asked: string) => (asked === name ? habit() : truth[asked]);
      const methods = Object.entries(script(answer)).map(([method, run]): [string, Script[string]] => [
        method,
        method === "kestrel_subscribe" ? run : (params, node) => slowly(run(params, node)),
      ]);
      const urls = [Object.fromEntries(methods), honest].map((methods, lane) => virtual.listen(play(lane, methods)));
      const ask = async (urls: string[], ms: number) => {
        const stop = new AbortController();
        virtual.after(ms, () => stop.abort(new sdk.KestrelError("the time is up")));
        const client = await sdk.Client.connect({ urls, chainId: real.network.chainId });
        return question(client, { signal: stop.signal }).finally(() => client.close());
      };
      const result = (urls: string[], ms: number) => virtual.until(ask(urls, ms).then(gist, (failure) => failure));
      const [want, wrong] = [await result(urls, 60_000), [] as string[]];
      assert.ok(!(want instanceof Error), want);
      const lies = oneForEachMember(truth[name]).filter(([how]) => how !== ".records as []");
      for (const state of truth[name].state ? ["pending", "dropped", "expired", "cancelled"] : [])
        lies.push([state, { id: truth[name].id, state, as_of: truth[name].as_of }]);
      const habits = [
        ...lies.map(([how, lie]) => [how, () => lie] as const),
        ...LASTING_ERRORS.map(([reason, retry]) => [reason, refusal(reason, retry) as () => unknown] as const),
      ];
      for (const [how, lie] of name === "event" ? habits.slice(0, lies.length) : habits) {
        habit = lie;
        const isTrue = (got: any) => isDeepStrictEqual(got, want) || (got.record && got.id === id);
        const [alone, beside] = [await result(urls.slice(0, 1), 1000), await result(urls, 30_000)];
        if (!isTrue(alone) && !leavesOpen(alone)) wrong.push(`alone, ${how}: ${alone}`);
        if (!isTrue(beside)) wrong.push(`beside an honest node, ${how}: ${beside}`);
      }
      assert.deepEqual(wrong, []);
    });
  }
});
