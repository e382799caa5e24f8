import { test } from "node:test";
import { Client } from "../src/index.js";
import { accepted, serve, settled } from "./scripted.js";
import { payer, purchase } from "./vectors.js";

test("a burst into a frozen node is all hedged, before the client's patience ends", async (t) => {
  const live = { kestrel_send: () => accepted, kestrel_payment: () => settled("final") };
  const client = await Client.connect({ urls: [await serve(t, 0, {}), await serve(t, 1, live)], patienceMs: 600_000 });
  t.after(() => client.close());
  await Promise.all(
    Array.from({ length: 12 }, () => client.pay(payer, purchase(0), { signal: AbortSignal.timeout(60_000) })),
  );
});
