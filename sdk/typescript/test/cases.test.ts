// The recorded cases that every copy of the rules for retrying must pass. The head of their file explains the steps.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Client } from "../src/index.js";
import { SLOT_MS } from "../src/purchase.js";
import { as_of, settled, finalBlock } from "./scripted.js";
import { payer, purchase, repository, vectors } from "./vectors.js";
import { Virtual } from "./virtual.js";

const LIFETIME_MS = 10_000;
/** How much sooner and later than recorded a send may come. The SDK takes a last look of 10 ms at a silent connection. */
const EARLY_MS = 2;
const LATE_MS = 15;
const RETRY: Record<string, string> = {
  overloaded: "later",
  expiry_too_far: "later",
  rate_limited: "later",
  cut_off: "elsewhere",
  behind: "elsewhere",
  internal: "elsewhere",
  bad_signature: "never",
  no_such_lane: "never",
};

interface Case {
  name: string;
  hedge: boolean;
  count: number;
  differs: boolean;
  steps: { line: number; least: number; most: number; verb: string; words: string[] }[];
}

function readCases(): Case[] {
  const cases: Case[] = [];
  const lines = readFileSync(`${repository}internal/lab/retrytest/cases.txt`, "utf8").split("\n");
  for (const [index, line] of lines.entries()) {
    const [first, verb = "", ...words] = line.trim().split(/ +/);
    if (!first || first === "#") continue;
    if (first === "case")
      cases.push({ name: line.slice("case ".length), hedge: true, count: 4, differs: false, steps: [] });
    else if (line === "without hedging") cases.at(-1)!.hedge = false;
    else if (first === "nodes") cases.at(-1)!.count = Number(verb);
    else if (first === "differs") cases.at(-1)!.differs ||= verb === "typescript:";
    else {
      const waits = first.split("-").map(Number);
      cases.at(-1)!.steps.push({ line: index + 1, least: waits[0]!, most: waits.at(-1)!, verb, words });
    }
  }
  return cases;
}

type Reply = (answer: { result: object } | { error: object }) => void;

function refusal(reason: string, hintMs?: number) {
  assert.ok(RETRY[reason], `add ${reason} to RETRY`);
  return {
    error: {
      code: 1,
      message: "as recorded",
      data: { reason, retry: RETRY[reason], retry_after_ms: hintMs, refused: true },
    },
  };
}

/** The nodes of one case. */
class Nodes {
  readonly urls: string[];
  onSend: (node: number, reply: Reply) => void = () => {};
  paid = false;
  stale = false;
  busy = false;
  /** Each acceptance gets the next number as its last slot. Those up to `dropped` have been dropped. */
  accepted = 0;
  dropped = 0;
  /** The questions that are being held. Each looks for news when it is called. */
  readonly held = new Set<() => void>();

  constructor(
    private readonly clock: Virtual,
    count: number,
  ) {
    this.urls = Array.from({ length: count }, (_, node) =>
      clock.listen((socket) =>
        socket.on("message", (text) => {
          const { id, method, params } = JSON.parse(`${text}`);
          this.#answer(node, method, params, (answer) => socket.send(JSON.stringify({ id, ...answer })));
        }),
      ),
    );
  }

  #answer(node: number, method: string, params: any, reply: Reply): void {
    if (method === "kestrel_network") return reply({ result: vectors.genesis });
    if (method === "kestrel_send") return this.onSend(node, reply);
    if (method === "kestrel_payment") return this.#hold(params, reply);
    const slot = Math.floor((purchase(0).expiry * 1000 - LIFETIME_MS + this.clock.now) / SLOT_MS);
    if (method === "kestrel_block") return reply({ result: finalBlock(slot) });
    assert.equal(method, "kestrel_status");
    reply({ result: { lane: node % vectors.keys.validators.length, slot, as_of: { ...as_of, stale: this.stale } } });
  }

  /** Waits, as a real node does, until there is news or the question's time is up. */
  #hold(question: any, reply: Reply): void {
    const look = (timeIsUp = false) => {
      const [result, news] = this.#lookUp(question);
      if (!(this.busy || news || timeIsUp) || !this.held.delete(look)) return;
      reply(this.busy ? refusal("rate_limited", 100) : { result });
    };
    this.held.add(look);
    this.clock.after(question.timeout_ms, () => look(true));
    look();
  }

  #lookUp({ id, wait, cursor, last_slot, while_stale }: any): [answer: object, news: boolean] {
    const revoked = cursor !== undefined;
    if (this.stale) return [{ id, state: "unknown", as_of: { ...as_of, stale: true } }, !while_stale];
    if (this.paid) return [{ ...settled("provisional"), cursor: "shown" }, wait === "provisional"];
    if (last_slot <= this.dropped) return [{ id, state: "dropped", revoked, as_of }, true];
    return [{ id, state: "pending", revoked, as_of }, revoked];
  }
}

/** Rejects unless the client does as recorded. */
async function play({ steps, hedge, count }: Case, clock: Virtual): Promise<void> {
  const nodes = new Nodes(clock, count);
  const client = await Client.connect({ urls: nodes.urls, hedge });
  let buying = new AbortController();
  let reply: Reply = () => {};
  const buy = async () => {
    buying.abort(); // The client does not remember purchases, so one can stand for them all.
    buying = new AbortController();
    for await (const _ of client.track(payer, purchase(0), { signal: buying.signal }));
  };
  const happen: Record<string, (...words: string[]) => unknown> = {
    buy: () => ((nodes.paid = false), buy().catch(() => {})),
    accepted: () => reply({ result: { state: "accepted", acceptance: { last_slot: ++nodes.accepted }, as_of } }),
    refused: (reason, hint) => reply(refusal(reason!, hint ? Number(hint) : undefined)),
    paid: () => (nodes.paid = true),
    revoked: () => (nodes.paid = false),
    dropped: () => ((nodes.paid = false), (nodes.dropped = nodes.accepted)),
    stale: () => (nodes.stale = true),
    current: () => (nodes.stale = false),
    busy: () => (nodes.busy = true),
    idle: () => (nodes.busy = false),
    end: () => {},
  };
  try {
    for (const { line, least, most, verb, words } of steps) {
      const since = clock.now;
      const sentTo = await new Promise<number | undefined>((resolve) => {
        nodes.onSend = (node, answer) => ((reply = answer), resolve(node));
        clock.after(verb === "send" ? most + LATE_MS : most, () => resolve(undefined));
      });
      const waited = clock.now - since;
      if (sentTo !== undefined) {
        const asRecorded = verb === "send" && ["any", `${sentTo}`].includes(words[0]!) && waited >= least - EARLY_MS;
        assert.ok(asRecorded, `cases.txt:${line}: instead it sent to node ${sentTo}, after ${waited} ms`);
      } else {
        assert.ok(verb !== "send", `cases.txt:${line}: it had not sent after ${waited} ms`);
        happen[verb]!(...words);
        for (const look of nodes.held) look();
      }
    }
  } finally {
    client.close();
  }
}

for (const recorded of readCases()) {
  for (const [extra, random] of Object.entries({ shortest: 0, longest: 0.999 })) {
    test(`${recorded.name} (${extra} pauses)`, async (t) => {
      t.mock.method(Math, "random", () => random);
      const clock = new Virtual(t);
      const playing = clock.until(play(recorded, clock));
      await (recorded.differs ? assert.rejects(playing, /cases\.txt/) : playing);
    });
  }
}
