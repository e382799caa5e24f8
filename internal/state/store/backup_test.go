package store

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrel/chain"
)

// Meanwhile the store begins and reuses logs, compacts, and adds and removes volumes.
func TestABackupOfABusyStoreHoldsOneMoment(t *testing.T) {
	const rounds, batchesEach = 12, 60
	dir, backups, batches := t.TempDir(), t.TempDir(), newScript(rand.New(rand.NewPCG(1, 1)), rounds*batchesEach)
	s := openTiny(t, dir, vfs.Default)
	defer func() { check(t, s.Close()) }()
	var synced atomic.Int64
	for round := range rounds {
		underWay, writing := make(chan struct{}), make(chan error, 1)
		go func() {
			var err error
			for i, batch := range batches[round*batchesEach:][:batchesEach] {
				err = errors.Join(err, s.Write(batch), s.Sync())
				if synced.Add(1); i == 4*round {
					close(underWay)
				}
			}
			writing <- err
		}()
		<-underWay
		atLeast, to := int(synced.Load()), filepath.Join(backups, fmt.Sprint(round))
		_, err := Backup{From: dir, To: to}.Run(t.Context())
		check(t, errors.Join(err, <-writing))
		copied, err := OpenReadOnly(to, chain.Hash{1})
		check(t, err)
		check(t, copied.Scan(true))
		batches.expect(t, copied, atLeast)
		check(t, copied.Close())
	}
}

func TestABackupIsWholeOrAbsentAndReplacesNothing(t *testing.T) {
	dir, backups := usedFolder(t), t.TempDir()
	before, to := fingerprints(t, dir), filepath.Join(backups, "new")
	stopped, stop := context.WithCancel(t.Context())
	stop()
	for name, run := range map[string]func() (int64, error){
		"onto a folder":     func() (int64, error) { return Backup{From: dir, To: backups}.Run(t.Context()) },
		"of another folder": func() (int64, error) { return Backup{From: t.TempDir(), To: to}.Run(t.Context()) },
		"that is stopped":   func() (int64, error) { return Backup{From: dir, To: to}.Run(stopped) },
		"that fails late": func() (int64, error) {
			return Backup{From: dir, To: to, Finish: func(string) error { return ErrDiskFull }}.Run(t.Context())
		},
	} {
		_, err := run()
		if left, _ := os.ReadDir(backups); err == nil || len(left) > 0 {
			t.Errorf("a backup %s gave %v, and left %v", name, err, left)
		}
	}
	if _, err := (Backup{From: dir, To: to}).Run(t.Context()); err != nil || !maps.Equal(before, fingerprints(t, dir)) {
		t.Errorf("the original has changed, or the backup gave %v", err)
	}
	flipMiddle(t, filepath.Join(dir, rowsName, "*.sst"))
	if _, err := (Backup{From: dir, To: to + "er"}).Run(t.Context()); !errors.Is(err, ErrCorrupt) {
		t.Errorf("a backup of a damaged database gave %v", err)
	}
}

func TestACaptureBeginsAgainUnlessOnlySegmentsHaveComeOrGone(t *testing.T) {
	dir := usedFolder(t)
	files := &checkpointFolder{dir: filepath.Join(dir, checkpointsName)}
	manifests, _ := filepath.Glob(filepath.Join(dir, rowsName, "MANIFEST-*"))
	for i, step := range []struct {
		change func() error
		want   error
	}{
		{func() error { return files.WriteSegment(chain.Hash{1}, nil) }, nil},
		{func() error { return files.KeepSegments(nil) }, nil},
		{func() error { return files.WriteCheckpoint(1<<40, Bytes(nil)) }, errChanged},
		{func() error { return writeCopy(dir, "volumes/bodies-99999999", Bytes(nil)) }, errChanged},
		{func() error { return os.Truncate(manifests[0], 1<<20) }, errChanged},
	} {
		before, err := outlineOf(dir)
		check(t, errors.Join(err, step.change()))
		c, err := captureSince(dir, before, nil)
		if c.close(); !errors.Is(err, step.want) {
			t.Errorf("change %d gave %v", i, err)
		}
	}
}
