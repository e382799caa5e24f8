import assert from "node:assert/strict";
import { once } from "node:events";
import net from "node:net";
import { type TestContext, after, before, test } from "node:test";
import tls from "node:tls";
import { Client, Key } from "../src/index.js";
import { Devnet } from "./devnet.js";

const ROUND_TRIP_MS = 60;
const devnet = new Devnet();

before(() => devnet.start(1));
after(() => devnet.stop());

async function listen(server: net.Server): Promise<number> {
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  return (server.address() as net.AddressInfo).port;
}

/** Opens the other half of a proxy's connection. Either half ends with the other. */
function onward(near: net.Socket, port: number): net.Socket {
  const far = net.connect(port, "127.0.0.1").setNoDelay();
  for (const half of [near, far]) half.on("error", () => {}).on("close", () => (near.destroy(), far.destroy()));
  return near.setNoDelay().pipe(far);
}

/** Puts TLS before a port. A shared key takes as many round trips as a certificate, which Node cannot make. */
function withTls(t: TestContext, port: number): Promise<number> {
  const [psk, connect] = [Buffer.alloc(32, 1), tls.connect];
  const trust = { pskCallback: () => ({ psk, identity: "wallet" }), checkServerIdentity: () => undefined };
  t.mock.method(tls, "connect", (options: tls.ConnectionOptions) => connect({ ...options, ...trust }));
  return listen(tls.createServer({ pskCallback: () => psk }, (near) => onward(near, port).pipe(near)));
}

// Four round trips leave 60 ms of the aim of 300, which a cold process uses up. `npm run bench` measures that time.
test("known issue: a first tap takes four round trips", { timeout: 180_000 }, async (t) => {
  const till = await Client.connect({ urls: devnet.validators });
  t.after(() => till.close());
  const node = await withTls(t, Number(new URL(devnet.validators[0]!).port));
  let roundTrips = 1; // TCP's own
  const link = net.createServer((wallet) => {
    let underWay = 0;
    wallet.on("data", () => (underWay = roundTrips + 1));
    onward(wallet, node).on("data", (bytes) => {
      const ended = underWay;
      setTimeout(() => ((roundTrips = ended), wallet.write(bytes)), ROUND_TRIP_MS);
    });
  });
  const config = { urls: [`https://127.0.0.1:${await listen(link)}`], chainId: till.network.chainId };
  const request = till.newRequest({ payee: Key.generate().address, amount: 7n, lifetimeMs: 45_000 });
  await Client.tap({ ...config, patienceMs: 30_000 }, devnet.key(0), request, 0, { level: "provisional" });
  t.diagnostic(`${roundTrips} round trips`);
  assert.ok(roundTrips >= 4, "this no longer shows: assert the cure, and remove it from docs/known-issues.md");
});
