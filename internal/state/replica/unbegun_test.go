package replica_test

import (
	"testing"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
)

func TestTheFeedTellsOfARestartsOwnLockOnlyOnceThatHasBegun(t *testing.T) {
	network, node := newNode(replica.Options{})
	grow(network, node, 1)
	cursor := node.Feed.Start()
	base := node.CloseBlock().Header.Seq
	toldFinal := func() (final bool) {
		for step, ok := node.Feed.Next(cursor); ok; step, ok = node.Feed.Next(cursor) {
			cursor, final = step.Cursor, final || step.Type != api.EventPartial && step.Position.Seq == base
		}
		return final
	}
	expectError(t, "the restart", node.RestartAfterHead(8), nil)
	if toldFinal() {
		t.Fatal("the base is final, although the chain may yet replace it")
	}
	node.EnterEpoch()
	if node.Propose(); toldFinal() {
		t.Fatal("the restart counts as begun, although it has locked nothing")
	}
	if node.Finalize(); !toldFinal() {
		t.Fatal("the restart has begun, and its base is not final")
	}
}

func TestAReceiptThatARestartHasUndoneIsRevokedWhileTheRestartedChainIsShorter(t *testing.T) {
	network := chaintest.NewNetwork(3, 2, 1000)
	kept, lost := network.NewNode(replica.Options{}), network.NewNode(replica.Options{})
	lost.Finalize()
	kept.Follow(lost)
	for range 10 {
		lost.Finalize()
	}
	purchase := network.Purchase(0, 1, chain.Unit)
	lost.Propose(purchase)
	receipt, err := lost.Payments.Payment(network.ID(purchase), 0, false)
	expectError(t, "the receipt", err, nil)
	shown, err := replica.ParseCursor(string(receipt.Cursor))
	expectError(t, "its cursor", err, nil)
	expectError(t, "the restart", kept.Epochs.Learn(network.RestartProof(kept.LatestLock(), 8)), nil)
	kept.EnterEpoch()
	for _, begun := range []bool{false, true} {
		if answer, err := kept.Payments.PaymentSince(shown, network.ID(purchase), 0, false); err != nil || answer.Revoked != begun {
			t.Fatalf("with the restart begun %v, the answer is %+v: %v", begun, answer, err)
		}
		kept.Finalize()
	}
}
