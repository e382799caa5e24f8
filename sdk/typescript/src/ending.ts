// The end of a chain, and its successor, as docs/protocol.md defines them.

import type { Act, EndProof, Hex } from "./api.js";
import { bytes32, join, toHex, u32, u64, u8 } from "./bytes.js";
import { ActReader, operatorsInOffice } from "./epochs.js";
import { EndedError, ProofError, WrongChainError } from "./errors.js";
import { Network } from "./network.js";
import { strictly } from "./merkle.js";

const Code = { end: 8, successor: 9 } as const;

/** Throws a ProofError unless more than two thirds of the operators in office have ended the chain. */
export function verifyEnd(network: Network, proof: EndProof): void {
  strictly(() => readApproved(network, proof.act, proof, Code.end, 32));
}

/** Throws a ProofError unless the operators in office have ended the chain, and have named the other as its successor. */
export function verifySuccessor(network: Network, successor: Network): void {
  strictly(() => {
    const { parent, validators, operators = [] } = successor.genesis;
    if (parent?.chain_id !== network.chainId || !parent.act) {
      throw new ProofError(`the operators of ${network.chainId} have not signed the successor ${successor.chainId}`);
    }
    verifyEnd(network, parent.end);
    const { seq, block, part, hash } = parent.base;
    const keys = [validators, operators].map((list) => join(u32(list.length), ...list.map(bytes32)));
    const base = join(u64(seq), u64(block), u8(part), bytes32(hash));
    const change = join(bytes32(successor.chainId), base, bytes32(parent.ledger), ...keys);
    if (readApproved(network, parent.act, parent.end, Code.successor, change.length) !== toHex(change)) {
      throw new ProofError("the operators have signed another successor");
    }
  });
}

/** Returns the change of an act that no block can date. Other keys than those in office may have signed it too. */
export function readApproved(
  network: Network,
  act: Act,
  { succession = [] }: EndProof,
  code: number,
  size: number,
): Hex {
  const reader = new ActReader(act);
  if (reader.code !== code) throw new ProofError("the act is of another kind");
  const change = reader.hex(size);
  reader.approvedBy(network, operatorsInOffice(network, succession), "among others");
  return change;
}

/** Returns a chain and all that it goes on from, the latest first. */
export function lineage(network: Network): Network[] {
  const { parent } = network.genesis;
  return parent ? [network, ...lineage(new Network(parent.genesis))] : [network];
}

/** Verifies that a chain goes on from a network, at once or through others, and notes that in the network. */
export function takeSuccessor(network: Network, descendant: Network): void {
  const child = lineage(descendant).find(({ genesis }) => genesis.parent?.chain_id === network.chainId);
  if (!child) throw new WrongChainError(`chain ${descendant.chainId} does not go on from ${network.chainId}`);
  verifySuccessor(network, child);
  if (network.successor && network.successor.chainId !== child.chainId) {
    throw new ProofError(`the operators have signed two successors, ${network.successor.chainId} and ${child.chainId}`);
  }
  network.successor = child;
  network.end = child.genesis.parent!.end;
}

/** Forgets an end whose signers a later epoch shows to have been replaced. */
export function reviewEnd(network: Network): void {
  try {
    if (network.end) verifyEnd(network, network.end);
  } catch {
    network.end = network.successor = undefined;
  }
}

/** Returns the error for a chain that is known to have ended. */
export function endOf({ chainId, end, successor }: Network): EndedError | undefined {
  return end && new EndedError(chainId, successor?.chainId, successor?.genesis.parent!.base);
}
