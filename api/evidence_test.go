package api_test

import (
	"bytes"
	"testing"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
)

func FuzzEvidence(f *testing.F) {
	n := chaintest.NewNetwork(1, 2, 1000)
	vote := func(seq uint64, hash byte) []byte {
		ballot := chain.Ballot{Seq: seq, Hash: chain.Hash{hash}}
		signature := n.ValidatorKeys[0].Sign(ballot.Digest(n.Network.ID))
		return append(ballot.Append(nil), signature[:]...)
	}
	one, rival, next := vote(1, 1), vote(1, 2), vote(2, 2)
	for _, kind := range []string{"vote", "header", "sub_block"} {
		f.Add(kind, one, rival)
		f.Add(kind, one, next)
	}
	f.Fuzz(func(t *testing.T, kind string, first, second []byte) {
		conflict := bytes.Equal(first, one) && bytes.Equal(second, rival) || bytes.Equal(first, rival) && bytes.Equal(second, one)
		if e := (api.Evidence{Kind: kind, First: first, Second: second}); e.Holds(n.Network) != (conflict && kind == "vote") {
			t.Fatalf("misjudged %+v", e)
		}
	})
}

func TestEvidenceAgainstASeatsNextKeyIsNew(t *testing.T) {
	n := chaintest.NewNetwork(3, 2, 1000)
	node := n.NewNode(replica.Options{})
	node.ChangeValidators(n.Rekey(0))
	node.Finalize()
	for kind, signedIn := range map[string]func(chain.Round, chain.Validator) []byte{
		"header": func(r chain.Round, v chain.Validator) []byte { return (&chain.Header{Term: r.Term(v)}).Append(nil) },
		"vote":   func(r chain.Round, v chain.Validator) []byte { return (&chain.Ballot{Term: r.Term(v)}).Append(nil) },
		"sub_block": func(r chain.Round, v chain.Validator) []byte {
			return (&chain.SubBlock{Chain: n.Network.ID, Lane: v, Mark: chain.Mark{Epoch: uint64(r)}, Payments: n.Signed(n.Purchase(0, 1, 1))}).Append(nil)
		},
	} {
		for v, sameKey := range map[chain.Validator]bool{0: false, 1: true} {
			before, after := api.Evidence{Validator: v, Kind: kind, First: signedIn(1, v)}, api.Evidence{Validator: v, Kind: kind, First: signedIn(node.Term.Round(), v)}
			if !before.Repeats(&before, node.Network()) || before.Repeats(&after, node.Network()) != sameKey {
				t.Errorf("a %s of validator %d is misjudged", kind, v)
			}
		}
	}
}
