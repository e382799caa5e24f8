import assert from "node:assert/strict";
import { once } from "node:events";
import http from "node:http";
import net from "node:net";
import { test } from "node:test";
import { Connection } from "../src/connection.js";
import { RpcError } from "../src/errors.js";
import { Client } from "../src/index.js";

test("a node is reached through the process's proxy, whose Retry-After may be a date", async (t) => {
  const proxy = http.createServer((_, response) => {
    response.writeHead(429, { "Retry-After": new Date(Date.now() + 3_600_000).toUTCString() }).end();
  });
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  class ProxyAgent extends http.Agent {
    createConnection = () => net.connect((proxy.address() as net.AddressInfo).port, "127.0.0.1");
  }
  const direct = http.globalAgent;
  http.globalAgent = new ProxyAgent();
  t.after(() => {
    http.globalAgent = direct;
    proxy.close();
  });
  const refusal = await new Connection("http://node.invalid").opened(60_000).catch((error: unknown) => error);
  assert.ok(refusal instanceof RpcError, `${refusal}`);
  assert.ok(refusal.retryAfterMs! > 3_000_000);
});

test("connecting gets past a balancer's dead server", async (t) => {
  let requests = 0;
  const balancer = http.createServer((_, response) => ++requests > 1 && response.writeHead(418).end());
  await once(balancer.listen(0, "127.0.0.1"), "listening");
  t.after(() => balancer.close());
  const url = `http://127.0.0.1:${(balancer.address() as net.AddressInfo).port}`;
  await assert.rejects(Client.connect({ urls: [url] }), /response: 418/);
});

test("connecting gets past a proxy that hangs up", async (t) => {
  let requests = 0;
  const proxy = http.createServer((request, response) =>
    ++requests > 1 ? response.writeHead(418).end() : request.socket.destroy(),
  );
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  t.after(() => proxy.close());
  const url = `http://127.0.0.1:${(proxy.address() as net.AddressInfo).port}`;
  await assert.rejects(Client.connect({ urls: [url] }), /response: 418/);
});

test("a handshake that is refused with internal_error says to try later", async (t) => {
  const alert = Uint8Array.of(21, 3, 3, 0, 2, 2, 80);
  const node = net.createServer((socket) => socket.on("error", () => {}).once("data", () => socket.end(alert)));
  await once(node.listen(0, "127.0.0.1"), "listening");
  t.after(() => node.close());
  const url = `https://127.0.0.1:${(node.address() as net.AddressInfo).port}`;
  const refusal = await new Connection(url).opened(60_000).catch((error: unknown) => error);
  assert.ok(refusal instanceof RpcError && refusal.retry === "later", `${refusal}`);
});
