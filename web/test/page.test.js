// One visit to the default devnet's page, in order. Run it with scripts/test browser.
import assert from "node:assert/strict";
import { readdirSync } from "node:fs";
import { after, before, test } from "node:test";
import jsQR from "jsqr";
import { PNG } from "pngjs";
import { kestrel, startBrowser, startDevnet, whenCurrent } from "./harness.js";

let devnet, browser, page, unvisited;
const problems = [];
const hosts = new Set();

before(async () => {
  [devnet, browser] = [await startDevnet(), await startBrowser()];
  page = await browser.newPage();
  page.setDefaultTimeout(60_000);
  page.on("pageerror", (error) => problems.push(error.message));
  page.on("console", (message) => /Content Security Policy/.test(message.text()) && problems.push(message.text()));
  page.on("request", (request) => hosts.add(new URL(request.url()).origin));
  await fetch(devnet.dashboard);
  unvisited = await state();
  await page.goto(devnet.dashboard);
});
after(() => Promise.all([browser?.close(), devnet?.stop()]));

const shows = (selector, hasText, where = page) => where.locator(selector, { hasText }).first().waitFor();
const state = async () => (await fetch(`${devnet.dashboard}/devnet/state`)).json();

async function ask(method, params) {
  const call = async () => (await fetch(devnet.readers[0], { method: "POST", body: JSON.stringify({ jsonrpc: "2.0", id: 1, method, params }) })).json();
  return (await whenCurrent(call, ({ result, error }) => (result ?? error.data)?.as_of?.stale)).result;
}

async function tabTo(selector) {
  for (let presses = 0; presses < 60; presses++) {
    if (await page.locator(`${selector}:focus`).count()) return;
    await page.keyboard.press("Tab");
  }
  assert.fail(`the keyboard does not reach ${selector}`);
}

async function ring(amount) {
  await tabTo("#tap input");
  await page.keyboard.press("ControlOrMeta+a");
  await page.keyboard.type(`${amount}\n`);
}

async function strike(name) {
  await shows("#health", "7 of 7 current");
  await page.getByRole("button", { name, exact: true }).click();
}

test("it shows a live chain and every node", async () => {
  await shows("#connection", /Live from r\d/);
  await shows("#blocks .number.final", /\d/);
  await shows("#proposer", /v[0-4]/);
  await shows("#health", "7 of 7 current");
});

test("traffic starts with the page, and leaves alone the accounts that scripts are given", async () => {
  assert.equal(unvisited.rate, 0);
  await shows("#throughput", /^[1-9]\d\d$/);
  await shows("#rates [aria-pressed=true]", "200");
  for (const file of readdirSync(`${devnet.dir}/keys`).filter((name) => name.startsWith("account-"))) {
    const { balance } = await kestrel("balance", `${devnet.dir}/keys/${file}`, "--json", "--node", devnet.readers[0]);
    assert.equal(balance, "1000000000", file);
  }
  await page.click("#rates [value='0']");
  await page.reload();
  await shows("#rates [aria-pressed=true]", "Off");
});

test("the blocks stand in order, and hold still under the pointer", async () => {
  const numbers = async () => (await page.locator("#blocks .number").allTextContents()).map(Number);
  await page.waitForFunction(() => [...document.querySelectorAll("#blocks .number")].every((number) => number.textContent));
  await page.hover("#blocks");
  await page.locator("#held").waitFor();
  const held = await numbers();
  assert.deepEqual(held, held.map((_, i) => held[0] + i));
  await page.waitForFunction((newest) => Number(document.getElementById("final-block").textContent) > newest, held.at(-1));
  assert.deepEqual(await numbers(), held);
  await page.mouse.move(0, 0);
  await page.waitForFunction((newest) => Number(document.querySelector("#blocks li:last-child .number").textContent) > newest, held.at(-1));
});

test("the till pays by keyboard, and the chain agrees", async () => {
  await ring("12.345678");
  await shows("#till-note", /^Payment 0x/);
  const waits = (await page.locator("#steps span").allInnerTexts()).map((text) => parseInt(text.replace(",", "")));
  assert.ok(waits[0] > 0 && waits[0] <= waits[1] && waits[1] <= waits[2], `the waits are ${waits}`);
  const id = (await page.getAttribute("#till-note a", "href")).split("/")[2];
  const { state, receipt } = await ask("kestrel_payment", { id, wait: "final" });
  assert.deepEqual([state, receipt.outcome, receipt.amount], ["final", "paid", "12345678"]);
  await shows("#shop", "12.345678");
});

test("paying the till's request again charges nothing", async () => {
  const paid = await page.getAttribute("#till-note a", "href");
  await page.click("#again");
  await shows("#till-note", "no money moved");
  assert.equal(await page.getAttribute("#till-note a", "href"), paid);
  const request = await page.textContent("#request-uri");
  const { balance } = await ask("kestrel_balance", { account: new URL(request).pathname, level: "provisional" });
  assert.equal(balance, "12345678");

  // The command line reads the page's request, and finds the page's payment.
  const { id } = await kestrel("receipt", "--json", "--node", devnet.readers[0], request);
  assert.equal(`#/payment/${id}`, paid);
});

test("search finds the payment, and its links work in another window", async () => {
  const id = (await page.getAttribute("#till-note a", "href")).split("/")[2];
  await tabTo("#search input");
  await page.keyboard.type(`${id}\n`);
  await shows("#found", /paid.*12\.345678.*till 1/);

  const other = await browser.newPage();
  await other.goto(page.url());
  await other.click("#found dd a[href^='#/block']");
  await other.click(`#found td a[href='#/payment/${id}']`);
  await other.locator("#found dd a[href^='#/account']").last().click();
  await shows("#found", "Final balance12.345678", other);
  await other.goto(`${devnet.dashboard}/#/block/99999999`);
  await shows("#found", "has not reached this block", other);
  await other.close();

  await page.keyboard.press("Escape");
  await page.waitForURL(`${devnet.dashboard}/`);
});

test("the explorer is a link away, and has the till's payment", async () => {
  assert.equal(await page.getAttribute("#explorer", "href"), devnet.index);
  await page.click("#till-note a");
  await shows("#found", "till 1");
  const other = await browser.newPage();
  other.setDefaultTimeout(60_000);
  await other.goto(await page.getAttribute("#found-more", "href"));
  await shows("main", /12\.345678.*till 1/, other);
  await other.close();
  await page.keyboard.press("Escape");
  await page.waitForURL(`${devnet.dashboard}/`);
});

test("another wallet pays what it reads from a picture of the till's QR code", async () => {
  await page.emulateMedia({ colorScheme: "dark" });
  await page.fill("#tap input", "2,25");
  await page.click("#ask");
  await shows("#till-note", "Scan the code");
  const { data, width, height } = PNG.sync.read(await page.locator("#code").screenshot());
  const scanned = jsQR(new Uint8ClampedArray(data), width, height, { inversionAttempts: "dontInvert" })?.data;
  assert.equal(scanned, await page.textContent("#request-uri"));
  const { id } = await kestrel("pay", "--json", "--timeout=2m", "--node", devnet.validators.join(), "--key", `${devnet.dir}/keys/account-0.key`, scanned);
  await page.locator(`#till-note a[href='#/payment/${id}']`).waitFor();
  await shows("#shop", "14.595678");
  assert.ok(await page.locator("#again").isHidden(), "the till offers to pay the order a second time");
});

test("the till takes back 'Paid' while another wallet's payment is revoked", async (t) => {
  const visitor = await browser.newPage();
  t.after(() => visitor.close());
  visitor.setDefaultTimeout(60_000);
  await visitor.goto(devnet.dashboard);
  await shows("#wallet", "Wallet", visitor);
  await visitor.evaluate(async () => {
    const { Client } = await import("/js/sdk.js");
    Client.prototype.waitForRequest = (_, { level, signal }) => new Promise((resolve, reject) => {
      if (level === "provisional" && !window.revoked) resolve({ outcome: "paid" });
      signal.addEventListener("abort", () => reject(signal.reason));
    });
  });
  await visitor.click("#ask");
  for (const revoked of [false, true, false]) {
    await visitor.evaluate((revoked) => (window.revoked = revoked), revoked);
    await visitor.locator("#step-provisional.paid").waitFor({ state: revoked ? "detached" : "attached" });
    assert.equal(await visitor.locator("#again").isVisible(), revoked);
  }
});

test("the wallet outlives the page, under a key that no script can read", async () => {
  const address = await page.getAttribute("#wallet a", "href");
  await page.reload();
  await shows("#shop", "14.595678");
  await shows("#wallet", "Wallet");
  assert.equal(await page.getAttribute("#wallet a", "href"), address);
  const exported = await page.evaluate(async () => {
    const result = (request) => new Promise((resolve) => (request.onsuccess = () => resolve(request.result)));
    const { privateKey } = await result((await result(indexedDB.open("kestrel"))).transaction("keys").objectStore("keys").get("wallet"));
    return crypto.subtle.exportKey("pkcs8", privateKey).catch((error) => error.name);
  });
  assert.equal(exported, "InvalidAccessError");
});

test("the till shows a decline as one", async () => {
  await ring("5000");
  await shows("#till-note", "too little");
  await shows("#step-provisional", "Declined");
  assert.match(await page.textContent("#till-note"), /was declined in block/);
});

test("a declined request is paid after a top-up, and the till says so", async () => {
  await page.click("#faucet");
  await shows("#till-note", "The faucet gave");
  const account = (await page.getAttribute("#wallet a", "href")).split("/")[2];
  const gift = Number(/[\d,]+/.exec(await page.textContent("#till-note"))[0].replace(",", ""));
  let balance = 0;
  while (balance < gift) balance = (await ask("kestrel_balance", { account, level: "provisional" }))?.balance / 1e6 || 0;
  await page.fill("#tap input", String(Math.ceil(balance) + 1));
  for (const [button, answer] of [["#ask", "Scan the code"], ["#again", "too little"], ["#faucet", "The faucet gave"], ["#again", /^Payment 0x|no money moved/]]) {
    await page.click(button);
    await shows("#till-note", answer);
  }
  assert.match(await page.textContent("#till-note"), /^Payment 0x/);
  await shows("#step-provisional", "Paid");
});

test("the till refuses an amount above the supply without a request", async () => {
  const before = await page.textContent("#request-uri");
  await ring("999999999999");
  await shows("#till-note", "more than all the money");
  assert.equal(await page.textContent("#request-uri"), before);
});

test("the till goes on watching its code when a new request cannot be made", async () => {
  await page.fill("#tap input", "7");
  await page.click("#ask");
  await shows("#till-note", "Scan the code");
  const uri = await page.textContent("#request-uri");
  await ring("0");
  await shows("#till-note", "did not work");
  const { id } = await kestrel("pay", "--json", "--timeout=2m", "--node", devnet.validators.join(), "--key", `${devnet.dir}/keys/account-0.key`, uri);
  await page.locator(`#till-note a[href='#/payment/${id}']`).waitFor();
});

test("the till says in words that no node answered in time", async (t) => {
  const visitor = await browser.newPage();
  t.after(() => visitor.close());
  await visitor.goto(devnet.dashboard);
  await shows("#wallet", "Wallet", visitor);
  await visitor.evaluate(async () => {
    const { Client } = await import("/js/sdk.js");
    Client.prototype.time = () => Promise.reject(new DOMException("signal timed out", "TimeoutError"));
  });
  await visitor.click("#ask");
  await shows("#till-note", "no current node answered in time", visitor);
});

test("the till's balances follow money that it did not move", async () => {
  const [before, shop] = [await page.textContent("#shop"), (await page.getAttribute("#shop a", "href")).split("/").at(-1)];
  await kestrel("pay", "--json", "--node", devnet.validators.join(), "--key", `${devnet.dir}/keys/account-0.key`, "--to", shop, "--amount", "1", "--new-payees");
  await page.waitForFunction((text) => ![text, "Shop unknown"].includes(document.querySelector("#shop").textContent), before);
});

test("a stranger's capture of an invented hold is not shown as its claimed payer's", async (t) => {
  const visitor = await browser.newPage();
  t.after(() => visitor.close());
  await visitor.goto(devnet.dashboard);
  const [expiredHold, victim] = [Buffer.from("pay".padStart(32, "\x01")).toString("hex"), "77".repeat(20)];
  const details = { kind: "capture", raw: `0x03${expiredHold}${victim}0000` };
  const receipt = await visitor.evaluate(async ([config, details]) => {
    const { Client, WebCryptoKey } = await import("/js/sdk.js");
    const [client, stranger] = [await Client.connect(config), await WebCryptoKey.generate()];
    const plain = client.prepare({ payer: stranger.address, payee: stranger.address, amount: 5n, lifetimeMs: 55_000 });
    return client.pay(stranger, { ...plain, details }).catch((error) => error.receipt ?? Promise.reject(error)).finally(() => client.close());
  }, [{ urls: devnet.validators, chainId: (await state()).chain_id }, details]);
  for (const site of [devnet.dashboard, devnet.index]) {
    await visitor.goto(`${site}/#/payment/${receipt.id}`);
    const from = await visitor.locator('dt:text-is("From") + dd a').getAttribute("href", { timeout: 60_000 });
    assert.equal(from.toLowerCase(), `#/account/${receipt.payer}`, site);
  }
});

test("the till keeps paying when the computer's clock is set back or forward", async () => {
  for (const [errorMillis, amount] of [[-30_000, "1.01"], [600_000, "1.02"]]) {
    await page.evaluate((error) => (Date.now = () => new Date().getTime() + error), errorMillis);
    const before = await page.textContent("#till-note");
    await ring(amount);
    await page.locator("#till-note", { hasText: /^Payment 0x|did not work/, hasNotText: before }).waitFor();
    assert.match(await page.textContent("#till-note"), /^Payment 0x/);
  }
  await page.evaluate(() => (Date.now = () => new Date().getTime()));
});

test("no other origin can work the controls, and no node has any", async () => {
  const stranger = await browser.newPage();
  await stranger.goto(`${devnet.readers[0]}/livez`);
  const outcomes = await stranger.evaluate(async (url) => {
    const send = (mode) => fetch(url, { method: "POST", mode, headers: { "Content-Type": "application/json" }, body: '{"rate": 200}' });
    return (await Promise.allSettled([send("cors"), send("no-cors")])).map((outcome) => outcome.status);
  }, `${devnet.dashboard}/devnet/traffic`);
  await stranger.close();
  assert.deepEqual([outcomes[0], (await state()).rate], ["rejected", 0]);
  assert.equal((await fetch(`${devnet.validators[0]}/devnet/faucet`, { method: "POST" })).status, 404);
});

test("traffic fills the blocks and the figures", async () => {
  await page.click("#rates [value='200']");
  await shows("#throughput", /^[1-9]\d\d$/);
  await shows("#paid-wait", /\d ms/);
  await page.locator("#blocks .part i[style*='linear-gradient']").first().waitFor({ state: "attached" });
});

for (const [button, verb] of [["Kill", "killed"], ["Pause", "paused"]]) {
  test(`a ${verb} proposer's block is kept`, async () => {
    await strike(button);
    await shows("#nodes", verb);
    await shows("#incident", new RegExp(`^(Kept|Revoked).*was ${verb}`));
    assert.match(await page.textContent("#incident"), /^Kept.*All that this page was shown/);
  });
}

test("a cut-off minority's partial blocks are revoked", async () => {
  // A pause of the machine can leave the minority no time to show anything, and then there is nothing to revoke.
  for (let cuts = 0, told = ""; cuts < 5 && !told.startsWith("Revoked"); cuts++) {
    await strike("Cut off");
    told = await page.locator("#incident", { hasText: /^(Kept|Revoked).*was cut off/, hasNotText: told || undefined }).textContent();
  }
  assert.match(await page.textContent("#incident"), /^Revoked/);
  await page.locator("#incident .part.revoked").first().waitFor();
  await shows("#health", "7 of 7 current");
  await shows("#connection", /Live from r\d/);
});

test("the traffic is still timed after its shop's node was cut off", async () => {
  const since = Date.now() / 1000;
  for (let polls = 0; !(await state()).waits.some(({ at, paid_ms }) => at > since && paid_ms.p50 !== null); polls++) {
    assert.ok(polls < 120, "no wait was measured for a minute");
    await page.waitForTimeout(500);
  }
});

test("it fits a phone", async () => {
  await page.setViewportSize({ width: 320, height: 640 });
  await page.locator("#blocks li:nth-child(5):last-child").waitFor();
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 320);
  const withLongWaits = await page.evaluate(() => {
    for (const wait of document.querySelectorAll("#paid-wait, #final-wait")) wait.textContent = "12,345 ms";
    return document.documentElement.scrollWidth;
  });
  assert.equal(withLongWaits, 320);
});

test("it says when it is disconnected", async () => {
  await devnet.stop();
  await shows("[role=alert]", "Disconnected");
});

test("it opens no more sockets while it is disconnected, which the browser would hold against it afterwards", async () => {
  await page.waitForTimeout(3000);
  let opened = 0;
  page.on("websocket", () => opened++);
  await page.waitForTimeout(3000);
  assert.equal(opened, 0);
});

test("it loaded nothing from elsewhere, and nothing went wrong", () => {
  assert.deepEqual([...hosts], [devnet.dashboard]);
  assert.deepEqual(problems, []);
});
