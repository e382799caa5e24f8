// Acts that only operators sign, which the library verifies and never makes.

import { Tag, bytes32, fromHex, hash, join, toHex, u32, u64, u8 } from "../src/bytes.js";
import { type Act, type Anchor, type EpochProof, type Genesis, type Header, type Key, Network } from "../src/index.js";

function sign(network: Network, kind: string, code: number, change: Uint8Array[], operators: Key[]) {
  const unsigned = join(bytes32(network.chainId), u64(0), u32(0), u8(code), ...change);
  const digest = hash(Tag.act, unsigned);
  const keys = operators.toSorted((a, b) => (a.publicKey < b.publicKey ? -1 : 1));
  const approvals = keys.map((key) => join(bytes32(key.publicKey), key.sign(digest)));
  const act: Act = { kind, version: 0, raw: toHex(join(unsigned, u32(keys.length), ...approvals)) };
  return { act, digest };
}

export const signEnd = (network: Network, operators: Key[]) => ({
  act: sign(network, "end", 8, [new Uint8Array(32)], operators).act,
});

export function signSuccessor(network: Network, base: Header, operators: Key[]): Genesis {
  const { chainId, genesis } = network;
  const parent = {
    chain_id: chainId,
    genesis,
    base,
    ledger: chainId,
    nonce: chainId,
    end: signEnd(network, operators),
  };
  const id = new Network({ ...genesis, parent }).chainId;
  const keys = [genesis.validators, genesis.operators!].map((list) => join(u32(list.length), ...list.map(bytes32)));
  const change = [
    bytes32(id),
    u64(base.seq),
    u64(base.block),
    u8(base.part),
    bytes32(base.hash),
    bytes32(chainId),
    ...keys,
  ];
  return { ...genesis, parent: { ...parent, act: sign(network, "successor", 9, change, operators).act } };
}

/** Signs a restart into epoch 9, with no edits, after an anchor's certified header. The first validators consent. */
export function signRestart(
  network: Network,
  { headers, certificate }: Anchor,
  operators: Key[],
  validators: Key[],
  { forced = false, protocol = 1 } = {},
): EpochProof {
  const [base, submitter] = [headers.at(-1)!, operators[0]!];
  const after = [u64(base.seq), u64(base.block), u8(base.part), bytes32(base.hash), u64(base.term), new Uint8Array(48)];
  const newEpoch = [u32(9), u32(protocol), new Uint8Array(32), u32(0)];
  const change = [...newEpoch, ...after, bytes32(submitter.publicKey), u8(forced ? 1 : 0)];
  const { act, digest } = sign(network, "restart", 7, change, operators);
  const consents = validators.map((key, voter) => ({ voter, signature: toHex(key.sign(hash(Tag.consent, digest))) }));
  const list = consents.flatMap(({ voter, signature }) => [u8(voter), fromHex(signature)]);
  const submission = toHex(submitter.sign(hash(Tag.submission, digest, u32(consents.length), ...list)));
  return {
    act,
    lane: 0,
    expiry: 0,
    index: 0,
    path: [],
    headers: [base],
    certificate: certificate!,
    consents,
    submission,
  };
}
