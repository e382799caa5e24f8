package replica_test

import (
	"encoding/binary"
	"errors"
	"reflect"
	"testing"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

func fundedNode(options replica.Options) (*chaintest.Network, *chaintest.Node) {
	network := chaintest.NewNetwork(3, 2, 3_600_000_000)
	node := network.NewNode(options)
	node.Finalize(network.Fund(0, 10))
	return network, node
}

func expectAccount(t *testing.T, node *chaintest.Node, i int, balance chain.Amount, nonce uint64, exists bool) {
	t.Helper()
	if got, found, _ := node.Account(chaintest.EthereumAddress(i), chain.Provisional); got.Balance != balance || got.Nonce != nonce || found != exists {
		t.Errorf("account %d is %+v (%t), want %d with nonce %d (%t)", i, got, found, balance, nonce, exists)
	}
}

func TestOnlyTheNextNonceExecutes(t *testing.T) {
	network, node := fundedNode(replica.Options{})
	cases := []struct {
		*chain.Payment
		want chain.Outcome
	}{
		{network.Transfer(0, 1, 1, 1), chain.Void}, // early
		{network.Transfer(1, 0, 0, 0), chain.Void}, // from nobody
		{network.Transfer(0, 0, 1, 4), chain.Paid},
		{network.Transfer(0, 0, 1, 4), chain.Void},     // again
		{network.Transfer(0, 0, 1, 5), chain.Void},     // a rival
		{network.Transfer(0, 1, 1, 7), chain.Declined}, // and it uses the nonce
		{network.Transfer(0, 2, 2, 0), chain.Paid},     // and it opens no account
		{network.Transfer(1, 0, 0, 1), chain.Paid},
	}
	var transfers []*chain.Payment
	for _, c := range cases {
		transfers = append(transfers, c.Payment)
	}
	executed := node.ProposeTransfers(false, transfers...)
	for i, c := range cases {
		if got := executed.Receipts[i].Outcome; got != c.want {
			t.Errorf("transfer %d is %v, not %v", i, got, c.want)
		}
	}
	expectAccount(t, node, 0, 7, 3, true)
	expectAccount(t, node, 2, 0, 0, false)
	if frame, err := node.DecodeFrame(node.AppendFrame(nil, &executed.Frame)); !reflect.DeepEqual(frame.Frame, &executed.Frame) {
		t.Errorf("the frame came back as %+v, %v", frame, err)
	}

	node.Fork(executed.Header.Seq - 1)
	expectAccount(t, node, 0, 10, 0, true)
}

func TestNoncesAndReceiptsOutliveRestartsAndSnapshots(t *testing.T) {
	network, node := fundedNode(replica.Options{CheckpointEvery: 4})
	transfer := network.Transfer(0, 0, 1, 4)
	node.ProposeTransfers(true, transfer)
	for range 30 {
		node.Finalize()
	}
	node.Restart()
	answer, err := node.Payments.Payment(transfer.ID, 0, true)
	if err != nil || answer.State != api.StateFinal {
		t.Fatalf("got %+v, %v", answer, err)
	}
	if level, err := answer.Proof.Verify(network.Network, &answer.Receipt.Receipt); level != chain.Final {
		t.Errorf("the proof shows %v, %v", level, err)
	}
	unsent := network.Transfer(0, 1, 1, 4)
	if answer, err := node.Payments.Payment(unsent.ID, 0, false); answer.State != api.StatePending {
		t.Errorf("a transfer that never ran is %q, %v", answer.State, err)
	}

	newcomer := network.NewNode(replica.Options{})
	if err := newcomer.RestoreFrom(node); err != nil {
		t.Fatal(err)
	}
	expectAccount(t, newcomer, 0, 6, 1, true)
	if answer, err := newcomer.Payments.Payment(transfer.ID, network.Slot-29, false); !errors.Is(err, replica.ErrPruned) {
		t.Errorf("a node without the history says %q, %v", answer.State, err)
	}
	newcomer.Follow(node)
	fillGap(t, newcomer, node)
	if got, err := newcomer.Payments.Payment(transfer.ID, 0, false); !reflect.DeepEqual(got.Receipt, answer.Receipt) {
		t.Errorf("with the history fetched, it says %+v, %v", got, err)
	}
}

func fillGap(t *testing.T, node, source *chaintest.Node) {
	gap, err := node.History.Gap(func(int) {})
	if err != nil {
		t.Fatal(err)
	}
	for seq, _, wanted := gap.Want(); wanted; seq, _, wanted = gap.Want() {
		frame, _ := source.Frame(seq)
		piece := &replica.Piece{Receipts: frame.Receipts}
		piece.Header = frame.Header
		piece.Before, _ = source.Header(seq - 1)
		if mend, err := gap.Add(piece); err != nil || mend != nil && !node.Mend(mend) {
			t.Fatalf("partial block %d did not fill the gap: %v", seq, err)
		}
	}
}

func TestTheIndexOfTransfersIsPruned(t *testing.T) {
	network, node := fundedNode(replica.Options{CheckpointEvery: 2, Retain: 4})
	var transfers []*chain.Payment
	for nonce := range uint64(30) {
		transfers = append(transfers, network.Transfer(0, nonce, 0, 1))
		node.LockAt(node.ProposeTransfers(true, transfers[nonce]).Header.Seq)
		if nonce == 12 {
			node.Restart()
		}
	}
	for nonce, transfer := range transfers {
		row, _ := node.Store.GetNamed(store.Transfers, transfer.ID[4:])
		answer, err := node.Payments.Payment(transfer.ID, 0, false)
		if nonce < 15 && (row != nil || !errors.Is(err, replica.ErrPruned)) || nonce >= 26 && answer.State != api.StateFinal {
			t.Errorf("transfer %d has row %x and is %q, %v", nonce, row, answer.State, err)
		}
	}
}

// A node without the old blocks calls a send dropped, because no lane would have accepted a transfer that was settled so long before it.
// After a halt, though, a transfer can be both old and still in the lane's memory.
func TestALaneTakesASettledTransferAgainOnlyWhileNoNodeWouldCallItDropped(t *testing.T) {
	network, node := fundedNode(replica.Options{CheckpointEvery: 2})
	transfer := network.Transfer(0, 0, 0, 1)
	settled := node.ProposeTransfers(false, transfer).Header
	node.LockAt(settled.Seq)
	var taken []chain.Slot
	for lastSlot := settled.Slot + 1; lastSlot < settled.Slot+30; lastSlot++ {
		if node.Payments.JustSettled(transfer.ID, lastSlot) {
			taken = append(taken, lastSlot)
		}
	}
	for range 6 {
		node.Finalize()
	}
	restored := network.NewNode(replica.Options{})
	expectError(t, "restoring", restored.RestoreFrom(node), nil)
	network.Slot = settled.Slot + 30
	node.Finalize()
	restored.Follow(node)

	if len(taken) < 3 {
		t.Errorf("it is taken again only for the last slots %v", taken)
	}
	for _, lastSlot := range taken {
		if answer, _ := restored.Payments.Payment(transfer.ID, lastSlot, false); answer.State == api.StateDropped {
			t.Fatalf("a send %d slots after it is accepted, and called dropped although it is final", lastSlot-settled.Slot)
		}
	}
}

// A reader that is held up after taking its view may find the row of a block that has replaced the view's provisional tail.
func TestARowThatIsNewerThanTheViewIsNoDamage(t *testing.T) {
	network := chaintest.NewNetwork(1, 2, 1000)
	node, id := network.NewNode(replica.Options{}), network.Transfer(0, 0, 1, 1).ID
	node.Propose()
	node.Store.PutNamed(store.Transfers, id[4:], binary.BigEndian.AppendUint64(nil, 1<<16|5))
	if answer, err := node.Payments.Payment(id, 0, false); err != nil || answer.State != api.StatePending || node.Store.Err() != nil {
		t.Errorf("got %s, %v and %v", answer.State, err, node.Store.Err())
	}
}
