// The bytes that a wallet signs, as docs/protocol.md gives them, on the browser's own cryptography.

const tags = { address: 2, purchase: 3, payment: 4 };
const ed25519 = 1;
const lifetimeSeconds = 10;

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

export function formatAmount(millionths) {
  const digits = String(millionths).padStart(7, "0");
  return `${BigInt(digits.slice(0, -6)).toLocaleString("en")}.${digits.slice(-6).replace(/0{1,4}$/, "")}`;
}

// The private key cannot be exported, and ends with the page.
export async function newWallet() {
  const { publicKey, privateKey } = await crypto.subtle.generateKey("Ed25519", false, ["sign", "verify"]);
  const key = await bytesOf(crypto.subtle.exportKey("raw", publicKey));
  return { key, privateKey, address: toHex((await hash(tags.address, key)).slice(-20)) };
}

// A purchase executes at most once, whatever lanes it is signed for. Its expiry counts from
// the chain's present slot, and sendUntil is about the same moment on the clock of performance.now.
export async function newPurchase(chainId, slot, wallet, { payee, amount, reference }) {
  const expiry = Math.ceil((slot * slotMillis) / 1000) + lifetimeSeconds;
  const sendUntil = performance.now() + lifetimeSeconds * 1000;
  const text = new TextEncoder().encode(reference);
  const terms = [...fromHex(payee), ...bigEndian(amount, 8), ...bigEndian(expiry, 4), ...fromHex(randomHex(8)), text.length, ...text];
  const sum = await hash(tags.purchase, [...fromHex(chainId), ...fromHex(wallet.address), ...terms]);
  const id = [...bigEndian(expiry, 4), ...sum.slice(4)];

  async function sign(lane) {
    const nonce = fromHex(randomHex(8));
    const digest = await hash(tags.payment, [...id, lane, ...nonce]);
    const signature = await bytesOf(crypto.subtle.sign("Ed25519", wallet.privateKey, Uint8Array.from(digest)));
    return toHex([...fromHex(chainId), lane, ed25519, ...wallet.key, ...nonce, ...terms, ...signature]);
  }
  return { id: toHex(id), sendUntil, sign };
}
