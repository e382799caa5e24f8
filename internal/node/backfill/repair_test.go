package backfill

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

func succeed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// flipBits changes every seventh byte of the data that a file begins with.
func flipBits(t *testing.T, path string, data []byte) {
	t.Helper()
	for at := 0; at < len(data); at += 7 {
		data[at] ^= 1
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	succeed(t, err)
	_, err = file.Write(data)
	succeed(t, errors.Join(err, file.Close()))
}

func TestDamagedHistoryIsRefusedRememberedAndMended(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, dir := newWorld(0), t.TempDir()
		start := func() {
			w.skipper = w.NewNodeIn(dir, replica.Options{CheckpointEvery: 2})
			succeed(t, w.skipper.Store.Tolerate(func(error) {}))
		}
		start()
		w.grow(20)
		w.follow()
		succeed(t, w.skipper.Store.Close())
		old, _ := filepath.Glob(filepath.Join(dir, "volumes", "*"))
		sound := map[string][]byte{}
		for _, volume := range old {
			sound[volume], _ = os.ReadFile(volume)
		}
		start()
		w.grow(8) // A start reads what follows the latest checkpoint.
		w.follow()
		for volume, data := range sound {
			flipBits(t, volume, data)
		}
		w.compare(t, len(w.ids))
		for _, table := range []store.Table{store.Headers, store.Certificates, store.Receipts, store.Wholes, store.Purchases} {
			if first, _, _ := w.skipper.Store.Bounds(table); !errors.Is(errorOf(w.skipper.Store.Get(table, first)), replica.ErrPruned) {
				t.Errorf("table %d is not damaged", table)
			}
		}
		succeed(t, errors.Join(w.skipper.Store.Err(), w.skipper.Store.Close()))

		start()
		t.Cleanup(func() { _ = w.skipper.Store.Close() })
		if w.skipper.History.Missing() == 0 {
			t.Error("the damage is forgotten")
		}
		skipper, _ := w.link(t)
		skipper.busy.Store(false)
		for range 10 { // Some rows are found damaged only once others can be read.
			w.compare(t, len(w.ids))
			for seq := uint64(1); seq <= 40; seq++ {
				_, _ = w.skipper.Frame(seq)
				_, _ = w.skipper.Store.Get(store.Wholes, seq)
				_ = w.skipper.Certificate(seq)
			}
			time.Sleep(time.Minute)
		}
		if w.compare(t, 0); w.skipper.History.Missing() != 0 {
			t.Errorf("still damaged: %v", w.skipper.Store.Damaged())
		}
	})
}

func errorOf(_ []byte, err error) error { return err }

// unevenSources are two, of which the first has dropped its sub-blocks. Each pass begins with that one.
type unevenSources struct {
	*world
	passed int
}

func (*unevenSources) count() int  { return 2 }
func (*unevenSources) turns() int  { return 2 }
func (s *unevenSources) passOver() { s.passed++ }

func (s *unevenSources) ask(_ context.Context, w *want) (any, []byte) {
	s.detail = []detail{inBrief, withBodiesIfHeld}[s.passed%2]
	return s.passed, s.answer(w.seq)
}

func TestADamagedRowIsAskedOfTheNextSourceIfOneLacksIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, dir, options := newWorld(0), t.TempDir(), replica.Options{CheckpointEvery: 2}
		w.skipper = w.NewNodeIn(dir, options)
		w.grow(10)
		w.follow()
		succeed(t, w.skipper.Store.Close())
		volumes, _ := filepath.Glob(filepath.Join(dir, "volumes", "bodies-*"))
		flipBits(t, volumes[0], make([]byte, 8))
		w.skipper = w.NewNodeIn(dir, options)
		defer w.skipper.Store.Close()
		succeed(t, w.skipper.Store.Tolerate(func(error) {}))
		if errorOf(w.skipper.Store.Get(store.Wholes, 1)) == nil {
			t.Fatal("nothing is damaged")
		}
		b := New(Config{Store: w.skipper.Store, Replica: w.skipper.Reader, Host: &host{Node: w.skipper}})
		b.sources = &unevenSources{world: w}
		b.repair(t.Context(), newPacer(t.Context(), b.Host))
		succeed(t, errorOf(w.skipper.Store.Get(store.Wholes, 1)))
	})
}

// damagedWorld has a skipper on a real disk, in whose first signed payments one bit is flipped when harm is called.
func damagedWorld(t *testing.T) (w *world, harm func()) {
	t.Helper()
	w, dir, options := newWorld(0), t.TempDir(), replica.Options{CheckpointEvery: 2}
	w.skipper = w.NewNodeIn(dir, options)
	w.grow(40)
	w.follow()
	succeed(t, w.skipper.Store.Close())
	w.skipper = w.NewNodeIn(dir, options)
	t.Cleanup(func() { _ = w.skipper.Store.Close() })
	succeed(t, w.skipper.Store.Tolerate(func(error) {}))
	w.dir = dir
	volumes, _ := filepath.Glob(filepath.Join(dir, "volumes", "bodies-*"))
	return w, func() { flipBits(t, volumes[0], make([]byte, 8)) }
}

var removeFirst = &chain.SetValidators{NewEpoch: chain.NewEpoch{Edits: []chain.Edit{{Kind: chain.RemoveValidator, Validator: 0}}}}

func TestDamageThatNobodyReadsIsFoundAndMended(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, harm := damagedWorld(t)
		skipper, peers := w.link(t)
		skipper.busy.Store(false)
		time.Sleep(time.Minute)
		harm()
		time.Sleep(time.Minute)
		if !peers[1].Checked() || w.skipper.History.Missing() != 0 {
			t.Error("it is not sure of its history")
		}
		succeed(t, errorOf(w.skipper.Store.Get(store.Wholes, 1)))
	})
}

func TestAHolderCountsOnlyOnceItHasReadItsHistoryBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, harm := damagedWorld(t)
		harm()
		if r := New(Config{Store: w.skipper.Store, Replica: w.skipper.Reader}).newReport(); r.Complete || r.Covers(w.source.History.Holdings()) {
			t.Error("it counts before it has read anything")
		}
		skipper, peers := w.link(t)
		for _, mended := range []bool{false, true} {
			skipper.busy.Store(!mended)
			time.Sleep(time.Minute)
			if err := peers[0].CheckChange(0, removeFirst, nil); (err == nil) != mended {
				t.Errorf("with the damage mended %v, removing the sound holder gives %v", mended, err)
			}
		}
	})
}

// outOfReach makes every read of a folder's volumes fail with an error of the machine, until the function that it returns is called.
func outOfReach(t *testing.T, dir string) (restore func()) {
	t.Helper()
	volumes := filepath.Join(dir, "volumes")
	succeed(t, errors.Join(os.Rename(volumes, volumes+"-aside"), os.Symlink(volumes, volumes)))
	return func() { succeed(t, errors.Join(os.Remove(volumes), os.Rename(volumes+"-aside", volumes))) }
}

// reopen moves the skipper's rows to its volumes.
func (w *world) reopen(t *testing.T, dir string) {
	t.Helper()
	succeed(t, w.skipper.Store.Close())
	w.skipper = w.NewNodeIn(dir, w.skipper.Options)
	opened := w.skipper.Store
	t.Cleanup(func() { _ = opened.Close() })
	succeed(t, opened.Tolerate(func(error) {}))
}

func TestAnErrorOfTheMachineCostsNoRow(t *testing.T) {
	w, dir := newWorld(0), t.TempDir()
	w.skipper = w.NewNodeIn(dir, replica.Options{CheckpointEvery: 2})
	w.grow(10)
	w.follow()
	rows := []store.Key{{Table: store.Ledgers, N: 2}, {Table: store.Certificates, N: 2}}
	succeed(t, w.skipper.Store.Write([]store.Change{{Key: rows[0], Value: []byte("a piece")}}))
	w.reopen(t, dir)
	restore := outOfReach(t, dir)
	for _, row := range rows {
		if errorOf(w.skipper.Store.Get(row.Table, row.N)) == nil {
			t.Fatalf("%v can be read", row)
		}
	}
	w.skipper.History.Repair()
	frame, _ := w.source.Frame(2)
	succeed(t, w.skipper.History.Rewrite(&replica.Piece{Whole: chain.Whole{Partial: chain.Partial{Header: frame.Header}}, Brief: true, Receipts: frame.Receipts}))
	restore()
	for _, row := range rows {
		if value, err := w.skipper.Store.Get(row.Table, row.N); value == nil {
			t.Errorf("%v is gone: %v", row, err)
		}
	}
}

func TestAScrubWaitsForAnErrorOfTheMachineToPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, dir := newWorld(0), t.TempDir()
		w.skipper = w.NewNodeIn(dir, replica.Options{CheckpointEvery: 2})
		w.grow(10)
		w.follow()
		w.reopen(t, dir)
		b := New(Config{Store: w.skipper.Store, Replica: w.skipper.Reader, Host: spareHost{w.skipper}})
		for _, lasting := range []time.Duration{3 * time.Second, time.Minute} {
			restored := make(chan struct{})
			restore := outOfReach(t, dir)
			// Between two of the scrub's steps, since the files are missing for a moment.
			time.AfterFunc(lasting+time.Millisecond, func() { restore(); close(restored) })
			b.scrubOnce(t.Context())
			if listed := w.skipper.Store.Damaged(); (len(listed) > 0) != (lasting == time.Minute) {
				t.Errorf("after errors for %v, %d rows are listed", lasting, len(listed))
			}
			<-restored
		}
	})
}

func TestADamagedRowOfTheIndexDoesNotBlockItsGap(t *testing.T) {
	for _, held := range []int{0, 10} { // The gap leads down to the genesis, or to older history.
		for _, added := range []int{7, 22} {
			w, dir := newWorld(0), t.TempDir()
			w.skipper = w.NewNodeIn(dir, replica.Options{CheckpointEvery: 2})
			w.grow(held)
			w.follow()
			w.skip(t, 10)
			w.skipper.Store.Commit()
			gap := w.gap(t)
			w.add(t, gap, added)
			gap.Flush()
			w.reopen(t, dir)
			w.damageIndex(t, dir)
			for range 3 {
				if gap := w.gap(t); gap != nil {
					w.add(t, gap, 1000)
				}
				w.skipper.History.Repair()
			}
			w.compare(t, len(w.ids)) // It finds the rest of the damage.
			w.skipper.History.Repair()
			w.compare(t, 0)
		}
	}
}

func TestADamagedRowOfTheIndexThatNeedsTwoGapsIsMadeAnew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, dir := newWorld(0), t.TempDir()
		w.skipper = w.NewNodeIn(dir, replica.Options{CheckpointEvery: 2})
		pay := func(expiry chain.Expiry) {
			purchase := w.Purchase(0, 1, 1)
			purchase.Expiry = expiry
			w.source.Seal(false, nil, w.Signed(purchase)...)
			w.source.LockAt(w.source.Seal(true, nil).Seq)
			w.ids = append(w.ids, w.ID(purchase), w.ID(purchase), w.ID(purchase))
		}
		w.skip(t, 2)
		soon := chain.Expiry(w.Slot/2 + 5) // Its row has an entry from between the gaps, and is due one from the newer.
		pay(soon)
		w.follow()
		pay(soon)
		w.skip(t, 2)
		w.grow(12)
		w.follow()
		w.skipper.Store.Commit()
		w.reopen(t, dir)
		w.damageIndex(t, dir)
		w.compare(t, len(w.ids)) // It finds the damage.
		b := New(Config{Store: w.skipper.Store, Replica: w.skipper.Reader, Host: mendingHost{w.skipper}, Log: slog.New(slog.DiscardHandler)})
		b.sources = &unevenSources{world: w, passed: 1}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		b.fetch(ctx)
		w.compare(t, 0)
	})
}

type mendingHost struct{ node *chaintest.Node }

func (mendingHost) Idle() bool { return true }

func (h mendingHost) Mend(m *replica.Mend) bool {
	defer h.node.Store.Commit()
	return h.node.Mend(m)
}

// damageIndex spoils every row of store.Purchases that is not empty.
func (w *world) damageIndex(t *testing.T, dir string) {
	t.Helper()
	volumes, _ := filepath.Glob(filepath.Join(dir, "volumes", "receipts-*"))
	data, err := os.ReadFile(volumes[0])
	succeed(t, err)
	first, last, _ := w.skipper.Store.Bounds(store.Purchases)
	for expiry := first; expiry <= last; expiry++ {
		if row, _ := w.skipper.Store.Get(store.Purchases, expiry); len(row) > 0 {
			data[bytes.LastIndex(data, row)] ^= 1
		}
	}
	file, err := os.OpenFile(volumes[0], os.O_WRONLY, 0)
	succeed(t, err)
	_, err = file.Write(data)
	succeed(t, errors.Join(err, file.Close()))
}

func TestANodeThatIsNeverIdleStillReadsItsHistoryBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, harm := damagedWorld(t)
		_, peers := w.link(t)
		time.Sleep(time.Minute)
		harm()
		time.Sleep(time.Minute)
		if !w.skipper.Store.IsDamaged(store.Wholes, 1) || !peers[1].Checked() {
			t.Errorf("it has found %v, and has read all again: %v", w.skipper.Store.Damaged(), peers[1].Checked())
		}
	})
}

// prunedSources have dropped the sub-blocks of all partial blocks but one.
type prunedSources struct {
	unevenSources
	whole uint64
}

func (s *prunedSources) ask(_ context.Context, w *want) (any, []byte) {
	if s.detail = inBrief; w.seq == s.whole {
		s.detail = withBodiesIfHeld
	}
	return nil, s.answer(w.seq)
}

func TestRowsThatNobodyHasDoNotHoldUpTheMendingOfOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, _ := damagedWorld(t)
		s, volumes := w.skipper.Store, filepath.Join(w.dir, "volumes")
		for _, name := range []string{"bodies-*", "receipts-*"} {
			paths, _ := filepath.Glob(filepath.Join(volumes, name))
			info, err := os.Stat(paths[0])
			succeed(t, err)
			succeed(t, os.WriteFile(paths[0], make([]byte, info.Size()), 0o644))
		}
		_, _ = s.Get(store.Certificates, 2)
		for seq := range uint64(60) {
			_, _ = s.Get(store.Wholes, seq+1)
		}
		b := New(Config{Store: s, Replica: w.skipper.Reader, Host: &host{Node: w.skipper}})
		b.sources = &prunedSources{unevenSources{world: w}, 58}
		for range 3 {
			b.repair(t.Context(), newPacer(t.Context(), b.Host))
		}
		succeed(t, errors.Join(errorOf(s.Get(store.Certificates, 2)), errorOf(s.Get(store.Wholes, 58))))
	})
}

// recentSources have nothing before a seq.
type recentSources struct {
	unevenSources
	first uint64
}

func (s *recentSources) ask(ctx context.Context, w *want) (any, []byte) {
	if w.seq < s.first {
		return nil, beginAnswer(w.seq)
	}
	return s.unevenSources.ask(ctx, w)
}

func TestANewerRowIsMendedBeforeOlderOnesThatWereFoundLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, _ := damagedWorld(t)
		s := w.skipper.Store
		paths, _ := filepath.Glob(filepath.Join(w.dir, "volumes", "receipts-*"))
		info, err := os.Stat(paths[0])
		succeed(t, err)
		succeed(t, os.WriteFile(paths[0], make([]byte, info.Size()), 0o644))
		for seq := uint64(58); seq > 0; seq -= 2 {
			if _, err := s.Get(store.Certificates, seq); err == nil {
				t.Fatalf("certificate %d is not damaged", seq)
			}
		}
		b := New(Config{Store: s, Replica: w.skipper.Reader, Host: &host{Node: w.skipper}})
		b.sources = &recentSources{unevenSources{world: w}, 58}
		b.repair(t.Context(), newPacer(t.Context(), b.Host))
		succeed(t, errorOf(s.Get(store.Certificates, 58)))
	})
}
