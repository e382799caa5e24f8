import { sha256 } from "@noble/hashes/sha2.js";
import { utf8ToBytes } from "@noble/hashes/utils.js";
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { toBigInt, toHex } from "../src/bytes.js";
import * as sdk from "../src/index.js";
import { KINDS } from "../src/kinds.js";
import { receiptLeaf } from "../src/proof.js";
import { vectors } from "./vectors.js";

/** What the Go code makes of a payment with two payees, of a kind that only tests know. */
const tipped = JSON.parse(
  readFileSync(new URL("../../../../internal/lab/kindtest/testdata/vector.json", import.meta.url), "utf8"),
);

test("a plain payment has one posting, and only if it was paid", () => {
  const paid = vectors.receipts.receipts[0];
  const leg = { from: paid.payer, to: paid.payee, amount: paid.amount, type: "moved" };
  assert.deepEqual(sdk.postings(paid), [leg]);
  assert.deepEqual(sdk.postings({ ...paid, outcome: "declined" }), []);
  assert.deepEqual(sdk.legs({ ...paid, outcome: "declined" }), [leg]);
  const types = (kind: string) => sdk.postings({ ...paid, act: { kind } }).map(({ type }) => type);
  assert.deepEqual(["issue", "redeem", "cap"].map(types), [["issued"], ["redeemed"], []]);
});

test("a new kind is refused until it has a row in the table, and needs nothing else", () => {
  assert.throws(() => sdk.postings(tipped.receipt), /knows no payment of the kind "tipped"/);
  KINDS.push({
    name: "tipped",
    code: 255,
    legs({ payer, payee, amount }, details) {
      const tip = toBigInt(details.subarray(20));
      return [
        { from: payer, to: payee, amount: `${BigInt(amount) - tip}`, type: "moved" },
        { from: payer, to: toHex(details.subarray(0, 20)), amount: `${tip}`, type: "moved" },
      ];
    },
  });
  const key = sdk.Key.fromSeed(toHex(sha256(utf8ToBytes("account 0"))));
  const purchase = { ...tipped.receipt, chain_id: tipped.chain_id };
  assert.equal(sdk.purchaseId(purchase), tipped.receipt.id);
  assert.equal(sdk.signPayment(purchase, key, 0, 7n), tipped.encoded);
  assert.equal(toHex(receiptLeaf(tipped.receipt)), tipped.leaf);
  assert.deepEqual(sdk.postings(tipped.receipt), tipped.postings);
  assert.ok(!sdk.paysRequest(tipped.receipt, purchase));
});
