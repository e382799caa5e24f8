import { p256 } from "@noble/curves/nist.js";
import assert from "node:assert/strict";
import { EventEmitter, on } from "node:events";
import { after, before, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Tag, fromHex, hash, join, toBigInt, toHex } from "../src/bytes.js";
import { selectCard, signTap, stampFor } from "../src/card.js";
import * as sdk from "../src/index.js";
import { idOf } from "../src/purchase.js";
import { Devnet } from "./devnet.js";
import { payer, purchase, vectors } from "./vectors.js";

const devnet = new Devnet();
const cards = vectors.version_5.cards;
const [secret, OK] = [fromHex(cards.secret), Uint8Array.of(0x90, 0)];
const account = sdk.addressOf(cards.public_key);

/** It signs any terms that fit one command. */
const card: sdk.Card = {
  transmit(command) {
    if (command[1] === 0xa4) return join(Uint8Array.of(1), fromHex(cards.public_key), fromHex(account), OK);
    const data = command.subarray(5, -1);
    const [chain, stamp, sendKey, terms] = [data.slice(0, 32), data.slice(32, 48), data.slice(48, 80), data.slice(80)];
    const id = idOf(Number(toBigInt(terms.slice(28, 32))), hash(Tag.purchase, chain, fromHex(account), terms));
    const message = hash(Tag.card, hash(Tag.endorsement, fromHex(id), sendKey), stamp);
    return join(p256.sign(message, secret, { format: "der", lowS: false }), OK);
  },
};

function replaying(exchanges: { command: sdk.Hex; response: sdk.Hex }[]): sdk.Card {
  const left = [...exchanges];
  return {
    transmit(command) {
      assert.equal(toHex(command), left[0]!.command);
      return fromHex(left.shift()!.response);
    },
  };
}

async function connect(t: TestContext, urls = devnet.validators): Promise<sdk.Client> {
  const client = await sdk.Client.connect({ urls });
  t.after(() => client.close());
  await client.time();
  return client;
}

const sell = (client: sdk.Client) => client.newRequest({ payee: devnet.key(1).address, amount: 1n });

async function openTill(t: TestContext, client: sdk.Client, store: sdk.TapStore) {
  const emitter = new EventEmitter();
  const events = on(emitter, "event");
  const till = await sdk.CardTill.open(client, store, (event) => emitter.emit("event", event));
  t.after(() => till.close());
  const settled = async (): Promise<sdk.TapEvent> => {
    const [event] = (await events.next()).value;
    return event.settled || event.error ? event : settled();
  };
  return { till, emitter, settled };
}

before(async () => {
  await devnet.start(5, 0); // Two validators must be cut off, and leave a majority.
  const [client, key] = [await sdk.Client.connect({ urls: devnet.validators }), devnet.key(0)];
  await client.time();
  await client.pay(key, client.prepare({ payer: key.address, payee: account, amount: 1_000_000n, lifetimeMs: 55_000 }));
  client.close();
});
after(() => devnet.stop());

test("a till sends the commands of the vectors, and makes their payments", async () => {
  assert.deepEqual(await selectCard(replaying([cards.select])), { key: cards.public_key, account: cards.account });
  for (const { request, sign, saved, payment } of cards.taps) {
    const terms = sdk.purchaseOf(sdk.parseRequest(request), cards.account);
    const stamp = stampFor(terms, { locked: cards.locked, slot: 2 * (terms.expiry - 80) });
    assert.throws(() => stampFor(terms, { locked: cards.locked, slot: 2 * (terms.expiry - 81) }), {
      reason: "offline",
    });
    const tap = await signTap(replaying(sign), cards.public_key, terms, stamp, sdk.Key.fromSeed(cards.send_key.seed));
    assert.deepEqual(JSON.parse(JSON.stringify(tap)), saved);
    for (const read of [saved, JSON.parse(JSON.stringify(tap))]) {
      assert.equal(await sdk.signPaymentAsync(read.purchase, sdk.tapSigner(read), 2, 7n), payment.encoded);
      assert.throws(() => sdk.tapSigner({ ...read, purchase: { ...read.purchase, amount: "9" } }), sdk.AlteredError);
    }
    await assert.rejects(
      signTap(card, cards.public_key, terms, stamp),
      { reason: "card" },
      "it signs for another account",
    );
  }
});

test("a signer is shown terms that give its digest", async () => {
  for (const key of [payer, await sdk.P256Key.generate()]) {
    const shown: sdk.SignedTerms[] = [];
    const wary: sdk.Signer = {
      publicKey: key.publicKey,
      sign: (_digest, _signal, terms) => (shown.push(terms!), key.sign(sdk.digestOf(terms!))),
    };
    await sdk.signPaymentAsync(purchase(0), sdk.onBehalfOf(payer.address, wary), 3);
    assert.deepEqual([shown.length, shown[0]!.purchase, shown[0]!.isLogin], [1, purchase(0), false]);
  }
});

test("no lane takes a tap whose stamp was made up", { timeout: 120_000 }, async (t) => {
  const client = await connect(t);
  const terms = client.purchaseFor(sell(client), account);
  const tap = await signTap(card, cards.public_key, terms, `0x${"1".padStart(16, "0")}${"0".repeat(16)}`);
  for (const [lane, url] of devnet.validators.entries()) {
    const params = { payment: await sdk.signPaymentAsync(terms, sdk.tapSigner(tap), (lane + 1) % 5) };
    const body = JSON.stringify({ jsonrpc: "2.0", id: 1, method: "kestrel_send", params });
    let error;
    do ({ error } = await (await fetch(url, { method: "POST", body })).json());
    while (error && error.data.retry !== "never" && (await sleep(100, true)));
    assert.equal(error?.data.reason, "bad_stamp");
  }
});

test("a till finishes a saved tap after a restart, past a frozen validator", { timeout: 120_000 }, async (t) => {
  const [client, store] = [await connect(t), new Map<sdk.Hex, string>()];
  const request = sell(client);
  const crashing = {
    entries: () => [],
    delete() {},
    set: (id: sdk.Hex, tap: string) => assert.fail(`${store.set(id, tap)}`),
  };
  await assert.rejects((await openTill(t, client, crashing)).till.take(card, request));

  const restarted = await connect(t);
  const pid = devnet.pid(devnet.validators[0]!);
  process.kill(pid, "SIGSTOP");
  t.after(() => process.kill(pid, "SIGCONT"));
  store.set("0x01", "{");
  const { till, settled } = await openTill(t, restarted, store);
  assert.ok((await settled()).error instanceof sdk.UndecidedError);
  assert.ok(sdk.paysRequest((await settled()).step as sdk.ProvenReceipt, request));
  await till.close();
  assert.deepEqual([...store.keys()], ["0x01"]);
});

test(
  "a restarted till makes a new attempt after a decline, and later forgets that",
  { timeout: 120_000 },
  async (t) => {
    const [client, store, key] = [await connect(t), new Map<sdk.Hex, string>(), devnet.key(0)];
    const payee = devnet.key(1).address;
    const request = client.newRequest({ payee, amount: 2_000_000n, lifetimeMs: 55_000 });
    const tapAfterRestart = async () => {
      const { till, settled } = await openTill(t, await connect(t), store);
      await till.take(card, request);
      return settled().finally(() => till.close());
    };
    const declined = await tapAfterRestart();
    assert.ok(declined.error instanceof sdk.DeclinedError);

    const long = { ...client.prepare({ payer: account, payee, amount: 1n }), expiry: request.expiry - 120 };
    const old = await signTap(card, cards.public_key, long, declined.tap!.stamp);
    store.set(sdk.purchaseId(long), JSON.stringify({ ...old, declined: true }));
    await client.pay(key, client.prepare({ payer: key.address, payee: account, amount: 2_000_000n }));
    assert.equal((await tapAfterRestart()).error, undefined);
    assert.deepEqual([...store.keys()], [declined.id]);
  },
);

test("a card that is too slow for its request gives no tap", { timeout: 120_000 }, async (t) => {
  const client = await connect(t);
  await client.time();
  const request = client.newRequest({ payee: sdk.Key.generate().address, amount: 1n, lifetimeMs: 17_000 });
  const slow: sdk.Card = { transmit: (command) => sleep(2000).then(() => card.transmit(command)) };
  await assert.rejects(client.readCard(slow, request), { reason: "request_ending" });
});

test("a denied tap is never sent again, and one under another id not at all", { timeout: 120_000 }, async (t) => {
  const [client, store] = [await connect(t), new Map<sdk.Hex, string>()];
  const tap = await client.readCard(card, sell(client));
  const [id, denial] = [sdk.purchaseId(tap.purchase), Object.create(sdk.DeniedError.prototype)];
  let sends = 0;
  const denying = {
    readCard: async () => tap,
    recallDecline() {},
    track: () => {
      sends++;
      throw denial;
    },
    wait: () => Promise.reject(new Error("no node answers")),
  };
  const errors: unknown[] = [];
  const run = async (events: number) => {
    const till = await sdk.CardTill.open(denying, store, ({ error }) => errors.push(error));
    while (errors.length < events) await sleep(1);
    await till.close();
  };
  store.set(id, JSON.stringify(tap));
  await run(2);
  await run(3);
  assert.deepEqual([sends, errors[0]], [1, denial]);

  store.clear();
  store.set("0x01", JSON.stringify(tap));
  await run(4);
  assert.ok(sends === 1 && errors[3] instanceof sdk.UndecidedError);
});

test("every tap that is revoked is paid again", { timeout: 180_000 }, async (t) => {
  let revocations = 0;
  // A cut only revokes a tap if one was in the minority's last partial blocks.
  for (; revocations === 0; t.signal.throwIfAborted()) {
    const near = await connect(t);
    const taps: Promise<unknown>[] = [];
    const { till, emitter, settled } = await openTill(t, near, new Map());
    emitter.on("event", ({ step }: sdk.TapEvent) => (revocations += step?.level === "revoked" ? 1 : 0));
    const feeding = setInterval(() => taps.push(till.take(card, sell(near))), 25);
    await devnet.cutOff("v0");
    await sleep(300);
    clearInterval(feeding);
    for (const _ of await Promise.all(taps)) assert.equal((await settled()).error, undefined);
  }
});
