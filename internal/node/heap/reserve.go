package heap

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"kestrel/internal/state/hugepages"
	"kestrel/internal/wait"
)

const (
	// MiB is the unit in which reserves are set.
	MiB = 1 << 20
	// lookInterval is short enough that a busy validator overshoots its reserve by about 1%.
	lookInterval = 50 * time.Millisecond
	// mostSpare bounds the room for garbage that a heap gets beyond its reserve.
	mostSpare = 2048 * MiB
	// pieceSize is how much of the reserve is taken at once.
	pieceSize = 8 * MiB
)

// Reserve makes the heap so many bytes large, whatever the load, until the context ends. It takes the place of LimitGarbage.
//
// A heap that grows with the load takes its page faults while shoppers wait, and in a virtual machine
// each can cost 16 µs. So Reserve takes them beforehand, in the background, and then closes the channel: journal/the-slowest-percent.md.
func Reserve(ctx context.Context, size uint64) (taken <-chan struct{}) {
	return ReserveLater(ctx, size)()
}

// ReserveLater is Reserve, but leaves the page faults until the function is called. Beside them a ledger takes twice as long to load.
func ReserveLater(ctx context.Context, size uint64) (take func() (taken <-chan struct{})) {
	// Go's own pacing would give the memory back after two idle minutes, and makes busy goroutines help with the marking.
	percent, limit := debug.SetGCPercent(-1), debug.SetMemoryLimit(-1)
	size = min(size, uint64(limit)/4*3)
	layOut(size)
	filling, filled := context.WithCancel(ctx)
	var mayFill atomic.Bool
	go func() {
		defer debug.SetGCPercent(percent)
		defer debug.SetMemoryLimit(limit)
		keep(ctx, size, uint64(limit), mayFill.Load, filled)
	}()
	return func() <-chan struct{} {
		mayFill.Store(true)
		return filling.Done()
	}
}

// layOut gives the heap its addresses, and asks for huge pages there. It touches none, so it is quick.
func layOut(size uint64) {
	pieces := make([][]byte, size/pieceSize)
	for i := range pieces {
		pieces[i] = make([]byte, pieceSize)
		hugepages.Prefer(pieces[i])
	}
	clear(pieces)
	runtime.GC()
}

// keep collects whenever the heap is full. It fills the heap the first time itself.
func keep(ctx context.Context, size, limit uint64, mayFill func() bool, whenFilled func()) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	for filled, backstop := false, uint64(0); ctx.Err() == nil; {
		metrics.Read(samples)
		full := fullAt(size, samples[0].Value.Uint64())
		if wanted := min(backstopFor(full, samples[2].Value.Uint64()), limit); wanted != backstop {
			backstop = wanted
			debug.SetMemoryLimit(int64(backstop))
		}
		if !filled {
			full = size
		}
		switch {
		case samples[1].Value.Uint64() >= min(full, limit/4*3):
			filled = true
			runtime.GC()
			whenFilled()
		case !filled && mayFill():
			touch(make([]byte, pieceSize))
			continue
		}
		wait.For(ctx, lookInterval)
	}
}

// fullAt returns the size at which to collect. The last fifth is for what is allocated meanwhile, and for gaps.
// A reserve that proves too small is outgrown.
func fullAt(size, live uint64) uint64 {
	return max(size/5*4, live+min(max(size/3, leastGarbage), mostSpare))
}

// backstopFor returns the limit at which Go slows the allocators down. Only a flood that outruns a collection should meet it.
// Go counts the stacks against it too. They are rounded up, since each change of the limit stops the world.
func backstopFor(full, stacks uint64) uint64 {
	const step = 64 * MiB
	return 2*full + (stacks/step+1)*step
}

func touch(memory []byte) {
	for i := 0; i < len(memory); i += os.Getpagesize() {
		memory[i] = 1
	}
}
