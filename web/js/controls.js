// The buttons for traffic and faults, and the story of what a fault did to its block.
import { drawParts } from "./blocks.js";
import { byId, count, element, isBusy, link, plural, setBusy } from "./dom.js";

const visitMillis = 20_000;
const verbs = { kill: "killed", pause: "paused", "cut-off": "cut off" };
const list = (items) => new Intl.ListFormat("en-GB").format(items.map(String));

export function showControls(devnet, feed, chain) {
  const [rates, faults] = [[...byId("rates").children], [...byId("faults").children]];
  let fault = null;
  let aiming = false;
  let told;

  const tell = (...children) => {
    const text = children.map((child) => child.outerHTML).join();
    if (text !== told) byId("incident").replaceChildren(...children);
    told = text;
  };
  const complain = (error) => tell(element("p", { className: "bad" }, `That did not work: ${error.message}.`));
  const refresh = () => {
    if (devnet.state.fault && devnet.state.fault.from !== fault?.from && !aiming) fault = devnet.state.fault;
    byId("overloaded").hidden = !devnet.state.overloaded;
    for (const button of rates) button.ariaPressed = Number(button.value) === devnet.state.rate;
    for (const button of faults) setBusy(button, aiming || devnet.state.fault !== null || !devnet.reachable);
    const block = chain.blocks.get(fault?.after.block);
    if (block) tell(...story(fault, block, chain, devnet.state.can_revoke));
  };

  for (const button of rates) button.onclick = () => devnet.control("traffic", { rate: Number(button.value) }).catch(complain);
  for (const button of faults) {
    button.onclick = async () => {
      if (isBusy(button)) return;
      [fault, aiming] = [null, true];
      tell(element("p", {}, "Waiting for a proposer to start its block…"));
      refresh();
      await devnet.control("fault", { do: button.value, witness: feed.node.name }).then((struck) => (fault = struck), complain);
      aiming = false;
    };
  }
  devnet.addEventListener("change", refresh);

  // Until somebody chooses a rate, some traffic runs for as long as a page keeps saying that it is open.
  const visit = () => devnet.control("visit", {}).catch(() => {});
  setInterval(visit, visitMillis);
  visit();
}

function story(fault, block, chain, canRevoke) {
  const [proposer, ...others] = fault.nodes;
  const company = others.length ? ` with ${list(others.length > 4 ? [others[0], `${others.length - 1} read nodes`] : others)}` : "";
  const [tone, headline, detail] = outcome(fault, block, chain, canRevoke);
  const scale = Math.max(...[...block.parts, ...block.revoked].map((part) => part.settled), 1);
  return [
    element("span", { className: "parts" }, ...drawParts(block, chain.locked, scale)),
    element("p", {},
      element("b", { className: tone }, headline),
      `${proposer} was ${verbs[fault.do]}${company} after part ${fault.after.part} of `,
      link("block", block.number, `block ${block.number}`), `. ${detail}`),
  ];
}

function outcome(fault, block, chain, canRevoke) {
  // A cut-off minority may have gone on into the next block.
  const revoked = [block, chain.blocks.get(block.number + 1)].flatMap((one) => one?.revoked ?? []);
  if (revoked.length) {
    const sum = (field) => revoked.reduce((total, part) => total + part[field], 0);
    const payments = sum("settled") ? `${plural(sum("settled"), "payment")} went with ${revoked.length > 1 ? "them" : "it"}, and ${count(sum("returned"))} came again.` : "";
    return ["bad", `Revoked: ${plural(revoked.length, "partial block")}`, `The majority went on without what this page had been shown. ${payments}`];
  }
  if (block.number > chain.final.block) return ["warn", "Undecided", "Waiting for a majority to finish the block."];
  const finisher = `v${block.parts.at(-1).proposer}`;
  const ending = finisher === fault.nodes[0] ? "" : `${finisher} finished the block. `;
  const seen = "All that this page was shown became final. Other nodes may have been shown more, and had that revoked.";
  const hint = fault.do === "cut-off" && !canRevoke ? " A revocation takes at least five validators." : "";
  return ["good", "Kept", ending + seen + hint];
}
