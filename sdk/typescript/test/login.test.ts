import assert from "node:assert/strict";
import { test } from "node:test";
import { bytes20 } from "../src/bytes.js";
import { Key, onBehalfOf } from "../src/index.js";
import { Logins, sessionLogin } from "../src/login.js";
import { recordKey } from "../src/records.js";
import { payer, vectors } from "./vectors.js";

test("a node is shown each of an account's keys, since one may be revoked", async () => {
  const [logins, url, account] = [new Logins(), "https://node.example", payer.address];
  const keys = [payer, onBehalfOf(account, Key.generate())];
  for (const key of [...keys, ...keys]) logins.keep(key);
  const wanted = await Promise.all(keys.map((key) => sessionLogin(key, url, 1e12)));
  assert.deepEqual(await logins.addTo({ account }, url, 1e12), { account, logins: wanted });
});

test("a question for a record has a login just if its table is kept by account", async () => {
  const [logins, loggedIn] = [new Logins(), [] as number[]];
  logins.keep(payer);
  for (let table = 0; table < 256; table++) {
    const keys = [recordKey(table, bytes20(payer.address))];
    if ("logins" in (await logins.addTo({ keys }, "http://node", 1_800_000_000_000))) loggedIn.push(table);
  }
  assert.deepEqual(loggedIn, vectors.version_5.tables_by_account);
});
