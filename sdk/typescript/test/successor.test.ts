// A shop goes through the end of a real network, and on in its successor.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { type Server, createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { json } from "node:stream/consumers";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import * as sdk from "../src/index.js";
import { Devnet, Program } from "./devnet.js";

async function listen(server: Server): Promise<string> {
  await once(server.listen(0, "127.0.0.1"), "listening");
  return `127.0.0.1:${(server.address() as AddressInfo).port}`;
}

async function freeAddress(): Promise<string> {
  const server = createServer();
  return listen(server).finally(() => server.close());
}

test("a shop adopts a successor, hears of what is lost, and refunds what is kept", { timeout: 300_000 }, async (t) => {
  const [devnet, programs, { signal }] = [new Devnet(), [] as Program[], t];
  t.after(() => Promise.all(programs.map((program) => program.stop("SIGTERM"))).then(() => devnet.stop()));
  await devnet.start();
  const at = (path: string) => join(devnet.folder, "network", path);
  const kestrel = (...args: string[]) => promisify(execFile)(devnet.kestrel, args);
  const start = (...args: string[]) => programs.push(new Program(devnet.kestrel, ...args, "--log-level=error"));
  const until = async (holds: () => Promise<unknown>) => {
    while (!(await holds().catch(() => false))) await sleep(50, undefined, { signal });
  };
  const sign = async (act: string) => {
    for (const operator of [0, 1, 2])
      await kestrel("act", "sign", at(act), "--key", at(`keys/operator-${operator}.key`), "--yes");
  };
  const startIndex = async (...nodes: string[]) => {
    const address = await freeAddress();
    start(
      "index",
      "--listen",
      address,
      "--database",
      at("shop.db"),
      "--token-file",
      devnet.indexTokenFile,
      "--webhooks-allow=127.0.0.0/8",
      ...nodes,
    );
    const index = new sdk.Index({ url: `http://${address}`, token: readFileSync(devnet.indexTokenFile, "utf8") });
    await until(async () => !(await index.status()).as_of.stale);
    return index;
  };

  const webhooks: sdk.Webhook[] = [];
  const receiver = createServer(
    async (request, response) => (webhooks.push((await json(request)) as sdk.Webhook), response.end()),
  );
  const [payer, shop, urls] = [devnet.key(0), devnet.key(1), devnet.validators.slice(0, 3)];
  const old = await sdk.Client.connect({ urls });
  t.after(() => (old.close(), receiver.close()));
  let index = await startIndex("--node", urls.join());
  await index.createWebhook({ url: `http://${await listen(receiver)}`, account: shop.address });
  const sell = async (amount: bigint) => {
    await old.time();
    const request = old.newRequest({ payee: shop.address, amount });
    return { request, ...(await old.pay(payer, old.purchaseFor(request, payer.address), { signal })) };
  };

  await kestrel("act", "draft", "cap", shop.address, "100", "--node", urls.join(), "--out", at("issuer.act"));
  await sign("issuer.act");
  await kestrel("act", "submit", at("issuer.act"), "--node", urls.join());
  const issue = async (amount: sdk.Amount) => {
    const act = await old.signMoney(shop, { kind: "issue", amount });
    return old.submit(act, { signal }).then(() => act);
  };
  const keptIssues = [await issue("1"), await issue("2")];

  // The successor goes on from a validator that died before the last sale.
  const kept = await sell(100n);
  const refund = await old.refund(shop, index, { payment: kept.id, amount: 30n, reference: "cold" }, { signal });
  await kestrel("receipt", (await sell(1n)).id, "--node", devnet.validators[3]!);
  process.kill(devnet.pid(devnet.validators[3]!), "SIGKILL");
  const [lost, lostIssue] = [await sell(50n), await issue("3")];
  await until(async () => webhooks.some(({ data }) => data.id === lost.id));
  const announcedIssue = () => webhooks.find(({ data }) => "act" in data && data.act?.raw === lostIssue.raw)?.data.id;
  await until(async () => announcedIssue());

  await kestrel("act", "draft", "end", "--genesis", at("genesis"), "--out", at("end.act"));
  await sign("end.act");
  await kestrel("act", "submit", at("end.act"), "--node", urls.join());
  await assert.rejects(old.balance(shop.address), sdk.EndedError);
  await until(async () => (await index.status()).ended);
  await assert.rejects(index.payment(kept.id), sdk.EndedError);
  await programs[0]!.stop("SIGKILL");

  const exported = ["--genesis", at("genesis"), "--data", at("data/v3"), "--end", at("end.act"), "--alone"];
  await kestrel("export", at("next"), ...exported, "--no-bucket", "--validators", old.network.genesis.validators[3]!);
  await sign("next/successor.act");
  const node = await freeAddress();
  const folders = ["--genesis", at("next"), "--data", at("data/next"), "--runtime-dir", at("run/next")];
  start(
    "validator",
    ...folders,
    "--key",
    at("keys/validator-3.key"),
    "--listen",
    node,
    "--peer-listen=127.0.0.1:0",
    "--peers=127.0.0.1:1",
  );
  await until(() => kestrel("resume", "--data", at("data/next"), "--first"));

  // Nobody has announced the successor to the old nodes. The clients do so.
  const { successor } = await sdk.Client.connect({ urls: [`http://${node}`] }).catch((error) => error);
  const next = await old.adopt(successor, [`http://${node}`]);
  t.after(() => next.close());
  const again = await next.waitForRequest(kept.request, { signal });
  assert.deepEqual([again.id, again.chain_id], [kept.id, old.network.chainId]);
  assert.equal((await next.wait(kept.id, { signal })).seq, kept.seq);
  assert.equal((await next.wait(kept.id, { signal, level: "sealed" })).level, "sealed");
  assert.equal((await next.payRequest(payer, kept.request, { signal, level: "sealed" })).level, "sealed");
  const offline = next.purchaseFor(kept.request, payer.address);
  assert.equal(
    (await next.relay({ purchase: offline, payments: [sdk.signPayment(offline, payer, 0)] }, { signal })).id,
    kept.id,
  );
  await assert.rejects(next.pay(payer, next.purchaseFor(lost.request, payer.address), { signal }), sdk.LostError);

  const brief = next.prepare({ payer: payer.address, payee: shop.address, amount: 1n, lifetimeMs: 1 });
  await assert.rejects(next.wait(sdk.purchaseId(brief), { signal }), sdk.ExpiredError);

  const adopting = ["--chain-id", successor, "--node", `http://${node}`, "--parent-node", urls.join()];
  await kestrel("receipt", sdk.formatRequest(kept.request), ...adopting);
  assert.match((await kestrel("receipt", kept.id, "--wait", "sealed", ...adopting)).stdout, /^sealed/);
  await assert.rejects(kestrel("receipt", sdk.formatRequest(lost.request), ...adopting), { code: 4, stderr: /lost/ });
  await kestrel("act", "submit", at("issuer.act"), ...adopting);
  for (const act of keptIssues) assert.deepEqual(await next.submit(act, { signal }), { repeat: true });
  await assert.rejects(next.submit(lostIssue, { signal }), sdk.LostError);
  await kestrel("verify", "--genesis", at("genesis"), "--node", urls[0]!);
  index = await startIndex(...adopting);
  await assert.rejects(index.payment(lost.id), sdk.LostError);
  const revoked = () =>
    webhooks.flatMap(({ type, data }) => (type === "payment.revoked" ? [data.lost && data.payment_id] : []));
  await until(async () => revoked().length >= 2);
  assert.deepEqual(revoked().sort(), [lost.id, announcedIssue()].sort());
  assert.equal(
    (await next.refund(shop, index, { payment: kept.id, amount: 30n, reference: "cold" }, { signal })).id,
    refund.id,
  );
  const key = sdk.Key.generate();
  await next.keys.authorize(shop, key.address, { rights: ["refund"], budget: 100n }, { signal });
  const till = sdk.onBehalfOf(shop.address, key);
  assert.equal((await next.refund(till, index, { payment: kept.id, all: true }, { signal })).amount, "70");
});
