package sim

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestEventsRunByTimeAndThenInTheOrderOfAdding(t *testing.T) {
	w, random := new(world), rand.New(rand.NewPCG(1, 0))
	var added, ran, last int
	var lastAt time.Duration
	var add func()
	add = func() {
		added++
		number := added
		w.after(time.Duration(random.IntN(20)), func() {
			if w.now < lastAt || w.now == lastAt && number < last {
				t.Fatalf("event %d at %v ran after event %d at %v", number, w.now, last, lastAt)
			}
			if ran, last, lastAt = ran+1, number, w.now; added < 5000 {
				add()
				add()
			}
		})
	}
	add()
	if w.runUntil(time.Hour); ran != added {
		t.Errorf("%d of %d events ran", ran, added)
	}
}
