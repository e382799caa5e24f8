package load

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"runtime/debug"
	"runtime/pprof"
	"testing"
	"time"

	"kestrel/internal/lab/chaintest"
	"kestrel/internal/node/parallel"
	"kestrel/internal/state/replica"
)

// BenchmarkRestartingOnRetailHistory has a replica on Pebble take the retail mix and save its ledger in one of several ways, and opens it again at
// the end. Run it with -benchtime 1x. With -history.duration 59s that is just before a checkpoint. A profile has the label "work".
func BenchmarkRestartingOnRetailHistory(b *testing.B) {
	history := retailHistory(b, *historyRate, *historyDuration, *historyAccounts)
	for _, way := range []struct {
		name    string
		options replica.Options
	}{
		{"checkpoints", replica.Options{}},
		{"frequent", replica.Options{CheckpointEvery: 6, CheckpointPhase: 5}},
		{"increments", replica.Options{IncrementEvery: 10_000}},
		{"reader-checkpoints", replica.Options{LazyRoots: true}},
		{"reader-increments", replica.Options{LazyRoots: true, IncrementEvery: 10_000}},
	} {
		b.Run(way.name, func(b *testing.B) {
			dir := b.TempDir()
			way.options.SideBySide = parallel.For
			n := history.network.NewNodeIn(dir, way.options)
			saving := history.feedAndSave(b, n)
			locked := n.Locked().Header
			if err := n.Store.Close(); err != nil {
				b.Fatal(err)
			}
			debug.FreeOSMemory()
			var opening expense
			opening.add(b.Context(), "open", func() { n = history.network.NewNodeIn(dir, way.options) })
			defer n.Store.Close()
			if n.Locked().Header.Hash != locked.Hash || n.Snapshots.UnusableIncrements() != nil {
				b.Fatal("it has not started where it was")
			}
			b.ReportMetric(saving.cpu.Seconds()*1e9/float64(history.payments), "save-cpu-ns/payment")
			b.ReportMetric(float64(saving.written)/float64(history.payments), "save-B/payment")
			b.ReportMetric(opening.took.Seconds(), "open-s")
			b.ReportMetric(opening.cpu.Seconds(), "open-cpu-s")
		})
	}
}

func (h *storedHistory) feedAndSave(b *testing.B, n *chaintest.Node) (saving expense) {
	check := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	save := func(slowly func(rest func() bool) error) {
		check(n.Store.Sync())
		saving.add(b.Context(), "save", func() { check(slowly(func() bool { return true })) })
	}
	for _, p := range h.partials {
		frame, err := n.DecodeReceipts(&p.header, p.receipts)
		check(err)
		executed, err := n.VerifyDecoded(n.Head(), frame)
		check(err)
		n.Adopt(executed)
		n.Lock(p.certificate)
		for more := true; more; {
			more = n.Work()
		}
		n.Store.Commit()
		if checkpoint := n.Checkpoint(); checkpoint != nil {
			save(checkpoint.SaveSlowly)
		}
		if increment := n.Increment(); increment != nil {
			save(increment.SaveSlowly)
		}
	}
	return saving
}

type expense struct {
	took, cpu time.Duration
	written   int64
}

func (e *expense) add(ctx context.Context, label string, work func()) {
	began, cpu, written := time.Now(), processorTime(), bytesWritten()
	pprof.Do(ctx, pprof.Labels("work", label), func(context.Context) { work() })
	e.took, e.cpu, e.written = e.took+time.Since(began), e.cpu+processorTime()-cpu, e.written+bytesWritten()-written
}

// bytesWritten counts what the process has written to files, or 0 where the system does not say.
func bytesWritten() (n int64) {
	text, _ := os.ReadFile("/proc/self/io")
	_, _ = fmt.Sscanf(string(regexp.MustCompile(`wchar: \d+`).Find(text)), "wchar: %d", &n)
	return n
}
