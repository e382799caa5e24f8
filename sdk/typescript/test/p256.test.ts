import assert from "node:assert/strict";
import { test } from "node:test";
import { fromHex, toHex } from "../src/bytes.js";
import * as sdk from "../src/index.js";
import { Keys } from "../src/keys.js";
import { sessionLogin } from "../src/login.js";
import { encodeCredential } from "../src/p256.js";
import { network, purchase, vectors } from "./vectors.js";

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

test("a call that shares a prompt outlives the one that opened it", async () => {
  const key = await sdk.P256Key.generate();
  const device: sdk.Signer = {
    publicKey: key.publicKey,
    sign: (digest, signal) => key.sign(digest).finally(() => signal?.throwIfAborted()),
  };
  for (const call of [
    (signal?: AbortSignal) =>
      sdk.signPaymentAsync(purchase(0), sdk.onBehalfOf(purchase(0).payer, device), 0, 1n, signal),
    (signal?: AbortSignal) => sessionLogin(device, "https://node.example", 1e12, signal),
  ]) {
    const impatient = new AbortController();
    const [first, second] = [call(impatient.signal), call()];
    impatient.abort();
    await Promise.all([assert.rejects(first), second]);
  }
});

test("a passkey that could never pay gets no address", async (t) => {
  const spki = await crypto.subtle.exportKey("spki", (await sdk.P256Key.generate()).pair.publicKey);
  const original = Object.getOwnPropertyDescriptor(globalThis, "navigator") ?? { value: undefined };
  t.after(() => Object.defineProperty(globalThis, "navigator", original));
  const register = (first: object, flags: number) => {
    const create = async ({ publicKey }: any) => {
      const challenge = Buffer.from(publicKey.challenge).toString("base64url");
      const clientDataJSON = Buffer.from(JSON.stringify({ ...first, type: "webauthn.create", challenge, origin: "" }));
      const getAuthenticatorData = () => new Uint8Array(37).fill(flags);
      return { rawId: [1], response: { clientDataJSON, getAuthenticatorData, getPublicKey: () => spki } };
    };
    Object.defineProperty(globalThis, "navigator", { value: { credentials: { create } }, configurable: true });
    return sdk.Passkey.create({ name: "wallet", rpId: "wallet.example" });
  };
  await register({}, 0b101);
  await assert.rejects(register({ origin: "" }, 0b101), /could never pay/);
  await assert.rejects(register({}, 0b001), /could never pay/);
});

test("a passkey's user has time for the prompt at a change of keys", async () => {
  const key = await sdk.P256Key.generate();
  const chain: any = { network, time: async () => 1e12, pay: async (_: unknown, sent: unknown) => sent };
  const { expiry } = await new Keys(chain, async () => ({ version: 0 }) as any).authorize(key, address, {
    rights: ["pay"],
  });
  assert.equal(expiry, 1e9 + 50);
});
