// Wires the page together, and says whether what it shows is live.
import { showBlocks } from "./blocks.js";
import { Chain } from "./chain.js";
import { showCharts } from "./charts.js";
import { showControls } from "./controls.js";
import { Devnet } from "./devnet.js";
import { byId, setText } from "./dom.js";
import { Feed } from "./feed.js";
import { showNodes } from "./nodes.js";
import { showSearch } from "./search.js";
import { showTill } from "./till.js";

// A move to another node takes less than this, and needs no alarm.
const alarmMillis = 3000;

const devnet = new Devnet();
const feed = new Feed(devnet);
const chain = new Chain(feed);
let lastLive = performance.now();

function showConnection() {
  if (feed.live) lastLive = performance.now();
  let [text, tone, alarm] = feed.live ? [`Live from ${feed.node.name}`, "good", ""] : ["Looking for a current node", "warn", ""];
  if (!devnet.reachable) {
    [text, tone, alarm] = ["Disconnected", "bad", "Disconnected from the devnet. What you see is out of date. Trying again…"];
  } else if (performance.now() - lastLive > alarmMillis) {
    alarm = "No node is current. What you see is out of date. Trying again…";
  }
  setText(byId("connection"), text);
  byId("connection").className = `state ${tone}`;
  setText(byId("banner"), alarm);
  document.body.classList.toggle("disconnected", alarm !== "");
}

devnet.addEventListener("change", showConnection);
feed.addEventListener("change", showConnection);
devnet.poll();
await new Promise((resolve) => devnet.addEventListener("change", () => devnet.state && resolve()));

setText(byId("name"), devnet.state.name);
if (devnet.state.index) Object.assign(byId("explorer"), { href: devnet.state.index, hidden: false });
feed.follow();
showBlocks(chain);
showCharts(devnet, chain);
showNodes(devnet, chain);
showControls(devnet, feed, chain);
showSearch(feed, devnet.state.index);
showTill(devnet);
