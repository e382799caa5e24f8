// The example shops, killed again and again while customers pay them on a real network.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { EventEmitter, once, setMaxListeners } from "node:events";
import { mkdirSync, readFileSync, watch } from "node:fs";
import { type AddressInfo, type Socket, connect, createServer } from "node:net";
import { join } from "node:path";
import { createInterface } from "node:readline";
import type { Writable } from "node:stream";
import { type TestContext, after, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import * as sdk from "../src/index.js";
import { Devnet } from "./devnet.js";
import { repository } from "./vectors.js";

/** Customers keep coming until there have been this many kills and this many orders. */
const KILLS = 60;
const ORDERS = 120;
const CUSTOMERS_AT_ONCE = 12;
/** Short, so that many requests expire. */
const LIFETIME_SECONDS = 3;
/** Each way, between a shop and its node. */
const DELAY_MS = 10;

const devnet = new Devnet();
/** The Ethereum wallet's next nonce. */
let transfers = 0;
before(() => devnet.start());
after(() => devnet.stop());

const upTo = (most: number) => Math.floor(Math.random() * (most + 1));

/** Returns a URL that reaches a node with some delay, so that a shop can be killed while it waits for an answer. */
async function distant(url: string, signal: AbortSignal): Promise<string> {
  const carry = (from: Socket, to: Socket) => {
    from.setNoDelay().on("error", () => {});
    from.on("data", (data) => setTimeout(() => to.write(data), DELAY_MS));
    from.on("close", () => to.destroy());
  };
  const server = createServer((near) => {
    const far = connect(Number(new URL(url).port), new URL(url).hostname);
    carry(near, far);
    carry(far, near);
  });
  await once(server.listen({ host: "127.0.0.1", port: 0, signal }), "listening");
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

/** A shop's program, which is started again whenever it has been killed. */
class Shop {
  kills = 0;
  /** Emits each order's name with the till's answer, and "ended" when the program has. */
  readonly #till = new EventEmitter().setMaxListeners(0);
  #input: Writable | undefined;

  constructor(
    private readonly command: string[],
    private readonly folder: string,
    private readonly signal: AbortSignal,
  ) {
    mkdirSync(folder);
  }

  /** Runs the program, and kills it when the moment comes. It fails if the program ends by itself. */
  async runUntil(moment: Promise<unknown>): Promise<void> {
    const child = spawn(this.command[0]!, this.command.slice(1), {
      stdio: ["pipe", "pipe", "inherit"],
      signal: this.signal,
    });
    child.stdin.on("error", () => {}); // It was killed before it had read everything.
    createInterface(child.stdout).on("line", (line) => {
      if (line === "open") this.#input = child.stdin;
      const [order, answer] = line.split(": ");
      if (answer) this.#till.emit(order!, answer);
    });
    const ended = once(child, "close");
    await Promise.race([moment, ended]).finally(() => child.kill("SIGKILL"));
    assert.deepEqual(await ended, [null, "SIGKILL"]);
    this.kills++;
    this.#input = undefined;
    this.#till.emit("ended");
  }

  /**
   * Picks a moment to kill. The dangerous ones, between two writes, are very short. So it waits for a random
   * number of writes to one of the files, and then either strikes at once or waits a random time.
   */
  randomMoment(): Promise<unknown> {
    const file = ["book.json", "book.next", "counter.jsonl"][upTo(2)];
    const [writes, delayMs] = [upTo(file === "counter.jsonl" ? 3 : 20), upTo(2) === 0 ? upTo(300) : 0];
    return new Promise((resolve) => {
      let seen = 0;
      const watcher = watch(this.folder, { signal: this.signal }, (_, name) => {
        if (name !== file || seen++ < writes) return;
        watcher.close();
        resolve(delayMs && sleep(delayMs));
      });
    });
  }

  /** Rings up an order, as often as it takes. It returns the request, or nothing if the order is paid already. */
  async ringUp(order: string): Promise<sdk.PaymentRequest | undefined> {
    for (; ; await sleep(20, null, { signal: this.signal })) {
      if (!this.#input) continue;
      const asking = new AbortController();
      const answers = [order, "ended"].map((name) => once(this.#till, name, { signal: asking.signal }));
      this.#input.write(`${order}\n`);
      const [answer = ""] = await Promise.race(answers).finally(() => asking.abort());
      if (answer === "paid already") return undefined;
      if (answer.startsWith("please pay ")) return sdk.parseRequest(answer.slice("please pay ".length));
    }
  }

  /** What the shop has handed over or marked for a refund. */
  tickets(): { action: string; reference: string; id: sdk.Hex; amount: string }[] {
    const lines = readFileSync(join(this.folder, "counter.jsonl"), "utf8").split("\n");
    return lines.slice(0, -1).map((line) => JSON.parse(line));
  }
}

/** The shop's customers, and what they were charged. */
class Customers {
  /** The payments of the shop's requests, and those that the shop never asked for. */
  readonly paid = new Map<sdk.Hex, sdk.Receipt>();
  readonly unasked = new Map<sdk.Hex, sdk.Receipt>();

  constructor(
    private readonly client: sdk.Client,
    private readonly shop: Shop,
    private readonly shopKey: sdk.Key,
  ) {}

  /** Plays one order to its end. Each number behaves in one of six ways. */
  async visit(number: number): Promise<void> {
    const [order, key, friend] = [`café ${number}`, devnet.key(0), devnet.key(1)];
    const request = await this.shop.ringUp(order);
    assert.ok(request, `the new order ${order} was called paid`);
    const untilExpiry = (lessMs: number) => sleep(Math.max(0, request.expiry * 1000 - Date.now() - lessMs));
    const tap = (payer = key) => this.#pay(this.paid, payer, request);
    switch (number % 6) {
      case 0: // A double tap.
        await Promise.all([tap(), sleep(upTo(1200)).then(() => tap())]);
        break;
      case 1: // Two friends try to pay the same request.
        await Promise.all(
          [tap(), tap(friend)].map((each) => each.catch((error) => assert.equal(error.reason, "already_paid"))),
        );
        break;
      case 2: // The request expires, and the customer tries again.
        await untilExpiry(0);
        break;
      case 3: // The customer pays at the last moment, and asks again without waiting for the answer.
        await untilExpiry(100 + upTo(500));
        await Promise.all([tap(), this.#payUntilTold(order, key)]);
        break;
      case 4: // Payments that only look right, and then the customer leaves.
        await this.#pay(this.unasked, key, { ...request, amount: "1" });
        await this.#pay(this.unasked, key, { ...request, salt: "0x0100000000000001", nonce: undefined });
        await this.#pay(this.unasked, key, { ...request, nonce: "0x0100000000000001" });
        return this.#pay(this.unasked, key, { ...request, reference: `no order ${number}` });
    }
    await this.#payUntilTold(order, key);
  }

  /** Pays whatever the till shows, until it says that the order is paid. */
  async #payUntilTold(order: string, key: sdk.Key): Promise<void> {
    for (let request; (request = await this.shop.ringUp(order)); await sleep(50)) {
      // A slow till still shows a request that a friend has paid.
      await this.#pay(this.paid, key, request).catch((error) => {
        const byFriend = [...this.paid.values()].some((r) => r.reference === order && r.payer !== key.address);
        if (!byFriend || error.reason !== "already_paid") throw error;
      });
    }
  }

  async #pay(record: Map<sdk.Hex, sdk.Receipt>, key: sdk.Key, request: sdk.PaymentRequest): Promise<void> {
    const purchase = this.client.purchaseFor(request, key.address);
    const receipt = await this.client.pay(key, purchase, { level: "locked" }).catch((error) => {
      if (!(error instanceof sdk.ExpiredError)) throw error;
    });
    if (!receipt || record.has(receipt.id)) return;
    record.set(receipt.id, receipt);
    // The money goes back, so that no customer runs dry. The shop sees these payments too, and must ignore them.
    const { payer, payee, amount, reference } = receipt;
    const back = this.client.prepare({ payer: payee, payee: payer, amount, reference, lifetimeMs: 45_000 });
    await this.client.pay(this.shopKey, back, { level: "locked" });
  }
}

async function killWhileSelling(t: TestContext, name: string, program: string[]): Promise<void> {
  const client = await sdk.Client.connect({ urls: devnet.validators });
  const over = new AbortController();
  setMaxListeners(100, over.signal);
  t.after(() => (over.abort(), client.close()));
  const shopKey = sdk.Key.generate();
  const [address, folder] = [shopKey.address, join(devnet.folder, name)];
  const node = await distant(devnet.readers[0]!, over.signal);
  const args = ["--lifetime", `${LIFETIME_SECONDS}`, folder, client.network.chainId, address, node];
  const shop = new Shop([...program, ...args], folder, over.signal);
  const customers = new Customers(client, shop, shopKey);

  let [orders, selling] = [0, true];
  const queue = async () => {
    while (shop.kills < KILLS || orders < ORDERS) await customers.visit(orders++);
  };
  const sales = Promise.all(Array.from({ length: CUSTOMERS_AT_ONCE }, queue)).finally(() => (selling = false));
  while (selling) {
    await shop.runUntil(Promise.race([shop.randomMoment(), sales]));
    // Now and then it stays down until its requests have expired, some of them paid.
    if (shop.kills % 12 === 0) await sleep(1000 * (LIFETIME_SECONDS + 1));
  }
  await sales;

  // The shop goes through payments in order, so once it has dealt with one more, it has dealt with all.
  const key = devnet.key(0);
  const last = await client.pay(
    key,
    client.prepare({ payer: key.address, payee: address, amount: 1n, lifetimeMs: 45_000 }),
  );
  customers.unasked.set(last.id, last);
  const caughtUp = async () => {
    while (!shop.tickets().some(({ id }) => id === last.id)) await sleep(50, null, { signal: over.signal });
  };
  await shop.runUntil(caughtUp());

  const payments = [...customers.paid.values(), ...customers.unasked.values()];
  assert.equal((await client.provenBalance(address)).balance, last.amount, "the customers know of every payment");
  const charges = [...customers.paid.values()].map(({ reference }) => reference);
  assert.deepEqual(charges, [...new Set(charges)], "nobody is charged twice for an order");
  const tickets = shop.tickets();
  assert.deepEqual(
    tickets.map(({ id }) => id).sort(),
    payments.map(({ id }) => id).sort(),
    "each payment has one ticket",
  );
  const served = tickets.filter(({ action }) => action === "serve");
  const paidOrders = new Set([...customers.paid.values()].map(({ reference }) => reference));
  assert.deepEqual(
    served.map(({ reference }) => reference).sort(),
    [...paidOrders].sort(),
    "each paid order is served once",
  );
  for (const { id, reference } of served) assert.equal(customers.paid.get(id)?.reference, reference);
  t.diagnostic(
    `${shop.kills} kills, ${orders} orders, ${served.length} served, ${tickets.length - served.length} refunds`,
  );
}

describe("an example shop that is killed at random serves each paid order exactly once", { concurrency: true }, () => {
  const patient = { timeout: 600_000 };
  test("in Go", patient, (t) => killWhileSelling(t, "go", [devnet.build("examples/go")]));
  test("in TypeScript", patient, (t) =>
    killWhileSelling(t, "typescript", [process.execPath, join(repository, "examples/typescript/dist/shop.js")]),
  );
});

/** The shop gets new money, a refund of what it has bought, and a payment that it never asked for. */
async function oweOnlyCustomers(t: TestContext, name: string, program: string[]): Promise<void> {
  const client = await sdk.Client.connect({ urls: devnet.validators });
  const over = new AbortController();
  t.after(() => (over.abort(), client.close()));
  const kestrel = (...args: string[]) => execFileSync(devnet.kestrel, args, { stdio: "ignore" });
  const [issuer, file, nodes] = [sdk.Key.generate(), join(devnet.folder, `${name}.act`), devnet.validators.join(",")];
  kestrel("act", "draft", "cap", issuer.address, "10", "--out", file, "--node", nodes);
  for (const i of [0, 1, 2])
    kestrel("act", "sign", file, "--yes", "--key", join(devnet.folder, "network", "keys", `operator-${i}.key`));
  kestrel("act", "submit", file, "--node", nodes, "--timeout", "2m");

  const [shopKey, supplier, folder] = [sdk.Key.generate(), devnet.key(0), join(devnet.folder, `${name} owing`)];
  const args = [folder, client.network.chainId, shopKey.address, devnet.readers[0]!];
  const shop = new Shop([...program, ...args], folder, over.signal);
  const pay = (key: sdk.Key, payee: sdk.Hex) =>
    client.pay(key, client.prepare({ payer: key.address, payee, amount: 1n, lifetimeMs: 45_000 }));
  const trade = async () => {
    await shop.ringUp("open");
    const [order, deadline] = [{ kind: "issue", amount: "1000000", to: shopKey.address } as const, 2 ** 32 - 1];
    await client.submit(await sdk.signMoney(issuer, order, { chainId: client.network.chainId, version: 0, deadline }));
    const bought = await pay(shopKey, supplier.address);
    await client.refund(supplier, new sdk.Index({ url: devnet.index }), { payment: bought.id, all: true });
    await client.wait(sdk.transferId(await devnet.transfer(transfers++, shopKey.address, 0n)));
    await pay(supplier, shopKey.address);
    const parts = [{ payee: shopKey.address, amount: 2n }];
    const split = { payer: supplier.address, payee: supplier.address, amount: 5n, parts, lifetimeMs: 45_000 };
    await client.pay(supplier, client.prepare(split));
    while (shop.tickets().length < 4) await sleep(50, null, { signal: over.signal });
  };
  await shop.runUntil(trade());
  assert.deepEqual(
    shop.tickets().map(({ action }) => action),
    ["review", "review", "refund", "refund"],
  );
  assert.equal(shop.tickets()[2]!.amount, "1");
  assert.equal(shop.tickets()[3]!.amount, "2");
}

describe("an example shop owes a refund for its part of a split, and none for an issue, a refund or a transfer of nothing", () => {
  const patient = { timeout: 300_000 };
  test("in Go", patient, (t) => oweOnlyCustomers(t, "go", [devnet.build("examples/go")]));
  test("in TypeScript", patient, (t) =>
    oweOnlyCustomers(t, "typescript", [process.execPath, join(repository, "examples/typescript/dist/shop.js")]),
  );
});

/** The link is down when the shop starts, and goes down again just after the shop has heard of its payment's lock. */
async function outlastOutages(t: TestContext, name: string, program: string[]): Promise<void> {
  const client = await sdk.Client.connect({ urls: devnet.validators });
  const over = new AbortController();
  t.after(() => (over.abort(), client.close()));
  const node = new URL(devnet.readers[0]!);
  let [up, refused, heard, hasFailed] = [false, 0, "", false];
  const link = createServer((near) => {
    near.on("error", () => {});
    if (!up) return (refused++, near.destroy());
    const far = connect(Number(node.port), node.hostname).on("error", () => {});
    near.on("close", () => far.destroy()).pipe(far);
    far.on("data", (data) => {
      if (!up) return near.destroy();
      near.write(data);
      heard += data;
      if (!hasFailed && /mocha.*"type":"(locked|final)"/s.test(heard)) [up, hasFailed] = [false, true];
    });
  });
  await once(link.listen({ host: "127.0.0.1", port: 0, signal: over.signal }), "listening");
  const url = `http://127.0.0.1:${(link.address() as AddressInfo).port}`;
  const args = [join(devnet.folder, `${name} offline`), client.network.chainId, sdk.Key.generate().address, url];
  const shop = spawn(program[0]!, [...program.slice(1), ...args], {
    stdio: ["pipe", "pipe", "ignore"],
  });
  t.after(() => shop.kill("SIGKILL"));
  shop.stdin.on("error", () => {});
  const lines: string[] = [];
  createInterface(shop.stdout).on("line", (line) => lines.push(line));
  const said = (start: string) => lines.find((line) => line.startsWith(start));
  const until = async (done: () => unknown, typing?: string) => {
    for (; !done(); await sleep(100, null, { signal: over.signal })) {
      assert.equal(shop.exitCode, null, "the shop runs");
      if (typing) shop.stdin.write(`${typing}\n`);
    }
  };

  await until(() => refused > 1 && said("mocha: the till is offline"), "mocha");
  up = true;
  await until(() => said("mocha: please pay "), "mocha");
  const [key, request] = [devnet.key(1), sdk.parseRequest(said("mocha: please pay ")!.split(" pay ")[1]!)];
  await client.pay(key, client.purchaseFor(request, key.address));
  await until(() => hasFailed);
  await until(() => said("latte: the till is offline"), "latte");
  up = true;
  await until(() => said("handing over mocha"));
}

describe("an example shop says that it is offline, and waits", { concurrency: true }, () => {
  const patient = { timeout: 300_000 };
  test("in Go", patient, (t) => outlastOutages(t, "go", [devnet.build("examples/go")]));
  test("in TypeScript", patient, (t) =>
    outlastOutages(t, "typescript", [process.execPath, join(repository, "examples/typescript/dist/shop.js")]),
  );
});
