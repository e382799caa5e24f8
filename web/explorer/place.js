// Keeps a person's place on the page. The browser cannot, since each view arrives after the navigation.
history.scrollRestoration = "manual";

// How far down each entry of the history was left.
const offsets = new Map();
let shown = {};

// leavePlace is called when the URL has changed. Its result scrolls the new view: to where that
// was left, or to the same place if only a filter has changed, and otherwise to the top.
export function leavePlace() {
  offsets.set(shown.entry, scrollY);
  if (!history.state) history.replaceState(Math.random(), "");
  const [entry, [path, query]] = [history.state, location.hash.split("?")];
  const isFiltered = path === shown.path && !new URLSearchParams(query).has("page");
  const offset = offsets.get(entry) ?? (isFiltered ? scrollY : 0);
  return () => {
    shown = { entry, path };
    scrollTo(0, offset);
  };
}
