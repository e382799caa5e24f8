package heap

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"testing"
	"testing/synctest"
	"time"
)

func read(name string) uint64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

func TestAReserveIsTakenAtOnceAndCollectedOnlyWhenItIsFull(t *testing.T) {
	const size, cycles, allocated = 256 * MiB, "/gc/cycles/total:gc-cycles", "/gc/heap/allocs:bytes"
	percent, limit := read("/gc/gogc:percent"), debug.SetMemoryLimit(-1)
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		litter := func(bytes int) {
			for range bytes / pieceSize {
				runtime.KeepAlive(make([]byte, pieceSize))
				time.Sleep(lookInterval)
				synctest.Wait()
			}
		}
		before := read(allocated)
		<-Reserve(ctx, size)
		synctest.Wait()
		if filled := read(allocated) - before - size; filled < size/4*3 {
			t.Errorf("only %d MiB were taken", filled/MiB)
		}
		before = read(cycles)
		if litter(size / 2); read(cycles) != before {
			t.Error("a heap that was half empty has been collected")
		}
		if litter(size / 4 * 3); read(cycles) != before+1 {
			t.Errorf("a heap that filled once had %d collections", read(cycles)-before)
		}
	})
	if read("/gc/gogc:percent") != percent || debug.SetMemoryLimit(-1) != limit {
		t.Error("the collector's settings have not been restored")
	}
}

func TestAHeapThatOutgrowsItsReserveKeepsRoomForGarbage(t *testing.T) {
	if full := fullAt(3000*MiB, 5000*MiB); full != 6000*MiB {
		t.Errorf("it is collected at %d MiB", full/MiB)
	}
}

func TestTheStacksOfManyConnectionsDoNotCrowdOutTheHeap(t *testing.T) {
	const full, stacks = 500 * MiB, 3000 * MiB
	if backstop := backstopFor(full, stacks); backstop < stacks+2*full {
		t.Errorf("Go would collect all the time under a limit of %d MiB", backstop/MiB)
	}
}

func TestASmallReserveTakesNoMoreThanItsSize(t *testing.T) {
	const size, allocated = 32 * MiB, "/gc/heap/allocs:bytes"
	synctest.Test(t, func(t *testing.T) {
		before := read(allocated)
		<-Reserve(t.Context(), size)
		if filled := read(allocated) - before - size; filled > size+pieceSize {
			t.Errorf("%d MiB were taken", filled/MiB)
		}
	})
}

func TestAReserveThatIsLeftForLaterIsNotTouchedUntilThen(t *testing.T) {
	const size, allocated = 128 * MiB, "/gc/heap/allocs:bytes"
	synctest.Test(t, func(t *testing.T) {
		take := ReserveLater(t.Context(), size)
		before := read(allocated)
		if time.Sleep(time.Second); read(allocated)-before >= pieceSize {
			t.Error("some was taken at once")
		}
		if <-take(); read(allocated)-before < size/2 {
			t.Error("it was never taken")
		}
	})
}
