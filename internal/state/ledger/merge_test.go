package ledger_test

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"pgregory.net/rapid"

	"kestrel/chain"
	"kestrel/internal/lab/kindtest"
	"kestrel/internal/node/parallel"
	"kestrel/internal/state/ledger"
)

func TestMergingSideBySideGivesTheSameRootAndImage(t *testing.T) {
	var roots, images [2]chain.Hash
	for variant, spread := range []func(int, func(int)){inTurn, parallel.For} {
		l, random := ledger.New(richOpening(1).WithSmallSections(), new(chain.Governance)), rand.New(rand.NewPCG(1, 2))
		l.Spread(spread)
		for block := range 3 {
			receipts := make([]chain.Receipt, 11_000)
			for i := range receipts {
				p := lockerPayment(kindtest.Lock, address(1), address(1), uint64(block*len(receipts)+i), 200, 0, now)
				if i%10 > 0 {
					p.Details, p.Payee, p.Amount = chain.Purchase{}.Details, laterAddress(random.IntN(20_000)), 1
				}
				receipts[i] = p.Unexecuted()
			}
			want, _ := l.Root(chain.Hash{})
			image, closing := l.Capture(), l.Execute(l.Base(), nil, now, receipts, nil)
			var lock sync.Mutex
			var saving sync.WaitGroup
			l.BetweenSteps(sync.OnceFunc(func() { // The image is encoded from the middle of the merge.
				saving.Go(func() {
					for range image.Manifest().Pieces {
						image.AppendNext(nil, &lock)
					}
				})
			}))
			l.Merge(closing, &lock)
			saving.Wait()
			if images[variant], _ = image.Manifest().Root(chain.Hash{}); images[variant] != want {
				t.Errorf("the image before block %d has another root than the ledger had", block+1)
			}
		}
		roots[variant], _ = l.Root(chain.Hash{})
		if l.Len() < 4*64*32 || roots[variant] != roots[0] || images[variant] != images[0] {
			t.Errorf("%d accounts have the root %v, and their image %v", l.Len(), roots[variant], images[variant])
		}
	}
}

// A lateReader has held the lock since before the merge.
type lateReader struct {
	sync.Mutex
	finish func()
}

func (r *lateReader) Lock() {
	r.finish()
	r.finish = func() {}
	r.Mutex.Lock()
}

func TestAMergeLetsAReaderOfTheOldBaseFinish(t *testing.T) {
	l := ledger.New(opening(2), new(chain.Governance))
	old, read := l.Base(), false
	want, _ := l.Balance(old, address(1))
	l.Merge(l.Execute(old, nil, now, []chain.Receipt{payment(1, 2, 7, 1010)}, nil), &lateReader{finish: func() {
		got, _ := l.Balance(old, address(1))
		read = got == want
	}})
	if after, _ := l.Balance(l.Base(), address(1)); !read || after != want-7 {
		t.Errorf("the balance went from %d to %d, and that the reader saw the first is %v", want, after, read)
	}
}

func TestAMergeKeepsExecutionsOutOnlyTwiceABlock(t *testing.T) {
	l, lock := ledger.New(opening(2), new(chain.Governance)), new(countedLock)
	closing := l.Base()
	for i := range chain.PartialsPerBlock {
		opens := chain.Purchase{Payer: address(1), Payee: address(3 + i), Amount: 1, Expiry: 1010, Salt: chain.Salt([]byte(chain.RequestMark + "order"))}
		closing = l.Execute(closing, &chain.Committee{Protocol: chain.LatestProtocol}, now, []chain.Receipt{{ID: opens.ID(chain.Hash{}), Purchase: opens}}, nil)
	}
	for done := false; !done; {
		done = l.Merge(closing, lock)
	}
	if lock.holds != 2 || l.Len() != 2+chain.PartialsPerBlock {
		t.Errorf("it held the lock %d times, and left %d accounts", lock.holds, l.Len())
	}
}

type countedLock struct {
	sync.Mutex
	holds int
}

func (l *countedLock) Lock() {
	l.Mutex.Lock()
	l.holds++
}

// mergeBeside merges and forgets up to layer i on another goroutine. Meanwhile it makes a call again and again, with the lock, as a node executes.
func (w *twins) mergeBeside(i int, call func()) {
	var lock sync.Mutex
	var merging sync.WaitGroup
	var merged atomic.Bool
	w.layers, w.models = w.layers[i:], w.models[i:]
	closing := w.layers[0]
	defer merging.Wait()
	merging.Go(func() {
		for !w.ledger.Merge(closing, &lock) {
		}
		w.ledger.Close()
		w.ledger.Forget()
		merged.Store(true)
	})
	for more := true; more; more = !merged.Load() {
		func() {
			lock.Lock()
			defer lock.Unlock()
			call()
		}()
	}
}

// executeAgain runs the payments that led to the top layer once more, and compares all that they leave.
func (w *twins) executeAgain(t failer, m *model, payments []chain.Payment) {
	again, next := m.child(m.slot), 0
	again.seq = m.seq
	w.keep(len(w.layers) - 1)
	w.run(t, &again, len(payments), func() chain.Payment { next++; return payments[next-1] })
	w.compareRecords(t, w.layers[len(w.layers)-1], &again)
}

// runBesideMerge executes one partial block, and then again and again while the layers up to i are merged. So no draw depends on a race.
func (w *twins) runBesideMerge(t failer, i int, slots chain.Slot, count int, draw func(*model) chain.Payment) {
	before, m := w.next(slots), w.next(slots)
	var payments []chain.Payment
	w.run(t, m, count, func() chain.Payment {
		payments = append(payments, draw(m))
		return payments[len(payments)-1]
	})
	w.mergeBeside(i, func() { w.executeAgain(t, before, payments) })
}

// In this test and the next, the race detector is the judge of half.
func TestPaymentsOfEveryKindAgreeWithTheModelBesideAMerge(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := newTwins(opening(70).WithSmallSections(), rapid.SampledFrom([]chain.Amount{0, 3}).Draw(t, "reserve"), 4, 0)
		w.models[0].version = rapid.SampledFrom([]chain.Protocol{chain.LatestProtocol, 3}).Draw(t, "version")
		for range 3 {
			for range 3 {
				w.execute(t)
			}
			w.runBesideMerge(t, rapid.IntRange(1, len(w.layers)-1).Draw(t, "closing"), 1, 20, func(m *model) chain.Payment {
				if len(w.sent) > 0 && rapid.Bool().Draw(t, "repeat") {
					return rapid.SampledFrom(w.sent).Draw(t, "sent")
				}
				return m.drawSigned(t)
			})
			w.compareRoots(t)
			w.compareLayers(t)
		}
	})
}

// Here tables grow, segments are purged and compacted, and forgotten buckets are used again.
func TestManyRecordsAndRepeatsAgreeWithTheModelBesideAMerge(t *testing.T) {
	random, w := rand.New(rand.NewPCG(7, 0)), newTwins(richOpening(someAccounts), 0, 0, 0)
	w.ledger.Spread(parallel.For)
	draw := func(m *model) chain.Payment {
		if len(w.sent) > 0 && random.IntN(4) == 0 {
			return w.sent[len(w.sent)-1-random.IntN(min(len(w.sent), 10_000))]
		}
		w.sent = append(w.sent, m.drawLocker(random))
		return w.sent[len(w.sent)-1]
	}
	for range 10 {
		for range 2 {
			m := w.next(chain.Slot(random.IntN(2)))
			w.run(t, m, []int{300, 3000}[random.IntN(2)], func() chain.Payment { return draw(m) })
		}
		w.runBesideMerge(t, len(w.layers)-1, 1, 600, draw)
		w.compareRoots(t)
	}
	w.compareLayers(t)
	w.proveLockers(t)
}
