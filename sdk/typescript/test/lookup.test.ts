import assert from "node:assert/strict";
import { createSocket } from "node:dgram";
import dns from "node:dns";
import { once } from "node:events";
import { createServer, type AddressInfo } from "node:net";
import { test, type TestContext } from "node:test";
import { WebSocketServer } from "ws";
import { Connection } from "../src/connection.js";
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

test("an address that takes connections and says nothing is passed over", { timeout: 60_000 }, async (t) => {
  if (process.platform !== "linux") return t.skip("it needs a second loopback address");
  const frozen = createServer((socket) => t.after(() => socket.destroy())).listen(0, "127.0.0.1");
  t.after(() => frozen.close());
  await once(frozen, "listening");
  const { port } = frozen.address() as AddressInfo;
  const well = new WebSocketServer({ host: "127.0.0.2", port });
  t.after(() => well.close());
  await once(well, "listening");
  const addresses = ["127.0.0.1", "127.0.0.2"].map((address) => ({ address, family: 4 }));
  t.mock.method(dns, "lookup", (_host: string, _options: object, done: (error: null, found: object) => void) =>
    setImmediate(done, null, addresses),
  );
  const open = async (patienceMs: number) => {
    const connection = new Connection(`http://node.test:${port}`);
    await connection.opened(patienceMs).finally(() => connection.close());
  };
  // Two that fail together must not move on by two.
  await Promise.all([assert.rejects(open(100)), assert.rejects(open(100))]);
  await open(30_000);
  await open(30_000);
});
