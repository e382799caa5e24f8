package daemon

import (
	"testing"

	"kestrel/chain"
)

func TestNeitherABurstNorAHaltAfterOneCountsAsAHighRate(t *testing.T) {
	var meter rateMeter
	for i, count := range []uint32{9000, 100, 9000, 9000, 9000, 9000} {
		for range 10 {
			if rate := meter.add(&chain.Header{Seq: uint64(1 + i), Count: count}); rate > 1000 {
				t.Fatalf("after %d partial blocks the rate is %d", 1+i, rate)
			}
		}
	}
	if rate := meter.add(&chain.Header{Seq: 7, Count: 8000}); rate != 80_000 {
		t.Errorf("the rate is %d", rate)
	}
}
