package heap

import (
	"math"
	"runtime/debug"
	"testing"
)

func TestTheCollectorKeepsBelowTheLowestCap(t *testing.T) {
	const gib = 1024 * MiB
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(math.MaxInt64))
	for _, c := range []struct {
		bytes uint64
		want  int64
	}{{math.MaxUint64, math.MaxInt64}, {4 * gib, 3 * gib}, {8 * gib, 3 * gib}} {
		if StayWithin(c.bytes); debug.SetMemoryLimit(-1) != c.want {
			t.Errorf("under a cap of %d the limit is %d", c.bytes, debug.SetMemoryLimit(-1))
		}
	}
}
