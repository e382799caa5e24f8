// What a client does about restarts, beyond the recorded cases.

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import type { Hex } from "../src/api.js";
import { bytes32 } from "../src/bytes.js";
import { followEpochs } from "../src/epochs.js";
import { InDoubtError, UndecidedError } from "../src/errors.js";
import { Client } from "../src/index.js";
import { type Committee, Network } from "../src/network.js";
import { type Link, isLeftBehind } from "../src/nodes.js";
import { climb } from "../src/proof.js";
import { accepted, as_of, connectWithoutHedging, finalBlock, refusal, settled } from "./scripted.js";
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

test("a node is left behind if the operators have ended its restart", () => {
  const restart = { epoch: 8, after: as_of, act: "0x08" };
  const isLeft = (epoch: number, how: Partial<Committee>, network = new Network(vectors.genesis.genesis)) =>
    isLeftBehind({ network: enter(network, epoch, 500, how), epoch: 8, restart } as unknown as Link, 100);
  const kept = enter(new Network(vectors.genesis.genesis), 8, 2, { restart: true, forced: true, digest: "0x08" });
  assert.deepEqual(
    [isLeft(8, { overrules: 8 }), isLeft(13, { overrules: 13 }), isLeft(16, { restart: true, forced: true })],
    [true, true, true],
  );
  assert.deepEqual([isLeft(9, {}), isLeft(9, { restart: false, forced: false, overrules: 9 }, kept)], [false, false]);
});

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

/** Tracks a locked receipt through a forced restart, after which its partial block is the one that was kept, or another is. */
async function trackThroughARestart(t: TestContext, undone: boolean, silences: number): Promise<string> {
  const header = settled("locked").proof!.headers[0]!;
  const [path, baseSeq] = [Array<Hex>(9).fill(`0x${"cd".repeat(32)}`), 512];
  const kept = { hash: undone ? `0x${"ab".repeat(32)}` : header.hash, path };
  const baseAncestors = climb(bytes32(kept.hash), header.seq, baseSeq, kept.path);
  let [restarted, asked] = [false, 0];
  const client = await connectWithoutHedging(t, {
    kestrel_send: () => accepted,
    kestrel_payment: ({ id }) => {
      if (!restarted) return settled("locked");
      return undone || asked <= silences ? { id, state: "pending", as_of } : settled("final");
    },
    kestrel_epochs: (params, node) => {
      // The chain is in version 2, and has had an epoch since the restart.
      if (restarted && params.after < 9 && !params.protocol) return refusal("invalid_request", "never")(params, node);
      return { proofs: [], ...(params.kept && ++asked > silences ? { kept } : { kept_later: asked % 2 === 1 }) };
    },
  });
  const levels = [];
  try {
    for await (const { level } of client.track(payer, purchase(0), { signal: AbortSignal.timeout(60_000) })) {
      if (levels.push(level) === 2) break;
      enter(client.network, 8, baseSeq, { restart: true, forced: true, baseAncestors, baseSlot: header.slot + 100 });
      restarted = true;
    }
  } catch (failure) {
    if (!(failure instanceof UndecidedError && failure.cause instanceof InDoubtError)) throw failure;
    levels.push("in doubt");
  }
  return levels.join(", ");
}

test("track takes back a locked receipt of a fork's shorter side, below the restart's base", async (t) => {
  assert.equal(await trackThroughARestart(t, true, 0), "locked, revoked");
});

test("track asks again before it takes back a receipt, if the node's upstream has not answered", async (t) => {
  assert.equal(await trackThroughARestart(t, true, 2), "locked, revoked");
  assert.equal(await trackThroughARestart(t, false, 2), "locked, final");
});

test("track says that it cannot know, if no node ever shows what a restart kept", async (t) => {
  assert.equal(await trackThroughARestart(t, false, Infinity), "locked, in doubt");
});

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
