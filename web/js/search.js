// Search. What is shown follows from the URL's fragment alone, so every result is a link.
import { byId, element, setText } from "./dom.js";
import { views } from "./views.js";

const shapes = { payment: /^0x[0-9a-f]{64}$/i, account: /^0x[0-9a-f]{40}$/i, block: /^[1-9]\d{0,14}$/ };

const refusals = {
  block: { not_found: "The chain has not reached this block." },
  account: { invalid_params: "The capitals of this address do not match its checksum, so a digit may be wrong." },
  payment: { invalid_params: "No payment has this id, and this node knows no Ethereum transaction with this hash." },
};
const explain = (kind, { reason }) =>
  refusals[kind][reason] ?? (reason === "pruned" ? "This node no longer has it. Try the explorer." : "No answer from the node just now. Try again.");

export function showSearch(feed, explorer) {
  const [form, dialog] = [byId("search"), byId("found")];
  form.query.oninput = () => form.query.setCustomValidity("");
  form.onsubmit = (event) => {
    event.preventDefault();
    const key = form.query.value.replace(/[\s,#]/g, "").replace(/^(0x)?(?=[0-9a-f]{40})/i, "0x");
    const kind = Object.keys(shapes).find((one) => shapes[one].test(key));
    if (kind) return void (location.hash = `/${kind}/${key}`);
    form.query.setCustomValidity("Give a block's number, an account (0x and 40 digits) or a payment's id (0x and 64).");
    form.reportValidity();
  };
  dialog.onclose = () => !dialog.open && location.hash && history.pushState(null, "", location.pathname);
  byId("copy").onclick = () => navigator.clipboard.writeText(location.href).then(() => setText(byId("copy"), "Copied"));
  addEventListener("hashchange", () => route(feed, dialog, explorer));
  route(feed, dialog, explorer);
}

async function route(feed, dialog, explorer) {
  const { hash } = location;
  const [, kind, key] = hash.split("/");
  if (!Object.hasOwn(shapes, kind) || !shapes[kind].test(key)) return dialog.close();
  setText(byId("found-title"), { payment: "Payment", account: "Account", block: `Block ${key}` }[kind]);
  setText(byId("copy"), "Copy link");
  if (explorer) Object.assign(byId("found-more"), { href: `${explorer}/${hash}`, hidden: false });
  byId("found-body").replaceChildren("Looking…");
  if (!dialog.open) dialog.showModal();
  const { title, content } = await views[kind](feed, key).catch((error) => ({ content: [element("p", { className: "bad" }, explain(kind, error))] }));
  if (location.hash !== hash) return;
  if (title) setText(byId("found-title"), title);
  byId("found-body").replaceChildren(...content);
  // The link that led here may have gone with the last result.
  if (!dialog.contains(document.activeElement)) dialog.querySelector("[autofocus]").focus();
}
