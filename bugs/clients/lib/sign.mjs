// sign.mjs NODE_URL PAYEE: prints the id of a purchase of Alice's, and its signed bytes for lane 0.
import { readFileSync } from "node:fs";
import { Client, Key, purchaseId, signPayment } from "@kestrel/sdk";
const [url, payee] = process.argv.slice(2), kestrel = await Client.connect({ urls: [url] }), key = Key.fromSeed(readFileSync("alice.key", "utf8"));
const purchase = kestrel.prepare({ payer: key.address, payee, amount: "3500000" });
console.log(purchaseId(purchase), signPayment(purchase, key, 0)); kestrel.close();
