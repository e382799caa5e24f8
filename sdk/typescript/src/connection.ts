import WebSocket from "#websocket";
import type { ErrorObject, NodeEvent } from "./api.js";
import { ConnectionError, RpcError } from "./errors.js";

/** A browser cannot slow a socket down. Past this, the connection is dropped, and the cursor fetches the rest. */
const MOST_UNREAD_EVENTS = 1024;

interface Message {
  id?: number | null;
  result?: unknown;
  error?: ErrorObject;
  params?: { event?: NodeEvent };
}

interface Waiter {
  resolve(value: unknown): void;
  reject(error: Error): void;
}

/** One WebSocket to one node, with any number of calls and at most one subscription. */
export class Connection {
  /** Why the connection ended, once it has. */
  failure: Error | undefined;

  readonly #socket: WebSocket;
  /** Calls wait under their ids. */
  readonly #waiters = new Map<number | "open" | "event", Waiter>();
  readonly #events: NodeEvent[] = [];
  #lastId = 0;

  constructor(readonly url: string) {
    this.#socket = new WebSocket(url.replace(/^http/, "ws"));
    this.#socket.onopen = () => this.#waiters.get("open")?.resolve(undefined);
    this.#socket.onmessage = ({ data }) => this.#receive(data);
    // Browsers give no message.
    this.#socket.onerror = ({ message }) => this.#drop(message || "the connection failed");
    this.#socket.onclose = () => this.#drop("the connection closed");
  }

  async opened(patienceMs: number): Promise<void> {
    await this.#wait("open", patienceMs);
  }

  call<T>(method: string, params: object, patienceMs: number): Promise<T> {
    const id = ++this.#lastId;
    if (!this.failure) this.#socket.send(JSON.stringify({ jsonrpc: "2.0", id, method, params }));
    return this.#wait(id, patienceMs) as Promise<T>;
  }

  /** What arrived before a failure is still handed out. */
  async nextEvent(patienceMs: number): Promise<NodeEvent> {
    for (;;) {
      const event = this.#events.shift();
      if (event) return event;
      await this.#wait("event", patienceMs);
    }
  }

  close(failure: Error = new ConnectionError(`${this.url}: the connection was closed`)): void {
    if (this.failure) return;
    this.failure = failure;
    for (const waiter of this.#waiters.values()) waiter.reject(failure);
    // In Node, a polite close would keep the process alive until a dead peer answered.
    if (typeof this.#socket.terminate === "function") this.#socket.terminate();
    else this.#socket.close();
  }

  #drop(why: string): void {
    this.close(new ConnectionError(`${this.url}: ${why}`));
  }

  /** A connection that stays silent for too long is dropped: it may never work again. */
  #wait(name: number | "open" | "event", patienceMs: number): Promise<unknown> {
    if (this.failure) return Promise.reject(this.failure);
    const timer = setTimeout(() => this.#drop("the node fell silent"), patienceMs);
    return new Promise((resolve, reject) => this.#waiters.set(name, { resolve, reject })).finally(() => {
      clearTimeout(timer);
      this.#waiters.delete(name);
    });
  }

  #receive(data: unknown): void {
    if (this.failure) return;
    try {
      this.#route(JSON.parse(data as string));
    } catch {
      this.#drop("the node does not speak JSON-RPC");
    }
  }

  #route({ id, result, error, params }: Message): void {
    if (params?.event) {
      if (this.#events.push(params.event) >= MOST_UNREAD_EVENTS) this.#drop("too many events are unread");
      this.#waiters.get("event")?.resolve(undefined);
    } else if (typeof id !== "number") {
      this.#drop(error?.message ?? "an answer has no id");
    } else if (error) {
      this.#waiters.get(id)?.reject(new RpcError(error));
    } else {
      this.#waiters.get(id)?.resolve(result);
    }
  }
}
