package backfill

import (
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
				awaits, _ := peers[asked].AwaitsRereading(chain.Hash{act}, removeFirst, nil)
				return !awaits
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
		if awaits, _ := b.AwaitsRereading(chain.Hash{1}, removeFirst, nil); awaits {
			t.Error("it waits for an answer that will never come")
		}
	})
}
