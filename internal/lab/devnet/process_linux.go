package devnet

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// childAttributes has the kernel kill a node, even a paused one, when the devnet dies.
// A group of its own keeps the terminal's Ctrl-C for the devnet, which stops the nodes itself.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}

// slackenTimers lets the kernel end the sleeps of this thread, and of the children that
// it starts, a millisecond late. Go's monitor thread naps for 20 µs at a time while a
// process is busy, and in a virtual machine those naps cost a tenth of a node's CPU.
func slackenTimers() {
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(time.Millisecond), 0, 0, 0) // failing costs only speed
}

// WhileGoRuns returns a context that also ends when the go command that started this
// program does. Killing 'go run' kills only that command, and would leave the network running.
// Any other parent may go: a script can start a devnet and exit.
func WhileGoRuns(ctx context.Context) context.Context {
	parent := os.Getppid()
	if program, _ := os.Readlink(fmt.Sprintf("/proc/%d/exe", parent)); filepath.Base(program) != "go" {
		return ctx
	}
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for ctx.Err() == nil && os.Getppid() == parent {
			time.Sleep(100 * time.Millisecond)
		}
	}()
	return ctx
}

// usageOf returns what a live process has cost, or nothing if it has just gone.
func usageOf(pid int) (usage Usage) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return usage
	}
	if stat, err := process.Stat(); err == nil {
		usage.CPU = time.Duration(stat.CPUTime() * float64(time.Second))
	}
	if status, err := process.NewStatus(); err == nil {
		usage.PeakMemory = status.VmHWM
	}
	return usage
}

// stopped reports whether every thread of the process has obeyed a SIGSTOP.
func stopped(pid int) bool {
	threads, err := procfs.AllThreads(pid)
	for _, thread := range threads {
		if stat, err := thread.Stat(); err == nil && stat.State != "T" {
			return false
		}
	}
	return err == nil
}
