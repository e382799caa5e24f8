package daemon

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"time"

	"kestrel/internal/node/monitor"
)

const (
	// probeEvery is how often a volume is tried while its node starts or stops, and hungAfter how long that may take before it is logged.
	probeEvery, hungAfter = time.Second, 2 * time.Second
	// abandonAfter is how long it may take before a stop does without the volume.
	abandonAfter = 8 * time.Second
)

// ErrVolumeHangs ends a node that was asked to stop. That is as safe as being killed.
var ErrVolumeHangs = errors.New("the data folder's volume hangs, so the node stops without closing that")

// A VolumeWatch speaks for a node that waits for its data folder during its start or its stop, when nothing else would.
type VolumeWatch struct {
	Log *slog.Logger
	// Probe returns once the volume has answered.
	Probe func()
	// Started is closed once the node watches its disk by itself.
	Started <-chan struct{}
}

// TouchFolder returns a VolumeWatch.Probe that writes, but leaves no file. A failure is an answer too.
func TouchFolder(dir string) func() {
	return func() {
		_ = os.Chtimes(dir, time.Now(), time.Time{})
		if folder, err := os.Open(dir); err == nil {
			_, _ = folder.Sync(), folder.Close()
		}
	}
}

// Run returns what the node does, unless the context has ended and the volume hangs.
func (w VolumeWatch) Run(ctx context.Context, node func() error) error {
	ended := make(chan error, 1)
	go func() { ended <- node() }()
	tick := time.NewTicker(probeEvery)
	defer tick.Stop()
	var answered chan struct{} // nil while no probe runs
	var askedAt, loggedAt time.Time
	for {
		select {
		case err := <-ended:
			return err
		case <-answered:
			answered = nil
			continue
		case <-tick.C:
		}
		switch waited := time.Since(askedAt); {
		case answered == nil && (ctx.Err() != nil || !w.hasStarted()):
			done := make(chan struct{})
			answered, askedAt = done, time.Now()
			go func() { w.Probe(); close(done) }()
		case answered == nil:
		case waited >= abandonAfter && ctx.Err() != nil:
			return ErrVolumeHangs
		case waited >= hungAfter && time.Since(loggedAt) >= monitor.Reminder:
			loggedAt = time.Now()
			w.Log.Warn("the data folder's volume hangs, and this node can neither start nor stop cleanly until it answers", "for", waited.Round(time.Second).String())
		}
	}
}

func (w VolumeWatch) hasStarted() bool {
	select {
	case <-w.Started:
		return true
	default:
		return false
	}
}
