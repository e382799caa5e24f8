import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import * as sdk from "../src/index.js";
import { admitKind, removeKind, setHomeKind } from "../src/kind-home.js";
import { detailsOf } from "../src/sale.js";
import { Devnet } from "./devnet.js";
import { network, vectors } from "./vectors.js";

const devnet = new Devnet();
before(() => devnet.start(1));
after(() => devnet.stop());

test("changes to homes have the ids and keys of the vectors", () => {
  for (const [i, kind] of [setHomeKind, admitKind, removeKind].entries()) {
    const { purchase, id, home_key } = vectors.version_5.homes[i];
    assert.deepEqual(detailsOf(kind), purchase.details);
    assert.equal(sdk.purchaseId({ chain_id: network.chainId, ...purchase }), id);
    assert.equal(sdk.homeKey(purchase.payer), home_key);
  }
});

test("a shop joins a home that has admitted it, and leaves or is removed", { timeout: 180_000 }, async (t) => {
  const client = await sdk.Client.connect({ urls: devnet.validators });
  t.after(() => client.close());
  const [keeper, shop] = [devnet.key(0), devnet.key(1)];
  await assert.rejects(client.setHome(shop, keeper.address), { reason: "not_admitted" });
  await assert.rejects(client.setHome(shop, undefined as never), sdk.MalformedError);
  for (const end of [() => client.setHome(shop, null), () => client.removeFromHome(keeper, shop.address)]) {
    await client.admitToHome(keeper, shop.address, { level: "final" });
    assert.deepEqual(sdk.postings(await client.setHome(shop, keeper.address, { level: "final" })), []);
    assert.equal(await client.home(shop.address), keeper.address);
    await client.wait((await end()).id, { level: "final" });
    assert.equal(await client.home(shop.address), undefined);
  }
});
