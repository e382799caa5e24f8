package limit

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestAStackServesTheLatestFirstAndForgetsThoseWhoHaveGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const leaver = 2
		stack, served := NewStack(1), make(chan int, 5)
		for comer := range cap(served) {
			go func() {
				patience := time.Hour
				if comer == leaver {
					patience = time.Second
				}
				if stack.Acquire(patience) {
					served <- comer
				}
			}()
			synctest.Wait()
		}
		time.Sleep(time.Minute)
		var order []int
		for synctest.Wait(); len(served) == 1; synctest.Wait() {
			order = append(order, <-served)
			stack.Release()
		}
		if want := []int{0, 4, 3, 1}; !slices.Equal(order, want) || stack.free != 1 {
			t.Errorf("served %v one at a time, with %d permits left; want %v", order, stack.free, want)
		}
	})
}
