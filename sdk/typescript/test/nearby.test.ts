import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { Client } from "../src/index.js";
import { type Script, accepted, as_of, play, refusal, settled } from "./scripted.js";
import { payer, purchase, vectors } from "./vectors.js";
import { Virtual } from "./virtual.js";

const status = (stale = false) => ({
  role: "reader",
  lane: 0,
  slot: vectors.headers[0].header.slot,
  as_of: { ...as_of, stale },
});

/** Returns when the payment began. */
async function payAt(t: TestContext, virtual: Virtual, hedge: boolean, scripts: Script[], begin = () => {}) {
  const urls = scripts.map((script, lane) => virtual.listen(play(lane, script)));
  const client = await virtual.until(Client.connect({ urls, hedge }));
  t.after(() => client.close());
  const began = virtual.now;
  begin();
  await virtual.until(client.pay(payer, purchase(0), { level: "final" }));
  return began;
}

// The near node takes no send, and has the receipt from `levelMs` on.
const cases = {
  "it is current": { levelMs: 0, from: "near", withinMs: 50 },
  "it is stale, and the way out is clear": { stale: true, from: "far", withinMs: 50 },
  "it catches up behind a full link": { stale: true, acceptanceMs: 120, levelMs: 2400, from: "near", withinMs: 2700 },
  "it stands still behind a full link": { stale: true, acceptanceMs: 120, from: "far", withinMs: 3700 },
  "it claims to be current, and lags": { from: "far", withinMs: 2100 },
  "it is frozen": { frozen: true, from: "far", withinMs: 50 },
};
for (const [name, c] of Object.entries<any>(cases)) {
  test(`the proof comes from ${c.from} if the nearest read node takes no send, and ${name}`, async (t) => {
    const [virtual, proofs] = [new Virtual(t), new Set<string>()];
    const after = (ms: number, value: object) => new Promise((resolve) => virtual.after(ms, () => resolve(value)));
    let [refused, sends] = [false, 0];
    const near: Script = {
      kestrel_status: () => (refused && c.frozen ? undefined : status(refused && c.stale)),
      kestrel_send: (...call) => ((refused = true), refusal("cut_off", "elsewhere")(...call)),
      kestrel_payment: ({ id, timeout_ms }) =>
        virtual.now >= c.levelMs
          ? (proofs.add("near"), settled("final"))
          : after(timeout_ms, { id, state: c.stale ? "unknown" : "pending", as_of: status(c.stale).as_of }),
    };
    const far: Script = {
      kestrel_send: () => (sends++, after(c.acceptanceMs ?? 1, accepted)),
      kestrel_payment: () => (proofs.add("far"), settled("final")),
    };
    await payAt(t, virtual, c.stale ?? false, [near, far]);
    assert.deepEqual([[...proofs], sends, virtual.now < c.withinMs], [[c.from], 1, true]);
  });
}

for (const [frozen, wantMs] of [
  [true, 50],
  [false, 250],
] as const) {
  test(`a new client leaves ${frozen ? "a frozen node" : "a slow lane"} after ${wantMs} ms`, async (t) => {
    const virtual = new Virtual(t);
    let [silent, hedgedAt] = [false, 0];
    const first: Script = { kestrel_status: () => (silent ? undefined : { ...status(), role: "validator" }) };
    const second: Script = {
      kestrel_send: () => ((hedgedAt ||= virtual.now), accepted),
      kestrel_payment: () => settled("final"),
    };
    const began = await payAt(t, virtual, true, [first, second], () => void (silent = frozen));
    assert.ok(Math.abs(hedgedAt - began - wantMs) < 5, `it took ${hedgedAt - began} ms`);
  });
}
