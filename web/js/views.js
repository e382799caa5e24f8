// What a search shows of a payment, an account or a block. Each view returns its content, and a title if it has a better one than the link gave.
import { count, element, formatAmount, laneChip, link, plural, short, spell, whyDeclined } from "./dom.js";
import { proposerOf } from "./chain.js";
import { effectOf, hasAmount, kindOf, outcomeOf, titleOf } from "./kinds.js";
import { legs, slotMillis, sourceOf, totalOf } from "./sdk.js";

export const views = { payment, account, block };

const receiptsShown = 200;
const states = {
  provisional: "provisional: a failure could still revoke it",
  locked: "locked: it can never be revoked",
  final: "final",
  pending: "pending: it has not executed, and still may",
  expired: "expired: it never executed, and never will",
  unknown: "unknown: this node is stale, and will not guess",
};

const describeAmount = (receipt) => (hasAmount(receipt) ? formatAmount(totalOf(receipt)) : "none");

// Anybody can name any account as the payer of a hold that does not exist.
const provenSourceOf = (receipt) => (receipt.reason === "hold_closed" ? receipt.payer : sourceOf(receipt));

async function payment(feed, id) {
  // An Ethereum transaction's hash looks just like an id.
  const transfer = await feed.call("payment", { transaction: id }).catch(() => null);
  const { state, receipt, as_of } = transfer?.receipt ? transfer : await feed.call("payment", { id });
  const kind = receipt && kindOf(receipt);
  const details = receipt && {
    Outcome: element("span", {}, outcome(receipt), " ", effectOf(receipt) || ""),
    ...(receipt.reason && { Reason: whyDeclined(receipt) }),
    ...(hasAmount(receipt) && { Amount: describeAmount(receipt) }),
    ...(kind === "hold" && receipt.outcome === "paid" && { Now: await describeHold(feed, receipt.id) }),
    [kind === "keys" ? "By" : "From"]: mono(link("account", provenSourceOf(receipt))),
    [{ keys: "Account", release: "Released by" }[kind] ?? "To"]: describePayees(receipt),
    // A reference in a right-to-left script must not reorder the text around it.
    Reference: receipt.reference ? element("bdi", {}, receipt.reference) : "none",
    ...(receipt.refunds && { "Claims to refund": mono(link("payment", receipt.refunds)) }),
    Time: utc(receipt.time),
    Lane: laneChip(receipt.lane),
    In: link("block", receipt.block, `block ${receipt.block}, part ${receipt.part}`),
  };
  return { title: receipt && titleOf(receipt), content: [facts({ Id: mono(receipt?.id ?? id), State: states[state], ...details, Source: source(feed, as_of) })] };
}

function describePayees(receipt) {
  const all = legs(receipt);
  const share = (amount) => (all.length > 1 ? ` ${receipt.outcome === "paid" ? "gets" : "was to get"} ${formatAmount(amount)}` : "");
  return element("div", {}, ...all.map(({ to, amount }) => element("div", {}, mono(link("account", to)), share(amount))));
}

function describeHold(feed, id) {
  const closed = "Closed, and nothing is held. A node cannot say whether it was captured, released or left to expire, but the explorer can.";
  return feed.hold(id).then(
    (hold) => (hold ? `Open until ${utc(1000 * hold.until)}, with ${formatAmount(hold.held)} still held.` : closed),
    () => "Not known: the node did not say what has become of it.",
  );
}

async function account(feed, address) {
  const read = (level) => feed.call("balance", { account: address, level });
  const [final, locked, provisional] = await Promise.all(["final", "locked", "provisional"].map(read));
  const figures = ({ balance, held = "0" }) => formatAmount(balance) + (held === "0" ? "" : `, and another ${formatAmount(held)} held`);
  const content = [facts({
    Address: mono(provisional.balance === "0" ? address : spell(address)),
    "Final balance": element("b", {}, figures(final)),
    Locked: figures(locked),
    Provisional: figures(provisional),
    Source: source(feed, provisional.as_of),
  })];
  return { content };
}

async function block(feed, key) {
  const { number, slot, level, partials, as_of } = await feed.call("block", { number: Number(key), receipts: true });
  const receipts = partials.flatMap((partial) => partial.receipts ?? []);
  const neighbours = [number - 1, number + 1].filter((other) => other > 0).flatMap((other) => [link("block", other, `block ${other}`), " \u2003"]);
  const parts = partials.map(({ header, certificate }) =>
    [header.part, laneChip(proposerOf(header)), mono(short(header.hash)), certificate?.votes.length ?? "–", count(header.count)]);
  const payments = receipts.slice(0, receiptsShown).map((receipt) =>
    [mono(link("payment", receipt.id, short(receipt.id))), laneChip(receipt.lane), titleOf(receipt), outcome(receipt), describeAmount(receipt)]);
  const content = [
    facts({
      State: states[level],
      Time: utc(slot * slotMillis),
      Beside: element("span", {}, ...neighbours),
      Source: source(feed, as_of),
    }),
    ...table(plural(partials.length, "partial block"), ["Part", "Proposer", "Hash", "Votes", "Payments"], parts),
    ...table(plural(receipts.length, "payment") + (receipts.length > receiptsShown ? `, the first ${receiptsShown} shown` : ""),
      ["Id", "Lane", "Kind", "Outcome", "Amount"], payments),
  ];
  return { content };
}

const utc = (time) => new Date(time).toISOString().replace("T", " ").replace("Z", " UTC");
const mono = (child) => element("span", { className: "mono" }, child);
const outcome = (receipt) => element("b", { className: { paid: "good", declined: "bad" }[outcomeOf(receipt)] ?? "" }, outcomeOf(receipt));
const source = (feed, asOf) => `${feed.node.name}, as of block ${asOf.block}${asOf.stale ? " (stale)" : ""}`;

const facts = (pairs) =>
  element("dl", {}, ...Object.entries(pairs).flatMap(([name, value]) => [element("dt", {}, name), element("dd", {}, value)]));

function table(title, headings, rows) {
  const row = (tag, cells) => element("tr", {}, ...cells.map((cell) => element(tag, {}, cell)));
  const whole = element("table", {}, row("th", headings), ...rows.map((cells) => row("td", cells)));
  return [element("h3", {}, title), rows.length ? element("div", { className: "scroll" }, whole) : ""];
}
