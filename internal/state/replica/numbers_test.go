package replica_test

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
)

// between returns a purchase between any two addresses.
func between(network *chaintest.Network, payer, payee chain.Address, amount chain.Amount) chain.Purchase {
	purchase := network.Purchase(0, 0, amount)
	purchase.Payer, purchase.Payee = payer, payee
	return purchase
}

func TestAFrameBetweenLaterAccountsIsAsShortAsOneBetweenOpeningAccounts(t *testing.T) {
	network, node := newNode(replica.Options{})
	a, b := laterAddress(0), laterAddress(1)
	node.Finalize(between(network, network.Address(0), a, 100), between(network, network.Address(0), b, 100))
	opening := node.Finalize(between(network, network.Address(1), network.Address(2), 1))
	later := node.Finalize(between(network, b, a, 1))
	expectOutcomes(t, later, chain.Paid)

	for _, age := range []string{"recent", "old"} {
		var sent, stored []int
		for _, executed := range []*replica.Executed{opening, later} {
			frame, err := node.Frame(executed.Header.Seq)
			row, rowErr := node.StoredReceipts(&executed.Header)
			if err := errors.Join(err, rowErr); err != nil || !slices.Equal(frame.Receipts, executed.Receipts) {
				t.Fatalf("the %s frame came back as %v, %v", age, frame, err)
			}
			sent, stored = append(sent, len(node.AppendFrame(nil, frame))), append(stored, len(row))
		}
		if sent[0] != sent[1] || stored[0] != stored[1] {
			t.Errorf("%s frames take %v bytes on the wire, and %v on disk", age, sent, stored)
		}
		grow(network, node, 20)
	}
}

// openAndUse finalizes blocks that each open accounts, and use them at once and in the next block.
func openAndUse(network *chaintest.Network, node *chaintest.Node, blocks int) (frames []*chain.Frame) {
	previous := network.Address(1)
	for i := range blocks {
		next := laterAddress(i)
		frames = append(frames, &node.Finalize(
			between(network, laterAddress(i+1), previous, 1), // declined: the payer is yet to be opened
			between(network, network.Address(0), next, 10), between(network, next, previous, 2), between(network, previous, next, 1),
			network.Fund(i, 10),
		).Frame)
		transfer := node.ProposeTransfers(true, network.Transfer(i, 0, 0, 1))
		node.LockAt(transfer.Header.Seq)
		frames, previous = append(frames, &transfer.Frame), next
	}
	return frames
}

// replayAhead decodes all frames on a new node before it executes any, and returns how many were postponed.
func replayAhead(t *testing.T, network *chaintest.Network, want []*chain.Frame, decode func(*chaintest.Node, *chain.Frame) (replica.Decoded, error)) (postponed int) {
	t.Helper()
	follower, decoded := network.NewNode(replica.Options{}), make([]replica.Decoded, len(want))
	for i, frame := range want {
		var err error
		if decoded[i], err = decode(follower, frame); err != nil {
			t.Fatal(err)
		} else if decoded[i].Postponed() {
			postponed++
		}
	}
	for i, frame := range decoded {
		for _, parent := range []*replica.Executed{follower.Final(), follower.Head()}[:i%3] { // An earlier call must not spoil the frame, whether it fails or not.
			_, _ = follower.Complete(parent, frame)
		}
		executed, err := follower.VerifyDecoded(follower.Head(), frame)
		if err != nil || !reflect.DeepEqual(&executed.Frame, want[i]) {
			t.Fatalf("partial block %d came back as %+v, %v", want[i].Header.Seq, executed, err)
		}
		if follower.Adopt(executed); i%7 == 6 { // So some of the accounts are in the base, and some in layers.
			follower.LockAt(executed.Header.Seq)
		}
	}
	return postponed
}

func TestANodeThatIsBehindReadsNumberedAccountsFromEverySource(t *testing.T) {
	network, source := newNode(replica.Options{CheckpointEvery: 25})
	frames := openAndUse(network, source, 15)
	backfilled := network.NewNode(replica.Options{})
	if err := backfilled.RestoreFrom(source); err != nil {
		t.Fatal(err)
	}
	backfilled.Follow(source)
	fillGap(t, backfilled, source)
	source.Restart()

	for name, node := range map[string]*chaintest.Node{"restarted": source, "backfilled": backfilled} {
		streamed := replayAhead(t, network, frames, func(follower *chaintest.Node, f *chain.Frame) (replica.Decoded, error) {
			f, err := node.Frame(f.Header.Seq)
			if err != nil {
				return replica.Decoded{}, err
			}
			return follower.DecodeFrame(node.AppendFrame(nil, f))
		})
		brief := replayAhead(t, network, frames, func(follower *chaintest.Node, f *chain.Frame) (replica.Decoded, error) {
			stored, err := node.StoredReceipts(&f.Header)
			if err != nil {
				return replica.Decoded{}, err
			}
			return follower.DecodeReceipts(&f.Header, stored)
		})
		if min(streamed, brief) < len(frames)/3 {
			t.Errorf("of the %s node's %d frames, only %d in its stream and %d on its disk had later accounts by number", name, len(frames), streamed, brief)
		}
	}
}

func TestAPostponedFrameWithAnyByteAlteredIsRejected(t *testing.T) {
	network, source := newNode(replica.Options{})
	frames, follower := openAndUse(network, source, 2), network.NewNode(replica.Options{})
	follower.FollowUpTo(source, frames[1].Header.Seq)
	encoded, ignorant := source.AppendFrame(nil, frames[2]), network.NewNode(replica.Options{})
	postponed := 0
	for i := chain.MinHeaderSize; i < len(encoded); i++ {
		for _, flip := range []byte{1, 0x40} {
			altered := slices.Clone(encoded)
			altered[i] ^= flip
			frame, err := ignorant.DecodeFrame(altered)
			if err == nil {
				postponed++
				_, err = follower.VerifyDecoded(follower.Head(), frame)
			}
			if !errors.Is(err, chain.ErrMalformed) {
				t.Fatalf("altering byte %d gave %v", i, err)
			}
		}
	}
	if postponed == 0 {
		t.Error("no frame was postponed")
	}
}
