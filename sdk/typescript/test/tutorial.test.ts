// The tutorial's shop, as it is printed there, on a make-believe disk that fails.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Key, postings } from "../src/index.js";
import { withSale } from "../src/sale.js";
import { purchase, repository } from "./vectors.js";

const source = /^```js\n(.*?)^```$/ms.exec(readFileSync(`${repository}docs/tutorial.md`, "utf8"))![1]!;
const { address } = Key.generate();
const AsyncFunction = (async () => {}).constructor as FunctionConstructor;

/** Starts the shop on these files, and returns its routes. `write` may throw. A webhook's headers amend its event. */
function open(files: Map<string, string>, said: string[], write: () => void, payment: object = purchase(0)) {
  const event = { type: "payment.received", data: { ...payment, id: "0x01", outcome: "paid", time: 0 } };
  const world = {
    process: { env: { KESTREL_NODE: "" } },
    console: { log: (line: string) => said.push(line) },
    existsSync: (name: string) => files.has(name),
    readFileSync: (name: string) => files.get(name),
    writeFileSync: (name: string, text: string) => (write(), files.set(name, text)),
    renameSync: (from: string, to: string) => files.set(to, files.get(from)!),
    createServer: () => ({ listen() {} }),
    Key: { fromSeed: () => ({ address }) },
    Client: { connect: () => ({ time: () => 0, newRequest: () => ({ expiry: 1 }) }) },
    Index: class {
      createWebhook = () => ({ secret: "secret" });
      allHistory = () => [];
      dailyTotals = () => ({ days: [{ in: {}, out: {} }] });
    },
    verifyWebhook: (_: string, changes?: object) => ({ ...event, ...changes }),
    postings,
    paysRequest: () => true,
    ...Object.fromEntries(["buffer", "formatAmount", "formatRequest", "parseAmount"].map((name) => [name, String])),
  };
  const body = `${source.replace(/^import .*$/gm, "")}; return routes;`;
  return new AsyncFunction(...Object.keys(world), body)(...Object.values(world));
}

for (const restarts of [false, true]) {
  test(`the tutorial's shop hands an order over once, whichever write fails${restarts ? ", across a restart" : ""}`, async () => {
    for (const failing of [1, 2]) {
      const [files, said] = [new Map<string, string>(), [] as string[]];
      let writesLeft = Infinity;
      const write = () => assert.notEqual(--writesLeft, 0, "the disk is full");
      let shop = await open(files, said, write);
      await shop["/order"]({ name: "order-17", price: "1" });
      writesLeft = failing;
      await shop["/webhook"]({}, {}).catch(() => {});
      writesLeft = Infinity;
      if (restarts) shop = await open(files, said, write);
      await shop["/webhook"]({}, {});
      assert.equal(said.filter((line) => line === "Handing over order-17").length, 1);
      assert.equal(JSON.parse(files.get("book.json")!).orders[0].payment, "0x01");
    }
  });
}

test("the tutorial's shop books its part of a split, and all of one that it pays", async () => {
  for (const [payer, payee, books] of [
    [purchase(0).payer, address, /^The book has 10 in and 0 out/],
    [address, purchase(0).payer, /^The book has 0 in and 100 out/],
  ] as const) {
    const split = withSale({ ...purchase(0), payer, amount: "100" }, { parts: [{ payee, amount: "10" }] });
    const shop = await open(new Map(), [], () => {}, split);
    await shop["/webhook"]({}, {});
    assert.match(await shop["/reconcile"]({ day: "1970-01-01" }), books);
  }
});

test("the tutorial's shop takes no order that it could not hand over", async () => {
  const shop = await open(new Map(), [], () => {});
  await assert.rejects(shop["/order"]({ price: "1" }), /needs a name/);
});

test("the tutorial's shop hands nothing over for a message that a revocation has overtaken", async () => {
  const said: string[] = [];
  const shop = await open(new Map(), said, () => {});
  const tell = (headers: object) => shop["/webhook"]({}, { headers });
  await shop["/order"]({ name: "order-17", price: "1" });
  await tell({
    type: "payment.revoked",
    sequence: 2,
    data: { id: "0x02", payment_id: "0x01" },
  });
  await tell({ sequence: 1 });
  assert.deepEqual(said, []);
  await tell({ sequence: 3 });
  assert.equal(said.at(-1), "Handing over order-17");
});
