// The chain's events. The page chooses the node itself, and not the SDK, because it shows that choice and aims faults by it.
import { isCurrent } from "./devnet.js";
import { Client, Connection, ResetError, sleep } from "./sdk.js";

const silenceMillis = 1500;
// A node that is stale for a moment is not worth leaving.
const staleMillis = 400;

// It fires "event" with each of the subscription's events, and "change" when node or live does.
export class Feed extends EventTarget {
  node = null;
  live = false;
  #devnet;
  #cursor;
  #visiting = new AbortController();

  constructor(devnet) {
    super();
    this.#devnet = devnet;
    // After a fault, go back to a read node.
    devnet.addEventListener("change", () => {
      if (this.node?.role === "validator" && !devnet.state.fault && this.#candidates()[0].role === "reader") this.#visiting.abort();
    });
  }

  // call asks the node that is being followed what it knows now.
  async call(method, params) {
    const connection = new Connection(this.node.url);
    try {
      await connection.opened(silenceMillis);
      return await connection.call(`kestrel_${method}`, params, silenceMillis);
    } finally {
      connection.close();
    }
  }

  // hold returns the hold as that node last saw it, or undefined if it is closed.
  async hold(id) {
    const client = await Client.connect({ urls: [this.node.url], chainId: this.#devnet.state.chain_id });
    try {
      return await client.hold(id, { level: "provisional", signal: AbortSignal.timeout(silenceMillis) });
    } finally {
      client.close();
    }
  }

  async follow() {
    for (let failures = 0; ; failures++) {
      // A browser delays new WebSockets by seconds once many have failed, so dial only when that can work.
      while (this.node && !this.#devnet.hasCurrentNode) await sleep(100);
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
    const visiting = (this.#visiting = new AbortController());
    let [served, timer, client] = [false];
    const leaveIn = (ms) => {
      clearTimeout(timer);
      timer = setTimeout(() => visiting.abort(), ms);
    };
    try {
      client = await Client.connect({ urls: [this.node.url], chainId: this.#devnet.state.chain_id });
      leaveIn(silenceMillis);
      for await (const event of client.follow({ signed: true, cursor: this.#cursor }, { signal: visiting.signal })) {
        if (!event.stale) leaveIn(silenceMillis);
        else if (this.live) leaveIn(staleMillis);
        served ||= !event.stale;
        this.#cursor = event.cursor;
        this.#setLive(!event.stale);
        this.dispatchEvent(new CustomEvent("event", { detail: event }));
      }
    } catch (error) {
      if (error instanceof ResetError) this.#skipAhead();
    }
    clearTimeout(timer);
    client?.close();
    this.#setLive(false);
    return served;
  }

  #skipAhead() {
    this.#cursor = undefined;
    this.dispatchEvent(new CustomEvent("event", { detail: { type: "reset" } }));
  }

  #setLive(live) {
    if (live === this.live) return;
    this.live = live;
    this.dispatchEvent(new Event("change"));
  }
}
