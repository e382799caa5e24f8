import assert from "node:assert/strict";
import { test } from "node:test";
import { NoRecordError } from "../src/index.js";
import { as_of, connect, inTurn, settled } from "./scripted.js";
import { payer } from "./vectors.js";

test("records that are no list do not pass as proven", async (t) => {
  const client = await connect(
    t,
    { kestrel_records: () => ({ records: { 0: { key: "0x04", value: "0x" } }, as_of }) },
    { kestrel_records: () => ({ records: [], as_of }) },
  );
  await assert.rejects(client.provenRecord("0x04"), NoRecordError);
});

test("what a node adds to a receipt does not reach the caller", async (t) => {
  const answer = settled("final");
  const receipt = { ...answer.receipt, chain_id: as_of.hash, seal: {}, record: {} };
  const client = await connect(t, { kestrel_payment: () => ({ ...answer, receipt }) });
  assert.deepEqual(await client.wait(answer.id), { ...answer.receipt, level: "final", proof: answer.proof });
});

test("one false seq does not end a client's reads", async (t) => {
  const balance = (seq: number) => ({ account: payer.address, balance: "1", as_of: { ...as_of, seq } });
  const client = await connect(t, { kestrel_balance: inTurn(balance(2 ** 50), balance(2)) });
  await client.balance(payer.address);
  assert.equal((await client.balance(payer.address)).as_of.seq, 2);
});
