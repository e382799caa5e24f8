import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as settle } from "node:timers/promises";
import type { ProvenReceipt, Records } from "../src/api.js";
import { Key } from "../src/key.js";
import { Keys } from "../src/keys.js";

test("an account's authorizations take turns of at most two seconds", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const sent: { resolve: (receipt: ProvenReceipt) => void; reject: (error: Error) => void }[] = [];
  const keys = new Keys(
    {
      network: { chainId: `0x${"11".repeat(32)}`, committees: [] },
      time: async () => 0,
      records: async () => ({ records: [] }) as unknown as Records,
      pay: () => new Promise((resolve, reject) => sent.push({ resolve, reject })),
    },
    (_key, _account, read) => read(),
  );
  const owner = Key.fromSeed(`0x${"01".repeat(32)}`);
  const other = Key.fromSeed(`0x${"02".repeat(32)}`);
  const authorize = (manager: Key, signal?: AbortSignal) =>
    keys.authorize(manager, `0x${"03".repeat(20)}`, { rights: ["pay"] }, { signal });
  const sends = () => settle().then(() => sent.length);

  const failed = assert.rejects(authorize(owner), /no luck/);
  void authorize(owner);
  void authorize(owner);
  assert.equal(await sends(), 1);
  void authorize(other);
  assert.equal(await sends(), 2);

  sent[0]!.reject(new Error("no luck"));
  await failed;
  assert.equal(await sends(), 3);
  t.mock.timers.tick(2000);
  assert.equal(await sends(), 4);

  await assert.rejects(authorize(owner, AbortSignal.abort()), { name: "AbortError" });
  assert.equal(await sends(), 4);
});
