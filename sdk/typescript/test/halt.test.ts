import assert from "node:assert/strict";
import { test } from "node:test";
import type { AsOf } from "../src/api.js";
import { Lookout } from "../src/lookout.js";

const currentAt = (seq: number) => ({ seq, stale: false }) as AsOf;

/** Its first node has been silent since partial block 50, at time 0. Some nodes have answered with nothing new. */
function afterLevelAnswers(...nodes: number[]): Lookout {
  const lookout = new Lookout(4);
  lookout.opened(0, 50, 0);
  for (const node of lookout.look(220)) if (nodes.includes(node)) lookout.prefers(node, currentAt(50), 230);
  return lookout;
}

test("a subscriber keeps its first node through a short halt", () => {
  const lookout = afterLevelAnswers(0, 1);
  lookout.look(310);
  assert.ok(!lookout.prefers(2, currentAt(52), 350) && lookout.stays(500));
  lookout.heard({ type: "partial", position: currentAt(51), cursor: "", stale: true }, 700);
  assert.deepEqual([lookout.stays(1300), lookout.stays(1310)], [true, false]);
});

test("a halt does not keep a subscriber at a node that has failed", () => {
  const [frozen, cutOff, cutOffWithProposer] = [
    afterLevelAnswers(1, 2),
    afterLevelAnswers(0, 1),
    afterLevelAnswers(0, 1, 2),
  ];
  frozen.look(310);
  cutOffWithProposer.look(310);
  assert.ok(frozen.prefers(2, currentAt(52), 350));
  assert.ok(cutOff.prefers(2, currentAt(52), 300));
  assert.ok(cutOffWithProposer.prefers(2, currentAt(52), 750));
});
