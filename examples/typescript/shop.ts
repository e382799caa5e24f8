// A shop that sells coffee. It starts on a cup when that is paid, and hands it over when the
// payment is proven locked. It can be stopped at any moment, and carries on where it was.
//
//     npm start -- BOOK_FILE SHOP_ADDRESS NODE_URL...

import { existsSync, readFileSync, renameSync, writeFileSync } from "node:fs";
import { type ChainEvent, Client, type Receipt, parseAddress, parseAmount } from "@kestrel/sdk";

const PRICE = parseAmount("3.50");

/** What the shop remembers. A real one is a database, with one transaction for each event. */
interface Book {
  cursor?: string;
  /** The payments that are not locked yet. */
  brewing: Receipt[];
}

const [bookFile, account, ...urls] = process.argv.slice(2);
if (!bookFile || !account) throw new Error("usage: shop BOOK_FILE SHOP_ADDRESS NODE_URL...");
const address = parseAddress(account);
const book: Book = existsSync(bookFile) ? JSON.parse(readFileSync(bookFile, "utf8")) : { brewing: [] };
let stale = true;

// A real shop also gives chainId, so that no node can pass off a chain of its own.
const kestrel = await Client.connect({ urls });

// After a ResetError, someone has to reconcile the book: see docs/goods.md.
for await (const event of kestrel.follow({ cursor: book.cursor, accounts: [address], quiet: true })) {
  const news = await handle(event);
  book.cursor = event.cursor;
  // The file is replaced in one step, so the cursor and the orders always agree.
  writeFileSync(`${bookFile}.next`, JSON.stringify(book), { flush: true });
  renameSync(`${bookFile}.next`, bookFile);
  for (const line of news) console.log(line);
}

async function handle(event: ChainEvent): Promise<string[]> {
  const news: string[] = [];
  if (stale !== (event.stale ?? false)) {
    stale = !stale;
    news.push(stale ? "offline" : "open");
  }
  const upTo = book.brewing.filter((r) => r.seq <= event.position.seq);
  const after = book.brewing.filter((r) => r.seq > event.position.seq);
  switch (event.type) {
    case "partial":
      for (const r of event.receipts?.filter(buysCoffee) ?? []) {
        book.brewing.push(r);
        news.push(`brewing ${r.reference}`);
      }
      break;
    case "revoked":
      // They will most likely be paid again in a moment.
      news.push(...after.map((r) => `holding ${r.reference}`));
      book.brewing = upTo;
      break;
    case "locked":
    case "final":
      await Promise.all(upTo.map(confirm));
      news.push(...upTo.map((r) => `handing over ${r.reference}`));
      book.brewing = after;
  }
  return news;
}

function buysCoffee(r: Receipt): boolean {
  return r.outcome === "paid" && r.payee === address && r.amount === PRICE;
}

/** Replaces a node's word with the validators' signatures. */
async function confirm(told: Receipt): Promise<void> {
  const proven = await kestrel.wait(told.id, { level: "locked", signal: AbortSignal.timeout(60_000) });
  const same = proven.reference === told.reference && proven.seq === told.seq && proven.index === told.index;
  if (!same || !buysCoffee(proven)) throw new Error(`a node lied about purchase ${told.id}`);
}
