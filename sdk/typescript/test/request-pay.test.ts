import assert from "node:assert/strict";
import { test } from "node:test";
import * as sdk from "../src/index.js";
import { Devnet } from "./devnet.js";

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
    assert.ok(seconds > 45);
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

  await t.test("an attempt that expires does not hide that another has paid", async () => {
    await assert.rejects(client.waitForRequest({ ...request, reference: "unpaid" }), sdk.RequestExpiredError);
    assert.equal((await client.payRequest(rich, request)).id, paid.id);
    assert.equal((await client.payRequest(rich, plain)).id, retried.id);
  });
});
