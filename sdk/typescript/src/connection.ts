import WebSocket from "#websocket";
import type { ErrorObject, NodeEvent } from "./api.js";
import { Backlog } from "./backlog.js";
import { ConnectionError, RpcError } from "./errors.js";

/** A browser cannot slow a socket down. Past this, the connection is dropped, and the cursor fetches the rest. */
const MOST_UNREAD_EVENTS = 1024;
/** Long enough for the event loop to read the socket once more. */
export const LAST_LOOK_MS = 10;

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
  readonly backlog = new Backlog();

  readonly #socket: WebSocket;
  /** Calls wait under their ids. */
  readonly #waiters = new Map<number | "open" | "event", Waiter>();
  readonly #events: NodeEvent[] = [];
  #lastId = 0;
  /** How many calls have been answered. */
  #answered = 0;

  constructor(
    readonly url: string,
    token?: string,
  ) {
    // A browser can set no other header.
    const subprotocols = token === undefined ? [] : ["kestrel.json", `kestrel.token.${token}`];
    this.#socket = new WebSocket(url.replace(/^http/, "ws"), subprotocols);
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
    const answer = this.#wait(id, patienceMs) as Promise<T>;
    if (method !== "kestrel_send") return answer;
    const number = this.backlog.sent(performance.now());
    return answer.finally(() => this.backlog.answered(number, performance.now()));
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

  /**
   * A connection that stays silent for too long is dropped: it may never work again. But if this process was busy,
   * the answer may lie unread in the socket, behind many others. So once the patience is over, the wait goes on
   * while each look at the socket brings answers, until as many have come as there were calls open at that time.
   */
  #wait(name: number | "open" | "event", patienceMs: number): Promise<unknown> {
    if (this.failure) return Promise.reject(this.failure);
    const lookAgain = (callsMade: number) => {
      const before = this.#answered;
      timer = setTimeout(() => {
        if (before < this.#answered && this.#answered < callsMade) lookAgain(callsMade);
        else this.#drop("the node fell silent");
      }, LAST_LOOK_MS);
    };
    let timer = setTimeout(() => lookAgain(this.#lastId), patienceMs);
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
    } else {
      this.#answered++;
      if (error) this.#waiters.get(id)?.reject(new RpcError(error));
      else this.#waiters.get(id)?.resolve(result);
    }
  }
}
