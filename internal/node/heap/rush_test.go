package heap

import (
	"context"
	"math"
	"runtime"
	"runtime/debug"
	"testing"
	"testing/synctest"
	"time"
)

func TestARushTakesAReserveAndALargerOneExtendsIt(t *testing.T) {
	t.Setenv("GOGC", "")
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	runtime.GC() // Garbage would count as taken.
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		g := Govern(ctx, Role{percent: 50, perPayment: 1000})
		g.available = 64 << 30
		taken := func(event func()) uint64 {
			before := read("/gc/heap/allocs:bytes")
			event()
			time.Sleep(time.Second)
			return read("/gc/heap/allocs:bytes") - before
		}
		if size := taken(func() { g.NoteRate(ctx, RushRate-1) }); size > MiB || read("/gc/gogc:percent") != 50 {
			t.Errorf("an ordinary load took %d MiB, and GOGC is %d", size/MiB, read("/gc/gogc:percent"))
		}
		for _, room := range []uint64{64 * MiB, 128 * MiB} {
			if size := taken(func() { g.grow(ctx, room, g.available) }); size < 64*MiB || read("/gc/gogc:percent") != math.MaxUint64 {
				t.Errorf("a rush that needs %d MiB took %d, and GOGC is %d", room/MiB, size/MiB, read("/gc/gogc:percent"))
			}
		}
		if size := taken(func() { g.grow(ctx, 130*MiB, g.available) }); size > MiB {
			t.Errorf("nearly the same rush took %d MiB again", size/MiB)
		}
	})
}

func TestARushTakesOnlyWhatTheHostCanSpare(t *testing.T) {
	const gib = 1 << 30
	for name, c := range map[string]struct{ atStart, ledger, room, free, want uint64 }{
		"a small host":                 {atStart: 4, free: 4},
		"a large one":                  {atStart: 32, ledger: 2, free: 30, want: 13},
		"a ledger fills its container": {atStart: 16, ledger: 12, free: 16},
		"others have filled the host":  {atStart: 32, ledger: 2, free: 3},
		"it has its share already":     {atStart: 32, ledger: 2, room: 3, free: 7, want: 3},
	} {
		g := Governor{available: c.atStart * gib, ledger: c.ledger * gib, room: c.room * gib}
		if got := g.affordable(c.free * gib); got != c.want*gib {
			t.Errorf("%s: it may take %d MiB", name, got/MiB)
		}
	}
}
