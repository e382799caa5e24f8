// Reading and changing an account's keys, mandates and guardian.

import type { Amount, AsOf, Hex, ProvenReceipt, Purchase, Records } from "./api.js";
import { toHex } from "./bytes.js";
import { ownAttemptExpired } from "./declines.js";
import {
  DeclinedError,
  DeniedError,
  ExpiredError,
  MalformedError,
  NoSuchKeyError,
  OldProtocolError,
} from "./errors.js";
import { ALL_RIGHTS, type Grant, checkBound, encodeGrant } from "./grant.js";
import {
  type AccountKey,
  type Keyring,
  grantKey,
  haltsKey,
  keyringKey,
  originKey,
  readAccountKey,
  readKeyring,
  readSponsors,
} from "./keyring.js";
import { type Guardian, type KeyChange, keyChangeDetails, keyTag } from "./kind-keys.js";
import { parseAddress } from "./money.js";
import { LEVEL_OPTIONS, type LevelOptions, type Options, checkMembers } from "./options.js";
import { lifetimeFor, randomSalt } from "./purchase.js";
import { type Signer, accountOf, keyAddress } from "./signer.js";
import { Turns } from "./turns.js";
import { sleep } from "./wait.js";

const LOCK_POLL_MS = 50;

const MAX_DELAY_DAYS = 366;
const MOST_KEPT = 65;
const KEEPS_ONLY_SINCE = 5;

/** `keys` includes the first key, unless that has been revoked, and may include expired ones. */
export interface AccountKeys extends Keyring {
  keys: AccountKey[];
  as_of: AsOf;
}

/** The part of a client that this needs. */
interface Chain {
  readonly network: { chainId: Hex; committees: readonly { protocol: number }[] };
  time(options: Options): Promise<number>;
  records(keys: Hex[], options: LevelOptions): Promise<Records>;
  pay(key: Signer, purchase: Purchase, options: LevelOptions): Promise<ProvenReceipt>;
}

/** Makes a read of an account with a key. */
type ReadAs = <T>(key: Signer, account: Hex, read: () => Promise<T>) => Promise<T>;

/**
 * Is `Client.keys`. A key is named by its address: see `addressOf`. An account can change its keys once it has
 * received money. The changes throw what `Client.pay` does, but an UndecidedError for an expiry.
 */
export class Keys {
  readonly #chain: Chain;
  readonly #readAs: ReadAs;
  readonly #authorizations = new Turns();

  constructor(chain: Chain, readAs: ReadAs) {
    this.#chain = chain;
    this.#readAs = readAs;
  }

  /** Returns an account's keys and its guardian. It is a current node's word, as `Client.balance` is. */
  async list(account: string, options: LevelOptions = {}): Promise<AccountKeys> {
    const { signal } = checkMembers(options, LEVEL_OPTIONS);
    const address = parseAddress(account);
    const now = Math.floor((await this.#chain.time({ signal })) / 1000);
    // Ask until one answer holds the keyring and all the keys that it lists.
    for (let asked: Hex[] = []; ;) {
      const { records, as_of } = await this.#chain.records([keyringKey(address), ...asked], options);
      const valueOf = (name: Hex) => records.find(({ key }) => key === name)?.value;
      const value = valueOf(keyringKey(address));
      const halted = await this.#halted(readKeyring(address, value, 0), signal);
      const { listed, ...ring } = readKeyring(address, value, now, halted);
      const needed = listed.map((key) => grantKey(address, key));
      if (needed.every((name) => asked.includes(name))) {
        const keys = listed.map((key, i) => readAccountKey(key, valueOf(needed[i]!) ?? "0x", now));
        if (ring.root) keys.unshift({ key: ring.root, rights: ALL_RIGHTS, spent: "0" });
        return { ...ring, keys, as_of };
      }
      asked = needed;
    }
  }

  /** Lets a key sign for the manager's account, or replaces what it may do. Use the key with `onBehalfOf`. */
  async authorize(
    manager: Signer,
    key: string,
    grant: Grant<Amount | bigint>,
    options: LevelOptions = {},
  ): Promise<ProvenReceipt> {
    const { signal } = checkMembers(options, LEVEL_OPTIONS);
    checkBound(grant);
    const account = accountOf(manager);
    const change = { action: "authorize_key", key: parseAddress(key), grant } as const;
    return this.#authorizations.take(account, signal, () => this.#change(manager, account, change, options));
  }

  /**
   * Takes all authority from a key, which may be the first. Any key can revoke itself. No authorization that was
   * signed earlier can execute afterwards. That also holds if it throws a NoSuchKeyError. From version 4 the keys and the
   * guardian that it has added go with it, unless the manager is the key itself, or one that it added after them.
   */
  async revoke(manager: Signer, key: string, options: LevelOptions = {}): Promise<ProvenReceipt> {
    const { signal } = checkMembers(options, LEVEL_OPTIONS);
    const [account, address] = [accountOf(manager), parseAddress(key)];
    const revoke = () => this.#change(manager, account, { action: "revoke_key", key: address }, options);
    if (address === keyAddress(manager)) return revoke(); // It may be one that cannot read.
    const before = await this.#latest(manager, account, signal);
    if (before.keys.some(({ key }) => key === address)) return revoke();
    const added = await this.#readAs(manager, account, () => this.#descendants(before, address, signal));
    const receipt = await revoke();
    if (added.length > 0) {
      const after = this.#readAs(manager, account, () => this.list(account, { level: receipt.level, signal }));
      // Even if that fails, the key was once the account's, and the revocation is made.
      const left = await after.then(originsOf, (): Hex[] => []);
      if (added.some((origin) => !left.includes(origin))) return receipt;
    }
    throw new NoSuchKeyError();
  }

  /**
   * Removes all that a thief may have added to the owner's account, in one change that no other can fend off. It keeps the
   * owner key that signs, those of the `keys` whose grants are still as given, and the `guardian` if that is still the
   * account's. It cancels any pending recovery or change of guardian. Take the keys from `list`, and check their grants first.
   * While the account is stopped, a guardian that is not kept goes only after its delay. It needs version 5 of the protocol.
   */
  async keepOnly(
    owner: Signer,
    kept: { keys?: readonly AccountKey[]; guardian?: Guardian },
    options: LevelOptions = {},
  ): Promise<ProvenReceipt> {
    const { signal } = checkMembers(options, LEVEL_OPTIONS);
    const { keys = [], guardian } = checkMembers(kept, { keys: 1, guardian: 1 });
    if (!Array.isArray(keys) || keys.length > MOST_KEPT || keys.some((key) => !key?.rights))
      throw new MalformedError(`keys is a list of at most ${MOST_KEPT} keys with their grants, as \`list\` gives them`);
    const keep = keys.map(({ key, spent, since, ...grant }) => keyTag(parseAddress(key), grant));
    await this.#chain.time({ signal }); // Its answer also tells of a switch.
    if (this.#chain.network.committees.at(-1)!.protocol < KEEPS_ONLY_SINCE)
      throw new OldProtocolError("before version 5 of the protocol, revoke each key by itself");
    const named = guardian && { ...guardian, account: parseAddress(guardian.account) };
    return this.#change(owner, accountOf(owner), { action: "keep_only_keys", keep, guardian: named }, options);
  }

  /** Names the owner's guardian, or with null removes it. While the account is stopped, that waits for the old guardian's delay. */
  async setGuardian(
    owner: Signer,
    guardian: { account: string; delay_seconds: number } | null,
    options: LevelOptions = {},
  ): Promise<ProvenReceipt> {
    const change: KeyChange = { action: "set_guardian" };
    if (guardian !== null) {
      const { account, delay_seconds } = checkMembers(guardian, { account: 1, delay_seconds: 1 });
      change.guardian = { account: parseAddress(account), delay_seconds };
      if (change.guardian.account === accountOf(owner)) throw new MalformedError("a guardian must be another account");
      if (!(delay_seconds >= 1 && delay_seconds <= MAX_DELAY_DAYS * 86_400)) {
        throw new MalformedError(`a guardian's delay must be from a second to ${MAX_DELAY_DAYS} days`);
      }
    }
    return this.#change(owner, accountOf(owner), change, options);
  }

  /** Objects to the recovery that the guardian has begun. It does not end a stop. */
  async cancelRecovery(owner: Signer, options: LevelOptions = {}): Promise<ProvenReceipt> {
    return this.#change(owner, accountOf(owner), { action: "cancel_recovery" }, options);
  }

  /** Keeps all of an account's keys from spending. The account can still receive. */
  async stop(guardian: Signer, account: string, options: LevelOptions = {}): Promise<ProvenReceipt> {
    return this.#change(guardian, account, { action: "stop_account" }, options);
  }

  /** Ends an account's stop, and cancels its recovery. */
  async resume(guardian: Signer, account: string, options: LevelOptions = {}): Promise<ProvenReceipt> {
    return this.#change(guardian, account, { action: "resume_account" }, options);
  }

  /** Unless the owner objects within the delay, the key then takes the place of all the account's keys, and its stop ends. */
  async recover(guardian: Signer, account: string, key: string, options: LevelOptions = {}): Promise<ProvenReceipt> {
    return this.#change(guardian, account, { action: "recover_account", key: parseAddress(key) }, options);
  }

  /** Returns what a keyring's times leave out. They are compared with the present, so even the latest halt counts. */
  async #halted(ring: Keyring, signal: AbortSignal | undefined): Promise<number> {
    if (!(ring.recovery_due ?? ring.next_guardian_due)) return 0;
    const { records } = await this.#chain.records([haltsKey()], { level: "provisional", signal });
    return Number(records[0]?.value ?? 0);
  }

  /** Names the origins of all that may go with a key. */
  async #descendants(keys: AccountKeys, sponsor: Hex, signal: AbortSignal | undefined): Promise<Hex[]> {
    const names = originsOf(keys);
    if (names.length === 0) return [];
    const { records } = await this.#chain.records(names, { level: "provisional", signal });
    return records.filter(({ value }) => readSponsors(value).includes(sponsor)).map(({ key }) => key);
  }

  #latest(signer: Signer, account: Hex, signal: AbortSignal | undefined): Promise<AccountKeys> {
    return this.#readAs(signer, account, () => this.list(account, { level: "provisional", signal }));
  }

  /**
   * Reads the keys as soon as the lock has reached a provisional reading. A version that is not locked may be
   * taken back, and a revocation could then lead to it, and so make good what was signed for it.
   */
  async #onceLocked(signer: Signer, latest: AccountKeys, signal: AbortSignal | undefined): Promise<AccountKeys> {
    for (const { account } = latest; ; await sleep(LOCK_POLL_MS, signal)) {
      const keys = await this.#readAs(signer, account, () => this.list(account, { level: "locked", signal }));
      if (keys.version === latest.version || keys.as_of.seq >= latest.as_of.seq) return keys;
    }
  }

  /** Signs afresh if another change gets in first, unless it might undo that one. Each attempt names one version, so a later one rules out the earlier. */
  async #change(
    signer: Signer,
    target: string,
    change: KeyChange<Amount | bigint>,
    options: LevelOptions,
  ): Promise<ProvenReceipt> {
    const { signal } = checkMembers(options, LEVEL_OPTIONS);
    keyChangeDetails({ ...change, version: 0 }); // Bad terms need no node to tell.
    const protects = change.action === "stop_account" || change.action === "cancel_recovery";
    const removesGuardian = change.action === "set_guardian" && !change.guardian;
    for (let before: AccountKeys | undefined, denial: unknown; ;) {
      const account = parseAddress(target);
      let keys = ["revoke_key", "keep_only_keys"].includes(change.action)
        ? undefined
        : await this.#latest(signer, account, signal);
      if (keys && !protects && !removesGuardian) keys = await this.#onceLocked(signer, keys, signal);
      if (before && keys && !protects && !onlyAddsOthers(before, keys, change.key) && !isInForce(change, keys))
        throw denial;
      before = keys;
      const version = keys && removesGuardian ? guardiansTag(keys) : (keys?.version ?? 0);
      const now = Math.ceil((await this.#chain.time({ signal })) / 1000);
      if ((change.grant?.expires ?? Infinity) < now) throw new MalformedError("the key's expiry has passed");
      const purchase: Purchase = {
        chain_id: this.#chain.network.chainId,
        payer: accountOf(signer),
        payee: account,
        amount: "0",
        reference: "",
        expiry: now + lifetimeFor(signer) / 1000,
        salt: randomSalt(),
        details: keyChangeDetails({ ...change, version }),
      };
      try {
        return await this.#chain.pay(signer, purchase, options);
      } catch (failure) {
        if (failure instanceof DeclinedError && failure.reason === "insufficient_funds")
          failure.message += `: ${account} has never received money, so pay it any amount first`;
        if (failure instanceof ExpiredError) throw ownAttemptExpired();
        if (!(failure instanceof DeniedError && failure.reason === "keys_changed")) throw failure;
        denial = failure;
      }
    }
  }
}

/**
 * Whether the keys are as a change would leave them, perhaps through an earlier call. Making it once more then
 * undoes nothing, and gives a receipt where there would only be a node's word.
 */
function isInForce({ action, key, grant, guardian }: KeyChange<Amount | bigint>, ring: AccountKeys): boolean {
  if (action === "authorize_key") {
    const wished = toHex(encodeGrant(grant!));
    return ring.keys.some(
      ({ key: listed, spent, since, ...had }) => listed === key && toHex(encodeGrant(had)) === wished,
    );
  }
  if (action === "recover_account") return ring.recovery_key === key;
  if (ring.recovery_due) return false;
  if (action !== "set_guardian") return action === "resume_account" && !ring.stopped;
  const named = ring.next_guardian_due ? ring.next_guardian : ring.guardian;
  const same = named?.account === guardian?.account && named?.delay_seconds === guardian?.delay_seconds;
  return same && (!!ring.next_guardian_due || !ring.stopped);
}

/**
 * Whether every change between two readings added a key other than this one. The version moves with every change, so it
 * also tells of one that left no trace, such as the revocation of a key that was not yet listed.
 */
function onlyAddsOthers(before: AccountKeys, after: AccountKeys, own: Hex | undefined): boolean {
  const added = after.keys.filter(({ key }) => key !== own && !before.keys.some((had) => had.key === key));
  return after.version === before.version + added.length;
}

/** Leaves out a guardian whose end is already set. */
function originsOf({ account, keys, root, guardian, next_guardian_due }: AccountKeys): Hex[] {
  const listed = keys.filter(({ key }) => key !== root).map(({ key }) => originKey(account, key));
  return guardian && !next_guardian_due ? [...listed, originKey(account, guardian)] : listed;
}

/** What a removal names in place of the version, so that it hits no later guardian, and the present one cannot fend it off. */
function guardiansTag({ guardian, next_guardian }: Keyring): number {
  return [guardian, next_guardian].reduce(
    (sum, g) => sum + (g ? Number(g.account.slice(0, 14)) + g.delay_seconds : 0),
    0,
  );
}
