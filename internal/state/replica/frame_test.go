package replica_test

import (
	"slices"
	"strings"
	"testing"

	"kestrel/chain"
	"kestrel/internal/state/replica"
)

func TestAFrameCarriesRefundsAndReferencesOfEveryLength(t *testing.T) {
	network, node := newNode(replica.Options{})
	var purchases []chain.Purchase
	for length := range chain.MaxReference + 1 {
		// Amounts of zero are void, so the outcomes vary too.
		purchase := network.Purchase(0, 1, chain.Amount(length%3))
		purchase.Reference, purchase.Salt = strings.Repeat("é", length/2)+strings.Repeat("x", length%2), chain.Salt{1, 7: byte(length)}
		refund := purchase
		refund.Refunds, refund.Salt[0] = network.ID(purchase), 0
		purchases = append(purchases, purchase, refund)
	}
	sent := &node.Propose(purchases...).Frame
	got, err := node.DecodeFrame(node.AppendFrame(nil, sent))
	if err != nil {
		t.Fatal(err)
	}
	if len(got.Receipts) != len(purchases) || !slices.Equal(got.Receipts, sent.Receipts) {
		t.Fatalf("got %v, want %v", got.Receipts, sent.Receipts)
	}
}

func TestOnlyOneOfTwoRivalRefundsExecutes(t *testing.T) {
	network, node := newNode(replica.Options{})
	first := network.Purchase(0, 1, 5)
	first.Refunds = network.ID(network.Purchase(1, 0, 8))
	rival := first
	rival.Amount, rival.Reference = 6, "another till"
	receipts := node.Finalize(first, rival).Receipts
	if receipts[0].Outcome != chain.Paid || receipts[1].Outcome != chain.Duplicate {
		t.Fatalf("got %v", receipts)
	}
	if answer, err := node.Payment(network.ID(rival), 0, false); err != nil || answer.Receipt.Purchase != first {
		t.Fatalf("the loser is told %+v, %v, and not of the refund that executed", answer.Receipt, err)
	}
}
