import assert from "node:assert/strict";
import { setTimeout } from "node:timers/promises";

// The network that the Go test has started, and a funded key that only this file's process uses.
export const { validators, readers, key, chainId } = JSON.parse(process.env.KESTREL_NETWORK);

export const millionth = 10n ** 12n;
export const unit = 10n ** 18n;

export const socketOf = (url) => url.replace(/^http/, "ws");

// Waits until every node has these transfers' receipts. Before that, one may rightly answer as of an earlier block.
export async function everywhere(...hashes) {
  const deadline = Date.now() + 10_000;
  for (const url of [...validators, ...readers]) {
    for (const hash of hashes) {
      while (!(await receiptAt(url, hash))) {
        assert.ok(Date.now() < deadline, `${url} has no receipt for ${hash}`);
        await setTimeout(10);
      }
    }
  }
}

async function receiptAt(url, hash) {
  const body = JSON.stringify({ jsonrpc: "2.0", id: 1, method: "eth_getTransactionReceipt", params: [hash] });
  const { result, error } = await (await fetch(url, { method: "POST", body })).json();
  assert.equal(error, undefined);
  return result;
}
