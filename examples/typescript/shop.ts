// A shop that sells coffee. Type an order's name, and it prints the payment request. It starts on the cup when
// that is paid, and hands it over when the payment is proven locked. It can be killed at any moment,
// and still serves each paid order exactly once. docs/goods.md gives the reasons for each step.
//
//     npm start -- [--lifetime SECONDS] [--key FILE] FOLDER CHAIN_ID SHOP_ADDRESS NODE_URL...

import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import type { ChainEvent, Config, Hex, PaymentRequest, Receipt } from "@kestrel/sdk";
import { Client, ConnectionError, Key, RequestExpiredError, ResetError } from "@kestrel/sdk";
import { formatRequest, onBehalfOf, parseAddress, parseAmount, paysRequest, receivedBy, sourceOf } from "@kestrel/sdk";
import { Book, Counter } from "./records.js";

const PRICE = parseAmount("3.50");

const { values, positionals } = parseArgs({
  options: { lifetime: { type: "string", default: "50" }, key: { type: "string" } },
  allowPositionals: true,
});
const [folder, chainId, account, ...urls] = positionals;
if (!folder || !chainId || !account)
  throw new Error("usage: shop [--lifetime SECONDS] [--key FILE] FOLDER CHAIN_ID SHOP_ADDRESS NODE_URL...");
const address = parseAddress(account);
const book = new Book(folder);
const counter = new Counter(folder);
let online = false;

const till = runTill();
// Nodes that keep accounts private show the shop's only to one of its keys.
const keys = values.key ? [onBehalfOf(address, Key.fromSeed(readFileSync(values.key, "utf8")))] : [];
// With the chain id, no node can pass off a chain of its own.
const kestrel = await connect({ urls, chainId, keys });
await Promise.all([followAccount(), till]);

/** Waits for a node, since the shop may start while its network is down. */
async function connect(config: Config): Promise<Client> {
  for (; ; await sleep(1000)) {
    try {
      return await Client.connect(config);
    } catch (error) {
      if (!(error instanceof ConnectionError)) throw error;
      console.error("offline:", error.message);
    }
  }
}

async function followAccount(): Promise<void> {
  try {
    for await (const event of kestrel.follow({ cursor: book.cursor, accounts: [address], quiet: true }))
      await handle(event);
  } catch (cause) {
    if (!(cause instanceof ResetError)) throw cause;
    throw new Error("Payments may be missing. Start the shop again with a node that keeps more history.", { cause });
  }
}

/** Takes the names of orders, one on each line. */
async function runTill(): Promise<void> {
  for await (const order of createInterface(process.stdin)) {
    if (order) console.log(`${order}: ${await ringUp(order)}`);
  }
}

/**
 * Returns what to tell the customer. An order that is rung up again
 * keeps its request, unless that is known to have expired unpaid.
 */
async function ringUp(order: string): Promise<string> {
  if (counter.served.has(order)) return "paid already";
  if (!online) return "the till is offline; do not pay again";
  let request = book.open.get(order);
  const answer = request && (await review(request));
  if (answer) return answer;
  try {
    request = kestrel.newRequest({
      payee: address,
      amount: PRICE,
      reference: order,
      lifetimeMs: 1000 * Number(values.lifetime),
    });
  } catch (error) {
    return `${error}`;
  }
  book.open.set(order, request);
  book.save(); // before anybody can pay it
  return `please pay ${formatRequest(request)}`;
}

/** Finds out what became of an order's earlier request. It returns nothing if that expired unpaid. */
async function review(request: PaymentRequest): Promise<string | undefined> {
  const signal = AbortSignal.timeout(10_000);
  try {
    const { slot } = await kestrel.status({ signal });
    const lastSlot = 2 * request.expiry - 1;
    if (slot < lastSlot) return `please pay ${formatRequest(request)}`;
    await kestrel.waitForRequest(request, { level: "locked", signal });
    return "paid already";
  } catch (error) {
    return error instanceof RequestExpiredError ? undefined : "no answer yet; do not pay again";
  }
}

/**
 * Acts on an event first, and saves its cursor afterwards. If the shop dies in between,
 * it gets the event again. The other way round, it would lose a sale.
 */
async function handle(event: ChainEvent): Promise<void> {
  const upTo = book.unlocked.filter((r) => r.seq <= event.position.seq);
  const after = book.unlocked.filter((r) => r.seq > event.position.seq);
  switch (event.type) {
    case "partial":
      for (const r of event.receipts?.filter((r) => receivedBy(r, address) !== "0") ?? []) {
        book.unlocked.push(r);
        announce("brewing", r);
      }
      break;
    case "revoked":
      // The orders stay open, and will most likely be paid again in a moment.
      for (const r of after) announce("holding", r);
      book.unlocked = upTo;
      break;
    case "locked":
    case "final":
      for (const r of upTo) await settle(r.id);
      book.unlocked = after;
  }
  // The till may save the book at any await, so there is none between changing `unlocked` and the cursor.
  book.cursor = event.cursor;
  book.save();
  // The till opens only now. Without a saved cursor, a restart would skip the first payments.
  setOnline(!event.stale);
}

function setOnline(now: boolean): void {
  if (online !== now) console.log(now ? "open" : "offline");
  online = now;
}

/** Makes checks 1 to 4 of docs/goods.md. */
function paysOpenOrder(r: Receipt): boolean {
  const request = book.open.get(r.reference);
  return request !== undefined && paysRequest(r, request) && !counter.served.has(r.reference);
}

function announce(step: string, r: Receipt): void {
  if (paysOpenOrder(r)) console.log(step, r.reference);
}

/** Gives the goods for a locked payment, or marks it for a refund if it buys nothing. */
async function settle(id: Hex): Promise<void> {
  // An event is only a node's word. This receipt has the validators' signatures. An outage only delays it.
  const late = setTimeout(() => setOnline(false), 2000);
  const proven = await kestrel.wait(id, { level: "locked" }).finally(() => clearTimeout(late));
  const amount = receivedBy(proven, address); // The shop may have only a part of a split.
  if (amount === "0" && proven.payee !== address) throw new Error(`a node lied about payment ${id}`);
  if (amount === "0") return; // It is a hold, or an Ethereum transfer of nothing.
  // An issue and a refund cannot be refunded, but only an index can tell whether a refund is a true one.
  const otherwise = proven.act || proven.refunds ? "review" : "refund";
  // Check 5: one ticket for each payment.
  if (!counter.settled.has(id))
    counter.issue(paysOpenOrder(proven) ? "serve" : otherwise, { ...proven, payer: sourceOf(proven), amount });
  if (counter.served.has(proven.reference)) book.open.delete(proven.reference);
}
