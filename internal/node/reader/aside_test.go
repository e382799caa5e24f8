package reader

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/disktest"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

// The archive has no bucket, and its seed gives only a snapshot and the stream.
func TestAnArchiveTakesItsHistoryBackFromTheFolderThatItSetAside(t *testing.T) {
	const blocks = 600
	largest := func(a *archiving, pattern string) (path string, size int64) {
		paths, _ := filepath.Glob(pattern)
		for _, each := range paths {
			info, err := os.Stat(each)
			if check(a.T, err); info.Size() > size {
				path, size = each, info.Size()
			}
		}
		return path, size
	}
	for name, c := range map[string]struct {
		harm    func(a *archiving, data string)
		atLeast int
	}{
		"a volume that has lost its second half": {func(a *archiving, data string) {
			path, size := largest(a, filepath.Join(data, "volumes", "receipts-*"))
			check(a.T, os.Truncate(path, size/2))
		}, blocks * 2 / 5},
		"a bad sector in the database": {func(a *archiving, data string) {
			path, _ := largest(a, filepath.Join(data, "rows", "*.sst"))
			mend, err := disktest.BadSector(path, 0)
			check(a.T, err)
			a.Cleanup(mend)
		}, blocks * 4 / 5},
	} {
		memnet.Run(t, name, func(t *testing.T) {
			a, data := &archiving{T: t, net: memnet.New(), network: chaintest.NewNetwork(3, 2, 1000)}, t.TempDir()
			a.startValidator(replica.Options{CheckpointEvery: 50, KeepBodies: true, Retain: 250})
			for range 6 {
				a.grow(blocks / 6)
				_, stop := a.start(data, true, a.validator)
				time.Sleep(time.Minute)
				check(t, stop())
			}
			c.harm(a, data)
			a.grow(400)
			run := func() (served int, _ error) {
				url, stop := a.start(data, true, a.validator)
				for range 5 { // It gives its folder up only while the chain runs.
					time.Sleep(time.Second)
					a.grow(1)
				}
				time.Sleep(2 * time.Minute)
				served = a.countServed(url, blocks)
				return served, stop()
			}
			served, err := run()
			for stops := 1; errors.Is(err, syscall.EIO) && stops <= 3; stops++ {
				served, err = run()
			}
			if check(t, err); !store.HasSetAside(data) || served < c.atLeast {
				t.Errorf("it serves %d blocks of %d, and has set its folder aside: %v", served, blocks, store.HasSetAside(data))
			}
			t.Logf("it serves %d blocks of %d", served, blocks)
		})
	}
}

// countServed returns how many of the first blocks a node gives with their sub-blocks.
func (a *archiving) countServed(url string, blocks uint64) (served int) {
	conn, err := client.DialWith(a.Context(), url, client.Config{DialContext: a.net.DialContext})
	if err != nil {
		return 0
	}
	defer conn.Close()
	for block := range blocks {
		time.Sleep(chain.PartialInterval) // within the limit on calls
		if conn.Call(a.Context(), api.MethodBlock, api.BlockParams{Number: block + 1, SubBlocks: true}, nil) == nil {
			served++
		}
	}
	return served
}

func TestAnArchiveWithoutABucketGivesUpADamagedCheckpointThatNobodyReads(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		a, data := newArchiving(t), t.TempDir()
		for range 3 {
			a.save(data, 70)
		}
		_, stop := a.start(data, true, a.validator)
		time.Sleep(time.Second) // A start may save one more checkpoint.
		checkpoints, _ := filepath.Glob(filepath.Join(data, "checkpoints", "0*"))
		older, err := os.ReadFile(checkpoints[len(checkpoints)-2])
		check(t, err)
		older[0] ^= 1
		check(t, os.WriteFile(checkpoints[len(checkpoints)-2], older, 0o644))
		time.Sleep(time.Minute)
		check(t, stop())
		check(t, a.verify(data))
	})
}
