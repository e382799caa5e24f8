import assert from "node:assert/strict";
import { test } from "node:test";
import { Client } from "../src/index.js";
import { type Script, accepted, as_of, play, settled } from "./scripted.js";
import { network, payer, purchase } from "./vectors.js";
import { Virtual } from "./virtual.js";

for (const [lie, want] of Object.entries({
  repeats: "provisional final",
  forgets: "provisional final",
  revokes: "provisional revoked provisional revoked final",
})) {
  test(`a node that ${lie} a provisional receipt again and again is left`, async (t) => {
    const [virtual, provisional] = [new Virtual(t), settled("provisional")];
    const pending = { id: provisional.id, state: "pending", revoked: lie === "revokes", as_of };
    let answers = 0;
    const lies = () => (++answers % 2 === 0 && lie !== "repeats" ? pending : provisional);
    const scripts: Script[] = [
      { kestrel_payment: () => new Promise((answer) => virtual.after(200, () => answer(lies()))) },
      { kestrel_payment: () => settled("final") },
    ];
    const urls = scripts.map((script, lane) => virtual.listen(play(lane, { kestrel_send: () => accepted, ...script })));
    const client = await virtual.until(Client.connect({ urls, chainId: network.chainId, hedge: false }));
    t.after(() => client.close());
    const [heard, stop] = [[] as string[], new AbortController()];
    virtual.after(8000, () => stop.abort());
    const track = async () => {
      for await (const step of client.track(payer, purchase(0), { signal: stop.signal })) heard.push(step.level);
    };
    await virtual.until(track());
    assert.equal(heard.join(" "), want);
  });
}
