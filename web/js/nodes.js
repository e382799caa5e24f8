// Each node's health, role and lag.
import { isCurrent } from "./devnet.js";
import { byId, count, element, laneChip, setText } from "./dom.js";

export function showNodes(devnet, chain) {
  const rows = devnet.state.nodes.map((node, i) => {
    const name = node.role === "validator" ? laneChip(i) : element("span", { className: "lane reader" }, node.name);
    return element("tr", {}, element("td", { title: node.url }, name), element("td"), element("td"), element("td"));
  });
  byId("nodes").replaceChildren(...rows);

  devnet.addEventListener("change", () => {
    const { nodes, fault } = devnet.state;
    const newest = Math.max(...nodes.map((node) => node.status?.as_of.seq ?? 0));
    nodes.forEach((node, i) => {
      const [, state, , lag] = rows[i].cells;
      const [text, tone] = devnet.reachable ? health(node, fault) : ["unknown", ""];
      Object.assign(state, { className: `state ${tone}`, title: node.status?.reason ?? "" });
      setText(state, text);
      setText(lag, node.status && devnet.reachable ? count(newest - node.status.as_of.seq) : "–");
    });
    const current = `${nodes.filter(isCurrent).length} of ${nodes.length} current; lag is in partial blocks`;
    setText(byId("health"), devnet.reachable ? current : "");
  });
  chain.addEventListener("change", () => {
    const proposer = chain.blocks.get(chain.head?.block)?.parts.at(-1)?.proposer;
    devnet.state.nodes.forEach((node, i) => setText(rows[i].cells[2], role(node, i, proposer)));
  });
}

function health(node, fault) {
  if (fault && !fault.undone && fault.nodes.includes(node.name)) {
    return [{ kill: "killed", pause: "paused", "cut-off": "cut off" }[fault.do], "bad"];
  }
  if (!node.running) return ["stopped", "bad"];
  if (!node.status) return ["no answer", "bad"];
  if (node.status.as_of.stale) return ["stale", "warn"];
  if (node.role === "validator" && !node.status.voting) return ["not voting", "warn"];
  return ["current", "good"];
}

function role(node, index, proposer) {
  if (node.role === "validator") return index === proposer ? "proposer" : "validator";
  return node.status?.upstream ? `reads from v${node.status.lane}` : "read node";
}
