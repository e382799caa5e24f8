import assert from "node:assert/strict";
import { test } from "node:test";
import { ConflictError, Index } from "../src/index.js";

test("an index whose chain was undone gives a ConflictError", async (t) => {
  const refusal = { error: { reason: "conflict", message: "the index holds an abandoned branch" } };
  t.mock.method(globalThis, "fetch", async () => Response.json(refusal, { status: 409 }));
  await assert.rejects(new Index({ url: "http://index" }).payment(`0x${"00".repeat(32)}`), ConflictError);
});
