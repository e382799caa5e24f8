package priority

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// Lower moves the calling goroutine to a thread of its own, with a lower priority.
func Lower() {
	runtime.LockOSThread() // never unlocked, so the thread ends with the goroutine
	const lowerBy = 10
	if raw, err := unix.Getpriority(unix.PRIO_PROCESS, unix.Gettid()); err == nil {
		// The system call gives 20 minus the nice value. Failing costs only speed.
		_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), 20-raw+lowerBy)
	}
}
