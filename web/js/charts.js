// Throughput and waits over the last minute, with the faults marked.
import { isCurrent } from "./devnet.js";
import { byId, count, millis, setText } from "./dom.js";
import { slotMillis } from "./sdk.js";

const span = 60;
const height = 190;

const colour = (name) => () => getComputedStyle(document.body).getPropertyValue(`--${name}`).trim();

export function showCharts(devnet, chain) {
  const faults = new Set();
  const throughput = newChart(byId("throughput-chart"), faults, [
    { label: "final", stroke: colour("good"), fill: () => `${colour("good")()}22` },
  ]);
  const waits = newChart(byId("waits-chart"), faults, [
    { label: "paid p50", stroke: colour("faint") },
    { label: "paid p99", stroke: colour("accent") },
    { label: "final p99", stroke: colour("blue") },
  ]);
  // Blocks are dated by the chain's time, which is so many seconds behind this computer's.
  let lag = 0;
  devnet.addEventListener("change", () => {
    if (!devnet.reachable) return;
    if (devnet.state.fault) faults.add(devnet.state.fault.from);
    const now = Math.floor(Date.now() / 1000);
    const seconds = Array.from({ length: span }, (_, i) => now - span + i);
    const slot = devnet.state.nodes.find(isCurrent)?.status.slot;
    const measured = now - Math.floor((slot * slotMillis) / 1000);
    if (slot && Math.abs(measured - lag) > 2) lag = measured;
    const finals = new Map([...chain.throughput()].map(([second, payments]) => [second + lag, payments]));
    const known = [...finals.keys()];
    // A second without a block, between two with one, finalized nothing.
    throughput.setData([seconds, seconds.map((at) => finals.get(at) ?? (at > known[0] && at < known.at(-1) ? 0 : null))]);
    const timed = new Map(devnet.state.waits.map((second) => [second.at, second]));
    const series = (pick) => seconds.map((at) => (timed.has(at) ? pick(timed.get(at)) : null));
    waits.setData([seconds, series((s) => s.paid_ms.p50), series((s) => s.paid_ms.p99), series((s) => s.final_ms.p99)]);

    const latest = devnet.state.rate > 0 && devnet.state.waits.findLast((second) => second.at > now - 15);
    setText(byId("throughput"), known.length ? count(finals.get(known.at(-1))) : "–");
    setText(byId("paid-wait"), latest ? millis(latest.paid_ms.p99) : "–");
    setText(byId("final-wait"), latest ? millis(latest.final_ms.p99) : "–");
  });
}

function newChart(holder, faults, series) {
  const axis = { stroke: colour("faint"), font: "11px system-ui, sans-serif", ticks: { show: false }, grid: { stroke: colour("well"), width: 1 } };
  const ages = [45, 30, 15, 0];
  const chart = new uPlot({
    width: holder.clientWidth, height, padding: [8, 14, 0, 0],
    cursor: { y: false, drag: { x: false } },
    scales: { x: { time: false }, y: { range: (_, low, high) => [0, Math.max(1.1 * high || 0, 20)] } },
    axes: [
      { ...axis, size: 26, splits: (u) => ages.map((age) => u.scales.x.max - age), values: () => ages.map((age) => (age ? `${age} s ago` : "now")) },
      { ...axis, size: 44, values: (_, splits) => splits.map(count) },
    ],
    series: [{}, ...series.map((one) => ({ width: 2, points: { show: false }, value: readOut, ...one }))],
    hooks: { draw: [(u) => markFaults(u, faults)] },
  }, [[], ...series.map(() => [])], holder);
  new ResizeObserver(() => chart.setSize({ width: holder.clientWidth, height })).observe(holder);
  return chart;
}

// The legend gives the value under the pointer, or else the latest.
function readOut(u, value, series, index) {
  const shown = index === null ? u.data[series].findLast((one) => one !== null) : value;
  return (shown ?? null) === null ? "–" : count(shown);
}

function markFaults(u, faults) {
  u.ctx.fillStyle = colour("bad")();
  for (const from of faults) {
    const x = u.valToPos(Math.floor(from / 1000), "x", true);
    if (x < u.bbox.left) faults.delete(from);
    else u.ctx.fillRect(x, u.bbox.top, devicePixelRatio, u.bbox.height);
  }
}
