// The search. Any text may be a shop's reference, even a number, and references are only looked up within an account.
import { count, element, link } from "../js/dom.js";
import { ask, known } from "./api.js";
import { askHistory, excuse, notHeld } from "./history.js";
import { cannotKnow, card, fragment, headline, lacksEarlier, notice, paymentTable, reference, shortLink, warning } from "./parts.js";

const mostAccounts = 8;
const mistyped = "It looks like an account, but its capitals do not match its checksum, so a digit may be wrong. ";

// The account is the one that the person was looking at, if any.
export const searchLink = (text, account) => fragment(`search/${encodeURIComponent(text)}`, { account });

export async function search({ account }, encoded) {
  // Spaces count only in a reference.
  const text = decodeURIComponent(encoded);
  const name = text.trim().replace(/^0X/, "0x");
  if (/^kestrel:0x/i.test(name)) return { redirect: `#/request/${encodeURIComponent(name)}` };
  if (/^0x[0-9a-f]{64}$/i.test(name)) return { redirect: `#/payment/${name.toLowerCase()}` };
  const named = /^0x[0-9a-f]{40}$/i.test(name) && (await ask("search", { q: name }).catch(excuse("invalid_request")));
  if (named.account) return { redirect: `#/account/${named.account}` };

  const accounts = account ? [account.toLowerCase()] : known.accounts;
  const found = await Promise.all([...accounts.slice(0, mostAccounts).map((one) => withReference(one, text)), withNumber(name), withoutPrefix(name)]);
  const others = accounts.length > mostAccounts ? [warning(`Only ${mostAccounts} of ${count(accounts.length)} accounts were searched.`)] : [];
  return { title: "Search", content: [headline("Search", reference(text)), ...found.flat(), ...others, ...askForAccount(text).content] };
}

const lookUp = (q) => ask("search", { q }).catch(notHeld)
  .catch((error) => (["invalid_request", "not_found", "forbidden"].includes(error.reason) ? { missing: error.reason } : Promise.reject(error)));

async function withNumber(name) {
  if (!/^#?\d[\d,]*$/.test(name)) return [];
  const q = name.replace(/\D/g, "");
  const { block, unknown, missing } = await lookUp(q);
  if (missing === "not_found") return [card("Block", "", element("p", {}, "The index has no block with this number so far."))];
  if (unknown) return [card("Block", "", cannotKnow(unknown))];
  return block ? [card("Block", "", element("p", {}, link("block", block.number, `Block ${count(block.number)}`), " has this number."))] : [];
}

// Digits that lack their 0x may be a reference too, so they only get a link.
async function withoutPrefix(name) {
  if (!/^([0-9a-f]{40}|[0-9a-f]{64})$/i.test(name)) return [];
  const { account, payment, unknown, missing } = await lookUp(`0x${name}`);
  if (missing === "not_found") return [card("With 0x", "", element("p", {}, "The index has no payment with this id so far."))];
  if (missing === "invalid_request") return [card("With 0x", "", element("p", {}, `Nothing has this address. ${mistyped}`))];
  if (unknown) return [card("With 0x", "", cannotKnow(unknown))];
  if (payment) return [card("Payment", "", element("p", {}, shortLink("payment", payment.id), " has this id."))];
  return account ? [card("Account", "", element("p", {}, shortLink("account", account), " has this address."))] : [];
}

export async function withReference(account, text) {
  const title = element("span", {}, "Payments of ", shortLink("account", account, account));
  const { payments, next, as_of, unknown, refusal } = await askHistory(account, { reference: text, limit: 5 })
    .catch(excuse("invalid_request"))
    .catch((error) => (error.reason === "forbidden" ? { refusal: error.message } : notHeld(error)));
  if (unknown || refusal) return [card(title, "", unknown ? cannotKnow(unknown) : warning(`The index refuses: ${refusal}.`))];
  if (!payments) return [];
  const all = next ? element("a", { href: fragment(`account/${account}`, { reference: text }) }, "All of them") : "";
  const none = as_of.stale ? "None so far, but the index is behind the chain." : "None has this reference.";
  return [card(title, all, paymentTable(payments, none, account), next ? "" : lacksEarlier(as_of))];
}

function askForAccount(text) {
  const account = element("input", { required: true, autocomplete: "off", ariaLabel: "Payer or payee", placeholder: "0x…", pattern: "\\s*0x[0-9a-fA-F]{40}\\s*" });
  const form = element("form", {}, account, element("button", {}, "Look"));
  form.onsubmit = (event) => {
    event.preventDefault();
    location.hash = fragment(`account/${account.value.trim()}`, { reference: text });
  };
  const slip = /^0x[0-9a-f]{40}$/i.test(text.trim()) ? `Nothing has this address. ${mistyped}`
    : /^\s*0x/i.test(text) ? "It is no account (0x and 40 digits) and no payment's id or Ethereum hash (0x and 64 digits). " : "";
  return notice("Is it a reference?", `${slip}To find a payment by its reference, give the account of its payer or payee. To see whether an order is paid, search for its request (kestrel:0x…).`, form);
}
