import assert from "node:assert/strict";
import { test } from "node:test";
import { checkBound, encodeGrant } from "../src/grant.js";
import * as sdk from "../src/index.js";
import { readAccountKey, readKeyring } from "../src/keyring.js";
import { Keys } from "../src/keys.js";
import { keyChangeDetails } from "../src/kind-keys.js";
import { network, vectors } from "./vectors.js";

const { added_key, payment, changes, keyring, key } = vectors.keyrings;

test("a payment with an added key has the bytes of the vectors", async () => {
  const signer = sdk.onBehalfOf(payment.receipt.payer, sdk.Key.fromSeed(added_key.seed));
  const purchase = { chain_id: network.chainId, ...payment.receipt };
  assert.equal(await sdk.signPaymentAsync(purchase, signer, purchase.lane, BigInt(payment.nonce)), payment.encoded);
});

test("changes of keys and their records have the bytes of the vectors", () => {
  for (const { change, details } of changes) {
    const terms = { action: details.kind, ...change };
    assert.deepEqual(keyChangeDetails(terms), details);
    assert.deepEqual(sdk.keyChangeOf({ details }), terms);
  }
  const ringAt = (now: number) => readKeyring(keyring.keyring.account, keyring.record.value, now);
  assert.deepEqual(ringAt(1), { ...keyring.keyring, listed: [key.key.key] });
  const dismissed = ringAt(keyring.keyring.next_guardian_due);
  assert.deepEqual([dismissed.guardian, dismissed.stopped], [keyring.keyring.next_guardian, false]);
  const keyAt = (now: number) => readAccountKey(key.key.key, key.record.value, now);
  const next = key.key.since + key.key.period;
  assert.deepEqual(keyAt(next - 1), key.key);
  assert.deepEqual(keyAt(next + 1), { ...key.key, spent: "0", since: next });
});

test("a grant that would mean more than it says is refused", () => {
  const wrong = [
    { budget: 0n },
    { max_payment: "0" },
    { budget: null },
    { budget: 50 },
    { payees: [] },
    { limit: 5n },
    { period: 60 },
    { expires: Date.now() },
    { rights: ["spend"] },
    { rights: ["manage"], budget: 1n },
  ];
  for (const members of wrong) {
    assert.throws(() => encodeGrant({ rights: ["pay"], ...members } as any), sdk.MalformedError);
  }
});

test("an authorization that a revocation overtakes is not signed again", async (t) => {
  const [owner, phone] = [sdk.Key.generate(), sdk.Key.generate().address];
  let sent = 0;
  const pay = async (_: unknown, purchase: sdk.Purchase) => {
    if (sent++ === 0) throw new sdk.DeniedError(sdk.purchaseId(purchase), { reason: "keys_changed" } as sdk.RpcError);
  };
  const keys = new Keys({ network, time: async () => 1e12, pay } as any, (_key, _account, read) => read());
  t.mock.method(keys, "list", async () => ({ version: sent, keys: sent ? [] : [{ key: phone }] }));
  await assert.rejects(keys.authorize(owner, phone, { rights: ["pay"] }), { reason: "keys_changed" });
  assert.equal(sent, 1);
});

test("a change of keys names only a locked version, and a guardian's removal names that guardian", async (t) => {
  const [owner, named] = [sdk.Key.generate(), [] as unknown[]];
  const pay = async (_: unknown, purchase: sdk.Purchase) => void named.push(sdk.keyChangeOf(purchase)!.version);
  const keys = new Keys({ network, time: async () => 1e12, pay } as any, (_key, _account, read) => read());
  const guardian = { account: `0x000000000100${"ff".repeat(14)}`, delay_seconds: 9 };
  let seq = 7; // The change in 9 is taken back, and others take its place.
  t.mock.method(keys, "list", async (_: string, { level }: sdk.LevelOptions) =>
    level === "locked" ? { version: ++seq < 9 ? 3 : 5, as_of: { seq } } : { version: 4, guardian, as_of: { seq: 9 } },
  );
  await keys.authorize(owner, sdk.Key.generate().address, { rights: ["pay"] });
  await keys.setGuardian(owner, null);
  assert.deepEqual(named, [5, 256 + 9]);
});

test("a halt puts a recovery off", async () => {
  const { account, recovery_due } = keyring.keyring;
  const ledger = [keyring.record, key.record, { key: "0x0b", value: "0x00000064" }];
  const chain = {
    network: { committees: [{ protocol: 4 }] },
    time: async () => (recovery_due + 50) * 1000,
    records: async (asked: string[]) => ({ records: ledger.filter(({ key }) => asked.includes(key)) }),
  };
  const ring = await new Keys(chain as any, (_key, _account, read) => read()).list(account);
  assert.equal(ring.recovery_due, recovery_due + 100);
});

test("a key that may only refund needs a bound", () => {
  assert.throws(() => checkBound({ rights: ["refund", "capture"], max_payment: 5n }), /needs a budget/);
  checkBound({ rights: ["refund"], budget: 5n });
  checkBound({ rights: ["refund", "pay"] });
});

test("an expired attempt leaves a change of keys undecided", async () => {
  const chain = { network, time: async () => 1e12, pay: () => Promise.reject(new sdk.ExpiredError("0x")) };
  const [keys, own] = [new Keys(chain as any, (_, __, read) => read()), sdk.Key.generate()];
  await assert.rejects(keys.revoke(own, own.address), sdk.UndecidedError);
});
