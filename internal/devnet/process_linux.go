package devnet

import (
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// childAttributes has the kernel kill a node, even a paused one, when the devnet dies.
// A group of its own keeps the terminal's Ctrl-C for the devnet, which stops the nodes itself.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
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
