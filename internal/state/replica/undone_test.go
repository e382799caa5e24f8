package replica_test

import (
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
)

// Validator 2 shows a receipt in an epoch 1. A forced restart of the past, into epoch 1 too, undoes that and removes it.
func TestARemovedValidatorsReceiptIsRevokedEvenIfItsEpochHasTheRestartsNumber(t *testing.T) {
	network := chaintest.NewNetwork(3, 2, 1000)
	kept, lost := network.NewNode(replica.Options{}), network.NewNode(replica.Options{})
	lost.Finalize()
	kept.Follow(lost)
	lost.ChangeValidators(network.Rekey(2))
	lost.Term = lost.Term.Round().Term(2)
	for range 10 {
		lost.Finalize()
	}
	purchase := network.Purchase(0, 1, chain.Unit)
	lost.Propose(purchase)
	receipt, err := lost.Payments.Payment(network.ID(purchase), 0, false)
	expectError(t, "the receipt", err, nil)
	shown, err := replica.ParseCursor(string(receipt.Cursor))
	expectError(t, "its cursor", err, nil)
	expectError(t, "the restart", kept.Epochs.Learn(network.RestartProof(kept.LatestLock(), 1, chain.Edit{Kind: chain.RemoveValidator, Validator: 2})), nil)
	kept.EnterEpoch()
	kept.Finalize()
	laggard := network.NewNode(replica.Options{})
	expectError(t, "the restart", laggard.Epochs.Learn(kept.Network().ProofsAfter(0)...), nil)
	laggard.Follow(kept)
	kept.Finalize()
	if _, undone := laggard.Feed.Undone(kept.Feed.End()); undone {
		t.Fatal("a cursor that is merely ahead counts as undone")
	}
	answer, err := kept.Payments.PaymentSince(shown, network.ID(purchase), 0, false)
	expectError(t, "the answer", err, nil)
	if !answer.Revoked {
		t.Error("it is not revoked")
	}
}
