// A read node and an index that keep accounts private, as the files in deploy/ set them up.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import {
  Client,
  Index,
  Key,
  P256Key,
  RequestExpiredError,
  type Signer,
  isForbidden,
  mandate,
  newLogin,
  onBehalfOf,
} from "../src/index.js";
import { Devnet, Program, dated } from "./devnet.js";

const devnet = new Devnet();
const services: Program[] = [];
let [node, index] = ["", ""];

/** Starts a service on a port of its own choice, and returns its URL once it is ready. */
async function serve(...args: string[]): Promise<string> {
  const common = ["--listen", "127.0.0.1:0", "--access", `${devnet.folder}/access.toml`];
  const service = new Program("sh", "-c", 'exec "$@" 2>&1', "sh", devnet.kestrel, ...args, ...common);
  services.push(service);
  let address;
  while (!address) address = /(?:serving|started).*?(127\.0\.0\.1:\d+)/.exec(await service.line())?.[1];
  while (!(await fetch(`http://${address}/readyz`)).ok) await sleep(50);
  return `http://${address}`;
}

before(async () => {
  await devnet.start(1, 1);
  const { folder, validators } = devnet;
  writeFileSync(`${folder}/access.toml`, "");
  const chain = ["--genesis", `${folder}/network/genesis`, "--data", `${folder}/private`, "--seeds", validators[0]!];
  const files = ["--database", `${folder}/private.db`, "--token-file", `${folder}/private.token`];
  node = await serve("reader", "--open-to", "payers", ...chain);
  index = await serve("index", "--open-to", "payers", "--node", validators[0]!, ...files);
});

after(async () => {
  await Promise.all(services.map((service) => service.stop("SIGTERM")));
  await devnet.stop();
});

test("a stranger pays, a key reads its own account, and nobody reads another's", { timeout: 180_000 }, async (t) => {
  const [customer, shop] = [devnet.key(0), devnet.key(1)];
  const client = await Client.connect({ urls: [node] });
  t.after(() => client.close());
  const locked = { level: "locked" } as const;
  const request = client.newRequest({ payee: shop.address, amount: 5_000_000n });
  const sale = await client.payRequest(customer, request, locked);
  assert.equal((await client.waitForRequest(request, locked)).id, sale.id);
  const desk = Key.generate();
  await client.keys.authorize(shop, desk.address, { rights: ["refund"], budget: 1n }, locked);
  const part = { payment: sale.id, amount: 1n, reference: "by a key that may only refund" };
  await client.refund(onBehalfOf(shop.address, desk), new Index({ url: index }), part, locked);
  await client.refund(shop, new Index({ url: index }), { payment: sale.id, all: true }, locked);
  const payout = { id: dated("wages"), rows: [{ payee: customer.address, amount: 1_000_000n }] };
  for (const state of ["paid", "already_paid"]) assert.equal((await client.payOut(shop, payout))[0]!.state, state);
  await assert.rejects(client.balance(shop.address), isForbidden);
  await assert.rejects(client.follow({ accounts: [shop.address] }).next(), isForbidden);
  await assert.rejects(new Index({ url: index, keys: [customer] }).history(shop.address), isForbidden);
  const token = await newLogin(shop, node, new Date(Date.now() + 3_600_000));
  await assert.rejects(new Index({ url: index, token }).history(shop.address), isForbidden);

  const gym = Key.generate();
  await client.keys.authorize(shop, gym.address, mandate(gym.address, 1_000_000n, "month"), locked);
  await client.keys.revoke(onBehalfOf(shop.address, gym), gym.address, locked);

  const [chip, ethereum] = [await P256Key.generate(), devnet.ethereumSigner()];
  let prompts = 0;
  const phone: Signer = { publicKey: chip.publicKey, sign: (challenge) => (prompts++, chip.sign(challenge)) };
  const till = onBehalfOf(shop.address, phone);
  await client.keys.authorize(shop, chip.address, { rights: ["refund"], budget: 1_000_000n }, locked);
  for (const key of [till, ethereum]) client.logIn(key);
  assert.equal((await client.balance(ethereum.publicKey)).balance, "0");
  assert.notEqual((await client.balance(shop.address)).balance, "0");
  const { payments } = await new Index({ url: index, keys: [till] }).history(shop.address);
  assert.ok(payments.some(({ id }) => id === sale.id));
  const events = client.follow({ accounts: [shop.address] });
  await events.next();
  assert.ok(prompts <= 2, "one prompt serves every host, unless a period of logins has just ended");
  await client.keys.revoke(shop, chip.address, locked);
  await assert.rejects(async () => {
    for await (const _ of events);
  }, isForbidden);
});

test("a request whose salt a stranger has found is still not theirs to ask about", async (t) => {
  const client = await Client.connect({ urls: [node] });
  t.after(() => client.close());
  const sale = { payee: Key.generate().address, amount: 5_000_000n, reference: "order 17", lifetimeMs: 4000 };
  const [request, other] = [client.newRequest(sale), client.newRequest(sale)];
  const paid = await client.payRequest(devnet.key(0), request);
  assert.equal((await client.waitForRequest(request)).id, paid.id);
  await assert.rejects(client.waitForRequest({ ...request, nonce: other.nonce }), RequestExpiredError);
});
