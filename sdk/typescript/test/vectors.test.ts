import assert from "node:assert/strict";
import { isUtf8 } from "node:buffer";
import { test } from "node:test";
import { inspect, isDeepStrictEqual } from "node:util";
import { bytes32, fromHex, toHex } from "../src/bytes.js";
import * as sdk from "../src/index.js";
import { headerHash, proposalDigest, verifyAnchor, voteDigest } from "../src/network.js";
import { climb } from "../src/merkle.js";
import { pageLeaf, receiptLeaf } from "../src/proof.js";
import { network, payer, purchase, vectors } from "./vectors.js";

const paid = vectors.receipts.receipts[0];

test("keys, addresses and the chain id", () => {
  for (const { seed, public_key, address, checksummed } of [vectors.keys.payer, ...vectors.keys.validators]) {
    const key = sdk.Key.fromSeed(`${seed}\n`);
    assert.deepEqual([key.publicKey, key.address, key.exportSeed()], [public_key, address, seed]);
    assert.equal(sdk.formatAddress(address), checksummed);
    assert.equal(sdk.parseAddress(checksummed), address);
  }
  assert.equal(network.chainId, vectors.genesis.chain_id);
  assert.throws(() => sdk.parseAddress(vectors.keys.payer.checksummed.replace("E", "e")), sdk.MalformedError);
  assert.doesNotMatch(inspect(payer, { showHidden: true }) + JSON.stringify(payer), /a1a1|161/);
});

test("payments, byte for byte", () => {
  for (const [i, { id, lane, nonce, encoded }] of vectors.payments.entries()) {
    assert.equal(sdk.purchaseId(purchase(i)), id);
    assert.equal(sdk.signPayment(purchase(i), payer, lane, BigInt(nonce)), encoded);
  }
});

test("a refund, byte for byte", () => {
  const { payment, receipt, leaf } = vectors.refund;
  const refund = { chain_id: network.chainId, ...payment.purchase };
  assert.equal(sdk.purchaseId(refund), payment.id);
  assert.equal(sdk.signPayment(refund, payer, payment.lane, BigInt(payment.nonce)), payment.encoded);
  assert.equal(toHex(receiptLeaf(receipt)), leaf);
});

test("which references a purchase may carry", () => {
  const idWith = (reference: string) => () => sdk.purchaseId({ ...purchase(0), reference });
  const text = (hex: string) => Buffer.from(fromHex(hex)).toString();
  for (const hex of vectors.references.valid) assert.doesNotThrow(idWith(text(hex)), hex);
  // A string cannot hold broken UTF-8, but it can hold half a surrogate pair.
  const invalid: string[] = vectors.references.invalid.filter((hex: string) => isUtf8(fromHex(hex))).map(text);
  for (const reference of [...invalid, "\ud83c", "a\udf70"]) {
    assert.throws(idWith(reference), sdk.MalformedError, JSON.stringify(reference));
  }
});

test("headers, ballots and leaves", () => {
  for (const { header, digest } of vectors.headers) {
    assert.deepEqual([headerHash(header), toHex(proposalDigest(network, header))], [header.hash, digest]);
  }
  assert.equal(toHex(voteDigest(network, vectors.certificate.certificate)), vectors.certificate.digest);
  assert.deepEqual(vectors.receipts.receipts.map(receiptLeaf).map(toHex), vectors.receipts.leaves);
  const { accounts, page_leaves } = vectors.state;
  assert.deepEqual([accounts.slice(0, 16), accounts.slice(16)].map(pageLeaf).map(toHex), page_leaves);
});

test("every path of every tree", () => {
  for (const { leaves, paths, root } of vectors.merkle) {
    for (const [i, leaf] of leaves.entries()) {
      assert.equal(climb(bytes32(leaf), i, leaves.length, paths[i]), root);
      assert.throws(() => climb(bytes32(leaf), i, leaves.length, [...paths[i], root]), sdk.ProofError);
    }
  }
});

test("proofs", () => {
  for (const level of ["provisional", "locked", "final"]) {
    assert.equal(sdk.verifyReceipt(network, paid, vectors.receipt_proofs[level]), level);
  }
  assert.deepEqual(sdk.verifyBalance(network, payer.address, vectors.balance_proof), { balance: "7500000", block: 1 });
});

/** Yields a copy of some JSON for each way to spoil one place in it. */
function* spoiled(value: unknown, path = ""): Generator<[path: string, copy: any]> {
  yield [path, null];
  if (typeof value === "number") yield* [value + 1, value + 0.5, `${value}`].map((v): [string, unknown] => [path, v]);
  if (typeof value === "boolean") yield [path, !value];
  if (typeof value === "string") yield [path, value.slice(0, -1) + (value.endsWith("0") ? "1" : "0")];
  if (Array.isArray(value)) yield* [value.slice(1), [value[0], ...value]].map((v): [string, unknown] => [path, v]);
  if (typeof value !== "object" || value === null) return;
  for (const [name, member] of Object.entries(value)) {
    for (const [where, copy] of spoiled(member, `${path}/${name}`)) {
      yield [where, Object.assign(structuredClone(value), { [name]: copy })];
    }
  }
}

test("no part of a receipt or its proof can be changed", () => {
  // The certificate vouches for the second header, so nothing rests on its signature. Without one, the level falls.
  const idle = ["", "/proof/headers/1/signature", "/proof/certificate"];
  for (const [path, copy] of spoiled({ receipt: paid, proof: vectors.receipt_proofs.final })) {
    if (!idle.includes(path))
      assert.throws(() => sdk.verifyReceipt(network, copy.receipt, copy.proof), sdk.ProofError, path);
  }
});

test("no part of a balance's proof can be changed", () => {
  for (const [path, copy] of spoiled(vectors.balance_proof)) {
    assert.throws(() => sdk.verifyBalance(network, payer.address, copy), sdk.ProofError, path);
  }
});

test("the proofs of epochs", () => {
  for (const { proof, seats } of [vectors.epochs.change, vectors.epochs.restart]) {
    const follower = new sdk.Network(network.genesis);
    sdk.followEpochs(follower, [proof]);
    const keys = seats.map(({ key }: { key: string }) => (BigInt(key) ? key : undefined));
    assert.deepEqual(follower.committee.keys, keys);
  }
});

test("no part of an epoch's proof can be changed", () => {
  for (const { proof } of [vectors.epochs.change, vectors.epochs.restart]) {
    for (const [path, copy] of spoiled(proof)) {
      // An act's kind and version only repeat what its bytes say, and are not read.
      if (!/\/(kind|version)$/.test(path) && !isDeepStrictEqual(copy, proof))
        assert.throws(() => sdk.followEpochs(new sdk.Network(network.genesis), [copy]), sdk.ProofError, path);
    }
  }
});

test("retired keys cannot prove a later purchase", () => {
  const [follower, base] = [new sdk.Network(network.genesis), vectors.epochs.change.proof.headers[0]];
  const keys = vectors.keys.validators.map(({ seed }: { seed: string }) => sdk.Key.fromSeed(seed));
  // Validator 1 has been given another key, and validator 2 has not. The epoch is made to leave room for a forgery.
  sdk.followEpochs(follower, [vectors.epochs.change.proof]);
  follower.committee.base.seq++;
  const prove = (signer: number, slot: number, expiry: number, certified: boolean) => () => {
    const receipt = { ...paid, expiry, id: sdk.purchaseId({ ...purchase(0), expiry }) };
    const header = { ...base, slot, term: 257 + signer, count: 1, receipts: toHex(receiptLeaf(receipt)) };
    header.hash = headerHash(header);
    header.signature = toHex(keys[signer].sign(proposalDigest(network, header)));
    const votes = [0, 1, 2].map((voter) => ({
      voter,
      signature: toHex(keys[voter].sign(voteDigest(network, header))),
    }));
    const certificate = { term: header.term, seq: header.seq, hash: header.hash, votes };
    sdk.verifyReceipt(follower, receipt, { index: 0, path: [], headers: [header], ...(certified && { certificate }) });
  };
  assert.doesNotThrow(prove(2, base.slot, paid.expiry, false));
  assert.doesNotThrow(prove(1, base.slot, paid.expiry, true));
  assert.throws(prove(1, base.slot, paid.expiry, false), /only a retired key/);
  assert.throws(prove(1, base.slot + 2000, paid.expiry + 1000, true), /dated after epoch 0/);
  assert.throws(prove(1, base.slot, paid.expiry + 1000, true), /could not have executed/);
});

test("an anchor's headers cannot go back to a seq of an earlier epoch", () => {
  const proof = structuredClone(vectors.receipt_proofs.final);
  const child = Object.assign(proof.headers[1], { seq: 1 });
  child.hash = headerHash(child);
  Object.assign(proof.certificate, { seq: child.seq, hash: child.hash });
  for (const vote of proof.certificate.votes) {
    const key = sdk.Key.fromSeed(vectors.keys.validators[vote.voter].seed);
    vote.signature = toHex(key.sign(voteDigest(network, proof.certificate)));
  }
  assert.throws(() => sdk.verifyReceipt(network, paid, proof), /not linked/);
});

test("one validator's vote does not count thrice", () => {
  const proof = structuredClone(vectors.receipt_proofs.locked);
  proof.certificate.votes.fill(proof.certificate.votes[0]);
  assert.throws(() => sdk.verifyReceipt(network, paid, proof), sdk.ProofError);
});

test("amounts never round", () => {
  const amounts = { "0.00": "0", "1.50": "1500000", "0.000001": "1", "18446744073709.551615": "18446744073709551615" };
  for (const [units, count] of Object.entries(amounts)) {
    assert.equal(sdk.parseAmount(units), count);
    assert.equal(sdk.formatAmount(BigInt(count)), units);
  }
  for (const wrong of ["", ".5", "-1", "1e3", "1,50", "0.0000001", "18446744073709.551616"]) {
    assert.throws(() => sdk.parseAmount(wrong), sdk.MalformedError, wrong);
  }
});

test("a certificate without votes holds only for the base of a known restart", () => {
  const { proof } = vectors.epochs.restart;
  const anchor = { headers: proof.headers, certificate: { ...proof.certificate, votes: [] } };
  const [restarted, changed] = [new sdk.Network(network.genesis), new sdk.Network(network.genesis)];
  assert.throws(() => verifyAnchor(restarted, anchor), sdk.ProofError);
  sdk.followEpochs(restarted, [{ ...proof, ...anchor }]);
  assert.equal(verifyAnchor(restarted, anchor).level, "final");
  assert.throws(() => sdk.followEpochs(changed, [{ ...vectors.epochs.change.proof, ...anchor }]), sdk.ProofError);
  sdk.followEpochs(changed, [vectors.epochs.change.proof]);
  assert.throws(() => verifyAnchor(changed, anchor), sdk.ProofError);
});

test("a record and a balance's held part are proven, and no part of their proofs can be changed", () => {
  const { record, proof, balance_proof } = vectors.records;
  assert.deepEqual(sdk.verifyRecord(network, record.key, proof), { record, block: 1 });
  assert.throws(() => sdk.verifyRecord(network, sdk.recordKey(200, Uint8Array.of(0)), proof), sdk.ProofError);
  for (const [path, copy] of spoiled(proof)) {
    assert.throws(() => sdk.verifyRecord(network, record.key, copy), sdk.ProofError, path);
  }
  const proven = { balance: "7500000", block: 1, held: "3000000", flags: 128 };
  assert.deepEqual(sdk.verifyBalance(network, payer.address, balance_proof), proven);
  assert.throws(() => sdk.verifyBalance(network, balance_proof.page[0].address, balance_proof), sdk.ProofError);
});

test("a genesis's id covers the day by which it must be begun", () => {
  const dated: sdk.Genesis = {
    ...network.genesis,
    protocol: 4,
    begin_by: 1893456000,
    file_hash: toHex(new Uint8Array(32)),
    accounts_hash: "0x24a9459f4dda58a33f72f24ca2c17c00099c41a47572104519d26bcf06ea05e6",
  };
  assert.notEqual(new sdk.Network(dated).chainId, network.chainId);
  assert.throws(() => new sdk.Network({ ...dated, begin_by: 1893456001 }), sdk.MalformedError);
});

test("a header's hash covers its version and its extension, also of a later version", () => {
  for (const { header } of vectors.version_5.headers) {
    assert.equal(headerHash(header), header.hash);
    assert.notEqual(headerHash({ ...header, version: 7 }), header.hash);
    assert.notEqual(headerHash({ ...header, extension: header.hash }), header.hash);
  }
  const { header } = vectors.headers[0];
  assert.notEqual(headerHash({ ...header, version: 0, extension: header.hash }), header.hash);
});

test("a reason of a later version is checked by its number, and shown as a decline", () => {
  const { receipt, leaf } = vectors.version_5.later_reason;
  assert.equal(toHex(receiptLeaf({ ...receipt, reason: "card_blocked_200" })), leaf);
  assert.match(new sdk.DeclinedError(receipt).message, /was declined: the network gives reason 200/);
  for (const reason of ["card_blocked", "card_blocked_256", "card_blocked_1"]) {
    assert.throws(() => receiptLeaf({ ...receipt, reason }), sdk.ProofError);
  }
});

test("a genesis of a later version may still serve this library", () => {
  const { genesis, chain_id } = vectors.version_5.later_genesis;
  assert.equal(new sdk.Network(genesis).chainId, chain_id);
  assert.throws(() => new sdk.Network({ ...genesis, oldest_client: undefined }), sdk.MalformedError);
});

test("a genesis's id covers its limit on records", () => {
  const { genesis, chain_id } = vectors.version_5.record_limit;
  assert.equal(new sdk.Network(genesis).chainId, chain_id);
  assert.throws(() => new sdk.Network({ ...genesis, record_limit: 2 ** 30 }), sdk.MalformedError);
});
