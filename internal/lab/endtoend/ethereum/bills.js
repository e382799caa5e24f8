// Wallets that pay a bill again after any error, as a careless app does. The libraries have their default settings.
import { setTimeout } from "node:timers/promises";
import * as ethers6 from "ethers";
import { ethers as ethers5 } from "ethers5";
import { createWalletClient, defineChain, fallback, http, publicActions } from "viem";
import { privateKeyToAccount } from "viem/accounts";

// The steady nodes are halted and lose their upstreams. The mortal one is killed, which loses answers:
// only a wallet that then repeats the same bytes elsewhere can be safe there.
const { steady, mortal, keys, billsEach, chainId } = JSON.parse(process.env.KESTREL_NETWORK);
const millionth = 10n ** 12n;

// A person confirms each payment, so a fault can begin between a wallet's questions and its send.
function confirmedSlowly(signer) {
  const sign = signer.signTransaction.bind(signer);
  signer.signTransaction = async (...transaction) => setTimeout(Math.random() ** 2 * 1500, await sign(...transaction));
  return signer;
}

const withEthers = (wallet) => async (bill) => (await wallet.sendTransaction(bill)).wait();
const withEthers5 = (key, provider) => withEthers(confirmedSlowly(new ethers5.Wallet(key, provider)));
const withEthers6 = (key, url, options) =>
  withEthers(confirmedSlowly(new ethers6.Wallet(key, new ethers6.JsonRpcProvider(url, undefined, options))));

function withViem(key, transport) {
  const chain = defineChain({ id: chainId, nativeCurrency: { decimals: 18 }, rpcUrls: { default: { http: steady } } });
  const account = confirmedSlowly(privateKeyToAccount(key));
  const wallet = createWalletClient({ account, chain, transport }).extend(publicActions);
  return async (bill) => wallet.waitForTransactionReceipt({ hash: await wallet.sendTransaction(bill) });
}

const kinds = Object.entries({
  "ethers 5": (key, url) => withEthers5(key, new ethers5.providers.JsonRpcProvider(url)),
  "ethers 5 with batches": (key, url) => withEthers5(key, new ethers5.providers.JsonRpcBatchProvider(url)),
  "ethers 6": (key, url) => withEthers6(key, url),
  "ethers 6 without batches": (key, url) => withEthers6(key, url, { batchMaxCount: 1 }),
  viem: (key, url) => withViem(key, http(url)),
  "viem with batches": (key, url) => withViem(key, http(url, { batch: true })),
  "viem with a fallback": (key, url) => withViem(key, fallback([http(mortal), http(url)])),
});

const call = (method, ...params) => ({ jsonrpc: "2.0", id: 1, method, params });
const post = async (url, calls) => (await fetch(url, { method: "POST", body: JSON.stringify(calls) })).json();
const ask = async (method, account) => BigInt((await post(steady.at(-1), call(method, account, "pending"))).result);

// Another app at the wallets' address uses up their rate.
async function hog() {
  for (const calls = Array(100).fill(call("eth_getBalance", ethers6.ZeroAddress)); ; ) {
    await post(steady[0], calls);
  }
}

let errors = 0;
function report(kind, error) {
  errors++;
  console.log(`${kind}: ${error.error?.message ?? error.details ?? error.message}`.slice(0, 200));
}
// ethers does not catch the errors of its own polling.
process.on("unhandledRejection", (error) => report("in the background", error));

async function payBills(key, index) {
  const [kind, connect] = kinds[index % kinds.length];
  const [ways, to] = [steady.map((url) => connect(key, url)), ethers6.Wallet.createRandom().address];
  let [way, owed] = [index, 0n];
  for (let bill = 0; bill < billsEach; ) {
    // Every second bill is like the one before, so a wallet that used a nonce again would sign the same bytes.
    const value = BigInt(1 + (bill >> 1)) * millionth;
    try {
      await ways[way % ways.length]({ to, value });
      [bill, owed] = [bill + 1, owed + value];
    } catch (error) {
      report(kind, error);
      await setTimeout(500, way++);
    }
  }
  return { kind, from: ethers6.computeAddress(key), to, owed };
}

hog();
const wrong = [];
for (const { kind, from, to, owed } of await Promise.all(keys.map(payBills))) {
  const [payments, got] = [await ask("eth_getTransactionCount", from), await ask("eth_getBalance", to)];
  if (payments !== BigInt(billsEach) || got !== owed) {
    wrong.push(`${kind} made ${payments} payments of ${got / millionth} for ${billsEach} bills of ${owed / millionth}`);
  }
}
console.log(`${keys.length * billsEach} bills, ${errors} errors, and ${wrong.length} wallets that paid wrongly`);
wrong.forEach((line) => console.log(line));
process.exit(wrong.length && 1); // The providers still poll.
