// Changes of the validators, on a real network and through the operators' commands.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { Connection } from "../src/connection.js";
import { Client, type EpochProof, Key, Network, ProofError, followEpochs, verifyReceipt } from "../src/index.js";
import { LATEST_PROTOCOL } from "../src/network.js";
import { signRestart } from "./acts.js";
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
    return await connection.call<T>(method, { protocol: LATEST_PROTOCOL }, 30_000);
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
  const stayers = founders.map((name) => Key.fromSeed(readFileSync(keyFile(name), "utf8")).publicKey);
  decide("leave", founders, "operators", ...stayers);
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
    // The later operators include enough of those who signed.
    "a later succession": (proofs) => (proofs[0]!.succession = proofs[1]!.succession!.slice(0, 1)),
  };
  for (const [name, forge] of Object.entries(forgeries)) {
    const [forged, victim] = [structuredClone(proofs), fresh()];
    forge(forged);
    assert.throws(() => followEpochs(victim, forged), ProofError, name);
    assert.equal(victim.committee.epoch, 0, name);
  }

  // Until version 5, this would deceive one who knows of nothing later.
  const load = (name: string) => Key.fromSeed(readFileSync(keyFile(name), "utf8"));
  const validators = [0, 1, 2, 3].map((voter) => load(`validator-${voter}.key`));
  const coup = signRestart(network, first.proof, founders.map(load), validators, { protocol: LATEST_PROTOCOL });
  assert.throws(() => followEpochs(fresh(), [coup]), /did not begin so/);
});
