package daemon

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sys/unix"

	"kestrel/internal/version"
)

// syncBuckets has a bound at 50 ms, where the alert on slow syncs draws its line. Between bounds a quantile is only a guess.
var syncBuckets = []float64{0.0005, 0.001, 0.002, 0.004, 0.008, 0.016, 0.032, 0.05, 0.064, 0.128, 0.256, 0.512, 1.024, 2.048}

// newMetrics returns a registry with the metrics of the process, the disk and the chain.
func newMetrics(d *Shell) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(version.Collector(), collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	register := promauto.With(registry)
	gauge := func(name, help string, read func() uint64) {
		register.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(read()) })
	}
	gauge("kestrel_final_block", "The number of the latest final block.",
		func() uint64 { return d.chain.Tips().Final.Block })
	gauge("kestrel_unlocked_partials", "Partial blocks that are shown and not yet locked.",
		func() uint64 { tips := d.chain.Tips(); return tips.Shown.Seq - tips.Locked.Seq })
	gauge("kestrel_epoch", "The latest epoch that the node knows of. It rises with each change of the validators.",
		func() uint64 { return uint64(d.chain.Network().Epoch) })
	gauge("kestrel_forked", "1 while the node is halted, because it holds two conflicting certificates.", func() uint64 {
		if d.chain.Forks().Open() != nil {
			return 1
		}
		return 0
	})
	gauge("kestrel_past_forks", "Forks that the node holds evidence of, and that are too old to halt it.",
		func() uint64 { return uint64(len(d.chain.Forks().Noted())) })
	gauge("kestrel_disk_free_bytes", "Room left on the data folder's disk, or 0 if it cannot be read.",
		d.reads.gauge(func() uint64 { return freeBytes(d.settings.Data) }, func(last uint64) uint64 { return last }))
	syncs := register.NewHistogram(prometheus.HistogramOpts{
		Name: "kestrel_disk_sync_seconds", Help: "Time to sync the store. A validator's vote waits for it.",
		Buckets: syncBuckets,
	})
	d.Store.TimeSyncs(func(took time.Duration) { syncs.Observe(took.Seconds()) })
	return registry
}

// diskPatience is how long a scrape waits for the values that come from the disk, all together. Each still gets leastPatience.
const diskPatience, leastPatience = time.Second, 20 * time.Millisecond

// diskReads keeps a hung disk from holding up the metrics that would tell of it.
type diskReads struct {
	mu sync.Mutex
	// Reads have been under way without a break since then.
	underWay int
	since    time.Time
}

// gauge returns a function that calls read, one call at a time. Once the disk has kept this or
// other gauges waiting for diskPatience, the value is made from the last that read gave.
func (d *diskReads) gauge(read func() uint64, otherwise func(last uint64) uint64) func() uint64 {
	var last atomic.Uint64
	var reading chan struct{} // guarded by d.mu
	run := func() {
		last.Store(read())
		d.mu.Lock()
		defer d.mu.Unlock()
		close(reading)
		reading, d.underWay = nil, d.underWay-1
	}
	return func() uint64 {
		d.mu.Lock()
		if d.underWay == 0 {
			d.since = time.Now()
		}
		if reading == nil {
			reading, d.underWay = make(chan struct{}), d.underWay+1
			go run()
		}
		done, patience := reading, diskPatience-time.Since(d.since)
		d.mu.Unlock()
		select {
		case <-done:
			return last.Load()
		case <-time.After(max(patience, leastPatience)):
			return otherwise(last.Load())
		}
	}
}

func freeBytes(dir string) uint64 {
	var disk unix.Statfs_t
	if unix.Statfs(dir, &disk) != nil {
		return 0
	}
	return disk.Bavail * uint64(disk.Bsize)
}
