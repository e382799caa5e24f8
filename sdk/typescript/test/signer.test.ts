import assert from "node:assert/strict";
import { test } from "node:test";
import { type Signer, SignerError, UndecidedError, WebCryptoKey, signPaymentAsync } from "../src/index.js";
import { accepted, connectWithoutHedging as connect, refusal, settled } from "./scripted.js";
import { payer, purchase, vectors } from "./vectors.js";

const signingWith = (sign: Signer["sign"]): Signer => ({ publicKey: payer.publicKey, sign });
const cancelled = new Error("the customer cancelled");

test("a WebCrypto key signs the vectors' bytes", async () => {
  const base64 = (hex: string) => Buffer.from(hex.slice(2), "hex").toString("base64url");
  const jwk = { kty: "OKP", crv: "Ed25519", x: base64(payer.publicKey) };
  const key = await WebCryptoKey.fromPair({
    publicKey: await crypto.subtle.importKey("jwk", jwk, "Ed25519", true, ["verify"]),
    privateKey: await crypto.subtle.importKey("jwk", { ...jwk, d: base64(payer.exportSeed()) }, "Ed25519", false, [
      "sign",
    ]),
  });
  const { lane, nonce, encoded } = vectors.payments[0];
  assert.equal(key.address, payer.address);
  assert.equal(await signPaymentAsync(purchase(0), key, lane, BigInt(nonce)), encoded);
});

test("a generated WebCrypto key cannot be exported", async () => {
  const { pair } = await WebCryptoKey.generate();
  await assert.rejects(crypto.subtle.exportKey("pkcs8", pair.privateKey));
});

test("pay stops if the signer fails before any send", async (t) => {
  let sends = 0;
  const client = await connect(t, { kestrel_send: () => (sends++, accepted) });
  for (const sign of [() => Promise.reject(cancelled), async () => new Uint8Array(64)]) {
    await assert.rejects(client.pay(signingWith(sign), purchase(0)), SignerError);
  }
  assert.equal(sends, 0);
});

test("pay waits for an earlier send if the signer fails later", async (t) => {
  let asked = 0;
  const client = await connect(t, {
    kestrel_send: refusal("outcome_unknown", "elsewhere"),
    kestrel_payment: () => settled("final"),
  });
  const signer = signingWith(async (digest) => (++asked === 1 ? payer.sign(digest) : Promise.reject(cancelled)));
  assert.equal((await client.pay(signer, purchase(0))).level, "final");
  assert.equal(asked, 2);
});

test("pay does not wait for a signer past its signal", async (t) => {
  const [client, stop] = [await connect(t, {}), new AbortController()];
  const signer = signingWith(() => new Promise(() => stop.abort()));
  await assert.rejects(client.pay(signer, purchase(0), { signal: stop.signal }), UndecidedError);
});
