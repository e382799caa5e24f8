package heap

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"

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

// Reserve makes the heap so many bytes large, whatever the load, until the context ends. It takes the place of a Governor.
//
// A heap that grows with the load takes its page faults while shoppers wait, and in a virtual machine
// each can cost 16 µs. So Reserve takes them beforehand, in the background, and then closes the channel: journal/the-slowest-percent.md.
func Reserve(ctx context.Context, size uint64) (taken <-chan struct{}) {
	filling, filled := context.WithCancel(ctx)
	startReserve(ctx, size, filled)
	return filling.Done()
}

// A reserve is the heap of a process whose collections no longer follow Go's pacing.
type reserve struct {
	// size may be raised at any time. laidOut follows it, as far as the limit allows, which is GOMEMLIMIT.
	size           atomic.Uint64
	laidOut, limit uint64
}

func startReserve(ctx context.Context, size uint64, whenFilled func()) *reserve {
	// Go's own pacing would give the memory back after two idle minutes, and makes busy goroutines help with the marking.
	percent, limit := debug.SetGCPercent(-1), debug.SetMemoryLimit(-1)
	r := &reserve{limit: uint64(limit)}
	r.size.Store(size)
	r.layOut()
	go func() {
		defer debug.SetGCPercent(percent)
		defer debug.SetMemoryLimit(limit)
		r.keep(ctx, whenFilled)
	}()
	return r
}

// layOut gives the heap any addresses that it lacks, and asks for huge pages there. It touches no new ones, so it is quick.
func (r *reserve) layOut() (grew bool) {
	size := min(r.size.Load(), r.limit/4*3)
	if size <= r.laidOut {
		return false
	}
	r.laidOut = size
	pieces := make([][]byte, (size-min(size, read("/memory/classes/heap/objects:bytes")))/pieceSize)
	for i := range pieces {
		pieces[i] = make([]byte, pieceSize)
		preferHugePages(pieces[i])
	}
	clear(pieces)
	runtime.GC()
	return true
}

// keep collects whenever the heap is full. It fills new addresses the first time itself.
func (r *reserve) keep(ctx context.Context, whenFilled func()) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	for filled, backstop := false, uint64(0); ctx.Err() == nil; {
		if r.layOut() {
			filled = false
		}
		metrics.Read(samples)
		size, limit := r.laidOut, r.limit
		full := fullAt(size, samples[0].Value.Uint64())
		if wanted := min(backstopFor(full, samples[2].Value.Uint64()), limit); wanted != backstop {
			backstop = wanted
			debug.SetMemoryLimit(int64(backstop))
		}
		if !filled {
			full = max(full, size)
		}
		switch {
		case samples[1].Value.Uint64() >= min(full, limit/4*3):
			filled = true
			runtime.GC()
			whenFilled()
		case !filled:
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

func read(name string) uint64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}
