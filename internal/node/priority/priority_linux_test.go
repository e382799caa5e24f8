package priority

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestOnlyTheWorkHasTheLowerPriority(t *testing.T) {
	priority := func() int {
		raw, _ := unix.Getpriority(unix.PRIO_PROCESS, 0) // 20 minus the calling thread's nice value
		return raw
	}
	before := priority()
	for range 100 {
		lowered := make(chan int)
		go func() {
			Lower()
			lowered <- priority()
		}()
		during := <-lowered
		if after := priority(); during != max(before-10, 1) || after != before {
			t.Fatalf("the priority was %d, then %d, then %d", before, during, after)
		}
	}
}
