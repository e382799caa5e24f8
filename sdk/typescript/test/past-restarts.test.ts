// What a client does about restarts, beyond the recorded cases.

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { bytes32 } from "../src/bytes.js";
import { followEpochs } from "../src/epochs.js";
import { Client, Key, ProofError, verifyReceipt } from "../src/index.js";
import { type Committee, Network } from "../src/network.js";
import { climb } from "../src/merkle.js";
import { signRestart } from "./acts.js";
import { accepted, as_of, connectWithoutHedging, finalBlock, settled } from "./scripted.js";
import { payer, purchase, vectors } from "./vectors.js";
import { Virtual } from "./virtual.js";

/** Adds an epoch to a network, without a proof. */
function enter(network: Network, epoch: number, baseSeq: number, how: Partial<Committee>): Network {
  const { committee } = network;
  network.committees = [
    ...network.committees,
    { ...committee, epoch, base: { ...committee.base, seq: baseSeq }, ...how },
  ];
  return network;
}

test("track takes back a receipt as soon as it knows that a restart has undone it", async (t) => {
  const client = await connectWithoutHedging(t, {
    kestrel_send: () => accepted,
    kestrel_payment: () => settled("provisional"),
  });
  const levels = [];
  const options = { signal: AbortSignal.timeout(20_000) };
  for await (const { level } of client.track(payer, purchase(0), options)) {
    if (levels.push(level) === 2) break;
    enter(client.network, 8, 0, { restart: true, forced: true });
  }
  assert.deepEqual(levels, ["provisional", "revoked"]);
});

for (const kept of [true, false]) {
  test(`a receipt from before a forced restart needs a path to its base (kept: ${kept})`, async (t) => {
    const { id, proof } = settled("final");
    const { seq, slot, hash } = proof.headers[0]!;
    const shown = { hash: kept ? hash : `0x${"ab".repeat(32)}`, path: Array(9).fill(`0x${"cd".repeat(32)}`) };
    const client = await connectWithoutHedging(t, {
      kestrel_payment: () => settled("final"),
      // A real node refuses a client that claims no version, if a later epoch has a newer one.
      kestrel_epochs: ({ protocol }) => ({ proofs: [], kept: protocol ? shown : undefined }),
    });
    const baseAncestors = climb(bytes32(shown.hash), seq, 512, shown.path);
    enter(client.network, 8, 512, { restart: true, forced: true, baseAncestors, baseSlot: slot + 100 });
    const waiting = client.wait(id, { signal: AbortSignal.timeout(kept ? 20_000 : 500) });
    await (kept ? waiting : assert.rejects(waiting));
  });
}

/** Connects to a node without the vectors' restart and to one with it. Each refuses the calls for which it is told to. */
async function besideARestart(
  t: TestContext,
  limits: (node: number, method: string, now: number) => boolean,
  block = {},
) {
  const clock = new Virtual(t);
  const restart = vectors.epochs.restart.proof;
  const restarted = new Network(vectors.genesis.genesis);
  followEpochs(restarted, [restart]);
  const urls = [0, restarted.committee.epoch].map((epoch, node) => {
    const results: Record<string, unknown> = {
      kestrel_network: vectors.genesis,
      kestrel_status: { lane: 0, slot: 1, epoch, as_of },
      kestrel_epochs: { proofs: epoch ? [restart] : [], beginning: vectors.epochs.beginning },
      kestrel_block: block,
      kestrel_balance: { balance: `${node}`, as_of },
    };
    const error = {
      code: 3001,
      message: "scripted",
      data: { reason: "rate_limited", retry: "later", retry_after_ms: 900 },
    };
    return clock.listen((socket) =>
      socket.on("message", (text) => {
        const { id, method } = JSON.parse(`${text}`);
        socket.send(JSON.stringify(limits(node, method, clock.now) ? { id, error } : { id, result: results[method] }));
      }),
    );
  });
  const client = await clock.until(Client.connect({ urls }));
  t.after(() => client.close());
  return { clock, client, balance: async () => (await clock.until(client.balance(payer.address))).balance };
}

test("a spent rate does not hide the lock that disproves a restart", async (t) => {
  // The first refusal sends the client to the other node.
  const limits = (_: number, method: string, now: number) =>
    (method === "kestrel_balance" && now < 500) || (method === "kestrel_block" && now < 1600);
  const { client, balance } = await besideARestart(t, limits, finalBlock(2 * purchase(0).expiry));
  assert.deepEqual([await balance(), client.network.lastRestart], ["0", undefined]);
});

test("a past restart needs its consents, and a later epoch or lock disproves it unless it was forced", () => {
  const fresh = () => new Network(vectors.genesis.genesis);
  const keys = vectors.keys.validators.map(({ seed }: { seed: string }) => Key.fromSeed(seed));
  const [first, second] = [settled("locked"), settled("final")];
  const restart = (validators: Key[], forced = false) =>
    signRestart(fresh(), first.proof, [Key.fromSeed(vectors.keys.operator.seed)], validators, { forced });
  const [coup, forcedCoup, unused] = [restart(keys), restart(keys, true), restart(keys.slice(0, -1))];
  const borrowed = { ...coup, consents: coup.certificate!.votes };
  const unsubmitted = { ...coup, submission: unused.submission! };
  for (const proof of [unused, borrowed, unsubmitted]) assert.throws(() => followEpochs(fresh(), [proof]), ProofError);
  followEpochs(fresh(), [coup]);

  const [changed, witness] = [fresh(), fresh()];
  followEpochs(changed, [vectors.epochs.change.proof]);
  assert.throws(() => followEpochs(changed, [forcedCoup]), /operators who have been replaced/);
  assert.throws(() => followEpochs(changed, [coup]), /another branch/);
  verifyReceipt(witness, second.receipt, second.proof);
  assert.throws(() => followEpochs(witness, [coup]), /accepts no loss/);
  followEpochs(witness, [forcedCoup]);
  assert.equal(verifyReceipt(witness, first.receipt, first.proof), "locked");
});
