import assert from "node:assert/strict";
import { test } from "node:test";
import { DecodedAct } from "../src/act.js";
import { toHex } from "../src/bytes.js";
import * as sdk from "../src/index.js";
import { kindOf } from "../src/postings.js";
import { receiptLeaf } from "../src/proof.js";
import { refundOf } from "../src/refund-evidence.js";
import { namePayment } from "../src/refund-seizure.js";
import { Refundable } from "../src/refundable.js";
import { network, payer, vectors } from "./vectors.js";

const { refunds, seizure } = vectors.version_5.refunds;
const chain_id = network.chainId;

test("refunds and their evidence have the bytes that Go gives them", () => {
  for (const { plain, original, path, paid, book, refund, id, lane, nonce, encoded } of refunds) {
    const made = refundOf({ ...plain, chain_id }, { chain: chain_id, original, path, paid: paid ?? undefined }, book);
    assert.deepEqual(made, { ...refund, chain_id });
    assert.equal(sdk.purchaseId(made), id);
    assert.equal(sdk.signPayment(made, payer, lane, BigInt(nonce)), encoded);
  }
});

test("a path that no tree has is refused", () => {
  const { plain, original, book } = refunds[1];
  const path = { ...refunds[2].path, neighbour: refunds[1].path.neighbour };
  assert.throws(() => refundOf({ ...plain, chain_id }, { chain: chain_id, original, path }, book), sdk.ProofError);
});

test("a seizure's id covers the payment that it names", () => {
  const { receipt, leaf } = seizure;
  const describes = (changes: object) => kindOf(receipt).describes!({ ...receipt, ...changes });
  assert.equal(toHex(receiptLeaf(receipt)), leaf);
  const changes = [{}, { refunds: receipt.id }, { refunds: undefined }, { refunds: undefined, details: undefined }];
  assert.deepEqual(changes.map(describes), [true, false, false, false]);
});

test("a seizure that names a payment has the bytes that Go gives it", async () => {
  const [{ receipt }, { original, path, book }] = [seizure, refunds[0]];
  const committees = [{ epoch: 0, protocol: 5 }];
  const client = {
    network: { chainId: chain_id, genesis: {}, committees, committee: committees[0] },
    time: async () => 0,
  };
  const index = {
    status: async () => ({ chain_id }),
    payment: async () => ({ payment: original }),
    tally: async () => ({ book, path, epoch: 0 }),
    refunds: async () => ({ payments: [], as_of: {} }),
  };
  const { payer: account, payee: to, amount, reference, expiry } = receipt;
  const name = (changes: object) =>
    namePayment(new Refundable(client as any, index as any, original.id, account, {}), {
      kind: "seize",
      account,
      reference,
      to,
      amount,
      ...changes,
    });
  await assert.rejects(name({ amount: `${BigInt(amount) + 1n}` }), { reason: "exceeds_payment" });
  await assert.rejects(name({ to: account }), sdk.MalformedError);
  const signed = await sdk.signCase([payer], await name({}), { chainId: chain_id, version: 1, deadline: expiry });
  const theirs = new DecodedAct(receipt.act);
  assert.deepEqual([new DecodedAct(signed).digest, theirs.id(expiry)], [theirs.digest, receipt.id]);
  assert.equal(theirs.digest, seizure.digest);
});
