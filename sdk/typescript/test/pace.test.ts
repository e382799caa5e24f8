import assert from "node:assert/strict";
import { test } from "node:test";
import { Pace } from "../src/pace.js";
import { as_of } from "./scripted.js";

test("events are stale for as long as a queue ages them", () => {
  // One queue holds events and answers alike. It grows to 12 s in a minute, and drains in the next.
  const delayOf = (seq: number) => (600 - Math.abs(seq - 600)) * 20;
  const [pace, asked] = [new Pace(), [] as number[]];
  for (let [seq, before] = [1, 0]; seq <= 1200; seq++) {
    const now = seq * 100 + delayOf(seq);
    if (pace.heard(seq, now - before)) asked.push(now);
    assert.ok(pace.lags || delayOf(seq) < 4000, `event ${seq} is not stale`);
    if (asked[0]! <= seq * 100) pace.saw({ ...as_of, seq }, now - asked.shift()!);
    before = now;
  }
  assert.equal(pace.lags, false);
});

test("a false seq counts only until the next answer", () => {
  const pace = new Pace();
  pace.saw({ ...as_of, seq: 2 ** 50 }, 0);
  for (let seq = 1; seq <= 10; seq++) if (pace.heard(seq, 100)) pace.saw({ ...as_of, seq }, 0);
  assert.equal(pace.lags, false);
});
