package reader

import (
	"encoding/json"
	"os"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

// runAlone runs an archive without a seed, and returns its lock and the seq of its seal.
func (a *archiving) runAlone(data string) (lock chain.Header, sealed uint64) {
	a.Helper()
	_, stop := a.start(data, true, "http://"+a.net.Addresses(1)[0])
	time.Sleep(3 * saveEvery)
	check(a.T, stop())
	disk, err := store.OpenReadOnly(data, a.network.Network.ID)
	check(a.T, err)
	defer disk.Close()
	disk.UseBucket(a.bucket, a.network.Network.ID)
	folder, err := replica.Open(a.network.Genesis, disk, replica.Options{})
	check(a.T, err)
	return folder.Locked().Header, folder.Seals().Latest().Seq()
}

func (a *archiving) seal() {
	check(a.T, a.source.Seals().Keep(a.source.Attest(chain.Attestation{Stage: chain.StageSeal, Header: a.source.Final().Header}, 3)))
}

func TestAnArchiveOnItsBackupFollowsItsBucketWithoutASeed(t *testing.T) {
	salvageTest(t, func(a *archiving) {
		data, backup := a.TempDir(), a.TempDir()
		a.save(data, 20)
		check(a.T, os.CopyFS(backup, os.DirFS(data)))
		a.grow(300)
		a.seal()
		sealed := a.source.Final().Header.Seq
		a.save(data, 10)
		if lock, seal := a.runAlone(backup); lock.Hash != a.source.Locked().Header.Hash || seal != sealed {
			a.Errorf("it has locked %d of %d, and its seal is at %d", lock.Seq, a.source.Locked().Header.Seq, seal)
		}
		check(a.T, a.verify(backup))
	})
}

// saveFork leaves two sides in the bucket, and returns a backup from before the fork. Each function is called once its side has grown.
func (a *archiving) saveFork(onShort, onLong func()) (backup string, short, long *chaintest.Node) {
	backup, common := a.TempDir(), a.source
	a.save(backup, 10)
	side := func(blocks int, grown func()) *chaintest.Node {
		data := a.TempDir()
		check(a.T, os.CopyFS(data, os.DirFS(backup)))
		a.startValidator(replica.Options{CheckpointEvery: 50})
		a.source.FollowSealed(common)
		a.grow(blocks)
		grown()
		a.save(data, 0)
		return a.source
	}
	return backup, side(5, onShort), side(20, onLong)
}

func TestABucketWithBothSidesOfAForkGivesTheSealedOne(t *testing.T) {
	salvageTest(t, func(a *archiving) {
		backup, short, _ := a.saveFork(a.seal, func() {})
		for _, data := range []string{a.TempDir(), backup} {
			if lock, _ := a.runAlone(data); lock.Hash != short.Locked().Header.Hash {
				a.Errorf("it has locked %d, and the sealed side %d", lock.Seq, short.Locked().Header.Seq)
			}
		}
	})
}

func TestABucketWithBothSidesOfAForkGivesTheOneThatTheSuccessorKeeps(t *testing.T) {
	salvageTest(t, func(a *archiving) {
		_, short, _ := a.saveFork(func() {}, func() {})
		data, successor := a.TempDir(), short.Successor()
		text, err := json.Marshal(successor.Network.Genesis)
		check(a.T, err)
		told := a.network.NewNodeIn(data, replica.Options{})
		told.Store.UseBucket(a.bucket, a.network.Network.ID)
		told.Finalize()
		check(a.T, told.Ending().Take(api.EndParams{Genesis: text}))
		check(a.T, told.Store.Offloader(1<<30).Save(a.Context(), 1))
		check(a.T, told.Store.Close())
		if lock, _ := a.runAlone(a.TempDir()); lock.Hash != short.Locked().Header.Hash {
			a.Errorf("it has locked %d, and the kept side %d", lock.Seq, short.Locked().Header.Seq)
		}
	})
}

func TestAnArchiveFollowsNeitherOfTwoUnsealedSides(t *testing.T) {
	salvageTest(t, func(a *archiving) {
		backup, short, _ := a.saveFork(func() {}, func() {})
		if lock, _ := a.runAlone(backup); !short.Seals().HasLocked(&lock) || lock.Seq+5 > short.Locked().Header.Seq {
			a.Errorf("it has gone on to %d", lock.Seq)
		}
	})
}

func TestABucketWithTwoSealedSidesGivesNeither(t *testing.T) {
	salvageTest(t, func(a *archiving) {
		a.saveFork(a.seal, a.seal)
		if lock, _ := a.runAlone(a.TempDir()); lock.Seq != 0 {
			a.Errorf("it has gone on to %d", lock.Seq)
		}
	})
}

func TestACatalogWithoutItsLockDoesNotKeepTheOthersFromRefillingADisk(t *testing.T) {
	salvageTest(t, func(a *archiving) {
		a.save(a.TempDir(), 10)
		other := a.network.NewNodeIn(a.TempDir(), replica.Options{})
		other.Store.UseBucket(a.bucket, a.network.Network.ID)
		other.Store.Delete(store.Headers, other.Finalize().Header.Seq)
		other.Store.Commit()
		check(a.T, other.Store.Offloader(1<<30).Save(a.Context(), 1))
		check(a.T, other.Store.Close())
		if lock, _ := a.runAlone(a.TempDir()); lock.Hash != a.source.Locked().Header.Hash {
			a.Errorf("it has locked %d of %d", lock.Seq, a.source.Locked().Header.Seq)
		}
	})
}
