import { socketOptions } from "#platform";
import WebSocket from "#websocket";
import type { ErrorObject, Hex, NodeEvent, Payment } from "./api.js";
import { Backlog } from "./backlog.js";
import { ConnectionError, MalformedError, RpcError } from "./errors.js";
import { canInflate, inflate } from "./inflate.js";
import { LATEST_PROTOCOL } from "./network.js";
import { throttle } from "./throttle.js";
import { malformedUrl, redact } from "./url.js";

/** A browser cannot slow a socket down. Past either of these, the connection is dropped, and the cursor fetches the rest. */
const MOST_UNREAD_EVENTS = 1024;
const MOST_UNREAD_CHARACTERS = 8 << 20;
/** It is longer than a message takes from its first byte to its last, unless the link holds it up. */
const SLOW_MESSAGE_MS = 10;
/** Long enough for the event loop to read the socket once more. */
export const LAST_LOOK_MS = 10;

/** The HTTP statuses by which a node, or a proxy before it, says to try later, and the code of the error that stands for them. */
const TRY_LATER = [429, 502, 503, 504];
const OVERLOADED = 2001;
const LONGEST_REFUSAL = 4096;
const CROWDED_PAUSE_MS = 250;
const GREETING_CALLS = 2;

/** Reads a Retry-After header, which has seconds or a date. */
function retryAfterMs(header = ""): number {
  return /^\d+$/.test(header) ? 1000 * Number(header) : Math.max(Date.parse(header) - Date.now(), 0);
}

/** Returns the error in the body of a refused upgrade, if a node has written that and not a proxy. */
async function nodesOwnRefusal(body: AsyncIterable<unknown>): Promise<ErrorObject | undefined> {
  try {
    let text = "";
    for await (const piece of body) if ((text += piece).length > LONGEST_REFUSAL) return undefined;
    const { error } = JSON.parse(text) as Message;
    return error?.data?.retry ? error : undefined;
  } catch {
    return undefined;
  }
}

/** The node fell silent. */
export class Silence extends ConnectionError {}

/** The other end closed a connection before it opened, as a proxy does whose node is down. Only Node tells of that. */
export class HangUp extends ConnectionError {}

/** The connection was dropped because its events were not being read. That is no fault of the node's. */
export class Overflow extends ConnectionError {}

interface Message {
  id?: number | null;
  result?: unknown;
  error?: ErrorObject;
  params?: { subscription?: number; event?: NodeEvent };
}

type WaiterName = number | "lookup" | "open" | "event";

interface Waiter {
  resolve(value: unknown): void;
  reject(error: Error): void;
}

/** For each URL, the turn of its name's addresses. It moves on when a connection does not open. */
const turns = new Map<string, number>();

/** One WebSocket to one node, with any number of calls and at most one subscription. */
export class Connection {
  /** It has no token. */
  readonly url: string;
  /** Why the connection ended, once it has. */
  failure: Error | undefined;
  /** Is called if the connection is dropped for its silence. */
  onSilence: (() => void) | undefined;
  /** Takes each event as it arrives, in place of `nextEvent`. */
  onEvent: ((event: NodeEvent) => void) | undefined;
  /** An earlier subscription, whose last events may still be on their way. */
  unsubscribed: number | undefined;
  readonly backlog = new Backlog();
  /**
   * When bytes last came of a message that was slow to arrive. Such a message holds up all that follow it, so the node
   * is not silent. Quick ones say nothing of why an answer is missing, and do not count. A browser shows no bytes.
   */
  arrivingAt = -Infinity;
  /** The answer to the payment that went with the greeting, until somebody takes it. */
  sentAhead: Promise<Payment> | undefined;

  readonly #socket: WebSocket;
  readonly #turn: number;
  readonly #hasToken: boolean;
  /** Ends when the system has looked up the node's name. Only Node tells of that. */
  #lookup: Promise<void> | undefined;
  #needed = false;
  /** Calls wait under their ids. */
  readonly #waiters = new Map<WaiterName, Waiter>();
  readonly #events: { event: NodeEvent; characters: number }[] = [];
  #unreadCharacters = 0;
  /** When the first bytes came after the last whole message. */
  #messageBegan: number | undefined;
  #lastId = 0;
  /** What has come before the greeting's calls were made, until they are. */
  #early: unknown[] | undefined;
  #answered = 0;

  /**
   * With `greets`, the first two calls must be kestrel_network and kestrel_status. A node then answers them unasked.
   * A payment is sent as a third such call.
   */
  constructor(
    url: string,
    token?: string,
    greets = false,
    private readonly payment?: Hex,
    private spare = false,
  ) {
    this.url = redact(url);
    this.#hasToken = token !== undefined || url.includes("@");
    this.#turn = turns.get(this.url) ?? 0;
    // A browser can set no other header.
    const notes = greets ? [`kestrel.protocol.${LATEST_PROTOCOL}`, "kestrel.greeting"] : [];
    if (greets && canInflate) notes.push("kestrel.deflate");
    if (token !== undefined) notes.push(`kestrel.token.${token}`);
    if (spare) notes.push("kestrel.spare");
    if (payment) notes.push(`kestrel.send.${payment}`);
    const subprotocols = notes.length === 0 ? [] : ["kestrel.json", ...notes];
    if (greets) this.#early = [];
    try {
      const options = socketOptions(url, this.#turn, (ended) => (this.#lookup = ended));
      this.#socket = new WebSocket(url.replace(/^http/, "ws"), subprotocols, ...options);
    } catch {
      // The platform's own error would quote the token.
      throw token === undefined
        ? malformedUrl(url)
        : new MalformedError(`${this.url}: the URL or the token is malformed`);
    }
    // Listening earlier would start the bytes flowing before the ws package is ready for them.
    this.#socket.once?.("upgrade", ({ socket }) =>
      this.#socket.once("open", () => socket.prependListener("data", () => this.#noteBytes())),
    );
    // A browser hides the answer to a WebSocket that was refused.
    this.#socket.once?.("unexpected-response", async (_, response) => {
      const { statusCode = 0, headers } = response;
      if (!TRY_LATER.includes(statusCode)) return this.#drop(`Unexpected server response: ${statusCode}`);
      const byProxy = this.#later(`answers ${statusCode}`, retryAfterMs(headers["retry-after"]));
      this.close(new RpcError((await nodesOwnRefusal(response)) ?? byProxy));
    });
    this.#socket.binaryType = "arraybuffer";
    this.#socket.onopen = () => this.#waiters.get("open")?.resolve(undefined);
    this.#socket.onmessage = ({ data }) => this.#receive(data);
    // Browsers give no message.
    this.#socket.onerror = ({ message = "", error }) => {
      if (message.includes("alert internal error"))
        this.close(new RpcError(this.#later("refuses the TLS handshake, as a crowded node does", CROWDED_PAUSE_MS)));
      else if (error?.code === "ECONNRESET" && this.#waiters.has("open"))
        this.close(new HangUp(`${this.url}: ${message}`));
      else this.#drop(message || "the connection failed");
    };
    this.#socket.onclose = () => this.#drop("the connection closed");
  }

  /** Returns how long the handshakes took. The look-up has a patience of its own, since a silent name server costs the system 5 s. */
  async opened(patienceMs: number, lookupPatienceMs = patienceMs): Promise<number> {
    try {
      if (this.#lookup) {
        const lookedUp = this.#wait("lookup", lookupPatienceMs);
        void this.#lookup.then(() => this.#waiters.get("lookup")?.resolve(undefined));
        await lookedUp;
      }
      const began = performance.now();
      await this.#wait("open", patienceMs + throttle.delayMs(began));
      return performance.now() - began;
    } catch (failure) {
      throttle.failed(performance.now());
      turns.set(this.url, Math.max(turns.get(this.url) ?? 0, this.#turn + 1));
      throw failure;
    }
  }

  call<T>(method: string, params: object, patienceMs: number): Promise<T> {
    const id = ++this.#lastId;
    if (!this.failure) this.#socket.send(JSON.stringify({ jsonrpc: "2.0", id, method, params }));
    const answer = this.#wait(id, patienceMs) as Promise<T>;
    if (this.#early && id === GREETING_CALLS) {
      const early = this.#early;
      this.#early = undefined;
      this.sentAhead = this.payment && this.call("kestrel_send", { payment: this.payment }, patienceMs);
      this.sentAhead?.catch(() => {}); // Nobody takes it if another connection is quicker.
      for (const data of early) this.#receive(data);
    }
    if (method !== "kestrel_send") return answer;
    const number = this.backlog.sent(performance.now());
    return answer.finally(() => this.backlog.answered(number, performance.now()));
  }

  /** Notes that work which is not spare uses the connection. It then no longer gives way to others of its token. */
  keep(patienceMs: number): void {
    this.#needed = true;
    this.tellPlace(patienceMs);
  }

  /** Tells the node whether it is spare, which it is unless it has been kept. */
  tellPlace(patienceMs: number): void {
    const spare = !this.#needed;
    if (this.#hasToken && spare !== this.spare) this.call("kestrel_spare", { spare }, patienceMs).catch(() => {}); // An older node refuses.
    this.spare = spare;
  }

  /** How many calls have been answered. */
  get answered(): number {
    return this.#answered;
  }

  /** What arrived before a failure is still handed out. */
  async nextEvent(patienceMs: number): Promise<NodeEvent> {
    for (;;) {
      const unread = this.#events.shift();
      this.#unreadCharacters -= unread?.characters ?? 0;
      if (unread) return unread.event;
      await this.#wait("event", patienceMs);
    }
  }

  close(failure: Error = new ConnectionError(`${this.url}: the connection was closed`)): void {
    if (this.failure) return;
    this.failure = failure;
    if (failure instanceof Silence) this.onSilence?.();
    for (const waiter of this.#waiters.values()) waiter.reject(failure);
    // In Node, a polite close would keep the process alive until a dead peer answered.
    if (typeof this.#socket.terminate === "function") this.#socket.terminate();
    else this.#socket.close();
  }

  #later(how: string, retry_after_ms: number): ErrorObject {
    return {
      code: OVERLOADED,
      message: `${this.url} ${how}`,
      data: { reason: "overloaded", retry: "later", retry_after_ms },
    };
  }

  #drop(why: string): void {
    this.close(new ConnectionError(`${this.url}: ${why}`));
  }

  /**
   * A connection that stays silent for too long is dropped: it may never work again. But if this process was busy,
   * the answer may lie unread in the socket, behind many others. So once the patience is over, the wait goes on
   * while each look at the socket brings answers, until as many have come as there were calls open at that time.
   * Nor does the patience run out while a large message is arriving.
   */
  #wait(name: WaiterName, patienceMs: number): Promise<unknown> {
    if (this.failure) return Promise.reject(this.failure);
    const lookAgain = (callsMade: number) => {
      const before = this.#answered;
      timer = setTimeout(() => {
        const leftMs = this.arrivingAt + patienceMs - performance.now();
        if (before < this.#answered && this.#answered < callsMade) lookAgain(callsMade);
        else if (leftMs > 0) timer = setTimeout(() => lookAgain(callsMade), leftMs);
        else this.close(new Silence(`${this.url}: the node fell silent`));
      }, LAST_LOOK_MS);
    };
    let timer = setTimeout(() => lookAgain(this.#lastId), patienceMs);
    return new Promise((resolve, reject) => this.#waiters.set(name, { resolve, reject })).finally(() => {
      clearTimeout(timer);
      this.#waiters.delete(name);
    });
  }

  #noteBytes(): void {
    const now = performance.now();
    if (now - (this.#messageBegan ??= now) >= SLOW_MESSAGE_MS) this.arrivingAt = now;
  }

  #receive(data: unknown): void {
    this.#messageBegan = undefined;
    if (this.failure) return;
    if (this.#early) return void this.#early.push(data);
    const route = (text: string) => this.#route(JSON.parse(text), text.length);
    const drop = () => this.#drop("the node does not speak JSON-RPC");
    if (data instanceof ArrayBuffer) return void inflate(data).then(route).catch(drop);
    try {
      route(data as string);
    } catch {
      drop();
    }
  }

  #route({ id, result, error, params }: Message, characters: number): void {
    if (params?.event) {
      if (this.unsubscribed !== undefined && params.subscription === this.unsubscribed) return;
      if (this.onEvent) return this.onEvent(params.event);
      const full = this.#events.length >= MOST_UNREAD_EVENTS || this.#unreadCharacters >= MOST_UNREAD_CHARACTERS;
      if (full) return this.close(new Overflow(`${this.url}: too many events are unread`));
      this.#events.push({ event: params.event, characters });
      this.#unreadCharacters += characters;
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
