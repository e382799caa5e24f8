import assert from "node:assert/strict";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { test, type TestContext } from "node:test";
import { overlappingLookup } from "../src/lookup-node.js";

/** Returns the address of one that says 127.0.0.9 for every name, or nothing. */
async function nameServer(t: TestContext, silent: boolean): Promise<string> {
  const socket = createSocket("udp4").bind(0, "127.0.0.1");
  t.after(() => socket.close());
  socket.on("message", (query, from) => {
    const question = query.subarray(12, query.indexOf(0, 12) + 5);
    const wantsIPv4 = question.at(-3) === 1;
    const header = Buffer.from(`81800001000${wantsIPv4 ? 1 : 0}00000000`, "hex");
    const record = Buffer.from(wantsIPv4 ? "c00c000100010000000000047f000009" : "", "hex");
    if (!silent) socket.send(Buffer.concat([query.subarray(0, 2), header, question, record]), from.port, from.address);
  });
  await once(socket, "listening");
  return `127.0.0.1:${socket.address().port}`;
}

test("a silent name server holds up no lookup", { timeout: 60_000 }, async (t) => {
  const servers = [await nameServer(t, true), await nameServer(t, false)];
  const neverAnswers = () => {};
  const lookup = overlappingLookup(neverAnswers, () => servers);
  const found = await new Promise((resolve) => lookup("node.test", { all: true }, (_, found) => resolve(found)));
  assert.deepEqual(found, [{ address: "127.0.0.9", family: 4 }]);
});
