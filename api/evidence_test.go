package api_test

import (
	"bytes"
	"testing"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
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
