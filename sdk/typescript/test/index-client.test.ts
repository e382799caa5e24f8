import assert from "node:assert/strict";
import { test } from "node:test";
import * as sdk from "../src/index.js";
import { sessionLogin } from "../src/login.js";
import { payer, purchase } from "./vectors.js";

const url = "https://index.example";
const refusal = (reason: string, headers = {}) => Response.json({ error: { reason } }, { status: 400, headers });

test("a sealed list does not wait for the seal of what is only locked", async (t) => {
  t.mock.method(globalThis, "fetch", async (target: string) => {
    const query = new URL(target).searchParams;
    if (Number(query.get("not_before")) > 3) return refusal("behind");
    return Response.json({
      payments: [{}],
      next: query.has("page") ? "" : "2",
      as_of: { locked: 9, final: 8, sealed: 3 },
    });
  });
  let payments = 0;
  for await (const _ of new sdk.Index({ url }).allHistory(payer.address, { level: "sealed" })) payments++;
  assert.equal(payments, 2);
});

for (const [name, others, aheadMs] of [
  ["each key in turn", [sdk.Key.generate()], 0],
  ["a login by its own clock", [], 86_400_000],
] as const) {
  test(`a private index is shown ${name}`, async (t) => {
    const now = Date.now() + aheadMs;
    const wanted = `Bearer ${await sessionLogin(payer, url, now)}`;
    t.mock.method(globalThis, "fetch", async (_: string, { headers }: any) => {
      if (headers.Authorization === wanted) return Response.json({ steps: [] });
      return refusal(headers.Authorization ? "forbidden" : "unauthorized", { Date: new Date(now).toUTCString() });
    });
    assert.deepEqual(await new sdk.Index({ url, keys: [...others, payer] }).hold(sdk.purchaseId(purchase(0))), {
      steps: [],
    });
  });
}
