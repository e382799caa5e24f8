// A client's only node lies. That may leave a call undecided, but must not get a false yes or a false no believed.

import assert from "node:assert/strict";
import { test } from "node:test";
import * as sdk from "../src/index.js";
import { Connection } from "../src/connection.js";
import { alterations, seeded } from "./alterations.js";
import { Devnet, currentAnswer } from "./devnet.js";
import { serve } from "./scripted.js";

/** How many answers a call gets before it is given up. That is enough for a lie and its proof, twice over. */
const ANSWERS = 5;

function verdictOf(call: Promise<sdk.RequestReceipt>): Promise<string> {
  return call.then(
    ({ id }) => `paid ${id}`,
    (no) => {
      if (no instanceof sdk.DeclinedError) return "declined";
      return sdk.safeToPayAfresh(no) || no instanceof sdk.RequestExpiredError ? "expired" : "undecided";
    },
  );
}

test("a client's only node gets no lie believed", { timeout: 300_000 }, async (t) => {
  const devnet = new Devnet();
  t.after(() => devnet.stop());
  await devnet.start();
  const real = await sdk.Client.connect({ urls: devnet.validators.slice(0, 1) });
  t.after(() => real.close());
  const [key, payee] = [devnet.key(0), devnet.key(1).address];
  const owned = BigInt((await real.balance(key.address)).balance);
  const order = (amount: bigint) => real.prepare({ payer: key.address, payee, amount, lifetimeMs: 3000 });
  const sale = () => real.newRequest({ payee, amount: 1n, lifetimeMs: 3000 });
  const [paid, declined, unsent, sold, unsold] = [order(1n), order(owned + 1n), order(1n), sale(), sale()];
  const truths = await Promise.all(
    [
      real.pay(key, paid),
      real.pay(key, declined),
      real.payRequest(key, sold),
      real.wait(sdk.purchaseId(unsent)),
      real.waitForRequest(unsold),
    ].map(verdictOf),
  );
  assert.deepEqual(
    truths.map((truth) => truth.split(" ")[0]),
    ["paid", "declined", "paid", "expired", "expired"],
  );

  const node = new Connection(devnet.validators[0]!);
  t.after(() => node.close());
  await node.opened(30_000);
  const ask = (method: string, params = {}) => currentAnswer(node, `kestrel_${method}`, params);
  const subjects = [
    { id: sdk.purchaseId(paid) },
    { id: sdk.purchaseId(declined) },
    { request: sold },
    { id: sdk.purchaseId(unsent) },
    { request: unsold },
  ];
  const answers = await Promise.all(
    subjects.map((of) => ask("id" in of ? "payment" : "request", { ...of, wait: "final", proof: true })),
  );
  const absences = await Promise.all(subjects.slice(3).map((of) => ask("absence", of)));
  const [genesis, status, block] = await Promise.all(["network", "status", "block"].map((method) => ask(method)));

  type Story = [subject: number, fate: object, absence: object, answers?: number];
  /** Returns a function that asks a client of its own, whose node keeps to a story. */
  async function newLiar() {
    let [story, left, stop] = [[0, {}, {}] as Story, 0, new AbortController()];
    const counted = (part: 1 | 2) => () => (--left > 0 || stop.abort(), story[part]);
    const url = await serve(t, 0, {
      kestrel_network: () => genesis,
      kestrel_status: () => status,
      kestrel_block: () => block,
      kestrel_payment: counted(1),
      kestrel_request: counted(1),
      kestrel_absence: counted(2),
    });
    const client = await sdk.Client.connect({ urls: [url], chainId: real.network.chainId });
    t.after(() => client.close());
    return (...told: Story) => {
      [story, left, stop] = [told, told[3] ?? ANSWERS, new AbortController()];
      const [of, options] = [subjects[told[0]]!, { signal: stop.signal }];
      return verdictOf("id" in of ? client.wait(of.id!, options) : client.waitForRequest(of.request, options));
    };
  }
  const honest = await newLiar();
  for (const subject of subjects.keys())
    assert.equal(await honest(subject, answers[subject], absences[Math.max(subject - 3, 0)]), truths[subject]);

  // What is settled is called expired, with another's proof. What is not paid gets another's receipt.
  const random = seeded(1);
  const expired = (subject: number) => ({ ...answers[3], id: answers[subject].id });
  const lies = new Map<string, Story>(
    [0, 1, 2].map((subject) => [`${subject}`, [subject, expired(subject), absences[subject >> 1]]]),
  );
  for (const [how, altered] of alterations(absences[random(2)])) {
    const subject = random(3);
    lies.set(`absence${how}`, [subject, expired(subject), altered, 3]);
  }
  for (const [how, altered] of alterations(answers[0])) {
    const subject = 1 + random(4);
    lies.set(`receipt${how}`, [
      subject,
      random(2) ? altered : { ...altered, id: answers[subject].id },
      absences[random(2)],
      2,
    ]);
  }
  const [queue, believed] = [lies.entries(), [] as string[]];
  const work = async () => {
    const tell = await newLiar();
    for (const [how, story] of queue) {
      const got = await tell(...story);
      if (got !== "undecided" && got !== truths[story[0]]) believed.push(`${how}: ${got}`);
    }
  };
  await Promise.all(Array.from({ length: 32 }, work));
  t.diagnostic(`${lies.size} lies`);
  assert.deepEqual(believed, []);
});
