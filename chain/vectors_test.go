package chain

import (
	"bytes"
	"encoding/json"
	"flag"
	"os"
	"testing"
)

var update = flag.Bool("update", false, "rewrite docs/vectors.json, which changes the protocol")

const vectorsPath = "../docs/vectors.json"

type object = map[string]any

func keyVector(key PrivateKey) object {
	address := key.Public().Address()
	return object{"seed": Hash(key.Seed()), "public_key": key.Public(), "address": address, "checksummed": address.String()}
}

func paymentVector(p Payment) object {
	return object{
		"purchase": p.Purchase, "lane": p.Lane, "nonce": p.Nonce,
		"id": p.ID, "digest": p.Digest(), "signature": p.Signature, "encoded": Bytes(p.Append(nil)),
	}
}

func refundVector(p Payment) object {
	receipt := p.Unexecuted()
	receipt.Outcome = Paid
	return object{"payment": paymentVector(p), "receipt": receipt, "leaf": receipt.Leaf()}
}

func (s *sample) subBlockVectors() (payments []object, subBlock object) {
	sub := s.whole.SubBlocks[0]
	for _, p := range sub.Payments {
		payments = append(payments, paymentVector(p))
	}
	return payments, object{
		"lane": sub.Lane, "mark": sub.Mark, "parent": sub.Parent, "last_slot": sub.LastSlot,
		"id": sub.ID, "signature": sub.Signature, "encoded": Bytes(sub.Append(nil)),
	}
}

// actVectors are not in the sample's chain. They execute in turn on the state of its genesis.
func (s *sample) actVectors() (acts []object) {
	issuer, state := s.payer.Public().Address(), s.network.OpeningGovernance()
	for i, change := range []Change{
		&SetCap{Issuer: issuer, Cap: 1000 * Unit},
		&Issue{Issuer: issuer, To: s.accounts[0].Address, Amount: 250 * Unit, Reference: "wire 1", Salt: Salt{1, 2, 3, 4, 5, 6, 7, 8}},
		&Redeem{Issuer: issuer, Amount: 5 * Unit, Reference: "wire 2", Salt: Salt{0xf0, 7: 0x0f}},
	} {
		act := &Act{Chain: s.network.ID, Version: state.Version(change.Subject()), Deadline: 1_800_003_600, Change: change}
		act.Approve([]PrivateKey{sampleOperator, s.payer, s.payer}[i])
		payment := act.Payment(2, 1_800_000_010)
		receipt := payment.Unexecuted()
		state, receipt.Outcome, _ = state.Execute(act, Place{Slot: sampleSlot})
		acts = append(acts, object{
			"digest": act.Digest(), "encoded": Bytes(payment.Append(nil)), "receipt": receipt,
			"governance": object{"encoded": Bytes(state.Append(nil)), "hash": state.Hash()},
		})
	}
	return acts
}

// successorVector goes on from the sample's first partial block. Its ledger's root is made up.
func (s *sample) successorVector() object {
	end, terms := &EndProof{Act: &Act{Chain: s.network.ID, Change: &End{Nonce: Hash{1}}}}, s.network.Genesis
	end.Act.Approve(sampleOperator)
	terms.Parent = &ParentChain{Chain: s.network.ID, Genesis: terms, Base: s.whole.Header, Ledger: Hash{2}, Nonce: Hash{3}, End: end}
	successor := must(NewNetwork(terms))
	terms.Parent.Act = successor.SuccessorAct()
	terms.Parent.Act.Approve(sampleOperator)
	return object{"end": Bytes(end.Append(nil)), "genesis": terms, "chain_id": successor.ID}
}

// epochVectors are on another branch from the sample's genesis. Its one block hands over to a
// new operator, who changes the validators. That operator then restarts the chain after the same block.
func (s *sample) epochVectors() object {
	id, successor := s.network.ID, NewKey(seed(0xb2))
	approved := func(change Change, key PrivateKey) *Act {
		act := &Act{Chain: id, Deadline: 1_800_003_600, Change: change}
		act.Approve(key)
		return act
	}
	succession := []*Act{approved(&SetOperators{Operators: []PublicKey{successor.Public()}}, sampleOperator)}
	change := approved(&SetValidators{NewEpoch: NewEpoch{Epoch: 1, Protocol: FirstProtocol, Succession: SuccessionHash(succession), Edits: []Edit{
		{Kind: RemoveValidator, Validator: 0},
		{Kind: RekeyValidator, Validator: 1, Key: NewKey(seed(5)).Public()},
		{Kind: MoveValidator, Validator: 2, Address: "v2.example.com:7500"},
		{Kind: AddValidator, Validator: 4, Key: NewKey(seed(6)).Public(), Address: "v4.example.com:7500"},
	}}}, successor)

	const lane, expiry = 2, 1_800_000_010
	receipts := []Receipt{succession[0].Payment(lane, expiry).Unexecuted(), change.Payment(lane, expiry).Unexecuted()}
	receipts[0].Outcome, receipts[1].Outcome = Paid, Paid
	base := s.headers[0]
	base.Closes, base.Count, base.Receipts = true, 2, ReceiptsRoot(receipts)
	base.Sign(id, s.validators[1])
	anchor := Anchor{Headers: []Header{base}, Certificate: s.certificate(base)}
	sampleSubmitter := NewKey(seed(0xb3))
	restart := approved(&Restart{
		NewEpoch{Epoch: 2, Protocol: FirstProtocol, Succession: SuccessionHash(succession), Edits: []Edit{{Kind: RemoveValidator, Validator: 3}}}, base.Position(), base.Term, Ballot{Term: 1, Seq: 2, Hash: Hash{3}}, sampleSubmitter.Public(), false,
	}, successor)

	restarted := RestartProof(restart, succession, anchor)
	for v := range Validator(3) {
		restarted.Consents = append(restarted.Consents, Vote{v, s.validators[v].Sign(restarted.ConsentDigest())})
	}

	restarted.Submit(sampleSubmitter)

	beginning := &Certificate{Ballot: Ballot{Term: Epoch(2).FirstRound().Term(0), Seq: base.Seq + 1, Hash: Hash{4}}}
	for v := range Validator(2) {
		beginning.Votes = append(beginning.Votes, Vote{v, s.validators[v].Sign(beginning.Digest(id))})
	}

	secondVersion := *restart.Change.(*Restart)
	secondVersion.Protocol = 2
	named := RestartProof(approved(&secondVersion, successor), succession, anchor)
	for v := range Validator(3) {
		named.Consents = append(named.Consents, Vote{v, s.validators[v].Sign(named.ConsentDigest())})
	}
	named.Submit(sampleSubmitter)
	namedDigest, namedBeginning := must(s.network.Follow(named)).VoteDigest(beginning.Ballot), &Certificate{Ballot: beginning.Ballot}
	for v := range Validator(2) {
		namedBeginning.Votes = append(namedBeginning.Votes, Vote{v, s.validators[v].Sign(namedDigest)})
	}

	describe := func(proof *EpochProof) object {
		return object{"proof": proof, "encoded": Bytes(proof.Append(nil)), "seats": must(s.network.Follow(proof)).Seats}
	}
	return object{
		"successor": keyVector(successor), "submitter": keyVector(sampleSubmitter), "succession_hash": SuccessionHash(succession),
		"change": describe(&EpochProof{
			Act: change, Succession: succession, Lane: lane, Expiry: expiry,
			ReceiptProof: ReceiptProof{Index: 1, Path: NewTree(Leaves(receipts)).Path(1), Anchor: anchor},
		}),
		"restart": describe(restarted), "consent_digest": restarted.ConsentDigest(), "beginning": beginning,
		"version_2": object{"restart": named, "vote_digest": namedDigest, "beginning": namedBeginning},
	}
}

func merkleVectors() (trees []object) {
	leaves := []Hash{}
	for count := range byte(7) {
		tree, paths := NewTree(leaves), [][]Hash{}
		for i := range leaves {
			paths = append(paths, tree.Path(i))
		}
		trees = append(trees, object{"leaves": leaves, "root": tree.Root(), "paths": paths})
		leaves = append(leaves, seed(count+1))
	}
	return trees
}

func (s *sample) vectors() object {
	var validators, headers []object
	for _, key := range s.validators {
		validators = append(validators, keyVector(key))
	}
	for _, h := range s.headers {
		headers = append(headers, object{"header": h, "digest": h.digest(s.network.ID), "encoded": Bytes(h.Append(nil))})
	}
	payments, subBlock := s.subBlockVectors()
	certificate := s.certificate(s.headers[1])
	return object{
		"keys":        object{"validators": validators, "payer": keyVector(s.payer), "operator": keyVector(sampleOperator)},
		"genesis":     object{"genesis": s.network.Genesis, "accounts_file": Bytes(s.opening), "chain_id": s.network.ID},
		"requests":    s.requestVectors(),
		"references":  referenceVectors(),
		"payments":    payments,
		"refund":      refundVector(s.refund()),
		"sales":       s.saleVectors(),
		"acts":        s.actVectors(),
		"p256":        s.p256Vectors(),
		"freezes":     s.freezeVectors(),
		"successor":   s.successorVector(),
		"epochs":      s.epochVectors(),
		"sub_block":   subBlock,
		"partial":     object{"refs": s.whole.Refs, "marks": s.whole.Marks, "encoded": Bytes(s.whole.Partial.Append(nil))},
		"receipts":    object{"receipts": s.receipts, "leaves": Leaves(s.receipts), "root": ReceiptsRoot(s.receipts)},
		"headers":     headers,
		"certificate": object{"certificate": certificate, "digest": certificate.Digest(s.network.ID), "encoded": Bytes(certificate.Append(nil))},
		"records":     s.recordVectors(),
		"keyrings":    s.accountKeyVectors(),
		"merkle":      merkleVectors(),
		"state":       object{"accounts": s.accounts, "page_leaves": s.pages()[0], "state": s.state, "root": s.headers[2].StateRoot},
		"receipt_proofs": object{
			"provisional": s.receiptProof(Provisional), "locked": s.receiptProof(Locked), "final": s.receiptProof(Final),
		},
		"balance_proof": s.balanceProof(),
		"version_5":     s.version5Vectors(),
		"fork":          object{"fork": s.fork(), "encoded": Bytes(s.fork().Append(nil))},
	}
}

func TestThePublishedVectorsHold(t *testing.T) {
	got := append(must(json.MarshalIndent(newSample().vectors(), "", " ")), '\n')
	if *update {
		if err := os.WriteFile(vectorsPath, got, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if want, err := os.ReadFile(vectorsPath); !bytes.Equal(got, want) {
		t.Fatalf("%s differs (%v); if the protocol is meant to change, run this test with -update", vectorsPath, err)
	}
}
