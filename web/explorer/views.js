// The explorer's views. Each returns a title and its content. It is live if it is likely to change
// within a second, and it moves if its rows would then shift under the pointer.
import { count, element, formatAmount, link, plural, short, spell, whyDeclined } from "../js/dom.js";
import { effectOf, hasAmount, kindOf, outcomeOf, titleOf } from "../js/kinds.js";
import { account } from "./account.js";
import { ask, known } from "./api.js";
import { withLegs } from "./history.js";
import { describeKeyChange } from "./keys.js";
import { badge, blockTable, card, facts, faint, formatTime, headline, isAccount, money, mono, notice, pager, paymentTable, reference, refundState, sourceOf, table, time, warning } from "./parts.js";
import { search, withReference } from "./search.js";
import { signIn } from "./sign-in.js";

const pageSize = 25;

const routes = [
  [/^\/?$/, overview],
  [/^\/blocks$/, blocks],
  [/^\/payments$/, payments],
  [/^\/block\/(\d+)$/, block],
  [/^\/payment\/(0x[0-9a-f]{64})$/i, payment],
  [/^\/account\/(0x[0-9a-f]{40})$/i, account],
  [/^\/request\/(.*)$/, request],
  [/^\/search\/(.*)$/, search],
];

// viewOf returns a function that loads what a URL's fragment names.
export function viewOf(fragment) {
  // A request's URI has a query of its own, and a link may give it as it is.
  const [path, query] = fragment.slice(1).replace(/(?<=^\/(request|search)\/)kestrel:.*/, encodeURIComponent).split("?");
  const [pattern, view] = routes.find(([one]) => one.test(path)) ?? [];
  if (!view) return async () => notice("No such page", "Check the link, or search for what you want.");
  return async () => view(Object.fromEntries(new URLSearchParams(query)), pattern.exec(path)[1]);
}

async function overview() {
  if (known.limited) return ownAccounts();
  const [status, latest, recent] = await Promise.all([ask("status"), ask("blocks", { limit: 20 }), ask("payments", { limit: 8, outcome: "any" })]);
  const final = latest.blocks.filter(({ level }) => level === "final");
  const seconds = (final[0]?.time - final.at(-1)?.time) / 1000;
  // An index of some accounts has only the blocks with their payments.
  const figures = known.someAccounts ? {
    "Final up to": status.as_of.final_time ? time(status.as_of.final_time) : "–",
    "Payments in this index": count(status.payments),
  } : {
    "Latest final block": final[0] ? link("block", final[0].number, count(final[0].number)) : "–",
    "Payments a second": seconds ? count(final.slice(0, -1).reduce((sum, one) => sum + one.payments, 0) / seconds) : "–",
    [known.since ? "Payments in this index" : "Payments in all"]: count(status.payments),
  };
  return {
    title: "Overview", live: true, moves: true,
    content: [
      element("h1", { className: "unseen" }, "Overview"),
      facts(figures, "figures"),
      card("Latest payments", element("a", { href: "#/payments" }, "All payments"), paymentTable(recent.payments, noPayments())),
      card(known.someAccounts ? "Latest blocks in this index" : "Latest blocks", element("a", { href: "#/blocks" }, "All blocks"), blockTable(latest.blocks.slice(0, 8))),
    ],
  };
}

// ownAccounts is the first view for a token that is limited to some accounts.
async function ownAccounts() {
  const { accounts = [] } = (await ask("status")).scope;
  const { groups } = await ask("groups");
  const members = groups.length > 0 && `Your token is for the members of ${groups.map(({ name }) => name).join(", ")}. Search for a member's address.`;
  if (accounts.length === 1 && !members) return { redirect: `#/account/${accounts[0]}` };
  const list = table("accounts", [["Account", "address", (address) => mono(link("account", address))]], accounts, members || "Your token is for no account that this index holds.");
  return { title: "Your accounts", content: [headline("Your accounts"), element("section", { className: "card" }, list)] };
}

async function blocks({ page }) {
  const answer = await ask("blocks", { page, limit: pageSize });
  return list(known.someAccounts ? "Blocks in this index" : "Blocks", page, answer.blocks, blockTable(answer.blocks), pager("blocks", { page }, answer.next));
}

async function payments({ page }) {
  const answer = await ask("payments", { page, limit: pageSize, outcome: "any" });
  return list("Payments", page, answer.payments, paymentTable(answer.payments, noPayments()), pager("payments", { page }, answer.next));
}

const noPayments = () => (known.since || known.someAccounts ? "None in this index, which holds only part of the chain." : "No payments yet.");
const unsettled = (rows) => rows.some(({ level }) => level !== "final");

function list(title, page, rows, ...body) {
  return {
    title, live: !page || unsettled(rows), moves: !page,
    content: [headline(title, faint("The newest first")), element("section", { className: "card" }, ...body)],
  };
}

async function block({ page }, key) {
  // The block comes first: only a list that is read after it became final is sure to be whole.
  const { block: found } = await ask(`blocks/${key}`);
  const held = await ask(`blocks/${key}/payments`, { page, limit: pageSize });
  const { number } = found;
  const neighbours = [...(number > 1 ? [link("block", number - 1, "← Previous")] : []), link("block", number + 1, "Next →")];
  return {
    title: `Block ${count(number)}`, live: unsettled([found, ...held.payments]),
    content: [
      headline(`Block ${count(number)}`, badge(found.level), element("nav", { className: "pager", ariaLabel: "Blocks" }, ...neighbours)),
      element("section", { className: "card" }, facts({
        Time: time(found.time), Proposer: `Validator ${found.proposer}`, "Streamed in": plural(found.parts, "partial block"), Hash: mono(found.hash),
      })),
      card(plural(found.payments, "payment"), "", paymentTable(held.payments, "The index holds no payments of this block."),
        pager(`block/${number}`, { page }, held.next, ["First", "More"])),
    ],
  };
}

const levels = {
  provisional: "The proposer has signed it, but a failure could still revoke it.",
  locked: "A majority of validators has it on disk. It can never be revoked.",
  final: "Its whole block is locked. It can never be revoked.",
};

// The index calls sealed payments final, and says how far it has verified seals. A chain of an older protocol has none.
const awaitsSeal = ({ seq, chain_id }, asOf) => asOf?.sealed > 0 && !chain_id && seq > asOf.sealed;

function describeSeal(found, asOf) {
  if (!asOf?.sealed || found.chain_id) return false;
  if (awaitsSeal(found, asOf)) return faint("None yet. It takes two thirds of the validators.");
  return element("span", {}, badge("sealed"), " ", faint("Two thirds of the validators vouch for it, so it stands even if some of them lie."));
}

// The payment that the page last showed, if that was provisional.
let revocable;

// hasExpired says whether an index that does not find a payment would have had it, if it could ever be made. Only a purchase's id begins with an expiry.
function hasExpired(id, asOf) {
  return id.endsWith("706179") && !known.someAccounts && !asOf?.since && asOf?.final_time >= 1000 * Number(id.slice(0, 10));
}

async function payment({ page }, key) {
  const id = key.toLowerCase();
  const answer = await ask(`payments/${id}/refunds`, { page, limit: pageSize })
    .catch((error) => (error.reason === "not_found" && (id === revocable || hasExpired(id, error.asOf)) ? error : Promise.reject(error)));
  if (hasExpired(id, answer.asOf)) return notice("Expired unpaid", "A payment with this id was never made, and never can be. Another attempt at the same order has its own id.");
  if (answer instanceof Error) return { ...notice("Not paid for now", "This payment was provisional, and may have been revoked. This page will show it if it returns."), live: true };
  const { payment: found, refunded, payments: refunds, next } = answer;
  revocable = found.level === "provisional" && id;
  const party = (address) => isAccount(address) && mono(link("account", address));
  const [kind, title, { legs }] = [kindOf(found), titleOf(found), await withLegs(found)];
  const paid = found.outcome === "paid";
  const original = found.refunds && describeOriginal(found);
  const content = [
    headline(title, badge(found.hold?.state ?? (refunded === "0" ? outcomeOf(found) : refundState(found)))),
    element("section", { className: "card" },
      hasAmount(found) ? element("p", { className: "sum" }, ...describeSum(found)) : "",
      facts({
        Outcome: paid ? effectOf(found) : `${kind === "cancellation" ? "The cancellation was declined" : "No money moved"}. ${whyDeclined(found)}`,
        Level: element("span", {}, badge(found.level), " ", faint(levels[found.level])),
        Seal: describeSeal(found, answer.as_of),
        Time: time(found.time),
        [kind === "keys" ? "By" : "From"]: party(sourceOf(found)),
        [{ keys: "Account", release: "Released by" }[kind] ?? "To"]: legs?.length > 1 ? describeParts(legs, paid ? "gets" : "was to get") : party(found.payee),
        "Of the hold": found.of_hold && mono(link("payment", found.of_hold.hold)),
        ...(found.hold && describeHold(found.hold, found.payee)),
        ...(found.key_change && describeKeyChange(found)),
        "Signed by key": found.signer && mono(spell(found.signer)),
        Reference: found.reference && reference(found.reference),
        Refunds: original,
        Block: element("span", {}, found.chain_id ? `${count(found.block)} of an ended chain` : link("block", found.block, count(found.block)), faint(`, part ${found.part}, through validator ${found.lane}`)),
        Id: mono(found.id),
        "Ethereum hash": found.transfer && mono(found.transfer.hash),
      })),
  ];
  if (kind === "cancellation" && found.reason === "already_paid") content.push(...(await withReference(found.payee, found.reference)));
  if (found.hold) content.push(...stepCards((await ask(`holds/${id}`)).steps));
  if (refunded !== "0" || found.refunds_incomplete) {
    const sum = `${found.refunds_incomplete ? "At least " : ""}${formatAmount(refunded)} of ${formatAmount(found.total ?? found.amount)} given back`;
    content.push(card("Refunds", refunded === "0" ? "" : faint(sum),
      found.refunds_incomplete ? warning("This index knows the refunds of only some of the payees. The others may have given back their parts too.") : "",
      paymentTable(refunds, page ? "No more refunds." : "None in this index."), pager(`payment/${id}`, { page }, next, ["First", "More"])));
  }
  return { title: `${title} ${short(found.id)}`, live: found.hold?.state === "open" || unsettled([found, ...refunds]) || awaitsSeal(found, answer.as_of), content };
}

// A hold's figure stands under its state, so it is what is still held, or else what was captured.
function describeSum({ outcome, total, amount, hold }) {
  if (!hold) return [money(element(outcome === "paid" ? "span" : "s", {}, formatAmount(total ?? amount)))];
  const [part, word] = hold.state === "open" ? [hold.held, "held"] : [hold.captured, "captured"];
  return [money(formatAmount(part)), faint(part === hold.amount ? ` ${word}` : ` ${word}, of ${formatAmount(hold.amount)}`)];
}

function stepCards(steps) {
  const [captures, releases] = ["capture", "release"].map((kind) => steps.filter((step) => kindOf(step) === kind));
  return [
    card("Captures", "", paymentTable(captures, "Nothing has been captured, so nobody has been paid.")),
    ...(releases.length > 0 ? [card("Release", "", paymentTable(releases))] : []),
  ];
}

function describeParts(legs, verb) {
  return element("div", {}, ...legs.map(({ to, amount }) => element("p", {}, mono(link("account", to)), ` ${verb} `, money(formatAmount(amount)))));
}

function describeHold({ state, until, amount, held, captured, released, parts }, payee) {
  const unlessZero = (sum) => sum !== "0" && money(formatAmount(sum));
  const shares = parts && [{ payee, amount: parts.reduce((left, part) => left - BigInt(part.amount), BigInt(amount)) }, ...parts];
  return {
    [state === "open" ? "Until" : "Was to last until"]: time(1000 * until),
    "Still held": unlessZero(held), Captured: unlessZero(captured), Released: unlessZero(released),
    "If all is captured": state === "open" && shares && describeParts(shares.map((share) => ({ to: share.payee, amount: share.amount })), "gets"),
  };
}

// Anybody can call a payment a refund of any other, so the page says when that claim does not hold.
function describeOriginal({ refunds, is_refund }) {
  const doubt = "This is only its payer's claim, and does not count: the index holds no such payment from this one's payee to its payer.";
  return element("span", {}, mono(link("payment", refunds)), is_refund ? "" : element("p", { className: "warn" }, doubt));
}

async function request(_, encoded) {
  const uri = decodeURIComponent(encoded);
  const { state, payment: found, extra, more_extra, cancelled, reusable, malformed } = await ask("request", { uri, level: "locked" })
    .catch((error) => (error.reason === "invalid_request" ? { reusable: /a reusable request/.test(error.message), malformed: error.message } : Promise.reject(error)));
  if (reusable) return printedCode(uri);
  if (malformed) return notice("Not a request", `The index cannot read it: ${malformed.replace(/^uri: (malformed: )?/, "")}.`);
  if (extra) return paidTooOften([found, ...extra], more_extra);
  if (found) return payment({}, found.id); // The page stays with the request, since another account may yet pay it.
  if (cancelled) return notice("Cancelled", "The shop cancelled this request. Nobody paid it, and nobody can any more.");
  if (state === "expired") return notice("Expired unpaid", "Nobody paid this request, and nobody can any more.");
  return { ...notice("Not paid yet", "This request can still be paid. This page will show the payment once it is locked."), live: true };
}

// The index has read the URI, so it is well formed.
async function printedCode(uri) {
  const { pathname: payee, searchParams } = new URL(uri);
  const about = notice("Printed code", "It never expires, and each use is a new payment. These payments have its reference, which any payer can write.");
  return { ...about, content: [...about.content, ...(await withReference(payee, searchParams.get("reference")))] };
}

function paidTooOften(all, more) {
  const title = `Paid ${more ? "more than " : ""}${all.length} times`;
  const advice = element("p", { className: "warn" }, "Several accounts paid this request, and each payment reached the shop. Serve the order once, and refund the others.");
  return { title, content: [headline(title), element("section", { className: "card" }, advice, paymentTable(all))] };
}

function notFound() {
  const limits = [known.someAccounts && " of some accounts", known.since && ` since ${formatTime(known.since)}`].filter(Boolean).join("");
  if (limits) return notice("Not in this index", `It shows only the payments${limits}, and their blocks, so this may well be on the chain. This page will show it if it arrives here.`);
  return notice("Not found", "The index has nothing by this name so far. This page will show it if it arrives.");
}

// failure is the view of an error.
export function failure({ reason, message }) {
  switch (reason) {
    case "not_found":
      return { ...notFound(), live: true };
    case "unauthorized":
      return signIn(message);
    case "forbidden":
      return notice("Not yours to see", `The index refuses: ${message}.`);
    case "not_held":
      return notice("Not in this index", `It cannot know: ${message}.`);
    case "wrong_chain":
      return notice("Another chain", `This index cannot know: ${message}.`);
    case "conflict":
      return { ...notice("In doubt", "This index holds a branch of the chain that was abandoned. Ask another index, or a current node."), live: true };
    case "chain_ended":
      return { ...notice("In doubt", "The chain has ended. This index cannot say what still counts until it has adopted the successor."), live: true };
    case "lost":
      return notice("Lost", "This payment was made in a chain that has ended, and the successor has not kept it. The payer has the money.");
    case "unreachable": case "unavailable": case "behind":
      return { ...notice("No answer", "The index cannot answer just now. This page keeps trying."), live: true, outage: true };
    default:
      return notice("That did not work", `${message}.`);
  }
}
