import assert from "node:assert/strict";
import { test } from "node:test";
import { Key, onBehalfOf } from "../src/index.js";
import { Logins, sessionLogin } from "../src/login.js";
import { payer } from "./vectors.js";

test("a node is shown each of an account's keys, since one may be revoked", async () => {
  const [logins, url, account] = [new Logins(), "https://node.example", payer.address];
  const keys = [payer, onBehalfOf(account, Key.generate())];
  for (const key of [...keys, ...keys]) logins.keep(key);
  const wanted = await Promise.all(keys.map((key) => sessionLogin(key, url, 1e12)));
  assert.deepEqual(await logins.addTo({ account }, url, 1e12), { account, logins: wanted });
});
