package backfill

import (
	"context"
	"errors"
	"log/slog"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/node/verify"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

// A world is validator 0 with the whole chain, and validator 1, which skips parts of it.
type world struct {
	*chaintest.Network
	source, skipper *chaintest.Node
	ids             []chain.ID
	// detail is that of the source's answers.
	detail detail
	// dir is the skipper's folder in a damagedWorld.
	dir string
	// logs are those of awaitArchive's validators.
	logs [2]transcript
}

func newWorld(retain uint64) *world {
	w := &world{Network: chaintest.NewNetwork(3, 3, 1000)}
	w.source = w.NewNode(replica.Options{CheckpointEvery: 2})
	w.skipper = w.NewNode(replica.Options{CheckpointEvery: 2, Retain: retain})
	return w
}

// grow adds blocks of two partial blocks, with purchases that are paid, declined,
// short-lived, long-lived and never sent. Time passes quickly, so that they expire.
func (w *world) grow(blocks int) {
	for range blocks {
		w.Slot += 23
		paid, declined, unsent := w.Purchase(0, 1, 1), w.Purchase(2, 1, 2*chaintest.Funds), w.Purchase(1, 0, 1)
		paid.Expiry = chain.Expiry(w.Slot+1)/2 + 59
		w.ids = append(w.ids, w.ID(paid), w.ID(declined), w.ID(unsent))
		w.source.Seal(false, nil, w.Signed(paid)...)
		w.source.LockAt(w.source.Seal(true, nil, w.Signed(declined, paid)...).Seq)
	}
}

// follow gives the skipper all that follows its head. As on a validator, no crash leaves a frame without its bodies.
func (w *world) follow() { w.skipper.FollowSealed(w.source) }

func (w *world) skip(t rapid.TB, blocks int) {
	w.grow(blocks + 4) // so that a newer snapshot is certified
	if err := w.skipper.RestoreFrom(w.source); err != nil {
		t.Fatal(err)
	}
	w.follow()
}

func (w *world) answer(seq uint64) []byte {
	return New(Config{Store: w.source.Store, Replica: w.source.Reader}).answer(&want{seq: seq, detail: w.detail})
}

func (w *world) gap(t rapid.TB) *replica.Gap {
	gap, err := w.skipper.History.Gap(func(int) {})
	if err != nil {
		t.Fatal(err)
	}
	return gap
}

// add gives a gap at most so many partial blocks, and reports whether it can take more.
func (w *world) add(t rapid.TB, gap *replica.Gap, partials int) bool {
	defer w.skipper.Store.Commit()
	for range partials {
		seq, hash, ok := gap.Want()
		if !ok {
			return false
		}
		pieces, err := decodeAnswer(w.skipper.Reader, w.answer(seq), seq, hash)
		if err != nil {
			t.Fatal(err)
		}
		mend, err := gap.Add(pieces[0])
		if err != nil {
			t.Fatal(err)
		}
		if mend != nil && !w.skipper.Mend(mend) {
			return false
		}
	}
	return true
}

// compare checks that the skipper answers as the source does, or says that it cannot.
// About purchases from sure on, and blocks after sure/3, it must answer.
func (w *world) compare(t rapid.TB, sure int) {
	for i, id := range w.ids {
		want, _ := w.source.Payments.Payment(id, 0, true)
		got, err := w.skipper.Payments.Payment(id, 0, true)
		if excused := errors.Is(err, replica.ErrPruned) && i < sure; !excused && !reflect.DeepEqual(got, want) {
			t.Fatalf("purchase %d: got %+v and %v, want %+v", i, got, err, want)
		}
	}
	for block := sure/3 + 1; block <= len(w.ids)/3; block++ {
		params := api.BlockParams{Number: uint64(block), Receipts: true, SubBlocks: true}
		want, _ := w.source.Block(params)
		if got, err := w.skipper.Block(params); !reflect.DeepEqual(got, want) {
			t.Fatalf("block %d: got %+v and %v, want %+v", block, got, err, want)
		}
	}
}

func TestGapsCloseThroughCrashesJumpsAndPruning(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		retain := rapid.SampledFrom([]int{0, 0, 5, 14}).Draw(t, "retain")
		w := newWorld(uint64(retain))
		var gap *replica.Gap
		for _, step := range rapid.SliceOfN(rapid.SampledFrom([]string{"grow", "skip", "fill", "fill", "crash"}), 1, 9).Draw(t, "steps") {
			switch size := rapid.IntRange(1, 9).Draw(t, "size"); step {
			case "grow":
				w.grow(size)
				w.follow()
			case "skip":
				w.skip(t, size)
			case "fill":
				if gap == nil {
					gap = w.gap(t)
				}
				if gap != nil && !w.add(t, gap, size) {
					gap = nil
				}
			case "crash":
				w.skipper.Disk.Crash(max(w.skipper.Disk.Unsynced()-size, 0))
				w.skipper.Restart()
				w.skipper.Settle()
				gap = nil
				w.skip(t, 0)
			}
			w.compare(t, len(w.ids))
		}
		for gap := w.gap(t); gap != nil; gap = w.gap(t) {
			w.add(t, gap, 1000)
		}
		if missing := w.skipper.History.Missing(); missing != 0 {
			t.Fatalf("%d blocks are missing", missing)
		}
		w.skipper.Restart()
		if retain == 0 {
			w.compare(t, 0)
		} else { // The purchases of the oldest minute could have been settled before the history.
			w.compare(t, min(max(len(w.ids)-3*(retain-6), 0), len(w.ids)))
		}
	})
}

func TestHistoryBeyondTheRetentionIsNotFetched(t *testing.T) {
	w := newWorld(8)
	w.skip(t, 20)
	w.add(t, w.gap(t), 1000)
	if tips := w.skipper.Tips(); tips.Final.Seq-tips.Oldest+1 != 2*8 {
		t.Errorf("it holds partial blocks %d to %d, want 8 blocks", tips.Oldest, tips.Final.Seq)
	}
}

func TestPrunedHistoryComesBackWhenTheRetentionIsRaised(t *testing.T) {
	w := newWorld(4)
	w.grow(20)
	w.follow()
	w.skipper.Options.Retain = 0
	w.skipper.Restart()
	if w.skipper.History.Missing() == 0 {
		t.Fatal("nothing was pruned")
	}
	w.add(t, w.gap(t), 1000)
	w.compare(t, 0)
}

func TestTransfersAreFoundAgain(t *testing.T) {
	w := newWorld(0)
	transfer := w.Transfer(0, 0, 1, 1)
	w.source.LockAt(w.source.Seal(true, nil, append(w.Signed(w.Fund(0, 5)), *transfer, *transfer)...).Seq)
	w.skip(t, 0)
	w.add(t, w.gap(t), 1000)
	if answer, err := w.skipper.Payments.Payment(transfer.ID, 0, false); answer.State != api.StateFinal || answer.Receipt.Outcome != chain.Paid {
		t.Errorf("got %+v and %v", answer, err)
	}
	if _, err := verify.Replica(t.Context(), w.Genesis, w.skipper.Reader, verify.Range{}); err != nil {
		t.Error(err)
	}
}

func TestEveryAlteredAnswerIsRejected(t *testing.T) {
	t.Run("whole", func(t *testing.T) { testAlteredAnswers(t, withBodies) })
	t.Run("in brief", func(t *testing.T) { testAlteredAnswers(t, inBrief) })
}

func testAlteredAnswers(t *testing.T, detail detail) {
	t.Helper()
	w := newWorld(0)
	w.detail = detail
	w.grow(2)
	top, _ := w.source.Header(3)
	honest := w.answer(3)
	if pieces, err := decodeAnswer(w.skipper.Reader, honest, 3, top.Hash); len(pieces) != 3 {
		t.Fatalf("the honest answer gave %d pieces and %v", len(pieces), err)
	}
	for i := range honest {
		altered := slices.Clone(honest)
		altered[i] ^= 1
		if pieces, _ := decodeAnswer(w.skipper.Reader, altered, 3, top.Hash); pieces != nil {
			t.Errorf("byte %d of %d can be changed", i, len(honest))
		}
	}
}

func FuzzMessages(f *testing.F) {
	w := newWorld(0)
	w.grow(2)
	top, _ := w.source.Header(4)
	f.Add(w.answer(4))
	w.detail = inBrief
	f.Add(w.answer(4))
	f.Add((&want{seq: 4}).encode())
	f.Fuzz(func(t *testing.T, message []byte) {
		if wanted, err := chain.Decode[want](message); err == nil {
			New(Config{Store: w.source.Store, Replica: w.source.Reader}).answer(wanted)
		}
		pieces, _ := decodeAnswer(w.skipper.Reader, message, 4, top.Hash)
		for _, piece := range pieces {
			if frame, _ := w.source.Frame(piece.Seq); !reflect.DeepEqual(frame, &chain.Frame{Header: piece.Header, Receipts: piece.Receipts}) {
				t.Fatalf("accepted %+v", piece)
			}
		}
	})
}

// A host links its Backfill to others in the same process. Validator 2 spoils what it sends.
type host struct {
	*chaintest.Node
	self  chain.Validator
	peers *[3]*Backfill
	busy  atomic.Bool
}

func (h *host) SendBulk(to chain.Validator, message []byte) {
	if h.self == 2 {
		message[len(message)-1]++
	}
	_ = h.peers[to].Receive(h.self, message)
}

// Distance makes the liar the nearest.
func (h *host) Distance(peer chain.Validator) time.Duration {
	return time.Duration(3-peer) * time.Millisecond
}

func (h *host) Self() chain.Validator          { return h.self }
func (h *host) Live(peer chain.Validator) bool { return peer != h.self }
func (h *host) Queueing(chain.Validator) bool  { return false }
func (h *host) Idle() bool                     { return !h.busy.Load() }

// A region has peers at 1 ms for each index. Only those from 3 on have anything to give.
type region struct {
	*peers
	asked []chain.Validator
}

func (r *region) Self() chain.Validator { return 0 }

func (r *region) Live(peer chain.Validator) bool { return peer != 0 }

func (r *region) Queueing(chain.Validator) bool { return false }

func (r *region) Distance(peer chain.Validator) time.Duration {
	return time.Duration(peer) * time.Millisecond
}

func (r *region) SendBulk(to chain.Validator, _ []byte) {
	r.asked = append(r.asked, to)
	r.answers <- append(beginAnswer(1), make([]byte, to/3)...)
}

func TestSubBlocksComeFromTheNearestPeerThatHasThem(t *testing.T) {
	r := new(region)
	r.peers = &peers{replica: chaintest.NewNetwork(6, 1, 0).NewNode(replica.Options{}).Reader, mesh: r, answers: make(chan []byte, 1)}
	for range 2 {
		r.ask(t.Context(), &want{seq: 1, detail: withBodies})
		r.passOver()
	}
	if want := []chain.Validator{1, 2, 3, 1, 2, 4}; !slices.Equal(r.asked, want) {
		t.Errorf("it asked %v, want %v", r.asked, want)
	}
}

func TestItWaitsWhileBusyAndGetsPastALiar(t *testing.T) {
	t.Run("after a snapshot", func(t *testing.T) { testFilling(t, func(w *world) { w.skip(t, 3*maxPieces/2) }) })
	t.Run("after catching up in brief", func(t *testing.T) {
		testFilling(t, func(w *world) {
			w.grow(3 * maxPieces / 2)
			w.follow()
			for seq := uint64(3); seq < 3*maxPieces; seq++ {
				if seq%50 < 40 {
					dropBodies(w.skipper, seq)
				}
			}
		})
	})
}

func dropBodies(node *chaintest.Node, seq uint64) {
	row, _ := node.Store.Get(store.Wholes, seq)
	whole, _ := chain.Decode[chain.Whole](row)
	node.Store.Put(store.Bodiless, seq, whole.Partial.Append(nil))
	node.Store.Delete(store.Wholes, seq)
	node.Store.Commit()
}

func TestWhatLiesUnderAHoleIsFetched(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(0)
		w.grow(40)
		w.follow()
		inHole := func(seq uint64) bool { return seq == 5 || seq > 40 && seq <= 70 }
		for seq := uint64(1); seq <= 70; seq++ {
			if dropBodies(w.skipper, seq); inHole(seq) {
				dropBodies(w.source, seq)
			}
		}
		var peers [3]*Backfill
		for v, node := range []*chaintest.Node{w.source, w.skipper, w.source} {
			h := &host{Node: node, self: chain.Validator(v), peers: &peers}
			peers[v] = New(Config{Store: h.Store, Replica: h.Reader, Host: h, Mesh: h, Log: slog.New(slog.DiscardHandler)})
		}
		ctx, stop := context.WithTimeout(t.Context(), 5*time.Minute)
		defer stop()
		var running sync.WaitGroup
		running.Go(func() { peers[0].serve(ctx) })
		running.Go(func() { peers[2].serve(ctx) })
		peers[1].fetch(ctx)
		running.Wait()
		for seq := uint64(1); seq <= 70; seq++ {
			if lacks := w.skipper.Bodies.LacksBodies(seq) != nil; lacks != inHole(seq) {
				t.Errorf("partial block %d lacks its sub-blocks: %v", seq, lacks)
			}
		}
	})
}

func testFilling(t *testing.T, leaveOut func(*world)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(0)
		leaveOut(w)
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		var peers [3]*Backfill
		hosts := []*host{{Node: w.source}, {Node: w.skipper}, {Node: w.source}}
		hosts[1].busy.Store(true)
		for v, h := range hosts {
			h.self, h.peers = chain.Validator(v), &peers
			peers[v] = New(Config{Store: h.Store, Replica: h.Reader, Host: h, Mesh: h, Log: slog.New(slog.DiscardHandler)})
		}
		for _, peer := range peers {
			running.Go(func() { peer.Run(ctx) })
		}
		missing := w.skipper.History.Missing()
		time.Sleep(time.Minute)
		if now := w.skipper.History.Missing(); now != missing || missing == 0 {
			t.Errorf("a busy validator went from %d missing blocks to %d", missing, now)
		}
		hosts[1].busy.Store(false)
		time.Sleep(time.Minute)
		stop()
		running.Wait()
		if _, err := verify.Replica(t.Context(), w.Genesis, w.skipper.Reader, verify.Range{}); err != nil || w.skipper.History.Missing() != 0 {
			t.Errorf("%d blocks are missing: %v", w.skipper.History.Missing(), err)
		}
	})
}

// bodies returns how many of a node's blocks have their sub-blocks. All must have their receipts.
func (w *world) bodies(t *testing.T, node *chaintest.Node) (count int) {
	t.Helper()
	for block := uint64(1); block <= w.source.Final().Header.Block; block++ {
		want, _ := w.source.Block(api.BlockParams{Number: block, Receipts: true})
		if got, err := node.Block(api.BlockParams{Number: block, Receipts: true}); !reflect.DeepEqual(got, want) {
			t.Fatalf("block %d: got %+v and %v, want %+v", block, got, err, want)
		}
		if _, err := node.Block(api.BlockParams{Number: block, SubBlocks: true}); err == nil {
			count++
		} else if !errors.Is(err, replica.ErrNoBodies) {
			t.Fatal(err)
		}
	}
	return count
}

func TestOldBodiesAreDroppedAndTheirReceiptsKept(t *testing.T) {
	w := newWorld(0)
	w.skipper.Options.RetainBodies = 8
	w.skipper.Restart()
	for range 30 {
		w.grow(1)
		w.follow()
	}
	w.skipper.Restart()
	if count := w.bodies(t, w.skipper); count != 8 || w.skipper.History.Missing() != 0 {
		t.Errorf("%d blocks have their sub-blocks, and %d are missing", count, w.skipper.History.Missing())
	}
	w.compareReceipts(t)
}

func (w *world) compareReceipts(t *testing.T) {
	t.Helper()
	for i, id := range w.ids {
		want, _ := w.source.Payments.Payment(id, 0, true)
		if got, err := w.skipper.Payments.Payment(id, 0, true); !reflect.DeepEqual(got, want) {
			t.Fatalf("purchase %d: got %+v and %v, want %+v", i, got, err, want)
		}
	}
}

// Without pieces in brief, replacing the disks one after another would lose the receipts with the sub-blocks.
func TestReceiptsComeBackFromPeersThatHaveDroppedTheBodies(t *testing.T) {
	for kept, missing := range map[uint64]bool{8: false, 0: true} {
		w := newWorld(0)
		w.source.Options.RetainBodies, w.skipper.Options.RetainBodies, w.detail = 8, kept, withBodiesIfHeld
		w.source.Restart()
		w.skipper.Restart()
		w.skip(t, 26)
		w.add(t, w.gap(t), 1000)
		if count := w.bodies(t, w.skipper); count != 8 || (w.skipper.History.Missing() > 0) != missing {
			t.Errorf("keeping %d, it has the sub-blocks of %d blocks, and %d are missing", kept, count, w.skipper.History.Missing())
		}
		w.compareReceipts(t)
	}
}

func TestAFilledGapSaysWhichActUsedAVersion(t *testing.T) {
	w := newWorld(0)
	w.source.LockAt(w.source.Seal(true, nil, *w.Wrap(w.Act(0, &chain.SetReserve{}))).Seq)
	w.skip(t, 2)
	if _, err := w.skipper.Payments.Act("reserve", 0); !errors.Is(err, replica.ErrPruned) {
		t.Fatalf("before the gap is filled: %v", err)
	}
	w.add(t, w.gap(t), 1000)
	want, _ := w.source.Payments.Act("reserve", 0)
	if got, err := w.skipper.Payments.Act("reserve", 0); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v and %v, want %+v", got, err, want)
	}
}

func TestThePaymentsInAGapThatIsOnlyPartlyFilledAreFoundByTheirIDs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(0)
		w.source.Options.Retain = 12
		w.source.Restart()
		w.skip(t, 30)
		skipper, _ := w.link(t)
		skipper.busy.Store(false)
		time.Sleep(time.Minute)
		if w.skipper.History.Missing() == 0 {
			t.Fatal("the source has pruned nothing")
		}
		w.findAllByID(t)
	})
}

// findAllByID checks that the skipper finds every payment in the blocks that it holds.
func (w *world) findAllByID(t *testing.T) {
	t.Helper()
	for seq := w.skipper.Tips().Oldest; seq <= w.skipper.Tips().Final.Seq; seq++ {
		frame, err := w.skipper.Frame(seq)
		succeed(t, err)
		for _, receipt := range frame.Receipts {
			if _, err := w.skipper.Payments.Payment(receipt.ID, 0, true); err != nil {
				t.Errorf("a payment in partial block %d: %v", seq, err)
			}
		}
	}
}

// sourcesInTurn are two, of which only one has anything. They are asked one after another, whatever they answer.
type sourcesInTurn struct {
	*world
	asked int
}

func (*sourcesInTurn) count() int { return 2 }
func (*sourcesInTurn) turns() int { return 2 }
func (*sourcesInTurn) passOver()  {}

func (s *sourcesInTurn) ask(_ context.Context, w *want) (any, []byte) {
	if s.asked++; s.asked%2 != 0 {
		return s.asked, nil
	}
	return s.asked, New(Config{Store: s.source.Store, Replica: s.source.Reader}).answer(w)
}

func TestEverySourceIsAskedForWhatLiesUnderAHole(t *testing.T) {
	for round := range 12 {
		hole, first := uint64(round/2), round%2
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(0)
			w.grow(10)
			w.follow()
			dropBodies(w.skipper, 10)
			for seq := uint64(11); seq <= 11+hole; seq++ {
				dropBodies(w.skipper, seq)
				dropBodies(w.source, seq)
			}
			b := New(Config{Store: w.skipper.Store, Replica: w.skipper.Reader, Host: &host{Node: w.skipper}})
			b.sources = &sourcesInTurn{w, first}
			for range 20 {
				b.fetchBodies(t.Context(), newPacer(t.Context(), b.Host))
			}
			if w.skipper.Bodies.LacksBodies(10) != nil {
				t.Errorf("under a hole of %d, it never gets what one source has", hole+1)
			}
		})
	}
}

func TestOnlyOldSubBlocksThatComeAreABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(0)
		w.grow(30)
		w.follow()
		b := New(Config{Store: w.skipper.Store, Replica: w.skipper.Reader, Host: &host{Node: w.skipper}})
		b.sources = &sourcesInTurn{world: w}
		dropBodies(w.source, 2)
		for _, seq := range []uint64{2, 55, 20} {
			dropBodies(w.skipper, seq)
			if b.fetchBodies(t.Context(), newPacer(t.Context(), b.Host)); b.hasBacklog() != (seq == 20) {
				t.Errorf("after lacking partial block %d, it has a backlog: %v", seq, b.hasBacklog())
			}
		}
		if time.Sleep(backlogMemory); b.hasBacklog() {
			t.Error("the backlog never ends")
		}
	})
}

func TestSeveralGapsCanBeFilledByTurns(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := newWorld(0)
		for range rapid.IntRange(2, 3).Draw(t, "gaps") {
			w.grow(rapid.IntRange(0, 3).Draw(t, "held"))
			w.follow()
			w.skip(t, rapid.IntRange(0, 4).Draw(t, "skipped"))
		}
		w.skipper.Store.Commit()
		for w.gap(t) != nil {
			var gaps []*replica.Gap
			var err error
			for gap := w.gap(t); gap != nil; gap, err = gap.Older() {
				gaps = append(gaps, gap)
			}
			if err != nil {
				t.Fatal(err)
			}
			for more := true; more; {
				more = w.add(t, gaps[rapid.IntRange(0, len(gaps)-1).Draw(t, "gap")], rapid.IntRange(1, 9).Draw(t, "size"))
			}
			w.compare(t, len(w.ids))
		}
		w.skipper.Restart()
		w.compare(t, 0)
	})
}

// An oldCopy is a source that ends at a seq.
type oldCopy struct {
	sourcesInTurn
	last uint64
}

func (s *oldCopy) ask(_ context.Context, w *want) (any, []byte) {
	return nil, New(Config{Store: s.source.Store, Replica: s.source.Reader}).answerUpTo(s.last, w)
}

func TestAGapThatNobodyCanFillDoesNotHoldUpAnOlderOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(0)
		w.skip(t, 10)
		last := w.source.Final().Header
		w.skip(t, 10)
		w.skipper.Store.Commit()
		b := New(Config{Store: w.skipper.Store, Replica: w.skipper.Reader, Host: &host{Node: w.skipper}, Log: slog.New(slog.DiscardHandler)})
		b.sources = &oldCopy{sourcesInTurn{world: w}, last.Seq}
		ctx, stop := context.WithTimeout(t.Context(), time.Minute)
		defer stop()
		_ = b.fill(ctx, w.gap(t), newPacer(ctx, b.Host))
		if _, err := verify.Replica(t.Context(), w.Genesis, w.skipper.Reader, verify.Range{Last: last.Block}); err != nil {
			t.Error(err)
		}
		if w.skipper.History.Missing() < 10 {
			t.Error("it no longer reports the newer gap")
		}
	})
}

// Sweeping takes two blocks' transfers at a time, and so lags behind pruning.
func TestATransferThatIsFetchedAgainIsNotSweptOutOfTheIndex(t *testing.T) {
	w := newWorld(0)
	w.skipper = w.NewNode(replica.Options{CheckpointEvery: 2})
	w.source.LockAt(w.source.Seal(true, nil, w.Signed(w.Fund(0, 100))...).Seq)
	var transfers []chain.ID
	for nonce := range uint64(40) {
		transfer := w.Transfer(0, nonce, 1, 1)
		transfers, w.Slot = append(transfers, transfer.ID), w.Slot+23
		w.source.Seal(false, nil)
		w.source.LockAt(w.source.Seal(true, nil, *transfer).Seq)
	}
	w.follow()
	retain := func(blocks uint64) {
		w.skipper.Store.Commit()
		w.skipper.Options.Retain = blocks
		w.skipper.Restart()
	}
	retain(4)
	w.grow(2)
	w.follow()
	retain(1000)
	gap := w.gap(t)
	for more := w.add(t, gap, 1); more; more = w.add(t, gap, 2) { // Each turn ends within a block.
		w.grow(1)
		w.follow()
	}
	for i, id := range transfers {
		if answer, err := w.skipper.Payments.Payment(id, 0, false); answer.State != api.StateFinal {
			t.Errorf("transfer %d is %q: %v", i, answer.State, err)
		}
	}
}

func TestThePaymentsInAGapThatEndsAtTheRetentionAreFoundByTheirIDs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(20)
		w.skip(t, 30)
		w.skipper.Store.Commit()
		b := New(Config{Store: w.skipper.Store, Replica: w.skipper.Reader, Host: &host{Node: w.skipper}})
		b.sources = &oldCopy{sourcesInTurn{world: w}, w.source.Final().Header.Seq}
		succeed(t, b.fill(t.Context(), w.gap(t), newPacer(t.Context(), b.Host)))
		w.findAllByID(t)
	})
}

func TestManyJumpsThatNobodyFillsCostNoOldHistory(t *testing.T) {
	const old = 10
	w := newWorld(0)
	w.grow(old)
	w.follow()
	for range 70 {
		w.skip(t, 0)
	}
	w.skipper.Restart()
	for block := range uint64(old) {
		_, err := w.skipper.Block(api.BlockParams{Number: block + 1, Receipts: true})
		if answer, failure := w.skipper.Payments.Payment(w.ids[3*block], 0, false); err != nil || answer.State != api.StateFinal {
			t.Fatalf("block %d gives %v, and its payment %v", block+1, err, failure)
		}
	}
	w.compare(t, len(w.ids))
	for gap := w.gap(t); gap != nil; gap = w.gap(t) {
		w.add(t, gap, 1000)
	}
	w.compare(t, 0)
}
