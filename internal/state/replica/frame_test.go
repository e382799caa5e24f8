package replica_test

import (
	"slices"
	"strings"
	"testing"

	"kestrel/chain"
	"kestrel/internal/state/replica"
)

func TestAFrameCarriesReferencesOfEveryLength(t *testing.T) {
	network, node := newNode(replica.Options{})
	var purchases []chain.Purchase
	for length := range chain.MaxReference + 1 {
		// Amounts of zero are void, so the outcomes vary too.
		purchase := network.Purchase(0, 1, chain.Amount(length%3))
		purchase.Reference, purchase.Salt = strings.Repeat("é", length/2)+strings.Repeat("x", length%2), chain.Salt{1, 7: byte(length)}
		purchases = append(purchases, purchase)
	}
	sent := &node.Propose(purchases...).Frame
	got, err := replica.DecodeFrame(replica.AppendFrame(nil, sent, network.Genesis), network.Genesis)
	if err != nil {
		t.Fatal(err)
	}
	if len(got.Receipts) != len(purchases) || !slices.Equal(got.Receipts, sent.Receipts) {
		t.Fatalf("got %v, want %v", got.Receipts, sent.Receipts)
	}
}
