package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAScrubEndsThoughTheChainWritesFasterThanItReads(t *testing.T) {
	s := mustOpen(t, t.TempDir(), vfs.Default)
	defer s.Close()
	var written uint64
	grow := func(rows int) {
		var batch []Change
		for range rows {
			written++
			for _, table := range []Table{Receipts, Wholes} {
				batch = append(batch, Change{Key: Key{Table: table, N: written}, Value: []byte("a row")})
			}
		}
		check(t, s.Write(batch))
		_, _, _ = s.Bounds(Wholes) // This waits for the batch.
	}
	const old = 300
	grow(old)
	scrub, total := s.Scrub(), 0
	for range 100 {
		cost, more := scrub.Step()
		if total += cost; !more {
			if total < 2*old*seekCost {
				t.Errorf("it has read only %d rows", total/seekCost)
			}
			return
		}
		grow(2 * scrubBytes / seekCost)
	}
	t.Errorf("it is still at %+v", scrub.next)
}
