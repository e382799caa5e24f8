import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { after, test } from "node:test";
import { JsonRpcProvider, NonceManager, Wallet, WebSocketProvider } from "ethers";
import { chainId, everywhere, key, millionth, readers, socketOf, unit, validators } from "./network.js";

// Without its cache, which would answer for a quarter of a second with the nonce before the last payment.
const connect = (url) => new JsonRpcProvider(url, undefined, { cacheTimeout: -1, pollingInterval: 100 });
const [here, there] = [connect(validators[1]), connect(readers[1])];
const wallet = new Wallet(key, here);
after(() => [here, there].forEach((provider) => provider.destroy()));

test("pays, and offers a fee that nobody takes", async () => {
  assert.equal((await here.getNetwork()).chainId, BigInt(chainId));
  const [to, before] = [Wallet.createRandom().address, await there.getBalance(wallet)];
  for (const fees of [{}, { maxFeePerGas: unit, maxPriorityFeePerGas: 7n }, { type: 0, gasPrice: unit }]) {
    const sent = await wallet.sendTransaction({ to, value: unit, ...fees });
    const receipt = await sent.wait();
    assert.equal(receipt.status, 1);
    assert.equal(receipt.fee, 0n);
    const block = await there.getBlock(receipt.blockHash, true);
    assert.equal(block.getPrefetchedTransaction(sent.hash).from, wallet.address);
  }
  assert.equal(await there.getBalance(to), 3n * unit);
  assert.equal(await there.getBalance(wallet), before - 3n * unit);
});

test("sends several in a row without waiting", async () => {
  const to = Wallet.createRandom().address;
  const sent = [];
  for (let i = 0; i < 5; i++) {
    sent.push(await wallet.connect(there).sendTransaction({ to, value: millionth }));
  }
  const counting = new NonceManager(wallet.connect(there));
  sent.push(...(await Promise.all(Array.from({ length: 20 }, () => counting.sendTransaction({ to, value: millionth })))));
  await Promise.all(sent.map((tx) => tx.wait()));
  await everywhere(...sent.map((tx) => tx.hash));
  assert.equal(await here.getBalance(to), 25n * millionth);
});

test("outlives a stale node by counting its own nonces, as it would not with a NonceManager", () => {
  const run = (pay) => spawnSync(process.execPath, ["--input-type=module"], { cwd: new URL(".", import.meta.url), encoding: "utf8", input: `
    import { JsonRpcApiProvider, NonceManager, Wallet } from "ethers";
    const stale = new JsonRpcApiProvider(1, { staticNetwork: true });
    stale._send = async (calls) => [calls].flat().map(({ id }) => ({ id, error: { code: -32002, message: "this node is not current" } }));
    stale._start();
    const wallet = Wallet.createRandom(stale), bill = { to: wallet.address };
    await ${pay}.catch(() => console.log("caught"));` });
  const counted = run("wallet.sendTransaction({ ...bill, nonce: 0 })");
  assert.deepEqual([counted.status, counted.stdout], [0, "caught\n"]);
  const managed = run("new NonceManager(wallet).sendTransaction(bill)");
  assert.equal(managed.status, 1);
  assert.match(managed.stderr, /not current/);
});

test("may repeat a send, and is told why a used nonce and an overdraft are refused", async () => {
  const to = Wallet.createRandom().address;
  const signed = await wallet.signTransaction(await wallet.populateTransaction({ to, value: unit }));
  const { hash } = await (await here.broadcastTransaction(signed)).wait();
  const replay = await here.broadcastTransaction(signed);
  assert.equal(replay.hash, hash);
  await assert.rejects(wallet.sendTransaction({ to, nonce: replay.nonce }), { code: "NONCE_EXPIRED" });
  await assert.rejects(wallet.sendTransaction({ to, value: 1000n * unit }), { code: "INSUFFICIENT_FUNDS" });
  await assert.rejects(wallet.sendTransaction({ to, value: 1000n * unit, gasLimit: 21000 }), { code: "INSUFFICIENT_FUNDS" });
  await everywhere(hash);
  assert.equal(await there.getBalance(to), unit);
});

test("waits over a WebSocket", async () => {
  const socket = new WebSocketProvider(socketOf(readers[0]));
  const sent = await wallet.connect(socket).sendTransaction({ to: wallet.address });
  assert.equal((await sent.wait(3)).status, 1);
  // It unsubscribes in the background, and closing must not cut that short. Two round trips outlast it.
  await socket.send("eth_blockNumber", []);
  await socket.send("eth_blockNumber", []);
  await socket.destroy();
});
