import assert from "node:assert/strict";
import { test } from "node:test";
import { deflateRawSync } from "node:zlib";
import { inflate } from "../src/inflate.js";

const deflated = (text: string) => Uint8Array.of(0, ...deflateRawSync(text)).buffer;

test("a response inflates only up to its limit", async () => {
  const largest = "x".repeat(64 << 10);
  assert.equal(await inflate(deflated(largest)), largest);
  await assert.rejects(inflate(deflated(`${largest}x`)), RangeError);
  await assert.rejects(inflate(Uint8Array.of(0, 255, 255).buffer));
});
