import assert from "node:assert/strict";
import { test } from "node:test";
import { type Capture, Capturer, captureStep } from "../src/capture.js";
import * as sdk from "../src/index.js";
import { network, payer, purchase } from "./vectors.js";

const [shop, id] = [sdk.Key.generate(), sdk.purchaseId(purchase(0))];
const untouched = {
  id,
  payer: payer.address,
  payee: shop.address,
  amount: "100",
  held: "100",
  reference: "",
  parts: [],
  captures: [],
};

/** Captures on a chain that does as the script says, and pays whatever it is sent. */
function capture(script: object, terms: Partial<Capture>, level: sdk.Level = "final", index?: object) {
  const chain = { network, time: async () => 1e12, finalSeq: () => 0, pay: async (_: unknown, sent: unknown) => sent };
  const step = captureStep({ hold: id, ...terms });
  return new Capturer(
    { ...chain, ...script } as any,
    shop,
    index as any,
    step,
    level,
    new AbortController().signal,
  ).run();
}

test("a capture does not build on a step that is then revoked", async () => {
  for (const terms of [{ all: true }, { amount: 100n }] as const) {
    const revoked = [{ ...untouched, held: "60", captures: [{ amount: "40" }] }];
    const hold = async (_: unknown, { level }: sdk.LevelOptions) =>
      (level === "provisional" && revoked.pop()) || untouched;
    assert.equal((await capture({ hold }, terms)).amount, "100");
  }
});

test("keepOpen is true or false", () => {
  for (const keepOpen of [null, 0, "false"] as any[]) {
    assert.throws(() => captureStep({ hold: id, amount: 1n, reference: "a", keepOpen }), sdk.MalformedError);
  }
});
