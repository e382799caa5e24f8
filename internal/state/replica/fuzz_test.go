package replica_test

import (
	"bytes"
	"testing"

	"kestrel/chain"
	"kestrel/internal/state/replica"
)

func FuzzDecodeFrame(f *testing.F) {
	network, node := newNode(replica.Options{})
	stranger := chain.Purchase{Payer: chain.Address{1}, Payee: chain.Address{2}, Amount: 1 << 63, Expiry: 1}
	for _, executed := range []*replica.Executed{node.Propose(), node.Propose(network.Purchase(0, 1, 5), stranger)} {
		data := node.AppendFrame(nil, &executed.Frame)
		if _, err := node.DecodeFrame(data); err != nil {
			f.Fatal(err)
		}
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		frame, err := node.DecodeFrame(data)
		if err == nil { // A frame that names an unknown account has no receipts yet, and is accepted or refused only here.
			frame, err = node.Complete(node.Head(), frame)
		}
		if err == nil && !bytes.Equal(node.AppendFrame(nil, frame.Frame), data) {
			t.Fatal("a frame has two encodings")
		}
	})
}

func FuzzCursor(f *testing.F) {
	network, node := newNode(replica.Options{CheckpointEvery: 4, Retain: 12})
	for range 20 {
		grow(network, node, 1)
		node.Propose()
		f.Add(node.End().String())
		node.Fork(node.Locked().Header.Seq)
	}
	node.Propose()
	f.Fuzz(func(t *testing.T, text string) {
		cursor, _ := replica.ParseCursor(text) // the zero cursor must be harmless too
		for range 1000 {
			step, ok := node.Feed.Next(cursor)
			if !ok {
				return
			}
			cursor = step.Cursor
		}
		t.Fatal("the feed does not end")
	})
}

func FuzzRestore(f *testing.F) {
	network, leader := newNode(replica.Options{CheckpointEvery: 2})
	grow(network, leader, 3)
	want, _ := leader.Header(4)
	at, snapshot := leader.LatestSnapshot()
	f.Add(snapshot)
	f.Fuzz(func(t *testing.T, data []byte) {
		node := network.NewNode(replica.Options{})
		if err := node.Load(renamed(at, data), data, nil); (err == nil) != (node.Head().Header.Hash == want.Hash) {
			t.Fatalf("Restore returned %v at partial block %d", err, node.Head().Header.Seq)
		}
	})
}
