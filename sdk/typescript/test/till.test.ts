import assert from "node:assert/strict";
import { test } from "node:test";
import { type ProvenReceipt, RequestExpiredError } from "../src/index.js";
import { as_of, connect, finalBlock, inTurn, refusal, settled } from "./scripted.js";
import { payer, purchase } from "./vectors.js";

const [pending, expired] = [
  { state: "pending", as_of },
  { state: "expired", as_of },
];
const callsItExpired = { kestrel_request: () => expired, kestrel_block: () => finalBlock(2 * purchase(0).expiry) };

test("a till waits until the request is paid at its level", async (t) => {
  const client = await connect(t, { kestrel_request: inTurn(pending, settled("provisional"), settled("locked")) });
  assert.equal((await client.waitForRequest(purchase(0), { level: "locked" })).level, "locked");
});

test("a node that puts a till off does not keep another from being heard", async (t) => {
  const slow = () => new Promise((resolve) => setTimeout(resolve, 200, settled("final")));
  const client = await connect(t, { kestrel_request: () => pending }, { kestrel_request: slow });
  assert.equal((await client.waitForRequest(purchase(0), { signal: AbortSignal.timeout(20_000) })).outcome, "paid");
});

test("a till hears of a decline once, and goes on waiting", async (t) => {
  const [declined, heard, after] = [settled("provisional", 1), [] as ProvenReceipt[], [] as unknown[]];
  const answer = inTurn(declined, settled("final", 1), expired);
  const kestrel_block = () => finalBlock(2 * purchase(1).expiry);
  const client = await connect(
    t,
    {
      kestrel_request: (params, node) => (after.push(params.after_decline), answer(params, node)),
      kestrel_block,
    },
    { ...callsItExpired, kestrel_block },
  );
  await assert.rejects(
    client.waitForRequest(purchase(1), { onDeclined: (receipt) => heard.push(receipt) }),
    RequestExpiredError,
  );
  assert.deepEqual(
    heard.map(({ outcome }) => outcome),
    ["declined"],
  );
  // The last is the second question, once the till has turned to the other node.
  assert.deepEqual(after, [undefined, declined.id, declined.id, declined.id]);
});

test("a till takes neither a stale node's no, nor a short history, for an answer", async (t) => {
  const client = await connect(
    t,
    { kestrel_request: () => ({ ...expired, as_of: { ...as_of, stale: true } }) },
    { kestrel_request: refusal("pruned", "elsewhere") },
    { kestrel_request: () => settled("final") },
  );
  assert.equal((await client.waitForRequest(purchase(0))).outcome, "paid");
});

test("a node cannot pass another payment off as a request's", async (t) => {
  const honest = callsItExpired;
  const client = await connect(t, { kestrel_request: () => settled("final") }, honest, honest);
  await assert.rejects(client.waitForRequest({ ...purchase(0), reference: "another" }), RequestExpiredError);
});

test("a till asks the next node if a link's block is pruned and its record is private", async (t) => {
  const client = await connect(
    t,
    { kestrel_request: refusal("pruned", "elsewhere"), kestrel_records: refusal("forbidden", "never") },
    callsItExpired,
    callsItExpired,
  );
  const link = { ...purchase(0), salt: "0x6b72020000000001", since: purchase(0).expiry - 3600 } as const;
  await assert.rejects(client.waitForRequest(link), RequestExpiredError);
});

test("a node with a short history hides no denial of a request that the ledger has not recorded", async (t) => {
  const client = await connect(t, {
    kestrel_send: () => {
      throw { code: 1301, message: "scripted", data: { reason: "key_unknown", retry: "never", refused: true } };
    },
    kestrel_request: refusal("pruned", "elsewhere"),
    kestrel_records: () => ({ records: [], as_of }),
  });
  const request = client.newRequest({ payee: purchase(0).payee, amount: 1n });
  await assert.rejects(client.payRequest(payer, request, { signal: AbortSignal.timeout(20_000) }), {
    name: "DeniedError",
  });
});

test("a node that has pruned a link's payment does not leave the last word to another", async (t) => {
  const kestrel_records = () => ({ records: [], as_of });
  const client = await connect(
    t,
    { ...callsItExpired, kestrel_records },
    { kestrel_request: refusal("pruned", "elsewhere"), kestrel_records },
  );
  const link = { ...purchase(0), salt: "0x6b72020000000001", since: purchase(0).expiry - 3600 } as const;
  await assert.rejects(client.waitForRequest(link, { signal: AbortSignal.timeout(20_000) }), { name: "UnprovenError" });
});
