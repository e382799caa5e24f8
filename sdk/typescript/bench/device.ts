// A till or a wallet in a process of its own, for taps.ts. It takes a key file, reads one command from
// each line, and prints a line when that is done. go/main.go is the same with the Go client.

import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { Client, Key, formatRequest, parseRequest } from "../src/index.js";

const key = Key.fromSeed(readFileSync(process.argv[2]!, "utf8"));
let client: Client;

const commands: Record<string, (...words: string[]) => Promise<string | void>> = {
  connect: async (...urls) => void (client = await Client.connect({ urls })),
  request: async () => formatRequest(client.newRequest({ payee: key.address, amount: 1n })),
  await: async (uri) => void (await client.waitForRequest(parseRequest(uri), { level: "provisional" })),
  pay: async (uri) => void (await client.payRequest(key, parseRequest(uri), { level: "provisional" })),
  async tap(uri, ...urls) {
    const request = parseRequest(uri);
    await Client.tap({ urls, chainId: request.chain_id }, key, request, 0, { level: "provisional" });
  },
  async follow() {
    for await (const event of client.follow({ accounts: [key.address], quiet: true })) {
      if (event.type === "partial" && event.receipts?.length) return;
    }
  },
  async payroll(payee, rows, atOnce) {
    let left = Number(rows);
    const work = async () => {
      while (left-- > 0) await client.pay(key, client.prepare({ payer: key.address, payee, amount: 1n }));
    };
    await Promise.all(Array.from({ length: Number(atOnce) }, work));
  },
};

console.log("started");
for await (const line of createInterface(process.stdin)) {
  const [verb = "", ...words] = line.split(" ");
  console.log((await commands[verb]!(...words)) ?? "");
}
process.exit();
