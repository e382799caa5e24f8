import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { DecodedAct, describesAct } from "../src/act.js";
import * as sdk from "../src/index.js";
import { Devnet } from "./devnet.js";
import { network, payer, vectors } from "./vectors.js";

const devnet = new Devnet();
const patient = { timeout: 180_000 };
const inFolder = (name: string) => join(devnet.folder, name);
const kestrel = (...args: string[]) => execFileSync(inFolder("cmd-kestrel"), args, { encoding: "utf8" });

before(() => devnet.start(1));
after(() => devnet.stop());

/** A busy machine can leave the only read node stale for a moment. */
async function whenCurrent<T>(ask: () => Promise<T>): Promise<T> {
  for (; ; await sleep(100)) {
    try {
      return await ask();
    } catch (error) {
      if (!(error instanceof sdk.StaleError || (error instanceof sdk.RpcError && error.reason === "behind")))
        throw error;
    }
  }
}

/** Has the operators sign and submit an act. */
function enact(file: string, ...change: string[]): void {
  kestrel("act", "draft", ...change, "--out", file, "--node", devnet.validators[0]!);
  for (const i of [0, 1, 2]) kestrel("act", "sign", file, "--yes", "--key", inFolder(`network/keys/operator-${i}.key`));
  kestrel("act", "submit", file, "--node", devnet.validators[0]!, "--timeout", "2m");
}

test("issues and redemptions have the bytes of the vectors", async () => {
  for (const { digest, encoded, receipt } of vectors.acts.slice(1)) {
    const { kind, version } = receipt.act;
    const order = {
      kind,
      amount: receipt.amount,
      to: kind === "issue" ? receipt.payee : undefined,
      reference: receipt.reference,
    };
    const salt = kind === "issue" ? "0x0102030405060708" : "0xf00000000000000f";
    const frame = { chainId: network.chainId, version, deadline: 1_800_003_600, salt } as const;
    const signed = await sdk.signMoney(payer, order, frame);
    assert.deepEqual(signed, receipt.act);
    const act = new DecodedAct(signed);
    assert.deepEqual([act.digest, act.id(receipt.expiry), act.wrap(2, receipt.expiry)], [digest, receipt.id, encoded]);
  }
  for (const { receipt } of vectors.acts) {
    assert.ok(describesAct(receipt.act, receipt));
    assert.ok(!describesAct(receipt.act, { ...receipt, amount: "1" }));
    assert.ok(!describesAct({ ...receipt.act, kind: receipt.act.kind === "issue" ? "cap" : "issue" }, receipt));
  }
});

test("an issuer issues once, however often it submits", patient, async (t) => {
  const [issuer, customer, file] = [devnet.key(1), sdk.Key.generate().address, inFolder("cap.act")];
  const client = await sdk.Client.connect({ urls: devnet.readers, patienceMs: 30_000 });
  t.after(() => client.close());
  const sign = (order: sdk.MoneyOrder) => whenCurrent(() => client.signMoney(issuer, order));
  enact(file, "cap", issuer.address, "10");

  const issue = await sign({ kind: "issue", amount: "7000000", to: customer });
  await client.submit(issue);
  assert.deepEqual(await client.submit(issue), { repeat: true });
  const tooMuch = await sign({ kind: "issue", amount: "3000001" });
  await assert.rejects(client.submit(tooMuch), /exceed the cap/);
  await client.submit(await sign({ kind: "redeem", amount: "2000000" }));
  await assert.rejects(
    client.submit(tooMuch),
    (error) => error instanceof sdk.ActSupersededError && sdk.safeToSignAfresh(error),
  );
  assert.deepEqual(await client.submit(issue), { repeat: true });

  // Two equal issues are two acts, and each learns its own fate, also after later acts.
  const [twin, order] = [sdk.Key.generate().address, { kind: "issue", amount: "100000" }] as const;
  const twins = await Promise.all([sign({ ...order, to: twin }), sign({ ...order, to: twin })]);
  const fates = () =>
    Promise.all(
      twins.map((act) =>
        client.submit(act).then(
          () => "issued",
          (error) => error.alike && !sdk.safeToSignAfresh(error) && error.name,
        ),
      ),
    );
  const first = await fates();
  assert.deepEqual([...first].sort(), ["ActSupersededError", "issued"]);
  await client.submit(await sign({ ...order, to: twin }));
  assert.deepEqual(await fates(), first);
  assert.equal((await whenCurrent(() => client.provenBalance(twin))).balance, "200000");

  const late = await sdk.signMoney(issuer, order, { chainId: client.network.chainId, version: 4, deadline: 1 });
  const alone = await sdk.Client.connect({ urls: devnet.readers.slice(0, 1) }); // It needs the state's proof.
  await assert.rejects(
    alone.submit(late).finally(() => alone.close()),
    (error) => error instanceof sdk.ActExpiredError && sdk.safeToSignAfresh(error),
  );
  await client.pay(issuer, await client.prepare({ payer: issuer.address, payee: twin, amount: "997000000" }));
  const unfunded = await sign({ kind: "redeem", amount: "2000000" });
  for (const _ of ["now", "later"]) {
    await assert.rejects(client.submit(unfunded), { name: "DeclinedError", reason: "insufficient_funds" });
  }

  assert.equal((await whenCurrent(() => client.provenBalance(customer))).balance, "7000000");
  const { supply } = await whenCurrent(() => client.governance());
  assert.equal(BigInt(supply), BigInt(client.network.genesis.supply) + 5_200_000n);
});

test("a node that keeps strangers out lets in a token", patient, async (t) => {
  writeFileSync(inFolder("access.toml"), kestrel("token", "new", inFolder("token"), "--name", "shop"));
  const token = readFileSync(inFolder("token"), "utf8").trim();
  const settings = ["--genesis", inFolder("network/genesis"), "--data", inFolder("guarded"), "--log-format", "json"];
  const flags = ["--listen", "127.0.0.1:0", "--seeds", devnet.readers[0]!, "--access", inFolder("access.toml")];
  const node = spawn(inFolder("cmd-kestrel"), ["reader", ...settings, ...flags], { stdio: "pipe" });
  t.after(() => node.kill() && once(node, "exit"));
  const [started] = await once(createInterface(node.stderr), "line");
  const config = { urls: [`http://${JSON.parse(started).listen}`], patienceMs: 30_000 };
  await assert.rejects(sdk.Client.connect(config), /401/);
  await assert.rejects(sdk.Client.connect({ ...config, token: "kestrel_guess" }), /401/);
  (await sdk.Client.connect({ ...config, token })).close();
  (await sdk.Client.connect({ ...config, urls: devnet.validators, token })).close(); // An open node ignores it.
});

test("compliance keys freeze and seize an account whose first key is P-256", patient, async (t) => {
  const [officers, debtor, file] = [
    [devnet.key(2), devnet.key(3)],
    await sdk.P256Key.generate(),
    inFolder("compliance.act"),
  ];
  const client = await sdk.Client.connect({ urls: devnet.readers, patienceMs: 30_000 });
  t.after(() => client.close());
  const pay = (key: sdk.Signer, payee: string, amount: bigint) =>
    client.pay(key, client.prepare({ payer: sdk.accountOf(key), payee, amount, lifetimeMs: 50_000 }), {
      level: "final",
    });
  const sign = (order: sdk.CaseOrder) => whenCurrent(() => client.signCase(officers, order));
  enact(file, "compliance", ...officers.map((key) => key.publicKey));

  const about = { account: debtor.address, reference: "Az. 17/27 ü" };
  await client.submit(await sign({ kind: "freeze", ...about }));
  await pay(devnet.key(0), debtor.address, 100n);
  await assert.rejects(pay(debtor, payer.address, 1n), /frozen/);
  const { cases } = await whenCurrent(() => client.freezes(debtor.address));
  assert.deepEqual(cases, [{ reference: about.reference, receiving: false }]);
  const seizure = await sign({ kind: "seize", ...about, to: payer.address, amount: "70" });
  await client.submit(seizure);
  assert.deepEqual(await client.submit(seizure), { repeat: true });
  await assert.rejects(
    client.submit(await sign({ kind: "seize", ...about, to: payer.address, amount: "31" })),
    /too little/,
  );
  await client.submit(await sign({ kind: "unfreeze", ...about }));
  await pay(debtor, payer.address, 30n);
});
