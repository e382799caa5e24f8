// Changes of the validators, on a real network and through the operators' commands.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Connection } from "../src/connection.js";
import {
  Client,
  type EpochProof,
  Network,
  ProofError,
  type Status,
  followEpochs,
  verifyReceipt,
} from "../src/index.js";
import { Devnet } from "./devnet.js";

const devnet = new Devnet();
let program = "";

before(async () => {
  await devnet.start();
  program = devnet.build("cmd/kestrel");
});
after(() => devnet.stop());

const kestrel = (...args: string[]) => execFileSync(program, args, { encoding: "utf8" });
const keyFile = (name: string) => join(devnet.folder, "network", "keys", name);
const newKey = (name: string): string => JSON.parse(kestrel("key", "new", keyFile(name), "--json")).public_key;

/** Drafts an act, has the operators sign it, and submits it. */
function decide(name: string, operators: string[], ...draft: string[]): void {
  const [file, nodes] = [join(devnet.folder, `${name}.json`), devnet.validators.join()];
  kestrel("act", "draft", ...draft, "--out", file, "--node", nodes);
  for (const operator of operators) kestrel("act", "sign", file, "--key", keyFile(operator), "--yes");
  kestrel("act", "submit", file, "--node", nodes, "--timeout", "5m");
}

async function ask<T>(method: string): Promise<T> {
  const connection = new Connection(devnet.validators[0]!);
  try {
    await connection.opened(30_000);
    return await connection.call<T>(method, {}, 30_000);
  } finally {
    connection.close();
  }
}

test("a client follows new keys, new operators and a removal from the genesis", async (t) => {
  const client = await Client.connect({ urls: [...devnet.validators, ...devnet.readers] });
  t.after(() => client.close());
  const key = devnet.key(0);
  const pay = async () =>
    client.pay(key, await client.prepare({ payer: key.address, payee: devnet.key(1).address, amount: "1" }), {
      level: "final",
    });
  const first = await pay();

  const founders = ["operator-0.key", "operator-1.key", "operator-2.key"];
  decide("rekey", founders, "validators", `--rekey=1=${newKey("validator-1.key.next")}`);
  decide("operators", founders, "operators", newKey("successor.key"));
  decide("remove", ["successor.key"], "validators", "--remove=3");
  const last = await pay();
  assert.equal(client.network.committee.epoch, 2);
  assert.equal(client.network.size, 3);

  const fresh = () => new Network(client.network.genesis);
  const [network, { proofs }] = [fresh(), await ask<{ proofs: EpochProof[] }>("kestrel_epochs")];
  assert.throws(() => verifyReceipt(network, last, last.proof), ProofError);
  followEpochs(network, proofs);
  for (const receipt of [first, last]) assert.equal(verifyReceipt(network, receipt, receipt.proof), "final");

  const forgeries: Record<string, (proofs: EpochProof[]) => unknown> = {
    "a missing epoch": (proofs) => proofs.shift(),
    "too few votes": (proofs) => proofs[0]!.certificate!.votes.pop(),
    "no certificate": (proofs) => delete proofs[0]!.certificate,
    "another act": (proofs) => (proofs[0]!.act = proofs[1]!.act),
    "the former operators": (proofs) => (proofs[1]!.succession = []),
  };
  for (const [name, forge] of Object.entries(forgeries)) {
    const [forged, victim] = [structuredClone(proofs), fresh()];
    forge(forged);
    assert.throws(() => followEpochs(victim, forged), ProofError, name);
    assert.equal(victim.committee.epoch, 0, name);
  }

  // With two of three lost, the last validator carries on alone.
  for (const url of devnet.validators.splice(1)) process.kill(devnet.pid(url), "SIGKILL");
  while (!(await ask<Status>("kestrel_status")).reason?.includes("in touch with only 1")) await sleep(100);
  decide("restart", ["successor.key"], "restart", "--remove=1", "--remove=2");
  await pay();
  assert.equal(client.network.lastRestart?.epoch, 3);
  assert.equal(verifyReceipt(client.network, first, first.proof), "final");
});
