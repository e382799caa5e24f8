// The pieces that the explorer's views are made of.
import { count, element, formatAmount, link, short, spell, whyDeclined } from "../js/dom.js";
import { effectOf, hasAmount, kindOf } from "../js/kinds.js";
import { known } from "./api.js";

// The index needs a zone's name. A browser that has none says Etc/Unknown, an offset or nothing, and gets UTC.
const ownZone = Intl.DateTimeFormat().resolvedOptions().timeZone ?? "";
export let hasOwnZone = /^[A-Za-z]/.test(ownZone) && ownZone !== "Etc/Unknown";
export let zone = hasOwnZone ? ownZone : "UTC";

// giveUpZone is for a name that the index does not know, such as SystemV/EST5.
export function giveUpZone() {
  [hasOwnZone, zone] = [false, "UTC"];
}

// In that time zone, as 2027-01-05 14:03:09.
export function formatTime(millis) {
  const local = new Date(millis - (hasOwnZone ? new Date(millis).getTimezoneOffset() * 60_000 : 0));
  return local.toISOString().slice(0, 19).replace("T", " ");
}

export function time(millis) {
  const exact = new Date(millis).toISOString();
  return element("time", { dateTime: exact, title: exact }, formatTime(millis));
}

export const faint = (...text) => element("span", { className: "faint" }, ...text);
export const mono = (child) => element("span", { className: "mono" }, child);
export const badge = (word) => element("span", { className: `badge ${word}` }, word);
// A reference in a right-to-left script must not reorder the text around it.
export const reference = (text) => element("bdi", { title: text }, text);

// money shows a formatted amount with the chain's currency.
export const money = (...amount) => element("span", {}, ...amount, ...(known.currency ? [" ", element("span", { className: "currency" }, known.currency)] : []));

// refundState says how much of a payment, or of one payee's part, has been given back. It is undefined if nothing has.
export function refundState({ amount, total = amount, refunded = 0, refunds_incomplete }) {
  if (BigInt(refunded) === 0n) return refunds_incomplete ? "refunds unknown" : undefined;
  if (BigInt(refunded) >= BigInt(total)) return "refunded";
  return refunds_incomplete ? "at least partly refunded" : "partly refunded";
}

export const warning = (...words) => element("p", { className: "warn" }, ...words);
export const cannotKnow = (why) => warning(`This index cannot know: ${why}.`);
// lacksEarlier goes under a list that has reached the oldest payment that the index has.
export const lacksEarlier = ({ since }) => (since ? warning(`There may be earlier ones: this index begins at ${formatTime(since)}.`) : "");

export function shortLink(kind, hex, shown = spell(hex)) {
  return Object.assign(link(kind, hex, short(shown)), { className: "mono", title: shown });
}

// Issuing money, redeeming it and other administrative acts have the zero address in place of an account.
export const isAccount = (address) => BigInt(address) !== 0n;

// The payee of a hold signs its capture or release, but the money is that of the hold's payer.
// If no hold was found, that payer is only the signer's claim.
export const sourceOf = ({ payer, of_hold, reason }) => (of_hold && reason !== "hold_closed" ? of_hold.from : payer);

export function card(title, aside, ...body) {
  return element("section", { className: "card" }, element("div", { className: "heading" }, element("h2", {}, title), aside), ...body);
}

export function headline(title, ...beside) {
  return element("div", { className: "headline" }, element("h1", {}, title), ...beside);
}

// facts leaves out the pairs without a value.
export function facts(pairs, className = "facts") {
  const given = Object.entries(pairs).filter(([, value]) => value);
  return element("dl", { className }, ...given.map(([name, value]) => element("div", {}, element("dt", {}, name), element("dd", {}, value))));
}

// table takes columns of [heading, class, cell], where cell makes a row's content.
export function table(className, columns, rows, ifEmpty) {
  if (rows.length === 0) return element("p", { className: "empty" }, ifEmpty);
  const head = element("tr", {}, ...columns.map(([heading, name]) => element("th", { scope: "col", className: name }, heading)));
  const body = rows.map((row) => element("tr", {}, ...columns.map(([heading, name, cell]) => labelled(heading, element("td", { className: name }, cell(row))))));
  return element("table", { className }, element("thead", {}, head), element("tbody", {}, ...body));
}

// A narrow screen shows a cell's label in place of its column's heading.
function labelled(label, cell) {
  cell.dataset.label = label;
  return cell;
}

export function blockTable(blocks) {
  return table("blocks", [
    ["Block", "number", ({ number }) => link("block", number, count(number))],
    ["Time", "time", (block) => time(block.time)],
    ["Proposer", "proposer", ({ proposer }) => `v${proposer}`],
    ["Payments", "amount", ({ payments }) => count(payments)],
    ["Level", "level", ({ level }) => badge(level)],
  ], blocks, "No blocks yet.");
}

// With an account, amounts are signed from its side.
export function paymentTable(payments, ifEmpty, account) {
  const party = (address) => (address === account ? faint("this account") : isAccount(address) ? shortLink("account", address) : faint("none"));
  const payees = (payment) => {
    const { payee, postings = [], legs = postings } = payment;
    if (legs.length < 2) return party(payee);
    return element("span", {}, party(sourceOf(payment) !== account && legs.some(({ to }) => to === account) ? account : payee), faint(` +${legs.length - 1}`));
  };
  // The tags come first, so that a long reference cannot push them out of sight.
  const purpose = (payment) => {
    const kind = payment.key_change ? payment.details.kind.replace("_", "\u00a0") : kindOf(payment);
    const tags = [kind, payment.hold?.state, refundState(payment.ownPart ?? payment)].filter((tag) => tag && tag !== "payment");
    const why = payment.outcome === "declined" ? element("span", { className: "why bad" }, whyDeclined(payment))
      : kind === "release" ? element("span", { className: "why faint" }, effectOf(payment)) : "";
    return element("span", {}, ...tags.flatMap((tag) => [badge(tag), " "]), reference(payment.reference), why);
  };
  return table("payments", [
    ["Payment", "id", ({ id }) => shortLink("payment", id)],
    ["Time", "time", (payment) => time(payment.time)],
    ["From", "from", (payment) => party(sourceOf(payment))],
    ["To", "to", payees],
    ["Reference", "reference", purpose],
    ["Amount", "amount", (payment) => amountOf(payment, account)],
    ["Level", "level", ({ outcome, level }) => badge(outcome === "paid" ? level : outcome)],
  ], payments, ifEmpty);
}

function amountOf(payment, account) {
  const { hold } = payment;
  if (!hasAmount(payment)) return faint("none");
  if (!hold) return money(movedBy(payment, account));
  return hold.state === "open" ? faint(money(formatAmount(hold.held)), " held") : faint("was ", money(formatAmount(hold.amount)));
}

// gainOf returns by how much a paid payment has raised an account's balance.
export function gainOf({ amount, payer, payee, postings = [{ from: payer, to: payee, amount }] }, account) {
  return postings.reduce((gain, part) => gain + BigInt(part.amount) * BigInt((part.to === account) - (part.from === account)), 0n);
}

function movedBy(payment, account) {
  const { amount, total = amount, outcome, legs } = payment;
  if (outcome !== "paid") return element("s", { className: "faint" }, formatAmount(legs?.find(({ to }) => to === account)?.amount ?? total));
  const gain = gainOf(payment, account);
  if (gain === 0n) return formatAmount(total);
  return gain > 0n ? element("span", { className: "good" }, `+${formatAmount(`${gain}`)}`) : `−${formatAmount(`${-gain}`)}`;
}

// pager links to the next page of a list and back to its first. The browser's Back button leads to the one before.
export function pager(path, query, next, [first, onward] = ["Newest", "Older"]) {
  const to = (page, text) => element("a", { href: fragment(path, { ...query, page }) }, text);
  if (next) pageBefore.set(fragment(path, { ...query, page: next }), query.page);
  const before = pageBefore.get(fragment(path, query));
  return element("nav", { className: "pager", ariaLabel: "Pages" },
    ...(query.page ? [to("", first)] : []), ...(before ? [to(before, "← Previous")] : []), ...(next ? [to(next, `${onward} →`)] : []));
}

// The index names only the next page, so the way back is remembered.
const pageBefore = new Map();

export function fragment(path, query) {
  const text = `${new URLSearchParams(Object.entries(query).filter(([, value]) => value))}`;
  return `#/${path}${text && "?"}${text}`;
}

export function notice(title, text, ...more) {
  return { title, content: [element("section", { className: "card notice" }, element("h1", {}, title), element("p", {}, text), ...more)] };
}
