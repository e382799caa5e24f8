import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { type AddressInfo, createServer } from "node:net";
import { test } from "node:test";
import * as sdk from "../src/index.js";
import { Devnet } from "./devnet.js";

const readme = readFileSync(new URL("../../README.md", import.meta.url), "utf8");
const wallet = readme.match(/textOfAKeyFile\);\n(.*?)```/s)![1];

test("with a node down, the README's wallet does not keep a declined link", { timeout: 180_000 }, async (t) => {
  const devnet = new Devnet();
  t.after(() => devnet.stop());
  await devnet.start();
  const down = createServer((socket) => socket.destroy()).listen(0, "127.0.0.1");
  t.after(() => down.close());
  await once(down, "listening");
  const urls = [devnet.validators[0]!, `http://127.0.0.1:${(down.address() as AddressInfo).port}`];
  const kestrel = await sdk.Client.connect({ urls });
  t.after(() => kestrel.close());

  const [rich, key, payee, localStorage] = [devnet.key(0), sdk.Key.generate(), sdk.Key.generate().address, {}];
  const scan = async (sale: object) => {
    const said: string[] = [];
    const scannedUri = sdk.formatRequest(kestrel.newRequest({ payee, amount: 10n, ...sale }));
    const scope = { ...sdk, kestrel, key, localStorage, scannedUri, console: { log: said.push.bind(said) } };
    await new Function(...Object.keys(scope), `return (async () => {${wallet}})()`)(...Object.values(scope));
    return said;
  };
  const [first] = await scan({ reference: "the link", lifetimeMs: 86_400_000 });
  await kestrel.pay(rich, kestrel.prepare({ payer: rich.address, payee: key.address, amount: 100n }));
  assert.deepEqual((await scan({ reference: "coffee" })).slice(0, 2), ["paid", "coffee"]);
  assert.match(first!, /^not paid/);

  await scan({ amount: undefined, open: true, reusable: true }); // This wallet has no amount to give.
  assert.deepEqual((await scan({ reference: "tea" })).slice(0, 2), ["paid", "tea"]);
});

test("the README's wallet forgets a scan only if it has an answer, or never can get one", async () => {
  const uri = sdk.formatRequest({
    ...{ chain_id: `0x${"11".repeat(32)}`, payee: sdk.Key.generate().address, amount: "1" },
    ...{ reference: "order 17", expiry: 1_800_000_000, salt: "0x6b72020102030405" },
  });
  const run = async (localStorage: Record<string, string>, failure: Error) => {
    const payRequest = async (_key: unknown, _request: unknown, { onAttempt }: sdk.PayOptions) => {
      onAttempt!({} as sdk.Purchase);
      throw failure;
    };
    const scope = { ...sdk, kestrel: { payRequest }, key: {}, localStorage, scannedUri: uri, console: { log() {} } };
    await new Function(...Object.keys(scope), `return (async () => {${wallet}})()`)(...Object.values(scope));
    return Object.keys(localStorage).filter((name) => name !== "purchase");
  };
  const dismissed = new sdk.SignerError("dismissed");
  assert.deepEqual(await run({}, dismissed), []);
  assert.deepEqual(await run({ uri }, dismissed), ["uri"]);
  const pruned = new sdk.RpcError({ code: 1, message: "", data: { reason: "pruned", retry: "never" } });
  assert.deepEqual(await run({ uri }, new sdk.UndecidedError("0x00", pruned)), [`unknown ${uri}`]);
  assert.deepEqual(await run({ uri }, new sdk.UndecidedError("0x00", "a timeout")), ["uri"]);
});
