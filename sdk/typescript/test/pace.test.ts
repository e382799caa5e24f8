import assert from "node:assert/strict";
import { test } from "node:test";
import { Pace } from "../src/pace.js";
import { as_of } from "./scripted.js";

test("events are stale for as long as a queue or a slow loop ages them", () => {
  // One queue holds events and answers alike. It grows to 12 s in a minute, and drains in the next.
  const delayOf = (seq: number) => (600 - Math.abs(seq - 600)) * 20;
  const [pace, asked] = [new Pace(0, 0), [] as number[]];
  for (let seq = 1; seq <= 1200; seq++) {
    const now = seq * 100 + delayOf(seq);
    const { old, ask } = pace.heard(seq, now);
    if (ask) asked.push(now);
    assert.ok(old || delayOf(seq) < 2000, `event ${seq} is not stale`);
    if (asked[0]! <= seq * 100) pace.saw({ ...as_of, seq }, asked.shift()!);
    if (seq === 1200) assert.equal(old, false);
  }
});

test("a backlog is stale until it is within two seconds of the head", () => {
  const pace = new Pace(100, 0);
  for (let seq = 1; seq <= 100; seq++) assert.equal(pace.heard(seq, 0).old, seq <= 80);
});

test("a false seq counts only until the next answer", () => {
  const pace = new Pace(2 ** 50, 0);
  for (let seq = 1; seq <= 10; seq++) if (pace.heard(seq, seq * 100).ask) pace.saw({ ...as_of, seq }, seq * 100);
  assert.equal(pace.heard(11, 1100).old, false);
});

test("an answer that overtakes unread events leaves those from before a halt stale", () => {
  const pace = new Pace(99, 0);
  pace.saw({ ...as_of, seq: 117, part: 2 }, 3300, 27);
  pace.dated({ ...as_of, seq: 100, part: 5 }, 20);
  assert.equal(pace.heard(100, 3300).old, true);
  pace.dated({ ...as_of, seq: 101, part: 1 }, 24);
  assert.equal(pace.heard(101, 3300).old, false);
});
