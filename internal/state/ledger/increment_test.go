package ledger_test

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"pgregory.net/rapid"

	"kestrel/chain"
	"kestrel/internal/lab/kindtest"
	"kestrel/internal/state/ledger"
)

// savedLedger is an image and its increments, as bytes.
type savedLedger struct {
	opening            *ledger.Opening
	image              *ledger.Manifest
	last               []byte
	shared, own        [][]byte
	tails, directories [][]byte
}

func saveImage(o *ledger.Opening, l *ledger.Ledger) *savedLedger {
	image := l.Capture()
	l.Mark()
	s := &savedLedger{opening: o, image: image.Manifest()}
	for i := range s.image.Pieces {
		own, _ := image.AppendNext(nil, new(sync.Mutex))
		s.shared, s.own = append(s.shared, image.Shared(i, new(sync.Mutex))), append(s.own, own)
	}
	return s
}

func (s *savedLedger) addIncrement(l *ledger.Ledger) {
	c := l.Increment()
	s.last = c.Manifest.Append(nil)
	s.tails, s.directories = append(s.tails, slices.Concat(c.Tails...)), append(s.directories, c.Directory)
}

func (s *savedLedger) load(last *chain.Header, certified chain.Hash) (*ledger.Ledger, error) {
	o := &ledger.Overlay{Image: s.image, Piece: func(i int) (shared, own []byte, _ error) { return s.shared[i], s.own[i], nil }}
	for i, tails := range s.tails {
		c, err := ledger.ReadIncrement(s.directories[i], func(offset, size int) ([]byte, error) {
			if offset+size > len(tails) {
				return nil, io.ErrUnexpectedEOF
			}
			return tails[offset:][:size], nil
		})
		if err != nil {
			return nil, err
		}
		o.Increments = append(o.Increments, c)
	}
	m := ledger.ReadManifest(chain.NewDecoder(s.last), s.opening)
	loader := ledger.NewLoader(s.opening, m)
	for i := range m.Pieces {
		if err := loader.AddFrom(o, i); err != nil {
			return nil, err
		}
	}
	if root, _ := m.Root(chain.Hash{}); root != certified {
		return nil, chain.ErrProof
	}
	return loader.Ledger(last), nil
}

// reload saves an increment, and goes on with the ledger that it gives.
func (w *twins) reload(t failer, s *savedLedger) {
	s.addIncrement(w.ledger)
	was := w.models[0]
	loaded, err := s.load(&chain.Header{Seq: was.seq, Slot: was.slot}, was.root())
	if err != nil {
		t.Fatal(err)
	}
	loaded.Mark()
	w.ledger, w.layers, w.models = loaded, []*ledger.Layer{loaded.Base()}, []model{was}
	w.compareRoots(t)
	w.compareLayers(t)
}

func TestIncrementsGiveTheModelsLedger(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := newTwins(opening(rapid.IntRange(0, 70).Draw(t, "accounts")).WithSmallSections(), 0, 4, 0)
		s := saveImage(w.opening, w.ledger)
		advance := func(t *rapid.T) { w.execute(t); w.finalizeAt(len(w.layers) - 1) }
		t.Repeat(map[string]func(*rapid.T){
			"advance": advance, "advance more": advance,
			"image":     func(*rapid.T) { s = saveImage(w.opening, w.ledger) },
			"increment": func(*rapid.T) { s.addIncrement(w.ledger) },
			"reload":    func(t *rapid.T) { w.reload(t, s) },
		})
	})
}

// Here segments fill, lose records, are compacted and go, between one increment and the next.
func TestIncrementsOfManyRecordsGiveTheModelsLedger(t *testing.T) {
	random, w := rand.New(rand.NewPCG(1, 0)), newTwins(richOpening(someAccounts), 0, 0, 0)
	s := saveImage(w.opening, w.ledger)
	for step := range 48 {
		m := w.next([]chain.Slot{1, 1, 8}[random.IntN(3)])
		w.run(t, m, []int{0, 30, 600, 3000}[random.IntN(4)], func() chain.Payment { return m.drawLocker(random) })
		switch w.finalizeAt(1); {
		case step%16 == 8:
			s = saveImage(w.opening, w.ledger)
		case step%4 == 3:
			w.reload(t, s)
		case random.IntN(3) > 0:
			s.addIncrement(w.ledger)
		}
	}
	w.proveLockers(t)
}

func TestAnIncrementHoldsOnlyWhatHasChanged(t *testing.T) {
	l := withLockers(richOpening(60_000), 20_000)
	l.Mark()
	l.Finalize(l.Execute(l.Base(), nil, now, []chain.Receipt{payment(2, 50_000, 5, 1001)}, nil))
	if c := l.Increment(); len(slices.Concat(c.Tails...))+len(c.Directory) > 200 {
		t.Errorf("one payment takes %d and %d bytes", len(slices.Concat(c.Tails...)), len(c.Directory))
	}
}

func FuzzIncrement(f *testing.F) {
	o := opening(40).WithSmallSections()
	l := withLockers(o, 5)
	s := saveImage(o, l)
	for i := range 2 {
		lock := new(lockerPayment(kindtest.Lock, address(2), address(2), uint64(9+i), 11, 0, now)).Unexecuted()
		l.Finalize(l.Execute(l.Base(), nil, now, []chain.Receipt{payment(1, 50+i, 5, 1001), payment(3, 39, 1, 1011), lock}, nil))
		s.addIncrement(l)
	}
	want, _ := l.Root(chain.Hash{})
	for i, directory := range s.directories {
		f.Add(uint8(i), directory, s.tails[i])
		for at := range directory {
			changed := bytes.Clone(directory)
			changed[at]++
			f.Add(uint8(i), changed, s.tails[i])
		}
	}
	f.Fuzz(func(t *testing.T, which uint8, directory, tails []byte) {
		altered, i := *s, int(which)%len(s.tails)
		altered.directories, altered.tails = slices.Clone(s.directories), slices.Clone(s.tails)
		altered.directories[i], altered.tails[i] = directory, tails
		loaded, err := altered.load(&chain.Header{Seq: 3, Slot: now}, want)
		if err != nil && bytes.Equal(directory, s.directories[i]) && bytes.Equal(tails, s.tails[i]) {
			t.Fatal(err)
		} else if err != nil {
			return
		}
		if root, _ := loaded.Root(chain.Hash{}); root != want || loaded.Total() != l.Total() {
			t.Fatal("another ledger has loaded")
		}
	})
}
