import assert from "node:assert/strict";
import dns from "node:dns";
import { once } from "node:events";
import http from "node:http";
import { createServer, type AddressInfo } from "node:net";
import { test } from "node:test";
import { WebSocketServer } from "ws";
import { Client } from "../src/client.js";
import { Connection } from "../src/connection.js";

test("a slow look-up fails only an impatient dial, is shared, and is no round trip", { timeout: 60_000 }, async (t) => {
  const node = new WebSocketServer({ host: "127.0.0.1", port: 0 });
  t.after(() => node.close());
  await once(node, "listening");
  const asked = t.mock.method(
    dns,
    "lookup",
    (_host: string, _options: object, _done: (...all: unknown[]) => void) => {},
  );
  const open = (patienceMs: number, lookupPatienceMs?: number) => {
    const connection = new Connection(`http://short:${(node.address() as AddressInfo).port}`);
    return connection.opened(patienceMs, lookupPatienceMs).finally(() => connection.close());
  };
  const patient = open(30_000, 60_000);
  await assert.rejects(open(100), /fell silent/);
  const answered = performance.now();
  asked.mock.calls[0]!.arguments[2]!(null, [{ address: "127.0.0.1", family: 4 }]);
  assert.ok((await patient) <= performance.now() - answered);
  assert.deepEqual(
    asked.mock.calls.map((call) => call.arguments[0]),
    ["short"],
  );
});

test("a first connection waits for its look-up, long past its patience", { timeout: 60_000 }, async (t) => {
  const node = http.createServer((_, response) => response.writeHead(418).end()).listen(0, "127.0.0.1");
  t.after(() => node.close());
  await once(node, "listening");
  t.mock.timers.enable({ apis: ["setTimeout"] });
  t.mock.method(dns, "lookup", async (_host: string, _options: object, done: (...all: unknown[]) => void) => {
    for (let second = 0; second < 20; second++) {
      await new Promise(setImmediate);
      t.mock.timers.tick(1000);
    }
    done(null, [{ address: "127.0.0.1", family: 4 }]);
  });
  const url = `http://slow.test:${(node.address() as AddressInfo).port}`;
  await assert.rejects(Client.connect({ urls: [url] }), /response: 418/);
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
  const addresses = ["127.0.0.1", "127.0.0.2"].map((address) => ({
    address,
    family: 4,
  }));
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
