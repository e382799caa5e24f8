package reader

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/buckettest"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/disktest"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/verify"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

const saveEvery = 20 * time.Second

func salvageTest(t *testing.T, test func(*archiving)) {
	memnet.Test(t, func(t *testing.T) {
		a := &archiving{T: t, net: memnet.New(), network: chaintest.NewNetworkIn(chain.LatestProtocol, 3, 2, 1000), bucket: new(buckettest.Fake)}
		a.startValidator(replica.Options{CheckpointEvery: 50})
		test(a)
	})
}

// save runs an archive until it has saved so many more blocks.
func (a *archiving) save(data string, blocks int) {
	a.Helper()
	a.grow(blocks)
	url, stop := a.start(data, true, a.validator)
	a.await(url, true)
	time.Sleep(2 * saveEvery)
	check(a.T, stop())
}

// expectAllFromBucket runs an archive whose seed gives no history, and requires it to end up with every block.
func (a *archiving) expectAllFromBucket(data string) {
	a.Helper()
	a.withholds.Store(true)
	a.expectAll(data)
}

func (a *archiving) expectAll(data string) {
	a.Helper()
	_, stop := a.start(data, true, a.validator)
	time.Sleep(3 * saveEvery)
	check(a.T, stop())
	check(a.T, a.verify(data))
}

func (a *archiving) verify(data string) error {
	_, err := verify.FolderWithBucket(a.Context(), a.network.Genesis, data, a.store(), verify.Range{Last: a.source.Final().Header.Block})
	return err
}

func TestAnArchiveOnItsBackupGetsTheRestFromItsBucket(t *testing.T) {
	for name, blocks := range map[string]int{"sub-blocks": 10, "a gap": 400} {
		t.Run(name, func(t *testing.T) {
			salvageTest(t, func(a *archiving) {
				data, backup := a.TempDir(), a.TempDir()
				a.save(data, 20)
				check(a.T, os.CopyFS(backup, os.DirFS(data)))
				a.save(data, blocks)
				a.expectAllFromBucket(backup)
				a.expectAllFromBucket(a.TempDir())
			})
		})
	}
}

func TestARefillFromAnotherArchivesCatalogGetsWhatThatLacks(t *testing.T) {
	salvageTest(t, func(a *archiving) {
		first, second := a.TempDir(), a.TempDir()
		a.save(second, 10)
		a.save(first, 10)
		a.grow(5)
		last := a.source.Final().Header.Block - 5

		// The second gets more receipts than the first has, but no sub-blocks, and saves before it has searched the bucket.
		a.withholds.Store(true)
		_, stop := a.start(second, true, a.validator)
		time.Sleep(3 * shortestOffloadPause / 2)
		check(a.T, stop())

		refilled := a.TempDir()
		_, stop = a.start(refilled, true, a.validator)
		time.Sleep(saveEvery)
		check(a.T, stop())
		_, err := verify.FolderWithBucket(a.Context(), a.network.Genesis, refilled, a.bucket, verify.Range{Last: last})
		check(a.T, err)
	})
}

func TestAnArchiveWhoseOnlyCatalogHasDamagedCheckpointsKeepsItsHistory(t *testing.T) {
	salvageTest(t, func(a *archiving) {
		data, id := a.TempDir(), a.network.Genesis.Network.ID
		a.save(data, 400)
		a.bucket.Lose(a.bucket.Names("catalogs/")...)
		checkpoints, _ := filepath.Glob(filepath.Join(data, "checkpoints", "0*"))
		for _, name := range checkpoints {
			check(a.T, os.Truncate(name, 100))
		}
		s, err := store.Open(data, id)
		check(a.T, err)
		s.UseBucket(a.bucket, id)
		check(a.T, s.Offloader(1<<30).Save(a.Context(), 400))
		check(a.T, s.Close())
		if a.expectAllFromBucket(data); !store.HasSetAside(data) {
			a.Error("the damage was never met")
		}
	})
}

func TestVerifyFailsIfTheBucketCannotRefillADisk(t *testing.T) {
	for _, lost := range []string{"files/", "catalogs/"} {
		t.Run(lost, func(t *testing.T) {
			salvageTest(t, func(a *archiving) {
				data := a.TempDir()
				a.save(data, 20)
				check(a.T, a.verify(data))
				if a.bucket.Lose(a.bucket.Names(lost)...); a.verify(data) == nil {
					a.Error("it passes")
				}
			})
		})
	}
}

func TestVerifyFailsIfTheBucketHasLostAVolumeThatTheDiskStillHas(t *testing.T) {
	salvageTest(t, func(a *archiving) {
		data, kept := a.TempDir(), map[string][]byte{}
		for range 3 {
			a.save(data, 70)
			volumes, err := disktest.Files(filepath.Join(data, "volumes"))
			check(a.T, err)
			maps.Copy(kept, volumes)
		}
		for name, content := range kept { // as with a larger local history
			check(a.T, os.WriteFile(filepath.Join(data, "volumes", name), content, 0o644))
		}
		check(a.T, a.verify(data))
		first := a.bucket.Names("/volumes/")[0]
		a.bucket.Change(first, func(data []byte) []byte { data[0] ^= 1; return data })
		garbled := a.verify(data)
		a.bucket.Lose(first)
		if lost := a.verify(data); !errors.Is(garbled, store.ErrCorrupt) || !errors.Is(lost, store.ErrCorrupt) {
			a.Errorf("a wrong object gave %v, and a lost one %v", garbled, lost)
		}
	})
}

func TestAnEmptyFolderIsNotRefilledWithAnAbandonedBranch(t *testing.T) {
	salvageTest(t, func(a *archiving) {
		data := a.TempDir()
		a.save(data, 100)
		lost := a.source
		a.startValidator(replica.Options{CheckpointEvery: 10, KeepBodies: true, Retain: 40})
		a.source.FollowSealed(lost)
		kept, keptURL := a.source, a.validator
		a.startValidator(replica.Options{CheckpointEvery: 50})
		a.source.FollowSealed(lost)
		a.save(data, 60)

		a.source, a.validator = kept, keptURL
		_, stop := a.start(data, true, a.validator)
		time.Sleep(2 * shortestOffloadPause) // It has saved, and is stopped before the next save is due.
		change := kept.ValidatorsAct(a.network.Rekey(1), a.network.Rekey(2))
		kept.LockAt(kept.Seal(true, nil, *a.network.Wrap(change)).Seq)
		kept.EnterEpoch()
		a.grow(20)
		if _, err := kept.Frame(1); !errors.Is(err, replica.ErrPruned) {
			a.Fatalf("the seed has not pruned: %v", err)
		}
		time.Sleep(saveEvery / 2)
		check(a.T, stop())
		onlyAbandoned, common := a.bucket.Copy(), lost.Final().Header.Block
		for range 2 { // The second time, the abandoned branch still has the most blocks.
			data = a.TempDir()
			a.expectAll(data)
			if summary, err := verify.FolderWithBucket(a.Context(), a.network.Genesis, data, a.bucket, verify.Range{}); err != nil || summary.Abandoned {
				a.Fatalf("it is on the abandoned branch: %v; %v", summary.Abandoned, err)
			}
		}

		a.bucket = onlyAbandoned
		a.grow(150) // The seed prunes beyond the fork.
		url, stop := a.start(a.TempDir(), true, a.validator)
		time.Sleep(3 * saveEvery)
		if served := a.countServed(url, common); served != int(common) {
			a.Errorf("it serves %d of the %d common blocks", served, common)
		}
		check(a.T, stop())
	})
}
