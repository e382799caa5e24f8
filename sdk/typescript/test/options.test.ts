import assert from "node:assert/strict";
import { test } from "node:test";
import * as sdk from "../src/index.js";
import { connect, settled } from "./scripted.js";
import { network, payer, purchase } from "./vectors.js";

const { id } = settled("final");
const sale = { payee: payer.address, amount: "1" };
const index = new sdk.Index({ url: "/" });
const order = { kind: "issue", amount: "1" };

/** Marks an argument that is a set of options. */
class Bag {
  constructor(readonly members: object = {}) {}
}
const none = new Bag();

/** Calls a function once for each of its bags, with one member too many in that. */
async function expectRefusals(name: string, call: (...args: any[]) => unknown, args: unknown[]): Promise<void> {
  for (const [spoilt, bag] of args.entries()) {
    if (!(bag instanceof Bag)) continue;
    const given = args.map((arg, i) =>
      arg instanceof Bag ? { ...arg.members, ...(i === spoilt && { currency: "USD" }) } : arg,
    );
    const run = async () => ((await call(...given)) as Partial<AsyncIterator<unknown>> | undefined)?.next?.();
    await assert.rejects(run, { name: "MalformedError", message: /"currency"/ }, `argument ${spoilt} of ${name}`);
  }
}

/** The table must name every method, so that a new one cannot be forgotten. */
async function expectOfEachMethod(object: any, table: Record<string, unknown[]>): Promise<void> {
  const methods = Object.getOwnPropertyNames(Object.getPrototypeOf(object)).filter((name) => name !== "constructor");
  assert.deepEqual(Object.keys(table).sort(), methods.sort());
  for (const name of methods) await expectRefusals(name, object[name].bind(object), table[name]!);
}

test("a client refuses an option that it does not know, in every call", { timeout: 20_000 }, async (t) => {
  await expectRefusals("connect", sdk.Client.connect, [new Bag({ urls: [] })]);
  await expectRefusals("signMoney", sdk.signMoney, [
    payer,
    new Bag(order),
    new Bag({ chainId: network.chainId, version: 0, deadline: 1 }),
  ]);
  const client = await connect(t, {});
  await expectOfEachMethod(client.keys, {
    list: [payer.address, none],
    authorize: [payer, payer.address, new Bag({ rights: ["pay"] }), none],
    revoke: [payer, payer.address, none],
    keepOnly: [payer, none, none],
    setGuardian: [payer, new Bag({ account: purchase(0).payee, delay_seconds: 1 }), none],
    cancelRecovery: [payer, none],
    stop: [payer, payer.address, none],
    resume: [payer, payer.address, none],
    recover: [payer, payer.address, payer.address, none],
  });
  await expectOfEachMethod(client, {
    adopt: [],
    close: [],
    logIn: [],
    purchaseFor: [],
    recallDecline: [],
    readCard: [{}, client.newRequest({ ...sale, amount: 1n }), none],
    time: [none],
    newRequest: [new Bag(sale)],
    prepare: [new Bag({ ...sale, payer: payer.address })],
    pay: [payer, purchase(0), none],
    track: [payer, purchase(0), none],
    payRequest: [payer, purchase(0), none],
    cancelPayment: [payer, purchase(0), none],
    cancelPurchase: [payer, purchase(0), none],
    cancelRequest: [payer, purchase(0), none],
    fenceFor: [purchase(0), payer.address, none],
    lanes: [],
    relay: [none, none],
    resolveAttempt: [purchase(0), undefined, none],
    payOut: [payer, new Bag({ id: "a", rows: [sale] }), none],
    refund: [payer, index, new Bag({ payment: id, all: true }), none],
    capture: [payer, index, new Bag({ hold: id, all: true }), none],
    release: [payer, index, id, none],
    hold: [id, none],
    home: [payer.address, none],
    setHome: [payer, null, none],
    admitToHome: [payer, payer.address, none],
    removeFromHome: [payer, payer.address, none],
    wait: [id, none],
    waitForRequest: [purchase(0), none],
    follow: [none, none],
    balance: [payer.address, none],
    records: [[], none],
    provenRecord: ["0x00", none],
    provenBalance: [payer.address, none],
    status: [none],
    block: [none, none],
    governance: [none],
    signMoney: [payer, new Bag(order), none],
    freezes: [payer.address, none],
    namePayment: [
      index,
      new Bag({ kind: "seize", account: payer.address, reference: "1", to: sale.payee, amount: "1" }),
      id,
      none,
    ],
    signCase: [[payer], new Bag({ kind: "freeze", account: payer.address, reference: "1" }), none],
    submit: [{}, none],
  });
  for (const misplaced of ["final", AbortSignal.timeout(1), null]) {
    await assert.rejects(client.wait(id, misplaced as never), sdk.MalformedError);
  }
});

test("so does the client of an index", async () => {
  await expectRefusals("Index", (config) => new sdk.Index(config), [new Bag({ url: "/" })]);
  await expectOfEachMethod(new sdk.Index({ url: "/" }), {
    status: [none],
    readAs: [],
    requestStatus: [purchase(0), none, none],
    payment: [id, none, none],
    history: [payer.address, none, none],
    allHistory: [payer.address, none, none],
    hold: [id, none, none],
    refunds: [id, none, none],
    tally: [id, payer.address, none, none],
    dailyTotals: [payer.address, none, none],
    statement: [payer.address, none, none],
    entries: [payer.address, none, none],
    groups: [none],
    groupTotals: ["acme", none, none],
    groupStatements: ["acme", none, none],
    settlement: [none, none],
    createWebhook: [none, none],
    webhooks: [none],
    watchRequest: [purchase(0), none],
    deleteWebhook: ["ep", none],
    webhookMessages: ["ep", none, none],
    replayWebhooks: ["ep", none, none],
  });
});
