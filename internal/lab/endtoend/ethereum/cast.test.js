import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { randomBytes } from "node:crypto";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { chainId, everywhere, key, readers, unit, validators } from "./network.js";

const program = fileURLToPath(new URL("node_modules/.bin/cast", import.meta.url));

// The npm wrapper exits with 0 whatever cast does, so a failure shows only in what it prints.
function cast(url, ...args) {
  const { stdout, stderr } = spawnSync(program, args, { env: { ...process.env, ETH_RPC_URL: url }, encoding: "utf8" });
  if (stdout === "") {
    throw new Error(stderr);
  }
  return stdout.trim();
}

const [here, there] = [readers[1], validators[0]];
const stranger = () => `0x${randomBytes(20).toString("hex")}`;

test("pays, and reads it all back at another node", async () => {
  assert.equal(cast(here, "chain-id"), String(chainId));
  const to = stranger();
  for (const type of [[], ["--legacy"]]) {
    const receipt = JSON.parse(cast(here, "send", to, "--value", "1ether", "--private-key", key, "--json", ...type));
    assert.equal(receipt.status, "0x1");
    await everywhere(receipt.transactionHash);
    assert.equal(cast(there, "receipt", receipt.transactionHash, "blockHash"), receipt.blockHash);
    assert.equal(cast(there, "tx", receipt.transactionHash, "value"), String(unit));
    assert.match(cast(there, "block", receipt.blockHash, "--full"), new RegExp(receipt.transactionHash));
  }
  assert.equal(cast(there, "balance", to), String(2n * unit));
});

test("may repeat a send, and is told why an overdraft is refused", async () => {
  const to = stranger();
  const signed = cast(here, "mktx", to, "--value", "1ether", "--private-key", key);
  const receipt = JSON.parse(cast(here, "publish", signed));
  assert.equal(receipt.status, "0x1");
  assert.equal(JSON.parse(cast(here, "publish", signed)).transactionHash, receipt.transactionHash);
  assert.throws(() => cast(here, "send", to, "--value", "1000ether", "--private-key", key), /insufficient funds/);
  await everywhere(receipt.transactionHash);
  assert.equal(cast(there, "balance", to), String(unit));
});
