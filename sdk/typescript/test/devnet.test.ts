import assert from "node:assert/strict";
import { once } from "node:events";
import net from "node:net";
import { type TestContext, after, before, test } from "node:test";
import * as sdk from "../src/index.js";
import { lackOfFunds } from "../src/payout-means.js";
import { settlesWithin } from "../src/wait.js";
import { Devnet, dated } from "./devnet.js";

const devnet = new Devnet();
const patient = { timeout: 180_000 };

before(() => devnet.start());
after(() => devnet.stop());

async function connect(t: TestContext, urls = devnet.validators): Promise<sdk.Client> {
  const client = await sdk.Client.connect({ urls });
  t.after(() => client.close());
  return client;
}

/** Each test has a shop of its own, which starts with nothing. */
function order(payee: string, amount: sdk.Amount | bigint, reference?: string): sdk.Order {
  return { payer: devnet.key(0).address, payee, amount, reference, lifetimeMs: 45_000 };
}

test("a wallet pays, and proves it", patient, async (t) => {
  const [client, shop] = [await connect(t), sdk.Key.generate().address];
  await assert.rejects(client.provenBalance(shop), sdk.NoAccountError);
  const receipt = await client.pay(devnet.key(0), client.prepare(order(shop, sdk.parseAmount("1.50"), "tea")));
  assert.deepEqual([receipt.outcome, receipt.amount, receipt.reference], ["paid", "1500000", "tea"]);
  const stored = JSON.parse(JSON.stringify(receipt));
  assert.equal(sdk.verifyReceipt(client.network, stored, stored.proof), "final");
  assert.equal((await client.provenBalance(shop)).balance, "1500000");
  const block = await client.block({ number: receipt.block, receipts: true });
  assert.equal(block.partials[receipt.part - 1]?.receipts?.[receipt.index]?.id, receipt.id);
  assert.equal((await (await connect(t, devnet.readers)).wait(receipt.id)).seq, receipt.seq);
});

test("a new wallet taps, pays once, and gets past a lane that is gone", patient, async (t) => {
  const [till, shop] = [await connect(t), sdk.Key.generate().address];
  const config = { urls: devnet.validators, chainId: till.network.chainId };
  for (const lane of [1, 99]) {
    const [request, attempts] = [till.newRequest({ payee: shop, amount: 7n }), [] as sdk.Hex[]];
    const onAttempt = (purchase: sdk.Purchase) => attempts.push(sdk.purchaseId(purchase));
    const { id } = await sdk.Client.tap(config, devnet.key(0), request, lane, { onAttempt });
    assert.deepEqual(attempts, [id]);
    assert.equal((await sdk.Client.tap(config, devnet.key(0), request, lane)).id, id);
    await assert.rejects(sdk.Client.tap(config, devnet.key(1), request, lane), sdk.RequestPaidError);
  }
  const request = till.newRequest({ payee: shop, amount: 7n });
  const elsewhere = { ...config, chainId: `0x${"1".repeat(64)}` };
  await assert.rejects(sdk.Client.tap(elsewhere, devnet.key(0), request, 0), sdk.WrongChainError);
  assert.equal((await till.provenBalance(shop)).balance, "14");
});

test("a tap whose connection breaks while it opens is undecided, and has paid", patient, async (t) => {
  const till = await connect(t);
  const request = till.newRequest({ payee: sdk.Key.generate().address, amount: 7n });
  const oneWay = net.createServer((wallet) => {
    const node = net.connect(Number(new URL(devnet.validators[0]!).port), "127.0.0.1");
    wallet.once("data", (upgrade) => node.write(upgrade));
    node.once("data", () => wallet.destroy());
    t.after(() => node.destroy());
  });
  await once(oneWay.listen(0, "127.0.0.1").unref(), "listening");
  const config = {
    urls: [`http://127.0.0.1:${(oneWay.address() as net.AddressInfo).port}`],
    chainId: request.chain_id,
  };
  // A starved validator may refuse a send.
  for (const paid = till.waitForRequest(request, { level: "provisional" }); !(await settlesWithin(paid, 200));) {
    await assert.rejects(sdk.Client.tap(config, devnet.key(0), request, 0), sdk.UndecidedError);
  }
  assert.equal((await till.waitForRequest(request)).payer, devnet.key(0).address);
});

test("revoking an absent key succeeds only if something goes with it", patient, async (t) => {
  const [client, locked] = [await connect(t), { level: "locked" } as const];
  const [owner, laptop, phone] = [sdk.Key.generate(), sdk.Key.generate(), sdk.Key.generate()];
  const as = (key: sdk.Signer) => sdk.onBehalfOf(owner.address, key);
  const owns = { rights: sdk.ALL_RIGHTS };
  await client.pay(devnet.key(0), client.prepare(order(owner.address, 5n)), locked);
  for (const addsKey of [true, false]) {
    await client.keys.authorize(owner, laptop.address, owns, locked);
    if (addsKey) await client.keys.authorize(as(laptop), phone.address, owns, locked);
    else await client.keys.setGuardian(as(laptop), { account: phone.address, delay_seconds: 60 }, locked);
    await client.keys.revoke(as(laptop), laptop.address, locked);
    if (addsKey) await assert.rejects(client.keys.revoke(as(phone), laptop.address, locked), sdk.NoSuchKeyError);
    await client.keys.revoke(owner, laptop.address, { level: "provisional" });
    await assert.rejects(client.keys.revoke(owner, laptop.address, locked), sdk.NoSuchKeyError);
  }
});

test("a mandate is held to its budget, and a guardian recovers the account", patient, async (t) => {
  const [client, locked] = [await connect(t), { level: "locked" } as const];
  const [owner, gym, fresh, guardian] = [
    sdk.Key.generate(),
    sdk.Key.generate(),
    sdk.Key.generate(),
    sdk.Key.generate(),
  ];
  const account = owner.address;
  const pay = (key: sdk.Signer, amount: bigint) =>
    client.pay(sdk.onBehalfOf(account, key), client.prepare({ ...order(gym.address, amount), payer: account }), locked);
  await client.pay(devnet.key(0), client.prepare(order(account, sdk.parseAmount("5"))), locked);
  await client.keys.authorize(owner, gym.address, sdk.mandate(gym.address, 30n, 3600), locked);
  assert.equal((await pay(gym, 20n)).signer, gym.address);
  await assert.rejects(pay(gym, 20n), { name: "DeniedError", reason: "over_budget" });
  assert.equal((await client.keys.list(account, locked)).keys[1]?.spent, "20");
  const request = client.newRequest({ payee: gym.address, amount: 8n, open: true });
  const collect = (extra: bigint) => client.payRequest(sdk.onBehalfOf(account, gym), request, { extra, ...locked });
  assert.equal((await collect(1n)).id, (await collect(0n)).id);
  await client.keys.revoke(owner, gym.address, locked);
  await assert.rejects(client.keys.revoke(owner, gym.address, locked), sdk.NoSuchKeyError);

  await client.keys.setGuardian(owner, { account: guardian.address, delay_seconds: 1 }, locked);
  await client.keys.stop(guardian, account, locked);
  await assert.rejects(pay(owner, 1n), { reason: "account_stopped" });
  const { time } = await client.keys.recover(guardian, account, fresh.address);
  while ((await client.block()).slot * 500 < time + 1000) await new Promise((resolve) => setTimeout(resolve, 100));
  await pay(fresh, 1n);
  await assert.rejects(pay(owner, 1n), { reason: "key_unknown" });
  assert.equal((await client.keys.list(account)).root, fresh.address);
});

test("an Ethereum wallet hands its account to another key", patient, async (t) => {
  const [client, wallet, laptop] = [await connect(t), devnet.ethereumSigner(), sdk.Key.generate()];
  const account = sdk.accountOf(wallet);
  await client.pay(devnet.key(0), client.prepare(order(account, sdk.parseAmount("5"))));
  await client.keys.authorize(wallet, laptop.address, { rights: sdk.ALL_RIGHTS });
  await client.keys.revoke(wallet, account);
  assert.deepEqual(
    (await client.keys.list(account)).keys.map(({ key }) => key),
    [laptop.address],
  );
});

test("equal orders at one instant are separate purchases", patient, async (t) => {
  const [client, shop] = [await connect(t), sdk.Key.generate().address];
  // Of three made in a row, at least two share their second of expiry.
  const purchases = [1, 2, 3].map(() => client.prepare(order(shop, 1n, "flat white")));
  await Promise.all(purchases.map((purchase) => client.pay(devnet.key(0), purchase)));
  assert.equal((await client.provenBalance(shop)).balance, "3");
});

test("a request is paid once, also after its expiry", patient, async (t) => {
  const [till, shop] = [await connect(t, devnet.readers), sdk.Key.generate().address];
  const sale = { payee: shop, amount: 1n, reference: "flat white", lifetimeMs: 15_000 };
  const [first, second, unpaid] = [till.newRequest(sale), till.newRequest(sale), till.newRequest(sale)];
  const tap = async (request: sdk.PaymentRequest, payer = devnet.key(0)) => {
    const wallet = await connect(t);
    return wallet.pay(payer, wallet.purchaseFor(sdk.parseRequest(sdk.formatRequest(request)), payer.address));
  };
  const [receipt] = await Promise.all([tap(first), tap(first), tap(second)]);
  await assert.rejects(tap(second, devnet.key(1)), { reason: "already_paid" });
  await assert.rejects(till.waitForRequest(unpaid), sdk.RequestExpiredError);
  await assert.rejects(tap(unpaid), sdk.ExpiredError);
  assert.equal((await tap(first)).seq, receipt.seq);
  assert.equal((await till.waitForRequest(first)).id, receipt.id);
  assert.equal((await till.provenBalance(shop)).balance, "2");
});

test("a declined payer tops up and pays the same request, and nobody else can", patient, async (t) => {
  const [till, wallet, shop] = [await connect(t, devnet.readers), await connect(t), sdk.Key.generate().address];
  const parts = [{ payee: devnet.key(2).address, amount: 1n }];
  const visit = async (terms: Partial<sdk.Sale>) => {
    const [payer, request] = [sdk.Key.generate(), till.newRequest({ payee: shop, amount: 10n, ...terms })];
    const tap = (key: sdk.Key) =>
      wallet.payRequest(key, sdk.parseRequest(sdk.formatRequest(request)), { extra: terms.open ? 2n : 0n });
    const sale = till.waitForRequest(request);
    await assert.rejects(tap(payer), { reason: "insufficient_funds" });
    await wallet.pay(devnet.key(0), wallet.prepare(order(payer.address, 100n)));
    const { id } = await tap(payer);
    assert.deepEqual([(await sale).id, (await tap(payer)).id], [id, id]);
    await assert.rejects(tap(devnet.key(1)), sdk.RequestPaidError);
  };
  await Promise.all([{}, { lifetimeMs: 86_400_000, open: true, parts }, { holdMs: 3_600_000, parts }].map(visit));
  assert.equal((await till.provenBalance(shop)).balance, "21");
});

test("a gate relays an offline wallet's payment past a lane that is gone", patient, async (t) => {
  const [gate, phone] = [await connect(t, devnet.readers), devnet.key(0)];
  const request = gate.newRequest({ payee: sdk.Key.generate().address, amount: 1n });
  const signed = await sdk.signOffline(phone, sdk.purchaseOf(request, phone.address), [9, ...gate.lanes()]);
  assert.ok(sdk.paysRequest(await gate.relay(JSON.parse(JSON.stringify(signed))), request));
});

test("a payout pays each row once, also when it is cut off and then run twice at once", patient, async (t) => {
  const [client, other, payee, crash] = [
    await connect(t),
    await connect(t),
    sdk.Key.generate().address,
    new AbortController(),
  ];
  const payout = {
    id: dated("January"),
    rows: Array.from({ length: 200 }, (_, i) => ({ payee, amount: 1n, reference: `${i % 150}` })),
  };
  const cutOff = { rate: 100, signal: crash.signal, onResult: () => crash.abort() };
  await assert.rejects(client.payOut(devnet.key(0), payout, cutOff), { reason: "incomplete" });
  await Promise.all([
    client.payOut(devnet.key(0), payout),
    other.payOut(devnet.key(0), { ...payout, rows: [...payout.rows].reverse() }),
  ]);
  await assert.rejects(client.payOut(devnet.key(0), { ...payout, rows: payout.rows.slice(1) }), { reason: "changed" });
  assert.equal((await client.provenBalance(payee)).balance, "200");
  for (const amounts of [[9n], [9n, 5n, 7n], [7n, 9n, 5n]])
    await client.payOut(devnet.key(0), { id: dated("extras"), rows: amounts.map((amount) => ({ payee, amount })) });
  assert.equal((await client.provenBalance(payee)).balance, "221");
  const rows = [...payout.rows.slice(0, 4), { payee, amount: 10n }, { payee, amount: 5n }];
  await Promise.allSettled([
    client.payOut(devnet.key(0), { id: dated("bonus"), rows }, { rate: 4 }),
    other.payOut(devnet.key(0), { id: dated("bonus"), rows: rows.slice(0, -1) }),
  ]);
  await client.payOut(devnet.key(0), { id: dated("bonus"), rows });
  assert.equal((await client.provenBalance(payee)).balance, "240");
  const spelt = (reference: string) => ({ id: dated("spelt"), rows: [{ payee, amount: 10n, reference }] });
  await Promise.allSettled([client.payOut(devnet.key(0), spelt("007")), other.payOut(devnet.key(0), spelt("7"))]);
  assert.equal((await client.provenBalance(payee)).balance, "250");
});

test("two runs of a payout at once both succeed, though their keys give them different lists", patient, async (t) => {
  const [client, owner, clerk] = [await connect(t), sdk.Key.generate(), await sdk.P256Key.generate()];
  await client.pay(devnet.key(0), client.prepare(order(owner.address, 100n)), { level: "locked" });
  await client.keys.authorize(owner, clerk.address, { rights: ["payout"], budget: 100n }, { level: "final" });
  const [payee, told] = [sdk.Key.generate().address, [] as number[]];
  const rows = Array.from({ length: 20 }, (_, i) => ({ payee, amount: 1n, reference: `${i}` }));
  const options = { rate: 20, onResult: (row: number) => told.push(row) };
  await Promise.all([
    client.payOut(owner, { id: dated("May"), rows }, options),
    client.payOut(sdk.onBehalfOf(owner.address, clerk), { id: dated("May"), rows: [...rows].reverse() }, options),
  ]);
  assert.deepEqual([(await client.provenBalance(payee)).balance, told.length], ["20", 40]);
});

test("a payout that its key or its account could not finish sends nothing", patient, async (t) => {
  const [client, owner, clerk, payee] = [
    await connect(t),
    sdk.Key.generate(),
    sdk.Key.generate(),
    sdk.Key.generate().address,
  ];
  await client.pay(devnet.key(0), client.prepare(order(owner.address, 10n)), { level: "locked" });
  const payout = { id: dated("wages"), rows: [1n, 2n, 3n].map((amount) => ({ payee, amount })) };
  const payOut = () => client.payOut(sdk.onBehalfOf(owner.address, clerk), payout);
  const authorize = (limits: object) =>
    client.keys.authorize(owner, clerk.address, { rights: ["payout"], ...limits }, { level: "locked" });
  await assert.rejects(payOut(), { reason: "denied" });
  for (const limits of [{ rights: ["pay"] }, { budget: 5n }, { max_payment: 2n }, { payees: [owner.address] }]) {
    await authorize(limits);
    await assert.rejects(payOut(), { reason: "denied" });
  }
  await authorize({ budget: 6n, max_payment: 3n, payees: [payee] });
  for (const state of ["paid", "already_paid"]) assert.ok((await payOut()).every((row) => row.state === state));

  const rows = Array(236_100).fill({ index: 0, payee, amount: "1" });
  const means = {
    balance: 239_490n,
    reserve: 10n,
    unit: 1n,
    stored: 0,
    reserves: 0,
    allRecords: 0,
    limit: 2 ** 33,
    frozen: false,
    stopped: false,
    key: undefined,
  };
  assert.equal(lackOfFunds(means, rows), undefined);
  assert.match(lackOfFunds({ ...means, balance: 239_489n }, rows)!, /must keep 0.00339/);
  assert.match(lackOfFunds({ ...means, frozen: true }, rows)!, /frozen/);
});

test("a reference comes back from a read node as it was written", patient, async (t) => {
  const [client, shop] = [await connect(t, devnet.readers), sdk.Key.generate().address];
  for (const reference of ["café", `order_${crypto.randomUUID()}`, "🍰".repeat(16), '\ufeff"<b>\\']) {
    const receipt = await client.pay(devnet.key(0), client.prepare(order(shop, 1n, reference)), { level: "locked" });
    assert.equal(receipt.reference, reference);
  }
});

test("the two ends of a purchase that is not paid", patient, async (t) => {
  const [client, shop] = [await connect(t), sdk.Key.generate().address];
  await assert.rejects(
    client.pay(devnet.key(0), client.prepare(order(shop, sdk.parseAmount("2000")))),
    sdk.DeclinedError,
  );
  const forgotten = client.prepare({ ...order(shop, 1n), lifetimeMs: 1000 });
  await assert.rejects(client.wait(sdk.purchaseId(forgotten)), sdk.ExpiredError);
  await assert.rejects(client.pay(devnet.key(0), forgotten), sdk.ExpiredError);
  assert.equal((await client.balance(shop)).balance, "0");
});

test("a wallet that crashed pays its saved purchase once", patient, async (t) => {
  const [first, shop] = [await connect(t), sdk.Key.generate().address];
  const saved = JSON.stringify(first.prepare(order(shop, 5n)));
  await first.pay(devnet.key(0), JSON.parse(saved), { level: "provisional" });
  first.close();
  const second = await connect(t, devnet.validators.toReversed());
  await second.pay(devnet.key(0), JSON.parse(saved));
  await second.pay(devnet.key(0), second.prepare(order(shop, 100n)));
  assert.equal((await second.provenBalance(shop)).balance, "105");
});

test("3,000 payments at once on one client all succeed", patient, async (t) => {
  const [client, key, shop] = [await connect(t), devnet.key(0), sdk.Key.generate().address];
  const purchases = Array.from({ length: 3000 }, () =>
    client.prepare({ payer: key.address, payee: shop, amount: 1n, lifetimeMs: 45_000 }),
  );
  const began = performance.now();
  const receipts = await Promise.all(
    purchases.map((one) => client.pay(key, one, { signal: AbortSignal.timeout(45_000) })),
  );
  t.diagnostic(`they took ${Math.round(performance.now() - began)} ms`);
  assert.deepEqual(
    receipts.map((receipt) => receipt.id),
    purchases.map(sdk.purchaseId),
  );
  assert.equal((await client.provenBalance(shop)).balance, "3000");
});

test("following no accounts shows nobody's receipts", patient, async (t) => {
  const client = await connect(t);
  const events = client.follow({ accounts: [] });
  await events.next();
  const { seq } = await client.pay(devnet.key(0), client.prepare(order(devnet.key(1).address, 1n)));
  for await (const { type, position, receipts = [] } of events) {
    assert.deepEqual(receipts, []);
    if (type === "final" && position.seq >= seq) break;
  }
});

test("a purchase that expired years before the chain began is expired", patient, async (t) => {
  const client = await connect(t);
  const ancient = { ...client.prepare(order(devnet.key(1).address, 1n)), expiry: 1_000_000_000 };
  await assert.rejects(client.pay(devnet.key(0), ancient, { signal: AbortSignal.timeout(30_000) }), sdk.ExpiredError);
});

test("a wallet keeps paying while its clock is set back and forward", patient, async (t) => {
  const [client, key, realNow] = [await connect(t), devnet.key(0), Date.now];
  for (const errorMs of [-50_000, 90_000]) {
    const wrong = t.mock.method(Date, "now", () => realNow() + errorMs);
    const purchase = client.prepare(order(devnet.key(1).address, 1n));
    const leftMs = purchase.expiry * 1000 - (await client.status()).slot * 500;
    assert.ok(leftMs > 0 && leftMs < 60_000, `it has ${leftMs} ms to live`);
    await client.pay(key, purchase);
    wrong.mock.restore();
  }
});

test("a shop sees and proves what Ethereum wallets pay", patient, async (t) => {
  const [client, shop] = [await connect(t), sdk.Key.generate().address];
  const events = client.follow({ accounts: [shop] });
  await events.next();
  for (const nonce of [0, 1]) {
    const hash = await devnet.transfer(nonce, shop, 7n);
    let told: sdk.Receipt | undefined;
    while (told?.transfer?.hash !== hash) told = (await events.next()).value?.receipts?.[0];
    const { proof, ...receipt } = await client.wait(sdk.transferId(hash));
    assert.deepEqual([receipt.id, receipt.payee, receipt.amount, receipt.outcome], [told.id, shop, "7", "paid"]);
    const lies: Partial<sdk.Receipt>[] = [
      { amount: "8" },
      { payee: receipt.payer },
      { payer: shop },
      { reference: "order 1" },
      { salt: "0x0102030405060708" },
      { transfer: undefined },
      { transfer: { ...told.transfer, nonce: 9 } },
      { transfer: { ...told.transfer, raw: `${told.transfer.raw}00` } },
    ];
    for (const lie of lies) {
      assert.throws(() => sdk.verifyReceipt(client.network, { ...receipt, ...lie }, proof), sdk.ProofError);
    }
  }
  assert.equal((await client.provenBalance(shop)).balance, "14");
});

/** On a busy machine the first node can lose its head start, and a client then rightly keeps another. */
async function connectToFirstValidator(t: TestContext): Promise<sdk.Client> {
  for (;;) {
    const client = await connect(t);
    if ((await client.status({ signal: t.signal })).lane === 0) return client;
    client.close();
  }
}

/** Pays many purchases through validator 0 while it fails, and has a shop follow through it too. */
async function payThrough(t: TestContext, signal: NodeJS.Signals): Promise<void> {
  const victim = devnet.pid(devnet.validators[0]!);
  const [client, shop] = [await connectToFirstValidator(t), sdk.Key.generate().address];
  const events = client.follow({ accounts: [shop] });
  await events.next();

  const purchases = Array.from({ length: 40 }, () => client.prepare(order(shop, 1n)));
  const pay = (purchase: sdk.Purchase) => client.pay(devnet.key(0), purchase);
  const early = purchases.slice(1, 20).map(pay);
  await client.pay(devnet.key(0), purchases[0]!, { level: "provisional" });
  const late = purchases.slice(20).map(pay);
  await new Promise(setImmediate); // They are on their way now.
  process.kill(victim, signal);
  try {
    await Promise.all([...early, ...late, pay(purchases[0]!)]);
    assert.notEqual((await client.status()).lane, 0);
  } finally {
    if (signal === "SIGSTOP") process.kill(victim, "SIGCONT");
  }

  // Once a later purchase is final, so is any second send of the others.
  const last = await pay(client.prepare(order(shop, 1000n)));
  assert.equal((await client.provenBalance(shop)).balance, "1040");
  let told: sdk.Receipt[] = [];
  for await (const { type, position, receipts = [] } of events) {
    if (type === "partial") told.push(...receipts.filter((r) => r.outcome === "paid"));
    if (type === "revoked") told = told.filter((r) => r.seq <= position.seq);
    if (type === "final" && position.seq >= last.seq) break;
  }
  assert.deepEqual(told.map((r) => r.id).sort(), [...purchases.map(sdk.purchaseId), last.id].sort());
}

test("a validator is paused in mid-payment, and each purchase is paid once", patient, async (t) => {
  await payThrough(t, "SIGSTOP");
  const resumed = await connect(t, devnet.validators.slice(0, 1));
  await resumed.time(); // It has no time to tell until it has caught up, however long this machine takes for that.
  await resumed.pay(devnet.key(0), resumed.prepare(order(devnet.key(1).address, 1n)));
});

// It comes last, because the validator stays dead.
test("a validator is killed in mid-payment, and each purchase is paid once", patient, (t) => payThrough(t, "SIGKILL"));
