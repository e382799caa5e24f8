package daemon

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// A SyncTimer knows how long the disk is taking, even over a sync that never ends.
type SyncTimer struct{ last atomic.Pointer[timedSync] }

// A timedSync has no end while it runs.
type timedSync struct {
	began, ended time.Time
	// before is how long the one before it took, if that was recent.
	before time.Duration
}

// Time calls sync. Only one goroutine may call it at a time.
func (t *SyncTimer) Time(sync func() error) error {
	began := time.Now()
	t.last.Store(&timedSync{began: began, before: t.Latest()})
	err := sync()
	t.last.Store(&timedSync{began: began, ended: time.Now()})
	return err
}

// Latest returns how long the latest sync took or has taken so far, or 0 if there has been none for a second.
func (t *SyncTimer) Latest() time.Duration {
	switch s := t.last.Load(); {
	case s == nil || !s.ended.IsZero() && time.Since(s.ended) > time.Second:
		return 0
	case s.ended.IsZero():
		return max(s.before, time.Since(s.began))
	default:
		return s.ended.Sub(s.began)
	}
}

// Register exposes Latest, for the alert on a hung disk.
func (t *SyncTimer) Register(registry *prometheus.Registry) {
	registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "kestrel_disk_latest_sync_seconds", Help: "How long the latest sync took, or has taken so far. It is 0 if there has been none for a second.",
	}, func() float64 { return t.Latest().Seconds() }))
}
