import assert from "node:assert/strict";
import { test } from "node:test";
import { createWalletClient, defineChain, http, publicActions, webSocket } from "viem";
import { generatePrivateKey, privateKeyToAccount } from "viem/accounts";
import { chainId, everywhere, key, millionth, readers, socketOf, unit, validators } from "./network.js";

const chain = defineChain({
  id: chainId,
  name: "Kestrel",
  nativeCurrency: { name: "Unit", symbol: "UNIT", decimals: 18 },
  rpcUrls: { default: { http: validators } },
});
const account = privateKeyToAccount(key);
const connect = (transport, signer = account) =>
  createWalletClient({ account: signer, chain, transport, pollingInterval: 100 }).extend(publicActions);
const [here, there] = [connect(http(readers[0])), connect(http(validators[2], { batch: true }))];
const stranger = () => privateKeyToAccount(generatePrivateKey());

test("pays, and the payee pays on through another node", async () => {
  assert.equal(await here.getChainId(), chainId);
  const payee = stranger();
  const hash = await here.sendTransaction({ to: payee.address, value: unit });
  const receipt = await here.waitForTransactionReceipt({ hash, confirmations: 2 });
  assert.equal(receipt.status, "success");
  assert.equal(receipt.effectiveGasPrice, 0n);
  await everywhere(hash);
  assert.equal(await there.getBalance(payee), unit);
  assert.equal(await there.getBalance({ ...payee, blockNumber: receipt.blockNumber - 1n }), 0n);

  const block = await there.getBlock({ blockHash: receipt.blockHash, includeTransactions: true });
  assert.equal(block.transactions[receipt.transactionIndex].hash, hash);
  assert.equal((await there.getBlock({ blockHash: block.parentHash })).number, receipt.blockNumber - 1n);

  const onward = await connect(http(validators[1]), payee).sendTransactionSync({ to: account.address, value: unit, type: "legacy" });
  assert.equal(onward.status, "success");
  await everywhere(onward.transactionHash);
  assert.equal(await here.getBalance({ ...payee, blockTag: "pending" }), 0n);
});

test("sends many at once, in reverse and through every node", async () => {
  const [to, first] = [stranger().address, await here.getTransactionCount(account)];
  const clients = [...validators, ...readers].map((url) => connect(http(url)));
  const nonces = Array.from({ length: 12 }, (_, i) => first + 11 - i);
  const receipts = await Promise.all(
    nonces.map((nonce) => clients[(nonce >> 1) % clients.length].sendTransactionSync({ to, value: millionth, nonce, gas: 21000n })),
  );
  const places = receipts.map((r) => Number(r.blockNumber) * 1000 + r.transactionIndex);
  assert.deepEqual(places, places.toSorted((a, b) => b - a));
  await everywhere(receipts[0].transactionHash);
  assert.equal(await there.getBalance({ address: to }), 12n * millionth);
});

test("may repeat a send, and is told why a used nonce, an overdraft and a call are refused", async () => {
  const to = stranger().address;
  const serializedTransaction = await here.signTransaction(await here.prepareTransactionRequest({ to, value: unit }));
  const { transactionHash } = await here.sendRawTransactionSync({ serializedTransaction });
  await everywhere(transactionHash);
  const { nonce } = await there.getTransaction({ hash: transactionHash });
  assert.equal(await here.sendRawTransaction({ serializedTransaction }), transactionHash);

  const because = (name) => (error) => error.walk((cause) => cause.name === name) !== null;
  await assert.rejects(here.sendTransaction({ to, value: 1n * millionth, nonce }), because("NonceTooLowError"));
  await assert.rejects(here.sendTransaction({ to, value: 1000n * unit }), because("InsufficientFundsError"));
  await assert.rejects(here.sendTransaction({ to, value: 1000n * unit, gas: 21000n }), because("InsufficientFundsError"));
  await assert.rejects(here.sendTransaction({ to, data: "0x01" }), /call data is not supported/);
  assert.equal(await there.getBalance({ address: to }), unit);
});

test("watches new heads", async () => {
  const client = connect(webSocket(socketOf(readers[1]), { reconnect: false }));
  const blocks = [];
  await new Promise((resolve, onError) => {
    const unwatch = client.watchBlockNumber({ onError, onBlockNumber: (n) => blocks.push(n) === 6 && resolve(unwatch()) });
  });
  (await client.transport.getRpcClient()).close();
  assert.equal(blocks[5] - blocks[0], 5n);
});
