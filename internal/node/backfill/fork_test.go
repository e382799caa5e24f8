package backfill

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

func expectEvidence(t *testing.T, w *world) {
	t.Helper()
	if fork := w.skipper.Forks().Open(); fork == nil || fork.Verify(w.Network.Network) != nil {
		t.Errorf("the evidence is %+v", fork)
	}
}

// A snapshot's proof is as good as the majority that signed its ancestors. If it lied, the node
// has jumped from one branch to another. Swapping the last lock before the jump gives the same disk.
func TestAGapThatLeadsToAnotherBranchIsNotJoined(t *testing.T) {
	w := newWorld(0)
	w.grow(2)
	w.follow()
	other := w.NewNode(replica.Options{})
	other.FollowSealed(w.source)
	own := other.Seal(true, nil, w.Signed(w.Purchase(0, 2, 5))...).Header
	w.source.LockAt(w.source.Seal(true, nil).Seq)
	w.follow()
	w.skip(t, 20)
	w.skipper.Store.Put(store.Headers, own.Seq, own.Append(nil))
	w.skipper.Store.Put(store.Certificates, own.Seq, w.Certify(&own).Append(nil))
	w.skipper.Store.Commit()

	gap := w.gap(t)
	var err error
	for seq, hash, ok := gap.Want(); ok && err == nil; seq, hash, ok = gap.Want() {
		pieces, _ := decodeAnswer(w.skipper.Reader, w.answer(seq), seq, hash)
		var mend *replica.Mend
		if mend, err = gap.Add(pieces[0]); mend != nil {
			w.skipper.Mend(mend)
		}
	}
	if kept, _ := w.skipper.Header(own.Seq); !errors.Is(err, replica.ErrFork) || w.skipper.History.Missing() == 0 || *kept != own {
		t.Fatalf("got %v, with %d blocks missing", err, w.skipper.History.Missing())
	}
	expectEvidence(t, w)
}

func TestHistoryFromTheOtherSideOfAForkHaltsTheValidator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, other := newWorld(0), newWorld(0)
		other.Slot++
		other.grow(20)
		w.skip(t, 4)
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		var peers [3]*Backfill
		for v, node := range []*chaintest.Node{other.source, w.skipper, other.source} {
			h := &host{Node: node, self: chain.Validator(v), peers: &peers}
			peers[v] = New(Config{Store: h.Store, Replica: h.Reader, Host: h, Mesh: h, Log: slog.New(slog.DiscardHandler)})
		}
		for _, peer := range peers {
			running.Go(func() { peer.Run(ctx) })
		}
		missing := w.skipper.History.Missing()
		time.Sleep(time.Minute)
		stop()
		running.Wait()
		if w.skipper.History.Missing() != missing {
			t.Error("it took the other side's history")
		}
		expectEvidence(t, w)
	})
}
