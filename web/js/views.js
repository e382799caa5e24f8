// What a search shows of a payment, an account or a block.
import { count, element, formatAmount, laneChip, link, plural, short, whyDeclined } from "./dom.js";
import { proposerOf } from "./chain.js";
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

const describeAmount = (receipt) => formatAmount(totalOf(receipt)) + (receipt.details?.kind === "hold" ? " held" : "");

// Anybody can name any account as the payer of a hold that does not exist.
const provenSourceOf = (receipt) => (receipt.reason === "hold_closed" ? receipt.payer : sourceOf(receipt));

async function payment(feed, id) {
  // An Ethereum transaction's hash looks just like an id.
  const transfer = await feed.call("payment", { transaction: id }).catch(() => null);
  const { state, receipt, as_of } = transfer?.receipt ? transfer : await feed.call("payment", { id });
  const details = receipt && {
    Outcome: outcome(receipt),
    ...(receipt.reason && { Reason: whyDeclined(receipt) }),
    Amount: describeAmount(receipt),
    From: mono(link("account", provenSourceOf(receipt))),
    To: element("div", {}, ...legs(receipt).map(({ to }) => element("div", {}, mono(link("account", to))))),
    // A reference in a right-to-left script must not reorder the text around it.
    Reference: receipt.reference ? element("bdi", {}, receipt.reference) : "none",
    ...(receipt.refunds && { "Claims to refund": mono(link("payment", receipt.refunds)) }),
    Time: utc(receipt.time),
    Lane: laneChip(receipt.lane),
    In: link("block", receipt.block, `block ${receipt.block}, part ${receipt.part}`),
  };
  return [facts({ Id: mono(receipt?.id ?? id), State: states[state], ...details, Source: source(feed, as_of) })];
}

async function account(feed, address) {
  const read = (level) => feed.call("balance", { account: address, level });
  const [final, locked, provisional] = await Promise.all(["final", "locked", "provisional"].map(read));
  return [facts({
    Address: mono(address),
    "Final balance": element("b", {}, formatAmount(final.balance)),
    Locked: formatAmount(locked.balance),
    Provisional: formatAmount(provisional.balance),
    Source: source(feed, provisional.as_of),
  })];
}

async function block(feed, key) {
  const { number, slot, level, partials, as_of } = await feed.call("block", { number: Number(key), receipts: true });
  const receipts = partials.flatMap((partial) => partial.receipts ?? []);
  const neighbours = [number - 1, number + 1].filter((other) => other > 0).flatMap((other) => [link("block", other, `block ${other}`), " \u2003"]);
  const parts = partials.map(({ header, certificate }) =>
    [header.part, laneChip(proposerOf(header)), mono(short(header.hash)), certificate?.votes.length ?? "–", count(header.count)]);
  const payments = receipts.slice(0, receiptsShown).map((receipt) =>
    [mono(link("payment", receipt.id, short(receipt.id))), laneChip(receipt.lane), outcome(receipt), describeAmount(receipt)]);
  return [
    facts({
      State: states[level],
      Time: utc(slot * slotMillis),
      Beside: element("span", {}, ...neighbours),
      Source: source(feed, as_of),
    }),
    ...table(plural(partials.length, "partial block"), ["Part", "Proposer", "Hash", "Votes", "Payments"], parts),
    ...table(plural(receipts.length, "payment") + (receipts.length > receiptsShown ? `, the first ${receiptsShown} shown` : ""),
      ["Id", "Lane", "Outcome", "Amount"], payments),
  ];
}

const utc = (time) => new Date(time).toISOString().replace("T", " ").replace("Z", " UTC");
const mono = (child) => element("span", { className: "mono" }, child);
const outcome = (receipt) => element("b", { className: { paid: "good", declined: "bad" }[receipt.outcome] ?? "" }, receipt.outcome);
const source = (feed, asOf) => `${feed.node.name}, as of block ${asOf.block}${asOf.stale ? " (stale)" : ""}`;

const facts = (pairs) =>
  element("dl", {}, ...Object.entries(pairs).flatMap(([name, value]) => [element("dt", {}, name), element("dd", {}, value)]));

function table(title, headings, rows) {
  const row = (tag, cells) => element("tr", {}, ...cells.map((cell) => element(tag, {}, cell)));
  const whole = element("table", {}, row("th", headings), ...rows.map((cells) => row("td", cells)));
  return [element("h3", {}, title), rows.length ? element("div", { className: "scroll" }, whole) : ""];
}
