package reader

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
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

// The archive has no bucket, and its seed has pruned all but the latest blocks. A table holds only the places of the rows, whose values are sound.
func TestADamagedTableCostsTheOnlyArchiveNoBlock(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		a, sound := &archiving{T: t, net: memnet.New(), network: chaintest.NewNetwork(3, 2, 1000)}, t.TempDir()
		a.startValidator(replica.Options{CheckpointEvery: 50, KeepBodies: true, Retain: 150})
		random := rand.New(rand.NewPCG(*damageSeed, 1))
		for range 4 {
			a.growVaried(random, 60)
			a.save(sound, 0)
		}
		a.grow(100)
		files, err := disktest.Files(sound)
		check(t, err)
		cases := 0
		for _, name := range slices.Sorted(maps.Keys(files)) {
			if filepath.Ext(name) != ".sst" {
				continue
			}
			for _, at := range []int{random.IntN(len(files[name])), len(files[name]) - 1, -1} { // a block of rows, the footer, and the whole file
				data := t.TempDir()
				check(t, os.CopyFS(data, os.DirFS(sound)))
				check(t, os.Remove(filepath.Join(data, name)))
				if at >= 0 {
					check(t, os.WriteFile(filepath.Join(data, name), disktest.Harms["a flipped bit"](slices.Clone(files[name]), at), 0o644))
				}
				for run := range 2 { // Damage to its database stops a node once.
					_, stop := a.start(data, true, a.validator)
					time.Sleep(time.Minute)
					if err := stop(); run > 0 || !errors.Is(err, store.ErrCorrupt) {
						check(t, err)
					}
				}
				if err := a.verify(data); err != nil {
					t.Errorf("after damage to %s at %d of %d: %v", name, at, len(files[name]), err)
				}
				if store.HasSetAside(data) {
					cases++
				}
			}
		}
		if cases < 3 {
			t.Errorf("only %d folders were set aside", cases)
		}
	})
}

// aloneWithoutTables gives an archive 100 blocks, and 50 more that are still in its database when it crashes.
// It then loses its tables, while its seed prunes those and later ones. The function returns the URL at which it runs again.
func aloneWithoutTables(t *testing.T, harm func(a *archiving, data string)) (a *archiving, url string) {
	a = &archiving{T: t, net: memnet.New(), network: chaintest.NewNetwork(3, 2, 1000)}
	a.startValidator(replica.Options{CheckpointEvery: 50, KeepBodies: true, Retain: 150})
	return a, a.loseTables(harm)
}

func (a *archiving) loseTables(harm func(a *archiving, data string)) (url string) {
	t := a.T
	data, crashed := t.TempDir(), t.TempDir()
	run := func(folder string, blocks int, beforeStop func()) {
		a.grow(blocks)
		_, stop := a.start(folder, true, a.validator)
		time.Sleep(time.Minute)
		beforeStop()
		check(t, stop())
	}
	run(data, 100, func() {})
	run(data, 50, func() { synctest.Wait(); check(t, os.CopyFS(crashed, os.DirFS(data))) })
	run(crashed, 0, func() {}) // A start writes the log to a table.
	tables, _ := filepath.Glob(filepath.Join(crashed, "rows", "*.sst"))
	for _, table := range tables {
		check(t, os.Remove(table))
	}
	harm(a, crashed)
	a.grow(400)
	url, stop := a.start(crashed, true, a.validator)
	t.Cleanup(func() { check(t, stop()) })
	time.Sleep(time.Minute)
	return url
}

func TestALostTableCostsTheOnlyArchiveNoBlockSinceValidatorsKeepThem(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		a := &archiving{T: t, net: memnet.New(), network: chaintest.NewNetwork(3, 2, 1000)}
		a.address = a.net.Addresses(1)[0]
		a.copies = 2
		a.startValidator(replica.Options{CheckpointEvery: 50, KeepBodies: true, Retain: 150, AwaitArchives: true}, "http://"+a.address)
		url := a.loseTables(func(*archiving, string) {})
		if served := a.countServed(url, 150); served != 150 {
			t.Errorf("it serves %d blocks of 150", served)
		}
	})
}

func TestALostTableHidesNoBlocksUnderAHole(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		a, url := aloneWithoutTables(t, func(*archiving, string) {})
		if served := a.countServed(url, 100); served != 100 {
			t.Errorf("it serves %d blocks of 100", served)
		}
	})
}

func TestAFoundBodyWithADamagedSignatureCostsNoOtherBlock(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		a, url := aloneWithoutTables(t, func(a *archiving, data string) {
			whole, err := a.source.Store.Get(store.Wholes, 50)
			check(t, err)
			volumes, _ := filepath.Glob(filepath.Join(data, "volumes", "bodies-*"))
			bodies, err := os.ReadFile(volumes[0])
			check(t, err)
			bodies[bytes.Index(bodies, whole)+len(whole)-10] ^= 1
			check(t, os.WriteFile(volumes[0], bodies, 0o644))
		})
		if served := a.countServed(url, 100); served != 99 {
			t.Errorf("it serves %d blocks of 100", served)
		}
	})
}

// growVaried makes blocks of two parts, which are empty, or have references, declines, transfers, or several runs of receipts.
func (a *archiving) growVaried(random *rand.Rand, blocks int) {
	for part := range 2 * blocks {
		count := random.IntN(3)
		if part == blocks {
			count = 300
		}
		var payments []chain.Payment
		if part%50 == 7 {
			payments = append(payments, *a.network.Transfer(0, random.Uint64N(1000), 1, 1))
		}
		for range count {
			p := a.network.Purchase(0, 1, chain.Amount(1+random.IntN(2)*1e6))
			p.Reference = strings.Repeat("r", random.IntN(3)*20)
			payments = append(payments, a.network.Signed(p)...)
		}
		a.source.LockAt(a.source.Seal(part%2 == 1, nil, payments...).Seq)
	}
}
