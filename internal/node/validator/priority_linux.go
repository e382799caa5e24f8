package validator

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// giveWay moves the calling goroutine to a thread of its own, with a lower priority.
//
// Signature checks are most of a validator's work, and the part that can wait.
// When processors run short, votes, refusals and the stream stay prompt, and the
// backlog gathers in the one queue that the gate watches.
func giveWay() {
	runtime.LockOSThread() // never unlocked, so the thread ends with the goroutine
	const lowerBy = 10
	if raw, err := unix.Getpriority(unix.PRIO_PROCESS, unix.Gettid()); err == nil {
		// The system call gives 20 minus the nice value. Failing costs only speed.
		_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), 20-raw+lowerBy)
	}
}
