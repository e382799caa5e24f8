import assert from "node:assert/strict";
import { test } from "node:test";
import type { AsOf } from "../src/api.js";
import { Lookout } from "../src/lookout.js";
import { LONGEST_REST_MS } from "../src/standby.js";

test("a subscriber stays away from a nearer node that lacks its accounts", () => {
  const lookout = new Lookout(2);
  lookout.lacks(0, 0);
  lookout.opened(1, 1, 0);
  lookout.standby.renew(0);
  for (let [seq, now] = [2, 0]; now <= LONGEST_REST_MS; seq++, now += 100) {
    const position = { seq, stale: false } as AsOf;
    const event = { type: "partial", position, cursor: "" } as const;
    lookout.standby.heard(event, now);
    lookout.standby.shown(event, now + 80);
    lookout.heard(event, now + 80);
    const moves = lookout.outrun(now + 80) !== undefined || lookout.prefers(0, position, now + 80);
    assert.equal(moves, now >= LONGEST_REST_MS, `at ${now} ms`);
  }
});
