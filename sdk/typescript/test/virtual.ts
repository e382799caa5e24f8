// A clock and a network in memory, so that a test's seconds pass at once, and a busy machine cannot make a timer fire.

import { type IncomingMessage, createServer } from "node:http";
import net from "node:net";
import os from "node:os";
import { Duplex } from "node:stream";
import type { TestContext } from "node:test";
import { setImmediate as turn } from "node:timers/promises";
import { type WebSocket, WebSocketServer } from "ws";

/** It is not zero, so that the clock also advances while two ends keep each other busy. */
const LATENCY_MS = 0.05;
const PACKET_BYTES = 1000;

interface Timer {
  at: number;
  run(): void;
}

/** Takes the place of the clocks, `setTimeout` and TCP until the test ends. */
export class Virtual {
  now = 0;
  /** How fast each connection to a server carries bytes to the client, in the order of `listen`. */
  readonly bytesPerMs: number[] = [];
  readonly #timers = new Set<Timer>();
  readonly #servers: ReturnType<typeof createServer>[] = [];

  constructor(t: TestContext) {
    const wall = Date.now();
    replace(t, Date, "now", () => wall + this.now);
    replace(t, performance, "now", () => this.now);
    replace(t, os, "uptime", () => this.now / 1000);
    replace(t, globalThis, "setTimeout", (run: () => void, ms: number) => this.after(Math.max(ms, 1), run));
    replace(t, globalThis, "clearTimeout", (timer: Timer) => this.#timers.delete(timer));
    replace(t, net, "connect", ({ port }: { port: string }) => this.#connect(Number(port)));
  }

  after(ms: number, run: () => void): Timer {
    const timer = { at: this.now + ms, run };
    this.#timers.add(timer);
    return timer;
  }

  /** Lets time pass until the promise settles. */
  async until<T>(promise: Promise<T>): Promise<T> {
    let settled = false;
    promise.finally(() => (settled = true)).catch(() => {});
    for (await turn(); !settled; await turn()) {
      const next = [...this.#timers].reduce((first, timer) => (timer.at < first.at ? timer : first));
      this.#timers.delete(next);
      this.now = next.at;
      next.run();
    }
    return promise;
  }

  /**
   * Starts a WebSocket server, and returns its URL. While `busy`, its proxy asks new clients to come back in a second.
   * If that gives a body, the node itself turns them away.
   */
  listen(serve: (socket: WebSocket, request: IncomingMessage) => void, busy = (): boolean | object => false): string {
    const server = createServer();
    new WebSocketServer({
      server,
      verifyClient: (_, decide) => {
        const refusal = busy();
        if (typeof refusal === "object") decide(false, 429, JSON.stringify(refusal));
        else decide(!refusal, 503, undefined, { "Retry-After": 1 });
      },
    }).on("connection", serve);
    return `http://127.0.0.1:${this.#servers.push(server)}`;
  }

  #connect(port: number): Duplex {
    const end = (other: () => Duplex, bytesPerMs: () => number) => {
      const carry = (bytes: Buffer, written: () => void): void => {
        if (bytesPerMs() === Infinity) return (this.after(LATENCY_MS, () => other().push(bytes)), written());
        if (bytes.length === 0 || other().destroyed) return written();
        const packet = bytes.subarray(0, PACKET_BYTES);
        this.after(
          packet.length / bytesPerMs(),
          () => (other().push(packet), carry(bytes.subarray(PACKET_BYTES), written)),
        );
      };
      return new Duplex({
        read() {},
        write: (chunk, _, written) => carry(chunk, written),
        final: (done) => (this.after(LATENCY_MS, () => other().push(null)), done()),
        destroy: (error, done) => (this.after(LATENCY_MS, () => other().destroy()), done(error)),
      });
    };
    const near: Duplex = end(
      () => far,
      () => Infinity,
    );
    const far: Duplex = end(
      () => near,
      () => this.bytesPerMs[port - 1] ?? Infinity,
    );
    this.#servers[port - 1]!.emit("connection", far);
    return near;
  }
}

/** Is `t.mock.method` without the record of every call. */
function replace(t: TestContext, owner: any, name: string, stand: unknown): void {
  const real = owner[name];
  owner[name] = stand;
  t.after(() => void (owner[name] = real));
}
