package sliced

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/internal/state/store"
)

var errBadDisk = errors.New("the disk has failed")

type failingDisk struct {
	store.Engine
	fails atomic.Bool
}

func (d *failingDisk) Apply(batch []store.Change) error {
	if d.fails.Load() {
		return errBadDisk
	}
	return d.Engine.Apply(batch)
}

func TestANodeBlamesNoParentForItsOwnDisk(t *testing.T) {
	test(t, func(f *fixture) {
		n, disk, log := f.start(nil, keeper).current(), new(failingDisk), new(bytes.Buffer)
		n.stop()
		disk.Engine = n.config.Disk
		n.config.Disk, n.config.Log, n.config.Listener = disk, slog.New(slog.NewTextHandler(log, nil)), must(f.net.Listen("127.0.0.1:0"))
		time.AfterFunc(commitEvery*3/2, func() {
			disk.fails.Store(true)
			for _, parent := range f.Nodes { // The node writes an end at once.
				if err := parent.Ending().Take(api.EndParams{End: f.EndProof().Append(nil)}); err != nil {
					f.Error(err)
				}
			}
		})
		ctx, cancel := context.WithTimeout(f.Context(), time.Minute)
		defer cancel()
		if err := Run(ctx, n.config); !errors.Is(err, errBadDisk) || bytes.Contains(log.Bytes(), []byte("a parent")) {
			f.Fatalf("the node stopped with %v, and logged:\n%s", err, log)
		}
	})
}
