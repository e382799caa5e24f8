// What is saved or relayed is checked against its id, and nothing is sent otherwise.

import assert from "node:assert/strict";
import { test } from "node:test";
import * as sdk from "../src/index.js";
import { checkSigned } from "../src/relay.js";
import { accepted, as_of, connect, settled } from "./scripted.js";
import { payer, purchase, vectors } from "./vectors.js";

const [key, payee] = [sdk.Key.generate(), sdk.Key.generate().address];
const decomposed = (value: object) => JSON.parse(JSON.stringify(value).normalize("NFD"));

test("terms that a store has changed are refused", async (t) => {
  const send = t.mock.fn(() => accepted);
  const client = await connect(t, { kestrel_send: send });
  const altered = decomposed(client.prepare({ payer: key.address, payee, amount: 30n, reference: "café" }));
  await assert.rejects(client.pay(key, altered), sdk.AlteredError);
  await assert.rejects(client.track(key, altered).next(), sdk.AlteredError);
  await assert.rejects(client.cancelPurchase(key, altered), sdk.AlteredError);
  await assert.rejects(sdk.signOffline(key, altered, [0]), sdk.AlteredError);

  const original = client.newRequest({ payee, amount: 30n, reference: "café" });
  for (const request of [original, sdk.parseRequest(sdk.formatRequest(original))].map(decomposed)) {
    await assert.rejects(client.payRequest(key, request), sdk.AlteredError);
    await assert.rejects(client.waitForRequest(request), sdk.AlteredError);
    assert.throws(() => sdk.purchaseOf(request, key.address), sdk.AlteredError);
  }
  assert.equal(sdk.formatRequest(JSON.parse(JSON.stringify(original))), sdk.formatRequest(original));
  assert.equal(send.mock.callCount(), 0);
});

test("a gate relays only payments that are its purchase", async (t) => {
  const send = t.mock.fn(() => accepted);
  const gate = await connect(t, { kestrel_send: send });
  const request = gate.newRequest({ payee, amount: 30n });
  const ethereum = new sdk.EthereumSigner(sdk.Key.generate().address, async () => `0x${"1b".repeat(65)}`);
  for (const phone of [key, await sdk.P256Key.generate(), ethereum, sdk.onBehalfOf(sdk.Key.generate().address, key)]) {
    const signed = await sdk.signOffline(phone, sdk.purchaseOf(request, sdk.accountOf(phone)), [0, 1]);
    checkSigned(JSON.parse(JSON.stringify(signed)));
    for (const change of [{ amount: "31" }, { payer: payee }, { reference: "other" }] as const)
      await assert.rejects(gate.relay({ ...signed, purchase: { ...signed.purchase, ...change } }), sdk.MalformedError);
    await assert.rejects(gate.relay({ ...signed, payments: [`${signed.payments[0]!}00`] }), sdk.MalformedError);
  }
  assert.equal(send.mock.callCount(), 0);
});

test("a gate offers the lanes that its node sees at work", async (t) => {
  const { slot } = vectors.headers[0].header;
  const gate = await connect(t, { kestrel_status: () => ({ lane: 2, proposer: 0, next_proposer: 0, slot, as_of }) });
  for (let i = 0; i < 20; i++) assert.deepEqual(gate.lanes().slice(0, 2), [2, 0]);
});

test("a node that passes a payment on cannot call it denied", async (t) => {
  const deny = () => {
    throw { code: 1301, message: "a lie", data: { reason: "key_unknown", retry: "never", refused: true } };
  };
  const paid = settled("final");
  const honest = { kestrel_send: () => paid, kestrel_payment: () => paid };
  for (const scripts of [[{ kestrel_send: deny }, honest], [{ ...honest, kestrel_send: deny }]]) {
    const wallet = await connect(t, ...scripts);
    assert.equal((await wallet.pay(payer, purchase(0))).id, paid.id);
  }
});
