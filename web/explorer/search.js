// The search. Any text may be a shop's reference, even a number, and references are only looked up within an account.
import { count, element, link } from "../js/dom.js";
import { ask, known } from "./api.js";
import { card, fragment, headline, notice, paymentTable, reference, shortLink } from "./parts.js";

const mostAccounts = 8;

// The account is the one that the person was looking at, if any.
export const searchLink = (text, account) => fragment(`search/${encodeURIComponent(text)}`, { account });

export async function search({ account }, encoded) {
  const text = decodeURIComponent(encoded);
  if (text.startsWith("kestrel:")) return { redirect: `#/request/${encoded}` };
  if (/^0x[0-9a-f]{64}$/i.test(text)) return { redirect: `#/payment/${text}` };
  const number = /^#?\d[\d,]*$/.test(text) && text.replace(/\D/g, "");
  if (number && text.startsWith("#")) return { redirect: `#/block/${number}` };
  const named = await ask("search", { q: number || text }).catch(excuse("invalid_request", ...(number ? ["not_found", "forbidden"] : [])));
  if (named.account) return { redirect: `#/account/${named.account}` };

  const accounts = account ? [account.toLowerCase()] : known.accounts.slice(0, mostAccounts);
  const lists = await Promise.all(accounts.map((one) => withReference(one, text)));
  const block = named.block ? [card("Block", "", element("p", {}, link("block", named.block.number, `Block ${count(named.block.number)}`), " has this number."))] : [];
  return { title: "Search", content: [headline("Search", reference(text)), ...lists.flat(), ...block, ...askForAccount(text).content] };
}

const excuse = (...reasons) => (error) => (reasons.includes(error.reason) ? {} : Promise.reject(error));

async function withReference(account, text) {
  const query = { reference: text, outcome: "any", limit: 5 };
  const { payments, next } = await ask(`accounts/${encodeURIComponent(account)}/payments`, query).catch(excuse("invalid_request", "not_held", "forbidden"));
  if (!payments) return [];
  const all = next ? element("a", { href: fragment(`account/${account}`, { reference: text }) }, "All of them") : "";
  return [card(element("span", {}, "Payments of ", shortLink("account", account)), all, paymentTable(payments, "None has this reference.", account))];
}

function askForAccount(text) {
  const account = element("input", { required: true, autocomplete: "off", ariaLabel: "Payer or payee", placeholder: "0x…", pattern: "\\s*0x[0-9a-fA-F]{40}\\s*" });
  const form = element("form", {}, account, element("button", {}, "Look"));
  form.onsubmit = (event) => {
    event.preventDefault();
    location.hash = fragment(`account/${account.value.trim()}`, { reference: text });
  };
  const slip = /^0x[0-9a-f]{40}$/i.test(text) ? "It looks like an account, but its capitals do not match its checksum, so a digit may be wrong. "
    : /^0x/i.test(text) ? "It is no account (0x and 40 digits) and no payment's id or Ethereum hash (0x and 64 digits). " : "";
  return notice("Is it a reference?", `${slip}To find a payment by its reference, give the account of its payer or payee. To see whether an order is paid, search for its request (kestrel:0x…).`, form);
}
