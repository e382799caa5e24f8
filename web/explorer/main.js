// Wires the explorer together. What it shows follows from the URL's fragment alone, so every view is a link.
import { byId, isInUse, setText } from "../js/dom.js";
import { askStatus, hasToken, known, useToken } from "./api.js";
import { giveUpZone, hasOwnZone, zone } from "./parts.js";
import { leavePlace } from "./place.js";
import { searchLink } from "./search.js";
import { StatusLine } from "./status.js";
import { failure, viewOf } from "./views.js";

// Every view is asked for again: a live one after refreshMillis, and any other after restMillis.
const [tickMillis, refreshMillis, restMillis] = [100, 1000, 3000];
const main = byId("view");
const status = new StatusLine();
// The view on show, or null while another is on its way.
let shown = null;
let visits = 0;
// The latest visit during which the person typed, or moved the focus.
let activeIn = 0;
let loadedAt = 0;

async function load() {
  const [view, asked, askedAt] = [viewOf(location.hash), zone, performance.now()];
  // The views need to know the currency, and what the token may see.
  const loaded = await (known.heard ? view() : askStatus().then(view)).catch((error) => {
    if (asked === "UTC" || !error.message.startsWith("tz:")) return failure(error);
    giveUpZone();
    showZone();
    return load();
  });
  loadedAt = performance.now();
  return { ...loaded, askedAt };
}

const showZone = () => setText(byId("zone"), `Times are those of the blocks, in ${hasOwnZone ? "your time zone, " : ""}${zone}.`);

async function navigate() {
  const visit = ++visits;
  const scrollBack = leavePlace();
  shown = null;
  main.ariaBusy = "true";
  const view = await load();
  if (visit !== visits) return;
  if (view.redirect) return location.replace(view.redirect);
  main.ariaBusy = "false";
  main.replaceChildren();
  show(view);
  scrollBack();
  // The link that led here has gone, so give the keyboard and a screen reader a place to start, unless they have found one.
  if (visit > 1 && (activeIn !== visit || document.activeElement === document.body)) main.focus({ preventScroll: true });
}

function show(view) {
  shown = view;
  document.title = `${view.title} · Kestrel explorer`;
  patch(main, view.content);
}

// patch replaces only the nodes that differ, so that the focus and a half-filled form survive a refresh.
function patch(parent, wanted) {
  const present = [...parent.childNodes];
  if (present.length !== wanted.length) return parent.replaceChildren(...wanted);
  wanted.forEach((node, i) => {
    if (node.cloneNode().isEqualNode(present[i].cloneNode())) patch(present[i], [...node.childNodes]);
    else present[i].replaceWith(node);
  });
}

// A list that moves is left alone while a person is choosing from it, or selecting text.
const isHeld = () => shown?.moves && ([...main.querySelectorAll("table")].some(isInUse) || isSelecting());
const isSelecting = () => main.contains(getSelection().anchorNode) && !getSelection().isCollapsed;

async function refresh() {
  const before = shown;
  if (!before || isHeld() || performance.now() - loadedAt < (before.live || status.doubts(before) ? refreshMillis : restMillis)) return;
  const view = await load();
  // During an outage the banner speaks, and what was shown stays.
  if (shown !== before || isHeld() || (view.outage && !before.outage)) return;
  if (view.redirect) return location.replace(view.redirect);
  show(view);
}

async function repeat(pauseMillis, work) {
  for (;;) {
    await new Promise((resolve) => setTimeout(resolve, pauseMillis));
    if (!document.hidden) await work();
  }
}

byId("search").onsubmit = (event) => {
  event.preventDefault();
  location.hash = searchLink(event.target.query.value, /account[/=](0x[0-9a-f]{40})/i.exec(location.hash)?.[1]);
};
for (const type of ["focusin", "input"]) addEventListener(type, () => (activeIn = visits));
showZone();
Object.assign(byId("forget"), { hidden: !hasToken(), onclick: () => useToken("") });
repeat(tickMillis, () => status.show(shown, isHeld()));
await status.poll();
addEventListener("hashchange", navigate);
navigate();
repeat(refreshMillis, () => status.poll());
repeat(tickMillis, refresh);
