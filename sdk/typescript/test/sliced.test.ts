import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import * as sdk from "../src/index.js";
import { Devnet } from "./devnet.js";

const devnet = new Devnet();
before(() => devnet.start(1));
after(() => devnet.stop());

test(
  "a shop joins a home, sells and follows its account through a sliced node alone",
  { timeout: 180_000 },
  async (t) => {
    const client = await sdk.Client.connect({ urls: devnet.sliced });
    t.after(() => client.close());
    const [keeper, shop, shopper] = [devnet.key(0), devnet.key(1), devnet.key(2)];
    await client.admitToHome(keeper, shop.address, { level: "final" });
    const joined = await client.setHome(shop, keeper.address, { level: "final" });

    await client.time();
    const request = client.newRequest({ payee: shop.address, amount: 5n });
    const [seen, paid] = await Promise.all([
      client.waitForRequest(request, { level: "final" }),
      client.payRequest(shopper, request),
    ]);
    assert.equal(seen.id, paid.id);
    for await (const event of client.follow({ accounts: [shop.address], from_seq: joined.seq + 1 })) {
      if (!event.receipts?.length) continue;
      assert.deepEqual(
        event.receipts.map(({ id, index }) => [id, index]),
        [[paid.id, seen.index]],
      );
      break;
    }
  },
);
