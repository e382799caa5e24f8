// An account's view: its balance, its keys, its totals for the last days, and its history with filters.
import { count, element, formatAmount, short, spell } from "../js/dom.js";
import { movesMoney } from "../js/kinds.js";
import { ask, known } from "./api.js";
import { askHistory, notHeld } from "./history.js";
import { keysCard } from "./keys.js";
import { cannotKnow, card, faint, formatTime, fragment, gainOf, headline, lacksEarlier, money, mono, pager, paymentTable, table, warning, zone } from "./parts.js";

const [daysShown, mostDays, longestReference] = [7, 366, 64];
const dayMillis = 24 * 60 * 60 * 1000;

export async function account({ from, to, direction, reference, page }, key) {
  const [address, filters] = [key.toLowerCase(), { from, to, direction, reference }];
  // The index refuses a period that starts before it does, so the page asks for the rest, and says what is missing.
  const start = from && reachesBack(from) && (!to || to >= dateOf(known.since)) ? known.since : from;
  // A shop reads this view to hand over goods, so it shows nothing that could be revoked.
  const history = await askHistory(key, { ...filters, from: start, page, tz: zone, limit: 25, level: "locked" }).catch(notHeld);
  const filtered = Object.values(filters).some(Boolean);
  const { as_of: asOf, unknown } = history;
  const shown = history.payments?.length ? spell(address) : key; // One without payments may be a typo.
  return {
    title: `Account ${short(shown)}`, moves: !page, live: asOf?.stale,
    content: [
      headline("Account", mono(shown)),
      ...(await Promise.all([balance(address), keysCard(address), totals(address, filters, asOf?.time ?? Date.now())])),
      card("History", faint(asOf ? `As of block ${count(asOf.block)}` : ""), filterForm(address, filters, filtered),
        element("div", {}, ...(unknown ? [cannotKnow(unknown)] : listOf(history, address, filters, filtered))),
        pager(`account/${address}`, { ...filters, page }, history.next)),
    ],
  };
}

const dateOf = (millis) => formatTime(millis).slice(0, 10);
const addDays = (date, days) => new Date(Date.parse(date) + days * dayMillis).toISOString().slice(0, 10);
// reachesBack says whether a day starts before the index does.
const reachesBack = (date) => Boolean(known.since) && date <= dateOf(known.since - 1);

function listOf({ payments, next, as_of }, address, { from, direction }, filtered) {
  // The index also files holds, releases and changes of keys under a direction, though no money comes or goes.
  // And it files a payer's own part of its split as incoming, though the account ends with less.
  const belongs = (payment) => movesMoney(payment) && (direction !== "in" || gainOf(payment, address) >= 0n);
  const rows = direction ? payments.filter(belongs) : payments;
  const isCut = rows.length > 0 && !next && (!from || reachesBack(from));
  return [paymentTable(rows, next ? "None on this page, but older ones may match." : describeNone(filtered, as_of), address), isCut ? lacksEarlier(as_of) : ""];
}

function describeNone(filtered, { stale, since }) {
  if (stale) return "None so far, but the index is behind the chain.";
  if (since) return `${filtered ? "None matches" : "None"} since ${formatTime(since)}, where this index begins.`;
  return filtered ? "No payments match." : "This account has no payments.";
}

// The balance comes from a node, so it can be missing while the history is not.
// It has no period: if it is not held, neither is the account, and the whole view says so.
async function balance(address) {
  const found = await ask(`accounts/${address}/balance`, { level: "locked" }).catch((error) => (error.reason === "not_held" ? Promise.reject(error) : null));
  if (!found) return card("Balance", "", element("p", { className: "warn" }, "Not known just now: the index could not ask a current node."));
  const held = found.held && found.held !== "0" ? [element("p", {}, "That is available. Another ", money(formatAmount(found.held)), " is held.")] : [];
  return card("Balance", faint(`Locked, as of block ${count(found.as_of.block)}`), element("p", { className: "sum" }, money(formatAmount(found.balance))), ...held, freeze(found));
}

function freeze({ flags }) {
  const [frozenPaying, frozenReceiving] = [16, 32];
  return flags & frozenPaying ? element("p", { className: "warn" }, `Frozen: it cannot pay${flags & frozenReceiving ? " or be paid" : ""}.`) : "";
}

async function totals(address, { from, to }, now) {
  const later = (a, b) => (a > b ? a : b);
  const last = to || later(from, dateOf(now));
  const first = later(from, addDays(last, 1 - (from || to ? mostDays : daysShown)));
  const period = from || to ? `from ${first} to ${last}` : `of the last ${daysShown} days`;
  const title = ["Daily totals", faint(`Final payments ${period}${known.currency && `, in ${known.currency}`}`)];
  const askFrom = (date) => ask(`accounts/${address}/totals`, { from: date, to: last, tz: zone }).catch(notHeld);
  let { days, unknown } = await askFrom(first);
  // An index that has dropped payments adds up only the whole days after them.
  if (unknown && reachesBack(first) && !reachesBack(last)) ({ days, unknown } = await askFrom(addDays(dateOf(known.since - 1), 1)));
  if (unknown) return card(...title, cannotKnow(unknown));
  const gap = reachesBack(first) ? warning(`This index begins at ${formatTime(known.since)}, so days that start before then are missing or incomplete.`) : "";
  const net = (day) => BigInt(day.in.amount) - BigInt(day.out.amount);
  const dayLink = (date) => element("a", { href: fragment(`account/${address}`, { from: date, to: date }) }, date);
  return card(...title, gap, table("totals", [
    ["Day", "day", ({ date }) => element("span", {}, dayLink(date), reachesBack(date) ? element("span", { className: "why warn" }, "incomplete") : "")],
    ["Payments", "amount", (day) => count(day.in.count + day.out.count)],
    ["In", "amount", (day) => formatAmount(day.in.amount)],
    ["Out", "amount", (day) => formatAmount(day.out.amount)],
    ["Of which refunds", "amount", (day) => `${day.refunds_incomplete ? "at least " : ""}${formatAmount(day.refunds_out.amount)}`],
    ["Net", "amount", (day) => (net(day) < 0n ? `−${formatAmount(-net(day))}` : formatAmount(net(day)))],
  ], days.filter((day) => day.in.count + day.out.count > 0).reverse(), gap ? "None in this index." : "None."));
}

function filterForm(address, { from = "", to = "", direction = "", reference = "" }, filtered) {
  const field = (label, control) => element("label", {}, label, control);
  const choices = [["", "In and out"], ["in", "In"], ["out", "Out"]].map(([value, text]) => new Option(text, value, false, value === direction));
  const form = element("form", { className: "filters" },
    field("From", element("input", { name: "from", type: "date", value: from })),
    field("To", element("input", { name: "to", type: "date", value: to })),
    field("Direction", element("select", { name: "direction" }, ...choices)),
    field("Reference", element("input", { name: "reference", value: reference, autocomplete: "off", placeholder: "Exact text" })),
    element("button", {}, "Show"),
    filtered ? element("a", { href: `#/account/${address}` }, "Clear") : "");
  form.oninput = () => form.reference.setCustomValidity("");
  // Combinations that the index would refuse are caught here, where the form is still in view.
  form.onsubmit = (event) => {
    event.preventDefault();
    const chosen = Object.fromEntries(new FormData(form));
    const isTooLong = () => new Blob([chosen.reference]).size > longestReference;
    if (isTooLong()) chosen.reference = chosen.reference.trim();
    if (isTooLong()) {
      form.reference.setCustomValidity(`No reference is longer than ${longestReference} bytes.`);
      return form.reportValidity();
    }
    if (chosen.to && chosen.to < chosen.from) [chosen.from, chosen.to] = [chosen.to, chosen.from];
    const target = fragment(`account/${address}`, chosen);
    if (target === location.hash) dispatchEvent(new HashChangeEvent("hashchange"));
    else location.hash = target;
  };
  return form;
}
