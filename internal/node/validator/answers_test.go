package validator

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAnswersAreDecodedSideBySideAndDeliveredInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var a answers
		var begun atomic.Int32
		var order []int
		stopped, post := make(chan struct{}), func(call func()) { call() }
		go func() {
			for i := range 2 * answersAtOnce {
				a.add(1, func() func() {
					if begun.Add(1); i == 0 {
						<-stopped
					}
					time.Sleep(time.Duration(10-i) * time.Millisecond)
					return func() { order = append(order, i) }
				}, post)
			}
		}()
		other := make(chan struct{})
		a.add(2, func() func() { return func() { close(other) } }, post)
		<-other
		if time.Sleep(time.Second); begun.Load() != answersAtOnce {
			t.Errorf("%d were begun while the first stood still", begun.Load())
		}
		close(stopped)
		time.Sleep(time.Second)
		if a.wait(); len(order) != 2*answersAtOnce || !slices.IsSorted(order) {
			t.Errorf("they were delivered as %v", order)
		}
	})
}
