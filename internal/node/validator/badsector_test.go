package validator

import (
	"cmp"
	"context"
	"errors"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/internal/lab/disktest"
	"kestrel/internal/lab/knownissue"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/reader"
	"kestrel/internal/state/store"
)

// A bad sector in a log would cost history, which one in a manifest does not.
const tables, manifests, logs = "*.sst", "MANIFEST-*", "*.log"

// spoilDatabase gives some files of a stopped node a bad sector each, and then has it fail to start three times.
func spoilDatabase(t *testing.T, dir, files string, run func(context.Context) error) (mend func()) {
	t.Helper()
	var mends []func()
	for _, table := range must(filepath.Glob(filepath.Join(dir, "rows", files))) {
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
	for _, c := range []struct {
		needed, files string
		aside         bool
	}{{"nothing", tables, true}, {"nothing", manifests, true}, {"its vote", tables, false}, {"its history", tables, true}, {"its history", manifests, true}, {"its history", logs, false}} {
		needed := c.needed
		t.Run(needed+" "+c.files, func(t *testing.T) {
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
				firstBlockAt := func(v int) error {
					return n.members[v].Call(t.Context(), api.MethodBlock, api.BlockParams{Number: 1, SubBlocks: true}, nil)
				}
				for needed == "its history" && c.aside && (firstBlockAt(1) == nil || firstBlockAt(2) == nil) {
					time.Sleep(5 * time.Second)
				}
				n.stop(0)
				run := func(ctx context.Context) error { return Run(ctx, n.config(0)) }
				mend := spoilDatabase(t, n.members[0].dir, c.files, run)
				if needed == "its vote" {
					n.stop(1)
				}
				if err, aside := runAWhile(t, run), store.HasSetAside(n.members[0].dir); aside != c.aside || aside != (err == nil) {
					t.Fatalf("it has set its folder aside: %v, and ended with %v", aside, err)
				}
				mend() // The fault goes by the path, which a new table may take.
				if n.start(0); needed == "its vote" {
					n.start(1)
				}
				n.pay(0, 0)
				if err := firstBlockAt(0); err != nil {
					t.Errorf("its history is gone: %v", err)
				}
				n.expectPaid(0, 3)
			})
		})
	}
}

func TestAReadNodeGetsPastABadSectorUnlessItsDataIsNeeded(t *testing.T) {
	for name, c := range map[string]struct {
		archive, halted, aside bool
		seedRetains            time.Duration
		files                  string
	}{
		"read node":                   {seedRetains: time.Hour, aside: true},
		"halted chain":                {halted: true},
		"second archive":              {archive: true, aside: true},
		"the only archive":            {archive: true, seedRetains: time.Hour, aside: true},
		"the only archive's manifest": {archive: true, seedRetains: time.Hour, files: manifests, aside: true},
		"the only archive's log":      {archive: true, seedRetains: time.Hour, files: logs},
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
				if spoilDatabase(t, dir, cmp.Or(c.files, tables), run); c.halted {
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

func TestKnownIssueABadSectorKeepsStoppingAValidatorWhoseVoteIsNeeded(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newNetwork(t, 2)
		n.pay(0, 0)
		n.stop(0)
		n.start(0) // This writes a table.
		n.pay(0, 0)
		n.stop(0)
		run := func(ctx context.Context) error { return Run(ctx, n.config(0)) }
		spoilDatabase(t, n.members[0].dir, tables, run)
		knownissue.Expect(t, "the fourth start fails too", errors.Is(runAWhile(t, run), syscall.EIO))
	})
}
