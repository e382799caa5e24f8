// Logins, by which a key reads its account where accounts are private: see docs/privacy.md.

import { utf8ToBytes } from "@noble/hashes/utils.js";
import type { Address, Hex, Purchase } from "./api.js";
import { Tag, bytes32, fromHex, hash, join, toBigInt, toHex, u8 } from "./bytes.js";
import { IndexError, RpcError } from "./errors.js";
import { purchaseId, randomSalt, signPaymentAsync } from "./purchase.js";
import { type Signer, accountOf, bare } from "./signer.js";
import { malformedUrl } from "./url.js";
import { type SharedAnswer, share } from "./wait.js";

/** A program's logins have the same terms for so long, so a passkey is asked once. They last as long again, which allows for a wrong clock. */
const PERIOD_SECONDS = 6 * 3600;
/** A payment's body follows its chain id and its lane. */
const BODY_AT = 33;
/** The tables whose keys begin with an account: standings, payouts, keyrings, keys, origins, freezes, codes' fences and refunds. */
const BY_ACCOUNT = /^0x(?:00|05|08|09|0a|0c|0f|14|15|1e|1f)([0-9a-f]{40})/;

/** Reports whether a node or an index would not answer, for lack of the right key or token. That says nothing of the account. */
export const isForbidden = (failure: unknown): boolean =>
  (failure instanceof RpcError || failure instanceof IndexError) &&
  ["forbidden", "unauthorized"].includes(failure.reason);

/**
 * Returns a text that serves as a token for the key's account, at the one node or index with that URL. It can only
 * read, and works until its expiry or until the key is revoked. It is for programs that cannot sign one.
 */
export async function newLogin(key: Signer, url: string, expiry: Date): Promise<string> {
  return signLogin(key, hostOf(url), Math.ceil(expiry.getTime() / 1000), randomSalt());
}

function hostOf(url: string): string {
  const page = (globalThis as { location?: { href: string } }).location?.href;
  if (!URL.canParse(url, page)) throw malformedUrl(url);
  const { protocol, hostname, port } = new URL(url, page);
  return `${hostname}:${port || (/^(https|wss):/.test(protocol) ? 443 : 80)}`;
}

async function signLogin(key: Signer, host: string, expiry: number, salt: Hex, signal?: AbortSignal): Promise<string> {
  const [chain_id, payee, name] = [toHex(hash(Tag.login)), toHex(new Uint8Array(20)), utf8ToBytes(host)];
  const terms: Purchase = { chain_id, payer: accountOf(key), payee, amount: "0", reference: "login", expiry, salt };
  const nonce = toBigInt(hash(Tag.login, bytes32(purchaseId(terms)), name).subarray(0, 8));
  const payment = fromHex(await signPaymentAsync(terms, key, 0, nonce, signal));
  return `kestrel_login_${toHex(join(u8(name.length), name, payment.subarray(BODY_AT))).slice(2)}`;
}

/** Returns a login that is never sent, has expired, and names no possible host. It serves as a key's secret for payouts. */
export const payoutLogin = (key: Signer): Promise<string> => signLogin(key, "payout", 0, toHex(new Uint8Array(8)));

let sessionSalt: Hex | undefined;
const signed = new WeakMap<Signer, Map<string, { expiry: number } & SharedAnswer<string>>>();

/** Returns this program's login by a key for a URL, and signs it only if there is no fresh one. */
export function sessionLogin(key: Signer, url: string, nowMs: number, signal?: AbortSignal): Promise<string> {
  sessionSalt ??= randomSalt();
  const [second, stagger] = [Math.floor(nowMs / 1000), parseInt(sessionSalt.slice(-4), 16)];
  const expiry = second - ((second + stagger) % PERIOD_SECONDS) + 2 * PERIOD_SECONDS;
  if (!signed.has(bare(key))) signed.set(bare(key), new Map());
  const [known, host] = [signed.get(bare(key))!, hostOf(url)];
  const name = accountOf(key) + host;
  if (known.get(name)?.expiry !== expiry) {
    const answer = signLogin(key, host, expiry, sessionSalt, signal);
    known.set(name, { expiry, answer, signal });
    answer.catch(() => known.delete(name));
  }
  return share(known.get(name)!, signal, () => sessionLogin(key, url, nowMs, signal));
}

/** What a question can be about. */
export interface About {
  account?: Address;
  accounts?: readonly string[] | undefined;
  keys?: Hex[];
  owner?: Address | undefined;
  subject?: string;
}

function accountsOf({ account, accounts = [], keys = [], owner, subject }: About): Set<string | undefined> {
  const ofRecords = keys.map((key) => `0x${BY_ACCOUNT.exec(key)?.[1]}`);
  return new Set([account, owner, subject?.split(" of ")[1], ...accounts, ...ofRecords]);
}

/** The keys with which one client reads accounts. */
export class Logins {
  readonly #kept = new Map<string, Signer[]>();
  readonly #lent = new Set<{ account: string; key: Signer }>();

  keep(key: Signer): void {
    const others = this.#kept.get(accountOf(key))?.filter(({ publicKey }) => publicKey !== key.publicKey) ?? [];
    this.#kept.set(accountOf(key), [...others, key]);
  }

  /** Reads an account with a key for as long as some work lasts. */
  async during<T>(key: Signer, account: Address, work: () => Promise<T>): Promise<T> {
    const loan = { account, key };
    this.#lent.add(loan);
    try {
      return await work();
    } finally {
      this.#lent.delete(loan);
    }
  }

  /** Returns a question with the logins for the accounts that it is about. */
  async addTo(question: About, url: string, nowMs: number, signal?: AbortSignal): Promise<object> {
    const accounts = accountsOf(question);
    const lent = [...this.#lent].filter(({ account }) => accounts.has(account)).map(({ key }) => key);
    const kept = [...accounts].flatMap((account) => this.#kept.get(account!) ?? []);
    const logins = new Set<string>();
    for (const key of [...lent, ...kept]) logins.add(await sessionLogin(key, url, nowMs, signal));
    return logins.size === 0 ? question : { ...question, logins: [...logins] };
  }
}
