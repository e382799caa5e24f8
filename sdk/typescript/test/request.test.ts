import assert from "node:assert/strict";
import { test } from "node:test";
import { signMoney } from "../src/act.js";
import * as sdk from "../src/index.js";
import { PayoutRun, listOf } from "../src/payout.js";
import { purchaseOf } from "../src/request.js";
import { connect } from "./scripted.js";
import { payer, vectors } from "./vectors.js";

const valid: { request: sdk.PaymentRequest; uri: string; id: string }[] = vectors.requests.valid;
const request = valid[0]!.request;

test("a request has one spelling", () => {
  const refused: string[] = [...vectors.requests.invalid];
  for (const { request, uri } of valid) {
    assert.equal(sdk.formatRequest(request), uri);
    assert.deepEqual(sdk.parseRequest(new URL(uri).href), request);
    for (let length = 0; length < uri.length; length++) refused.push(uri.slice(0, length));
  }
  for (const uri of refused) assert.throws(() => sdk.parseRequest(uri), sdk.MalformedError, uri);
});

test("nothing that pays the zero address is made", async () => {
  const payee = `0x${"0".repeat(40)}` as const;
  assert.throws(() => sdk.formatRequest({ ...request, payee }), /zero address/);
  const frame = { chainId: request.chain_id, version: 0, deadline: request.expiry };
  await assert.rejects(signMoney(payer, { kind: "issue", amount: "1", to: payee }, frame), /zero address/);
});

test("a URI with any character changed is refused, or is exactly another request", () => {
  const { uri } = valid[1]!;
  const characters = ["", "é", "\ud83c", ...Array.from({ length: 128 }, (_, code) => String.fromCharCode(code))];
  for (let at = 0; at < uri.length; at++) {
    for (const changed of characters.map((character) => uri.slice(0, at) + character + uri.slice(at + 1))) {
      try {
        const read = sdk.parseRequest(changed);
        assert.equal(sdk.formatRequest(read), changed);
        assert.equal(read.reference, new URL(changed).searchParams.get("reference"));
      } catch (error) {
        if (!(error instanceof sdk.MalformedError)) throw error;
      }
    }
  }
});

test("only its own paid receipt pays a request", () => {
  const [paid, declined, duplicate] = vectors.receipts.receipts;
  assert.ok(sdk.paysRequest(paid, request));
  assert.ok(!sdk.paysRequest(declined, valid[1]!.request) && !sdk.paysRequest(duplicate, request));
  const changes = { chain_id: paid.id, payee: paid.payer, amount: "1", reference: "x", expiry: 1, salt: declined.salt };
  for (const [field, value] of Object.entries(changes)) {
    assert.ok(!sdk.paysRequest(paid, { ...request, [field]: value }), field);
  }
});

test("a wallet accepts only a request that it can pay now", async (t) => {
  const client = await connect(t, {});
  assert.equal(sdk.purchaseId(client.purchaseFor(request, payer.address)), valid[0]!.id);
  assert.throws(
    () => client.purchaseFor({ ...request, chain_id: vectors.payments[0].id }, payer.address),
    sdk.WrongChainError,
  );
  assert.throws(
    () => client.purchaseFor({ ...request, expiry: request.expiry + 3600 }, payer.address),
    sdk.MalformedError,
  );
});

test("requests with a version, their attempts and a payout's keys are those of the vectors", async () => {
  for (const { request, uri, request_id, attempt, purchase, id } of vectors.requests.marked) {
    assert.deepEqual(
      [sdk.parseRequest(uri), sdk.formatRequest(request), sdk.requestId(request)],
      [request, uri, request_id],
    );
    assert.equal(sdk.purchaseId(purchaseOf(request, attempt.payer, { ...attempt, extra: BigInt(attempt.extra) })), id);
    const receipt = { ...purchase, id, outcome: "paid" };
    assert.equal(sdk.paysRequest(receipt, request), !sdk.isReusable(request));
    for (const other of [{ amount: "12500001" }, { open: !request.open }, { hold_seconds: 1 }]) {
      assert.equal(sdk.paysRequest(receipt, { ...request, ...other }), false);
    }
  }
  const { name, purchase, key, row_key, list } = vectors.requests.payout;
  const rows = Array(2).fill({ payee: purchase.payee, reference: purchase.reference, amount: purchase.amount });
  const run = new PayoutRun(undefined!, undefined!, payer, { id: name, rows }, {});
  assert.deepEqual([run.stateKey, run.rows[1]!.name.replace("0x", "0x06")], [key, row_key]);
  assert.equal(`0x${Buffer.from(await listOf(payer, run.rows)).toString("hex")}`, list);
});

test("a program that knows no details cannot read a saved attempt that has some", () => {
  for (const retry of [0, 1]) {
    const purchase = purchaseOf(request, payer.address, { retry });
    const saved = JSON.parse(JSON.stringify(purchase));
    assert.equal(saved.salt, purchase.salt + (retry ? "/v2" : ""));
    for (const restored of [saved, { ...purchase }]) {
      assert.equal(sdk.signPayment(restored, payer, 0, 1n), sdk.signPayment(purchase, payer, 0, 1n));
    }
  }
});

test("a switch that is neither true nor false is refused", async (t) => {
  const [client, text] = [await connect(t, {}), "false" as unknown as boolean];
  for (const name of ["open", "reusable"]) {
    assert.throws(() => client.newRequest({ payee: request.payee, amount: 1n, [name]: text }), /true or false/);
  }
  await assert.rejects(sdk.Client.connect({ urls: [], hedge: text }), /true or false/);
});

test("an offline purchase is handed over unmarked, since every gate knows details", async () => {
  const signed = await sdk.signOffline(payer, purchaseOf(request, payer.address, { retry: 1 }), [0]);
  assert.equal(JSON.parse(JSON.stringify(signed)).purchase.salt, request.salt);
});

test("an attempt at a link does not take the link's expiry", () => {
  const link = vectors.requests.marked.map(({ request }: any) => request).find(({ since }: any) => since);
  assert.throws(() => sdk.purchaseOf(link, link.payee), /expiry of its own/);
});
