// The recorded cases for nodes of different histories, and for thin links. The head of their file explains the steps.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import type { WebSocket } from "ws";
import { followEpochs } from "../src/epochs.js";
import { Client, ExpiredError, ResetError, StaleError, transferId } from "../src/index.js";
import { Network } from "../src/network.js";
import { lastSlot } from "../src/purchase.js";
import { sleep } from "../src/wait.js";
import { as_of, finalBlock, settled } from "./scripted.js";
import { purchase, repository, vectors } from "./vectors.js";
import { Virtual } from "./virtual.js";

const START_SEQ = 2000;
/** The partial block that a node needs to answer about the purchase. */
const PURCHASE_SEQ = 100;
/** A quiet subscription gets one partial block in so many. */
const QUIET_STEP = 10;
const paid = settled("provisional");
const pastExpiry = finalBlock(lastSlot(paid.id));
const restart = vectors.epochs.restart.proof;
const restarted = new Network(vectors.genesis.genesis);
followEpochs(restarted, [restart]);
const restartEpoch = restarted.committee.epoch;

/** It holds the seqs from `oldest` on, and is stale if it has a `last` one. */
interface Archive {
  down?: boolean;
  frozen?: boolean;
  proxied?: boolean;
  slow?: boolean;
  lagging?: boolean;
  hasRestart?: boolean;
  unbegun?: boolean;
  oldest: number;
  last?: number;
}

class Archives {
  readonly nodes: Archive[];
  readonly urls: string[];
  /** The sizes and the delays of events, by their seqs. */
  readonly large = new Map<number, number>();
  readonly hidden = new Map<number, number>();
  /** These are by node. */
  readonly bursts = new Map<number, number>();
  readonly far = new Map<number, number>();
  readonly late = new Map<number, number>();
  #subscriptions = 0;
  readonly #unsubscribed = new Set<number>();
  unpaid = false;
  tap = () => {};
  readonly #tapped = new Promise<void>((resolve) => (this.tap = resolve));
  hadRestart = false;

  constructor(
    private readonly clock: Virtual,
    count: number,
  ) {
    this.nodes = Array.from({ length: count }, () => ({ oldest: 1 }));
    this.urls = this.nodes.map((_, node) =>
      clock.listen(
        (socket) =>
          socket.on("message", (text) => {
            if (this.nodes[node]!.down) return socket.close();
            const { id, method, params } = JSON.parse(`${text}`);
            const answer = this.#answer(node, method, params);
            const reply = () => this.nodes[node]!.frozen || socket.send(JSON.stringify({ id, ...answer }));
            if (method === "kestrel_request")
              void this.#tapped.then(() => this.clock.after(this.late.get(node) ?? 0, reply));
            else if (method === "kestrel_status" && this.far.has(node)) clock.after(this.far.get(node)!, reply);
            else reply();
            if (method === "kestrel_subscribe")
              this.#stream(node, socket, Number(answer.result.cursor), { ...params, ...answer.result });
            if (method === "kestrel_unsubscribe") this.#unsubscribed.add(params.subscription);
          }),
        () => Boolean(this.nodes[node]!.proxied),
      ),
    );
  }

  #asOf(node: number) {
    const [{ last, slow, lagging = false }, age] = [this.nodes[node]!, this.clock.now - (this.late.get(node) ?? 0)];
    return { ...as_of, seq: last ?? START_SEQ + Math.floor(age / 100), stale: last !== undefined || lagging, slow };
  }

  #answer(node: number, method: string, params: any): { result?: any; error?: object } {
    const as_of = this.#asOf(node);
    if (method === "kestrel_network") return { result: vectors.genesis };
    const epoch = this.nodes[node]!.hasRestart ? restartEpoch : 0;
    if (method === "kestrel_status") return { result: { lane: node, slot: 1, epoch, as_of } };
    if (method === "kestrel_balance") return { result: { balance: `${node}`, as_of } };
    if (method === "kestrel_epochs") {
      return {
        result: this.nodes[node]!.unbegun
          ? { proofs: [], held_back: [restart], may_begin: true }
          : { proofs: [restart], beginning: vectors.epochs.beginning },
      };
    }
    if (method === "kestrel_block" && params.number) {
      const header = { ...vectors.headers[1].header, term: as_of.stale ? 0 : epoch * 2 ** 40 };
      return { result: { slot: node, level: "final", partials: [{ header }], as_of } };
    }
    // The vectors' restart accepts no loss, so this certified block would disprove it.
    if (method === "kestrel_block") return { result: this.hadRestart ? {} : pastExpiry };
    if (method === "kestrel_subscribe")
      return { result: { subscription: ++this.#subscriptions, cursor: params.cursor ?? `${as_of.seq}`, as_of } };
    if (this.nodes[node]!.oldest > PURCHASE_SEQ) {
      return { error: { code: 1, message: "as recorded", data: { reason: "pruned", retry: "elsewhere" } } };
    }
    return { result: this.unpaid ? { id: params.id, state: "expired", as_of } : settled(params.wait) };
  }

  /** Sends the partial blocks after a seq, or a heartbeat while there is none. */
  #stream(node: number, socket: WebSocket, after: number, params: any, told = after): void {
    const { subscription, quiet, no_receipts } = params;
    if (this.#unsubscribed.has(subscription)) return;
    const [{ down, oldest }, { seq: head, stale, slow }] = [this.nodes[node]!, this.#asOf(node)];
    if (down || socket.readyState !== socket.OPEN) return socket.close();
    const type = after + 1 < oldest ? "reset" : after < head ? "partial" : "heartbeat";
    const seq = { reset: oldest - 1, partial: after + 1, heartbeat: after }[type];
    const padding = "x".repeat((type === "partial" && !no_receipts && (this.large.get(seq) ?? this.large.get(0))) || 0);
    const pause = (type === "partial" && seq % 3 === 0 && this.bursts.get(node)) || 0;
    this.clock.after(type === "heartbeat" ? 100 : pause + ((!no_receipts && this.hidden.get(seq)) || 0.25), () => {
      const { frozen, lagging } = this.nodes[node]!;
      const tells =
        !frozen && !(lagging && type === "heartbeat") && (!quiet || (type === "partial" && seq % QUIET_STEP === 0));
      const event = {
        type,
        position: { seq },
        cursor: `${seq}`,
        stale,
        slow,
        skipped: quiet ? seq - told - 1 : undefined,
      };
      if (tells) socket.send(JSON.stringify({ params: { subscription, event }, padding }));
      this.#stream(node, socket, seq, params, tells ? seq : told);
    });
  }
}

/** Makes one of the file's calls, and returns what that gives. */
async function call(client: Client, urls: string[], verb: string, [from, until, eachMs]: number[]): Promise<string> {
  try {
    if (verb === "connect") {
      const fresh = await Client.connect({ urls });
      return await call(fresh, urls, "status", []).finally(() => fresh.close());
    }
    if (verb === "till") return (await client.waitForRequest(purchase(0), { level: "provisional" })).outcome;
    if (verb === "sale") client.newRequest({ payee: paid.receipt.payee, amount: 1n });
    if (verb === "wake") await client.time();
    if (verb === "status" || verb === "wake") return `node ${(await client.status()).lane}`;
    if (verb === "block") return `node ${(await client.block({ number: 2 })).slot}`;
    if (verb === "balance") return `node ${(await client.balance(paid.receipt.payer)).balance}`;
    if (verb === "wait" || verb === "final" || verb === "transfer") {
      const level = verb === "final" ? "final" : "provisional";
      await client.wait(verb === "transfer" ? transferId(paid.id) : paid.id, { level });
      return "paid";
    }
    for await (const { type, position, stale } of client.follow({
      cursor: from?.toString(),
      quiet: verb === "quiet" || verb === "sale",
    })) {
      if (stale && verb === "worry") return "stale";
      if (type === "partial" && verb === "begin") return position.seq > START_SEQ ? "new" : "old";
      if (type === "partial" && position.seq === until) break;
      if (eachMs) await sleep(eachMs, undefined);
    }
    return "done";
  } catch (error) {
    if (error instanceof StaleError) return "stale";
    if (error instanceof ResetError) return `reset ${error.position.seq}`;
    if (/no second node/.test(`${error}`)) return "unproven";
    return error instanceof ExpiredError ? "expired" : /pruned/.test(`${error}`) ? "pruned" : `${error}`;
  }
}

async function play(steps: string[][], nodes: number, clock: Virtual): Promise<void> {
  const archives = new Archives(clock, nodes);
  const client = await Client.connect({ urls: archives.urls });
  let result = new Promise<string>(() => {});
  try {
    for (const [wait, verb, ...words] of steps) {
      const [step, numbers] = [[verb, ...words].join(" "), words.map(Number)];
      const got = await Promise.race([result, new Promise<void>((resolve) => clock.after(Number(wait), resolve))]);
      if (got !== undefined) return assert.equal(`gives ${got}`, step);
      assert.notEqual(verb, "gives", "it was still waiting");
      const [first = 0, second = 0, seq = 0] = numbers;
      const state = {
        stale: { oldest: 1, last: seq },
        frozen: { frozen: true, oldest: 1 },
        slow: { slow: true, oldest: 1 },
        lagging: { lagging: true, oldest: 1 },
        later: { proxied: true, oldest: 1 },
        restarted: { hasRestart: true, oldest: 1 },
        holding: { hasRestart: true, unbegun: true, oldest: 1, last: 1 },
        abandoned: { hasRestart: true, oldest: 1, last: START_SEQ },
      }[words[1]!] ?? { down: words[1] === "down", oldest: seq };
      archives.hadRestart ||= "hasRestart" in state;
      if (verb === "node") archives.nodes[first] = state;
      else if (verb === "thin") for (const node of words.length ? numbers : [0, 1]) clock.bytesPerMs[node] = 100;
      else if (verb === "tap") archives.tap();
      else if (verb === "unpaid") archives.unpaid = true;
      else if (verb === "large" || verb === "hidden" || verb === "bursts" || verb === "far" || verb === "late")
        archives[verb].set(first, second);
      else if (verb !== "waits") result = call(client, archives.urls, verb!, numbers);
    }
  } finally {
    client.close();
  }
}

const recorded = readFileSync(`${repository}internal/lab/retrytest/histories.txt`, "utf8");
for (const text of recorded.split(/^case /m).slice(1)) {
  const [name, ...lines] = text.split("\n");
  const steps = lines.filter((line) => line.startsWith(" ")).map((line) => line.trim().split(/ +/));
  test(name!, (t) => {
    t.mock.method(Math, "random", () => 0.5);
    const clock = new Virtual(t);
    return clock.until(play(steps, Number(/^nodes (\d+)/m.exec(text)?.[1] ?? 2), clock));
  });
}
