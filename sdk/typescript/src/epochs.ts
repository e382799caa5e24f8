// Following the changes of the validators from the genesis, as docs/protocol.md defines them.

import { plainActReceipt } from "./act.js";
import type { Act, EpochProof, Execution, Hex, Position } from "./api.js";
import { Tag, bytes64, fromHex, hash, toBigInt, toHex, u32, u8 } from "./bytes.js";
import { OutdatedError, ProofError } from "./errors.js";
import {
  type Committee,
  LATEST_PROTOCOL,
  type Network,
  epochOf,
  signed,
  verifyAnchor,
  verifyVotes,
} from "./network.js";
import { strictly } from "./merkle.js";
import { verifyReceipt } from "./proof.js";

const Code = { operators: 5, validators: 6, restart: 7 } as const;
const Edit = { add: 1, remove: 2, rekey: 3, move: 4 } as const;

/** Reads the fields of an encoded act in turn. */
export class ActReader {
  readonly chainId: Hex;
  readonly version: number;
  readonly code: number;
  readonly #raw: Uint8Array;
  #at = 0;

  constructor(act: Act) {
    this.#raw = fromHex(act.raw);
    this.chainId = this.hex(32);
    this.version = this.number(8);
    this.number(4); // The deadline was for execution to check.
    this.code = this.number(1);
  }

  hex(size: number): Hex {
    if (this.#at + size > this.#raw.length) throw new ProofError("an act is cut short");
    return toHex(this.#raw.slice(this.#at, (this.#at += size)));
  }

  number(size: number): number {
    return Number(toBigInt(fromHex(this.hex(size))));
  }

  list<T>(item: () => T): T[] {
    const items = [];
    for (let count = this.number(4); count > 0; count--) items.push(item());
    return items;
  }

  /** Reads the rest, and returns the act's digest if more than two thirds of the operators have signed it. */
  approvedBy(network: Network, operators: readonly Hex[], company: "alone" | "among others" = "alone"): Hex {
    const digest = hash(Tag.act, this.#raw.slice(0, this.#at));
    const approvals = this.list(() => ({ key: this.hex(32), signature: this.hex(64) })).filter(
      ({ key }) => company === "alone" || operators.includes(key),
    );
    const valid = approvals.every(
      ({ key, signature }, i) =>
        key > (approvals[i - 1]?.key ?? "") && operators.includes(key) && signed(key, digest, signature),
    );
    const whole = this.chainId === network.chainId && this.#at === this.#raw.length;
    if (!valid || !whole || 3 * approvals.length <= 2 * operators.length) {
      throw new ProofError("the operators have not approved the act");
    }
    return toHex(digest);
  }
}

/** Returns the operators that a succession ends with, each of its lists of keys, and the hash by which an act names it. */
function operatorsAfter(
  network: Network,
  succession: Act[],
): { operators: readonly Hex[]; succession: string[]; successionHash: Hex } {
  const lists: string[] = [];
  let sum: Uint8Array = new Uint8Array(32);
  let operators = network.genesis.operators ?? [];
  for (const [version, act] of succession.entries()) {
    const reader = new ActReader(act);
    if (reader.code !== Code.operators || reader.version !== version) {
      throw new ProofError("the succession of the operators is broken");
    }
    const successors = reader.list(() => reader.hex(32));
    reader.approvedBy(network, operators);
    lists.push(successors.join());
    sum = hash(Tag.succession, sum, fromHex(act.raw));
    operators = successors;
  }
  return { operators, succession: lists, successionHash: toHex(sum) };
}

/** Being as long is not enough: former operators can still sign a rival succession, which leads to keys of their own. */
function succeeds(succession: readonly string[], known: Committee): boolean {
  return known.succession.every((list, i) => list === succession[i]);
}

/** Returns those of a claimed succession only if that goes on from the latest epoch's. So retired keys appoint nobody. */
export function operatorsInOffice(network: Network, claimed: Act[]): readonly Hex[] {
  const { operators, succession } = operatorsAfter(network, claimed);
  return succeeds(succession, network.committee)
    ? operators
    : (network.committee.succession.at(-1)!.split(",") as Hex[]);
}

/** Reads an act's edits, and returns the keys that they lead to. Execution has checked that they make sense. */
function editKeys(reader: ActReader, previous: Committee["keys"]): (Hex | undefined)[] {
  const keys = [...previous];
  reader.list(() => {
    const [kind, seat] = [reader.number(1), reader.number(1)];
    if (kind === Edit.add || kind === Edit.rekey) keys[seat] = reader.hex(32);
    if (kind === Edit.add || kind === Edit.move) reader.hex(reader.number(1));
    if (kind === Edit.remove) keys[seat] = undefined;
  });
  return keys;
}

/** The last version of the protocol whose partial blocks a restart may follow. */
const LAST_WITH_RESTARTS = 4;

/** Returns the committee that a proof establishes, given a network that ends with the epoch of its base. */
function nextCommittee(before: Network, proof: EpochProof): Committee {
  const [previous, base, reader] = [before.committee, proof.headers.at(-1)!, new ActReader(proof.act)];
  const [epoch, named, protocol, draftedUnder] = [reader.number(4), reader.number(2), reader.number(2), reader.hex(32)];
  const oldestClient = named || (protocol === previous.protocol ? previous.oldestClient : protocol);
  const keys = editKeys(reader, previous.keys);
  const { operators, succession, successionHash } = operatorsAfter(before, proof.succession ?? []);
  if (successionHash !== draftedUnder) throw new ProofError(`the act of epoch ${epoch} names another succession`);
  const restart = reader.code === Code.restart;
  const consents = proof.consents ?? [];
  let holds: boolean;
  let submitter: Hex | undefined;
  let forced = false;
  if (restart) {
    const after: Position = {
      seq: reader.number(8),
      block: reader.number(8),
      part: reader.number(1),
      hash: reader.hex(32),
    };
    reader.hex(8 + 48); // The term and the last certified ballot concern only validators.
    submitter = reader.hex(32);
    forced = reader.number(1) === 1;
    const kept = keys.filter((key, v) => key && key === previous.keys[v]).length;
    const bare = proof.lane === 0 && proof.expiry === 0 && proof.index === 0 && proof.path.length === 0;
    // If nobody had seen the base locked, the consents take the place of its votes.
    const { headers, certificate } = proof;
    verifyAnchor(before, certificate?.votes.length === 0 ? { headers } : proof);
    holds = certificate?.hash === base.hash && after.hash === base.hash && epoch > previous.epoch;
    holds &&= bare && proof.headers.length === 1 && 2 * consents.length > keys.filter(Boolean).length;
    holds &&= previous.protocol <= LAST_WITH_RESTARTS;
    holds &&= forced || 2 * kept > previous.keys.filter(Boolean).length;
    // Each validator that keeps its key must have consented.
    holds &&= keys.every((key, v) => !key || key !== previous.keys[v] || consents.some(({ voter }) => voter === v));
  } else {
    const follows = reader.hex(32);
    reader.hex(4 + 1); // What it overrules and waives concerns only validators.
    const receipt: Execution = plainActReceipt(proof.act, proof.lane, proof.expiry);
    const endsBlock = base.closes && base.block === proof.headers[0]!.block;
    holds = reader.code === Code.validators && verifyReceipt(before, receipt, proof) === "final";
    holds &&= endsBlock && epoch > previous.epoch && consents.length === 0 && !proof.submission;
    holds &&= follows === (previous.digest ?? toHex(new Uint8Array(32)));
  }
  const digest = reader.approvedBy(before, operators);
  if (!holds || !succeeds(succession, previous)) throw new ProofError(`epoch ${epoch} did not begin so`);
  const committee = {
    epoch,
    protocol,
    oldestClient,
    keys,
    base: { seq: base.seq, block: base.block, part: base.part, hash: base.hash },
    baseSlot: base.slot,
    baseAncestors: base.ancestors,
    restart,
    forced,
    act: proof.act.raw,
    digest,
    succession,
  };
  verifyVotes(committee, hash(Tag.consent, fromHex(digest)), consents);
  if (submitter) {
    const list = consents.flatMap(({ voter, signature }) => [u8(voter), bytes64(signature)]);
    if (!signed(submitter, hash(Tag.submission, fromHex(digest), u32(consents.length), ...list), proof.submission!)) {
      throw new ProofError("the restart is not submitted with the key that it names");
    }
  }
  return committee;
}

/** Reports whether a proof claims to be of a restart into a later epoch that accepts no loss. It verifies nothing. */
export function isOrdinaryRestartAfter(proof: EpochProof, known: number): boolean {
  return strictly(() => {
    const reader = new ActReader(proof.act);
    if (reader.code !== Code.restart || reader.number(4) <= known) return false;
    reader.hex(4 + 32);
    editKeys(reader, []);
    reader.hex(8 + 8 + 1 + 32 + 8 + 48 + 32); // Its base, term, last certified ballot and submitter.
    return reader.number(1) === 0;
  });
}

/**
 * Adds to a network the epochs that the proofs establish, or throws a ProofError and leaves it as it was.
 * They may repeat epochs that it has. They may replace some only if they lead to a forced restart that is later
 * than all of those. Nor may an ordinary restart undo a lock that has been verified with this network.
 * `check` may refuse the result, by throwing.
 */
export function followEpochs(network: Network, proofs: EpochProof[], check?: (next: Network) => void): void {
  strictly(() => {
    const latest = network.committee;
    let next = network;
    for (const proof of proofs) {
      const base = proof.headers.at(-1)!;
      if (next.committees.some((known) => known.act === proof.act.raw && known.base.hash === base.hash)) continue;
      const before = next.until(epochOf(base.term));
      next = before.followedBy(nextCommittee(before, proof));
    }
    if (next.committee.epoch <= latest.epoch) return;
    if (!next.committees.some(({ epoch, forced }) => forced && epoch > latest.epoch)) {
      if (!next.committees.includes(latest)) {
        throw new ProofError(`the proofs are of another branch than epoch ${latest.epoch}`);
      }
      const [{ restart, base }, lock] = [next.committees[network.committees.length]!, network.lock];
      if (restart && lock && epochOf(lock.term) === latest.epoch && lock.seq >= base.seq && lock.hash !== base.hash) {
        throw new ProofError(`the restart accepts no loss, but would undo partial block ${lock.seq}`);
      }
    }
    if (!succeeds(next.committee.succession, latest)) {
      throw new ProofError("the restart is approved by operators who have been replaced");
    }
    check?.(next);
    if (next.committee.oldestClient > LATEST_PROTOCOL) throw new OutdatedError(next.committee.protocol);
    network.committees = next.committees;
  });
}
