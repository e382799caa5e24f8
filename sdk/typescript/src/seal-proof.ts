// Seals and handovers, as docs/protocol.md defines them.

import type { Handover, Header, Hex, Position, ProvenReceipt, SealProof } from "./api.js";
import { Tag, bytes32, fromHex, hash, join, toHex, u32, u64, u8 } from "./bytes.js";
import { readApproved } from "./ending.js";
import { ProofError } from "./errors.js";
import { climb, strictly } from "./merkle.js";
import { type Committee, type Network, epochOf, verifyAnchor, verifyVotes } from "./network.js";
import { verifyReceipt } from "./proof.js";

const WAIVER_CODE = 15;
/** The bytes that the operators sign: the frame of every act, and then the change. */
const WAIVER_SIZE = 45 + 85;
const ZERO = new Uint8Array(32);

export const hasSeals = ({ protocol }: Committee): boolean => protocol >= 3;

const sizeOf = ({ keys }: Committee) => keys.filter(Boolean).length;

function statement(network: Network, signers: Committee, at: Position, next: Uint8Array = ZERO): Uint8Array {
  const begunBy = signers.digest ? bytes32(signers.digest) : ZERO;
  return join(bytes32(network.chainId), begunBy, bytes32(signers.base.hash), u64(at.block), bytes32(at.hash), next);
}

function verifyHandover(network: Network, signers: Committee, next: Committee, { votes, waiver }: Handover): void {
  if (!(votes.length > (waiver ? sizeOf(signers) / 2 : (2 * sizeOf(signers)) / 3))) {
    throw new ProofError(`too few validators have handed over to epoch ${next.epoch}`);
  }
  verifyVotes(signers, hash(Tag.handover, statement(network, signers, next.base, bytes32(next.digest!))), votes);
  if (!waiver) return;
  const { seq, block, part, hash: base } = next.base;
  const change = join(u32(next.epoch), bytes32(next.digest!), u64(seq), u64(block), u8(part), bytes32(base));
  if (readApproved(network.until(next.epoch), waiver.act, waiver, WAIVER_CODE, change.length) !== toHex(change)) {
    throw new ProofError("the operators have waived another handover");
  }
}

/** Verifies a proof's seal, and the handovers beyond those that are known to be good. It returns the proof with all of them. */
export function checkSeal(network: Network, proof: SealProof, known: readonly Handover[] = []): SealProof {
  return strictly(() => {
    const { stage, header, votes } = proof.seal;
    const signers = network.committeeFor(header);
    verifyAnchor(network.until(signers.epoch), { headers: [header] });
    const end = network.committees.find(({ epoch }) => epoch > signers.epoch)?.baseSlot ?? Infinity;
    if (stage !== "seal" || !header.closes || header.slot > end || !hasSeals(signers)) {
      throw new ProofError("it is no seal of a block");
    }
    if (!(3 * votes.length > 2 * sizeOf(signers))) throw new ProofError("too few validators have signed the seal");
    verifyVotes(signers, hash(Tag.seal, statement(network, signers, header)), votes);
    const handovers = [...known];
    for (const [i, next] of network.committees.entries()) {
      if (!hasSeals(next) || next.epoch <= (handovers.at(-1)?.epoch ?? 0) || next.epoch > epochOf(header.term))
        continue;
      const handover = proof.handovers?.find(({ epoch }) => epoch === next.epoch) ?? { epoch: next.epoch, votes: [] };
      verifyHandover(network, network.committees[i - 1]!, next, handover);
      handovers.push(handover);
    }
    return { seal: proof.seal, ...(proof.ancestor && { ancestor: proof.ancestor }), handovers };
  });
}

/** Takes what checkSeal has returned, and says why it does not count if it rests on a waiver other than these. */
export function waiverFault({ seal, handovers = [] }: SealProof, waivers: readonly string[]): string | undefined {
  for (const { epoch, waiver } of handovers) {
    if (!waiver || epoch > epochOf(seal.header.term)) continue;
    const digest = toHex(hash(Tag.act, fromHex(waiver.act.raw).slice(0, WAIVER_SIZE)));
    if (!waivers.some((named) => toHex(bytes32(named)) === digest)) {
      return `the seal rests on a waiver that this client does not name: ${digest}, of epoch ${epoch}`;
    }
  }
  return undefined;
}

/** Returns the hash that the sealed chain has at a seq, or throws a ProofError. It checks no signature. */
export function sealedAt({ seal: { header }, ancestor }: SealProof, seq: number): Hex {
  return strictly(() => {
    if (seq === header.seq) return header.hash;
    if (ancestor && climb(bytes32(ancestor.hash), seq, header.seq, ancestor.path) === header.ancestors) {
      return ancestor.hash;
    }
    throw new ProofError(`no path leads from partial block ${seq} to the seal`);
  });
}

/** Returns the end of a final receipt's block, which all of that block's receipts share. */
export function endOfBlock({ proof }: ProvenReceipt): Header {
  return proof.headers.find(({ closes }) => closes)!;
}

/** Checks a sealed receipt again, against the validators' keys and without any node, or throws a ProofError. The waivers are as in `Config`. */
export function verifySeal(network: Network, receipt: ProvenReceipt, waivers: readonly string[] = []): void {
  if (verifyReceipt(network, receipt, receipt.proof) !== "final" || !receipt.seal) {
    throw new ProofError("the receipt is not final, or has no seal");
  }
  const [end, proof] = [endOfBlock(receipt), checkSeal(network, receipt.seal)];
  if (sealedAt(proof, end.seq) !== end.hash) {
    throw new ProofError("another block is sealed in the place of the receipt's");
  }
  const fault = waiverFault(proof, waivers);
  if (fault) throw new ProofError(fault);
}
