// A shop's calls against a real devnet and its index.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { EventEmitter, once } from "node:events";
import { readFileSync, renameSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { buffer } from "node:stream/consumers";
import { after, before, mock, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import * as sdk from "../src/index.js";
import { Devnet } from "./devnet.js";

const devnet = new Devnet();
const patient = { timeout: 300_000 };
let client: sdk.Client;
let index: sdk.Index;

before(async () => {
  await devnet.start(5); // A revocation takes five validators.
  client = await sdk.Client.connect({ urls: devnet.validators });
  index = new sdk.Index({
    url: devnet.index,
    chainId: client.network.chainId,
    token: readFileSync(devnet.indexTokenFile, "utf8"),
  });
});
after(() => (client?.close(), devnet.stop()));

async function sell(payee: string, amount: bigint, reference: string): Promise<sdk.ProvenReceipt> {
  await client.time();
  const key = devnet.key(0);
  return client.pay(key, client.prepare({ payer: key.address, payee, amount, reference, lifetimeMs: 55_000 }));
}

async function caughtUp<T>(ask: () => Promise<T>): Promise<T> {
  for (; ; await sleep(50)) {
    try {
      return await ask();
    } catch (error) {
      if (!(error instanceof sdk.IndexError && error.reason === "behind")) throw error;
    }
  }
}

async function indexed({ seq }: sdk.Receipt): Promise<void> {
  while ((await index.status()).as_of.final < seq) await sleep(20);
}

test("a proof cannot leave out held money", patient, async () => {
  const [key, payee] = [sdk.Key.generate(), devnet.key(0).address];
  await sell(key.address, 9_000_000n, "funds");
  await client.pay(key, client.prepare({ payer: key.address, payee, amount: 1_000_000n, holdMs: 3_600_000 }));
  const proof = (await client.provenBalance(key.address)).proof!;
  assert.equal(sdk.verifyBalance(client.network, key.address, proof).held, "1000000");
  delete proof.standing;
  for (const lie of [{}, { has_standing: false }, { has_standing: false, nonce: 2 ** 63 }]) {
    const page = proof.page.map((row) => (row.address === key.address ? { ...row, ...lie } : row));
    assert.throws(() => sdk.verifyBalance(client.network, key.address, { ...proof, page }), sdk.ProofError);
  }
});

test("history, references, refunds and totals, for a shop whose key cannot be exported", patient, async () => {
  const shop = await sdk.WebCryptoKey.generate();
  const [first, second] = [await sell(shop.address, 10n, "order 1 & more"), await sell(shop.address, 5n, "order 2")];
  const refund = await client.refund(shop, index, { payment: first.id, amount: 4n, reference: "cake" });
  await indexed(refund);

  const references = async (query: sdk.HistoryQuery) => {
    const found = [];
    for await (const { reference } of index.allHistory(shop.address, { limit: 1, ...query })) found.push(reference);
    return found;
  };
  assert.deepEqual(await references({}), ["cake", "order 2", "order 1 & more"]);
  assert.deepEqual(await references({ from: new Date(second.time), order: "asc" }), ["order 2", "cake"]);
  assert.deepEqual(await references({ to: second.time }), ["order 1 & more"]);
  assert.deepEqual(await references({ reference: "order 1 & more" }), ["order 1 & more"]);
  assert.equal((await index.payment(refund.id)).payment.refunds, first.id);
  assert.equal((await index.refunds(first.id)).refunded, "4");

  const day = ({ time }: sdk.Receipt) => new Date(time).toISOString().slice(0, 10);
  const { days } = await index.dailyTotals(shop.address, { from: day(first), to: day(refund) });
  const sum = (side: "in" | "refunds_out") => days.reduce((total, one) => total + Number(one[side].amount), 0);
  assert.deepEqual([sum("in"), sum("refunds_out")], [15, 4]);

  const balances = ({ statements }: sdk.StatementPage) => statements.map(({ opening, closing }) => [opening, closing]);
  assert.deepEqual(balances(await caughtUp(() => index.statement(shop.address))), [["0", "11"]]);
  const { entries } = await index.entries(shop.address);
  assert.equal(
    entries.map(({ kind, out, amount }) => `${kind} ${out ? "-" : ""}${amount}`).join(),
    "payment 10,payment 5,refund -4",
  );

  const file = join(devnet.folder, "network", "groups", "acme.csv");
  writeFileSync(`${file}.new`, `address\n${shop.address}\n`);
  renameSync(`${file}.new`, file);
  while ((await index.groups()).length === 0) await sleep(50);
  assert.deepEqual(balances(await caughtUp(() => index.groupStatements("acme"))), [["0", "11"]]);
  const ofGroup = await caughtUp(() => index.groupTotals("acme", { from: day(first), to: day(refund) }));
  assert.deepEqual(ofGroup.days[0]?.in, days[0]?.in);
  const { parties } = await caughtUp(() => index.settlement({ month: day(refund).slice(0, 7) }));
  assert.equal(parties[0]?.flows[0]?.out.amount, "4");
  const span = await caughtUp(() => index.settlement({ from: new Date(first.time), to: day(refund) }));
  assert.equal(span.parties[0]?.position, "11");
});

test("strangers cannot change whether a request is paid, and a false refund is refused", patient, async () => {
  const [shop, customer, stranger] = [sdk.Key.generate(), devnet.key(0), devnet.key(1)];
  await sell(shop.address, 5_000_000n, "so that the balance is no limit");
  const sale = { payee: shop.address, amount: 1_250_000n, reference: "order 17" };
  const [paid, unpaid] = [client.newRequest(sale), client.newRequest({ ...sale, lifetimeMs: 1 })];
  paid.salt = "0x0102030405060708"; // Without its mark, as from an older till, each payer can pay it.
  delete paid.nonce;
  assert.equal((await caughtUp(() => index.requestStatus(paid))).state, "open");
  const receipt = await client.pay(customer, client.purchaseFor(paid, customer.address));
  const second = await client.pay(stranger, client.purchaseFor(paid, stranger.address));
  const dust = () => client.prepare({ ...sale, payer: stranger.address, amount: 1n, lifetimeMs: 55_000 });
  await Promise.all(Array.from({ length: 60 }, () => client.pay(stranger, dust())));
  const byHand: sdk.Purchase = { ...dust(), salt: `0x${"00".repeat(8)}`, refunds: receipt.id };
  await assert.rejects(client.pay(stranger, byHand), /use refund/);
  await assert.rejects(client.track(stranger, byHand).next(), /use refund/);
  const signed = await sdk.signOffline(stranger, byHand, client.lanes());
  await assert.rejects(client.relay(signed), /use refund/);
  const params = { payment: sdk.signPayment(byHand, stranger, 0) };
  const body = JSON.stringify({ jsonrpc: "2.0", id: 1, method: "kestrel_send", params });
  const sent = await fetch(devnet.validators[0]!, {
    method: "POST",
    headers: { "content-type": "application/json" },
    body,
  });
  assert.match(await sent.text(), /must bring the evidence/);
  const refund = await client.refund(shop, index, { payment: (await client.pay(stranger, dust())).id, all: true });
  await indexed(refund);
  while ((await index.status()).as_of.final_time! < unpaid.expiry * 1000) await sleep(20);

  const { state, payment, refunded, extra } = await caughtUp(() => index.requestStatus(paid));
  assert.deepEqual([extra?.length, extra?.[0]?.id], [1, second.id]);
  assert.deepEqual([state, payment?.id, refunded], ["paid", receipt.id, "0"]);
  assert.equal((await caughtUp(() => index.requestStatus(unpaid))).state, "expired");
  assert.deepEqual([refund.payee, refund.amount], [stranger.address, "1"]);
  await assert.rejects(client.refund(stranger, index, { payment: refund.id, all: true }), { reason: "not_refundable" });

  await assert.rejects(index.requestStatus({ ...paid, chain_id: receipt.id }), sdk.WrongChainError);
  await assert.rejects(
    new sdk.Index({ url: devnet.index, chainId: receipt.id }).history(shop.address),
    sdk.WrongChainError,
  );
  await assert.rejects(index.history(shop.address, { reference: undefined }), sdk.MalformedError);
});

test("an index's refusal says what is wrong, and its absence is another error", patient, async () => {
  await assert.rejects(index.history(devnet.key(0).address, { from: "soon" }), {
    name: "IndexError",
    parameter: "from",
  });
  await assert.rejects(new sdk.Index({ url: devnet.index }).webhooks(), { reason: "unauthorized" });
  await assert.rejects(new sdk.Index({ url: devnet.dashboard }).status(), sdk.ConnectionError);
  await assert.rejects(index.status({ signal: AbortSignal.abort() }), { name: "AbortError" });
});

test("this SDK and the Go program, refunding at once, stay within the payment", patient, async () => {
  const [shop, keyFile] = [sdk.Key.generate(), join(devnet.folder, "shop.key")];
  writeFileSync(keyFile, shop.exportSeed(), { mode: 0o600 });
  await sell(shop.address, 1000n, "so that the balance is no limit");
  const { id } = await sell(shop.address, 10n, "order 1");
  const flags = ["--key", keyFile, "--node", devnet.validators.join(), "--index", devnet.index, "--timeout", "4m"];
  const outcomes = await Promise.all(
    ["a", "b", "c", "d", "e"].map((reference) =>
      Promise.all([
        promisify(execFile)(devnet.kestrel, [
          "refund",
          id,
          "--amount",
          "0.000003",
          "--reference",
          reference,
          ...flags,
        ]).then(
          () => "refunded",
          (error) => (error.code === 2 ? "exceeds_payment" : error),
        ),
        client.refund(shop, index, { payment: id, amount: 3n, reference }).then(
          () => "refunded",
          (error) => error.reason ?? error,
        ),
      ]),
    ),
  );
  const both = (outcome: string) => [outcome, outcome];
  assert.deepEqual(
    outcomes.sort(),
    ["exceeds_payment", "exceeds_payment", "refunded", "refunded", "refunded"].map(both),
  );
  assert.equal((await client.balance(shop.address, { level: "provisional" })).balance, "1001");
});

test("a key that may only refund proves each sale, and several refunds at once are each made", patient, async () => {
  const [shop, key] = [sdk.Key.generate(), sdk.Key.generate()];
  const sales = await Promise.all(Array.from({ length: 8 }, (_, i) => sell(shop.address, 10n, `order ${i}`)));
  sales.push(await client.wait(sdk.transferId(await devnet.transfer(0, shop.address, 10n))));
  await client.keys.authorize(shop, key.address, { rights: ["refund"], budget: 1000n });
  const till = sdk.onBehalfOf(shop.address, key);
  const refund = (payment: sdk.Hex, reference: string) =>
    client.refund(till, index, { payment, amount: 5n, reference });
  await Promise.all(sales.flatMap(({ id }) => [refund(id, "a"), refund(id, "b")]));
  await assert.rejects(refund(sales[0]!.id, "c"), { reason: "exceeds_payment" });
  assert.equal((await client.balance(shop.address)).balance, "0");
});

test("a declined refund rules out the attempt of an earlier call", patient, async () => {
  const shop = sdk.Key.generate();
  const { id: payment } = await sell(shop.address, 10n, "order 1");
  await client.pay(shop, client.prepare({ payer: shop.address, payee: devnet.key(0).address, amount: 10n }));
  const refund = (key: sdk.Signer) => client.refund(key, index, { payment, amount: 4n, reference: "cake" });
  const prompt = new EventEmitter();
  const consent = once(prompt, "accepted");
  const sign = (digest: Uint8Array) => (prompt.emit("shown"), consent.then(() => shop.sign(digest)));
  const earlier = refund({ publicKey: shop.publicKey, sign });
  await once(prompt, "shown");
  await assert.rejects(refund(shop), { name: "DeclinedError", reason: "insufficient_funds" });
  await sell(shop.address, 10n, "order 2");
  prompt.emit("accepted");
  await indexed(await earlier); // That call is still running, so it makes a new attempt.
  const { payments } = await index.refunds(payment, { outcome: "any" });
  assert.deepEqual(
    payments.map(({ reason, outcome }) => reason ?? outcome),
    ["insufficient_funds", "overtaken", "paid"],
  );
});

test("an index that hides a refund cannot cause a second", patient, async (t) => {
  const shop = sdk.Key.generate();
  const { id: payment, seq } = await sell(shop.address, 10n, "order 1");
  const before = await caughtUp(() => index.tally(payment, shop.address, { not_before: seq }));
  const refund = () => client.refund(shop, index, { payment, amount: 4n, reference: "cake" });
  await refund();
  t.mock.method(sdk.Index.prototype, "tally", async () => before);
  t.mock.method(sdk.Index.prototype, "refunds", async () => ({ payments: [], as_of: before.as_of }));
  await assert.rejects(refund(), { name: "IndexError", reason: "not_held" });
  assert.equal((await client.balance(shop.address)).balance, "6");
});

test("an index on a branch that will be revoked does not fail a refund", patient, async (t) => {
  const shop = sdk.Key.generate();
  const { id: payment, seq } = await sell(shop.address, 10n, "order 1");
  const before = await caughtUp(() => index.tally(payment, shop.address, { not_before: seq }));
  await client.refund(shop, index, { payment, amount: 4n, reference: "cake" });
  const as_of = { ...before.as_of, seq: Number.MAX_SAFE_INTEGER };
  t.mock.method(sdk.Index.prototype, "tally", async () => ({ ...before, as_of }), { times: 3 });
  t.mock.method(sdk.Index.prototype, "refunds", async () => ({ payments: [], as_of }), { times: 3 });
  await client.refund(shop, index, { payment, amount: 1n, reference: "tea" });
  assert.equal((await client.balance(shop.address)).balance, "5");
});

test("a payment from an Ethereum wallet can be refunded", patient, async () => {
  const shop = sdk.Key.generate();
  const hash = await devnet.transfer(1, shop.address, 7n);
  const sale = await client.wait(sdk.transferId(hash));
  const refund = await client.refund(shop, index, { payment: hash, all: true });
  assert.deepEqual([refund.payee, refund.amount], [sale.payer, "7"]);
  assert.equal((await client.refund(shop, index, { payment: sale.id, all: true })).id, refund.id);
  assert.equal((await index.payment(hash)).payment.transfer?.hash, hash);
});

test("a webhook is created, arrives, verifies, is replayed and is deleted", patient, async (t) => {
  const server = createServer(async (request, response) => {
    const body = await buffer(request);
    response.end();
    server.emit("webhook", request.headers, body);
  });
  t.after(() => (server.closeAllConnections(), server.close()));
  await once(server.listen(0, "127.0.0.1"), "listening");
  const [url, account] = [`http://127.0.0.1:${(server.address() as AddressInfo).port}`, sdk.Key.generate().address];
  const { secret, ...endpoint } = await caughtUp(() => index.createWebhook({ url, account, level: "locked" }));
  assert.deepEqual(await index.webhooks(), [endpoint]);

  const [[headers, body], sale] = await Promise.all([once(server, "webhook"), sell(account, 5n, "café")]);
  for (const webhook of [
    sdk.verifyWebhook(secret, headers, body),
    sdk.verifyWebhook(secret, new Headers(headers), `${body}`),
  ]) {
    assert.ok(webhook.type === "payment.received");
    assert.deepEqual([webhook.data.id, webhook.data.reference], [sale.id, "café"]);
  }
  assert.throws(() => sdk.verifyWebhook(secret, headers, `${body}`.replace('"5"', '"6"')), sdk.WebhookError);
  assert.throws(() => sdk.verifyWebhook(secret, {}, body), sdk.WebhookError);

  while ((await index.webhookMessages(endpoint.id, { state: "delivered" })).messages.length === 0) await sleep(20);
  const message = headers["webhook-id"];
  const [[again], count] = await Promise.all([once(server, "webhook"), index.replayWebhooks(endpoint.id, { message })]);
  assert.deepEqual([again["webhook-id"], count], [message, 1]);
  await index.deleteWebhook(endpoint.id);
  assert.deepEqual(await index.webhooks(), []);
});

// This comes last, because its last cut outlasts it.
test("tills that give up and retry while proposers are cut off refund each item once", patient, async (t) => {
  const shop = sdk.Key.generate();
  await sell(shop.address, 1000n, "so that the balance is no limit");
  // Each till prefers another node, so some are on the side that is cut off, and see their refunds revoked.
  const nodes = [...devnet.readers, ...devnet.validators];
  const tills = await Promise.all(nodes.map((url) => sdk.Client.connect({ urls: [...new Set([url, ...nodes])] })));
  t.after(() => tills.forEach((till) => till.close()));

  async function insist(till: sdk.Client, refund: sdk.Refund): Promise<void> {
    for (let patienceMs = 50; ; patienceMs *= 2) {
      const signal = AbortSignal.timeout(patienceMs);
      try {
        return void (await till.refund(shop, index, refund, { level: "locked", signal }));
      } catch (error) {
        if (error instanceof sdk.RefundError && error.reason === "exceeds_payment") return;
        if (!signal.aborted) throw error;
      }
    }
  }

  for (let round = 0; round < 3; round++) {
    const { id } = await sell(shop.address, 20n, `order ${round}`);
    const refunding = tills.map(async (till, i) => {
      for (let item = 0; item < 12; item++)
        await insist(till, { payment: id, amount: 2n, reference: `${(item + 2 * i) % 12}` });
    });
    await Promise.all([devnet.cutOff("r0"), ...refunding]);
    await indexed(await sell(devnet.key(1).address, 1n, "after every refund"));
    const { payments, refunded } = await index.refunds(id);
    assert.deepEqual([refunded, new Set(payments.map(({ reference }) => reference)).size], ["20", 10]);
  }
  assert.equal((await client.balance(shop.address)).balance, "1000");
});

test("a hold with a fee is captured in steps, each once, and a part is refunded", patient, async () => {
  const [guest, hotel, processor] = [
    devnet.key(4),
    await sdk.WebCryptoKey.generate(),
    await sdk.WebCryptoKey.generate(),
  ];
  await client.time();
  const parts = [{ payee: processor.address, amount: 10n }];
  const stay = client.prepare({
    payer: guest.address,
    payee: hotel.address,
    amount: 100n,
    parts,
    holdMs: 3_600_000,
    lifetimeMs: 55_000,
  });
  const hold = sdk.purchaseId(stay);
  const night = { hold, amount: 30n, keepOpen: true, reference: "night 1" };
  const [first, rival, placed] = await Promise.all([
    client.capture(hotel, undefined, night),
    client.capture(hotel, undefined, night),
    client.pay(guest, stay),
  ]);
  assert.deepEqual([rival.id, first.amount, sdk.receivedBy(placed, hotel.address)], [first.id, "27", "0"]);
  assert.equal((await client.hold(hold))?.held, "70");
  await assert.rejects(client.capture(hotel, index, { ...night, amount: 31n }), { reason: "reference_used" });
  await assert.rejects(client.capture(hotel, index, { hold, amount: 71n }), { reason: "exceeds_hold" });
  await assert.rejects(client.release(guest, index, hold), { reason: "not_capturable" });

  const release = await client.release(hotel, index, hold);
  assert.equal((await client.release(hotel, index, hold)).id, release.id);
  assert.equal((await client.capture(hotel, index, night)).id, first.id);
  const closed = await client.capture(hotel, index, { hold, all: true }).catch((error) => error);
  assert.deepEqual([closed.name, closed.status.state, closed.status.released], ["HoldClosedError", "released", "70"]);
  const unavailable = new sdk.IndexError({ reason: "unavailable", message: "no database" });
  const down = mock.method(sdk.Index.prototype, "hold", () => Promise.reject(unavailable));
  await assert.rejects(client.capture(hotel, index, night), unavailable).finally(() => down.mock.restore());
  const refund = await client.refund(processor, index, { payment: first.id, all: true });
  assert.deepEqual([refund.payee, refund.amount], [guest.address, "3"]);
});

test("a capture may raise a hold's fee, and the last step may be all fee", patient, async () => {
  const [guest, hotel] = [devnet.key(4), await sdk.WebCryptoKey.generate()];
  const { address: payee } = await sdk.WebCryptoKey.generate();
  await client.time();
  const order = { payer: guest.address, payee: hotel.address, amount: 100n, holdMs: 3_600_000, lifetimeMs: 55_000 };
  const { id: hold } = await client.pay(guest, client.prepare({ ...order, parts: [{ payee, amount: 10n }] }));
  const step = { hold, amount: 99n, keepOpen: true, reference: "stay", parts: [{ payee, amount: 12n }] };
  const most = await client.capture(hotel, index, step);
  const rest = await client.capture(hotel, index, { hold, all: true });
  assert.deepEqual([most.amount, rest.amount, sdk.receivedBy(rest, payee)], ["87", "0", "1"]);
});
