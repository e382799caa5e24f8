import assert from "node:assert/strict";
import { test } from "node:test";
import { type Capture, Capturer, captureStep } from "../src/capture.js";
import * as sdk from "../src/index.js";
import { withSale } from "../src/sale.js";
import { sleep } from "../src/wait.js";
import { network, payer, purchase } from "./vectors.js";
import { Virtual } from "./virtual.js";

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
function capture(script: Record<string, any>, terms: Partial<Capture>, level: sdk.Level = "final", index?: object) {
  const chain = {
    network,
    time: async () => 1e12,
    finalSeq: () => 0,
    noteFinal() {},
    suspectNode: () => 1,
    pay: async (_: unknown, sent: unknown) => sent,
  };
  const step = captureStep({ hold: id, ...terms });
  return new Capturer(
    { ...chain, finalHold: () => script.hold(id, {}), ...script } as any,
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

test("one node's record of a hold does not decide what is signed", async () => {
  const placed = withSale({ ...purchase(0), ...untouched } as sdk.Purchase, { hold_until: 2e9 });
  const lies = [
    { parts: [{ payee: payer.address, amount: "99" }] },
    { held: "1" },
    { amount: "1", held: "1" },
    { reference: "other" },
  ];
  for (const said of lies.map((lie) => ({ ...untouched, ...lie }))) {
    const script = { hold: async () => said, wait: async () => placed, finalHold: async () => untouched };
    const { amount, reference } = await capture(script, { all: true });
    assert.deepEqual([amount, reference], ["100", ""]);
  }
  await capture({ hold: async () => untouched, wait: async () => placed, finalHold: assert.fail }, { all: true });
});

test("another payment does not pass for an earlier step", async () => {
  const captures = [{ id, name: "0xca978112ca1bbdca", amount: "40" }]; // That is the name of "a".
  const script = { hold: async () => ({ ...untouched, held: "60", captures }), wait: async () => purchase(1) };
  await assert.rejects(capture(script, { amount: 40n, keepOpen: true, reference: "a" }), sdk.CaptureError);
});

test("keepOpen is true or false", () => {
  for (const keepOpen of [null, 0, "false"] as any[]) {
    assert.throws(() => captureStep({ hold: id, amount: 1n, reference: "a", keepOpen }), sdk.MalformedError);
  }
});

test("a step's reference must have only one form", async () => {
  const step = { amount: 1n, keepOpen: true, reference: "night 1 " };
  await assert.rejects(capture({ hold: async () => untouched }, step), sdk.MalformedError);
});

const closed = { hold: async () => undefined, wait: async () => ({ details: { kind: "hold" } }) };

/** A chain that has fences, and on which the ledger declines every attempt for a reason. */
const declining = (reason: sdk.Reason) => ({
  network: { chainId: network.chainId, committee: { protocol: 5 } },
  records: async () => ({ records: [] }),
  timekeeper: { beginProof() {}, async awaitProof() {} },
  pay: () => Promise.reject(new sdk.DeclinedError({ reason, salt: purchase(0).salt } as sdk.ProvenReceipt)),
});

test("only the ledger's decline shows that a hold is closed", async () => {
  await assert.rejects(capture({ ...closed, ...declining("hold_closed") }, { all: true }), sdk.HoldClosedError);
  await assert.rejects(capture({ ...closed, ...declining("withdrawn") }, { all: true }), sdk.UndecidedError);
  await assert.rejects(capture(closed, { all: true }), sdk.UndecidedError);
});

test("a capture's decline is safe only if it fences", async () => {
  const fenced = { hold: async () => untouched, wait: async () => placed, ...declining("payer_frozen") };
  assert.ok(sdk.safeToPayAfresh(await capture(fenced, { all: true }).catch((no) => no)));
  await assert.rejects(capture({ ...fenced, network }, { all: true }), sdk.UndecidedError);
  await assert.rejects(capture({ ...fenced, ...declining("overtaken") }, { all: true }), sdk.UndecidedError);
});

test("a capture that names a fence is not signed until the time is proven", async () => {
  const unproven = new Error("no final block is near the time");
  const timekeeper = { beginProof() {}, awaitProof: () => Promise.reject(unproven) };
  const script = { hold: async () => untouched, wait: async () => placed, ...declining("payer_frozen"), timekeeper };
  await assert.rejects(capture(script, { all: true }), (error: Error) => (error.cause ?? error) === unproven);
});

test("a capture at sealed waits for the seal of a no", async () => {
  const timeout = new Error("no seal came in time");
  await assert.rejects(
    capture(
      { ...closed, ...declining("hold_closed"), sealHold: () => Promise.reject(timeout) },
      { all: true },
      "sealed",
    ),
    timeout,
  );
  await assert.rejects(
    capture({ ...closed, ...declining("hold_closed"), sealHold: async () => {} }, { all: true }, "sealed"),
    sdk.HoldClosedError,
  );
});

test("a sealed capture is repeated after the nodes have pruned it", async () => {
  const step = { ...(await capture({ hold: async () => untouched }, { all: true })), level: "final" };
  const index = {
    hold: async () => ({ payment: { payee: shop.address, hold: { released: "0" } }, steps: [step] }),
    payment: async (_: unknown, { level }: sdk.LevelOptions) => ({ payment: { ...step, level } }),
  };
  const pruned = new sdk.RpcError({ code: 1, message: "", data: { reason: "pruned", retry: "never" } });
  const confirm = () => Promise.reject(new sdk.UndecidedError(id, pruned));
  assert.equal((await capture({ ...closed, confirm }, { all: true }, "sealed", index)).level, "sealed");
});

test("a capture with other parts is no repeat", async () => {
  const step = await capture({ hold: async () => untouched }, { all: true });
  const index = { hold: async () => ({ payment: { payee: shop.address, hold: { released: "0" } }, steps: [step] }) };
  const tipped = { all: true, parts: [{ payee: sdk.Key.generate().address, amount: 5n }] } as const;
  await assert.rejects(
    capture({ ...closed, ...declining("hold_closed"), confirm: async () => step }, tipped, "final", index),
    sdk.HoldClosedError,
  );
});

const placed = withSale({ ...purchase(0), ...untouched } as sdk.Purchase, { hold_until: 2e9 });

test("receipts prove a hold's steps without a second node, and only true ones", async () => {
  const first = { amount: 40n, keepOpen: true, reference: "a" };
  const made = await capture({ hold: async () => untouched }, first);
  const step = { id: sdk.purchaseId(made as sdk.Purchase), name: "0xca978112ca1bbdca", amount: "40" };
  const showing = (held: string, ...captures: object[]) => ({
    hold: async () => ({ ...untouched, held, captures }),
    wait: async (wanted: string) => (wanted === id ? placed : made),
    finalHold: () => Promise.reject(new Error("it takes two nodes")),
  });
  assert.equal(await capture(showing("60", step), first), made);
  assert.equal((await capture(showing("60", step), { all: true })).amount, "60");
  await assert.rejects(capture(showing("60", step), { amount: 61n }), { reason: "exceeds_hold" });
  const lies = [
    showing("1", step),
    showing("20", step, step),
    showing("1", { ...step, amount: "99" }),
    showing("60", { ...step, name: "0x00" }),
  ];
  for (const lie of lies) await assert.rejects(capture(lie, { all: true }), /two nodes/);
});

test("one node cannot refuse a capture by its unit", async () => {
  const liar = { hold: async () => ({ ...untouched, unit: "100" }), wait: async () => placed };
  assert.equal((await capture({ ...liar, finalHold: async () => untouched }, { amount: 62n })).amount, "62");
});

test("an index that fails does not second a closure", async () => {
  const index = { hold: () => Promise.reject(new Error("it is down")) };
  let honest = false;
  const script = {
    ...closed,
    hold: async () => (honest ? untouched : undefined),
    suspectNode: () => ((honest = true), 2),
  };
  assert.equal((await capture(script, { all: true }, "final", index)).amount, "100");
});

test("a capture that an earlier call makes during the probe is not called a no", async () => {
  const earlier = await capture({ hold: async () => untouched, wait: async () => ({}) }, { amount: 40n });
  const again = (indexCatchesUp: boolean) => {
    let seq = 0;
    const script = {
      ...closed,
      ...declining("hold_closed"),
      noteFinal: () => seq++,
      finalSeq: () => seq,
      confirm: async () => earlier,
    };
    const hold = async (_: sdk.Hex, { not_before }: { not_before: number }) => {
      const has = not_before > 0 && indexCatchesUp;
      return { payment: { ...untouched, hold: { state: has ? "captured" : "open" } }, steps: has ? [earlier] : [] };
    };
    return capture(script, { amount: 40n }, "final", { hold });
  };
  assert.deepEqual(await again(true), earlier);
  await assert.rejects(again(false), (error) => error instanceof sdk.HoldClosedError && !error.status);
});

test("a client's only node cannot misstate a hold", async () => {
  const said = (lie: object) => ({
    network: { ...network, committee: { protocol: 4 } },
    hold: async () => ({ ...untouched, ...lie, unproven: true }),
  });
  const index = { hold: async () => ({ payment: { hold: { held: "100" } } }) };
  const parts = [{ payee: payer.address, amount: "99" }];
  for (const second of [undefined, index]) {
    await assert.rejects(capture(said({ held: "1" }), { all: true }, "final", second), /only a node's word/);
  }
  assert.equal((await capture(said({}), { all: true }, "final", index)).amount, "100");
  assert.equal((await capture(said({ parts }), { amount: 100n })).amount, "1");
});

test("a node's word about a hold refuses a capture only if the index agrees", async () => {
  const made = await capture({ hold: async () => untouched }, { amount: 60n });
  const script = { hold: async () => ({ ...untouched, held: "10", unproven: true }), confirm: async () => made };
  const again = (hold?: object, ...steps: object[]) =>
    capture(
      script,
      { amount: 60n },
      "final",
      hold && { hold: async () => ({ payment: { ...untouched, hold }, steps }) },
    );
  await assert.rejects(again(), sdk.UndecidedError);
  await assert.rejects(again({ state: "open", held: "100" }), sdk.UndecidedError);
  await assert.rejects(again({ state: "open", held: "10" }), { reason: "exceeds_hold" });
  assert.deepEqual(await again({ state: "captured" }, made), made);
});

test("a slow receipt proves a hold that no second node can confirm", async (t) => {
  const clock = new Virtual(t);
  const wait = (_: unknown, { signal }: sdk.Options) => sleep(1600, signal).then(() => placed);
  for (const finalHold of [
    async () => ({ ...untouched, unproven: true }),
    () => Promise.reject(new Error("it takes two nodes")),
  ]) {
    const { amount } = await clock.until(capture({ hold: async () => untouched, wait, finalHold }, { all: true }));
    assert.equal(amount, "100");
  }
});

test("a repeated capture gets the first receipt, whatever becomes of its own attempt", async () => {
  const terms = { amount: 40n, keepOpen: true, reference: "a" };
  const made = await capture({ hold: async () => untouched }, terms);
  const captures = [{ id: sdk.purchaseId(made as sdk.Purchase), name: "0xca978112ca1bbdca", amount: "40" }];
  const wait = async (wanted: string) => (wanted === id ? placed : made);
  const denial = new sdk.RpcError({ code: 1, message: "", data: { reason: "key_expired", retry: "never" } });
  const decline = new sdk.DeclinedError({ reason: "payee_frozen" } as sdk.ProvenReceipt);
  for (const no of [new sdk.ExpiredError(id), new sdk.DeniedError(id, denial), decline]) {
    const leaving = (after: object) => {
      let hold: object = untouched;
      return capture({ hold: async () => hold, wait, pay: () => ((hold = after), Promise.reject(no)) }, terms);
    };
    assert.equal(await leaving({ ...untouched, held: "60", captures }), made);
    await assert.rejects(leaving(untouched), no instanceof sdk.DeniedError ? no : sdk.UndecidedError);
  }
});
