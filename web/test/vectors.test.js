// The page's wallet against docs/vectors.json. It needs no browser, because Node has the same WebCrypto.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { purchaseFor, signerOf } from "../js/protocol.js";

const vectors = JSON.parse(readFileSync(new URL("../../docs/vectors.json", import.meta.url), "utf8"));
const { payer } = vectors.keys;

// Makes a wallet as the page does, but with the vectors' key in place of a random one.
async function payersWallet() {
  const base64 = (hex) => Buffer.from(hex.slice(2), "hex").toString("base64url");
  const key = { kty: "OKP", crv: "Ed25519", x: base64(payer.public_key) };
  const publicKey = await crypto.subtle.importKey("jwk", key, "Ed25519", true, ["verify"]);
  const privateKey = await crypto.subtle.importKey("jwk", { ...key, d: base64(payer.seed) }, "Ed25519", false, ["sign"]);
  return signerOf({ publicKey, privateKey });
}

test("the wallet has the vectors' address", async () => {
  assert.equal((await payersWallet()).address, payer.address);
});

test("each request gives the vectors' purchase id", async () => {
  const wallet = await payersWallet();
  for (const { uri, id } of vectors.requests.valid) assert.equal((await purchaseFor(uri, 0, wallet)).id, id);
});

test("each signed payment has the vectors' bytes", async (t) => {
  const wallet = await payersWallet();
  const random = t.mock.method(crypto, "getRandomValues");
  for (const { id, lane, nonce, encoded } of vectors.payments) {
    const { uri } = vectors.requests.valid.find((request) => request.id === id);
    random.mock.mockImplementation((bytes) => {
      new DataView(bytes.buffer).setBigUint64(0, BigInt(nonce));
      return bytes;
    });
    assert.equal(await (await purchaseFor(uri, 0, wallet)).sign(lane), encoded);
  }
});
