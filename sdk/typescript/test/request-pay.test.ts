import assert from "node:assert/strict";
import { test } from "node:test";
import * as sdk from "../src/index.js";
import { Advisor } from "../src/advisor.js";
import { Connection } from "../src/connection.js";
import { Devnet, currentAnswer, dated } from "./devnet.js";
import { serve } from "./scripted.js";

test("a wallet is told of the request, and not of one attempt", { timeout: 180_000 }, async (t) => {
  const devnet = new Devnet();
  t.after(() => devnet.stop());
  await devnet.start();
  const client = await sdk.Client.connect({ urls: devnet.validators });
  t.after(() => client.close());
  const [rich, payer, payee] = [devnet.key(0), sdk.Key.generate(), sdk.Key.generate().address];
  const plain = client.newRequest({ payee, amount: 10n, lifetimeMs: 15_000 });
  const request = client.newRequest({ payee, amount: 10n, open: true, lifetimeMs: 15_000 });
  const paid = await client.payRequest(rich, request, { extra: 1n });
  const retried = await client.pay(rich, sdk.purchaseOf(plain, rich.address, { retry: 1 }));

  await t.test("an undecided request names no attempt", async () => {
    const [stop, link] = [new AbortController(), client.newRequest({ payee, amount: 1n, lifetimeMs: 86_400_000 })];
    const options = { signal: stop.signal, onAttempt: () => stop.abort() };
    await assert.rejects(client.payRequest(rich, link, options), { name: "UndecidedError", id: /^0x0+$/ });
  });

  await t.test("nothing is sent that the wallet has failed to save", async () => {
    const [code, full] = [client.newRequest({ payee, amount: 1n, reusable: true }), new Error("the store is full")];
    await assert.rejects(client.payRequest(rich, code, { onAttempt: () => Promise.reject(full) }), full);
  });

  await t.test("a request that was stored with nulls is paid by a second attempt", async () => {
    const nulls = { since: null, open: null, parts: null, hold_seconds: null } as object;
    const stored = { ...client.newRequest({ payee, amount: 10n }), ...nulls };
    await assert.rejects(client.payRequest(payer, stored), { reason: "insufficient_funds" });
    await client.pay(rich, client.prepare({ payer: rich.address, payee: payer.address, amount: 100n }));
    const receipt = await client.payRequest(payer, stored);
    assert.ok(sdk.paysRequest(receipt, stored));
    assert.equal((await client.waitForRequest(stored)).id, receipt.id);
  });

  await t.test("a person has time to sign for a link", async () => {
    const [stop, link] = [new AbortController(), client.newRequest({ payee, amount: 1n, lifetimeMs: 86_400_000 })];
    let seconds = 0;
    const onAttempt = ({ expiry }: sdk.Purchase) => ((seconds = expiry - link.since!), stop.abort());
    await assert.rejects(client.payRequest(await sdk.P256Key.generate(), link, { onAttempt, signal: stop.signal }));
    assert.ok(seconds >= 49);
  });

  const topUp = (to: string) => client.pay(rich, client.prepare({ payer: rich.address, payee: to, amount: 100n }));

  await t.test("after the first, a tap prompts once, however many were declined", async (t) => {
    t.mock.method(Advisor.prototype, "usualLimit", () => 15_000); // A wallet rather prompts than wait for a slow look-up.
    const [poor, bill] = [sdk.Key.generate(), client.newRequest({ payee, amount: 10n })];
    const tap = async () => {
      const [asked, attempts] = [new Set<number>(), [] as sdk.Purchase[]];
      const key = {
        publicKey: poor.publicKey,
        sign: (digest: Uint8Array) => (asked.add(attempts.length), poor.sign(digest)),
      };
      const end = await client.payRequest(key, bill, { onAttempt: (p) => attempts.push(p) }).catch((no) => no.receipt);
      return [end.outcome, asked.size];
    };
    assert.deepEqual(await tap(), ["declined", 2]); // Any call may have made the first attempt.
    for (let taps = 0; taps < 2; taps++) assert.deepEqual(await tap(), ["declined", 1]);
    await topUp(poor.address);
    assert.deepEqual(await tap(), ["paid", 1]);
  });

  /** Returns the attempt of a call that ends as it sends. */
  const holdBack = async (key: sdk.Signer, bill: sdk.PaymentRequest, skip = 0) => {
    const [stop, attempts] = [new AbortController(), [] as sdk.Purchase[]];
    const onAttempt = (attempt: sdk.Purchase) => attempts.push(attempt) > skip && stop.abort();
    await assert.rejects(client.payRequest(key, bill, { onAttempt, signal: stop.signal }), sdk.UndecidedError);
    return attempts.at(-1)!;
  };
  /** That is the end of a use of a code, but leaves the other attempts at a request open. */
  const isOvertaken = async (key: sdk.Signer, held: sdk.Purchase, bill: sdk.PaymentRequest) => {
    const failure = await client.pay(key, held).catch((failure) => failure);
    const own = await client.wait(sdk.purchaseId(held)).catch((failure) => failure);
    assert.equal(own.reason, "overtaken");
    assert.equal(failure.name, sdk.isReusable(bill) ? "DeclinedError" : "UndecidedError");
    assert.deepEqual([failure, own].map(sdk.safeToPayAfresh), [sdk.isReusable(bill), sdk.isReusable(bill)]);
  };
  const sales = [{}, { open: true }, { lifetimeMs: 86_400_000 }, { reusable: true }];

  await t.test("a decline is safe at once, and rules out an attempt that was held back", async () => {
    const check = async (sale: object) => {
      const [poor, bill] = [sdk.Key.generate(), client.newRequest({ payee, amount: 10n, ...sale })];
      const decline = async () => {
        const no = await client.payRequest(poor, bill).catch((failure) => failure);
        assert.ok(sdk.safeToPayAfresh(no));
        assert.equal((no as sdk.DeclinedError).reason, "insufficient_funds");
      };
      await decline();
      const held = await holdBack(poor, bill, bill.since ? 0 : 1);
      await decline();
      await topUp(poor.address);
      await isOvertaken(poor, held, bill);
      await client.payRequest(poor, bill);
    };
    await Promise.all(sales.map(check));
  });

  await t.test("a wallet calls off its undecided attempt", async () => {
    const check = async (sale: object) => {
      const bill = client.newRequest({ payee, amount: 10n, ...sale });
      const held = await holdBack(rich, bill);
      if (sdk.isReusable(bill)) return assert.rejects(client.cancelPurchase(rich, held), { reason: "overtaken" });
      await assert.rejects(client.cancelPayment(rich, bill), { reason: "withdrawn" });
      await isOvertaken(rich, held, bill);
      const { id } = await client.pay(
        rich,
        client.purchaseFor(bill, rich.address, await client.fenceFor(bill, rich.address)),
      );
      assert.equal((await client.cancelPayment(rich, bill)).id, id);
    };
    await Promise.all(sales.map(check));
  });

  await t.test("a key that is denied calls off its use of a code", async () => {
    const [owner, phone] = [devnet.key(1), sdk.Key.generate()];
    await client.keys.authorize(owner, phone.address, { rights: ["pay"], budget: 5n, period: "month" });
    const [key, code] = [
      sdk.onBehalfOf(owner.address, phone),
      client.newRequest({ payee, amount: 10n, reusable: true }),
    ];
    const use = client.purchaseFor(code, owner.address, await client.fenceFor(code, owner.address));
    const stranger = sdk.onBehalfOf(owner.address, sdk.Key.generate()); // Its withdrawal is denied too.
    await Promise.all([key, stranger].map((by) => assert.rejects(client.cancelPurchase(by, use), sdk.ExpiredError)));
  });

  await t.test("a gate is told of the request, whichever tap it relays", async () => {
    const check = async (sale: object) => {
      const [phone, bill] = [sdk.Key.generate(), client.newRequest({ payee, amount: 10n, ...sale })];
      const tap = async (key: sdk.Key) => {
        const purchase = client.purchaseFor(bill, key.address, await client.fenceFor(bill, key.address));
        return sdk.signOffline(key, purchase, client.lanes());
      };
      if (!bill.since && !bill.open) await assert.rejects(client.relay(await tap(phone)), sdk.UndecidedError);
      const declined = await tap(phone);
      assert.ok(sdk.safeToPayAfresh(await client.relay(declined).catch((no) => no)));
      const ofAttempt = await client.wait(sdk.purchaseId(declined.purchase)).catch((no) => no);
      assert.deepEqual([ofAttempt.reason, sdk.safeToPayAfresh(ofAttempt)], ["insufficient_funds", false]);
      await topUp(phone.address);
      await assert.rejects(client.relay(declined), sdk.UndecidedError); // By now another attempt may be on its way.
      const { id } = await client.relay(await tap(phone));
      for (const signed of [declined, await tap(phone)]) assert.equal((await client.relay(signed)).id, id);
      await assert.rejects(client.relay(await tap(rich)), sdk.RequestPaidError);
    };
    const split = { reference: "order 1", parts: [{ payee: rich.address, amount: 1n }] };
    await Promise.all([...sales.slice(0, 3), split, { holdMs: 60_000, lifetimeMs: 86_400_000 }].map(check));
  });

  await t.test("an attempt that was saved as JSON speaks of its request", async () => {
    const check = async (sale: object) => {
      const [poor, bill] = [sdk.Key.generate(), client.newRequest({ payee, amount: 10n, ...sale })];
      const attempt = client.purchaseFor(bill, poor.address, await client.fenceFor(bill, poor.address));
      const saved: sdk.Purchase = JSON.parse(JSON.stringify(attempt));
      const no = await client.pay(poor, saved).catch((no) => no);
      assert.deepEqual([no.reason, sdk.safeToPayAfresh(no)], ["insufficient_funds", true]);
      await topUp(poor.address);
      const { id } = await client.payRequest(poor, bill);
      const signed = JSON.parse(JSON.stringify(await sdk.signOffline(poor, saved, client.lanes())));
      for (const again of [client.pay(poor, saved), client.relay(signed)]) assert.equal((await again).id, id);
    };
    await Promise.all(sales.slice(0, 3).map(check));
  });

  await t.test("an attempt that another sent is no news to its wallet", async (t) => {
    const wallet = await sdk.Client.connect({ urls: devnet.validators });
    t.after(() => wallet.close());
    const [{ call }, tricks] = [Connection.prototype, new Map<string, "fail" | "accept">()];
    t.mock.method(Connection.prototype, "call", async function (this: Connection, ...asked: Parameters<typeof call>) {
      const answer: any = await call.apply(this, asked);
      const trick = asked[0] === "kestrel_send" && tricks.get(answer.id);
      if (trick === "fail" && tricks.delete(answer.id)) throw new Error("the answer is lost");
      return trick ? { acceptance: { last_slot: Math.floor(Date.now() / 500) }, ...answer } : answer;
    });
    const check = async (trick: "fail" | "accept", sent: boolean, next: sdk.Client) => {
      const [poor, link] = [sdk.Key.generate(), client.newRequest({ payee, amount: 10n, lifetimeMs: 86_400_000 })];
      const attempt = wallet.purchaseFor(link, poor.address, await wallet.fenceFor(link, poor.address));
      const first = await sdk.signOffline(poor, attempt, client.lanes());
      await assert.rejects(client.relay(first));
      await topUp(poor.address);
      const stop = new AbortController();
      const options = { onAttempt: () => sent || stop.abort(), signal: stop.signal };
      const later = await next.payRequest(poor, link, options).catch(() => undefined);
      tricks.set(sdk.purchaseId(attempt), trick);
      if (sent) assert.equal((await wallet.relay(first)).id, later!.id);
      else await assert.rejects(wallet.relay(first), sdk.UndecidedError);
    };
    await Promise.all([check("fail", false, client), check("accept", true, client), check("accept", false, wallet)]);
  });

  await t.test("no clock and no acceptance makes an old decline news", async (t) => {
    const [poor, bill] = [sdk.Key.generate(), client.newRequest({ payee, amount: 10n })];
    const first = client.purchaseFor(bill, poor.address);
    const no = await client.pay(poor, first).catch((no) => no);
    assert.deepEqual([no.reason, sdk.safeToPayAfresh(no)], ["insufficient_funds", true]);
    await topUp(poor.address);
    const paid = await client.pay(poor, client.purchaseFor(bill, poor.address)); // It names the fence of the withdrawal.
    const [{ call }, { now }, lateMs] = [Connection.prototype, Date, Date.now() - no.receipt.time + 2000];
    let withdrawals = 0;
    t.mock.method(Date, "now", () => now() - lateMs);
    t.mock.method(Connection.prototype, "call", async function (this: Connection, ...asked: Parameters<typeof call>) {
      const answer: any = await call.apply(this, asked);
      if (asked[0] === "kestrel_status") return { ...answer, slot: Math.floor(Date.now() / 500) };
      if (asked[0] === "kestrel_request" && !withdrawals) return { state: "pending", as_of: answer.as_of };
      if (asked[0] === "kestrel_send" && answer.id !== no.receipt.id) withdrawals++;
      return asked[0] === "kestrel_send" ? { acceptance: { last_slot: Math.floor(now() / 500) }, ...answer } : answer;
    });
    const wallet = await sdk.Client.connect({ urls: devnet.validators });
    t.after(() => wallet.close());
    await assert.rejects(wallet.relay(await sdk.signOffline(poor, first, wallet.lanes())), sdk.UndecidedError);
    assert.equal((await wallet.pay(poor, first)).id, paid.id);
    withdrawals = 0;
    assert.equal((await wallet.payRequest(poor, bill)).id, paid.id);
  });

  await t.test("a shop cancels its request unless somebody was quicker", async () => {
    const shop = devnet.key(1);
    const check = async (sale: object) => {
      const [bill, quick] = [0, 1].map(() => client.newRequest({ payee: shop.address, amount: 10n, ...sale }));
      const till = assert.rejects(client.waitForRequest(bill!), sdk.RequestCancelledError);
      await assert.rejects(client.cancelRequest(rich, bill!), sdk.MalformedError);
      await Promise.all([client.cancelRequest(shop, bill!), till, client.payRequest(rich, quick!)]);
      await assert.rejects(client.payRequest(rich, bill!), { reason: "request_cancelled" });
      await assert.rejects(client.cancelRequest(shop, quick!), sdk.RequestPaidError);
    };
    await Promise.all(sales.slice(0, 3).map(check));
  });

  await t.test("keeping only some keys removes the others", async () => {
    const [owner, till, stolen] = [devnet.key(2), sdk.Key.generate(), sdk.Key.generate()];
    await client.keys.authorize(owner, till.address, { rights: ["pay"], budget: 5n, period: "month", payees: [payee] });
    const { keys } = await client.keys.list(owner.address);
    await client.keys.authorize(owner, stolen.address, { rights: sdk.ALL_RIGHTS });
    await client.keys.setGuardian(sdk.onBehalfOf(owner.address, stolen), { account: payee, delay_seconds: 9 });
    await client.keys.keepOnly(owner, { keys });
    const after = await client.keys.list(owner.address);
    assert.deepEqual([after.keys, after.guardian], [keys, undefined]);
  });

  await t.test("a node that hides the protocol hides no payment", async () => {
    const [poor, bill] = [sdk.Key.generate(), client.newRequest({ payee, amount: 10n })];
    // The node must have the decline of the attempt that every call begins with, and after a pause payRequest may make another.
    const { receipt } = await client.pay(poor, sdk.purchaseOf(bill, poor.address)).catch((declined) => declined);
    await topUp(poor.address);
    const paid = await client.payRequest(poor, bill);
    const node = new Connection(devnet.validators[0]!);
    t.after(() => node.close());
    await node.opened(30_000);
    const [network, status] = await Promise.all(
      ["kestrel_network", "kestrel_status"].map((method) => currentAnswer(node, method)),
    );
    const ask = (method: string, params: object) =>
      currentAnswer(node, method, { ...params, wait: "final", proof: true });
    const [decline, block] = [
      await ask("kestrel_payment", { id: receipt.id }),
      await currentAnswer(node, "kestrel_block"),
    ];
    const { protocol, oldest_client, file_hash, unit, ...genesis } = network.genesis;
    const url = await serve(t, 0, {
      kestrel_network: () => ({ ...network, genesis }),
      kestrel_status: () => status,
      kestrel_block: () => block,
      kestrel_send: () => decline,
      kestrel_payment: () => decline,
      kestrel_request: () => ({ state: "pending", as_of: decline.as_of }),
    });
    const misled = async (...others: string[]) => {
      const wallet = await sdk.Client.connect({ urls: [url, ...others], chainId: client.network.chainId });
      t.after(() => wallet.close());
      return wallet;
    };
    const alone = (await misled()).payRequest(poor, bill, { signal: AbortSignal.timeout(1000) });
    await assert.rejects(alone, sdk.UndecidedError);

    const [wallet, shopper, shop, payroll] = await Promise.all([0, 1, 2, 3].map(() => misled(devnet.validators[0]!)));
    assert.equal((await wallet!.payRequest(poor, bill)).id, paid.id);
    const code = client.newRequest({ payee, amount: 1n, reusable: true });
    assert.equal(sdk.saleOf(await shopper!.payRequest(rich, code)).fence, 1);
    assert.ok(shop!.newRequest({ payee, amount: 1n, lifetimeMs: 86_400_000, reference: "order 2" }).nonce);
    await payroll!.payOut(rich, { id: dated("May"), rows: [{ payee, amount: 1n }] });
  });

  await t.test("an attempt that expires does not hide that another has paid", async () => {
    await assert.rejects(client.waitForRequest({ ...request, reference: "unpaid" }), sdk.RequestExpiredError);
    assert.equal((await client.payRequest(rich, request)).id, paid.id);
    assert.equal((await client.payRequest(rich, plain)).id, retried.id);
    assert.equal((await client.pay(rich, sdk.purchaseOf(plain, rich.address))).id, retried.id);
  });

  await t.test("a node that tells an early time cannot call a paid request expired", async (t) => {
    const { call } = Connection.prototype;
    t.mock.method(Connection.prototype, "call", async function (this: Connection, ...asked: Parameters<typeof call>) {
      const answer: any = await call.apply(this, asked);
      if (asked[0] === "kestrel_request") return { state: "pending", as_of: answer.as_of };
      return asked[0] === "kestrel_status" ? { ...answer, slot: 2 * (request.expiry - 30) } : answer;
    });
    const wallet = await sdk.Client.connect({ urls: devnet.validators });
    t.after(() => wallet.close());
    const attempt = sdk.purchaseOf(request, rich.address, { extra: 2n });
    const expired = new sdk.ExpiredError(sdk.purchaseId(attempt));
    const signal = AbortSignal.timeout(1000);
    await assert.rejects(wallet.resolveAttempt(attempt, expired, { signal }), sdk.UndecidedError);
  });

  // This is last, since the shop's client may hear the lie too.
  await t.test("a late time lets no attempt outlast a fence, although the device's clock agrees with it", async (t) => {
    const link = client.newRequest({ payee, amount: 10n, lifetimeMs: 86_400_000 });
    const code = client.newRequest({ payee, amount: 10n, reusable: true });
    const [fenceMs, { now }, { call }] = [90_000, Date, Connection.prototype];
    let lateMs = fenceMs;
    t.mock.method(Date, "now", () => now() + fenceMs);
    t.mock.method(Connection.prototype, "call", async function (this: Connection, ...asked: Parameters<typeof call>) {
      const answer: any = await call.apply(this, asked);
      return asked[0] === "kestrel_status" ? { ...answer, slot: answer.slot + lateMs / 500 } : answer;
    });
    const wallet = await sdk.Client.connect({ urls: devnet.validators });
    t.after(() => wallet.close());
    assert.ok((await wallet.time()) - now() > 60_000, "the wallet did not take the late time");
    const leftMs: number[] = [];
    const onAttempt = ({ expiry }: sdk.Purchase) => leftMs.push(expiry * 1000 - now());
    setTimeout(() => (lateMs = 0), 1000);
    const signal = AbortSignal.timeout(30_000);
    await Promise.all([link, code].map((bill) => wallet.payRequest(rich, bill, { onAttempt, signal })));
    assert.ok(leftMs.length > 0 && Math.max(...leftMs) < fenceMs, `the attempts had ${leftMs} ms left`);
  });
});
