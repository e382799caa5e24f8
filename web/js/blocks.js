// The blocks as columns, in order, the newest on the right. They hold still under the pointer or the focus, so that one can be chosen.
import { byId, count, element, isInUse, laneChip, laneColour, plural, setText } from "./dom.js";

const partsPerBlock = 5;
const columnWidth = 72;
// The page forgets older blocks, so a row that is held moves on when it is this far behind.
const longestHold = 100;

export function showBlocks(chain) {
  const list = byId("blocks");
  let asked = false;
  let newest = 0;
  const redraw = () => {
    if (asked) return;
    asked = true;
    requestAnimationFrame(() => {
      asked = false;
      if (!chain.head) return;
      const held = newest > 0 && isInUse(list);
      newest = held ? Math.max(newest, chain.head.block - longestHold) : chain.head.block;
      byId("held").hidden = !held;
      draw(list, chain, newest);
    });
  };
  chain.addEventListener("change", redraw);
  new ResizeObserver(() => {
    const columns = Math.max(Math.floor(list.clientWidth / columnWidth), 5);
    if (columns !== list.children.length) list.replaceChildren(...Array.from({ length: columns }, newColumn));
    redraw();
  }).observe(list);
}

function newColumn() {
  const parts = element("span", { className: "parts" }, ...drawParts({ parts: [], revoked: [] }));
  return element("li", {}, element("a", { className: "block blank" }, parts, element("span", { className: "number" }), laneChip(0)));
}

function draw(list, chain, newest) {
  const columns = list.children.length;
  const numbers = Array.from({ length: columns }, (_, i) => newest - columns + 1 + i);
  const sizes = numbers.flatMap((number) => chain.blocks.get(number)?.parts.map((part) => part.settled) ?? []);
  // Full width is a little above the usual size, so one burst does not shrink all the rest.
  const scale = Math.max(1.15 * (sizes.sort((a, b) => a - b)[Math.floor(sizes.length * 0.8)] ?? 0), 4);
  for (const [i, number] of numbers.entries()) {
    drawColumn(list.children[i].firstChild, chain.blocks.get(number), chain, scale);
  }
  setText(byId("final-block"), count(chain.final.block));
  const proposer = chain.blocks.get(chain.head.block)?.parts.at(-1)?.proposer;
  if (proposer !== undefined) byId("proposer").replaceChildren(laneChip(proposer));
}

function drawColumn(column, block, chain, scale) {
  const [parts, number, chip] = column.children;
  const last = block?.parts.at(-1) ?? block?.revoked.at(-1);
  column.classList.toggle("blank", !last);
  // A part is replaced many times a second, and would swallow a click that began on it.
  parts.inert = true;
  parts.replaceChildren(...drawParts(block ?? { parts: [], revoked: [] }, chain.locked, scale));
  setText(number, block ? String(block.number) : "");
  number.classList.toggle("final", block?.number <= chain.final.block);
  number.classList.toggle("newest", block?.number === chain.head.block && block.number > chain.final.block);
  if (!last) return column.removeAttribute("href");
  setText(chip, `v${last.proposer}`);
  chip.style.setProperty("--lane", laneColour(last.proposer));
  const payments = block.parts.reduce((sum, part) => sum + part.settled, 0);
  column.href = `#/block/${block.number}`;
  column.title = column.ariaLabel = `Block ${block.number}, proposed by v${last.proposer}: ${plural(payments, "payment")}`;
}

// drawParts returns a block's five places, the last first. A place that had a part revoked keeps showing that one.
export function drawParts(block, locked, scale) {
  return Array.from({ length: partsPerBlock }, (_, i) => {
    const here = (part) => part.part === partsPerBlock - i;
    const revoked = block.revoked.findLast(here);
    const part = revoked ?? block.parts.find(here);
    if (!part) return element("span", { className: "part absent" });
    const fill = element("i");
    fill.style.width = `${Math.min((100 * part.settled) / scale, 100)}%`;
    fill.style.background = stripes(part);
    const level = revoked ? "revoked" : part.seq <= locked ? "locked" : "provisional";
    return element("span", { className: `part ${level}` }, fill);
  });
}

function stripes({ lanes, settled }) {
  let end = 0;
  const stops = lanes.flatMap((payments, lane) => `${laneColour(lane)} 0 ${(end += (100 * payments) / settled)}%`);
  return stops.length ? `linear-gradient(90deg, ${stops})` : "none";
}
