import assert from "node:assert/strict";
import { test } from "node:test";
import "../src/index.js";
import { Quorum } from "../src/quorum.js";
import type { DecodedAct } from "../src/act.js";
import { LostError, RpcError } from "../src/errors.js";
import type { Parent } from "../src/parent.js";
import { Submission } from "../src/submission.js";
import type { Tour } from "../src/tour.js";

/** Asks two nodes about an ended chain's act of version 0. Each answer is a node, and the version that it reports. */
function recall(...answers: [node: number, version: number, last?: string][]) {
  const subject = "money of somebody";
  const tour = {
    nodes: { urls: ["http://a", "http://b"] },
    absence: new Quorum(["http://a", "http://b"]),
    get node() {
      return answers[0]![0];
    },
    async followUp(_: unknown, method: string) {
      if (method !== "kestrel_governance")
        throw new RpcError({ code: 1, message: "scripted", data: { reason: "pruned", retry: "elsewhere" } });
      return {
        governance: { versions: [{ subject, version: answers[0]![1], last: answers[0]![2], took_effect: true }] },
        as_of: { seq: 1 },
      };
    },
    link: async () => ({ network: { committees: [] } }),
    async recover() {
      answers.shift();
      if (!answers.length) throw new Error("undecided");
    },
  };
  return new Submission(
    tour as unknown as Tour,
    { subject, version: 0, digest: "0x01" } as unknown as DecodedAct,
    async () => 0,
    {} as Parent,
  ).run();
}

test("a version counts as unused only if two different nodes say so, and none denies it", async () => {
  await assert.rejects(recall([0, 0], [1, 0]), LostError);
  await assert.rejects(recall([1, 0], [1, 0]), /undecided/);
  await assert.rejects(recall([0, 1], [1, 0], [0, 0]), /undecided/);
});

test("without a receipt, it takes two nodes to say that an act took effect", async () => {
  await assert.rejects(recall([0, 1, "0x01"], [0, 1, "0x01"]), /undecided/);
  assert.deepEqual(await recall([0, 1, "0x01"], [1, 1, "0x01"]), { repeat: true });
});

test("no number of nodes replaces the proof of a frozen account's cases", async () => {
  const urls = ["http://a", "http://b"];
  const tour = {
    ...{ nodes: { urls }, absence: new Quorum(urls), node: 0, laps: 0 },
    followUp: async () => ({ records: [], as_of: { seq: 1 } }),
    link: async () => ({ network: { committees: [] } }),
    recover: async () => (tour.node++ === 1 ? Object.assign(tour, { node: 0, laps: 1 }) : undefined),
  };
  const seizure = { subject: "cases", caseOf: `0x${"11".repeat(20)}`, version: 1, digest: "0x01" };
  const submission = new Submission(tour as unknown as Tour, seizure as DecodedAct, async () => 0, {} as Parent);
  await assert.rejects(submission.run(), { name: "UnprovenError" });
});
