// Package heap decides how much memory a process keeps, and when it collects its garbage.
package heap

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"kestrel/internal/wait"
)

// leastGarbage is how much garbage a node with a large heap may always gather between two collections.
const leastGarbage = 192 << 20

// LimitGarbage acts like GOGC=percent on a small heap, and lowers the percentage on a large one, until the context ends.
// It does nothing if GOGC is set.
//
// By default the collector lets the heap double, which would double the memory for each account.
// But the ledger holds no pointers, so a collection costs the same however large it is.
func LimitGarbage(ctx context.Context, percent int) {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	for current := 0; ctx.Err() == nil; wait.For(ctx, 250*time.Millisecond) {
		metrics.Read(samples)
		wanted := garbagePercent(percent, samples[0].Value.Uint64(), samples[1].Value.Uint64())
		// Each change stops the world for a moment, so small ones are left out.
		if 10*max(wanted-current, current-wanted) > current {
			current = wanted
			debug.SetGCPercent(current)
		}
	}
}

// StayWithin has the collector keep the process under a cap, which the runtime does not know of. A quarter is left for
// the program's own pages and the kernel's buffers. A lower GOMEMLIMIT stays.
func StayWithin(bytes uint64) {
	debug.SetMemoryLimit(int64(min(bytes/4*3, uint64(debug.SetMemoryLimit(-1)))))
}

// garbagePercent also allows six times as much garbage as a long collection has to scan, but at most 200%. So few partial blocks meet one.
func garbagePercent(usual int, live, scanned uint64) int {
	const quicklyScanned = 24 << 20
	// With less, the collector would hardly pause while a large ledger loads.
	const leastPercent = 8
	// The runtime counts new garbage as yet to be scanned, so under load the allowance feeds itself, and would triple a large ledger.
	const mostGarbage = 1 << 30
	live, scanned = max(live, 1), scanned-min(scanned, quicklyScanned)
	return int(max(min(100*leastGarbage/live, uint64(usual)), min(600*scanned/live, 200, 100*mostGarbage/live), leastPercent))
}
