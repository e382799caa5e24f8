// Building elements, and showing the chain's values. Nothing here parses HTML,
// so a reference that a stranger put in a payment is only ever text.

import { formatAddress } from "./sdk.js";

export const byId = (id) => document.getElementById(id);

export function element(tag, properties = {}, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

// Rewriting equal text would make a screen reader repeat it.
export function setText(target, text) {
  if (target.textContent !== text) target.textContent = text;
}

// Unlike a disabled button, one that is marked so keeps the keyboard's focus.
export const setBusy = (button, busy) => button.setAttribute("aria-disabled", busy);
export const isBusy = (button) => button.getAttribute("aria-disabled") === "true";

// isInUse says whether a person is about to choose something in an element, which should then not change.
// On a touch screen the last thing touched counts as hovered for good, so there only the focus counts.
export const isInUse = (target) =>
  target.querySelector(":focus-visible") !== null || (matchMedia("(hover: hover)").matches && target.matches(":hover"));

export const count = (n) => Math.round(n).toLocaleString("en");
export const plural = (n, noun) => `${count(n)} ${noun}${n === 1 ? "" : "s"}`;
export const millis = (ms) => (ms === null ? "never" : `${count(ms)} ms`);
// A payment's id starts with its expiry and ends with a fixed suffix, so its two ends would not tell it from its neighbours.
export const short = (hex) => (hex.length > 42 ? `${hex.slice(0, 16)}…` : `${hex.slice(0, 6)}…${hex.slice(-6)}`);

export function formatAmount(millionths) {
  const digits = String(millionths).padStart(7, "0");
  return `${BigInt(digits.slice(0, -6)).toLocaleString("en")}.${digits.slice(-6).replace(/0{1,4}$/, "")}`;
}

// People copy what they see, so an address has its checksum. Give it only one from the chain: it would vouch for a typo too.
export const spell = (key) => (/^0x[0-9a-f]{40}$/.test(key) ? formatAddress(key) : String(key));

export const link = (kind, key, text = spell(key)) => element("a", { href: `#/${kind}/${key}` }, text);

const palette = ["#3f7fd9", "#ee8b3a", "#2fa889", "#a873d8", "#dfb92e", "#e0709c", "#45b8d4", "#86a93f"];

// Beyond the palette, the golden angle keeps neighbours apart.
export const laneColour = (lane) => palette[lane] ?? `hsl(${(lane * 137.5) % 360} 55% ${lane % 2 ? 48 : 64}%)`;

export function laneChip(lane) {
  const chip = element("span", { className: "lane" }, `v${lane}`);
  chip.style.setProperty("--lane", laneColour(lane));
  return chip;
}

const reasons = {
  insufficient_funds: "The payer has too little.",
  payer_reserve: "The payer's account is new, and must keep the reserve for now.",
  payee_reserve: "The payee has no account, and for now opening one takes at least the reserve.",
  payer_frozen: "The payer's account is frozen.",
  payee_frozen: "A payee's account is frozen, and cannot be paid.",
  over_cap: "The issue would exceed the issuer's cap, or the largest possible supply.",
  odd_amount: "An amount is not a multiple of the currency's smallest unit.",
  storage_reserve: "The account must keep more in its balance for its holds, keys and other records.",
  already_paid: "Another payment had already paid this request, or this row of a payout.",
  request_too_old: "The network had just been upgraded, and could not tell whether this request was paid before.",
  overtaken: "Another attempt at the same payment was declined first, which ruled this one out.",
  withdrawn: "The payer called the payment off.",
  request_cancelled: "The shop had cancelled the request.",
  refund_overtaken: "Another refund by the same shop came first.",
  payout_date: "The payout's id had no date, or one that was too far off.",
  not_admitted: "The home's keeper had not admitted the account.",
  payout_changed: "Another run, with other rows, has paid under the payout's id meanwhile.",
  hold_closed: "The payee has no such open hold.",
  capture_mismatch: "The capture repeats an earlier one, or does not fit its hold.",
  over_outstanding: "The redemption is more than the issuer has outstanding.",
  not_allowed: "The change cannot follow the present validators, operators or open cases, or the issuer's key is revoked, limited or stopped.",
};
export const whyDeclined = (receipt) => reasons[receipt.reason];
