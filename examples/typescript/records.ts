import * as fs from "node:fs";
import { join } from "node:path";
import { type Hex, type PaymentRequest, type Receipt, formatAddress, formatAmount } from "@kestrel/sdk";

/** What the shop remembers. A real one is a database, and each save is a transaction. */
export class Book {
  cursor: string | undefined;
  /** The request of each order that has not been served, by the order's name. */
  readonly open: Map<string, PaymentRequest>;
  /** The payments to the shop that could still be revoked. */
  unlocked: Receipt[];

  constructor(private readonly folder: string) {
    fs.mkdirSync(folder, { recursive: true });
    const file = join(folder, "book.json");
    const saved = fs.existsSync(file) ? JSON.parse(fs.readFileSync(file, "utf8")) : {};
    this.cursor = saved.cursor;
    this.open = new Map(Object.entries(saved.open ?? {}));
    this.unlocked = saved.unlocked ?? [];
  }

  /** Replaces the file in one step, so the cursor and the orders always agree. */
  save(): void {
    const next = join(this.folder, "book.next");
    const text = JSON.stringify({ cursor: this.cursor, open: Object.fromEntries(this.open), unlocked: this.unlocked });
    fs.writeFileSync(next, text, { flush: true });
    fs.renameSync(next, join(this.folder, "book.json"));
    const folder = fs.openSync(this.folder, "r");
    fs.fsyncSync(folder);
    fs.closeSync(folder);
  }
}

/** Tells the staff what to do about one payment. */
interface Ticket extends Pick<Receipt, "reference" | "id" | "payer" | "amount"> {
  action: "serve" | "refund" | "review";
}

/**
 * Stands for the system that hands over goods, such as a kitchen's printer or a courier. It cannot join the
 * book's transactions, but it remembers what it has done. Here, to act is to append a ticket to a file.
 */
export class Counter {
  /** Orders. */
  readonly served = new Set<string>();
  /** Payments. */
  readonly settled = new Set<Hex>();
  readonly #file: number;

  constructor(folder: string) {
    this.#file = fs.openSync(join(folder, "counter.jsonl"), "a+");
    const bytes = fs.readFileSync(this.#file);
    // A crash may have left half a line, which is no ticket.
    const length = bytes.lastIndexOf("\n") + 1;
    fs.ftruncateSync(this.#file, length);
    fs.fsyncSync(this.#file);
    for (const line of bytes.toString("utf8", 0, length).split("\n").slice(0, -1)) this.#note(JSON.parse(line));
  }

  issue(action: Ticket["action"], { reference, id, payer, amount }: Receipt): void {
    const ticket = { action, reference, id, payer, amount };
    fs.appendFileSync(this.#file, `${JSON.stringify(ticket)}\n`);
    fs.fsyncSync(this.#file);
    this.#note(ticket);
    if (action === "serve") console.log("handing over", reference);
    else if (action === "refund") console.log("owing a refund of", formatAmount(amount), "to", formatAddress(payer));
    else console.log("received", formatAmount(amount), "as new money or a refund");
  }

  #note({ action, reference, id }: Ticket): void {
    this.settled.add(id);
    if (action === "serve") this.served.add(reference);
  }
}
