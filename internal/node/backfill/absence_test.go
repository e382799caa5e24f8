package backfill

import (
	"errors"
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

// proveAbsent has the skipper prove a claim, and verifies that.
func (w *world) proveAbsent(claim chain.Absence) error {
	pending, err := w.skipper.Absences.Prove(claim)
	for err == nil {
		w.skipper.Settle()
		answer, done, failure := pending.Result()
		if err = failure; done {
			return answer.Proof.Verify(w.skipper.Network(), claim)
		}
		w.source.LockAt(w.source.Seal(true, nil).Seq)
		w.follow()
	}
	return err
}

func TestAFilledGapProvesAbsenceAgain(t *testing.T) {
	for _, hashedAtOnce := range []bool{true, false} {
		w := &world{Network: chaintest.NewNetworkIn(chain.LatestProtocol, 3, 3, 1000)}
		w.source, w.skipper = w.NewNode(replica.Options{CheckpointEvery: 2}), w.NewNode(replica.Options{CheckpointEvery: 2})
		absent := map[chain.Absence]bool{}
		for range 2 {
			w.follow()
			for range 8 {
				w.grow(1)
				p := w.Purchase(0, 1, 1)
				copy(p.Salt[:], chain.RequestMark)
				w.source.LockAt(w.source.Seal(true, nil, w.Signed(p)...).Seq)
				request, _, _ := p.Request()
				paid, _ := request.Absence()
				absent[paid] = false
			}
			w.skip(t, 6)
		}
		for i, id := range w.ids {
			claim, _ := id.Absence()
			absent[claim] = i%3 == 2
		}
		w.grow(7)
		w.follow()
		unsent, _ := w.ids[2].Absence()
		if err := w.proveAbsent(unsent); !errors.Is(err, replica.ErrPruned) {
			t.Fatalf("a purchase in the gap gives %v", err)
		}
		for gap := w.gap(t); gap != nil; gap = w.gap(t) {
			w.add(t, gap, 1000)
		}
		if !w.skipper.Store.Has(store.Seconds, uint64(unsent.Expiry|1)<<8|uint64(unsent.Expiry&1)) {
			t.Error("the gap has left the hashing to the first proof")
		}
		if !hashedAtOnce {
			w.skipper.Store.DeleteBelow(store.Seconds, 1<<63)
			w.skipper.Store.Commit()
		}
		for claim, want := range absent {
			if err := w.proveAbsent(claim); want && err != nil || !want && !errors.Is(err, replica.ErrNotFound) {
				t.Fatalf("%+v is absent: %t, but gives %v", claim, want, err)
			}
		}
	}
}
