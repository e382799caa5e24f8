import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import * as sdk from "../src/index.js";
import { Devnet } from "./devnet.js";

const devnet = new Devnet();
const [patient, sealed] = [{ timeout: 300_000 }, { level: "sealed" } as const];
let client: sdk.Client;

before(async () => {
  await devnet.start(3);
  client = await sdk.Client.connect({ urls: devnet.validators.slice(0, 2) });
});
after(() => (client.close(), devnet.stop()));

const shop = sdk.Key.generate().address;
const order = (amount: bigint, lifetimeMs = 55_000) => ({
  payer: devnet.key(0).address,
  payee: shop,
  amount,
  lifetimeMs,
});

async function decide(...draft: string[]): Promise<void> {
  const kestrel = (...args: string[]) => promisify(execFile)(devnet.kestrel, args);
  const [file, node] = [join(devnet.folder, `${draft[0]}.act`), devnet.validators[0]!];
  await kestrel("act", "draft", ...draft, "--out", file, "--node", node);
  for (const operator of [0, 1, 2]) {
    await kestrel("act", "sign", file, "--yes", "--key", join(devnet.folder, `network/keys/operator-${operator}.key`));
  }
  await kestrel("act", "submit", file, "--node", node, "--timeout", "5m");
}

async function untilPaused(reason: RegExp, signal: AbortSignal): Promise<void> {
  while (!reason.test((await client.status()).seals_paused ?? "")) await sleep(100, undefined, { signal });
}

test("every yes and every no can be sealed", patient, async () => {
  const levels = [];
  for await (const step of client.track(devnet.key(0), client.prepare(order(1n)), sealed)) levels.push(step.level);
  assert.deepEqual(levels.slice(-2), ["final", "sealed"]);
  const request = client.newRequest({ payee: shop, amount: 2n });
  const [paid, seen, declined] = await Promise.all([
    client.payRequest(devnet.key(0), request, sealed),
    client.waitForRequest(request, sealed),
    client.pay(devnet.key(0), client.prepare(order(1_000_000_001n)), sealed).catch((no) => no.receipt),
    assert.rejects(client.wait(sdk.purchaseId(client.prepare(order(1n, 1))), sealed), sdk.ExpiredError),
  ]);
  for (const receipt of [paid, seen, declined]) sdk.verifySeal(client.network, JSON.parse(JSON.stringify(receipt)));
  assert.deepEqual(
    [paid.level, seen.level, declined.level, declined.outcome],
    ["sealed", "sealed", "sealed", "declined"],
  );
  const { level, balance } = await client.balance(shop, sealed);
  assert.deepEqual([level, balance], ["sealed", "3"]);
});

test("with a third down nothing is sealed, until the operators waive a handover", patient, async ({ signal }) => {
  process.kill(devnet.pid(devnet.validators[2]!), "SIGSTOP");
  try {
    await untilPaused(/3 of the 3/, signal);
    const [purchase, expired] = [client.prepare(order(1n)), sdk.purchaseId(client.prepare(order(1n, 1)))];
    const giveUp = new AbortController();
    const until = { ...sealed, signal: giveUp.signal };
    const unasked = [client.pay(devnet.key(0), purchase, until), client.wait(expired, until)];
    let answered = false;
    for (const outcome of unasked) void outcome.catch(() => {}).then(() => (answered = true));
    await assert.rejects(client.balance(shop, sealed), { name: "NotSealedError", message: /3 of the 3/ });
    await decide("validators", "--remove=2", "--give-up-history", "--end-sealing");
    await untilPaused(/handed over/, signal);
    assert.equal(answered, false);

    while (
      await decide("waiver").catch((failure) => /even a waiver needs/.test(failure.stderr) || Promise.reject(failure))
    );
    const shown = await promisify(execFile)(devnet.kestrel, [
      "act",
      "show",
      join(devnet.folder, "waiver.act"),
      "--json",
    ]);
    const waivers = [JSON.parse(shown.stdout).digest as string];
    const consenting = await sdk.Client.connect({ urls: devnet.validators.slice(0, 2), waivers });
    after(() => consenting.close());
    const receipt = await consenting.pay(devnet.key(0), purchase, sealed);
    await assert.rejects(consenting.wait(expired, sealed), sdk.ExpiredError);
    await assert.rejects(client.balance(shop, sealed), { name: "NotSealedError", message: new RegExp(waivers[0]!) });
    assert.equal(answered, false);
    giveUp.abort();
    assert.ok(receipt.seal!.handovers![0]!.waiver);
    sdk.verifySeal(client.network, receipt, waivers);
    assert.throws(() => sdk.verifySeal(client.network, receipt), /does not name/);
    assert.throws(() => sdk.verifySeal(client.network, receipt, [client.network.chainId]), /does not name/);
    const forgeries: Record<string, (proof: sdk.SealProof) => unknown> = {
      "too few seals": ({ seal }) => seal.votes.pop(),
      "one seal twice": ({ seal }) => (seal.votes[1] = seal.votes[0]!),
      "votes for seals": ({ seal }) => (seal.votes = receipt.proof.certificate!.votes),
      "other ancestors": ({ seal }) => (seal.header.ancestors = seal.header.parent),
      "no path": (proof) => delete proof.ancestor,
      "no handover": (proof) => delete proof.handovers,
      "no waiver": ({ handovers }) => delete handovers![0]!.waiver,
      "a waiver without a majority": ({ handovers }) => handovers![0]!.votes.pop(),
    };
    for (const [name, forge] of Object.entries(forgeries)) {
      const forged = structuredClone(receipt);
      forge(forged.seal!);
      assert.throws(() => sdk.verifySeal(client.network, forged, waivers), sdk.ProofError, name);
    }
  } finally {
    process.kill(devnet.pid(devnet.validators[2]!), "SIGCONT");
  }
});
