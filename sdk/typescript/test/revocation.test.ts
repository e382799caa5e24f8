// Purchases flow through validator 0 of a real network while it is cut off together with the proposer.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import * as sdk from "../src/index.js";
import { Devnet } from "./devnet.js";

const devnet = new Devnet();

// Two validators must be cut off, and leave a majority.
before(() => devnet.start(5));
after(() => devnet.stop());

/** Pays a purchase and counts its revocations. It fails if the receipt ever moves without one. */
async function trackOne(client: sdk.Client, key: sdk.Key): Promise<number> {
  await client.time();
  const purchase = client.prepare({ payer: key.address, payee: key.address, amount: 1n, lifetimeMs: 55_000 });
  const place = (receipt: sdk.ProvenReceipt) => receipt.proof.headers[0]!.hash;
  let shownIn: sdk.Hex | undefined;
  let revocations = 0;
  for await (const step of client.track(key, purchase)) {
    if (step.level === "revoked") {
      assert.equal(place(step.revoked), shownIn);
      shownIn = undefined;
      revocations++;
    } else {
      assert.equal(place(step), (shownIn ??= place(step)), "it moved to another partial block without a revocation");
    }
  }
  return revocations;
}

async function trackDuringACut(urls: string[]): Promise<number> {
  const [client, key] = [await sdk.Client.connect({ urls }), devnet.key(0)];
  const tracks: Promise<number | Error>[] = [];
  const feeding = setInterval(() => tracks.push(trackOne(client, key).catch((error) => error)), 25);
  try {
    await devnet.cutOff("v0");
    await sleep(300);
    clearInterval(feeding);
    let revocations = 0;
    for (const result of await Promise.all(tracks)) {
      if (typeof result !== "number") throw result;
      revocations += result;
    }
    return revocations;
  } finally {
    clearInterval(feeding);
    client.close();
  }
}

for (const [wallet, nodes] of Object.entries({ "knows only the minority": 1, "can move to the majority": 5 })) {
  test(`track reports a real revocation to a wallet that ${wallet}`, { timeout: 180_000 }, async (t) => {
    // A cut only revokes a purchase if one was in the minority's last partial blocks.
    while ((await trackDuringACut(devnet.validators.slice(0, nodes))) === 0) t.signal.throwIfAborted();
  });
}
