// An account's view: its balance, its keys, its totals for the last days, and its history with filters.
import { count, element, formatAmount, short } from "../js/dom.js";
import { ask, known } from "./api.js";
import { keysCard } from "./keys.js";
import { card, faint, formatTime, fragment, headline, money, mono, pager, paymentTable, table, zone } from "./parts.js";

const [daysShown, mostDays, longestReference] = [7, 366, 64];
const dayMillis = 24 * 60 * 60 * 1000;

export async function account({ from, to, direction, reference, page }, key) {
  const [address, filters] = [key.toLowerCase(), { from, to, direction, reference }];
  // A shop reads this view to hand over goods, so it shows nothing that could be revoked.
  const history = await ask(`accounts/${key}/payments`, { ...filters, page, tz: zone, outcome: "any", limit: 25, level: "locked" });
  const filtered = Object.values(filters).some(Boolean);
  return {
    title: `Account ${short(address)}`, moves: !page, live: history.as_of.stale,
    content: [
      headline("Account", mono(address)),
      ...(await Promise.all([balance(address), keysCard(address), totals(address, filters, history.as_of.time ?? Date.now())])),
      card("History", faint(`As of block ${count(history.as_of.block)}`), filterForm(address, filters, filtered),
        paymentTable(history.payments, describeNone(filtered, history.as_of), address),
        pager(`account/${address}`, { ...filters, page }, history.next)),
    ],
  };
}

function describeNone(filtered, { stale, since }) {
  if (stale) return "None so far, but the index is behind the chain.";
  if (since) return `None since ${formatTime(since)}, where this index begins.`;
  return filtered ? "No payments match." : "This account has no payments.";
}

// The balance comes from a node, so it can be missing while the history is not.
async function balance(address) {
  const found = await ask(`accounts/${address}/balance`, { level: "locked" }).catch(() => null);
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
  const last = to || later(from, formatTime(now).slice(0, 10));
  const startOf = (days) => new Date(Date.parse(last) - (days - 1) * dayMillis).toISOString().slice(0, 10);
  const first = later(from, startOf(from || to ? mostDays : daysShown));
  const period = from || to ? `from ${first} to ${last}` : `of the last ${daysShown} days`;
  const { days } = await ask(`accounts/${address}/totals`, { from: first, to: last, tz: zone });
  const net = (day) => BigInt(day.in.amount) - BigInt(day.out.amount);
  return card("Daily totals", faint(`Final payments ${period}${known.currency && `, in ${known.currency}`}`), table("totals", [
    ["Day", "day", ({ date }) => element("a", { href: fragment(`account/${address}`, { from: date, to: date }) }, date)],
    ["Payments", "amount", (day) => count(day.in.count + day.out.count)],
    ["In", "amount", (day) => formatAmount(day.in.amount)],
    ["Out", "amount", (day) => formatAmount(day.out.amount)],
    ["Of which refunds", "amount", (day) => formatAmount(day.refunds_out.amount)],
    ["Net", "amount", (day) => (net(day) < 0n ? `−${formatAmount(-net(day))}` : formatAmount(net(day)))],
  ], days.filter((day) => day.in.count + day.out.count > 0).reverse(), "None."));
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
    chosen.reference = chosen.reference.trim();
    if (new Blob([chosen.reference]).size > longestReference) {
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
