import assert from "node:assert/strict";
import { test } from "node:test";
import { fromHex, toHex } from "../src/bytes.js";
import * as sdk from "../src/index.js";
import { encodeCredential } from "../src/p256.js";
import { purchase, vectors } from "./vectors.js";

const { public_key, address, plain, webauthn, send_key } = vectors.p256;
const assertion = {
  authenticatorData: fromHex(webauthn.authenticator_data),
  clientDataJSON: new TextEncoder().encode(webauthn.client_data_json),
  signature: fromHex(webauthn.der),
};

test("P-256 credentials have the bytes of the vectors", () => {
  assert.equal(sdk.addressOf(public_key), address);
  for (const [vector, answer] of [
    [plain, fromHex(plain.der)],
    [webauthn, assertion],
  ]) {
    const credential = toHex(encodeCredential(fromHex(public_key), fromHex(vector.challenge), answer));
    assert.ok(vector.payment.encoded.includes(credential.slice(4) + send_key.public_key.slice(2)));
    assert.throws(() => encodeCredential(fromHex(public_key), new Uint8Array(32), answer), /not verify|this challenge/);
  }
});

test("a P-256 key is asked once for each purchase, and again only after it has failed", async () => {
  const key = await sdk.P256Key.generate();
  let prompts = 0;
  const device: sdk.Signer = {
    publicKey: key.publicKey,
    sign: (digest) => (++prompts === 1 ? Promise.reject(new Error("cancelled")) : key.sign(digest)),
  };
  const sign = (index: number, lane: number) =>
    sdk.signPaymentAsync(purchase(index), sdk.onBehalfOf(purchase(0).payer, device), lane);
  await assert.rejects(sign(0, 0), sdk.SignerError);
  const sends = [...(await Promise.all([sign(0, 0), sign(0, 1)])), await sign(0, 2)];
  assert.deepEqual([prompts, new Set(sends).size], [2, 3]);
  await sign(1, 0);
  assert.equal(prompts, 3);
});
