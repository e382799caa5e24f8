package suspend

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// monotonic asks the kernel, though time.Since is cheaper, because testing/synctest replaces that clock and not the other.
func monotonic() time.Duration { return read(unix.CLOCK_MONOTONIC) }

func sinceBoot() time.Duration { return read(unix.CLOCK_BOOTTIME) }

func read(clock int32) time.Duration {
	var t unix.Timespec
	if err := unix.ClockGettime(clock, &t); err != nil {
		panic(fmt.Errorf("reading clock %d: %w", clock, err))
	}
	return time.Duration(t.Nano())
}
