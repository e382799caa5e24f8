// The wallet in examples/passkey, with Chromium's virtual authenticator in place of a finger.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { after, before, test } from "node:test";
import { kestrel, startBrowser, startDevnet } from "./harness.js";

const shop = `0x${"5".repeat(40)}`;
let devnet, browser, server, page, devtools, authenticator;
// The first so many sends from now on get no answer.
let swallow = 0;
let pruned = false;
const lanes = [];

before(async () => {
  [devnet, browser] = [await startDevnet("--validators", "3"), await startBrowser()];
  const program = new URL("../../examples/passkey/serve.mjs", import.meta.url).pathname;
  server = spawn(process.execPath, [program, devnet.chain_id, ...devnet.readers], { env: { PORT: 0 }, stdio: ["ignore", "pipe", "inherit"] });
  const [url] = await once(server.stdout, "data");
  page = await browser.newPage();
  page.setDefaultTimeout(60_000);
  await page.routeWebSocket(/./, (socket) => {
    const node = socket.connectToServer();
    socket.onMessage((message) => {
      const { id, method, params } = JSON.parse(message);
      if (pruned && ["kestrel_send", "kestrel_payment"].includes(method)) {
        const data = method === "kestrel_send" ? { reason: "expired", retry: "never" } : { reason: "pruned", retry: "elsewhere" };
        return socket.send(JSON.stringify({ id, error: { code: 1, message: "scripted", data } }));
      }
      if (method === "kestrel_send") lanes.push(params.payment.slice(66, 68));
      if (method !== "kestrel_send" || swallow-- <= 0) node.send(message);
    });
  });
  devtools = await page.context().newCDPSession(page);
  await devtools.send("WebAuthn.enable");
  authenticator = await devtools.send("WebAuthn.addVirtualAuthenticator", {
    options: { protocol: "ctap2", transport: "internal", hasResidentKey: true, hasUserVerification: true, isUserVerified: true },
  });
  await page.goto(`${url}`.trim());
});
after(() => Promise.all([browser?.close(), devnet?.stop(), server?.kill()]));

const command = (...args) => kestrel(...args, "--json", "--node", devnet.readers[0]);
const prompts = async () => (await devtools.send("WebAuthn.getCredentials", authenticator)).credentials[0].signCount;

async function pay(amount, outcome) {
  await page.fill("[name=payee]", shop);
  await page.fill("[name=amount]", amount);
  await page.click("#pay");
  assert.match(await page.locator("#status", { hasNotText: "Paying" }).textContent(), outcome);
}

test("a passkey is an account's first key, also on a later visit", async () => {
  await page.click("#create");
  const address = await page.locator("#address", { hasText: "0x" }).textContent();
  await command("pay", "--key", `${devnet.dir}/keys/account-0.key`, "--to", address, "--amount", "20", "--new-payees");
  await pay("3.50", /^Paid 3.50/);
  await page.reload();
  await pay("1.25", /^Paid 1.25/);
  await pay("100", /too little/);
});

test("a tap that moves through other lanes needs one prompt, and charges once", async () => {
  const earlier = await prompts();
  [swallow, lanes.length] = [2, 0];
  await pay("0.25", /^Paid 0.25/);
  assert.ok(lanes.length > 2 && new Set(lanes).size > 1, `it was sent through ${lanes}`);
  assert.equal(await prompts(), earlier + 1);
  await pay("100", /too little/); // A decline is final, and so is all before it.
  assert.equal((await command("balance", shop, "--level", "locked")).balance, "5000000");
});

test("a passkey pays from an account that has authorized it, within its limit", async () => {
  const key = `${devnet.dir}/keys/account-1.key`;
  const address = (await kestrel("key", "show", key, "--json")).address.toLowerCase();
  const { publicKey } = await page.evaluate(() => JSON.parse(localStorage.passkey));
  await command("key", "authorize", publicKey, "--key", key, "--may", "pay", "--limit", "5", "--per", "24h");
  const payFromAccount = () =>
    page.evaluate(async ([payer, payee]) => {
      const { Client, Passkey, onBehalfOf } = await import("/sdk.js");
      const client = await Client.connect(await (await fetch("/config.json")).json());
      const key = onBehalfOf(payer, Passkey.from(JSON.parse(localStorage.passkey)));
      const purchase = await client.prepare({ payer, payee, amount: "3000000", lifetimeMs: 50_000 });
      return client.pay(key, purchase).then((receipt) => receipt.payer, (error) => error.message).finally(() => client.close());
    }, [address, shop]);
  assert.equal(await payFromAccount(), address);
  assert.match(await payFromAccount(), /limit|budget/);
});

const storage = () => page.evaluate(() => ({ ...localStorage }));
const restore = (items) => page.evaluate((items) => (localStorage.clear(), void Object.assign(localStorage, items)), items);

/** Leaves the page in the middle of a payment, and comes back. */
async function interrupt(amount) {
  swallow = Infinity;
  await page.fill("[name=payee]", shop);
  await page.fill("[name=amount]", amount);
  await page.click("#pay");
  await page.waitForFunction(() => Object.values(localStorage).some((item) => item.includes("salt")));
  await page.reload();
  swallow = 0;
  await page.locator("#pay", { hasText: `Finish the payment of ${amount}` }).waitFor();
}

test("the button finishes the payment that it names, even if another tab has cleared that", async () => {
  const before = await storage();
  await interrupt("0.10");
  await restore(before);
  await pay("0.20", /^Paid 0.10/);
});

test("a payment that the nodes have pruned does not hold up the next", async () => {
  await interrupt("0.30");
  pruned = true;
  await pay("0.40", /pruned/).finally(() => (pruned = false));
  await pay("0.40", /^Paid 0.40/);
  assert.match(await page.textContent("#unknown"), /whether you paid 0.30/);
});

test("nothing is sent if the user is not verified", async () => {
  await devtools.send("WebAuthn.setResponseOverrideBits", { ...authenticator, isBadUV: true });
  lanes.length = 0;
  await pay("1", /the signer failed/);
  assert.deepEqual(lanes, []);
});
