// The bytes that a wallet signs, as docs/protocol.md gives them, on the browser's own cryptography.

const tags = { address: 2, purchase: 3, payment: 4 };
const ed25519 = 1;
const idSuffix = new TextEncoder().encode("pay"); // Ends every purchase's id, so that no node takes a transaction's hash for one.

export const slotMillis = 500;
export const proposerOf = (header) => (header.term % 256) - 1;
export const settles = (receipt) => receipt.outcome === "paid" || receipt.outcome === "declined";

const toHex = (bytes) => `0x${Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("")}`;
const fromHex = (hex) => hex.slice(2).match(/../g).map((pair) => parseInt(pair, 16));
const bigEndian = (value, size) => fromHex(`0x${value.toString(16).padStart(2 * size, "0")}`);
const bytesOf = async (promise) => [...new Uint8Array(await promise)];
const hash = (tag, bytes) => bytesOf(crypto.subtle.digest("SHA-256", Uint8Array.from([tag, ...bytes])));

export const randomHex = (size) => toHex(crypto.getRandomValues(new Uint8Array(size)));

export function parseAmount(text) {
  const [whole, fraction = ""] = text.split(".");
  return BigInt(whole + fraction.padEnd(6, "0"));
}

// signerOf returns a signer, in the SDK's sense, for a pair of WebCrypto keys. It never sees the private key's bytes.
export async function signerOf({ publicKey, privateKey }) {
  const key = await bytesOf(crypto.subtle.exportKey("raw", publicKey));
  return {
    publicKey: toHex(key),
    address: toHex((await hash(tags.address, key)).slice(-20)),
    sign: async (digest) => new Uint8Array(await crypto.subtle.sign("Ed25519", privateKey, digest)),
  };
}

// The shop's side: a payment request for one order, as a URI. Every call makes a different one.
// Its expiry counts from the chain's present slot.
export function newRequest(chainId, slot, { payee, amount, reference, lifetimeSeconds }) {
  const expiry = Math.ceil((slot * slotMillis) / 1000) + lifetimeSeconds;
  const text = encodeURIComponent(reference).replace(/[!'()*]/g, (sign) => `%${sign.charCodeAt(0).toString(16).toUpperCase()}`);
  return `kestrel:${payee}?amount=${amount}&reference=${text}&expiry=${expiry}&salt=${randomHex(8)}&chain=${chainId}`;
}

// The wallet's side. The same request always gives the same purchase, which executes at most once, whatever
// lanes it is signed for. This reads only the page's own requests: the SDK's parseRequest checks a stranger's.
export async function purchaseFor(request, slot, wallet) {
  const { pathname: payee, searchParams } = new URL(request);
  const { amount, reference, salt, chain: chainId } = Object.fromEntries(searchParams);
  const expiry = Number(searchParams.get("expiry"));
  // About the moment of the expiry, on the clock of performance.now.
  const sendUntil = performance.now() + expiry * 1000 - slot * slotMillis;
  const text = new TextEncoder().encode(reference);
  const terms = [...fromHex(payee), ...bigEndian(BigInt(amount), 8), ...bigEndian(expiry, 4), ...fromHex(salt), text.length, ...text];
  const sum = await hash(tags.purchase, [...fromHex(chainId), ...fromHex(wallet.address), ...terms]);
  const id = [...bigEndian(expiry, 4), ...sum.slice(4, -idSuffix.length), ...idSuffix];

  async function sign(lane) {
    const nonce = fromHex(randomHex(8));
    const digest = await hash(tags.payment, [...id, lane, ...nonce]);
    const signature = await wallet.sign(Uint8Array.from(digest));
    return toHex([...fromHex(chainId), lane, ed25519, ...fromHex(wallet.publicKey), ...nonce, ...terms, ...signature]);
  }
  return { id: toHex(id), sendUntil, sign };
}
