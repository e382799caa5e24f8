package backfill

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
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
				if missing := w.skipper.History.Missing(); (missing == 0) != fetched {
					t.Errorf("without %s, %d blocks are missing", name, missing)
				}
				for asked := range chain.Validator(2) {
					change := &chain.SetValidators{NewEpoch: chain.NewEpoch{Edits: []chain.Edit{{Kind: chain.RemoveValidator, Validator: 0}}}}
					if err := peers[asked].CheckChange(asked, change, nil); (err == nil) != fetched {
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
	for _, seq := range []uint64{7, 12} {
		lose(t, w.source, seq)
		lose(t, w.skipper, seq)
	}
	if !w.skipper.History.Holdings().Covers(w.source.History.Holdings()) {
		t.Error("it does not cover a node that holds the same")
	}
	if lose(t, w.skipper, 9); w.skipper.History.Holdings().Covers(w.source.History.Holdings()) {
		t.Error("it covers a node that holds more")
	}
}

func lose(t *testing.T, node *chaintest.Node, seq uint64) {
	t.Helper()
	header, _ := node.Header(seq)
	succeed(t, node.Store.Write([]store.Change{
		{Key: store.Key{Table: store.Wholes, N: seq}}, {Key: store.Key{Table: store.Bodiless, N: seq}, Value: header.Append(nil)},
	}))
}

func TestASilentValidatorMayLeaveOnlyIfAnotherRetainsAsMuch(t *testing.T) {
	for _, c := range []struct {
		theirs  *replica.Holdings // as last heard
		retain  uint64
		allowed bool
	}{
		{nil, 0, true}, {nil, 50, false},
		{&replica.Holdings{}, 50, false},
		{&replica.Holdings{Retain: 50, RetainBodies: 50}, 50, true},
		{&replica.Holdings{Retain: 60, RetainBodies: 10}, 50, false},
	} {
		w := newWorld(c.retain)
		w.grow(2)
		w.follow()
		b := New(Config{Store: w.skipper.Store, Replica: w.skipper.Reader})
		if c.theirs != nil {
			b.reports[0].Store(&report{Holdings: *c.theirs})
		}
		b.scrubbed.Store(new(int64))
		own := b.newReport()
		own.heardAt = own.heardAt.Add(time.Hour) // however slowly the test runs
		b.own.Store(own)
		err := b.CheckChange(1, &chain.SetValidators{NewEpoch: chain.NewEpoch{Edits: []chain.Edit{{Kind: chain.RemoveValidator, Validator: 0}}}}, nil)
		if (err == nil) != c.allowed {
			t.Errorf("retaining %d, against %+v, it says %v", c.retain, c.theirs, err)
		}
	}
}

// reach makes another Backfill the one behind all of b's seeds.
func reach(b, seed *Backfill) {
	b.guests.archives.client.Transport = roundTripper(func(r *http.Request) (*http.Response, error) {
		response := httptest.NewRecorder()
		seed.ServeHTTP(response, r)
		return response.Result(), nil
	})
}

func TestWhatEveryValidatorLacksIsLostUntilAnArchiveHasIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, peers, log := newWorld(0), new([3]*Backfill), slog.New(slog.DiscardHandler)
		w.grow(10)
		start := func(b *Backfill) {
			var running sync.WaitGroup
			running.Go(func() { b.Run(t.Context()) })
			t.Cleanup(running.Wait)
		}
		holed := func() *chaintest.Node {
			node := w.NewNode(replica.Options{})
			node.FollowSealed(w.source)
			node.Store.Commit()
			lose(t, node, 7)
			lose(t, node, 12)
			return node
		}
		expect := func(b *Backfill, missing, lost uint64, when string) {
			t.Helper()
			time.Sleep(time.Minute)
			if m, l := b.Replica.History.Missing(), b.Replica.History.LostBlocks(); m != missing || l != lost {
				t.Fatalf("%s, %d blocks are missing and %d lost", when, m, l)
			}
		}
		full := New(Config{Store: w.source.Store, Replica: w.source.Reader, Host: spareHost{w.source}})
		for v := range chain.Validator(3) {
			h := &host{Node: holed(), self: v, peers: peers}
			peers[v] = New(Config{Store: h.Store, Replica: h.Reader, Host: h, Mesh: truthful{h}, Seeds: []string{"http://archive"}, Log: log})
			reach(peers[v], full)
		}
		start(peers[0])
		start(peers[1])
		expect(peers[0], 3, 0, "while one validator is silent")
		start(peers[2])
		expect(peers[0], 0, 3, "once all have the same holes")

		node := holed()
		archive := New(Config{Store: node.Store, Replica: node.Reader, Host: spareHost{node}, Seeds: []string{"http://validator"}, Log: log})
		reach(archive, peers[0])
		start(archive)
		expect(archive, 0, 3, "at an archive")

		serving, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		full.serve(serving)
		expect(peers[0], 0, 0, "once an archive that has them answers")
	})
}

type truthful struct{ *host }

func (h truthful) SendBulk(to chain.Validator, message []byte) {
	_ = h.peers[to].Receive(h.self, message)
}

func TestAValidatorThatIsNoVoterWaitsForEveryVotersHoles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(0)
		w.grow(5)
		w.follow()
		lose(t, w.skipper, 7)
		b := New(Config{Store: w.skipper.Store, Replica: w.skipper.Reader, Mesh: &host{self: 3}})
		for v := range 3 {
			if b.giveUpCommonHoles(); w.skipper.History.LostBlocks() != 0 {
				t.Fatalf("it gives up after hearing %d of 3 voters", v)
			}
			b.reports[v].Store(b.newReport())
		}
		if b.giveUpCommonHoles(); w.skipper.History.LostBlocks() == 0 {
			t.Error("it does not give up")
		}
	})
}

func TestBlocksThatAreAboutToBePrunedDoNotCountAsHeld(t *testing.T) {
	for _, options := range []replica.Options{{Retain: 30}, {RetainBodies: 30}} {
		w := newWorld(0)
		options.CheckpointEvery = 1000 // Pruning waits for a checkpoint.
		w.skipper = w.NewNode(options)
		w.grow(27)
		w.follow()
		w.skipper.Store.Commit()
		earlier := w.skipper.History.Holdings()
		w.grow(6)
		w.follow()
		w.skipper.Store.Commit()
		if w.skipper.History.Holdings().Covers(w.source.History.Holdings()) {
			t.Errorf("with %+v it covers a node that keeps everything", options)
		}
		if !w.skipper.History.Holdings().Covers(earlier) {
			t.Errorf("with %+v it does not cover a node that keeps the same, and reported a little earlier", options)
		}
	}
}

func TestWhatIsLostIsRememberedThroughARestart(t *testing.T) {
	w := newWorld(0)
	w.grow(5)
	w.follow()
	lose(t, w.skipper, 3)
	w.skipper.History.GiveUp(w.skipper.History.HolesUpTo(3))
	w.skipper.Restart()
	if missing, lost := w.skipper.History.Missing(), w.skipper.History.LostBlocks(); missing != 0 || lost != 1 {
		t.Errorf("%d blocks are missing, and %d lost", missing, lost)
	}
}

func TestAFolderKnowsWhetherAnArchiveRanOnItLast(t *testing.T) {
	w := newWorld(0)
	w.grow(5)
	w.follow()
	w.skipper.Store.Put(store.Raft, 0, []byte("a validator's"))
	w.skipper.Store.Commit()
	for _, archive := range []bool{false, true, false} {
		w.skipper.Options.KeepBodies, w.skipper.Options.WantBodies = true, archive
		w.skipper.Restart()
		if w.skipper.Store.Commit(); w.skipper.Bodies.WasStreamed() != archive {
			t.Errorf("after a run as an archive %v, it says %v", archive, !archive)
		}
	}
}
