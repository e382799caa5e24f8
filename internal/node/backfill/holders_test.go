package backfill

import (
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/store"
)

// link runs validator 0 with the whole chain, and validator 1 as the skipper, which is busy at first. Validator 2 is like 0, and only listens.
func (w *world) link(t *testing.T) (skipper *host, peers *[3]*Backfill) {
	t.Helper()
	peers = new([3]*Backfill)
	hosts := []*host{{Node: w.source}, {Node: w.skipper}, {Node: w.source}}
	hosts[1].busy.Store(true)
	for v, h := range hosts {
		h.self, h.peers = chain.Validator(v), peers
		peers[v] = New(Config{Store: h.Store, Replica: h.Reader, Host: h, Mesh: h, Log: slog.New(slog.DiscardHandler)})
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for _, peer := range peers[:2] {
		running.Go(func() { peer.Run(t.Context()) })
	}
	return hosts[1], peers
}

// forgetBodies makes the skipper's folder that of a node which did not keep the first sub-blocks, and starts one on it that does.
func (w *world) forgetBodies() {
	w.grow(20)
	w.follow()
	w.skipper.Store.DeleteBelow(store.Wholes, 31)
	w.skipper.Store.Commit()
	w.skipper.Options.KeepBodies = true
	w.skipper.Restart()
	w.skipper.Store.Commit()
}

func TestAValidatorMayLeaveOnlyOnceAnotherHoldsItsHistory(t *testing.T) {
	for name, leaveOut := range map[string]func(*world){"blocks": func(w *world) { w.skip(t, 20) }, "sub-blocks": (*world).forgetBodies} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(0)
			leaveOut(w)
			skipper, peers := w.link(t)
			for _, fetched := range []bool{false, true} {
				skipper.busy.Store(!fetched)
				time.Sleep(2 * time.Minute)
				if missing := w.skipper.Missing(); (missing == 0) != fetched {
					t.Errorf("without %s, %d blocks are missing", name, missing)
				}
				for asked := range chain.Validator(2) {
					change := &chain.SetValidators{NewEpoch: chain.NewEpoch{Edits: []chain.Edit{{Kind: chain.RemoveValidator, Validator: 0}}}}
					if err := peers[asked].CheckChange(asked, change); (err == nil) != fetched {
						t.Errorf("without %s, and fetched %v, validator %d says %v", name, fetched, asked, err)
					}
				}
			}
			if count := w.bodies(t, w.skipper); count != int(w.source.Final().Header.Block) {
				t.Errorf("only %d blocks have their sub-blocks", count)
			}
		})
	}
}

// A chain that has resumed from an archive node's folder lacks the same few sub-blocks on every validator, for good.
func TestAHoleThatBothHaveDoesNotKeepAValidatorFromLeaving(t *testing.T) {
	w := newWorld(0)
	w.grow(10)
	w.follow()
	lose := func(node *chaintest.Node, seq uint64) {
		header, _ := node.Header(seq)
		succeed(t, node.Store.Write([]store.Change{
			{Key: store.Key{Table: store.Wholes, N: seq}}, {Key: store.Key{Table: store.Bodiless, N: seq}, Value: header.Append(nil)},
		}))
	}
	for _, seq := range []uint64{7, 12} {
		lose(w.source, seq)
		lose(w.skipper, seq)
	}
	if !w.skipper.Holdings().Covers(w.source.Holdings()) {
		t.Error("it does not cover a node that holds the same")
	}
	if lose(w.skipper, 9); w.skipper.Holdings().Covers(w.source.Holdings()) {
		t.Error("it covers a node that holds more")
	}
}
