import assert from "node:assert/strict";
import { test } from "node:test";
import { Connection } from "../src/connection.js";
import { serve } from "./scripted.js";

test("a message can hold all the receipts of a full partial block", async (t) => {
  const [payments, bytesOfASale, patienceMs] = [262_144, 480, 600_000];
  const connection = new Connection(await serve(t, 0, { kestrel_block: () => "x".repeat(payments * bytesOfASale) }));
  t.after(() => connection.close());
  await connection.opened(patienceMs);
  assert.equal((await connection.call<string>("kestrel_block", {}, patienceMs)).length, payments * bytesOfASale);
});
