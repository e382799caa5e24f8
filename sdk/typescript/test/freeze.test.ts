import assert from "node:assert/strict";
import { test } from "node:test";
import { DecodedAct, describesAct } from "../src/act.js";
import { parseFreezes } from "../src/freeze.js";
import * as sdk from "../src/index.js";
import { network, vectors } from "./vectors.js";

test("freezes and seizures have the bytes of the vectors", async () => {
  const keys = vectors.freezes.keys.map(({ seed }: { seed: string }) => sdk.Key.fromSeed(seed));
  for (const { digest, encoded, receipt, record, freezes } of vectors.freezes.acts) {
    const [{ kind, version }, { payer: account, payee: to, amount, reference, expiry }] = [receipt.act, receipt];
    const order = {
      kind,
      account,
      reference,
      ...{ freeze: { receiving: true }, seize: { to, amount } }[kind as string],
    };
    const frame = { chainId: network.chainId, version, deadline: 1_800_003_600 };
    const signed = await sdk.signCase(kind === "seize" ? keys : [keys[0]], order, frame);
    assert.deepEqual(signed, receipt.act);
    const act = new DecodedAct(signed);
    assert.deepEqual([act.digest, act.id(expiry), act.wrap(2, expiry)], [digest, receipt.id, encoded]);
    assert.deepEqual(parseFreezes(account, { records: [{ key: "0x", owner: "0x", value: record }] }), freezes);
    assert.deepEqual(sdk.postings(receipt), kind === "seize" ? [{ from: account, to, amount, type: "moved" }] : []);
    assert.ok(describesAct(signed, receipt));
    assert.ok(!describesAct({ ...signed, kind: kind === "freeze" ? "unfreeze" : "freeze" }, receipt));
  }
});
