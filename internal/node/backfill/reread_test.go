package backfill

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/chain"
	"kestrel/internal/state/store"
)

func TestARemovalDoesNotRelyOnAScrubFromBeforeTheAct(t *testing.T) {
	for asked := range chain.Validator(2) { // the one that leaves, and the one that stays
		synctest.Test(t, func(t *testing.T) {
			w, harm := damagedWorld(t)
			skipper, peers := w.link(t)
			skipper.busy.Store(false)
			allows := func(act byte) bool {
				if peers[asked].CheckChange(asked, removeFirst, nil) != nil {
					return false
				}
				return peers[asked].AwaitsRereading(chain.Hash{act}, removeFirst, nil) == nil
			}
			time.Sleep(time.Minute)
			allows(1)
			if time.Sleep(time.Second); !allows(1) {
				t.Fatal("a sound history is not read back within a second")
			}
			skipper.busy.Store(true) // so that it mends nothing
			harm()
			for range 200 {
				if allows(2) {
					t.Fatalf("validator %d lets the last sound holder go", asked)
				}
				time.Sleep(50 * time.Millisecond)
			}
			skipper.busy.Store(false)
			time.Sleep(time.Minute)
			allows(2)
			if time.Sleep(time.Second); !allows(2) {
				t.Errorf("validator %d refuses after the damage is mended", asked)
			}
			succeed(t, errorOf(w.skipper.Store.Get(store.Wholes, 1)))
		})
	}
}

func TestAnActEndsOnlyAScrubThatNothingWaitsFor(t *testing.T) {
	for _, checked := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			w, _ := damagedWorld(t)
			h := &host{Node: w.skipper}
			b := New(Config{Store: h.Store, Replica: h.Reader, Host: h})
			b.scrubbed.Store(new(h.Store.DamageNews()))
			time.AfterFunc(time.Millisecond, func() {
				if !checked {
					b.scrubbed.Store(nil)
				}
				b.rereadings.request(1, 0)
			})
			if b.rereadings.beginScrub(); b.scrubOnce(t.Context()) == checked {
				t.Errorf("checked before: %v, and yet the scrub read everything: %v", checked, checked)
			}
		})
	}
}

// A busyHost never has time to spare, and calls a function the first time that it is asked.
type busyHost struct {
	*host
	first func()
}

func (h busyHost) Idle() bool {
	h.first()
	return false
}

func TestAScrubThatAnActWaitsForNeverStopsHurrying(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, _ := damagedWorld(t)
		var b *Backfill
		var act *rereading
		b = New(Config{Store: w.skipper.Store, Replica: w.skipper.Reader, Host: busyHost{first: sync.OnceFunc(func() {
			time.Sleep(scrubHaste)
			b.scrubbed.Store(nil)
			act = b.rereadings.request(1, 0)
		})}})
		b.scrubbed.Store(new(w.skipper.Store.DamageNews()))
		b.rereadings.beginScrub()
		b.scrubOnce(t.Context())
		if steps, _ := b.rereadings.progress(act); steps < 2 || time.Since(act.heardAt) > busyPause {
			t.Errorf("%d steps that take no time took %v", steps, time.Since(act.heardAt))
		}
	})
}

func TestAWaitShowsTheProgressOfThoseWhoStay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, peers := newWorld(0), new([3]*Backfill)
		for v := range chain.Validator(len(peers)) {
			peers[v] = New(Config{Store: w.source.Store, Replica: w.source.Reader, Mesh: &host{self: v % 2, peers: peers}})
		}
		stays := &peers[1].rereadings
		expect := func(want uint64) {
			t.Helper()
			if wait := peers[0].AwaitsRereading(chain.Hash{1}, removeFirst, nil); wait == nil || wait.Progress != want {
				t.Errorf("the wait is %+v, want a progress of %d", wait, want)
			}
			time.Sleep(tellInterval)
		}
		expect(0)
		stays.beginScrub()
		stays.step()
		stays.step()
		expect(2)
		stays.beginScrub() // after a round that failed
		stays.step()
		expect(2)
	})
}

// An olderMesh links validator 0 to a build that takes a request to read back for a want like any other.
type olderMesh struct {
	*host
	older *Backfill
}

func (m olderMesh) SendBulk(to chain.Validator, message []byte) {
	if w, err := chain.Decode[want](message); err == nil {
		_ = m.peers[0].Receive(to, m.older.answer(w))
	}
}

func TestAValidatorThatCannotReadBackDoesNotHoldUpARemoval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(0)
		w.grow(2)
		config := Config{Store: w.source.Store, Replica: w.source.Reader}
		mesh := olderMesh{&host{peers: new([3]*Backfill)}, New(config)}
		mesh.older.scrubbed.Store(new(int64))
		config.Mesh = mesh
		b := New(config)
		mesh.peers[0] = b
		succeed(t, b.Receive(1, mesh.older.newReport().encode()))
		b.AwaitsRereading(chain.Hash{1}, removeFirst, nil)
		if b.AwaitsRereading(chain.Hash{1}, removeFirst, nil) != nil {
			t.Error("it waits for an answer that will never come")
		}
	})
}
