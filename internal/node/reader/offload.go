package reader

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"kestrel/chain"
	"kestrel/internal/node/daemon"
	"kestrel/internal/node/parallel"
	"kestrel/internal/node/saves"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
	"kestrel/internal/wait"
)

// The pause between two turns doubles with each failure, since a turn may cost gigabytes.
const shortestOffloadPause, longestOffloadPause = time.Second, time.Minute

// An offloading decides when an archive writes to its bucket.
type offloading struct {
	*store.Offloader
	daemon    *daemon.Daemon
	log       *slog.Logger
	saveEvery time.Duration
	failures  prometheus.Counter

	startedAt time.Time
	// savedAt is when the latest Save that succeeded began, or nil.
	savedAt atomic.Pointer[time.Time]
	// savedAbandoned says that the node was on an abandoned branch by then. The bucket must know before the operator empties the folder.
	savedAbandoned bool
}

func newOffloading(d *daemon.Daemon, config *Config) *offloading {
	o := &offloading{Offloader: d.Store.Offloader(config.LocalHistory), daemon: d, log: config.Log, saveEvery: config.SaveEvery, startedAt: time.Now()}
	metrics := promauto.With(d.Metrics)
	gauge := func(name, help string, value func() float64) {
		metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, value)
	}
	gauge("kestrel_bucket_local_bytes", "History on the local disk.", func() float64 { return float64(o.Usage().Local) })
	gauge("kestrel_bucket_waiting_bytes", "Closed volumes that the bucket has yet to get.", func() float64 { return float64(o.Usage().Waiting) })
	gauge("kestrel_bucket_overdue_seconds", "How long the next save to the bucket has been due. Validators prune only what has been saved.", func() float64 {
		return max(o.overdue(), 0).Seconds()
	})
	metrics.NewCounterFunc(prometheus.CounterOpts{Name: "kestrel_bucket_uploaded_bytes_total", Help: "Volumes that were written to the bucket, and read back."}, func() float64 {
		return float64(o.Usage().Uploaded)
	})
	o.failures = metrics.NewCounter(prometheus.CounterOpts{Name: "kestrel_bucket_failures_total", Help: "Times that writing to the bucket, or reading back from it, has failed."})
	return o
}

func (o *offloading) overdue() time.Duration {
	if at := o.savedAt.Load(); at != nil {
		return time.Since(*at) - o.saveEvery
	}
	return time.Since(o.startedAt)
}

func (o *offloading) run(ctx context.Context) {
	if !o.daemon.Store.Offloads() {
		o.log.Warn("all history stays on the local disk until the chain runs version 3")
	}
	for pause := shortestOffloadPause; wait.For(ctx, pause); {
		if !o.daemon.Store.Offloads() {
			continue
		}
		switch more, err := o.turn(ctx); {
		case ctx.Err() != nil:
		case err != nil:
			o.failures.Inc()
			o.log.Warn("the bucket is failing; history stays on the disks until it works", "error", err)
			pause = min(2*max(pause, shortestOffloadPause), longestOffloadPause)
		case more:
			pause = 0
		default:
			pause = shortestOffloadPause
		}
	}
}

func (o *offloading) turn(ctx context.Context) (more bool, err error) {
	replayed, err := o.daemon.Replica.Snapshots.Replayed()
	if err != nil {
		return false, err
	}
	abandoned := isAbandoned(o.daemon.Replica.Chain)
	// A save would upload the waiting volumes too, as files.
	if more, err = o.Move(ctx, replayed...); o.Usage().Waiting > 0 || o.overdue() < 0 && abandoned == o.savedAbandoned {
		return more, err
	}
	began := time.Now()
	if failure := o.daemon.Replica.Snapshots.ReadBack(func() bool { return ctx.Err() == nil }); failure != nil {
		return more, errors.Join(err, failure)
	}
	if failure := o.Save(ctx, o.daemon.Replica.History.HeldPartials()); failure != nil {
		return more, errors.Join(err, failure)
	}
	o.savedAt.Store(&began)
	o.savedAbandoned = abandoned
	if failure := o.Tidy(ctx); failure != nil && ctx.Err() == nil {
		o.log.Warn("outdated files stay in the bucket", "error", failure)
	}
	return more, errors.Join(err, o.Audit(ctx))
}

func isAbandoned(r *replica.Chain) bool {
	return errors.Is(r.Epochs.Obstacle(), replica.ErrAbandoned)
}

// restore fills an empty data folder from the bucket. If that cannot be read, the archive must not begin afresh: other nodes may have pruned what it holds.
func restore(ctx context.Context, s *daemon.Settings, options replica.Options) error {
	options.SideBySide = parallel.For
	choose := func(saved *store.Saves) ([]chain.Hash, error) { return saves.Unwanted(ctx, s.Genesis, saved, s.Log) }
	refill, err := store.Restore(ctx, s.Data, s.Genesis.Network.ID, s.Bucket, choose, func(saved *store.Store) error {
		r, err := replica.Open(s.Genesis, saved, options)
		if err == nil && isAbandoned(r.Chain) {
			s.Log.Warn("the bucket's latest save is of an abandoned branch; beginning with an empty folder, and taking only the common history from there")
			return store.ErrUnwanted
		}
		return err
	})
	for _, damage := range refill.PassedOver {
		s.Log.Warn("passed over a catalog that no archive could start from", "error", damage)
	}
	if err != nil {
		return fmt.Errorf("the data folder is empty, and cannot be filled from the bucket: %w", err)
	}
	if refill.Restored {
		s.Log.Info("restored the data folder from the bucket")
	}
	return nil
}
