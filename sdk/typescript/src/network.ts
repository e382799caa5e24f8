import { ed25519 } from "@noble/curves/ed25519.js";
import { isPlainlyValid } from "#platform";
import { utf8ToBytes } from "@noble/hashes/utils.js";
import type { Anchor, Ballot, Certificate, Closed, EndProof, Genesis, Header, Hex, Level, Position } from "./api.js";
import { Tag, bytes32, bytes64, flag, hash, join, millionths, toHex, u32, u64, u8 } from "./bytes.js";
import { MalformedError, OutdatedError, ProofError } from "./errors.js";

const MOST_VALIDATORS = 128;
/** The latest version of the protocol that this library implements. */
export const LATEST_PROTOCOL = 6;
/** No epoch follows this one, so a question after it brings no proofs. */
export const MAX_EPOCH = 4095;

/** The validators of one epoch. */
export interface Committee {
  epoch: number;
  protocol: number;
  /** The lowest version that a client must implement to be served. */
  oldestClient: number;
  /** By validator. A seat whose validator was removed has none. */
  keys: readonly (Hex | undefined)[];
  /** The last partial block before the epoch, and its slot. */
  base: Position;
  baseSlot: number;
  /** The root of the hashes before the base. */
  baseAncestors?: Hex;
  /** Set if the operators began the epoch without the chain's help. Whatever had followed its base was undone. */
  restart: boolean;
  /** Set if that restart accepts a loss. */
  forced?: boolean;
  /** The encoded act that began it, its digest, and each list of keys that had replaced the operators by then. */
  act?: Hex;
  digest?: Hex;
  succession: readonly string[];
}

/** Returns the epoch that a term belongs to. */
export function epochOf(term: number): number {
  return Math.floor(term / 2 ** 40);
}

/**
 * A checked genesis, and the epochs that are known to have followed it. It is all that anyone needs
 * to verify what the validators sign. A client keeps its own up to date; see `followEpochs`.
 */
export class Network {
  /** The genesis's hash, so whoever trusts the id can trust the validators' keys. */
  readonly chainId: Hex;
  /** From the genesis on. */
  committees: readonly Committee[];
  /** The latest lock that has been verified. No ordinary restart can take the network back before it. */
  lock?: Ballot;
  /** Set once a client has verified that the operators have ended the chain, and which goes on from it. */
  end?: EndProof;
  successor?: Network;

  constructor(readonly genesis: Genesis) {
    const { validators, accounts, supply, accounts_hash } = genesis;
    if (validators.length < 1 || validators.length > MOST_VALIDATORS || new Set(validators).size < validators.length) {
      throw new MalformedError(`a genesis needs 1 to ${MOST_VALIDATORS} validators with distinct keys`);
    }
    const { protocol = 1, oldest_client = 0, file_hash = accounts_hash } = genesis;
    const covered = [
      bytes32(file_hash),
      u32(oldest_client * 2 ** 16 + protocol),
      ...(genesis.unit ? [millionths(genesis.unit)] : []),
    ];
    if (genesis.begin_by) covered.push(u32(genesis.begin_by));
    if (genesis.record_limit) covered.push(u8(1), u64(genesis.record_limit));
    if (
      ("protocol" in genesis || oldest_client || covered.length > 2) &&
      toHex(hash(Tag.genesis, ...covered)) !== accounts_hash
    ) {
      throw new MalformedError("the genesis's accounts_hash does not cover its protocol and file_hash");
    }
    if (!(Number.isInteger(oldest_client) && protocol >= (oldest_client || 1) && protocol < 2 ** 16)) {
      throw new MalformedError("the genesis names no version of the protocol");
    }
    const oldestClient = oldest_client || protocol;
    if (oldestClient > LATEST_PROTOCOL) throw new OutdatedError(protocol);
    const name = utf8ToBytes(genesis.name);
    const keys = join(u32(validators.length), ...validators.map(bytes32));
    const opening = join(u64(accounts), millionths(supply), bytes32(accounts_hash));
    const currency = utf8ToBytes(genesis.currency);
    const money = join(u8(currency.length), currency, millionths(genesis.reserve), u32(genesis.free_accounts_per_day));
    const operators = join(u32(genesis.operators?.length ?? 0), ...(genesis.operators ?? []).map(bytes32));
    this.chainId = toHex(
      hash(Tag.genesis, u32(name.length), name, keys, opening, money, operators, parentage(genesis)),
    );
    const base = { seq: 0, block: 0, part: 5, hash: this.chainId };
    this.committees = [
      { epoch: 0, protocol, oldestClient, keys: validators, base, baseSlot: 0, restart: false, succession: [] },
    ];
  }

  /** Takes the genesis of a network with the same id, if that names the version which this one's has left out. */
  takeVersionOf({ genesis, committees }: Network): void {
    if (genesis.protocol && !this.genesis.protocol && this.committee.epoch === 0)
      Object.assign(this, { genesis, committees });
  }

  /** That of the latest epoch. */
  get committee(): Committee {
    return this.committees.at(-1)!;
  }

  /** The latest epoch that began with a restart by the operators, if any did. */
  get lastRestart(): Committee | undefined {
    return this.committees.filter((committee) => committee.restart).at(-1);
  }

  /** Reports whether a restart has gone back to before this partial block, or to another in its place. */
  hasUndone({ term, seq, hash }: Header): boolean {
    return this.committees.some(
      ({ restart, epoch, base }) => restart && epoch > epochOf(term) && seq >= base.seq && hash !== base.hash,
    );
  }

  /** The number of validators in the latest epoch. */
  get size(): number {
    return this.committee.keys.filter(Boolean).length;
  }

  /** Returns the lane that lies so many validators after one, which may have been removed. */
  laneFrom(first: number, steps: number): number {
    const lanes = this.committee.keys.flatMap((key, lane) => (key ? [lane] : []));
    return lanes[(lanes.filter((lane) => lane < first).length + steps) % lanes.length]!;
  }

  /** Returns the network as it was known during an epoch. */
  until(epoch: number): Network {
    return this.#with(this.committees.slice(0, this.#find(epoch) + 1));
  }

  followedBy(committee: Committee): Network {
    return this.#with([...this.committees, committee]);
  }

  /** Returns the committee that has the say on a partial block in a term, or throws a ProofError. */
  committeeFor({ term, seq, hash }: Ballot): Committee {
    const at = this.#find(epochOf(term));
    const [committee, last] = [this.committees[at]!, this.committees[at + 1]?.base];
    if (seq <= committee.base.seq || (last && (seq > last.seq || (seq === last.seq && hash !== last.hash)))) {
      throw new ProofError(`the validators of epoch ${committee.epoch} had no say on partial block ${seq}`);
    }
    return committee;
  }

  #find(epoch: number): number {
    const at = this.committees.findIndex((committee) => committee.epoch === epoch);
    if (at < 0) throw new ProofError(`the validators of epoch ${epoch} are not known, or a restart has undone it`);
    return at;
  }

  #with(committees: readonly Committee[]): Network {
    return Object.assign(new Network(this.genesis), { committees });
  }
}

/** Checks what a successor's id takes on trust, and returns what it covers. */
function parentage({ parent }: Genesis): Uint8Array {
  if (!parent) return new Uint8Array();
  const { chain_id, base, ledger, closed, nonce } = parent;
  const isOrigin = base.hash === chain_id && base.seq === 0 && base.block === 0 && base.slot === 0;
  if (new Network(parent.genesis).chainId !== chain_id || !(isOrigin || base.hash === headerHash(base))) {
    throw new MalformedError("the parent's genesis or base does not have the hash that it states");
  }
  return join(...[chain_id, base.hash, ledger, nonce, ...(closed ? [closedHash(closed)] : [])].map(bytes32));
}

export function closedHash({ from, through, seconds, lasting }: Closed): Hex {
  if (from === 0) throw new MalformedError("the closed seconds have no first one");
  return toHex(hash(Tag.closed, u32(from), u32(through), bytes32(seconds), bytes32(lasting)));
}

export const headerHash = (h: Header): Hex => toHex(hash(Tag.header, encodeHeader(h)));

/** Encodes all but the signature. */
export function encodeHeader(h: Header): Uint8Array {
  const place = join(u64(h.seq), u64(h.block), u8(h.part), flag(h.closes), u64(h.slot), u64(h.term), u64(h.index));
  const links = join(u8(h.next), bytes32(h.parent), bytes32(h.ancestors), bytes32(h.contents));
  const roots = join(u32(h.count), bytes32(h.receipts), u64(h.state_block), bytes32(h.state_root));
  if (h.version === undefined && h.extension === undefined) return join(place, links, roots);
  const extension = h.extension === undefined ? new Uint8Array(32) : bytes32(h.extension);
  return join(u8(h.version!), place, links, roots, extension);
}

export function proposalDigest(network: Network, header: Header): Uint8Array {
  return hash(Tag.proposal, bytes32(network.chainId), bytes32(header.hash));
}

/** From version 2 of the protocol, a vote in a restart's epoch names that restart in place of the chain. */
export function voteDigest(network: Network, ballot: Ballot): Uint8Array {
  const committee = network.committees.find(({ epoch }) => epoch === epochOf(ballot.term));
  const scope = committee?.restart && committee.protocol >= 2 ? committee.digest! : network.chainId;
  return hash(Tag.vote, bytes32(scope), u64(ballot.term), u64(ballot.seq), bytes32(ballot.hash));
}

/**
 * The signatures that were lately found good, the oldest first. All receipts of a block come with the same
 * few, and checking one takes over a millisecond, which is many times the rest of a receipt's proof.
 */
const goodSignatures = new Set<string>();
const MOST_GOOD_SIGNATURES = 4096;

function signedBy(committee: Committee, validator: number, digest: Uint8Array, signature: Hex): boolean {
  const key = Number.isInteger(validator) && committee.keys[validator];
  return !!key && signed(key, digest, signature);
}

export function signed(key: Hex, digest: Uint8Array, signature: Hex): boolean {
  if (typeof signature !== "string") return false;
  const claim = `${key} ${toHex(digest)} ${signature}`;
  if (goodSignatures.has(claim)) return true;
  const parts = [bytes64(signature), digest, bytes32(key)] as const;
  // These are the validators' own rules. Stricter ones could refuse a certificate that locked the chain.
  if (!isPlainlyValid(...parts) && !ed25519.verify(...parts, { zip215: true })) return false;
  if (goodSignatures.add(claim).size > MOST_GOOD_SIGNATURES)
    goodSignatures.delete(goodSignatures.values().next().value!);
  return true;
}

function verifyCertificate(network: Network, certificate: Certificate): void {
  const committee = network.committeeFor(certificate);
  if (certificate.votes.length === 0) {
    // It refers to a successor, or to the proof of a restart, whose base nobody had seen locked.
    const base = network.successor?.genesis.parent!.base;
    if (base?.hash === certificate.hash && base.seq === certificate.seq) return;
    const next = network.committees[network.committees.indexOf(committee) + 1];
    if (next?.restart && next.base.hash === certificate.hash && next.base.seq === certificate.seq) return;
  }
  if (!(certificate.votes.length > committee.keys.filter(Boolean).length / 2))
    throw new ProofError("the votes are no majority");
  verifyVotes(committee, voteDigest(network, certificate), certificate.votes);
  const { term, seq, hash } = certificate;
  const known = network.lock;
  if (!known || (epochOf(term) - epochOf(known.term) || seq - known.seq) > 0) network.lock = { term, seq, hash };
}

/**
 * Throws a ProofError if a restart began the latest epoch, unless the certificate has its validators' votes.
 * Until a restart has locked a partial block the chain may go on without it, and anyone can copy its proof.
 */
export function checkBegun(network: Network, beginning?: Certificate): void {
  const { restart, epoch } = network.committee;
  if (!restart) return;
  if (!beginning?.votes?.length || epochOf(beginning.term) !== epoch) {
    throw new ProofError(`nothing shows that the restart in epoch ${epoch} has begun`);
  }
  verifyCertificate(network, beginning);
}

/** Throws a ProofError unless distinct validators, in rising order, have signed the digest. */
export function verifyVotes(committee: Committee, digest: Uint8Array, votes: Certificate["votes"]): void {
  let previous = -1;
  for (const { voter, signature } of votes) {
    if (voter <= previous || !signedBy(committee, voter, digest, signature)) {
      throw new ProofError(`the vote of validator ${voter} is repeated or forged`);
    }
    previous = voter;
  }
}

/** Returns an anchor's first header, and the level that the anchor proves for it. */
export function verifyAnchor(network: Network, { headers, certificate }: Anchor): { header: Header; level: Level } {
  const [header, ...descendants] = headers;
  if (!header || headers.some((h) => h.hash !== headerHash(h))) throw new ProofError("a header is missing or altered");
  const [committee, proposer] = [network.committeeFor(header), (header.term % 256) - 1];
  if (!signedBy(committee, proposer, proposalDigest(network, header), header.signature)) {
    throw new ProofError(`its proposer did not sign partial block ${header.seq}`);
  }
  // A genesis has the same id without its version, so only the headers give away a node that has left that out.
  if ((header.version ?? 0) > committee.protocol) {
    throw new ProofError(`partial block ${header.seq} is of a later version than its epoch is said to run`);
  }
  if (header.slot > (network.committees.find(({ epoch }) => epoch > committee.epoch)?.baseSlot ?? Infinity)) {
    throw new ProofError(`partial block ${header.seq} is dated after epoch ${committee.epoch}`);
  }
  if (!certificate && committee.keys[proposer] !== network.committee.keys[proposer]) {
    throw new ProofError(`only a retired key vouches for partial block ${header.seq}`);
  }
  if (!certificate) return { header, level: "provisional" };
  let last = header;
  for (const child of descendants) {
    if (child.parent !== last.hash || child.seq !== last.seq + 1) throw new ProofError("the headers are not linked");
    last = child;
  }
  if (certificate.hash !== last.hash || certificate.seq !== last.seq) {
    throw new ProofError("the certificate is for another partial block");
  }
  verifyCertificate(network, certificate);
  return { header, level: headers.some((h) => h.closes) ? "final" : "locked" };
}
