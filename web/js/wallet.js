// The till's wallet. Its key is made in the browser and stays there: scripts can sign with it, but cannot read it.
import { WebCryptoKey } from "./sdk.js";

export async function openWallet() {
  const fresh = await WebCryptoKey.generate();
  // Where storage is forbidden, the wallet ends with the page.
  return keep(fresh.pair).then(WebCryptoKey.fromPair, () => fresh);
}

// shopSeed returns the secret of the till's shop. It is not hidden, so that a person can save it and make refunds.
export function shopSeed() {
  const fresh = `0x${[...crypto.getRandomValues(new Uint8Array(32))].map((byte) => byte.toString(16).padStart(2, "0")).join("")}`;
  try {
    return (localStorage.shop ??= fresh);
  } catch {
    return fresh;
  }
}

let orders = 0;

// nextOrder numbers the shop's orders. The count lasts as long as the shop, and all its tabs share it.
export function nextOrder() {
  orders++;
  try {
    return (localStorage.orders = orders = Math.max(orders, (Number(localStorage.orders) || 0) + 1));
  } catch {
    return orders;
  }
}

// keep returns the pair of keys that IndexedDB holds, after storing this one if it holds none.
async function keep(pair) {
  const opening = indexedDB.open("kestrel");
  opening.onupgradeneeded = () => opening.result.createObjectStore("keys");
  const keys = (await resultOf(opening)).transaction("keys", "readwrite").objectStore("keys");
  const stored = await resultOf(keys.get("wallet"));
  if (!stored) await resultOf(keys.add(pair, "wallet"));
  return stored ?? pair;
}

const resultOf = (request) => new Promise((resolve, reject) => {
  request.onsuccess = () => resolve(request.result);
  request.onerror = () => reject(request.error);
});
