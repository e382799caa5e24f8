import assert from "node:assert/strict";
import { test } from "node:test";
import { toHex } from "../src/bytes.js";
import { captureNamed, partsDue } from "../src/hold.js";
import * as sdk from "../src/index.js";
import { withCapture, withRelease } from "../src/kind-capture.js";
import { receiptLeaf } from "../src/proof.js";
import { withSale } from "../src/sale.js";
import { network, payer, vectors } from "./vectors.js";

test("a plain payment has one posting, and only if it was paid", () => {
  const paid = vectors.receipts.receipts[0];
  const leg = { from: paid.payer, to: paid.payee, amount: paid.amount, type: "moved" };
  assert.deepEqual(sdk.postings(paid), [leg]);
  assert.deepEqual(sdk.postings({ ...paid, outcome: "declined" }), []);
  assert.deepEqual(sdk.legs({ ...paid, outcome: "declined" }), [leg]);
  const types = (kind: string) => sdk.postings({ ...paid, act: { kind } }).map(({ type }) => type);
  assert.deepEqual(["issue", "redeem", "cap"].map(types), [["issued"], ["redeemed"], []]);
});

const [split, hold, capture, release] = vectors.sales.payments.map(({ receipt }: any) => receipt);

test("a kind that the library does not know is refused", () => {
  assert.throws(
    () => sdk.postings({ ...split, details: { kind: "loan", raw: "0xf0" } }),
    /no payment of the kind "loan"/,
  );
});

test("splits, holds, captures and releases have the vectors' bytes and postings", () => {
  for (const { receipt, nonce, encoded, leaf, total, postings } of vectors.sales.payments) {
    const key = receipt.payer === payer.address ? payer : sdk.Key.fromSeed(vectors.sales.shop.seed);
    assert.equal(sdk.signPayment({ ...receipt, chain_id: network.chainId }, key, receipt.lane, BigInt(nonce)), encoded);
    assert.equal(toHex(receiptLeaf(receipt)), leaf);
    assert.deepEqual(sdk.postings(receipt), postings);
    assert.deepEqual([sdk.totalOf(receipt), sdk.receivedBy(receipt, receipt.payee)], [total, receipt.amount]);
    assert.equal(sdk.sourceOf(receipt), payer.address);
  }
  const plain = (receipt: sdk.Terms) => ({ ...receipt, amount: sdk.totalOf(receipt), details: undefined });
  for (const sale of [split, hold]) assert.deepEqual(withSale(plain(sale), sdk.saleOf(sale)), sale);
  assert.deepEqual(withCapture(plain(capture), sdk.captureOf(capture)!), capture);
  assert.deepEqual(withRelease(plain(release), hold.id, hold.payer), release);
});

test("a hold's record gives what is left, the parts that are due, and the earlier captures", () => {
  const open = sdk.readHold(vectors.sales.record);
  assert.deepEqual([open.id, open.payer, open.payee, open.held], [hold.id, hold.payer, hold.payee, "37900000"]);
  assert.deepEqual(partsDue({ ...open, held: open.amount }, 62_100_000n), sdk.captureOf(capture)!.parts);
  assert.deepEqual([captureNamed(open, "night 1")?.id, captureNamed(open, "night 2")], [capture.id, undefined]);
});

test("each step of a hold owes its parts what the ledger demands, even all that it takes", () => {
  for (const { hold: before, taken, due } of vectors.sales.dues) {
    const parts = partsDue(before, BigInt(taken));
    assert.deepEqual(parts, due);
    const terms = { hold: hold.id, from: hold.payer, keep_open: true, parts, ...(parts.length && { raised: 1 }) };
    const step = withCapture({ ...capture, amount: taken }, terms);
    assert.deepEqual([sdk.totalOf(step), sdk.captureOf(step)], [taken, terms]);
  }
});
