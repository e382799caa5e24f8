// Every call at every level, whatever has befallen a real network. client/conditions_test.go is its twin.

import assert from "node:assert/strict";
import { setMaxListeners } from "node:events";
import { writeFileSync } from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import * as sdk from "../src/index.js";
import { LEVELS, rank } from "../src/level.js";
import { Devnet, dated } from "./devnet.js";

type Condition = "healthy" | "private" | "sealing paused" | "validators changed" | "history pruned" | "ended";
/** A call "of the past" has an answer that was sealed before anything befell the chain. */
type Trait = "of the past" | "needs history" | "needs a state proof" | "takes no level" | "outlasts the end";
type Call = [name: string, want: string, traits: Trait[], run: () => Promise<any>];

const [DAY_MS, TOO_MUCH] = [86_400_000, 10n ** 7n];
const cafe = sdk.Key.generate().address;
const wages = [{ payee: cafe, amount: 1n }];

/** Has a customer and a shop deal with each other, and returns the table of their later calls. */
async function deal(first: sdk.Client, index: sdk.Index, customer: sdk.Key, shop: sdk.Key) {
  const order = { payer: customer.address, payee: shop.address, amount: 10n };
  const sale = { payee: cafe, amount: 1n };
  const purchases = {
    ok: first.prepare(order),
    declined: first.prepare({ ...order, amount: TOO_MUCH }),
    expired: first.prepare({ ...order, lifetimeMs: 1 }),
  };
  const [brief, link, ignored] = [10_000, DAY_MS, 1].map((lifetimeMs) => first.newRequest({ ...sale, lifetimeMs }));
  const hold = async (c: sdk.Client) => (await c.pay(customer, c.prepare({ ...order, holdMs: DAY_MS }))).id;
  const [open, captured, { id: payment }] = await Promise.all([
    hold(first),
    hold(first),
    first.pay(customer, purchases.ok),
    assert.rejects(first.pay(customer, purchases.declined), sdk.DeclinedError),
    first.payRequest(customer, brief!),
    first.payRequest(customer, link!),
  ]);
  const step = (reference: string) => ({ hold: open, amount: 1n, keepOpen: true, reference });
  const issue = await first.signMoney(shop, { kind: "issue", amount: "1" });
  await Promise.all([
    first.capture(shop, index, { hold: captured, all: true }),
    first.capture(shop, index, step("old")),
    first.refund(shop, index, { payment, amount: 1n, reference: "old" }),
    first.payOut(shop, { id: dated("old"), rows: wages }),
  ]);
  await first.submit(issue, { level: "sealed" });

  return (c: sdk.Client, fresh: string, level: sdk.Level, signal: AbortSignal): Call[] => {
    const [at, past] = [{ level, signal }, ["of the past", "needs history"] as Trait[]];
    const ofAct = { level: level === "sealed" ? level : "final", signal } as const;
    const buy = (terms: object) => async () => c.pay(customer, c.prepare({ ...order, ...terms }), at);
    const tap = (terms: object) => async () => c.payRequest(customer, c.newRequest({ ...sale, ...terms }), at);
    const again = (request: sdk.PaymentRequest, want: string, traits: Trait[]): Call[] => [
      ["payRequest again", want, traits, () => c.payRequest(customer, request, at)],
      ["waitForRequest", want, traits, () => c.waitForRequest(request, at)],
    ];
    const named = (name: string, traits: Trait[]): Call[] => [
      [`capture ${name}`, "ok", traits, () => c.capture(shop, index, step(name), at)],
      [`refund ${name}`, "ok", traits, () => c.refund(shop, index, { payment, amount: 1n, reference: name }, at)],
      [`payOut ${name}`, "ok", ["takes no level"], () => c.payOut(shop, { id: dated(name), rows: wages }, { signal })],
    ];
    const track = async (last?: sdk.Progress) => {
      for await (last of c.track(customer, c.prepare(order), at));
      return last;
    };
    const [phone, grant] = [sdk.Key.generate().address, { rights: ["pay" as const] }];
    return [
      ["pay", "ok", [], buy({})],
      ["pay a split", "ok", [], buy({ parts: wages })],
      ["pay too much", "declined", [], buy({ amount: TOO_MUCH })],
      ["track", "ok", [], track],
      ...Object.entries(purchases).flatMap(([want, purchase]): Call[] => [
        ["pay again", want, past, () => c.pay(customer, purchase, at)],
        ["wait", want, past, () => c.wait(sdk.purchaseId(purchase), at)],
      ]),
      ["payRequest", "ok", [], tap({})],
      ["payRequest of a link", "ok", [], tap({ lifetimeMs: DAY_MS })],
      ["payRequest of a printed code", "ok", [], tap({ reusable: true })],
      ...again(brief!, "ok", past),
      ...again(link!, "ok", ["of the past"]),
      ...again(ignored!, "expired", past),
      ...named("old", ["of the past"]),
      ...named(fresh, []),
      ["capture again", "ok", ["of the past"], () => c.capture(shop, index, { hold: captured, all: true }, at)],
      ["release what is captured", "closed", [], () => c.release(shop, index, captured, at)],
      ["release", "ok", [], async () => c.release(shop, index, await hold(c), at)],
      ["submit again", "ok", past, () => c.submit(issue, ofAct)],
      ["submit", "ok", [], async () => c.submit(await c.signMoney(shop, { kind: "issue", amount: "1" }), ofAct)],
      ["keys.authorize", "ok", [], () => c.keys.authorize(customer, phone, grant, at)],
      ["keys.revoke", "ok", [], () => c.keys.authorize(shop, phone, grant).then(() => c.keys.revoke(shop, phone, at))],
      ["keys.list", "ok", [], () => c.keys.list(customer.address, at)],
      ["balance", "ok", [], () => c.balance(customer.address, at)],
      ["hold", "ok", [], () => c.hold(open, at).then(assert.ok)],
      [
        "provenBalance",
        "ok",
        ["needs a state proof", "takes no level"],
        () => c.provenBalance(customer.address, { signal }),
      ],
      ["freezes", "ok", ["takes no level"], () => c.freezes(customer.address, { signal })],
      ["governance", "ok", ["takes no level"], () => c.governance({ signal })],
      ["block", "ok", ["takes no level"], () => c.block({}, { signal })],
      ["status", "ok", ["takes no level", "outlasts the end"], () => c.status({ signal })],
    ];
  };
}

function wanted([, want, traits]: Call, condition: Condition, level: sdk.Level): string {
  if (condition === "ended" && !traits.includes("outlasts the end")) return "ended";
  if (condition === "history pruned" && traits.includes("needs history")) return "pruned";
  if (condition === "private" && traits.includes("needs a state proof")) return "forbidden";
  return condition === "sealing paused" && level === "sealed" && !traits.includes("of the past") ? "waits" : want;
}

/** Names what a caller learns from an error. */
function outcome(error: any): string {
  if (error instanceof sdk.EndedError) return "ended";
  if (error instanceof sdk.DeclinedError) return "declined";
  if (error instanceof sdk.ExpiredError || error instanceof sdk.RequestExpiredError) return "expired";
  if (error instanceof sdk.HoldClosedError) return "closed";
  if (error instanceof sdk.NotSealedError) return "waits";
  if (error instanceof sdk.RpcError) return error.reason;
  return error.cause ? outcome(error.cause) : `${error}`;
}

test("every call works at every level", { timeout: 900_000 }, async (t) => {
  const devnet = new Devnet();
  t.after(() => devnet.stop());
  await devnet.start(3, 1);
  const keys = Array.from({ length: 2 * LEVELS.length }, () => sdk.Key.generate());
  const connect = async (urls: string[]) => {
    const client = await sdk.Client.connect({ urls, keys });
    t.after(() => client.close());
    return client;
  };
  const [client, index] = [await connect(devnet.validators), new sdk.Index({ url: devnet.index })];
  const fund = ({ address }: sdk.Key) =>
    client.pay(devnet.key(0), client.prepare({ payer: devnet.key(0).address, payee: address, amount: 5_000_000n }));
  await Promise.all(keys.map(fund));
  for (const i of LEVELS.keys()) await devnet.decide("cap", keys[2 * i + 1]!.address, "100");
  const tables = await Promise.all(LEVELS.map((_, i) => deal(client, index, keys[2 * i]!, keys[2 * i + 1]!)));
  const dealt = (await client.status()).as_of.seq;

  const check = (condition: Condition, asked = client) =>
    t.test(condition, async () => {
      const [wrong, stop] = [[] as string[], new AbortController()];
      setMaxListeners(0, stop.signal);
      const make = async (call: Call, level: sdk.Level) => {
        const want = wanted(call, condition, level);
        const judge = (got: any) => {
          if (call[2].includes("of the past") && !(got.repeat || got.seq <= dealt)) return "another payment";
          const reached = (got?.receipt ?? got)?.level ?? level;
          return rank(reached) >= rank(level) ? "ok" : reached;
        };
        const result = call[3]().then(judge, outcome);
        const got = await Promise.race([result, sleep(want === "waits" ? 4000 : 60_000, "waits", { ref: false })]);
        if (got !== want) wrong.push(`${call[0]} at ${level}: want ${want}, got ${got}`);
      };
      const calls = LEVELS.flatMap((level, i) =>
        tables[i]!(asked, condition, level, stop.signal)
          .filter(([, , traits]) => level === "final" || !traits.includes("takes no level"))
          .map((call) => make(call, level)),
      );
      await Promise.all(calls).finally(() => stop.abort());
      assert.deepEqual(wrong, []);
    });

  await check("healthy");

  writeFileSync(`${devnet.folder}/access.toml`, "");
  await check(
    "private",
    await connect([await devnet.addReader("--open-to", "payers", "--access", `${devnet.folder}/access.toml`)]),
  );

  const third = devnet.pid(devnet.validators[2]!);
  process.kill(third, "SIGSTOP");
  try {
    while (!(await client.status()).seals_paused) await sleep(100, undefined, { signal: t.signal });
    await check("sealing paused");
  } finally {
    process.kill(third, "SIGCONT");
  }

  await devnet.rekey(1);
  await check("validators changed");

  // A new node has no history from before the latest snapshot.
  let latecomer;
  do {
    await sleep(15_000, undefined, { signal: t.signal });
    latecomer = await connect([await devnet.addReader()]);
  } while ((await latecomer.status()).oldest <= dealt);
  await check("history pruned", latecomer);

  await devnet.decide("end");
  await assert.rejects(client.balance(cafe), sdk.EndedError);
  await check("ended");
});
