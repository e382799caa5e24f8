// The public API: JSON-RPC over one WebSocket to one node.

export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

export class Connection {
  onEvent = () => {};
  #socket;
  #opened;
  #calls = new Map();
  #lastId = 0;

  constructor(url) {
    this.#socket = new WebSocket(url.replace(/^http/, "ws"));
    this.#opened = new Promise((resolve) => (this.#socket.onopen = resolve));
    this.#socket.onmessage = ({ data }) => this.#receive(JSON.parse(data));
    this.closed = new Promise((resolve) => (this.#socket.onclose = resolve));
  }

  get alive() {
    return this.#socket.readyState <= WebSocket.OPEN;
  }

  // It rejects with the node's error, whose data says what to do, or with one that has no data.
  call(method, params = {}, patience = 2000) {
    const id = ++this.#lastId;
    const answered = new Promise((resolve, reject) => this.#calls.set(id, { resolve, reject }));
    const silent = Promise.race([sleep(patience), this.closed]).then(() => Promise.reject(new Error("the node did not answer")));
    this.#opened.then(() => this.alive && this.#socket.send(JSON.stringify({ jsonrpc: "2.0", id, method: `kestrel_${method}`, params })));
    return Promise.race([answered, silent]).finally(() => this.#calls.delete(id));
  }

  close() {
    this.#socket.onmessage = null;
    this.#socket.close();
  }

  #receive({ id, result, error, params }) {
    if (params) this.onEvent(params.event);
    else if (error) this.#calls.get(id)?.reject(Object.assign(new Error(error.message), { data: error.data }));
    else this.#calls.get(id)?.resolve(result);
  }
}

const shared = new Map();

// connectionTo returns the page's connection for calls to a node.
export function connectionTo(node) {
  if (!shared.get(node.url)?.alive) shared.set(node.url, new Connection(node.url));
  return shared.get(node.url);
}
