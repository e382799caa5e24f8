import assert from "node:assert/strict";
import { test } from "node:test";
import { signMoney } from "../src/act.js";
import * as sdk from "../src/index.js";
import { PayoutRun, listOf } from "../src/payout.js";
import { purchaseOf } from "../src/request.js";
import { type Script, as_of, connect, finalBlock, refusal, settled } from "./scripted.js";
import { payer, vectors } from "./vectors.js";

const valid: { request: sdk.PaymentRequest; uri: string; id: string }[] = vectors.requests.valid;
const request = valid[0]!.request;
const lastSlot = 2 * request.expiry - 1;

test("a request has one spelling", () => {
  const refused: string[] = [...vectors.requests.invalid];
  for (const { request, uri } of valid) {
    assert.equal(sdk.formatRequest(request), uri);
    assert.deepEqual(sdk.parseRequest(new URL(uri).href), request);
    for (let length = 0; length < uri.length; length++) refused.push(uri.slice(0, length));
  }
  for (const uri of refused) assert.throws(() => sdk.parseRequest(uri), sdk.MalformedError, uri);
});

test("nothing that pays the zero address is made", async () => {
  const payee = `0x${"0".repeat(40)}` as const;
  assert.throws(() => sdk.formatRequest({ ...request, payee }), /zero address/);
  const frame = { chainId: request.chain_id, version: 0, deadline: request.expiry };
  await assert.rejects(signMoney(payer, { kind: "issue", amount: "1", to: payee }, frame), /zero address/);
});

test("a URI with any character changed is refused, or is exactly another request", () => {
  const { uri } = valid[1]!;
  const characters = ["", "é", "\ud83c", ...Array.from({ length: 128 }, (_, code) => String.fromCharCode(code))];
  for (let at = 0; at < uri.length; at++) {
    for (const changed of characters.map((character) => uri.slice(0, at) + character + uri.slice(at + 1))) {
      try {
        const read = sdk.parseRequest(changed);
        assert.equal(sdk.formatRequest(read), changed);
        assert.equal(read.reference, new URL(changed).searchParams.get("reference"));
      } catch (error) {
        if (!(error instanceof sdk.MalformedError)) throw error;
      }
    }
  }
});

test("only its own paid receipt pays a request", () => {
  const [paid, declined, duplicate] = vectors.receipts.receipts;
  assert.ok(sdk.paysRequest(paid, request));
  assert.ok(!sdk.paysRequest(declined, valid[1]!.request) && !sdk.paysRequest(duplicate, request));
  const changes = { chain_id: paid.id, payee: paid.payer, amount: "1", reference: "x", expiry: 1, salt: declined.salt };
  for (const [field, value] of Object.entries(changes)) {
    assert.ok(!sdk.paysRequest(paid, { ...request, [field]: value }), field);
  }
});

test("a wallet accepts only a request that it can pay now", async (t) => {
  const client = await connect(t, {});
  assert.equal(sdk.purchaseId(client.purchaseFor(request, payer.address)), valid[0]!.id);
  assert.throws(
    () => client.purchaseFor({ ...request, chain_id: vectors.payments[0].id }, payer.address),
    sdk.WrongChainError,
  );
  assert.throws(
    () => client.purchaseFor({ ...request, expiry: request.expiry + 3600 }, payer.address),
    sdk.MalformedError,
  );
});

/** A node with a block of one part in each slot up to `latest`. All are final but the last. */
function chainUpTo(latest: number, paidIn?: number): Script {
  const origin = lastSlot - 300;
  const at = (slot: number) => ({ seq: slot - origin, block: slot - origin, part: 1 });
  return {
    kestrel_block: ({ number = latest - 1 - origin }) => {
      return { ...finalBlock(origin + number), number, slot: origin + number, partials: [{ header: { seq: number } }] };
    },
    kestrel_subscribe: ({ from_seq }, node) => {
      for (let slot = origin + from_seq; slot <= latest; slot++) {
        const receipts = slot === paidIn ? [settled("final").receipt] : [];
        node.notify({ type: "partial", position: at(slot), cursor: "c", header: { slot }, receipts });
        if (slot < latest) node.notify({ type: "final", position: at(slot), cursor: "c" });
      }
      return { cursor: "c" };
    },
    kestrel_payment: () => settled("final"),
  };
}

test("a shop finds a payment anywhere in a request's lifetime", async (t) => {
  for (const slot of [lastSlot - 120, lastSlot]) {
    const client = await connect(t, chainUpTo(lastSlot + 10, slot));
    assert.equal((await client.waitForRequest(request, { signal: AbortSignal.timeout(30_000) })).id, valid[0]!.id);
  }
});

test("a request is not expired until its last slot is final", async (t) => {
  const early = await connect(t, chainUpTo(lastSlot));
  await assert.rejects(early.waitForRequest(request, { signal: AbortSignal.timeout(1000) }), { name: "TimeoutError" });
  const late = await connect(t, chainUpTo(lastSlot + 1));
  await assert.rejects(late.waitForRequest(request, { signal: AbortSignal.timeout(30_000) }), sdk.RequestExpiredError);
});

test("a payment that was shown and then came to nothing does not pay a request", async (t) => {
  const script = {
    ...chainUpTo(lastSlot + 10, lastSlot),
    kestrel_payment: () => ({ id: valid[0]!.id, state: "expired", as_of }),
  };
  await assert.rejects(
    (await connect(t, script)).waitForRequest(request, { signal: AbortSignal.timeout(30_000) }),
    sdk.RequestExpiredError,
  );
});

test("after a halt a request is found at a node that holds its minute", async (t) => {
  const chain = chainUpTo(lastSlot + 10, lastSlot);
  const client = await connect(t, {
    ...chain,
    kestrel_block: (params, node) => {
      if (params.number < 170) return refusal("pruned", "elsewhere")(params, node);
      const block = chain.kestrel_block!(params, node) as { slot: number };
      return { ...block, slot: block.slot > lastSlot ? block.slot + 100 : block.slot };
    },
  });
  assert.equal((await client.waitForRequest(request, { signal: AbortSignal.timeout(30_000) })).id, valid[0]!.id);
});

test("a revoked payment does not hide another payer's", async (t) => {
  const [paid, tapped] = [settled("final"), { ...settled("final").receipt, payer: request.payee }];
  tapped.id = sdk.purchaseId({ ...tapped, chain_id: request.chain_id });
  const client = await connect(t, {
    ...chainUpTo(lastSlot),
    kestrel_subscribe: (_, node) => {
      const partial = { type: "partial", position: { seq: 1 }, cursor: "c", header: { slot: 1 } };
      node.notify({ ...partial, receipts: [tapped] });
      node.notify({ type: "revoked", position: { seq: 0 }, cursor: "c" });
      node.notify({ ...partial, receipts: [paid.receipt] });
      return { cursor: "c" };
    },
    kestrel_payment: ({ id }) => (id === paid.id ? paid : { id, state: "pending", as_of }),
  });
  assert.equal((await client.waitForRequest(request, { signal: AbortSignal.timeout(20_000) })).id, paid.id);
});

test("a start that was taken from another branch does not make a paid request expired", async (t) => {
  const chain = chainUpTo(lastSlot + 10, lastSlot - 50);
  let asked = 0;
  const client = await connect(t, {
    ...chain,
    // At first a block from before the request's minute has a seq that this chain reached only after the payment.
    kestrel_block: (params, node) => {
      const block = chain.kestrel_block!(params, node) as object;
      return asked++ > 0 ? block : { ...block, slot: 1 };
    },
  });
  assert.equal((await client.waitForRequest(request, { signal: AbortSignal.timeout(30_000) })).id, valid[0]!.id);
});

test("a wait for a request restores the connection for its proof before it subscribes again", async (t) => {
  const chain = chainUpTo(lastSlot + 10, lastSlot);
  let [connections, subscriptions] = [0, 0];
  let shared: { hangUp(): void } | undefined;
  const client = await connect(t, {
    ...chain,
    kestrel_network: (_, node) => {
      [connections, shared] = [connections + 1, shared ?? node];
      return vectors.genesis;
    },
    kestrel_subscribe: (params, node) => {
      if (connections - ++subscriptions >= 2) return chain.kestrel_subscribe!(params, node);
      shared!.hangUp();
      return node.hangUp();
    },
  });
  assert.equal((await client.waitForRequest(request, { signal: AbortSignal.timeout(30_000) })).id, valid[0]!.id);
});

test("a wait for a request gives up its subscription if the connection for its proof has ended unnoticed", async (t) => {
  const chain = chainUpTo(lastSlot + 10, lastSlot);
  let subscriptions = 0;
  let shared: object | undefined;
  let start: object | undefined;
  const client = await connect(t, {
    ...chain,
    kestrel_status: (_, node) => {
      if (node === (shared ??= node) && subscriptions > 0) return void node.hangUp();
      return { lane: 0, slot: lastSlot + 10, as_of };
    },
    kestrel_subscribe: (params, node) => (subscriptions++, chain.kestrel_subscribe!((start ??= params), node)),
  });
  assert.equal((await client.waitForRequest(request, { signal: AbortSignal.timeout(30_000) })).id, valid[0]!.id);
  assert.ok(subscriptions > 1);
});

test("requests with a version, their attempts and a payout's keys are those of the vectors", async () => {
  for (const { request, uri, request_id, attempt, purchase, id } of vectors.requests.marked) {
    assert.deepEqual(
      [sdk.parseRequest(uri), sdk.formatRequest(request), sdk.requestId(request)],
      [request, uri, request_id],
    );
    assert.equal(sdk.purchaseId(purchaseOf(request, attempt.payer, { ...attempt, extra: BigInt(attempt.extra) })), id);
    const receipt = { ...purchase, id, outcome: "paid" };
    assert.equal(sdk.paysRequest(receipt, request), !sdk.isReusable(request));
    for (const other of [{ amount: "12500001" }, { open: !request.open }, { hold_seconds: 1 }]) {
      assert.equal(sdk.paysRequest(receipt, { ...request, ...other }), false);
    }
  }
  const { name, purchase, key, row_key, list } = vectors.requests.payout;
  const rows = Array(2).fill({ payee: purchase.payee, reference: purchase.reference, amount: purchase.amount });
  const run = new PayoutRun(undefined!, undefined!, payer, { id: name, rows }, {});
  assert.deepEqual([run.stateKey, run.rows[1]!.name.replace("0x", "0x06")], [key, row_key]);
  assert.equal(`0x${Buffer.from(await listOf(payer, run.rows)).toString("hex")}`, list);
});

test("a program that knows no details cannot read a saved attempt that has some", () => {
  for (const retry of [0, 1]) {
    const purchase = purchaseOf(request, payer.address, { retry });
    const saved = JSON.parse(JSON.stringify(purchase));
    assert.equal(saved.salt, purchase.salt + (retry ? "/v2" : ""));
    for (const restored of [saved, { ...purchase }]) {
      assert.equal(sdk.signPayment(restored, payer, 0, 1n), sdk.signPayment(purchase, payer, 0, 1n));
    }
  }
});

test("a switch that is neither true nor false is refused", async (t) => {
  const [client, text] = [await connect(t, {}), "false" as unknown as boolean];
  for (const name of ["open", "reusable"]) {
    assert.throws(() => client.newRequest({ payee: request.payee, amount: 1n, [name]: text }), /true or false/);
  }
  await assert.rejects(sdk.Client.connect({ urls: [], hedge: text }), /true or false/);
});

test("an offline purchase is handed over unmarked, since every gate knows details", async () => {
  const signed = await sdk.signOffline(payer, purchaseOf(request, payer.address, { retry: 1 }), [0]);
  assert.equal(JSON.parse(JSON.stringify(signed)).purchase.salt, request.salt);
});

test("an attempt at a link does not take the link's expiry", () => {
  const link = vectors.requests.marked.map(({ request }: any) => request).find(({ since }: any) => since);
  assert.throws(() => sdk.purchaseOf(link, link.payee), /expiry of its own/);
});
