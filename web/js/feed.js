// The chain's events, followed as a shop would: at one node, and with a cursor at another when that one fails.
import { isCurrent } from "./devnet.js";
import { Connection, connectionTo, sleep } from "./rpc.js";

const silenceMillis = 1500;
// A node that is stale for a moment is not worth leaving.
const staleMillis = 400;

// It fires "event" with each of the subscription's events, and "change" when node or live does.
export class Feed extends EventTarget {
  node = null;
  live = false;
  #devnet;
  #cursor;
  #leave = () => {};

  constructor(devnet) {
    super();
    this.#devnet = devnet;
    // After a fault, go back to a read node.
    devnet.addEventListener("change", () => {
      if (this.node?.role === "validator" && !devnet.state.fault && this.#candidates()[0].role === "reader") this.#leave();
    });
  }

  call(method, params, patience) {
    return connectionTo(this.node).call(method, params, patience);
  }

  async follow() {
    for (let failures = 0; ; failures++) {
      const candidates = this.#candidates();
      const others = candidates.filter((node) => node.name !== this.node?.name);
      this.node = others[failures % others.length] ?? candidates[0];
      if (await this.#visit()) failures = -1;
      else await sleep(Math.min(50 * failures, 1000));
    }
  }

  // Read nodes come first. One that a fault has just struck may not look it yet.
  #candidates() {
    const { nodes, fault } = this.#devnet.state;
    const current = nodes.filter((node) => isCurrent(node) && !fault?.nodes.includes(node.name));
    return (current.length ? current : nodes).toSorted((a, b) => a.role.localeCompare(b.role));
  }

  // It follows this.node until that fails, and returns whether it was ever current.
  async #visit() {
    const connection = new Connection(this.node.url);
    const left = new Promise((resolve) => (this.#leave = resolve));
    let served = false;
    let timer;
    const leaveIn = (ms) => {
      clearTimeout(timer);
      timer = setTimeout(this.#leave, ms);
    };
    connection.onEvent = (event) => {
      if (event.type === "ended") return this.#restart();
      if (!event.stale) leaveIn(silenceMillis);
      else if (this.live) leaveIn(staleMillis);
      served ||= !event.stale;
      this.#cursor = event.cursor;
      this.#setLive(!event.stale);
      this.dispatchEvent(new CustomEvent("event", { detail: event }));
    };
    leaveIn(silenceMillis);
    connection.call("subscribe", { signed: true, cursor: this.#cursor }).catch(this.#leave);
    await Promise.race([left, connection.closed]);
    clearTimeout(timer);
    connection.close();
    this.#setLive(false);
    return served;
  }

  // A page that fell too far behind has no use for the backlog.
  #restart() {
    this.#cursor = undefined;
    this.#leave();
    this.dispatchEvent(new CustomEvent("event", { detail: { type: "reset" } }));
  }

  #setLive(live) {
    if (live === this.live) return;
    this.live = live;
    this.dispatchEvent(new Event("change"));
  }
}
