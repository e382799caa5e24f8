// The dashboard's own server: the devnet's state, and its controls.
import { sleep } from "./sdk.js";

const pollMillis = 400;

export const isCurrent = (node) => node.status !== null && !node.status.as_of.stale;

// It fires "change" after each poll.
export class Devnet extends EventTarget {
  state = null;
  reachable = true;

  get validators() {
    return this.state.nodes.filter((node) => node.role === "validator");
  }

  get hasCurrentNode() {
    return this.reachable && this.state.nodes.some(isCurrent);
  }

  async poll() {
    for (;;) {
      try {
        const response = await fetch("devnet/state", { signal: AbortSignal.timeout(4000) });
        const state = await response.json();
        // Another devnet has taken this address, and nothing that the page holds is true of it.
        if (this.state && state.chain_id !== this.state.chain_id) return location.reload();
        [this.state, this.reachable] = [state, true];
      } catch {
        this.reachable = false;
      }
      this.dispatchEvent(new Event("change"));
      await sleep(pollMillis);
    }
  }

  async control(name, request) {
    const response = await fetch(`devnet/${name}`, {
      method: "POST",
      headers: { "Content-Type": "application/json" },
      body: JSON.stringify(request),
    });
    if (!response.ok) throw new Error((await response.text()).trim());
    return response.json();
  }
}
