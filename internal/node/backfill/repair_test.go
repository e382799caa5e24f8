package backfill

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/chain"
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
		if w.skipper.Missing() == 0 {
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
		if w.compare(t, 0); w.skipper.Missing() != 0 {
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
		if !peers[1].Checked() || w.skipper.Missing() != 0 {
			t.Error("it is not sure of its history")
		}
		succeed(t, errorOf(w.skipper.Store.Get(store.Wholes, 1)))
	})
}

func TestAHolderCountsOnlyOnceItHasReadItsHistoryBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, harm := damagedWorld(t)
		harm()
		if r := New(Config{Store: w.skipper.Store, Replica: w.skipper.Reader}).newReport(); r.Complete || r.Covers(w.source.Holdings()) {
			t.Error("it counts before it has read anything")
		}
		skipper, peers := w.link(t)
		for _, mended := range []bool{false, true} {
			skipper.busy.Store(!mended)
			time.Sleep(time.Minute)
			if err := peers[0].CheckChange(0, removeFirst); (err == nil) != mended {
				t.Errorf("with the damage mended %v, removing the sound holder gives %v", mended, err)
			}
		}
	})
}
