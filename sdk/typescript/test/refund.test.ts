// The refunder against a make-believe ledger and index, whose time and lag a test decides.
// The ledger is from before version 5. index.test.ts has the later refunds, on a real one.

import assert from "node:assert/strict";
import { test } from "node:test";
import * as sdk from "../src/index.js";
import { Refunder } from "../src/refund.js";
import { withSale } from "../src/sale.js";
import { connect } from "./scripted.js";
import { network, payer as customer } from "./vectors.js";

const DAY_MS = 86_400_000;

/** A shop that has been paid 10. */
class Shop {
  readonly key = sdk.Key.generate();
  now = 1_800_000_000_000;
  readonly ledger: sdk.IndexedPayment[] = [];
  /** What the index holds while it lags. */
  frozen: { count: number; time: number } | undefined;
  onQuery = () => {};
  /** What the index says of itself, and what its status adds to that. */
  scope = {};
  since: number | undefined;
  status = {};
  /** While it is set, every new purchase is declined. */
  broke = false;
  sale = this.execute({ payer: customer.address, payee: this.key.address, amount: "10" }).id;

  /** Returns the receipt that has the purchase's id, after executing the purchase if there is none. */
  execute(terms: Partial<sdk.Purchase>): sdk.IndexedPayment {
    const purchase = {
      chain_id: network.chainId,
      reference: "",
      expiry: 1,
      salt: `0x${"00".repeat(8)}`,
      ...terms,
    } as sdk.Purchase;
    const receipt = {
      ...purchase,
      id: sdk.purchaseId(purchase),
      outcome: this.broke ? "declined" : "paid",
      time: this.now,
      level: "final",
    } as unknown as sdk.IndexedPayment;
    if (!this.ledger.some(({ id }) => id === receipt.id)) this.ledger.push(receipt);
    return this.ledger.find(({ id }) => id === receipt.id)!;
  }

  lag(): void {
    this.frozen = { count: this.ledger.length, time: this.now };
  }

  afterQueries(n: number, act: () => void): void {
    this.onQuery = () => void (--n === 0 && act());
  }

  get refunded(): number {
    return this.ledger
      .filter(({ payee, outcome }) => payee === customer.address && outcome === "paid")
      .reduce((sum, { amount }) => sum + Number(amount), 0);
  }

  /** Without an amount, it asks for all that is left. */
  refund(amount?: bigint, reference?: string): Promise<sdk.IndexedPayment> {
    return this.ask(amount === undefined ? { all: true, reference } : { amount, reference });
  }

  async ask(what: object): Promise<sdk.IndexedPayment> {
    const client = {
      network,
      time: async () => this.now,
      pay: this.#pay,
      learnEpoch: async () => {},
      records: () => assert.fail("no refund names a fence"),
      timekeeper: { beginProof: async () => true, awaitProof: async () => {} },
      noteFinal: () => {},
      provePaid: () => assert.fail("no refund needs a proof"),
      confirm: ({ id }: sdk.IndexedPayment) => this.confirm(id),
    };
    return new Refunder(client, this.key, this.#index as any, { payment: this.sale, ...what } as sdk.Refund, {}).run();
  }

  confirm = async (id: sdk.Hex) => ({ ...this.ledger.find((one) => one.id === id), proof: {} }) as sdk.ProvenReceipt;

  readonly #pay = async (_: sdk.Signer, purchase: sdk.Purchase) => {
    if (this.now >= purchase.expiry * 1000) throw new sdk.ExpiredError(sdk.purchaseId(purchase));
    const receipt = this.execute(purchase) as sdk.ProvenReceipt;
    if (receipt.amount !== purchase.amount || receipt.reference !== purchase.reference)
      throw new sdk.SupersededError(receipt);
    if (receipt.outcome === "declined") throw new sdk.DeclinedError(receipt);
    return receipt;
  };

  #view() {
    const view = {
      held: this.ledger.slice(0, this.frozen?.count),
      as_of: { final_time: this.frozen?.time ?? this.now, since: this.since },
    };
    this.onQuery();
    return view;
  }

  /** It gives one refund to a page. */
  readonly #index = {
    status: async () => ({
      chain_id: network.chainId,
      scope: this.scope,
      as_of: { ...this.#view().as_of, ...this.status },
    }),
    payment: async (id: sdk.Hex) => {
      const { held, as_of } = this.#view();
      const payment = held.find((one) => one.id === id);
      if (!payment) throw new sdk.IndexError({ reason: "not_found", message: "" }, as_of as sdk.IndexAsOf);
      return { payment };
    },
    history: () => Promise.reject(new sdk.IndexError({ reason: "not_held", message: "" })),
    refunds: async (id: sdk.Hex, { page = "" }) => {
      const { held, as_of } = this.#view();
      const rest = held.filter(({ refunds }) => refunds === id).slice(page.length);
      return { payments: rest.slice(0, 1), next: rest.length > 1 ? `${page}x` : undefined, as_of };
    },
  };
}

for (const lagging of [false, true]) {
  test(`refunds stay within the payment, with an index that ${lagging ? "lags" : "is current"}`, async () => {
    const shop = new Shop();
    if (lagging) shop.lag();
    const first = await shop.refund(3n, "cake");
    await shop.refund(3n, "tea");
    assert.equal((await shop.refund(3n, "cake")).id, first.id);
    await assert.rejects(shop.refund(4n, "cake"), { reason: "reference_used" });
    await assert.rejects(shop.refund(undefined, "cake"), { reason: "reference_used" });
    await assert.rejects(shop.refund(5n, "soup"), { reason: "exceeds_payment" });
    assert.deepEqual([(await shop.refund()).amount, (await shop.refund()).amount], ["4", "4"]);
    await assert.rejects(shop.refund(undefined, "once more"), { reason: "exceeds_payment" });
    assert.equal(shop.refunded, 10);
  });
}

test("a late retry waits for an index that has not seen the first try", async () => {
  const shop = new Shop();
  shop.lag();
  const first = await shop.refund(3n, "cake");
  shop.now += DAY_MS;
  shop.afterQueries(5, () => (shop.frozen = undefined));
  assert.equal((await shop.refund(3n, "cake")).id, first.id);
  assert.equal(shop.refunded, 3);
});

test("an old decline is not the answer to a new call", async () => {
  const shop = new Shop();
  shop.lag();
  shop.broke = true;
  await assert.rejects(shop.refund(3n, "cake"), sdk.DeclinedError);
  shop.broke = false;
  shop.now += 1000;
  const made = await shop.refund(3n, "cake");
  assert.equal((await shop.refund(3n, "cake")).id, made.id);
  assert.equal(shop.refunded, 3);
});

test("tills that refund at once stay within the payment", async () => {
  const shop = new Shop();
  await Promise.allSettled([0, 0, 1, 1, 2, 2, 3, 3].map((item) => shop.refund(3n, `item ${item}`)));
  assert.equal(shop.refunded, 9);
});

test("a stranger's refund does not count", async () => {
  const shop = new Shop();
  shop.execute({
    payer: sdk.Key.generate().address,
    payee: shop.key.address,
    amount: "10",
    reference: "refund",
    refunds: shop.sale,
  });
  await shop.refund();
  assert.equal(shop.refunded, 10);
});

test("a refund waits for the index to get the payment, but not for one that never was", async () => {
  const shop = new Shop();
  shop.frozen = { count: 0, time: shop.now - 1000 };
  shop.afterQueries(3, () => (shop.frozen = undefined));
  await shop.refund();
  shop.sale = network.chainId;
  shop.afterQueries(3, () => (shop.now += 2000));
  await assert.rejects(shop.refund(), { reason: "not_refundable" });
});

test("a refund waits for a sale that may yet be paid", async () => {
  const shop = new Shop();
  const expiry = Math.ceil(shop.now / 1000) + 10;
  shop.sale = shop.execute({ payer: customer.address, payee: shop.key.address, amount: "7", expiry }).id;
  const revoked = shop.ledger.pop()!;
  shop.afterQueries(1, () => {
    shop.now += 2000;
    shop.afterQueries(4, () => shop.ledger.push(revoked));
  });
  assert.equal((await shop.refund()).amount, "7");
});

test("an issue of money has no payer to refund", async () => {
  const shop = new Shop();
  shop.ledger[0]!.payer = `0x${"00".repeat(20)}`;
  await assert.rejects(shop.refund(), { reason: "not_refundable" });
});

test("an index cannot send a refund to somebody else", async () => {
  const shop = new Shop();
  shop.ledger[0]!.payer = sdk.Key.generate().address;
  await assert.rejects(shop.refund(), sdk.ProofError);
});

test("an amount must be above zero, and needs a reference", async () => {
  await assert.rejects(new Shop().refund(0n, "nothing"), sdk.MalformedError);
  await assert.rejects(new Shop().refund(1n), sdk.MalformedError);
});

test("everything is given back only to a caller who asks for that", async () => {
  const shop = new Shop();
  for (const unclear of [
    {},
    { amount: undefined, reference: "cake" },
    { amount: null, reference: "cake" },
    { amount: "", reference: "cake" },
    { ammount: 3n, reference: "cake" },
    { all: false },
    { all: "false" },
    { all: true, amount: 3n, reference: "cake" },
    { all: true, ammount: 3n, reference: "cake" },
  ]) {
    await assert.rejects(shop.ask(unclear), sdk.MalformedError, Object.keys(unclear).join());
  }
  assert.equal(shop.refunded, 0);
});

test("a reference that cannot be sent is refused at once", async () => {
  const shop = new Shop();
  shop.onQuery = () => assert.fail("the index was asked");
  for (const reference of ["x".repeat(65), "two\nlines", 17, 0]) {
    await assert.rejects(shop.ask({ all: true, reference }), sdk.MalformedError);
  }
});

test("a repeated refund is proven, and is the index's word only if the nodes have pruned it", async () => {
  const shop = new Shop();
  const first = await shop.refund(1n, "first");
  assert.ok("proof" in (await shop.refund(1n, "first")));
  shop.confirm = async () => ({ ...first, amount: "2" }) as unknown as sdk.ProvenReceipt;
  await assert.rejects(shop.refund(1n, "first"), sdk.ProofError);
  const pruned = new sdk.RpcError({ code: 1, message: "", data: { reason: "pruned", retry: "elsewhere" } });
  shop.confirm = (id) => Promise.reject(new sdk.UndecidedError(id, pruned));
  assert.deepEqual(await shop.refund(1n, "first"), first);
});

test("a refund is not refused on the status of another index", async () => {
  const shop = new Shop();
  shop.lag();
  shop.sale = shop.execute({ payer: customer.address, payee: shop.key.address, amount: "5" }).id;
  shop.status = { final_time: shop.now + DAY_MS };
  shop.afterQueries(5, () => (shop.frozen = undefined));
  assert.equal((await shop.refund(1n, "cake")).amount, "1");
});

test("an index that cannot know of a payment does not refuse its refund", async () => {
  for (const lack of [{ since: DAY_MS }, { scope: { accounts: [customer.address] } }]) {
    const shop = Object.assign(new Shop(), lack);
    shop.frozen = { count: 0, time: shop.now + DAY_MS };
    await assert.rejects(shop.refund(1n, "cake"), { name: "IndexError", reason: "not_held" });
  }
});

test("a refund that waits for its index ends with the client", async (t) => {
  const client = await connect(t, {});
  const index: sdk.Index = {
    readAs: () => index,
    status: async () => ({ chain_id: network.chainId }),
    payment: () => (client.close(), Promise.reject(new sdk.IndexError({ reason: "not_found", message: "" }))),
  } as unknown as sdk.Index;
  const [{ key, sale }, signal] = [new Shop(), AbortSignal.timeout(10_000)];
  await assert.rejects(client.refund(key, index, { payment: sale, all: true }, { signal }), sdk.ClosedError);
});

test("a split is not refunded at an index that holds only its fee", async () => {
  const [shop, fee] = [new Shop(), sdk.Key.generate().address];
  const plain = { ...shop.ledger[0]!, chain_id: network.chainId };
  shop.sale = shop.execute(withSale(plain, { parts: [{ payee: fee, amount: "1" }] })).id;
  shop.scope = { accounts: [fee] };
  await assert.rejects(shop.refund(), { reason: "not_held" });
  assert.equal(shop.refunded, 0);
});

test("a seizure is not refunded", async () => {
  const shop = new Shop();
  Object.assign(shop.ledger[0]!, { act: {} });
  await assert.rejects(shop.refund(), { reason: "not_refundable", message: /seizure/ });
});

test("a reference in another form does not refund again", async () => {
  const shop = new Shop();
  await shop.refund(3n, "café");
  await assert.rejects(shop.refund(3n, "café".normalize("NFD")), sdk.MalformedError);
  assert.equal(shop.refunded, 3);
});

test("an index cannot overstate a payment that claims to be a refund", async () => {
  const shop = new Shop();
  const claim = shop.execute({ payer: customer.address, payee: shop.key.address, amount: "1", refunds: shop.sale });
  shop.sale = Object.assign(claim, { amount: "9", proof: {} }).id;
  shop.confirm = async () => ({ ...claim, amount: "1" }) as unknown as sdk.ProvenReceipt;
  await assert.rejects(shop.refund(), sdk.ProofError);
  const pruned = new sdk.RpcError({ code: 1, message: "scripted", data: { reason: "pruned", retry: "elsewhere" } });
  shop.confirm = (id) => Promise.reject(new sdk.UndecidedError(id, pruned));
  await assert.rejects(shop.refund(), { reason: "not_refundable" });
});
