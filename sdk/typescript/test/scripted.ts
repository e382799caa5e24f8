// Nodes of the vectors' chain that say what a test tells them to, true or not.

import { once } from "node:events";
import type { AddressInfo } from "node:net";
import { type TestContext, test } from "node:test";
import { type WebSocket, WebSocketServer } from "ws";
import { toHex } from "../src/bytes.js";
import { type Anchor, Client, type ErrorObject, type Header, Key, type Level, type Retry } from "../src/index.js";
import { headerHash, proposalDigest, voteDigest } from "../src/network.js";
import { network, vectors } from "./vectors.js";

/** What a method does: it returns a result, throws an ErrorObject, or returns undefined and so keeps silent. */
type Method = (params: any, node: { notify(event: object): void; hangUp(): void }) => unknown;
export type Script = Record<string, Method>;

export const as_of = { seq: 2, block: 1, part: 2, hash: network.chainId, stale: false };
export const accepted = { state: "accepted", acceptance: { last_slot: 7 }, as_of };

export function refusal(reason: string, retry: Retry, retry_after_ms?: number): Method {
  return () => {
    throw { code: 1, message: "scripted", data: { reason, retry, retry_after_ms } } satisfies ErrorObject;
  };
}

/** A true answer about the vectors' paid (0) or declined (1) purchase. */
export function settled(level: Level, index = 0) {
  const receipt = {
    ...vectors.receipts.receipts[index],
    seq: 1,
    block: 1,
    part: 1,
    index,
    time: vectors.headers[0].header.slot * 500,
  };
  const { leaves } = vectors.receipts;
  const proof = { ...vectors.receipt_proofs[level], index, path: [leaves[1 - index], leaves[2]] };
  return { id: receipt.id, state: level, receipt, proof, as_of };
}

/** A final block of this slot, truly certified. */
export function finalBlock(slot: number, of = network): { anchor: Anchor } {
  const keys: Key[] = vectors.keys.validators.map((v: { seed: string }) => Key.fromSeed(v.seed));
  const header: Header = { ...vectors.headers[1].header, slot };
  header.hash = headerHash(header);
  header.signature = toHex(keys[(header.term % 256) - 1]!.sign(proposalDigest(of, header)));
  const votes = keys.map((key, voter) => ({ voter, signature: toHex(key.sign(voteDigest(of, header))) }));
  return {
    anchor: { headers: [header], certificate: { term: header.term, seq: header.seq, hash: header.hash, votes } },
  };
}

/** Returns what a node with this nearest lane does with a connection. A method may also return a promise. */
export function play(lane: number, script: Script): (socket: WebSocket) => void {
  let toldSlot = 0;
  const methods: Script = {
    kestrel_network: () => vectors.genesis,
    kestrel_status: () => ({ lane, slot: vectors.headers[0].header.slot, as_of }),
    kestrel_block: () => finalBlock(toldSlot),
    ...script,
  };
  return (socket) => {
    const send = (message: object) => socket.send(JSON.stringify(message));
    const node = {
      notify: (event: object) => setImmediate(send, { params: { event } }),
      hangUp: () => setImmediate(() => socket.close()),
    };
    socket.on("message", (text) => {
      const { id, method, params } = JSON.parse(`${text}`);
      try {
        const result = methods[method]?.(params, node);
        if (method === "kestrel_status") toldSlot = (result as { slot?: number } | undefined)?.slot ?? toldSlot;
        if (result instanceof Promise) result.then((later) => send({ id, result: later }));
        else if (result !== undefined) send({ id, result });
      } catch (error) {
        send({ id, error });
      }
    });
  };
}

/** Starts such a node, and returns its URL. */
export async function serve(t: TestContext, lane: number, script: Script): Promise<string> {
  const server = new WebSocketServer({ host: "127.0.0.1", port: 0 });
  server.on("connection", play(lane, script));
  t.after(() => server.close());
  await once(server, "listening");
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

function connector(config: { hedge?: boolean }) {
  return async (t: TestContext, ...scripts: Script[]): Promise<Client> => {
    const urls = await Promise.all(scripts.map((script, lane) => serve(t, lane, script)));
    const client = await Client.connect({ urls, chainId: network.chainId, ...config });
    t.after(() => client.close());
    return client;
  };
}

/** Returns a client of one node for each script, with the default settings. */
export const connect = connector({});

/** The vectors' chain is of a version without proofs of absence, so an expiry takes two nodes. */
export const twice = (script: Script): Script[] => [script, script];

/** Is `connect` for a test that rules out any extra send. A slow machine could otherwise cause one. */
export const connectWithoutHedging = connector({ hedge: false });

/**
 * Declares a test of `pay` or `track` twice: with hedging, which is the default, and without. Until the first receipt,
 * a slow machine can make a client that hedges ignore any answer and send again, so the test must allow for that.
 */
export function testBothModes(name: string, body: (t: TestContext, mode: Mode) => Promise<void>): void {
  test(`${name} (hedging)`, (t) => body(t, { connect, hedging: true }));
  test(`${name} (not hedging)`, (t) => body(t, { connect: connectWithoutHedging, hedging: false }));
}

interface Mode {
  connect: typeof connect;
  hedging: boolean;
}

/** A method that gives these answers in turn, and then keeps to the last. */
export function inTurn(...answers: unknown[]): Method {
  return () => (answers.length > 1 ? answers.shift() : answers[0]);
}

/** Sets the device's wall clock past the vectors' chain, whose nodes then need not prove their time. */
export function setClockAhead(t: TestContext): void {
  const [now, aheadMs] = [Date.now, 2e12 - Date.now()];
  t.mock.method(Date, "now", () => now() + aheadMs);
}
