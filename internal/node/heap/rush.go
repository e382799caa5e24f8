package heap

import (
	"context"
	"os"
)

const (
	// RushRate is the number of payments a second from which a heap that grows page by page delays them.
	RushRate = 40_000
	// highestRate is the most that a chain carries for long. A few partial blocks can be fuller.
	highestRate = 300_000
)

// A Role is how one kind of node uses its heap.
type Role struct {
	// percent is as in limitGarbage, and perPayment is the heap that each payment a second needs.
	percent    int
	perPayment uint64
}

// The roles. Most of a read node's heap holds no pointers, so collecting often is cheap, and saves much memory.
var (
	Validator = Role{percent: 100, perPayment: 16_000}
	Reader    = Role{percent: 30, perPayment: 10_000}
)

// RoomFor returns how large a reserve must be for so many payments a second, beside the ledger.
func (r Role) RoomFor(rate uint64) uint64 { return r.perPayment * rate }

// A Governor keeps the heap small until the chain's first rush. Then it takes a reserve
// for the highest rate so far, if the host can spare it: journal/memory-for-a-rush.md.
type Governor struct {
	role         Role
	stopLimiting func()
	// available is what the process could use when it started.
	available uint64

	// ledger is the live heap before the first rush, and room what the reserve adds to that.
	ledger, room uint64
	reserve      *reserve
}

// Govern must come before the ledger is loaded. It acts until the context ends, and not at all if GOGC is set.
func Govern(ctx context.Context, role Role) *Governor {
	limiting, stop := context.WithCancel(ctx)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		limitGarbage(limiting, role.percent)
	}()
	g := &Governor{role: role, stopLimiting: func() { stop(); <-stopped }}
	if available, known := Available(); known && os.Getenv("GOGC") == "" {
		g.available = available
	}
	return g
}

// NoteRate says how many payments a second the chain carries now. Only one goroutine may call it.
func (g *Governor) NoteRate(ctx context.Context, rate uint64) {
	if rate >= RushRate && g.role.RoomFor(rate) > g.room {
		free, _ := Available()
		g.grow(ctx, g.role.RoomFor(min(rate+rate/4, highestRate)), free)
	}
}

func (g *Governor) grow(ctx context.Context, wanted, free uint64) {
	if g.reserve == nil {
		g.ledger = read("/gc/heap/live:bytes")
	}
	room := min(wanted, g.affordable(free))
	if room < g.role.RoomFor(RushRate) || room < g.room+g.room/8 {
		return
	}
	if g.room = room; g.reserve != nil {
		g.reserve.size.Store(g.ledger + room)
		return
	}
	g.stopLimiting()
	g.reserve = startReserve(ctx, g.ledger+room, func() {})
}

// affordable leaves others half of the host's free memory, even if the heap outgrows its reserve.
func (g *Governor) affordable(free uint64) uint64 {
	half := min(free+g.room, g.available-min(g.ledger, g.available)) / 2
	return half - min(half, mostSpare)
}
