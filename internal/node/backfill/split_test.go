package backfill

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/knownissue"
	"kestrel/internal/node/verify"
	"kestrel/internal/state/ancestry"
	"kestrel/internal/state/replica"
)

// A committingHost stores each mend at once, as a running node soon would.
type committingHost struct{ spareHost }

func (h committingHost) Mend(m *replica.Mend) bool {
	defer h.Store.Commit()
	return h.spareHost.Mend(m)
}

// fetchFrom runs the skipper for a while as an archive with one seed.
func (w *world) fetchFrom(t *testing.T, node *chaintest.Node) {
	t.Helper()
	w.skipper.Store.Commit()
	seed := New(Config{Store: node.Store, Replica: node.Reader, Host: spareHost{node}})
	b := New(Config{Store: w.skipper.Store, Replica: w.skipper.Reader, Host: committingHost{spareHost{w.skipper}}, Seeds: []string{"http://seed"}, Log: slog.New(slog.DiscardHandler)})
	reach(b, seed)
	ctx, stop := context.WithTimeout(t.Context(), 2*time.Minute)
	defer stop()
	var running sync.WaitGroup
	running.Go(func() { seed.serve(ctx) })
	b.fetch(ctx)
	running.Wait()
}

// holed returns a node that has the first blocks of a world and the latest, and every hash.
func (w *world) holed(t *testing.T, first, lost int) *chaintest.Node {
	t.Helper()
	node := w.NewNode(replica.Options{CheckpointEvery: 2})
	w.grow(first)
	node.FollowSealed(w.source)
	w.grow(lost)
	succeed(t, node.RestoreFrom(w.source))
	node.FollowSealed(w.source)
	for id, wanted := node.AncestryLog().Want(); wanted; id, wanted = node.AncestryLog().Want() {
		_, err := node.AncestryLog().Add(id, w.source.Ancestry().FullTile(id))
		succeed(t, err)
	}
	node.Store.Commit()
	return node
}

func TestBlocksUnderOneThatNobodyHasAreFetched(t *testing.T) {
	for name, lost := range map[string]int{"by its own ancestry": 10, "by a seed's proof": ancestry.Width} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(0)
				seed := w.holed(t, 10, lost)
				w.skip(t, 0)
				w.fetchFrom(t, seed)
				if _, err := verify.Replica(t.Context(), w.Genesis, w.skipper.Reader, verify.Range{Last: 10}); err != nil {
					t.Fatal(err)
				}
				if w.compare(t, len(w.ids)); w.skipper.History.Missing() == 0 {
					t.Error("it no longer reports the lost blocks")
				}
				w.skipper.Store.Commit()
				w.skipper.Restart()
				w.fetchFrom(t, w.source)
				if w.compare(t, 0); w.skipper.History.Missing() != 0 {
					t.Error("the hole is not closed when its blocks turn up")
				}
			})
		})
	}
}

func TestCertifiedBlocksOfAnotherBranchAreNotFetched(t *testing.T) {
	for _, length := range []int{20, ancestry.Width} {
		synctest.Test(t, func(t *testing.T) {
			w, other := newWorld(0), newWorld(0)
			other.Slot++
			seed := other.holed(t, 10, length)
			w.skip(t, length-4)
			w.fetchFrom(t, seed)
			if header, err := w.skipper.Header(20); err == nil {
				t.Errorf("it took %v", header.Hash)
			}
		})
	}
}

func TestSplitGapsCloseThroughCrashesAndJumps(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := newWorld(0)
		w.grow(rapid.IntRange(0, 3).Draw(t, "held"))
		w.follow()
		w.skip(t, rapid.IntRange(0, 14).Draw(t, "skipped"))
		var gaps []*replica.Gap
		for _, step := range rapid.SliceOfN(rapid.SampledFrom([]string{"split", "split", "fill", "fill", "fill", "skip", "crash"}), 1, 12).Draw(t, "steps") {
			if w.skipper.Store.Commit(); gaps == nil {
				for gap := w.gap(t); gap != nil; gap, _ = gap.Older() {
					gaps = append(gaps, gap)
				}
			}
			if gaps == nil {
				break
			}
			gap, size := gaps[rapid.IntRange(0, len(gaps)-1).Draw(t, "gap")], rapid.IntRange(1, 12).Draw(t, "size")
			switch _, highest := gap.SplitRange(); step {
			case "split":
				if closing, _ := w.source.Header(highest - min(highest, uint64(size-1))); gap.Fits(closing) {
					mend, lower, err := gap.Split(closing)
					if gaps = append(gaps, lower); err != nil || !w.skipper.Mend(mend) {
						gaps = nil
					}
				}
			case "fill":
				if !w.add(t, gap, size) {
					gaps = nil
				}
			case "crash":
				w.skipper.Disk.Crash(max(w.skipper.Disk.Unsynced()-size, 0))
				w.skipper.Restart()
				w.skipper.Settle()
				fallthrough
			case "skip":
				w.skip(t, 0)
				gaps = nil
			}
			w.compare(t, len(w.ids))
		}
		w.skipper.Store.Commit()
		for gap := w.gap(t); gap != nil; gap = w.gap(t) {
			w.add(t, gap, 1000)
		}
		w.skipper.Restart()
		w.compare(t, 0)
	})
}

func TestANewKeyThatAValidatorHasNotLoadedCountsAsItsRemoval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(0)
		w.skip(t, 20)
		_, peers := w.link(t)
		time.Sleep(time.Minute)
		change := &chain.SetValidators{NewEpoch: chain.NewEpoch{Edits: []chain.Edit{{Kind: chain.RekeyValidator, Validator: 0}}}}
		for _, loaded := range []bool{false, true} {
			if err := peers[1].CheckChange(1, change, func(chain.Validator, chain.PublicKey) bool { return loaded }); (err == nil) != loaded {
				t.Errorf("with the key loaded %v, it says %v", loaded, err)
			}
		}
	})
}

func TestAValidatorThatAwaitsHashesIsNoHolder(t *testing.T) {
	w := newWorld(0)
	w.grow(5)
	w.follow()
	w.skipper.Store.Commit()
	for _, awaited := range []bool{true, false} {
		w.skipper.AwaitHashes(awaited)
		if missing, covers := w.skipper.History.Missing(), w.skipper.History.Holdings().Covers(w.source.History.Holdings()); (missing > 0) != awaited || covers == awaited {
			t.Errorf("awaiting hashes %v, %d blocks are missing, and it covers the other: %v", awaited, missing, covers)
		}
	}
}

// fetchBesideASplitter runs the skipper for a while as an archive. One seed has everything, but gives only the headers
// at which a gap can be split. The other has what a node holds, or is down if that is nil.
func (w *world) fetchBesideASplitter(t *testing.T, splitter string, node *chaintest.Node) {
	t.Helper()
	w.skipper.Store.Commit()
	ctx, stop := context.WithTimeout(t.Context(), 20*time.Minute)
	defer stop()
	seeds := map[string]*chaintest.Node{splitter: w.source, "honest": node}
	b := New(Config{
		Store: w.skipper.Store, Replica: w.skipper.Reader, Host: committingHost{spareHost{w.skipper}},
		Seeds: []string{"http://" + splitter, "http://honest"}, Log: slog.New(slog.DiscardHandler),
	})
	b.guests.archives.client.Transport = roundTripper(func(r *http.Request) (*http.Response, error) {
		question, _ := io.ReadAll(r.Body)
		response, seed := httptest.NewRecorder(), seeds[r.Host]
		if wanted, err := chain.Decode[want](question); seed != nil && (r.Host == "honest" || err != nil || wanted.lowest == anyOlder) {
			read, err := New(Config{Store: seed.Store, Replica: seed.Reader}).parse(question)
			succeed(t, err)
			response.Body = bytes.NewBuffer(read())
		}
		return response.Result(), nil
	})
	b.fetch(ctx)
}

func TestSeedsThatUseUpTheSpansCannotKeepHistoryFromComing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(0)
		w.skip(t, 80)
		for i := range 6 {
			w.fetchBesideASplitter(t, fmt.Sprint("splitter", i), nil)
		}
		if lowest, highest := w.gap(t).SplitRange(); lowest <= highest {
			t.Fatal("the spans are not used up")
		}
		w.compare(t, len(w.ids))
		w.fetchBesideASplitter(t, "splitter", w.source)
		if w.compare(t, 0); w.skipper.History.Missing() != 0 {
			t.Errorf("%d blocks are missing", w.skipper.History.Missing())
		}
	})
}

// getsWhatLiesUnderAHole has an honest seed with the first blocks, and then a long hole.
func getsWhatLiesUnderAHole(t *testing.T, startsWithoutIt int) (got bool) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(0)
		honest := w.holed(t, 10, 80)
		succeed(t, w.skipper.RestoreFrom(w.source))
		w.follow()
		for range startsWithoutIt {
			w.fetchBesideASplitter(t, "splitter", nil)
		}
		w.fetchBesideASplitter(t, "splitter", honest)
		_, err := verify.Replica(t.Context(), w.Genesis, w.skipper.Reader, verify.Range{Last: 10})
		got = err == nil
	})
	return got
}

func TestASeedThatSplitsCannotHideWhatAnotherHasUnderAHole(t *testing.T) {
	if !getsWhatLiesUnderAHole(t, 0) {
		t.Error("the blocks under the hole are missing")
	}
}

func TestKnownIssueFiveSeedsUseUpTheSpans(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(0)
		honest := w.holed(t, 10, 80)
		succeed(t, w.skipper.RestoreFrom(w.source))
		w.follow()
		for _, seed := range []string{"a", "b", "c", "d", "e"} {
			w.fetchBesideASplitter(t, seed, nil)
		}
		w.fetchBesideASplitter(t, "a", honest)
		_, err := verify.Replica(t.Context(), w.Genesis, w.skipper.Reader, verify.Range{Last: 10})
		knownissue.Expect(t, "the blocks under the hole are missing", err != nil)
	})
}

func TestASeedCannotUseUpTheSpansWhileAnotherIsDown(t *testing.T) {
	if !getsWhatLiesUnderAHole(t, 1) {
		t.Error("the blocks under the hole are missing")
	}
}

func TestASeedCannotUseUpTheSpansOverManyStartsWhileAnotherIsDown(t *testing.T) {
	if !getsWhatLiesUnderAHole(t, 6) {
		t.Error("the blocks under the hole are missing")
	}
}
