// What both pages say of holds, splits and references, and of what an index does not hold. Run it with scripts/test browser.
import assert from "node:assert/strict";
import { after, afterEach, before, beforeEach, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { formatAddress } from "../js/sdk.js";
import { kestrel, startBrowser, startDevnet, startIndex } from "./harness.js";

let devnet, browser, page, problems;
let payer, shop, platform;
let released, release, open, captured, split, declined, keyChange;

const key = (account) => `${devnet.dir}/keys/account-${account}.key`;
const run = (...args) => kestrel(...args, "--json", "--timeout=2m", "--node", devnet.validators.join())
  .catch((error) => (error.code === 3 ? JSON.parse(error.stdout) : Promise.reject(error)));
const pay = async (amount, reference, ...flags) => (await run("pay", "--key", key(0), "--to", key(1), "--amount", amount, "--reference", reference, ...flags)).receipt;

before(async () => {
  [devnet, browser] = [await startDevnet("--validators", "1", "--readers", "0"), await startBrowser()];
  [payer, shop, platform] = await Promise.all([0, 1, 2].map(async (i) => (await kestrel("key", "show", key(i), "--json")).address.toLowerCase()));
  released = await pay("50", "room", "--hold", "24h", "--split", `${platform}=5`);
  release = await run("release", released.id, "--key", key(1));
  open = await pay("30", "fuel", "--hold", "24h", "--split", `${platform}=3`);
  await run("capture", open.id, "--amount", "10", "--keep-open", "--reference", "pump", "--key", key(1));
  captured = await pay("60", "car", "--hold", "24h");
  await run("capture", captured.id, "--amount", "45", "--key", key(1));
  split = await pay("40", "basket", "--split", `${platform}=4`);
  await run("refund", split.id, "--all", "--key", key(1), "--index", devnet.index);
  declined = await pay("5000", "piano", "--split", `${platform}=7`);
  keyChange = await run("key", "authorize", key(3), "--key", key(1), "--may", "pay");
  await Promise.all([" padded ", "padded", "two  spaces"].map((reference) => pay("1", reference)));
  await indexed(devnet.index, await pay("2", "#1"));
});
after(() => Promise.all([browser?.close(), devnet?.stop()]));

beforeEach(async () => {
  [page, problems] = [await browser.newPage({ timezoneId: "UTC" }), []];
  page.setDefaultTimeout(60_000);
  page.on("pageerror", (error) => problems.push(error.message));
});
afterEach(async () => {
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await page.close();
  assert.deepEqual(problems, []);
});

const shows = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();
const card = (title) => page.locator("section.card", { has: page.locator("h2", { hasText: title }) }).textContent();
const row = ({ id }) => page.locator(".payments tr", { has: page.locator(`td.id a[href='#/payment/${id}']`) });
const cell = (payment, name) => row(payment).locator(`.${name}`).textContent();
const references = () => page.locator(".payments bdi").allInnerTexts();

async function until(url, isReady) {
  for (let polls = 0; polls < 600; polls++, await sleep(100)) {
    const answer = await (await fetch(url)).json();
    if (isReady(answer)) return answer;
  }
  assert.fail(`${url} was not ready after a minute`);
}
const indexed = (index, { id }) => until(`${index}/v1/payments/${id}?level=final`, ({ payment }) => payment);

async function visit(path, index = devnet.index) {
  await page.goto("about:blank");
  await page.goto(`${index}/#/${path}`);
  await page.locator("main h1", { hasNotText: "No answer" }).first().waitFor();
}

async function search(text) {
  await page.fill("#search input", text);
  await page.keyboard.press("Enter");
  await page.waitForFunction((want) => document.querySelector(".headline bdi")?.textContent === want, text);
}

// dialog returns the title and the text of what the devnet's page finds. That asks once, so a node that was busy is asked again.
async function dialog(path) {
  for (let tries = 1; ; tries++) {
    await page.goto("about:blank");
    await page.goto(`${devnet.dashboard}/#/${path}`);
    await shows("#found-body", /Source|No answer/);
    const text = `${await page.textContent("#found-title")}: ${await page.textContent("#found-body")}`;
    if (tries === 20 || !/No answer|Not known|stale/.test(text)) return text;
  }
}

// rewrite changes the index's answers on their way to the page.
const rewrite = (path, change) => page.route(path, async (route) => route.fulfill({ json: change(await (await route.fetch()).json(), new URL(route.request().url())) }));

test("a history calls held only what still is", async () => {
  await visit(`account/${payer}`);
  await shows("main", "Another 20.00 XTS is held");
  assert.deepEqual(await Promise.all([released, open, captured].map((hold) => cell(hold, "amount"))), ["was 50.00 XTS", "20.00 XTS held", "was 60.00 XTS"]);
});

test("only an open hold says what each payee would get, the shop too", async () => {
  await visit(`payment/${open.id}`);
  assert.match(await page.textContent(".facts"), new RegExp(`If all is captured${formatAddress(shop)} gets 27.00 XTS${formatAddress(platform)} gets 3.00 XTS`));
  await visit(`payment/${released.id}`);
  assert.doesNotMatch(await page.textContent(".facts"), /If all is captured|gets|Still held/);
});

test("a hold's figure is what is held, or else what was captured", async () => {
  for (const [hold, figure] of [[captured, "45.00 XTS captured, of 60.00"], [released, "0.00 XTS captured, of 50.00"], [open, "20.00 XTS held, of 30.00"]]) {
    await visit(`payment/${hold.id}`);
    assert.equal(await page.textContent(".sum"), figure);
  }
});

test("search finds the uses of a printed code", async () => {
  const { uri } = await run("request", "--to", key(1), "--amount", "3", "--reference", "stall 1+2", "--reusable");
  const use = await run("pay", uri, "--key", key(4));
  await indexed(devnet.index, use);
  await visit(`search/${encodeURIComponent(uri)}`);
  await shows("main h1", "Printed code");
  await row(use).waitFor();
});

test("search finds an id or an account without its 0x", async () => {
  await visit("");
  for (const [kind, name] of [["payment", split.id], ["account", shop]]) {
    await search(name.slice(2));
    await page.locator(`main a[href='#/${kind}/${name}']`).waitFor();
  }
});

test("the devnet's search says in its own words why it finds nothing", async () => {
  for (const [path, words] of [["block/99999999", "not reached"], [`account/0xABcdef${"0".repeat(34)}`, "a digit may be wrong"], [`payment/0x${"12".repeat(32)}`, "No payment has this id"]]) {
    await page.goto(`${devnet.dashboard}/#/${path}`);
    await shows("#found-body", words);
  }
});

test("a release is no capture", async () => {
  await visit(`payment/${released.id}`);
  assert.equal(await card("Captures"), "CapturesNothing has been captured, so nobody has been paid.");
  assert.match(await card("Release"), /went back to its payer/);
});

test("the explorer does not call a release or a change of keys paid", async () => {
  await visit(`payment/${release.id}`);
  assert.match(await page.textContent("main"), /^ReleasedoneOutcomeThis paid nobody. What was left of the hold went back to its payer/);
  await visit(`payment/${keyChange.id}`);
  assert.match(await page.textContent("main"), /^Change of keysdoneLevel/);
  await visit(`account/${shop}`);
  assert.deepEqual([await cell(release, "amount"), await cell(keyChange, "amount")], ["none", "none"]);
});

test("a direction lists only what moves money that way", async () => {
  const kinds = async () => [...new Set(await page.locator("td.reference .badge:first-child").allTextContents())].sort();
  await visit(`account/${shop}?direction=in`);
  assert.deepEqual(await kinds(), ["capture", "refunded"]);
  await visit(`account/${shop}?direction=out`);
  assert.deepEqual(await kinds(), ["refund"]);
  await visit(`account/${payer}?direction=out`);
  assert.deepEqual(await kinds(), ["capture", "partly refunded"]);

  await rewrite(/v1\/accounts\/\w+\/payments/, (answer) => ({ ...answer, payments: answer.payments.filter(({ hold }) => hold), next: "1" }));
  await visit(`account/${shop}?direction=in`);
  assert.match(await card("History"), /older ones may match\.Older/);
});

test("each payee of a split sees whether its own part is refunded", async () => {
  for (const [account, want] of [[shop, "refunded basket"], [platform, "basket"], [payer, "partly refunded basket"]]) {
    await visit(`account/${account}`);
    assert.equal(await cell(split, "reference"), want);
    await search("basket");
    assert.equal(await cell(split, "reference"), want);
  }
});

test("the refunds of some payees are not given as those of all", async () => {
  let changes = {};
  await rewrite(/\/refunds/, (answer) => ({ ...answer, ...changes, payment: { ...answer.payment, refunds_incomplete: true, ...changes.payment } }));
  await visit(`payment/${split.id}`);
  assert.equal(await page.textContent(".headline"), "Paymentat least partly refunded");
  assert.match(await card("Refunds"), /At least 36.00 of 40.00 given back.*only some of the payees/);
  changes = { refunded: "0", payments: [], payment: { refunded: undefined } };
  await visit(`payment/${split.id}`);
  assert.match(await card("Refunds"), /^RefundsThis index knows the refunds of only some of the payees/);

  await rewrite(/\/payments\?/, (answer) => ({ ...answer, payments: answer.payments.map((one) => ({ ...one, refunded: undefined, refunds_incomplete: true })) }));
  await visit(`block/${split.block}`);
  assert.equal(await cell(split, "reference"), "refunds unknown basket");
  await visit(`account/${platform}`);
  assert.equal(await cell(split, "reference"), "basket");
});

test("a declined split shows a part's payee what it was to get", async () => {
  await visit(`account/${platform}`);
  assert.deepEqual([await cell(declined, "to"), await cell(declined, "amount s")], ["this account +1", "7.00"]);
  await visit(`payment/${declined.id}`);
  assert.match(await page.textContent(".facts"), new RegExp(`${formatAddress(shop)} was to get 4,993.00 XTS${formatAddress(platform)} was to get 7.00 XTS`));
});

test("a reference that looks like a block's number is found", async () => {
  await visit(`account/${shop}`);
  await search("#1");
  assert.deepEqual(await references(), ["#1"]);
  assert.match(await card("Block"), /Block 1 has this number/);
});

test("a reference is found and shown with all its spaces", async () => {
  for (const [typed, found] of [[" padded ", " padded "], ["padded", "padded"], ["padded  ", "padded"], ["two  spaces", "two  spaces"]]) {
    await visit(`account/${shop}`);
    await page.getByLabel("Reference", { exact: true }).fill(typed);
    await page.keyboard.press("Enter");
    await shows(".filters", "Clear");
    assert.deepEqual(await references(), [found]);
    await search(typed);
    assert.deepEqual(await references(), [found]);
  }
});

test("a search does not repeat what the index has called malformed", async () => {
  const refused = [];
  page.on("response", (response) => response.status() === 400 && refused.push(response.url()));
  await visit(`search/basket?account=${shop}`);
  assert.deepEqual(refused, []);
  // No block can have this number.
  await search("9".repeat(30));
  for (let renewals = 0; renewals < 2; renewals++) await page.waitForResponse(/reference=9/);
  assert.equal(refused.length, 1);
});

test("an index that skipped the past shows what it has, and never says no for the rest", async (t) => {
  const index = await startIndex(t, devnet, "--database", "late.db", "--skip-past");
  const { as_of: { since } } = await until(`${index}/v1/status`, ({ as_of }) => as_of?.stale === false && as_of.final_time > as_of.since);
  const late = await pay("3", "1");
  await indexed(index, late);
  const [firstDay, lateDay] = [since, late.time].map((time) => new Date(time).toISOString().slice(0, 10));

  for (const filter of ["", `?from=${firstDay}`]) {
    await visit(`account/${shop}${filter}`, index);
    assert.match(await card("History"), /\+3\.00 XTS.*There may be earlier ones/);
    assert.match(await card("Daily totals"), new RegExp(`missing or incomplete.*${lateDay}${lateDay === firstDay ? "incomplete" : ""}`));
  }
  for (const filter of ["reference=basket", "to=2020-01-01", "from=2020-01-01&to=2020-01-02"]) {
    await visit(`account/${shop}?${filter}`, index);
    assert.match(await card("History"), /ClearThis index cannot know/);
  }
  await search("basket");
  assert.match(await card("Payments of"), /cannot know: this index has not seen the payments before/);
  await search("1");
  assert.deepEqual(await references(), ["1"]);
  assert.match(await card("Block"), /cannot know/);
  await visit("", index);
  assert.doesNotMatch(await page.textContent(".figures"), /in all/);
});

test("an index of other accounts says that it cannot know", async (t) => {
  const scopes = [["--accounts", platform], ["--share", "1/2"], ["--share", "0/2"]];
  let others = 0;
  for (const [i, scope] of scopes.entries()) {
    const index = await startIndex(t, devnet, "--database", `scope-${i}.db`, ...scope);
    await until(`${index}/v1/status`, ({ as_of }) => as_of?.stale === false);
    const { ok: holdsShop } = await fetch(`${index}/v1/accounts/${shop}/payments`);
    await visit(`account/${shop}`, index);
    assert.equal(await page.textContent("main h1"), holdsShop ? "Account" : "Not in this index");
    await search("padded");
    assert.match(await card("Payments of"), holdsShop ? /\+1\.00 XTS/ : /cannot know: this index does not hold the account/);
    others += !holdsShop;
  }
  assert.equal(others, 2);
});

test("an account keeps its view when some of the last days are dropped", async () => {
  const since = split.time - 2 * 86_400_000;
  await rewrite(/v1\/status/, (status) => ({ ...status, as_of: { ...status.as_of, since } }));
  await rewrite(/\/totals/, (answer, url) => (Date.parse(url.searchParams.get("from")) < since ? { error: { reason: "not_held", message: "dropped" } } : answer));
  await visit(`account/${platform}`);
  assert.match(await card("Daily totals"), new RegExp(`missing or incomplete.*${new Date(split.time).toISOString().slice(0, 10)}\\d`));
  assert.equal(await cell(split, "amount"), "+4.00 XTS");
});

test("a day's refunds are not given as all if some cannot be checked", async () => {
  await rewrite(/\/totals/, (answer) => ({ ...answer, days: answer.days.map((day) => ({ ...day, refunds_incomplete: true })) }));
  await visit(`account/${platform}`);
  assert.match(await card("Daily totals"), /at least 0\.00/);
});

test("every badge has a contrast of 4.5 to 1", async () => {
  await visit(`payment/${released.id}`);
  for (const colorScheme of ["light", "dark"]) {
    await page.emulateMedia({ colorScheme });
    const contrasts = await page.locator(".headline .badge").evaluate((badge) => {
      const canvas = new OffscreenCanvas(1, 1).getContext("2d");
      const luminance = (...layers) => {
        for (canvas.fillStyle of layers) canvas.fillRect(0, 0, 1, 1);
        const [r, g, b] = [...canvas.getImageData(0, 0, 1, 1).data].map((c) => (c <= 10 ? c / 255 / 12.92 : ((c / 255 + 0.055) / 1.055) ** 2.4));
        return 0.2126 * r + 0.7152 * g + 0.0722 * b + 0.05;
      };
      return ["paid", "locked", "refunded", "declined", "released"].map((word) => {
        badge.className = `badge ${word}`;
        const { color, backgroundColor } = getComputedStyle(badge);
        const ratio = luminance(color) / luminance(getComputedStyle(document.body).backgroundColor, backgroundColor);
        return [word, Math.max(ratio, 1 / ratio)];
      });
    });
    assert.deepEqual(contrasts.filter(([, contrast]) => contrast < 4.5), [], colorScheme);
  }
});

// The devnet's page starts traffic, so its tests come last.

test("the devnet's page says what has become of a hold, and calls paid only what paid somebody", async () => {
  assert.match(await dialog(`payment/${released.id}`), /^Hold: .*Outcomeplaced A hold pays nobody.*Amount50\.00NowClosed, and nothing is held/);
  assert.equal(await page.locator("#found .good").count(), 0);
  assert.match(await dialog(`payment/${open.id}`), /^Hold: .*Amount30\.00NowOpen until .* with 20\.00 still held/);
  assert.match(await dialog(`payment/${release.id}`), /^Release: .*Outcomedone This paid nobody.* went back to its payer\.From/);
  assert.match(await dialog(`payment/${keyChange.id}`), /^Change of keys: .*Outcomedone By/);
  assert.match(await dialog(`block/${released.block}`), /Holdplaced50\.00(?! held)/);
  assert.match(await dialog(`block/${release.block}`), /Releasedonenone/);
});

test("the devnet's page shows held money, and each payee's part", async () => {
  assert.match(await dialog(`account/${payer}`), /Final balance[\d.]+, and another 20\.00 held/);
  assert.match(await dialog(`payment/${split.id}`), new RegExp(`^Payment: .*Outcomepaid.*${formatAddress(shop)} gets 36.00${formatAddress(platform)} gets 4.00`));
  assert.match(await dialog(`payment/${declined.id}`), new RegExp(`${formatAddress(platform)} was to get 7.00`));
});

test("on a phone, the search's hint fits and the header's links can be tapped", async () => {
  await page.setViewportSize({ width: 320, height: 640 });
  for (const site of [devnet.index, devnet.dashboard]) {
    await page.goto(site);
    await page.locator("header a").last().waitFor();
    for (const link of await page.locator("header a").all()) assert.ok((await link.boundingBox()).height >= 44, await link.textContent());
    const overflow = await page.locator("#search input").evaluate((input) => {
      input.value = input.placeholder;
      return input.scrollWidth - input.clientWidth;
    });
    assert.equal(overflow, 0, site);
  }
});

test("the till's order numbers go on after a reload", async () => {
  await page.goto(devnet.dashboard);
  for (const want of ["till 1", "till 2"]) {
    await shows("#shop", /\d/);
    await page.click("#ask");
    await shows("#till-note", "Scan the code");
    assert.equal(new URL(await page.textContent("#request-uri")).searchParams.get("reference"), want);
    await page.reload();
  }
});

test("both pages show an address with its checksum, but add none to one that may be a typo", async () => {
  const spelled = (await kestrel("key", "show", key(1), "--json")).address;
  for (const path of [`account/${shop}`, `payment/${split.id}`]) {
    assert.ok((await dialog(path)).includes(spelled), path);
    await visit(path);
    await shows("main", spelled);
  }
  const unused = `0x${"abcdef".repeat(6)}abcd`;
  assert.ok((await dialog(`account/${unused}`)).includes(unused));
  await visit(`account/${unused}`);
  await shows("main", unused);
});

const newRequest = async (reference) => (await run("request", "--to", key(1), "--amount", "3", "--reference", reference)).uri;

test("a cancelled request is called so, and a declined cancellation leads to the payment", async () => {
  const dropped = await newRequest("dropped");
  const { receipt: done } = await run("cancel", dropped, "--key", key(1));
  const served = await newRequest("served");
  const { receipt: paid } = await run("pay", served, "--key", key(0));
  await run("cancel", served, "--key", key(1)).catch(() => {});
  const { payments } = await until(`${devnet.index}/v1/accounts/${shop}/payments?reference=served&outcome=declined`, ({ payments }) => payments?.length);
  await visit(`request/${encodeURIComponent(dropped)}`);
  await shows("main", /^CancelledThe shop cancelled this request/);
  await visit(`payment/${payments[0].id}`);
  await shows("main", /^Cancellation of a requestdeclined.*The cancellation was declined/);
  await row(paid).waitFor();
  await visit(`account/${shop}`);
  assert.match(await cell(done, "reference"), /^cancellation dropped/);
});

test("a payer's split with a part for itself names its payee, and is not incoming", async () => {
  const own = await pay("50", "own part", "--split", `${payer}=5`, "--split", `${platform}=2`);
  await indexed(devnet.index, own);
  await visit(`account/${payer}`);
  assert.equal(await row(own).locator(".to a").getAttribute("href"), `#/account/${shop}`);
  await visit(`account/${payer}?direction=in`);
  assert.equal(await row(own).count(), 0);
});

test("each change to a home has its own word", async () => {
  await visit("");
  const words = await page.evaluate(async ([keeper, nobody]) => {
    const { kindOf } = await import("/js/kinds.js");
    return [["set_home", keeper], ["set_home", nobody], ["admit_to_home", keeper], ["remove_from_home", keeper]].map(([kind, payee]) => kindOf({ details: { kind }, payee }));
  }, [shop, `0x${"0".repeat(40)}`]);
  assert.deepEqual(words, ["joining", "leaving", "admission", "removal"]);
});

test("the explorer says in plain words what it cannot find or read", async () => {
  const cutShort = (await newRequest("cut")).slice(0, -9);
  for (const [path, words] of [
    [`search/${"12".repeat(32)}`, "no payment with this id"],
    [`search/ABcdef${"0".repeat(34)}`, "Nothing has this address"],
    [`search/0xABcdef${"0".repeat(34)}`, "Nothing has this address"],
    [`payment/0x60000000${"12".repeat(25)}706179`, /^Expired unpaid/],
    [`payment/0xf0000000${"12".repeat(25)}706179`, /^Not found/],
    [`search/${split.id.toUpperCase()}`, "basket"],
    [`payment/${split.id.toUpperCase()}`, "basket"],
    [`request/${encodeURIComponent(cutShort)}`, /^Not a requestThe index cannot read it: this is not/],
  ]) {
    await visit(path);
    await shows("main", words);
  }
});
