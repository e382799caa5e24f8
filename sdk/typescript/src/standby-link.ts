import type { AsOf, SubscribeParams } from "./api.js";
import { type Link, isLeftBehind } from "./nodes.js";
import type { Standby } from "./standby.js";
import type { Tour } from "./tour.js";

/** A follower's second subscription, on a connection of its own. A failure only shows in its silence. */
export class StandbyLink {
  #link: Link | undefined;
  #subscription: number | undefined;
  #ended = false;

  /** It calls `heard` after each event. With `shared`, it first makes the client's shared connection. */
  constructor(
    private readonly tour: Tour,
    private readonly node: number,
    params: SubscribeParams,
    shared: boolean,
    standby: Standby,
    heard: () => void,
  ) {
    const listen = async () => {
      if (shared) await tour.nodes.link(node, true);
      const link = (this.#link = await tour.nodes.dial(node, true));
      if (this.#ended) return this.close();
      link.connection.onEvent = (event) => (standby.heard(event, performance.now()), heard());
      const { subscription, as_of } = await tour.call<Opened>(link, "kestrel_subscribe", params);
      if (isLeftBehind(link, as_of.seq, as_of.stale)) return this.close();
      this.#subscription = subscription;
    };
    listen().catch(() => this.close());
  }

  /** Ends the subscription. It returns the connection if that is open and leads to the tour's node, and else closes it. */
  handOver(): Link | undefined {
    const [link, subscription] = [this.#link, this.#subscription];
    if (this.node !== this.tour.node || !link || link.connection.failure || subscription === undefined) {
      return void this.close();
    }
    const { connection } = link;
    [connection.onEvent, connection.unsubscribed] = [undefined, subscription];
    connection.call("kestrel_unsubscribe", { subscription }, this.tour.nodes.patienceMs).catch(() => {});
    connection.keep(this.tour.nodes.patienceMs);
    return link;
  }

  close(): void {
    this.#ended = true;
    this.#link?.connection.close();
  }
}

interface Opened {
  subscription: number;
  as_of: AsOf;
}
