import assert from "node:assert/strict";
import { test } from "node:test";
import { accepted, connectWithoutHedging, settled } from "./scripted.js";
import { payer, purchase } from "./vectors.js";

test("a crowd of payments is sent before its receipts are asked for, and all are paid", async (t) => {
  let [signed, askedEarly] = [0, 0];
  const client = await connectWithoutHedging(t, {
    kestrel_send: () => accepted,
    kestrel_payment: () => ((askedEarly += Number(signed < 1000)), settled("final")),
  });
  const signature = payer.sign(new Uint8Array(32));
  t.mock.method(payer, "sign", () => (signed++, signature));
  await Promise.all(Array.from({ length: 3000 }, () => client.pay(payer, purchase(0))));
  assert.equal(askedEarly, 0);
});
