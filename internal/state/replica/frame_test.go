package replica_test

import (
	"errors"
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
	if answer, err := node.Payments.Payment(network.ID(rival), 0, false); err != nil || answer.Receipt.Purchase != first {
		t.Fatalf("the loser is told %+v, %v, and not of the refund that executed", answer.Receipt, err)
	}
}

// A frame that names an account which the node has yet to open is kept as it came, unchecked.
func TestAFrameIsNoLongerThanItsHeaderAllows(t *testing.T) {
	network, node := newNode(replica.Options{})
	act := network.Act(0, &chain.SetReserve{})
	for act.Size() < chain.MaxOperators*96 {
		act.Approvals = append(act.Approvals, chain.Approval{Key: chain.PublicKey{0xff, 0xff, byte(len(act.Approvals))}})
	}
	slices.SortFunc(act.Approvals, func(a, b chain.Approval) int { return slices.Compare(a.Key[:], b.Key[:]) })
	frame := node.Build(false).Frame
	frame.Receipts = slices.Repeat([]chain.Receipt{act.Payment(0, 1).Unexecuted()}, 1000)
	frame.Header.Count = uint32(len(frame.Receipts))
	for i := range frame.Receipts {
		frame.Receipts[i].Outcome = chain.Paid
	}
	frame.Header.Receipts = chain.ReceiptsRoot(frame.Receipts)
	data := node.AppendFrame(nil, &frame)
	if _, err := node.DecodeFrame(data); !errors.Is(err, chain.ErrMalformed) {
		t.Errorf("%d bytes for %d receipts gave %v", len(data), len(frame.Receipts), err)
	}
}
