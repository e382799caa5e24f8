import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { TapMachine, type TapNews } from "../src/card-state.js";
import { latestLocked } from "../src/card.js";
import { RecentDeclines } from "../src/declines.js";
import * as sdk from "../src/index.js";
import { Nodes } from "../src/nodes.js";
import { type Script, accepted, as_of, finalBlock, play, refusal, settled } from "./scripted.js";
import { payer, purchase, repository, vectors } from "./vectors.js";
import { Virtual } from "./virtual.js";

const read = (name: string): string => readFileSync(`${repository}client/testdata/${name}`, "utf8");
const cards: Record<string, sdk.CardTap> = JSON.parse(read("two-taps.json"));
const id = sdk.purchaseId(cards.a!.purchase);

function newsOf(what: string, which: string): TapNews {
  const proof = { headers: [{ hash: `0x0${which}` }] };
  const receipt = { ...cards.a!.purchase, level: what, proof } as unknown as sdk.ProvenReceipt;
  const sent = cards[which] ?? cards.a!;
  const error = {
    refused: Object.create(sdk.DeniedError.prototype),
    declined: new sdk.DeclinedError(receipt),
    expired: new sdk.ExpiredError(id),
    unknown: new sdk.UndecidedError(id, "no node can say"),
    ended: new sdk.UndecidedError(id, Object.create(sdk.EndedError.prototype)),
  }[what];
  if (error) return { sent, error };
  return { sent, step: what === "revoked" ? { level: "revoked", id, revoked: receipt } : receipt };
}

function nameOf({ step, error, tap }: sdk.TapEvent): string {
  if (step) return step.level;
  if (error instanceof sdk.DeclinedError) return "declined";
  if (error instanceof sdk.ExpiredError) return "expired";
  if (error instanceof sdk.DeniedError && tap?.denied) return "refused";
  return sdk.endedBy(error) ? "ended" : "unknown";
}

/** Plays one case, on a store of one tap. */
class Case {
  #text: string | undefined;
  #fails = false;
  #machine = this.#open();

  #open(): TapMachine {
    const set = (_: sdk.Hex, text?: string) => (this.#fails ? assert.fail("the disk is full") : (this.#text = text));
    return new TapMachine(id, { set, delete: set, entries: () => [] }, this.#text);
  }

  get state(): string {
    const { state, taps } = this.#machine;
    return state === "sending" ? `sending ${taps[0]!.card === cards.a!.card ? "a" : "b"}` : state;
  }

  async play(words: string[]): Promise<string[]> {
    const [what, last, machine] = [words[0]!, words.at(-1)!, this.#machine];
    if (what === "card")
      return machine.add(cards[last]!).then(
        () => [],
        () => ["error"],
      );
    if (what === "store") return ((this.#fails = last === "fails"), []);
    if (what === "restart") return ((this.#machine = this.#open()), []);
    const { event, again } = await machine.hear(newsOf(what === "crash" ? words[1]! : what, last));
    if (!event) return [];
    if (what === "crash") return [nameOf(event), ...(await this.play(["restart"]))];
    await machine.told(event, true);
    return [nameOf(event), ...(again ? await this.play(words) : [])];
  }
}

test("a till plays the recorded cases of taps", async () => {
  const cases = read("taps.txt").split("\ncase ").slice(1);
  assert.ok(cases.length >= 20);
  for (const [name, ...lines] of cases.map((text) => text.trim().split("\n"))) {
    const played = new Case();
    for (const line of lines) {
      const [step, ...want] = line.split("|").map((column) => column.trim());
      const heard = await played.play(step!.split(" "));
      assert.deepEqual([heard.join(" "), played.state], want, `${name}, at '${line}'`);
    }
  }
});

test("a till goes back to the nodes after an error, and from a refused card to the one before", async (t) => {
  const [virtual, store, heard, sent] = [new Virtual(t), new Map<sdk.Hex, string>(), [] as string[], [] as string[]];
  store.set(id, JSON.stringify({ ...cards.b, earlier: [cards.a] }));
  const rounds = ["unknown", "unknown", "refused", "final"];
  const client = {
    readCard: () => assert.fail(),
    recallDecline() {},
    async *track({ publicKey }: sdk.Signer) {
      sent.push(publicKey === cards.a!.card ? "a" : "b");
      const { step, error } = newsOf(rounds.shift()!, "1");
      if (!step) throw error;
      yield step;
    },
    wait: () => assert.fail(),
  };
  const { promise, resolve } = resolvable();
  const till = await sdk.CardTill.open(client, store, (e) => heard.push(nameOf(e)) && e.settled && resolve());
  await virtual.until(promise);
  await till.close();
  assert.deepEqual([heard, sent, store.size], [["unknown", "final"], ["b", "b", "b", "a"], 0]);
});

function resolvable(): { promise: Promise<void>; resolve: () => void } {
  let resolve = () => {};
  const promise = new Promise<void>((done) => (resolve = done));
  return { promise, resolve };
}

for (const method of ["kestrel_payment", "kestrel_send"]) {
  test(`one node's 'never' to ${method} ends no payment`, async (t) => {
    const virtual = new Virtual(t);
    const honest: Script = { kestrel_send: () => accepted, kestrel_payment: () => settled("final") };
    const silent = ({ id }: { id: sdk.Hex }) =>
      new Promise((done) => virtual.after(500, () => done({ id, state: "pending", as_of })));
    const faulty = { ...honest, kestrel_payment: silent, [method]: refusal("malformed", "never") };
    const urls = [faulty, honest].map((script, lane) => virtual.listen(play(lane, script)));
    const client = await virtual.until(sdk.Client.connect({ urls, hedge: false }));
    t.after(() => client.close());
    await virtual.until(client.pay(payer, purchase(0), { level: "final" }));
    assert.ok(virtual.now < 500);
  });
}

test("a stamp that is in doubt comes from a final block, past a frozen node", async (t) => {
  const [virtual, slot] = [new Virtual(t), vectors.headers[0].header.slot];
  let frozen = false;
  const first: Script = { kestrel_block: () => (frozen ? undefined : finalBlock(slot)) };
  const nodes = new Nodes([virtual.listen(play(0, first)), virtual.listen(play(1, {}))], 1500, undefined);
  t.after(() => nodes.close());
  await virtual.until(nodes.first());
  nodes.stampsDoubted = frozen = true;
  const latest = await virtual.until(latestLocked(nodes, purchase(0), undefined));
  assert.deepEqual([latest?.locked.hash, virtual.now < 300], [finalBlock(slot).anchor.headers[0]!.hash, true]);
});

test("a stamp that is in doubt comes from a final block, past a node that refuses to show one", async (t) => {
  const [virtual, slot] = [new Virtual(t), vectors.headers[0].header.slot];
  let refuses = false;
  const refuse = refusal("invalid_params", "never");
  const first: Script = { kestrel_block: (...call) => (refuses ? refuse(...call) : finalBlock(slot)) };
  const nodes = new Nodes([virtual.listen(play(0, first)), virtual.listen(play(1, {}))], 1500, undefined);
  t.after(() => nodes.close());
  await virtual.until(nodes.first());
  nodes.stampsDoubted = refuses = true;
  const latest = await virtual.until(latestLocked(nodes, purchase(0), undefined));
  assert.equal(latest?.locked.hash, finalBlock(slot).anchor.headers[0]!.hash);
});

test("a client knows the fence of its own decline at a printed code", () => {
  const [declines, use] = [new RecentDeclines(), { ...purchase(0), id, time: 10_500, salt: `0x${"80".repeat(8)}` }];
  const declined = (reason: string) => ({ ...use, reason, details: { kind: "sale", raw: "0x010800000001" } });
  declines.note(declined("overtaken") as unknown as sdk.ProvenReceipt);
  assert.equal(declines.codeFence(use.payer, use as sdk.PaymentRequest, 11_000), undefined);
  declines.note(declined("insufficient_funds") as unknown as sdk.ProvenReceipt);
  const at = (now: number) => declines.codeFence(use.payer, use as sdk.PaymentRequest, now);
  assert.deepEqual([at(99_999), at(100_000)], [Number(`0x${id.slice(10, 18)}`), undefined]);
});
