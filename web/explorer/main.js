// Wires the explorer together. What it shows follows from the URL's fragment alone, so every view is a link.
import { byId, count, isInUse, plural, setText } from "../js/dom.js";
import { askStatus, hasToken, known, useToken } from "./api.js";
import { formatTime, giveUpZone, hasOwnZone, zone } from "./parts.js";
import { failure, viewOf } from "./views.js";

const refreshMillis = 1000;
const main = byId("view");
// The view on show. One that is live is asked for again, for as long as it says so.
let shown = { live: false };
let visits = 0;

async function load() {
  const view = viewOf(location.hash);
  const asked = zone;
  // The views need to know the currency, and what the token may see.
  return (known.heard ? view() : askStatus().then(view)).catch((error) => {
    if (asked === "UTC" || !error.message.startsWith("tz:")) return failure(error);
    giveUpZone();
    showZone();
    return load();
  });
}

const showZone = () => setText(byId("zone"), `Times are those of the blocks, in ${hasOwnZone ? "your time zone, " : ""}${zone}.`);

async function navigate() {
  const visit = ++visits;
  shown = { live: false };
  main.ariaBusy = "true";
  const view = await load();
  if (visit !== visits) return;
  if (view.redirect) return location.replace(view.redirect);
  main.ariaBusy = "false";
  show(view);
  scrollTo(0, 0);
  // The link that led here has gone, so give the keyboard and a screen reader a place to start.
  if (visit > 1) main.focus({ preventScroll: true });
}

function show(view) {
  shown = view;
  document.title = `${view.title} · Kestrel explorer`;
  main.replaceChildren(...view.content);
}

// A list that moves is left alone while a person is choosing from it, or selecting text.
const isHeld = () => shown.moves && ([...main.querySelectorAll("table")].some(isInUse) || isSelecting() || main.querySelector(":focus-visible") !== null);
const isSelecting = () => main.contains(getSelection().anchorNode) && !getSelection().isCollapsed;

async function refresh() {
  const before = shown;
  if (!before.live || isHeld()) return;
  const view = await load();
  // During an outage the banner speaks, and what was shown stays.
  if (shown !== before || isHeld() || (view.outage && !before.outage)) return;
  if (view.redirect) return location.replace(view.redirect);
  const unchanged = view.content.length === main.children.length && view.content.every((part, i) => part.isEqualNode(main.children[i]));
  if (unchanged) shown = view;
  else show(view);
}

async function showStatus() {
  let reason;
  const status = await askStatus().catch((error) => void (reason = error.reason));
  let [text, tone, alarm] = [shown.live && isHeld() ? "Paused" : "Live", "good", ""];
  if (reason === "unauthorized") {
    [text, tone] = ["No access", "warn"];
  } else if (!status) {
    [text, tone, alarm] = ["Disconnected", "bad", "The index does not answer. What you see may be out of date. Trying again…"];
  } else if (status.conflict) {
    [text, tone, alarm] = ["In doubt", "bad", "The chain has abandoned what this index holds. Even its final payments may have been undone."];
    shown.live = true; // A final payment's view would otherwise stay.
  } else if (status.as_of.stale) {
    const reached = status.as_of.final_time ? ` It has the payments up to ${formatTime(status.as_of.final_time)}.` : "";
    [text, tone, alarm] = ["Behind", "warn", `The index is behind the chain.${reached}`];
  }
  setText(byId("connection"), text);
  byId("connection").className = `state ${tone}`;
  setText(byId("banner"), alarm);
  byId("banner").className = tone;
  document.body.classList.toggle("disconnected", tone === "bad");
  byId("lists").hidden = known.limited || reason === "unauthorized";
  if (status) setText(byId("coverage"), describeCoverage(status));
}

function describeCoverage({ chain_id, limited, scope: { accounts, share }, as_of: { since } }) {
  if (limited) return `Your token shows the payments of ${plural(accounts?.length ?? 0, "account")}${since ? ` since ${formatTime(since)}` : ""}, on chain ${chain_id}.`;
  let whose = "all accounts";
  if (accounts) whose = `only ${plural(accounts.length, "account")}`;
  if (share) whose = `only share ${share.index} of ${count(share.of)} of the accounts`;
  return `This index holds the payments of ${whose}${since ? ` since ${formatTime(since)}` : ""}, on chain ${chain_id}.`;
}

byId("search").onsubmit = (event) => {
  event.preventDefault();
  location.hash = `/search/${encodeURIComponent(event.target.query.value.trim())}`;
};
showZone();
Object.assign(byId("forget"), { hidden: !hasToken(), onclick: () => useToken("") });
await showStatus();
addEventListener("hashchange", navigate);
navigate();
for (;;) {
  await new Promise((resolve) => setTimeout(resolve, refreshMillis));
  if (!document.hidden) await Promise.all([showStatus(), refresh()]);
}
