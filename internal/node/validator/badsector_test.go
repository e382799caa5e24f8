package validator

import (
	"context"
	"errors"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"kestrel/internal/lab/disktest"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/reader"
	"kestrel/internal/state/store"
)

// spoilTables gives the tables of a stopped node a bad sector each, and then has it fail to start three times.
func spoilTables(t *testing.T, dir string, run func(context.Context) error) (mend func()) {
	t.Helper()
	var mends []func()
	for _, table := range must(filepath.Glob(filepath.Join(dir, "rows", "*.sst"))) {
		mends = append(mends, disktest.FailReads(table, 0))
	}
	mend = func() {
		for _, one := range mends {
			one()
		}
	}
	t.Cleanup(mend)
	for range 3 {
		if err := runAWhile(t, run); !errors.Is(err, syscall.EIO) || store.HasSetAside(dir) {
			t.Fatalf("the node ended with %v, or has given up its folder before it could know that the error lasts", err)
		}
	}
	return mend
}

func runAWhile(t *testing.T, run func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(t.Context(), 2*probePatience)
	defer cancel()
	return run(ctx)
}

func TestAValidatorGetsPastABadSectorUnlessItsDataIsNeeded(t *testing.T) {
	for _, needed := range []string{"nothing", "its vote", "its history"} {
		t.Run(needed, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				n := newNetworkIn(t, t.TempDir(), 3, func(v int, config *Config) {
					if v != 0 && needed == "its history" {
						config.Retain = 5 * time.Second
					}
				})
				n.pay(0, 0)
				n.stop(0)
				n.start(0) // This writes a table.
				n.pay(0, 0)
				time.Sleep(3 * time.Second)
				n.stop(0)
				run := func(ctx context.Context) error { return Run(ctx, n.config(0)) }
				mend := spoilTables(t, n.members[0].dir, run)
				if needed == "its vote" {
					n.stop(1)
				}
				if err, aside := runAWhile(t, run), store.HasSetAside(n.members[0].dir); aside != (needed == "nothing") || aside != (err == nil) {
					t.Fatalf("it has set its folder aside: %v, and ended with %v", aside, err)
				}
				mend() // The fault goes by the path, which a new table may take.
				if n.start(0); needed == "its vote" {
					n.start(1)
				}
				n.pay(0, 0)
				n.expectPaid(0, 3)
			})
		})
	}
}

func TestAReadNodeGetsPastABadSectorUnlessItsDataIsNeeded(t *testing.T) {
	for name, c := range map[string]struct {
		archive, halted, aside bool
		seedRetains            time.Duration
	}{
		"read node":        {seedRetains: time.Hour, aside: true},
		"halted chain":     {halted: true},
		"second archive":   {archive: true, aside: true},
		"the only archive": {archive: true, seedRetains: time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				n, dir := newNetworkIn(t, t.TempDir(), 2, func(_ int, config *Config) { config.Retain = c.seedRetains }), t.TempDir()
				n.pay(0, 0)
				run := func(ctx context.Context) error {
					settings := n.config(0).Settings
					settings.Data = dir
					return reader.Run(ctx, reader.Config{Settings: settings, Seeds: []string{n.members[0].url}, Archive: c.archive})
				}
				if err := errors.Join(runAWhile(t, run), runAWhile(t, run)); err != nil {
					t.Fatal(err)
				}
				if spoilTables(t, dir, run); c.halted {
					n.stop(1)
					time.Sleep(time.Second)
				}
				if err, aside := runAWhile(t, run), store.HasSetAside(dir); aside != c.aside || aside != (err == nil) {
					t.Errorf("it has set its folder aside: %v, and ended with %v", aside, err)
				}
			})
		})
	}
}
