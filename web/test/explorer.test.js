// One visit to a devnet's explorer, in order. Run it with scripts/test browser.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { after, before, test } from "node:test";
import { formatAddress } from "../js/sdk.js";
import { kestrel, startBrowser, startDevnet, startIndex } from "./harness.js";

const hostile = "<img src=x onerror=alert(1)>";
let devnet, browser, page, sale, refund, declined;
const problems = [];
const hosts = new Set();

const key = (account) => `${devnet.dir}/keys/account-${account}.key`;
const pay = (payer, ...flags) => kestrel("pay", "--json", "--timeout=2m", "--node", devnet.validators.join(), "--key", key(payer),
  ...(flags.includes("--to") ? [] : ["--to", key(1)]), ...flags)
  .catch((error) => (error.code === 3 ? JSON.parse(error.stdout) : Promise.reject(error)));

before(async () => {
  [devnet, browser] = [await startDevnet("--validators", "1", "--readers", "0"), await startBrowser()];
  sale = (await pay(0, "--amount", "12.50", "--reference", hostile)).receipt;
  declined = await pay(2, "--amount", "5000", "--reference", "too dear");
  await Promise.all(Array.from({ length: 25 }, (_, i) => pay(3, "--amount", "1", "--reference", `order ${i}`)));
  refund = await kestrel("refund", sale.id, "--json", "--timeout=2m", "--amount", "2", "--reference", "cold coffee",
    "--key", key(1), "--node", devnet.validators.join(), "--index", devnet.index);

  page = await browser.newPage({ timezoneId: "Asia/Kolkata" });
  page.setDefaultTimeout(60_000);
  page.on("pageerror", (error) => problems.push(error.message));
  page.on("dialog", (dialog) => problems.push(dialog.message()));
  page.on("console", (message) => /Content Security Policy/.test(message.text()) && problems.push(message.text()));
  page.on("request", (request) => hosts.add(new URL(request.url()).origin));
  // A view waits for a payment that the index does not have yet, so this also waits for the index.
  await page.goto(`${devnet.index}/#/payment/${refund.id}`);
  await shows("main .badge", "final");
});
after(() => Promise.all([browser?.close(), devnet?.stop()]));

const shows = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();
const column = (selector) => page.locator(`tbody ${selector}`).allTextContents();
const rowCount = (n) => page.waitForFunction((want) => document.querySelectorAll(".payments tbody tr").length === want, n);
const inKolkata = (time) => new Date(time + 5.5 * 3_600_000).toISOString().slice(0, 19).replace("T", " ");

async function search(text) {
  await page.fill("#search input", text);
  await page.keyboard.press("Enter");
}

test("the overview shows the latest payments, and blocks in order as they come", async () => {
  await page.goto(devnet.index);
  await shows(".payments tr", new RegExp(`${inKolkata(refund.time)}.*refund cold coffee2.00 XTSfinal`));
  const numbers = (await column(".number")).map(Number);
  assert.deepEqual(numbers, numbers.map((_, i) => numbers[0] - i));
  await page.waitForFunction((seen) => Number(document.querySelector("td.number").textContent) > seen, numbers[0]);
});

test("a moving list holds still under the pointer", async () => {
  // The pointer must stay on the table if a pause of the machine brings up the banner, which pushes the page down.
  await page.hover("table.blocks", { position: { x: 20, y: 70 } });
  await shows("#connection", /Paused|Behind/);
  const held = await column(".number");
  for (let polls = 0; polls < 3; polls++) await page.waitForResponse(/v1\/status/);
  assert.deepEqual(await column(".number"), held);
  await page.evaluate(() => scrollBy(0, 150));
  const { y, height } = await page.locator("#paused").boundingBox();
  assert.ok(y > 0 && y + height <= page.viewportSize().height, "no sign of the pause is in view");
  await page.mouse.move(0, 0);
  await page.locator("#paused").waitFor({ state: "hidden" });
});

test("search finds a payment, with its parties, time, level and refunds", async () => {
  await search(` ${sale.id} `);
  await shows("main", "2.00 of 12.50 given back");
  assert.equal(page.url(), `${devnet.index}/#/payment/${sale.id}`);
  const facts = await page.locator(".facts div").allTextContents();
  for (const fact of [`Time${inKolkata(sale.time)}`, `From${formatAddress(sale.payer)}`, `To${formatAddress(sale.payee)}`, `Reference${hostile}`]) {
    assert.ok(facts.includes(fact), `${fact} is not among ${facts}`);
  }
  await page.click(`td a[href='#/payment/${refund.id}']`);
  await shows(".facts div", `Refunds${sale.id}`);
});

test("search says whether a request is paid", async () => {
  const { chain_id } = await (await fetch(`${devnet.index}/v1/status`)).json();
  const reference = encodeURIComponent(sale.reference).replaceAll("(", "%28").replaceAll(")", "%29");
  const uri = (changes) => {
    const { payee, amount, expiry, salt, chain } = { ...sale, chain: chain_id, ...changes };
    return `kestrel:${payee}?amount=${amount}&reference=${reference}&expiry=${expiry}&salt=${salt}&chain=${chain}`;
  };
  for (const [changes, answer] of [[{ expiry: sale.expiry + 3600 }, "Not paid yet"], [{ expiry: sale.expiry - 3600 }, "Expired unpaid"], [{ chain: sale.id }, "Another chain"], [{}, /^Paymentpartly refunded12.50 XTS/]]) {
    await search(uri(changes));
    await shows("main", answer);
  }
  await shows(".facts div", `Id${sale.id}`);
  await page.goto(`${devnet.index}/#/request/${uri({ expiry: sale.expiry + 3600 })}`);
  await shows("main", "Not paid yet");
});

test("a payment that only claims to be a refund is not tagged as one", async () => {
  const path = /v1\/payments\?/;
  await page.route(path, (route) => route.fulfill({ json: { payments: [{ ...sale, reference: "a claim", refunds: refund.id }] } }));
  await page.goto(`${devnet.index}/#/payments`);
  await shows("td.reference", "a claim");
  assert.deepEqual(await column(".reference"), ["a claim"]);
  await page.unroute(path);
});

test("a declined payment is not shown as paid", async () => {
  await search(declined.id);
  await shows("main", /declined.*No money moved\. The payer has too little/);
});

test("a block lists its payments, and leads to its neighbours", async () => {
  await search(`#${sale.block}`);
  await page.getByRole("link", { name: `Block ${sale.block}` }).click();
  await page.locator(`td a[href='#/payment/${sale.id}']`).waitFor();
  await page.click("text=Next →");
  await shows("h1", `Block ${sale.block + 1}`);
  await page.goBack();
  await shows("h1", `Block ${sale.block}`);
});

test("an account's history comes in pages, and can be narrowed", async () => {
  await search(sale.payee);
  await rowCount(25);
  assert.equal((await column(".amount:not(.totals *)"))[0], "−2.00 XTS");
  await page.click("text=Older →");
  await rowCount(3);
  assert.deepEqual(await column(".amount:not(.totals *)"), ["+1.00 XTS", "5,000.00 XTS", "+12.50 XTS"]);
  assert.deepEqual((await column(".reference")).slice(1), ["too dearThe payer has too little.", `partly refunded ${hostile}`]);
  await shows(".sum", "1,035.50 XTS");

  await page.getByLabel("Reference").fill(" order 17 ");
  await page.keyboard.press("Enter");
  await rowCount(1);
  await page.reload();
  await shows("td.reference", "order 17");
  await page.getByLabel("To", { exact: true }).fill("2020-01-01");
  await page.click("text=Show");
  await shows("main", "No payments match");
  await shows("main", /Final payments from 2019-01-01 to 2020-01-01/);
  await page.getByLabel("Reference").fill("é".repeat(33));
  await page.click("text=Show");
  assert.match(await page.getByLabel("Reference").evaluate((field) => field.validationMessage), /64 bytes/);
});

test("an order that was given back in full does not look paid, alone or in a list", async () => {
  await kestrel("refund", sale.id, "--json", "--timeout=2m", "--all", "--key", key(1), "--node", devnet.validators.join(), "--index", devnet.index);
  await page.goto(`${devnet.index}/#/payment/${sale.id}`);
  for (; !(await (await fetch(`${devnet.index}/v1/payments/${sale.id}`)).text()).includes('"refunded":"12500000"'); ) await page.waitForTimeout(100);
  await page.reload();
  await shows(".headline", /^Paymentrefunded$/);
  await page.goto(`${devnet.index}/#/account/${sale.payee}?reference=${encodeURIComponent(hostile)}`);
  await rowCount(1);
  assert.deepEqual(await column(".reference"), [`refunded ${hostile}`]);
});

test("an index that keeps strangers out asks for a token, and shows only its accounts", async (t) => {
  const [file, access] = [`${devnet.dir}/shop.token`, `${devnet.dir}/access.toml`];
  writeFileSync(access, execFileSync(process.env.KESTREL, ["token", "new", file, "--name", "shop", "--accounts", sale.payee]));
  const url = await startIndex(t, devnet, "--access", access, "--open-to", "payers");
  const shop = await browser.newPage();
  const sees = (text) => shop.locator("main", { hasText: text }).waitFor();
  const give = async (token) => (await shop.getByLabel("Token").fill(token), shop.keyboard.press("Enter"));
  const token = readFileSync(file, "utf8").trim();
  const status = async () => (await fetch(`${url}/v1/status`, { headers: { Authorization: `Bearer ${token}` } })).json();
  while ((await status()).as_of?.stale !== false) await shop.waitForTimeout(100);

  await shop.goto(url);
  await give("kestrel_guess");
  await sees("does not know the token");
  await give(token);
  await sees("Balance");
  assert.equal(shop.url(), `${url}/#/account/${sale.payee}`);
  assert.ok(await shop.locator("#lists").isHidden());

  // It opens in the last moment of an outage.
  let asked = 0;
  await shop.route(/v1\/status/, (route) => (++asked === 1 ? route.abort() : route.continue()));
  await shop.goto("about:blank");
  await shop.goto(url);
  await sees(/Balance|Not yours to see/);
  assert.equal(shop.url(), `${url}/#/account/${sale.payee}`);

  await shop.goto(`${url}/#/account/${sale.payer}`);
  await sees("Not yours to see");
  await shop.click("#forget");
  await sees("needs a token");

  await shop.goto(url);
  await shop.getByLabel("Key file").setInputFiles(key(0));
  await shop.getByText("Open with the key").click();
  await sees("Balance");
  await shop.close();
});

test("an account and a payment follow the chain, and what was typed stays", async () => {
  await page.mouse.move(0, 0);
  await page.goto("about:blank"); // The last view has the same balance, and a form that is about to go.
  await page.goto(`${devnet.index}/#/account/${sale.payee}`);
  await shows(".sum", "1,025.00 XTS");
  await page.getByLabel("Reference", { exact: true }).fill("half typ");
  const { id } = await pay(0, "--amount", "3", "--reference", "1");
  await shows(".sum", "1,028.00 XTS");
  await page.keyboard.type("ed");
  assert.equal(await page.getByLabel("Reference", { exact: true }).inputValue(), "half typed");
  await page.goto(`${devnet.index}/#/payment/${id}`);
  await shows("main .badge", "final");
  await kestrel("refund", id, "--json", "--timeout=2m", "--all", "--key", key(1), "--node", devnet.validators.join(), "--index", devnet.index);
  await shows(".headline", /^Paymentrefunded$/);
});

test("a view that cannot be renewed is not called live", async () => {
  await page.goto(`${devnet.index}/#/account/${sale.payer}`);
  await shows("main", "Balance");
  await page.route(/v1\/accounts/, (route) => route.abort());
  await shows("[role=alert]", /What you see is \d+ s old/);
  assert.notEqual(await page.textContent("#connection"), "Live");
  await page.unroute(/v1\/accounts/);
  await shows("#connection", "Live");
});

test("an index that hangs is not called live while the page waits for it", async () => {
  const hung = [];
  await page.route(/v1\/status/, (route) => hung.push(route));
  await shows("[role=alert]", "Waiting for the index");
  assert.equal(hung.length, 1);
  await page.unroute(/v1\/status/);
  await shows("#connection", "Live");
});

test("a reference finds outgoing payments too", async () => {
  await page.goto(`${devnet.index}/#/account/${sale.payee}?direction=out`);
  await shows(".headline", sale.payee); // The view before has the same refund.
  await shows("td.reference", "cold coffee");
  await page.getByLabel("Reference", { exact: true }).fill("cold coffee");
  await page.keyboard.press("Enter");
  await rowCount(1);
  assert.deepEqual([await column(".amount:not(.totals *)"), await page.getByLabel("Direction").inputValue()], [["−2.00 XTS"], "out"]);
});

test("search takes any text for a reference, even a number", async () => {
  await page.goto(`${devnet.index}/#/account/${sale.payee}`);
  await search("1");
  await shows("main", /^Search1Payments of.*\+3\.00 XTS.*Block 1 has this number/);
  await page.goto(devnet.index);
  await search("202701080001");
  await shows("main", "Is it a reference?");
  assert.doesNotMatch(await page.textContent("main"), /revoked/);
  await search("order 17");
  await shows(".headline", "order 17");
  await page.getByLabel("Payer or payee").fill(sale.payee);
  await page.keyboard.press("Enter");
  await shows("td.reference", "order 17");
});

test("a view that arrives late does not interrupt a search", async () => {
  let release;
  const asked = new Promise((resolve) => (release = resolve));
  await page.route(/v1\/blocks\/1(\?|$)/, (route) => release(route), { times: 1 });
  await page.goto(`${devnet.index}/#/block/1`);
  const route = await asked;
  await page.fill("#search input", "half typ");
  await route.continue();
  await shows("h1", "Block");
  await page.keyboard.type("ed");
  assert.equal(await page.inputValue("#search input"), "half typed");
});

test("an older till's request that two accounts paid shows both payments", async () => {
  const uri = execFileSync(process.env.KESTREL, ["request", "--node", devnet.validators[0], "--to", key(1), "--amount", "4"], { encoding: "utf8" })
    .trim().replace("salt=0x6b", "salt=0x01").replace(/v=3&|&nonce=\w+/g, ""); // Without its mark, the ledger does not guard it.
  const paid = await Promise.all([0, 2].map((payer) => kestrel("pay", "--json", "--timeout=2m", "--node", devnet.validators[0], "--key", key(payer), uri)));
  await search(uri);
  await shows("h1", "Paid 2 times");
  for (const { id } of paid) await page.locator(`td a[href='#/payment/${id}']`).waitFor();
});

test("an index of some accounts does not speak for the whole chain", async (t) => {
  const url = await startIndex(t, devnet, "--database", "some.db", "--accounts", `0x${"12".repeat(20)}`);
  const other = await browser.newPage();
  t.after(() => other.close());
  await other.goto(`${url}/#/payment/${sale.id}`);
  await other.locator("h1", { hasText: "Not in this index" }).waitFor();
  await other.goto(`${url}/#/`);
  await other.locator(".figures", { hasText: /^Final up to\d/ }).waitFor();
  assert.doesNotMatch(await other.textContent("main"), /Latest final block/);
});

test("it explains what it cannot find", async () => {
  for (const [text, answer] of [["order 17?", "Is it a reference?"], ["#99999999", /^Search#99999999BlockThe index has no block with this number so far.Is it a reference/], [`0x${"12".repeat(20)}`, "has no payments"]]) {
    await search(text);
    await shows("main", answer);
  }
  await page.goto(`${devnet.index}/#/block/99999999`);
  await shows("main", "Not found");
  await page.goto(`${devnet.index}/#/search/%`);
  await shows("main", "did not work");
});

test("a payment's page shows its seal once the index has verified one", async () => {
  const path = new RegExp(`v1/payments/${refund.id}`);
  await page.route(path, (route) => route.fulfill({ json: { payment: { ...sale, seq: 2, level: "final" }, refunded: "0", payments: [], as_of: { sealed: 1 } } }));
  await page.goto(`${devnet.index}/#/payment/${refund.id}`);
  await shows(".facts div", "SealNone yet");
  await page.unroute(path);
  await shows("main .badge", "sealed");
});

test("a provisional payment that is revoked leaves the page", async () => {
  const path = new RegExp(`v1/payments/${sale.id}`);
  await page.route(path, (route) => route.fulfill({ json: { payment: { ...sale, level: "provisional" }, refunded: "0", payments: [] } }));
  await page.goto(`${devnet.index}/#/payment/${sale.id}`);
  await shows("main", "could still revoke it");
  await page.route(path, (route) => route.fulfill({ status: 404, json: { error: { reason: "not_found" } } }));
  await shows("main", "may have been revoked");
  await page.unroute(path);
  await shows("main", "can never be revoked");
});

test("a block's page does not stop at a list from before the block was final", async () => {
  const [block, list] = [new RegExp(`v1/blocks/${sale.block}\\?`), new RegExp(`v1/blocks/${sale.block}/payments`)];
  let final = false;
  await page.route(list, (route) => (final ? route.continue() : route.fulfill({ json: { payments: [] } })));
  await page.route(block, async (route) => {
    const response = await route.fetch();
    final = true;
    await route.fulfill({ response });
  });
  await page.goto(`${devnet.index}/#/block/${sale.block}`);
  await shows("h1", `Block ${sale.block}`);
  assert.doesNotMatch(await page.textContent("main"), /holds no payments/);
  await page.unroute(list);
  await page.unroute(block);
});

test("a browser whose time zone has no name gets UTC", async (t) => {
  for (const timeZone of ["Etc/Unknown", "+03:00", "SystemV/EST5"]) {
    const other = await browser.newPage({ timezoneId: "Asia/Kolkata" });
    t.after(() => other.close());
    other.setDefaultTimeout(60_000);
    await other.addInitScript((name) => (Intl.DateTimeFormat.prototype.resolvedOptions = () => ({ timeZone: name })), timeZone);
    await other.goto(`${devnet.index}/#/account/${sale.payer}`);
    await other.locator(".payments tr", { hasText: new Date(sale.time).toISOString().slice(0, 19).replace("T", " ") }).first().waitFor();
    assert.match(await other.textContent("#zone"), /in UTC/);
  }
});

test("a split shows each payee's part, and a hold is not shown as paid", async () => {
  const { receipt: split } = await pay(4, "--amount", "10", "--split", `${key(2)}=1.50`);
  await search(split.id);
  await shows("main", /10.00 XTS.* gets 8.50 XTS.* gets 1.50 XTS/);
  const { id, payer } = (await pay(4, "--amount", "30", "--hold", "1h", "--split", `${key(2)}=3`)).receipt;
  await search(id);
  await shows("main", /^Holdopen.*Still held30.00 XTS.* gets 3.00 XTS.*nobody has been paid/);
  await kestrel("capture", id, "--json", "--amount", "12", "--keep-open", "--reference", "first", "--key", key(1), "--node", devnet.validators.join());
  await shows("main", /Still held18.00 XTSCaptured12.00 XTS.*final$/);
  await search(payer);
  await shows("main", "Another 18.00 XTS is held");
  assert.deepEqual(await page.locator(".payments tbody .amount").allTextContents(), ["−12.00 XTS", "18.00 XTS held", "−10.00 XTS"]);
});

test("a frozen account says so, and its history has the freeze and the seizure", async () => {
  const env = { ...process.env, KESTREL_NODE: devnet.validators.join() };
  const act = (...args) => execFileSync(process.env.KESTREL, ["act", ...args], { cwd: devnet.dir, env, encoding: "utf8" });
  const signers = [0, 1, 2].map((i) => `${devnet.dir}/keys/operator-${i}.key`);
  const enact = (...change) => {
    const [, file] = /Written to (\S+)\. Next/.exec(act("draft", ...change));
    for (const signer of signers) act("sign", file, "--yes", "--key", signer);
    act("submit", file);
  };
  const officers = await Promise.all(signers.map(async (file) => (await kestrel("key", "show", file, "--json")).public_key));
  const debtor = `0x${"7".repeat(40)}`;
  await pay(4, "--amount", "9", "--to", debtor);
  enact("compliance", ...officers, "--out", "compliance.act");
  enact("freeze", debtor);
  enact("seize", debtor, "--amount", "4", "--to", key(4), "--no-payment");
  await search(debtor);
  await shows("main", /5.00 XTSFrozen: it cannot pay\..*seizure \d{4}-.*−4.00 XTS.*freeze \d{4}-/);
});

test("an authorization shows its limits, and a payment the key that signed it", async () => {
  const change = await kestrel("key", "authorize", key(2), "--json", "--key", key(0), "--may", "pay", "--limit", "30", "--per", "month", "--to", key(1), "--node", devnet.validators.join());
  const { receipt } = await pay(2, "--from", key(0), "--amount", "1");
  await page.goto(`${devnet.index}/#/payment/${change.id}`);
  await shows("h1", "Change of keys");
  await shows("main", /30\.00.* every month/);
  await page.goto(`${devnet.index}/#/payment/${receipt.id}`);
  await shows("main", new RegExp(`Signed by key\\s*${formatAddress(receipt.signer)}`));
  const manage = (...args) => kestrel("key", ...args, "--json", "--node", devnet.validators.join());
  await manage("guardian", key(1), "--key", key(0));
  await manage("recover", key(0), key(2), "--key", key(1));
  await search(receipt.payer);
  await shows("main", /Unless the owner objects.*2 keys.*Spent1\.00.*recover\saccount/);
});

test("every view fits a phone", async () => {
  await page.setViewportSize({ width: 320, height: 640 });
  const views = {
    "": "Overview", blocks: "Blocks", payments: "Payments", [`block/${sale.block}`]: "Block ",
    [`payment/${sale.id}`]: "Payment 0x", [`account/${sale.payee}`]: "Account",
  };
  for (const [path, title] of Object.entries(views)) {
    await page.goto(`${devnet.index}/#/${path}`);
    await page.waitForFunction((start) => document.title.startsWith(start), title);
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 320, path);
  }
  assert.equal(await page.locator(".totals tbody tr:first-child td:visible").count(), 6);
});

test("a phone keeps its place after a filter, and after going back", async () => {
  const settlesAway = () => page.waitForFunction(() => document.querySelector("main[aria-busy=false] .filters") && scrollY > 0);
  await page.getByLabel("Direction").selectOption("in");
  await page.click("text=Show");
  await page.locator("text=Clear").waitFor();
  await settlesAway();
  await page.locator(".payments td.id a").last().click();
  await shows(".headline", /^Payment/);
  await page.goBack();
  await settlesAway();
});

test("it stops vouching for a final payment when the index's chain is undone", async () => {
  await page.goto(`${devnet.index}/#/payment/${refund.id}`);
  await shows("main .badge", "final");
  await page.route(/v1\/payments/, (route) => route.fulfill({ status: 409, json: { error: { reason: "conflict", message: "undone" } } }));
  await page.route(/v1\/status/, (route) => route.fulfill({ json: { conflict: true, scope: {}, as_of: { stale: true, final_time: sale.time } } }));
  await shows("[role=alert]", "may have been undone");
  await shows("main", "In doubt");
  await page.unroute(/v1\/payments/);
  await page.unroute(/v1\/status/);
  await shows("main .badge", "final");
});

test("it says when the chain has ended, and then that a payment is lost", async () => {
  let reason = "chain_ended";
  await page.route(/v1\/payments/, (route) => route.fulfill({ status: 409, json: { error: { reason, message: "" } } }));
  await page.route(/v1\/status/, (route) => route.fulfill({ json: { ended: true, scope: {}, as_of: { stale: true, final_time: sale.time } } }));
  await shows("[role=alert]", "have ended this chain");
  await shows("main", "The chain has ended");
  reason = "lost";
  await page.unroute(/v1\/status/);
  await shows("main", "has not kept it");
  await page.unroute(/v1\/payments/);
  await page.reload();
  await shows("main .badge", "final");
});

test("it says when the index is behind, and when it is gone", async () => {
  await page.route(/v1\/status/, (route) => route.fulfill({ json: { scope: { share: { index: 1, of: 4 } }, as_of: { stale: true, final_time: sale.time } } }));
  await shows("[role=alert]", `behind the chain. It has the payments up to ${inKolkata(sale.time)}`);
  await shows("footer", "only share 1 of 4");
  await page.unroute(/v1\/status/);
  await devnet.stop();
  await shows("[role=alert]", "does not answer");
});

test("it loaded nothing from elsewhere, and nothing went wrong", () => {
  assert.deepEqual([...hosts], [devnet.index]);
  assert.deepEqual(problems, []);
});
