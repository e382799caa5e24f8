package replica_test

import (
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/knownissue"
	"kestrel/internal/state/replica"
)

// undoneInTheRestartsEpoch has a validator show a receipt in an epoch 1 that a past forced restart into epoch 1 undoes. That one removes validator 2.
func undoneInTheRestartsEpoch(t *testing.T, proposer chain.Validator) (revoked bool) {
	network := chaintest.NewNetwork(3, 2, 1000)
	kept, lost := network.NewNode(replica.Options{}), network.NewNode(replica.Options{})
	lost.Finalize()
	kept.Follow(lost)
	lost.ChangeValidators(network.Rekey(2))
	lost.Term = lost.Term.Round().Term(proposer)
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
	if _, undone := laggard.Feed.Undone(kept.End()); undone {
		t.Fatal("a cursor that is merely ahead counts as undone")
	}
	answer, err := kept.Payments.PaymentSince(shown, network.ID(purchase), 0, false)
	expectError(t, "the answer", err, nil)
	return answer.Revoked
}

func TestARemovedValidatorsReceiptIsRevokedEvenIfItsEpochHasTheRestartsNumber(t *testing.T) {
	if !undoneInTheRestartsEpoch(t, 2) {
		t.Error("it is not revoked")
	}
}

func TestKnownIssueAnUndoneCursorLooksLikeOneThatIsAhead(t *testing.T) {
	knownissue.Expect(t, "the receipt is not called revoked", !undoneInTheRestartsEpoch(t, 1))
}
