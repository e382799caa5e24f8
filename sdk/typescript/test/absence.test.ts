import assert from "node:assert/strict";
import { test } from "node:test";
import { Network, ProofError, provesAbsence, verifyAbsence } from "../src/index.js";
import { network, vectors } from "./vectors.js";

const ended = Object.assign(new Network(network.genesis), {
  successor: new Network(vectors.version_5.absence.successor),
});

function verify({ after_end, id, request }: any, proof: any): void {
  verifyAbsence(after_end ? ended : network, proof, id ? { id } : { request });
}

/** Yields copies of a value, each with one member changed. */
function* alterations(value: any): Generator<any> {
  if (typeof value === "number") yield value + 1;
  else if (typeof value === "boolean") yield !value;
  else if (value === "0x") yield "0x0000000000000000";
  else if (typeof value === "string") yield value.slice(0, -1) + (value.endsWith("0") ? "1" : "0");
  else {
    if (Array.isArray(value) && value.length > 0) yield value.slice(1);
    for (const [name, member] of Object.entries(value)) {
      for (const altered of alterations(member)) yield Object.assign(structuredClone(value), { [name]: altered });
    }
  }
}

test("the vectors' proofs of absence hold, and their false ones do not", () => {
  assert.equal(ended.successor.chainId, vectors.version_5.absence.successor_id);
  for (const each of vectors.version_5.absence.cases) {
    if (each.holds) verify(each, each.proof);
    else assert.throws(() => verify(each, each.proof), ProofError, each.name);
  }
});

test("no member of a proof of absence can be changed", () => {
  for (const each of vectors.version_5.absence.cases.filter((c: any) => c.holds)) {
    const { headers, certificate, ...own } = each.proof;
    for (const altered of alterations(own)) {
      assert.throws(() => verify(each, { ...altered, headers, certificate }), ProofError, each.name);
    }
  }
});

test("proofs begin with the first expiry that a later version's blocks could settle", () => {
  const after = (...epochs: [protocol: number, baseSlot: number][]) => {
    const committees = epochs.map(([protocol, baseSlot], epoch) => ({
      ...network.committee,
      epoch,
      protocol,
      baseSlot,
    }));
    const known = Object.assign(new Network(network.genesis), { committees });
    return Array.from({ length: 1000 }, (_, expiry) => provesAbsence(known, expiry)).indexOf(true);
  };
  assert.equal(after([4, 0]), -1);
  assert.equal(after([5, 0]), 1);
  assert.equal(after([4, 0], [5, 200]), 101);
  assert.equal(after([4, 0], [5, 201]), 102);
  assert.equal(after([2, 0], [4, 180], [5, 200]), 151);
  assert.equal(after([2, 0], [5, 201]), 162);
});
