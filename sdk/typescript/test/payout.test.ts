import assert from "node:assert/strict";
import { test } from "node:test";
import { join, toHex, u32, u64 } from "../src/bytes.js";
import { agreedRecords } from "../src/confirmed.js";
import * as sdk from "../src/index.js";
import { otherForms } from "../src/name.js";
import { PayoutRun, listOf } from "../src/payout.js";
import { cleanPayoutName, payoutDayOf } from "../src/payout-date.js";
import { SLOT_MS } from "../src/purchase.js";
import { Seen } from "../src/seen.js";
import { network, payer as key, vectors } from "./vectors.js";
import { Virtual } from "./virtual.js";

const payee = sdk.Key.generate().address;
const refuse = (reason: string) => () =>
  Promise.reject(new sdk.RpcError({ code: 1, message: "scripted", data: { reason, retry: "never" } }));
const pruned = (id: sdk.Hex) => refuse("pruned")().catch((cause) => Promise.reject(new sdk.UndecidedError(id, cause)));
const [unbegun, paidInFull] = [
  { records: [] },
  { records: [{ value: toHex(join(u32(2e9), u32(1), u64(5), u64(0))) }] },
];

/** Pays rows of 5 at nodes that withhold proofs of records, and otherwise do as the script says. */
async function payOut(script: object, options: sdk.PayoutOptions = {}, rows = 1, id = "May") {
  const calls: any = {
    network: { ...network, committee: { protocol: 3 } },
    time: async () => 1e12,
    provenTime: () => calls.time(),
    balance: async () => ({ balance: "1000000" }),
    governance: async () => ({ reserve: "0" }),
    keys: { list: async () => ({ keys: [{ key: key.address, rights: ["payout"] }] }) },
    records: async (_: unknown, { level }: sdk.LevelOptions) => (level === "locked" ? unbegun : paidInFull),
    provenRecord: refuse("forbidden"),
    agreedRows: async () => unbegun,
    prove: async () => {},
    expectFinal() {},
    hasPassed: async () => false,
    agreedThat: async () => ({ met: false, alone: false }),
    pay: async () => {},
    ...script,
  };
  return new PayoutRun(
    calls,
    calls,
    calls.device ?? key,
    { id, rows: Array(rows).fill({ payee, amount: 5n }) },
    options,
  ).run();
}

const isUndecided = ({ results }: sdk.PayoutError) => results?.[0]?.state === "undecided";

test("a payout does not believe a node that gives no proof at all", async () => {
  let sent = false;
  const liar = { pay: async () => (sent = true), records: async () => (sent ? paidInFull : unbegun) };
  await assert.rejects(payOut({ ...liar, prove: pruned }), isUndecided);
});

test("a column's width counts characters", () => assert.ok(otherForms("𠮷ö").includes("𠮷ö" + " ".repeat(62))));

test("a payout that began under another form of its id is not paid again", async () => {
  for (const id of [
    "märz\r",
    "ma\u0308rz",
    "\ufeffma\u0308rz\r\n",
    " märz ",
    "märz        ",
    "märz\t\t",
    "    märz",
    "\t märz \t",
    "\ufeff  märz  \r\n",
  ]) {
    const { stateKey } = new PayoutRun({} as any, {} as any, key, { id, rows: [{ payee, amount: 5n }] }, {});
    const records = async (keys: string[]) => (keys.includes(stateKey) ? { records: [{ key: stateKey }] } : unbegun);
    await assert.rejects(payOut({ records }, { dryRun: true }, 1, "märz"), /has been used as/);
  }
});

const anyRows = async (keys: string[]) => ({ records: keys.map((key) => ({ key, value: toHex(new Uint8Array(24)) })) });
const begun = { records: async ([name]: string[]) => (name!.startsWith("0x05") ? paidInFull : unbegun), rows: anyRows };

test("rows that no node can prove take the ledger's decline, or in a dry run the word of two", async () => {
  const paidLongAgo = { ...begun, prove: pruned, agreedRows: anyRows };
  const decline = (reason: sdk.Reason) => () => Promise.reject(new sdk.DeclinedError({ reason } as sdk.ProvenReceipt));
  assert.deepEqual(await payOut({ ...paidLongAgo, payProven: decline("already_paid") }), [{ state: "already_paid" }]);
  await assert.rejects(payOut({ ...paidLongAgo, payProven: decline("payout_changed") }), isUndecided);

  const dryRun = (names: string[], liars: number) => {
    const agreedRows = (keys: sdk.Hex[]) =>
      agreedRecords(names, keys, async (node) => (node < liars ? anyRows(keys) : unbegun) as any);
    return payOut({ ...paidLongAgo, agreedRows }, { dryRun: true });
  };
  assert.equal((await dryRun(["a", "b"], 2))[0]!.state, "already_paid");
  await assert.rejects(dryRun(["a", "b"], 1), /two nodes/);
  await assert.rejects(dryRun(["a", "a", "b"], 2), /two nodes/);
  await assert.rejects(dryRun(["a", "b", "c"], 1), sdk.ProofError);
});

test("sliced nodes are one witness, and a node that refuses the caller is none", async () => {
  const poll = (...nodes: (object | (() => Promise<never>))[]) =>
    agreedRecords(
      nodes.map((_, node) => `${node}`),
      ["0x"],
      async (node) => {
        const said = nodes[node];
        return typeof said === "function" ? said() : said;
      },
    );
  const sliced = { ...unbegun, sliced: true };
  await assert.rejects(poll(sliced, sliced, paidInFull), /two nodes/);
  assert.deepEqual(await poll(sliced, sliced), unbegun);
  await assert.rejects(poll({ ...paidInFull, sliced: true }, sliced), /two nodes/);
  assert.deepEqual(await poll(paidInFull, refuse("unauthorized")), paidInFull);
});

test("a payout leaves the reserves that its account already keeps", async () => {
  const standing = { records: [{ value: toHex(join(u64(0), u64(4096), u32(2), new Uint8Array(1))) }] };
  const keeping = (balance: string) => ({
    balance: async () => ({ balance }),
    governance: async () => ({ reserve: "10" }),
    records: async ([name]: string[]) => (name?.startsWith("0x00") ? standing : unbegun),
  });
  await assert.rejects(payOut(keeping("34"), { dryRun: true }), { reason: "funds" });
  await payOut(keeping("35"), { dryRun: true });
});

test("a payout that is the first to exceed a crowded ledger's free storage is refused", async () => {
  const crowded = (balance: string, records_size: number) => ({
    balance: async () => ({ balance }),
    governance: async () => ({ reserve: "10", record_limit: 2 ** 20, records_size }),
  });
  await payOut(crowded("14", 2 ** 17), { dryRun: true });
  await assert.rejects(payOut(crowded("14", 2 ** 19), { dryRun: true }), { reason: "funds" });
  await payOut(crowded("15", 2 ** 19), { dryRun: true });
  await assert.rejects(payOut(crowded("1000", 2 ** 20), { dryRun: true }), { reason: "funds" });
});

test("a row that a node denies is not called unpaid", async () => {
  const denial = new sdk.DeniedError("0x", new sdk.RpcError({ code: 1301, message: "scripted" }));
  await assert.rejects(payOut({ pay: () => Promise.reject(denial), rows: async () => unbegun }), isUndecided);
});

test("another list's number and total prove no row", async () => {
  const liar = { ...begun, provenRecord: async () => paidInFull, prove: refuse("expired") };
  for (const dryRun of [false, true]) await assert.rejects(payOut(liar, { dryRun }), /a node calls it paid/);
});

test("one node cannot make a payout look changed", async () => {
  const hiding = { ...begun, rows: async () => unbegun, confirmed: async () => paidInFull, agreedRows: anyRows };
  assert.equal((await payOut(hiding))[0]!.state, "already_paid");
});

test("a payout that fails calls no row paid on a node's word", async () => {
  let sent = 0;
  const pay = async () => sent++ > 0 && Promise.reject(new sdk.ClosedError());
  await assert.rejects(payOut({ pay, prove: pruned }, {}, 2), isUndecided);
});

test("doubtful input is refused, also in a dry run", async () => {
  const inCents = { governance: async () => ({ reserve: "0", unit: "10000" }) };
  await assert.rejects(payOut(inCents, { dryRun: true }), /row 1: .* smallest unit/);
  await assert.rejects(payOut({}, { dryRun: null as any }), sdk.MalformedError);
  for (const id of ["mä\trz", " \r\n"]) await assert.rejects(payOut({}, { dryRun: true }, 1, id), sdk.MalformedError);
});

const inVersion5 = { network: { ...network, committee: { protocol: 5 } } };

test("a payout's name is cleaned and dated as in the vectors", async () => {
  const { names, row } = vectors.version_5.payouts;
  for (const { name, clean, day } of names) assert.deepEqual([cleanPayoutName(name), payoutDayOf(name)], [clean, day]);

  const sent: sdk.Hex[] = [];
  const script = { ...inVersion5, time: async () => 1.8e12, pay: async (p: sdk.Purchase) => sent.push(p.details!.raw) };
  await payOut(script, {}, 1, `\ufeff${names[0].name} \r\n`);
  const withoutPlan = (raw: string) => [raw.slice(0, 44), raw.slice(68)];
  assert.deepEqual(sent.map(withoutPlan), [withoutPlan(row.details.raw)]);
});

test("only the ledger's decline, or a dry run, says that a payout's date will not do", async () => {
  const decline = (reason: sdk.Reason) => () => Promise.reject(new sdk.DeclinedError({ reason } as sdk.ProvenReceipt));
  for (const [id, reason] of Object.entries({ May: "date", "2001-10-11": "date", "2001-08-05": "closed" })) {
    await assert.rejects(payOut(inVersion5, { dryRun: true }, 1, id), { reason });
    await assert.rejects(payOut({ ...inVersion5, payProven: decline("payout_date") }, {}, 9, id), { reason });
    const hiding = { ...inVersion5, rows: async () => unbegun, payProven: decline("already_paid") };
    await assert.rejects(payOut(hiding, {}, 9, id), { reason: "incomplete" });
  }
  for (const id of ["2001-10-10", "2001-08-06"]) await payOut(inVersion5, { dryRun: true }, 1, id); // It is 2001-09-09.
});

test("a slow payout ends soon after its first failure", async (t) => {
  const clock = new Virtual(t);
  const began = clock.now;
  const closed = { pay: () => Promise.reject(new sdk.ClosedError()) };
  await assert.rejects(clock.until(payOut(closed, { rate: 2 }, 100)), sdk.PayoutError);
  assert.ok(clock.now - began < 2000, `it took ${clock.now - began} ms`);
});

test("a row that another run has just paid is not looked for in an older state", async () => {
  const overtaken = {
    pay: () => Promise.reject(new sdk.DeclinedError({ reason: "already_paid", seq: 7 } as sdk.ProvenReceipt)),
    rows: async ([key]: string[], seq: number) =>
      seq >= 7 ? { records: [{ key, value: toHex(new Uint8Array(24)) }] } : unbegun,
    provenRecord: async () => paidInFull,
  };
  assert.equal((await payOut(overtaken))[0]!.state, "already_paid");
});

test("one node's time does not close a payout", async () => {
  const late = { ...begun, time: async () => 3e12, confirmed: async () => paidInFull, agreedRows: anyRows };
  assert.equal((await payOut(late))[0]!.state, "already_paid");
  await assert.rejects(payOut({ ...late, hasPassed: async () => true }), { reason: "closed" });
  const confirmed = async () => ({ ...paidInFull, proof: { headers: [{ slot: 4e9 }] } });
  await assert.rejects(payOut({ ...late, confirmed }), { reason: "closed" });
});

test("the nodes are not asked for each pruned row", async () => {
  let asked = 0;
  const prove = (id: sdk.Hex) => (asked++, pruned(id));
  await payOut({ ...begun, prove, agreedRows: anyRows }, { dryRun: true }, 100);
  assert.equal(asked, 16);
});

test("a silent node is not asked for each batch of records", async () => {
  let asked = 0;
  const ask = async (node: number) => (node > 0 ? unbegun : (asked++, Promise.reject(new sdk.ClosedError())));
  await agreedRecords(["a", "b", "c"], Array(1000).fill("0x06"), ask);
  assert.equal(asked, 1);
});

test("one node cannot hide paid rows from a dry run", async () => {
  const hidden = {
    agreedThat: async (_: sdk.Hex, holds: (found: object) => boolean) => ({ met: holds(paidInFull) }),
    confirmed: async () => paidInFull,
  };
  const dryRun = (script: object) => payOut({ ...hidden, ...script }, { dryRun: true });
  assert.equal((await dryRun({ agreedRows: anyRows }))[0]!.state, "already_paid");
  await assert.rejects(dryRun({}), { reason: "changed" });
  await assert.rejects(dryRun({ hasPassed: async () => true }), { reason: "closed" });
});

test("a dry run states only what is proven", async () => {
  const dryRun = async (script: object) => {
    const [{ state, unproven }] = (await payOut(script, { dryRun: true })) as [sdk.RowResult];
    return [state, unproven];
  };
  assert.deepEqual(await dryRun({}), ["unpaid", true]);
  assert.deepEqual(await dryRun({ agreedThat: async () => ({ met: false, alone: true }) }), ["undecided", true]);
  assert.deepEqual(await dryRun(begun), ["already_paid", undefined]);
  assert.deepEqual(await dryRun({ ...begun, prove: pruned, agreedRows: anyRows }), ["already_paid", true]);
  const hiding = { ...begun, rows: async () => unbegun, confirmed: async () => paidInFull };
  await assert.rejects(payOut(hiding), { reason: "changed", message: /or the nodes hide them/ });
});

test("many earlier rows cost a proof each only if two nodes do not confirm them", async () => {
  for (const [agreedRows, want] of [
    [anyRows, 0],
    [async () => unbegun, 300],
  ]) {
    let proofs = 0;
    await payOut({ ...begun, agreedRows, prove: async () => proofs++ }, { dryRun: true }, 300);
    assert.equal(proofs, want);
  }
});

test("rows that a rival paid with the whole budget are not called unpaid", async () => {
  const pay = () => refuse("over_budget")().catch((cause) => Promise.reject(new sdk.DeniedError("0x", cause)));
  const [result] = await payOut({ pay, rows: anyRows, provenRecord: async () => paidInFull });
  assert.equal(result!.state, "already_paid");
});

test("a payout keeps pace with a slow signer", async (t) => {
  const clock = new Virtual(t);
  let [busyUntil, longest] = [0, 0];
  const pay = () => {
    busyUntil = Math.max(busyUntil, clock.now) + 50;
    longest = Math.max(longest, busyUntil - clock.now);
    return new Promise((paid) => setTimeout(paid, busyUntil - clock.now));
  };
  const device = { publicKey: key.publicKey, sign: (digest: Uint8Array) => key.sign(digest) };
  const provenRecord = async () => ({ records: [{ value: toHex(join(u32(2e9), u32(600), u64(3000), u64(0))) }] });
  await clock.until(payOut({ pay, device, provenRecord }, {}, 600));
  assert.ok(longest > 1000 && longest < 8000, `a row took ${longest} ms`);
});

test("a row's receipt without a seq does not spoil later reads", () => {
  const seen = new Seen(network);
  for (const seq of [undefined, "x", 5]) seen.noteReceipt({ level: "locked", seq } as any);
  assert.equal(seen.latest("locked"), 5);
});

test("one node cannot give an earlier row a false id", async () => {
  const { rows } = new PayoutRun({} as any, {} as any, key, { id: "May", rows: [{ payee, amount: 5n }] }, {});
  const value = toHex(join(u32(2e9), u32(1), u64(5), await listOf(key, rows)));
  const records = async () => ({ records: [{ value }] });
  const unchanged = { rows: anyRows, records, provenRecord: records };
  assert.match((await payOut(unchanged))[0]!.id!, /^0x/);
  assert.deepEqual(await payOut({ ...unchanged, prove: refuse("expired") }), [{ state: "already_paid" }]);
});

test("one node cannot give a row the id of this run's decline", async () => {
  const { rows } = new PayoutRun({} as any, {} as any, key, { id: "May", rows: [{ payee, amount: 5n }] }, {});
  const value = toHex(join(u32(2e9), u32(1), u64(5), await listOf(key, rows)));
  const hiding = { provenRecord: async () => ({ records: [{ value }] }) };
  assert.match((await payOut(hiding))[0]!.id!, /^0x/);
  const prove = () => Promise.reject(new sdk.DeclinedError({ reason: "already_paid" } as sdk.ProvenReceipt));
  assert.deepEqual(await payOut({ ...hiding, prove }), [{ state: "paid" }]);
});

test("the ids of many earlier rows are not worth a proof each", async () => {
  const payout = { id: "May", rows: Array(300).fill({ payee, amount: 5n }) };
  const { rows } = new PayoutRun({} as any, {} as any, key, payout, {});
  const value = toHex(join(u32(2e9), u32(300), u64(1500), await listOf(key, rows)));
  const records = async () => ({ records: [{ value }] });
  const unchanged = { rows: anyRows, records, provenRecord: records };
  assert.deepEqual((await payOut(unchanged, {}, 300))[0], { state: "already_paid" });
  const [agreed] = await payOut({ ...unchanged, agreedRows: anyRows }, {}, 300);
  assert.match(agreed!.id!, /^0x/);
  assert.equal(agreed!.idUnproven, true);
});

test("a row is called declined only once an interrupted run cannot pay it", async (t) => {
  const clock = new Virtual(t);
  const run = async (later: sdk.Reason | Error) => {
    const [began, told] = [clock.now, [] as string[]];
    const pay = async () => {
      const reason = clock.now - began > 11_000 ? later : "storage_reserve";
      if (reason instanceof Error) throw reason;
      const proof = { headers: [{ slot: Math.floor((1e12 + clock.now) / SLOT_MS) }] };
      throw new sdk.DeclinedError({ reason, proof } as sdk.ProvenReceipt);
    };
    const rows = later === "already_paid" ? anyRows : async () => unbegun;
    const script = { pay, rows, time: async () => 1e12 + clock.now };
    const ending = clock.until(payOut(script, { onResult: (_, { state }) => told.push(state) }));
    const [result] = await ending.catch((error: sdk.PayoutError) => error.results!);
    assert.deepEqual(told, [result!.state]);
    assert.ok(clock.now - began > 11_000);
    return result!.state;
  };
  assert.equal(await run("storage_reserve"), "declined");
  assert.equal(await run("already_paid"), "already_paid");
  assert.equal(await run(new sdk.ClosedError()), "undecided");
});

test("a row expires by the proven time, and not by a node's word", async () => {
  const expiries: number[] = [];
  const pay = async ({ expiry }: sdk.Purchase) => void expiries.push(expiry);
  await payOut({ pay, time: async () => 1e12 + 9000, provenTime: async () => 1e12 }).catch(() => {});
  assert.equal(expiries[0], 1e9 + 10);
});
