import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import * as sdk from "../src/index.js";
import { Connection } from "../src/connection.js";
import { Devnet } from "./devnet.js";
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
    assert.ok(seconds >= 19);
  });

  await t.test("a decline settles the attempt that an earlier call left undecided", async () => {
    const [poor, bill, stop] = [sdk.Key.generate(), client.newRequest({ payee, amount: 10n }), new AbortController()];
    const declined = async () => (await client.payRequest(poor, bill).catch(({ receipt }) => receipt)).id;
    const first = await declined();
    let undecided;
    const onAttempt = (attempt: sdk.Purchase) => (undecided = sdk.purchaseId(attempt)) !== first && stop.abort();
    await assert.rejects(client.payRequest(poor, bill, { onAttempt, signal: stop.signal }), sdk.UndecidedError);
    assert.equal(await declined(), undecided);
  });

  const topUp = (to: string) => client.pay(rich, client.prepare({ payer: rich.address, payee: to, amount: 100n }));

  await t.test("a tap prompts once, however many were declined", async () => {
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
    for (let taps = 0; taps < 3; taps++) assert.deepEqual(await tap(), ["declined", 1]);
    await topUp(poor.address);
    assert.deepEqual(await tap(), ["paid", 1]);
  });

  await t.test("a decline is safe only once no earlier attempt can pay", async () => {
    const isSafe = async (sale: object, stopsAtOnce: boolean) => {
      const [stop, bill] = [new AbortController(), client.newRequest({ payee, amount: 10n, ...sale })];
      const options = { signal: stop.signal, onDeclined: () => stopsAtOnce && stop.abort() };
      const no = await client.payRequest(sdk.Key.generate(), bill, options).catch((failure) => failure);
      assert.ok(no instanceof sdk.DeclinedError);
      return sdk.safeToPayAfresh(no);
    };
    const heldUpAttemptIsReported = async () => {
      const [poor, link] = [sdk.Key.generate(), client.newRequest({ payee, amount: 10n, ...lasting })];
      const earlier = sdk.purchaseOf(link, poor.address, { retry: 1, expiry: link.since! + 20 });
      let late: Promise<unknown> | undefined;
      const onDeclined = () => (late = topUp(poor.address).then(() => client.pay(poor, earlier)));
      const { id } = await client.payRequest(poor, link, { onDeclined }).finally(() => late);
      return id === sdk.purchaseId(earlier);
    };
    const lasting = { lifetimeMs: 86_400_000 };
    const cases = [isSafe({}, true), isSafe({ open: true }, false), isSafe(lasting, true), isSafe(lasting, false)];
    assert.deepEqual(await Promise.all([...cases, heldUpAttemptIsReported()]), [true, false, false, true, true]);
  });

  await t.test(
    "a person who signs too late for a link is asked again, and that is sent only near its expiry",
    async () => {
      let attempts = 0;
      const sign = async (digest: Uint8Array) => (await sleep(attempts === 1 ? 22_000 : 0), rich.sign(digest));
      const link = client.newRequest({ payee, amount: 10n, lifetimeMs: 86_400_000 });
      const paid = await client.payRequest({ publicKey: rich.publicKey, sign }, link, { onAttempt: () => attempts++ });
      assert.ok(paid.expiry * 1000 - paid.time < 23_000);
    },
  );

  await t.test("a node that hides the protocol hides no payment", async () => {
    const [poor, bill] = [sdk.Key.generate(), client.newRequest({ payee, amount: 10n })];
    const { receipt } = await client.payRequest(poor, bill).catch((declined) => declined);
    await topUp(poor.address);
    const paid = await client.payRequest(poor, bill);
    const node = new Connection(devnet.validators[0]!);
    t.after(() => node.close());
    await node.opened(30_000);
    const [network, status] = await Promise.all(
      ["kestrel_network", "kestrel_status"].map((method) => node.call<any>(method, {}, 30_000)),
    );
    const ask = (method: string, params: object) =>
      node.call<any>(method, { ...params, wait: "final", proof: true }, 30_000);
    const [decline, payment] = [
      await ask("kestrel_payment", { id: receipt.id }),
      await ask("kestrel_request", { request: bill }),
    ];
    const { protocol, file_hash, unit, ...genesis } = network.genesis;
    const url = await serve(t, 0, {
      kestrel_network: () => ({ ...network, genesis }),
      kestrel_status: () => status,
      kestrel_send: () => decline,
      kestrel_payment: () => decline,
      kestrel_request: () => payment,
    });
    const misled = await sdk.Client.connect({ urls: [url], chainId: client.network.chainId });
    assert.equal((await misled.payRequest(poor, bill).finally(() => misled.close())).id, paid.id);

    const [shop, payroll] = await Promise.all(
      [0, 1].map(() => sdk.Client.connect({ urls: [url, devnet.validators[0]!] })),
    );
    t.after(() => (shop!.close(), payroll!.close()));
    const sell = async () => shop!.newRequest({ payee, amount: 1n, lifetimeMs: 86_400_000 });
    for (let tries = 0; tries < 50 && !(await sell().catch(() => sleep(100)));) tries++;
    await sell();
    await payroll!.payOut(rich, { id: "May", rows: [{ payee, amount: 1n }] });
  });

  await t.test("an attempt that expires does not hide that another has paid", async () => {
    await assert.rejects(client.waitForRequest({ ...request, reference: "unpaid" }), sdk.RequestExpiredError);
    assert.equal((await client.payRequest(rich, request)).id, paid.id);
    assert.equal((await client.payRequest(rich, plain)).id, retried.id);
  });

  // The shop's client may hear the lie too, so it makes both links first.
  const links = [0, 9000].map((fastMs) => ({
    fastMs,
    link: client.newRequest({ payee, amount: 10n, lifetimeMs: 86_400_000 }),
  }));
  for (const { fastMs, link } of links)
    await t.test(`a late time does not stretch a link's attempt, on a clock ${fastMs} ms fast`, async (t) => {
      const [began, { now }, { call }] = [Date.now(), Date, Connection.prototype];
      t.mock.method(Date, "now", () => now() + fastMs);
      t.mock.method(Connection.prototype, "call", async function (this: Connection, ...asked: Parameters<typeof call>) {
        const answer: any = await call.apply(this, asked);
        return asked[0] === "kestrel_status" ? { ...answer, slot: answer.slot + 14 } : answer;
      });
      const sign = async (digest: Uint8Array) => rich.sign(digest);
      const wallet = await sdk.Client.connect({ urls: devnet.validators });
      t.after(() => wallet.close());
      await sleep(2100); // It then asks for the time again.
      const paid = await wallet.payRequest({ publicKey: rich.publicKey, sign }, link);
      assert.ok(paid.expiry * 1000 - began > 25_000, "the wallet did not take the late time");
      assert.ok(paid.expiry * 1000 - now() < 22_000);
    });
});
