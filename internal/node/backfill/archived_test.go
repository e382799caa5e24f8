package backfill

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/disktest"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
	"kestrel/internal/wait"
)

func TestAValidatorPrunesOnlyWhatItsArchiveHolds(t *testing.T) {
	for name, c := range map[string]struct {
		archive replica.Options
		// behind says that the archive has stopped after block 10, and holes are the seqs whose sub-blocks it lacks.
		behind          bool
		holes, ownHoles []uint64
		otherChain      bool
		oldest          uint64 // the first block that stays whole, or 0 for that of the retention
	}{
		"whole":               {archive: replica.Options{KeepBodies: true}},
		"behind":              {archive: replica.Options{KeepBodies: true}, behind: true, oldest: 11},
		"with a hole":         {archive: replica.Options{KeepBodies: true}, holes: []uint64{7, 12}, ownHoles: []uint64{7}, oldest: 6},
		"with the same holes": {archive: replica.Options{KeepBodies: true}, holes: []uint64{7, 12}, ownHoles: []uint64{7, 12}},
		"that prunes":         {archive: replica.Options{KeepBodies: true, Retain: 1000}, oldest: 1},
		"that is none":        {oldest: 1},
		"of another chain":    {archive: replica.Options{KeepBodies: true}, otherChain: true, oldest: 1},
	} {
		for _, options := range []replica.Options{{Retain: 4}, {RetainBodies: 4}} {
			synctest.Test(t, func(t *testing.T) {
				w, log := newWorld(0), slog.New(slog.DiscardHandler)
				options.CheckpointEvery, options.AwaitArchives = 2, true
				w.skipper = w.NewNode(options)
				archive := w.NewNode(c.archive)
				if c.otherChain {
					archive.LockAt(archive.Seal(true, nil).Seq)
				}
				for turn := range 2 {
					if w.grow(10); !c.otherChain && (turn == 0 || !c.behind) {
						archive.FollowSealed(w.source)
					}
				}
				w.follow()
				for node, holes := range map[*chaintest.Node][]uint64{archive: c.holes, w.skipper: c.ownHoles} {
					node.Store.Commit()
					for _, seq := range holes {
						lose(t, node, seq)
					}
				}
				seed := checkedSeed(archive)
				b := New(Config{Store: w.skipper.Store, Replica: w.skipper.Reader, Seeds: []string{"http://archive"}, Log: log})
				reach(b, seed)
				ctx, stop := context.WithTimeout(t.Context(), 3*archivedInterval/2)
				defer stop()
				var running sync.WaitGroup
				running.Go(func() { seed.serve(ctx) })
				b.watchArchives(ctx, b.guests.archives)
				running.Wait()
				w.grow(2)
				w.follow()
				w.skipper.Store.Commit()
				holds := func(block uint64) bool {
					_, err := w.skipper.Block(api.BlockParams{Number: block, SubBlocks: true})
					return err == nil
				}
				oldest := uint64(1)
				for !holds(oldest) {
					oldest++
				}
				if c.oldest == 0 && oldest <= 15 || c.oldest != 0 && oldest != c.oldest {
					t.Errorf("retaining %d blocks or %d blocks' sub-blocks, with an archive %s, it keeps those from %d on", options.Retain, options.RetainBodies, name, oldest)
				}
			})
		}
	}
}

// askArchive has the skipper ask an archive once how far it may prune, and then gives it the chance to.
func (w *world) askArchive(t *testing.T, seed *Backfill) {
	t.Helper()
	w.skipper.Store.Commit()
	b := New(Config{Store: w.skipper.Store, Replica: w.skipper.Reader, Seeds: []string{"http://archive"}, Log: slog.New(slog.DiscardHandler)})
	reach(b, seed)
	ctx, stop := context.WithTimeout(t.Context(), 3*archivedInterval/2)
	defer stop()
	var running sync.WaitGroup
	running.Go(func() { seed.serve(ctx) })
	b.watchArchives(ctx, b.guests.archives)
	running.Wait()
	w.grow(8)
	w.follow()
	w.skipper.Store.Commit()
}

func (w *world) holdsBlock(block uint64) bool {
	_, err := w.skipper.Block(api.BlockParams{Number: block, SubBlocks: true})
	return err == nil
}

func TestASnapshotDoesNotLetPruningOutrunTheArchive(t *testing.T) {
	for _, options := range []replica.Options{{Retain: 4}, {RetainBodies: 4}} {
		for _, archiveSkips := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(0)
				options.CheckpointEvery, options.AwaitArchives = 2, true
				w.skipper = w.NewNode(options)
				archive := w.NewNode(replica.Options{CheckpointEvery: 2, KeepBodies: true})
				seed := checkedSeed(archive)
				w.grow(5)
				archive.FollowSealed(w.source)
				archive.Store.Commit()
				w.grow(5)
				w.follow()
				late := w.NewNode(replica.Options{CheckpointEvery: 2, KeepBodies: true})
				late.FollowSealed(w.source)
				w.skip(t, 10)
				if archiveSkips { // It has the same gap.
					succeed(t, late.RestoreFrom(w.source))
				}
				if w.askArchive(t, seed); w.holdsBlock(5) || !w.holdsBlock(6) {
					t.Errorf("with an archive that ends at block 5, it holds that: %v, and the next: %v", w.holdsBlock(5), w.holdsBlock(6))
				}
				late.FollowSealed(w.source)
				late.Store.Commit()
				last := w.source.Final().Header.Block
				if w.askArchive(t, checkedSeed(late)); w.holdsBlock(6) || w.holdsBlock(last) {
					t.Error("it keeps what the archive holds")
				}
			})
		}
	}
}

func TestAnArchiveWithoutAFreePlaceStillSaysWhatItHolds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(0)
		w.skipper = w.NewNode(replica.Options{CheckpointEvery: 2, Retain: 4, AwaitArchives: true})
		archive := w.NewNode(replica.Options{KeepBodies: true})
		w.grow(10)
		w.follow()
		archive.FollowSealed(w.source)
		archive.Store.Commit()
		seed := checkedSeed(archive)
		seed.serving.Store(maxRequests)
		if w.askArchive(t, seed); w.holdsBlock(10) {
			t.Error("the validator does not prune")
		}
	})
}

// A stalledWriter is a caller that reads nothing.
type stalledWriter struct {
	http.ResponseWriter
	ctx context.Context
}

func (s stalledWriter) Write([]byte) (int, error) {
	<-s.ctx.Done()
	return 0, s.ctx.Err()
}

func TestOneAddressCannotKeepAnArchiveFromAnsweringOthers(t *testing.T) {
	for name, question := range map[string][]byte{"what is held": (&wantHeld{replica.Archived{Blocks: 1, Bodies: 1}}).encode(), "history": (&want{seq: 4}).encode()} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(0)
			w.grow(2)
			seed := New(Config{Store: w.source.Store, Replica: w.source.Reader})
			var running sync.WaitGroup
			t.Cleanup(running.Wait)
			ask := func(from string, to http.ResponseWriter) {
				request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, Path, bytes.NewReader(question))
				request.RemoteAddr = from
				seed.ServeHTTP(to, request)
			}
			for i := range 1000 {
				running.Go(func() { ask(fmt.Sprint("192.0.2.66:", i), stalledWriter{httptest.NewRecorder(), t.Context()}) })
			}
			synctest.Wait()
			running.Go(func() { // Each answer takes 10 ms.
				for wait.For(t.Context(), 10*time.Millisecond) {
					select {
					case r := <-seed.requests:
						r.answer <- r.read()
					default:
					}
				}
			})
			began, response := time.Now(), httptest.NewRecorder()
			if ask("192.0.2.1:1", response); response.Code != http.StatusOK || time.Since(began) > 100*time.Millisecond {
				t.Errorf("asked for %s, it answered another address with %d after %v", name, response.Code, time.Since(began))
			}
		})
	}
}

func TestAnArchiveWithABadSectorInItsDatabaseLetsNobodyPrune(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, dir, options := newWorld(0), t.TempDir(), replica.Options{KeepBodies: true}
		w.grow(200)
		open := func() *chaintest.Node { return w.NewNodeIn(dir, options) }
		archive := open()
		archive.FollowSealed(w.source)
		archive.Store.Commit()
		succeed(t, archive.Store.Close())
		succeed(t, open().Store.Close()) // This start writes a table.
		tables, _ := filepath.Glob(filepath.Join(dir, "rows", "*.sst"))
		defer disktest.FailReads(tables[0], 1<<14)()
		archive = open()
		defer archive.Store.Close()
		seed := checkedSeed(archive)
		if seed.scrubOnce(t.Context()) {
			t.Fatal("the scrub has read everything")
		}
		if answer := seed.answerHeld(&wantHeld{replica.Archived{Blocks: 390, Bodies: 390}}); answer != nil {
			t.Errorf("it says what it holds: %x", answer)
		}
	})
}

func TestAnArchiveVouchesForWhatFollowsMoreLostRowsThanItCanList(t *testing.T) {
	const lost = 4400
	synctest.Test(t, func(t *testing.T) {
		w, dir, options := newWorld(0), t.TempDir(), replica.Options{KeepBodies: true, CheckpointEvery: lost + 2}
		w.source = w.NewNode(replica.Options{})
		run := func(blocks int) *chaintest.Node {
			for range blocks {
				w.source.LockAt(w.source.Seal(true, nil).Seq)
			}
			archive := w.NewNodeIn(dir, options)
			archive.FollowSealed(w.source)
			archive.Store.Commit()
			return archive
		}
		succeed(t, run(lost).Store.Close())
		volumes, _ := filepath.Glob(filepath.Join(dir, "volumes", "bodies-*"))
		old, err := os.ReadFile(volumes[0])
		succeed(t, err)
		archive := run(20)
		t.Cleanup(func() { _ = archive.Store.Close() })
		succeed(t, archive.Store.Tolerate(func(error) {}))
		flipBits(t, volumes[0], bytes.Clone(old))
		seed := New(Config{Store: archive.Store, Replica: archive.Reader, Host: spareHost{archive}, Log: slog.New(slog.DiscardHandler)})
		var running sync.WaitGroup
		t.Cleanup(running.Wait)
		running.Go(func() { seed.scrub(t.Context()) })
		expect := func(bodiesFrom, bodiesTo uint64) {
			t.Helper()
			var held wantHeld
			held.Read(chain.NewDecoder(seed.answerHeld(&wantHeld{replica.Archived{Blocks: 1, Bodies: bodiesFrom}})))
			if want := (replica.Archived{Blocks: lost + 21, Bodies: bodiesTo}); held.Archived != want {
				t.Fatalf("asked about sub-blocks from %d on, it holds up to %+v, want %+v", bodiesFrom, held.Archived, want)
			}
		}
		if time.Sleep(time.Minute); !seed.Checked() {
			t.Error("validators cannot prune while its lost rows take turns in the list")
		}
		time.Sleep(2 * time.Minute)
		for range 8 { // The list holds other rows each time.
			time.Sleep(20 * time.Second)
			synctest.Wait()
			for from := uint64(1); from <= lost; from += 200 {
				expect(from, from)
			}
			expect(lost+1, lost+21)
		}
		file, err := os.OpenFile(volumes[0], os.O_WRONLY, 0)
		succeed(t, err)
		_, err = file.Write(old)
		succeed(t, errors.Join(err, file.Close()))
		time.Sleep(3 * time.Minute)
		synctest.Wait()
		expect(1, lost+21)
	})
}

// awaitArchive runs the source as validator 0, and the skipper as validator 1, which is busy at first.
// Their archive answers only once it is stored in the result.
func (w *world) awaitArchive(t *testing.T) (skipper *host, peers *[3]*Backfill, archive *atomic.Pointer[Backfill]) {
	t.Helper()
	peers, archive = new([3]*Backfill), new(atomic.Pointer[Backfill])
	hosts := []*host{{Node: w.source}, {Node: w.skipper}}
	hosts[1].busy.Store(true)
	for v, h := range hosts {
		h.self, h.peers = chain.Validator(v), peers
		peers[v] = New(Config{Store: h.Store, Replica: h.Reader, Host: h, Mesh: pair{h}, Seeds: []string{"http://archive"}, Log: slog.New(slog.NewTextHandler(&w.logs[v], nil))})
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for _, peer := range peers[:2] {
		peer.guests.archives.client.Transport = roundTripper(func(r *http.Request) (*http.Response, error) {
			seed, response := archive.Load(), httptest.NewRecorder()
			if seed == nil {
				return nil, errors.New("the archive is down")
			}
			seed.ServeHTTP(response, r)
			return response.Result(), nil
		})
		for _, work := range []func(context.Context){peer.serve, peer.fetch, peer.scrub, peer.tell} {
			running.Go(func() { work(t.Context()) })
		}
		archives := peer.freshSeeds()
		running.Go(func() { peer.watchArchives(t.Context(), archives) })
	}
	return hosts[1], peers, archive
}

// A transcript is a log that can be read while it is written.
type transcript struct {
	mu   sync.Mutex
	text string
}

func (l *transcript) Write(line []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.text += string(line)
	return len(line), nil
}

func (l *transcript) take() (text string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	text, l.text = l.text, ""
	return text
}

// A pair is a mesh in which validator 2 is down.
type pair struct{ *host }

func (p pair) Live(peer chain.Validator) bool { return peer != p.self && peer != 2 }

func TestANewDiskFetchesWhatTheOthersKeepForTheirArchive(t *testing.T) {
	for _, options := range []replica.Options{{Retain: 30}, {RetainBodies: 30}, {Retain: 40, RetainBodies: 30}} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(0)
			options.CheckpointEvery, options.AwaitArchives = 2, true
			w.source, w.skipper = w.NewNode(options), w.NewNode(options)
			w.source.History.SetArchived(replica.ArchiveCheck{Archived: replica.Archived{Blocks: 11, Bodies: 11}, Awaited: replica.NoneAwaited})
			w.skip(t, 80)
			w.source.Store.Commit()
			w.skipper.Store.Commit()
			skipper, peers, _ := w.awaitArchive(t)
			removal := &chain.SetValidators{NewEpoch: chain.NewEpoch{Edits: []chain.Edit{{Kind: chain.RemoveValidator, Validator: 0}}}}
			for _, fetched := range []bool{false, true} {
				skipper.busy.Store(!fetched)
				time.Sleep(time.Minute)
				synctest.Wait()
				if err := peers[1].CheckChange(1, removal, nil); (err == nil) != fetched {
					t.Errorf("fetched %v, but the removal of the other holder gives %v", fetched, err)
				}
				w.grow(8) // It has the chance to prune.
				w.follow()
				w.skipper.Store.Commit()
			}
			time.Sleep(time.Minute)
			if synctest.Wait(); !w.holdsBlock(6) || w.skipper.History.Missing() != 0 {
				t.Errorf("with %+v, it holds the first block that the archive lacks: %v, and says that it lacks %d", options, w.holdsBlock(6), w.skipper.History.Missing())
			}
		})
	}
}

func TestANewDiskFetchesOnlyItsRetentionWhileTheArchiveKeepsUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(0)
		options := replica.Options{CheckpointEvery: 2, AwaitArchives: true, Retain: 60}
		w.source = w.NewNode(options)
		options.Retain = 30
		w.skipper = w.NewNode(options)
		w.skip(t, 80)
		node := w.NewNode(replica.Options{KeepBodies: true})
		node.FollowSealed(w.source)
		for _, n := range []*chaintest.Node{node, w.source, w.skipper} {
			n.Store.Commit()
		}
		seed := New(Config{Store: node.Store, Replica: node.Reader, Host: spareHost{node}})
		var running sync.WaitGroup
		t.Cleanup(running.Wait)
		running.Go(func() { seed.serve(t.Context()) })
		running.Go(func() { seed.scrub(t.Context()) })
		skipper, _, archive := w.awaitArchive(t)
		archive.Store(seed)
		time.Sleep(time.Minute)
		skipper.busy.Store(false)
		time.Sleep(time.Minute)
		if synctest.Wait(); w.holdsBlock(50) || w.skipper.History.Missing() != 0 {
			t.Errorf("it holds an old block: %v, and says that it lacks %d", w.holdsBlock(50), w.skipper.History.Missing())
		}
	})
}

func TestAWaitForAnArchiveSaysSoAndEndsWithItsReturn(t *testing.T) {
	for _, options := range []replica.Options{{Retain: 30}, {Retain: 40, RetainBodies: 30}} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(0)
			options.CheckpointEvery, options.AwaitArchives = 2, true
			w.skipper = w.NewNode(options)
			w.grow(4)
			w.follow() // It is a backup from here, and no validator has the next 20 blocks.
			w.skip(t, 20)
			restored, node := w.skipper, w.NewNode(replica.Options{KeepBodies: true})
			w.skipper = w.NewNode(options)
			w.skip(t, 60)
			restored.FollowSealed(w.source)
			node.FollowSealed(w.source)
			w.source = restored
			for _, n := range []*chaintest.Node{node, w.source, w.skipper} {
				n.Store.Commit()
			}
			seed := checkedSeed(node)
			var running sync.WaitGroup
			t.Cleanup(running.Wait)
			running.Go(func() { seed.serve(t.Context()) })
			skipper, peers, archive := w.awaitArchive(t)
			skipper.busy.Store(false)
			removal := &chain.SetValidators{NewEpoch: chain.NewEpoch{Edits: []chain.Edit{{Kind: chain.RemoveValidator, Validator: 0}}}}
			for _, want := range []error{ErrAwaitsArchive, nil} {
				time.Sleep(time.Minute)
				w.logs[1].take()
				time.Sleep(2 * time.Minute)
				synctest.Wait()
				if err := peers[1].CheckChange(1, removal, nil); !errors.Is(err, want) {
					t.Errorf("with %+v, the removal gives %v, want %v", options, err, want)
				}
				missing, explained := w.skipper.History.Missing(), strings.Contains(w.logs[1].take(), "count as missing")
				if waits := want != nil; (missing > 0) != waits || explained != waits {
					t.Errorf("with %+v and %v, it lacks %d blocks, and says why: %v", options, want, missing, explained)
				}
				archive.Store(seed)
			}
		})
	}
}

func TestSubBlocksThatNobodyAwaitsAreNotMissingWhileTheArchiveHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(0)
		w.skipper, w.detail = w.NewNode(replica.Options{CheckpointEvery: 2, Retain: 4, AwaitArchives: true}), inBrief
		w.skip(t, 20)
		w.add(t, w.gap(t), 1000) // It has yet to hear from the others.
		w.detail = withBodies
		for seq := uint64(21); seq <= w.skipper.Tips().Final.Seq; seq++ {
			hash, _ := w.source.FinalHash(seq)
			pieces, err := decodeAnswer(w.skipper.Reader, w.answer(seq), seq, hash)
			succeed(t, errors.Join(err, w.skipper.Bodies.FillBodies(&pieces[0].Whole)))
		}
		b := New(Config{Store: w.skipper.Store, Replica: w.skipper.Reader, Mesh: pair{&host{self: 1}}, Seeds: []string{"http://archive"}, Log: slog.New(slog.DiscardHandler)})
		b.guests.archives.client.Transport = roundTripper(func(r *http.Request) (*http.Response, error) {
			<-r.Context().Done()
			return nil, r.Context().Err()
		})
		var running sync.WaitGroup
		t.Cleanup(running.Wait)
		running.Go(func() { b.watchArchives(t.Context(), b.guests.archives) })
		for _, awaited := range []uint64{11, 10} { // It lacks the sub-blocks of block 10.
			b.reports[0].Store(&report{final: 24, Holdings: replica.Holdings{RetainBodies: 4, Bodies: replica.Reach{Any: awaited}}})
			time.Sleep(2 * archivedInterval)
			if synctest.Wait(); (w.skipper.History.Missing() == 0) != (awaited == 11) {
				t.Errorf("another keeps sub-blocks from block %d on, and it says that it lacks %d", awaited, w.skipper.History.Missing())
			}
		}
	})
}

func TestARemovalCountsTheBlocksThatAwaitAnArchive(t *testing.T) {
	w := newWorld(0)
	w.source = w.NewNode(replica.Options{CheckpointEvery: 2, Retain: 30, AwaitArchives: true})
	w.skipper = w.NewNode(replica.Options{CheckpointEvery: 2, Retain: 30})
	w.grow(60)
	w.follow()
	w.source.Store.Commit()
	w.skipper.Store.Commit()
	if w.skipper.History.Holdings().Covers(w.source.History.Holdings()) {
		t.Error("a validator that has pruned them covers one that keeps them")
	}
}

func TestAnArchiveThatHasYetToReadItsHistoryBackLetsNobodyPrune(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(0)
		w.skipper = w.NewNode(replica.Options{CheckpointEvery: 2, Retain: 4, AwaitArchives: true})
		archive := w.NewNode(replica.Options{KeepBodies: true})
		w.grow(10)
		w.follow()
		archive.FollowSealed(w.source)
		archive.Store.Commit()
		if w.askArchive(t, New(Config{Store: archive.Store, Replica: archive.Reader, Host: spareHost{archive}})); !w.holdsBlock(1) {
			t.Error("the validator has pruned")
		}
		if w.askArchive(t, checkedSeed(archive)); w.holdsBlock(1) {
			t.Error("the validator does not prune once the archive has read everything")
		}
	})
}

// checkedSeed returns the Backfill of an archive that has read its history back.
func checkedSeed(archive *chaintest.Node) *Backfill {
	seed := New(Config{Store: archive.Store, Replica: archive.Reader, Host: spareHost{archive}, Log: slog.New(slog.DiscardHandler)})
	seed.scrubbed.Store(new(archive.Store.DamageNews()))
	return seed
}

func TestAHungArchiveTakesOnlyPartOfTheTimeOfAValidatorThatFetches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(0)
		b := New(Config{Store: w.skipper.Store, Replica: w.skipper.Reader, Mesh: pair{&host{self: 1}}, Seeds: []string{"http://archive"}})
		var waited, longestUnasked time.Duration
		began, lastAsked := time.Now(), time.Now()
		b.guests.archives.client.Transport = roundTripper(func(r *http.Request) (*http.Response, error) {
			asked := time.Now()
			<-r.Context().Done()
			waited, longestUnasked, lastAsked = waited+time.Since(asked), max(longestUnasked, asked.Sub(lastAsked)), time.Now()
			return nil, r.Context().Err()
		})
		for time.Since(began) < 15*time.Minute { // Some peer has nothing, as another new disk.
			if b.guests.passOver(); b.guests.atArchives {
				b.guests.ask(t.Context(), &want{seq: 1})
			}
			time.Sleep(retryPause)
		}
		if longestUnasked = max(longestUnasked, time.Since(lastAsked)); waited > 6*time.Minute || longestUnasked > 65*time.Second {
			t.Errorf("it waited %v for the archive, and left that unasked for up to %v", waited, longestUnasked)
		}
	})
}

// The archive's latest blocks are in its writer's batch when it is asked. They are committed a moment later, and nothing else syncs them.
func TestAnArchiveVouchesOnlyForWhatACrashLeavesIt(t *testing.T) {
	for _, commits := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(0)
			archive := w.NewNode(replica.Options{KeepBodies: true})
			w.grow(10)
			archive.FollowSealed(w.source)
			const hole = 15
			header, _ := archive.Header(hole)
			archive.Store.Delete(store.Wholes, hole)
			archive.Store.Put(store.Bodiless, hole, header.Append(nil))
			seed, response := checkedSeed(archive), httptest.NewRecorder()
			var running sync.WaitGroup
			t.Cleanup(running.Wait)
			running.Go(func() { seed.serve(t.Context()) })
			if commits {
				time.AfterFunc(time.Second, archive.Store.Commit)
			}
			question := &wantHeld{replica.Archived{Blocks: 1, Bodies: 1}}
			seed.ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodPost, Path, bytes.NewReader(question.encode())))
			if answered := response.Code == http.StatusOK; answered != commits {
				t.Fatalf("it has committed: %v, and answers with %d", commits, response.Code)
			} else if !answered {
				return
			}
			var held wantHeld
			held.Read(chain.NewDecoder(response.Body.Bytes()))
			archive.Disk.Crash(0)
			archive.Restart()
			if want := (replica.Archived{Blocks: 21, Bodies: hole}); held.Archived != want || archive.Tips().Final.Seq != 20 {
				t.Errorf("it vouched for %+v, want %+v, and after a crash it ends at %d", held.Archived, want, archive.Tips().Final.Seq)
			}
		})
	}
}

func TestAValidatorWaitsForArchivesThatAreSlowToSync(t *testing.T) {
	for _, other := range []string{"http://slow", "http://hung"} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(0)
			w.skipper = w.NewNode(replica.Options{CheckpointEvery: 2, Retain: 4, AwaitArchives: true})
			archive := w.NewNode(replica.Options{KeepBodies: true})
			w.grow(10)
			w.follow()
			archive.FollowSealed(w.source)
			archive.Store.Commit()
			w.skipper.Store.Commit()
			seed := checkedSeed(archive)
			b := New(Config{Store: w.skipper.Store, Replica: w.skipper.Reader, Seeds: []string{other, "http://archive"}, Log: slog.New(slog.DiscardHandler)})
			reach(b, seed)
			direct := b.guests.archives.client.Transport
			b.guests.archives.client.Transport = roundTripper(func(r *http.Request) (*http.Response, error) {
				if !wait.For(r.Context(), 2*answerPatience) || r.Host == "hung" {
					<-r.Context().Done()
					return nil, r.Context().Err()
				}
				return direct.RoundTrip(r)
			})
			var running sync.WaitGroup
			t.Cleanup(running.Wait)
			running.Go(func() { seed.serve(t.Context()) })
			running.Go(func() { b.watchArchives(t.Context(), b.guests.archives) })
			time.Sleep(2 * transferPatience)
			w.grow(8)
			w.follow()
			if w.skipper.Store.Commit(); w.holdsBlock(1) {
				t.Errorf("with a slow archive beside %s, it has not pruned", other)
			}
		})
	}
}
