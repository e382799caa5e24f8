import assert from "node:assert/strict";
import { once } from "node:events";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { WebSocketServer } from "ws";
import { Connection } from "../src/connection.js";
import { throttle } from "../src/throttle.js";

test("after an outage, a socket that a browser holds back is not given up", async (t) => {
  throttle.longestDelayMs = 60_000;
  let online = false;
  const server = new WebSocketServer({
    host: "127.0.0.1",
    port: 0,
    verifyClient: (_, admit) => (online ? setTimeout(admit, 200, true) : admit(false)),
  });
  t.after(() => server.close());
  await once(server, "listening");
  const dial = () => {
    const connection = new Connection(`http://127.0.0.1:${(server.address() as AddressInfo).port}`);
    return connection.opened(50).finally(() => connection.close());
  };
  for (let i = 0; i < 10; i++) await assert.rejects(dial());
  online = true;
  await dial();
});
