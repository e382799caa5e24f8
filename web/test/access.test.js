// The explorer at a private index: signing in, and what each kind of token is shown. Run it with scripts/test browser.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { after, afterEach, before, beforeEach, test } from "node:test";
import { formatAddress } from "../js/sdk.js";
import { kestrel, startBrowser, startDevnet, startIndex } from "./harness.js";

let devnet, browser, page, problems, requests;
let accounts, sale, othersSale;
let indexes = 0;
const tokens = {};

const key = (account) => `${devnet.dir}/keys/account-${account}.key`;
const run = (...args) => kestrel(...args, "--json", "--timeout=2m", "--node", devnet.validators.join());
const print = (...args) => execFileSync(process.env.KESTREL, args, { encoding: "utf8", stdio: "pipe" });

before(async () => {
  [devnet, browser] = [await startDevnet("--validators", "1", "--readers", "0"), await startBrowser()];
  accounts = await Promise.all([0, 1, 2, 3, 4].map(async (i) => (await kestrel("key", "show", key(i), "--json")).address.toLowerCase()));
  sale = (await run("pay", "--key", key(0), "--to", key(1), "--amount", "40", "--reference", "1", "--split", `${accounts[2]}=4`)).receipt;
  othersSale = (await run("pay", "--key", key(3), "--to", key(4), "--amount", "7", "--reference", "a secret")).receipt;
  await run("refund", sale.id, "--all", "--key", key(1), "--index", devnet.index);

  mkdirSync(`${devnet.dir}/tenants`);
  writeFileSync(`${devnet.dir}/tenants/acme.csv`, `address\n${accounts[1]}\n`);
  const grants = { shop: ["--accounts", accounts[1]], two: ["--accounts", `${accounts[1]},${accounts[2]}`], group: ["--groups", "acme"], all: ["--all-accounts"], none: [] };
  const entries = Object.entries(grants).map(([name, flags]) => print("token", "new", `${devnet.dir}/${name}.token`, "--name", name, ...flags));
  for (const name of Object.keys(grants)) tokens[name] = readFileSync(`${devnet.dir}/${name}.token`, "utf8").trim();
  writeFileSync(`${devnet.dir}/access.toml`, entries.join("\n"));
});
after(() => Promise.all([browser?.close(), devnet?.stop()]));

beforeEach(async () => {
  [page, problems, requests] = [await (await browser.newContext()).newPage(), [], []];
  page.context().setDefaultTimeout(60_000);
  page.on("pageerror", (error) => problems.push(error.message));
  page.on("request", (request) => requests.push(request));
});
afterEach(async () => {
  await page.context().close();
  assert.deepEqual(problems, []);
});

const shows = (selector, hasText, where = page) => where.locator(selector, { hasText }).first().waitFor();
const privateIndex = (t, ...flags) => startIndex(t, devnet, "--database", `private-${++indexes}.db`, "--access", "access.toml", "--groups", "tenants", ...flags);

async function give(token) {
  await page.getByLabel("Token").fill(token);
  await Promise.all([page.waitForEvent("load"), page.keyboard.press("Enter")]);
}

async function giveKey(file, account = "") {
  await page.getByLabel("Key file").setInputFiles(file);
  await page.getByLabel("The key's account").fill(account);
  await page.getByText("Open with the key").press("Enter");
}

async function search(text) {
  await page.fill("#search input", text);
  await page.keyboard.press("Enter");
}

test("a link survives the sign-in, and the token stays in its tab and out of URLs", async (t) => {
  const link = `${await privateIndex(t)}/#/payment/${sale.id}`;
  await page.goto(link);
  await shows("main", "This index needs a token");
  await shows("#connection", "No access");
  assert.deepEqual([await page.isVisible("#lists"), await page.isVisible("#forget"), await page.getByLabel("Key file").count()], [false, false, 0]);
  await give("kestrel_guess");
  await shows("main", "It refuses the one that you gave");
  await give(` ${tokens.shop} `);
  await shows(".sum", "40.00");
  await page.reload();
  await shows(".sum", "40.00");
  assert.deepEqual(requests.filter((request) => request.url().includes(tokens.shop)), []);

  const other = await page.context().newPage();
  await other.goto(link);
  await shows("main", "This index needs a token", other);
  await other.close();
  await page.click("#forget");
  await shows("main", "Its operator gives them out");
  assert.equal(await page.evaluate(() => sessionStorage.length + localStorage.length), 0);
});

test("a token for two accounts lists and searches them, and is not told that others' payments do not exist", async (t) => {
  const index = await privateIndex(t);
  await page.goto(index);
  await give(tokens.two);
  await shows("h1", "Your accounts");
  assert.deepEqual((await page.locator("td.address").allTextContents()).sort(), accounts.slice(1, 3).map(formatAddress).sort());
  assert.ok(await page.isHidden("#lists"));
  await search("1");
  await shows(".payments tr", /\+1refunded 1\+36\.00/);
  await shows(".payments tr", /\+11\+4\.00/);
  assert.doesNotMatch(await page.textContent("main"), /has this number/);

  await search(othersSale.id);
  await shows("main", /^Not in this index/);
  for (const path of ["blocks", "payments", `block/${othersSale.block}`, `account/${othersSale.payee}`, `search/a%20secret?account=${othersSale.payee}`]) {
    await page.goto("about:blank");
    await page.goto(`${index}/#/${path}`);
    await shows("main", "The index refuses");
    assert.equal(await page.locator("main table").count(), 0, path);
  }
});

test("a group's token reads its members", async (t) => {
  await page.goto(await privateIndex(t));
  await give(tokens.group);
  await shows("main", "Your token is for the members of acme");
  assert.match(await page.textContent("#coverage"), /^Your token shows only the payments of its own accounts/);
  await search(accounts[1]);
  await shows(".payments tr", "+36.00");
  await search(accounts[2]);
  await shows("h1", "Not yours to see");
});

test("a token for no account shows none, and one for all shows the chain", async (t) => {
  await page.goto(await privateIndex(t));
  await give(tokens.none);
  await shows("main", "Your token is for no account");
  await page.press("#forget", "Enter");
  await give(tokens.all);
  await shows(".payments tr", "a secret");
  await page.click("#lists >> text=Blocks");
  await shows(".blocks tr", "final");
});

test("a key signs in without leaving the page, until it is revoked", async (t) => {
  await run("key", "authorize", key(4), "--key", key(0), "--may", "pay");
  await page.goto(await privateIndex(t, "--open-to", "payers"));
  await giveKey(`${devnet.dir}/access.toml`);
  await page.waitForFunction(() => document.querySelector("[type=file]").validationMessage.includes("kestrel token login"));
  await giveKey(key(4), accounts[0]);
  await shows(".payments tr", "−40.00");
  const [seed] = /[0-9a-f]{64}/.exec(readFileSync(key(4), "utf8"));
  assert.ok(!JSON.stringify(requests.map((request) => [request.url(), request.headers(), request.postData()])).includes(seed));
  assert.ok(!(await page.evaluate(() => JSON.stringify([sessionStorage, localStorage]))).includes(seed));

  await run("key", "revoke", key(4), "--key", key(0));
  await shows("main", "the login's key may not read");
  await shows("#connection", "No access");
  assert.equal(await page.textContent("#banner"), "");
});

test("a pasted login works only at its own index", async (t) => {
  const index = await privateIndex(t, "--open-to", "payers");
  await page.goto(index);
  await give(print("token", "login", key(3), devnet.index));
  await shows("main", "It refuses the one that you gave");
  await give(print("token", "login", key(3), index));
  await shows(".payments tr", "a secret");
});
