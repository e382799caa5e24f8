package cli

import (
	"bytes"
	"math"
	"os"
	"runtime/debug"
	"strings"

	"golang.org/x/sys/unix"
)

// hugeHeap is how much of the heap may get huge pages. Only what is used takes memory.
const hugeHeap = 4 << 30

// useHugePages asks for huge pages under the heap, on a host that gives them only on request. In a virtual machine a fault of a small page
// takes 2.6 µs, or 6 ms for each partial block of 25,000 payments. GODEBUG=disablethp=1 turns it off.
//
// The runtime has no such setting. But it never unmaps its heap, so the advice for a large slice stays when that is freed.
func useHugePages() {
	mode, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	if !bytes.Contains(mode, []byte("[madvise]")) || strings.Contains(os.Getenv("GODEBUG"), "disablethp=1") {
		return
	}
	size := int(min(hugeHeap, math.MaxInt/4))
	// The runtime would die of a mapping that the host refuses.
	trial, err := unix.Mmap(-1, 0, 2*size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil || unix.Munmap(trial) != nil {
		return
	}
	_ = unix.Madvise(make([]byte, size), unix.MADV_HUGEPAGE) // Failing costs only speed.
	debug.FreeOSMemory()
}
