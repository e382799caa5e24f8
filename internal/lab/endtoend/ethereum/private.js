// Stock wallets pay through a node that keeps accounts private.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import * as ethers6 from "ethers";
import { ethers as ethers5 } from "ethers5";
import { createWalletClient, http, publicActions } from "viem";
import { privateKeyToAccount } from "viem/accounts";

const [url, key] = process.argv.slice(2);
const bill = { to: ethers6.Wallet.createRandom().address, value: 10n ** 18n };

const providers = [new ethers5.providers.JsonRpcProvider(url), new ethers6.JsonRpcProvider(url)];
for (const wallet of [new ethers5.Wallet(key, providers[0]), new ethers6.Wallet(key, providers[1])]) {
  assert.equal((await (await wallet.sendTransaction(bill)).wait()).status, 1);
  await assert.rejects(wallet.provider.getBalance(bill.to), /is private/);
}
const viem = createWalletClient({ account: privateKeyToAccount(key), transport: http(url) }).extend(publicActions);
assert.equal((await viem.waitForTransactionReceipt({ hash: await viem.sendTransaction({ ...bill, chain: null }) })).status, "success");
const cast = execFileSync("node_modules/.bin/cast", ["send", bill.to, "--value", "1ether", "--private-key", key, "--rpc-url", url, "--json"]);
assert.equal(JSON.parse(cast).status, "0x1");
process.exit(); // The providers still poll.
