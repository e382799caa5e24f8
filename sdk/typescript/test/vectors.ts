import { readFileSync } from "node:fs";
import { fileURLToPath } from "node:url";
import { Key, Network, type Purchase } from "../src/index.js";

/** The tests run from sdk/typescript/dist/test. */
export const repository = fileURLToPath(new URL("../../../../", import.meta.url));

export const vectors = JSON.parse(readFileSync(`${repository}docs/vectors.json`, "utf8"));
export const network = new Network(vectors.genesis.genesis);
export const payer = Key.fromSeed(vectors.keys.payer.seed);

/** The vectors' first purchase is paid, and their second declined. */
export function purchase(index: number): Purchase {
  return { chain_id: network.chainId, ...vectors.payments[index].purchase };
}

export const order = { payer: payer.address, payee: purchase(0).payee, amount: purchase(0).amount };
