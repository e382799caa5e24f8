package validator

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/reader"
	"kestrel/internal/node/relay"
	"kestrel/internal/protocol/consensus"
)

func newRecordingNetwork(t *testing.T, size int) *network {
	keys := t.TempDir()
	return newNetworkIn(t, t.TempDir(), size, func(_ int, config *Config) { config.RecordPrefix = filepath.Join(keys, filepath.Base(config.Data)) })
}

func (n *network) check(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}

// loseDisk is for a validator that has stopped.
func (n *network) loseDisk(v int) {
	n.t.Helper()
	n.check(os.RemoveAll(n.members[v].dir))
	n.check(os.RemoveAll(n.members[v].runtimeDir))
}

// Validator 0 gets a backup from epoch 0, and validator 2 has been away since then. Together they were a majority.
func TestABackupFromAnEarlierEpochIsNoWitnessThere(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n, backup := newRecordingNetwork(t, 3), filepath.Join(t.TempDir(), "backup")
		n.pay(0, 0)
		n.stop(0)
		n.check(os.CopyFS(backup, os.DirFS(n.members[0].dir)))
		n.start(0)
		n.pay(0, 0)
		n.stop(2)
		n.changeValidators(0, chain.Edit{Kind: chain.MoveValidator, Validator: 1, Address: n.peers[1]})
		n.pay(0, 0)
		time.Sleep(time.Second)
		n.stop(0)
		n.stop(1)
		n.loseDisk(0)
		n.check(os.Rename(backup, n.members[0].dir))
		n.start(0)
		n.start(2)
		time.Sleep(5 * time.Second)
		n.expectReason(0, "has been in epoch 1")
		n.expectReason(2, "a majority is missing")
		n.start(1)
		n.expectPaid(0, 3)
		n.pay(0, 0)
	})
}

func TestAFounderThatIsPreparedAgainBeginsNoSecondChain(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newRecordingNetwork(t, 1)
		n.pay(0, 0)
		time.Sleep(time.Second)
		n.stop(0)
		n.loseDisk(0)
		n.check(InitDisk(n.members[0].dir, n.Genesis.Network.ID))
		n.start(0)
		time.Sleep(10 * time.Second)
		n.expectReason(0, "the chain has begun")
	})
}

// The hosts of validators 0 and 1 are rebuilt from their keys and backups. Validator 2 has been away since then.
func TestADiskWithoutItsRecordCountsAsEmpty(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newRecordingNetwork(t, 3)
		n.pay(0, 0)
		time.Sleep(time.Second)
		for range 2 { // A validator that has only waited must leave no record for a second attempt.
			for v := range 2 {
				n.stop(v)
				n.check(os.RemoveAll(n.members[v].runtimeDir))
				_ = os.Remove(n.recordPath(v))
			}
			n.start(0)
			n.start(1)
			time.Sleep(10 * time.Second)
			n.expectReason(0, "counts as empty without the record")
			if _, err := os.Stat(n.recordPath(0)); err == nil {
				t.Fatal("it has written a record")
			}
		}
		must(TrustDisk(t.Context(), n.members[0].dir))
		n.pay(0, 0)
		time.Sleep(time.Second)
		must(os.Stat(n.recordPath(0)))
	})
}

func TestADiskCountsAgainOnceItsRecordIsBack(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newRecordingNetwork(t, 3)
		n.pay(0, 0)
		time.Sleep(time.Second)
		for _, rename := range [][2]string{{"", ".away"}, {".away", ""}} {
			for v := range 3 {
				n.stop(v)
			}
			for v := range 3 {
				n.check(os.RemoveAll(n.members[v].runtimeDir))
				n.check(os.Rename(n.recordPath(v)+rename[0], n.recordPath(v)+rename[1]))
				n.start(v)
			}
			time.Sleep(10 * time.Second)
		}
		n.pay(0, 0)
	})
}

func (n *network) recordPath(v int) string {
	config := n.config(v)
	n.adjust[0](v, &config)
	n.check(config.Listener.Close())
	return (&node{Config: config}).recordPath()
}

// loseAllButAReadNode leaves two final purchases, of which the second is on a read node alone. That follows validator 0.
// Validators 0 and 2 then get empty disks, or these copies.
func (n *network) loseAllButAReadNode(retain time.Duration, copies ...string) (stopReader func() string) {
	n.pay(1, 1)
	time.Sleep(time.Second)
	n.stop(1)
	reader, stopReader := n.startReader(func(config *reader.Config) { config.Retain = retain })
	time.Sleep(3*time.Second + 100*retain)
	n.pay(0, 0)
	time.Sleep(time.Second)
	n.expectPage(reader+"/readyz", http.StatusOK, "ready")
	address := strings.TrimPrefix(n.members[0].url, "http://")
	n.adjust = append(n.adjust, func(v int, config *Config) {
		if v == 0 { // where the read node looks for it
			n.check(config.Listener.Close())
			config.Listener = must(n.net.Listen(address))
		}
	})
	for i, v := range []int{0, 2} {
		n.stop(v)
		if n.loseDisk(v); i < len(copies) {
			n.check(os.CopyFS(n.members[v].dir, os.DirFS(copies[i])))
		}
	}
	for v := range 3 {
		n.start(v)
	}
	time.Sleep(10 * time.Second)
	return stopReader
}

// The read node has pruned the blocks that would join its chain to the validators'.
func TestOldCopiesDoNotResumeTheChainWhileAReadNodeHoldsMore(t *testing.T) {
	for name, copies := range map[string]int{"one copy": 1, "two copies": 2} {
		t.Run(name, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				n, archive := newRecordingNetwork(t, 3), filepath.Join(t.TempDir(), "archive")
				n.pay(0, 0)
				n.stop(0)
				n.check(os.CopyFS(archive, os.DirFS(n.members[0].dir)))
				n.start(0)
				stopReader := n.loseAllButAReadNode(time.Second, slices.Repeat([]string{archive}, copies)...)
				n.expectReason(0, "have no data, and are a majority")
				stopReader()
				time.Sleep(time.Minute)
				n.expectReason(0, "have no data, and are a majority")
				for _, v := range []int{0, 2} { // each is told by the others
					n.stop(v)
					n.start(v)
					time.Sleep(10 * time.Second)
					n.expectReason(v, "have no data, and are a majority")
				}
				for v := range 2 {
					if outcome := must(TrustDisk(t.Context(), n.members[v].dir)); !strings.Contains(outcome, "gives up what a read node had shown") {
						t.Error(outcome)
					}
				}
				n.pay(0, 0)
			})
		})
	}
}

// The snapshots have the same process as the records, and no progress is left, so they look like disks after a reboot.
func TestSnapshotsOfTheLastRunDoNotResumeTheChainPastAReadNode(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n, data, snapshots := newRecordingNetwork(t, 3), t.TempDir(), t.TempDir()
		_, stopReader := n.startReader(func(config *reader.Config) { config.Data = data })
		n.pay(0, 0)
		time.Sleep(time.Second)
		synctest.Wait()
		for v := range 3 {
			n.check(os.CopyFS(filepath.Join(snapshots, fmt.Sprint(v)), os.DirFS(n.members[v].dir)))
		}
		n.pay(1, 1)
		time.Sleep(3 * time.Second)
		stopReader()
		for v := range 3 {
			n.stop(v)
			n.loseDisk(v)
			n.check(os.Rename(filepath.Join(snapshots, fmt.Sprint(v)), n.members[v].dir))
			n.check(os.Remove(n.progressPath(v)))
		}
		for v := range 3 {
			n.start(v)
		}
		time.Sleep(4 * time.Second)
		n.startReader(func(config *reader.Config) { config.Data = data })
		n.pay(2, 2)
		n.expectPaid(2, 3)
	})
}

func TestAValidatorThatKeepsCrashingDoesNotStopAColdStart(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newRecordingNetwork(t, 3)
		n.pay(0, 0)
		for v := range 3 {
			n.stop(v)
		}
		time.Sleep(time.Minute)
		n.start(0)
		n.start(1)
		for range 6 {
			n.start(2)
			time.Sleep(linkTime - 2*time.Second)
			n.stop(2)
		}
		n.pay(0, 0)
	})
}

// Once the others are enough, the validator waits for nobody. Its disk must not count as empty again for one that stays down.
func TestAValidatorThatIsDownHasNotJustBeenMet(t *testing.T) {
	n, now := &node{peers: peerWatch{log: slog.New(slog.DiscardHandler)}}, time.Unix(1e9, 0)
	var view consensus.View
	view.Live[1] = true
	for range 10 {
		var up, down peerSample
		up.Validator, up.Live, down.Validator = 1, true, 2
		now = now.Add(time.Second)
		n.peers.observe(now, &peerReport{peers: []peerSample{up, down}})
	}
	voters := []chain.Validator{0, 1, 2}
	if n.hasJustMet(absentIn(&view, voters, 0)) {
		t.Error("it waits for the read nodes of one that is down")
	}
	if view.Live[2] = true; !n.hasJustMet(absentIn(&view, voters, 0)) {
		t.Error("it does not wait for those of one that has come since the last sample")
	}
}

// A disk that was started twice without voting looks like a copy.
func TestALogHoldsAnOfferedLockByItsSeqAndTermAlone(t *testing.T) {
	n := &node{onACopy: true, view: consensus.View{Head: 9, HeadTerm: 2}}
	for lock, holds := range map[relay.ProvenLock]bool{{Seq: 9, Term: 2}: true, {Seq: 8, Term: 1}: true, {Seq: 10, Term: 2}: false, {Seq: 9, Term: 3}: false} {
		if n.offers.latest = lock; n.logsOffered() != holds {
			t.Errorf("that it holds %+v should be %v", lock, holds)
		}
	}
}

func TestALaggardWaitsForNoLockThatEveryMajorityInTouchHolds(t *testing.T) {
	lock := relay.ProvenLock{Seq: 9, Term: 2}
	for name, test := range map[string]struct {
		holders, absent []chain.Validator
		now             time.Duration
		enough          bool
	}{
		"two of three in touch":    {holders: []chain.Validator{0, 1}, absent: []chain.Validator{3}, enough: true},
		"two of four in touch":     {holders: []chain.Validator{0, 1}},
		"one of three in touch":    {holders: []chain.Validator{0}, absent: []chain.Validator{3}},
		"a holder has gone":        {holders: []chain.Validator{0, 3}, absent: []chain.Validator{3}},
		"the holders said so once": {holders: []chain.Validator{0, 1}, absent: []chain.Validator{3}, now: offerLifetime},
	} {
		book := offerBook{latest: lock}
		for _, v := range test.holders {
			book.logged[v] = offer{lock, offerLifetime}
		}
		if got := book.loggedByEnough(test.now, test.absent, 3); got != test.enough {
			t.Errorf("%s: enough is %v", name, got)
		}
	}
}

// The read node follows the validator that was emptied, which has no chain to compare it with at first.
func TestAReadNodeOfTheLosingSideDoesNotKeepASettledChainWaiting(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n, twins, data := newRecordingNetwork(t, 3), newNetwork(t, 3), t.TempDir()
		_, stopReader := twins.startReader(func(config *reader.Config) { config.Data = data })
		n.pay(1, 1)
		twins.pay(2, 2)
		for v := range 3 {
			n.stop(v)
		}
		time.Sleep(20 * time.Second)
		stopReader()
		for v := range 3 {
			twins.stop(v)
		}
		n.forksSettled = 100_000
		n.loseDisk(0)
		n.start(0)
		n.startReader(func(config *reader.Config) { config.Data, config.ForksSettledThrough = data, n.forksSettled })
		time.Sleep(3 * time.Second)
		n.start(1)
		n.start(2)
		n.pay(1, 1)
	})
}

func TestAnOrderToTrustADiskWaitsForAReadNodeThatHasJustGone(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newNetwork(t, 3)
		n.loseAllButAReadNode(time.Second)()
		gone := time.Now()
		time.Sleep(offerLifetime + time.Second)
		must(TrustDisk(t.Context(), n.members[2].dir))
		if waited := time.Since(gone); waited < 15*time.Second {
			t.Errorf("it gave the read node's blocks up after %v", waited)
		}
	})
}

// The snapshot has the same process as the record, but an earlier epoch. The read node that knows of the later one is not the last to link.
func TestASnapshotFromAnEarlierEpochWaitsForReadNodes(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n, data, snapshot := newRecordingNetwork(t, 1), t.TempDir(), filepath.Join(t.TempDir(), "snapshot")
		_, stopReader := n.startReader(func(config *reader.Config) { config.Data = data })
		n.pay(0, 0)
		time.Sleep(time.Second)
		synctest.Wait()
		n.check(os.CopyFS(snapshot, os.DirFS(n.members[0].dir)))
		n.changeValidators(0, chain.Edit{Kind: chain.MoveValidator, Validator: 0, Address: n.peers[0]})
		n.pay(0, 0)
		time.Sleep(3 * time.Second)
		stopReader()
		n.stop(0)
		n.loseDisk(0)
		n.check(os.Rename(snapshot, n.members[0].dir))
		n.check(os.Remove(n.progressPath(0))) // so that only the epoch shows the copy
		back := time.Now()
		n.start(0)
		n.startReader(func(config *reader.Config) { config.Data = data })
		n.expectReason(0, "This disk is an old copy")
		must(TrustDisk(t.Context(), n.members[0].dir))
		n.expectStatus(0, "voting", func(s api.Status) bool { return s.Voting })
		if waited := time.Since(back); waited < linkTime {
			t.Errorf("it voted after read nodes had had only %v", waited)
		}
	})
}

func TestValidatorsTakeBackTheFinalBlocksThatOnlyAReadNodeHolds(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newNetwork(t, 3)
		n.loseAllButAReadNode(0)
		must(TrustDisk(t.Context(), n.members[2].dir))
		n.pay(2, 2)
		for v := range 3 {
			n.expectPaid(v, 3)
		}
	})
}

// The blocks that only the read node holds are in an epoch of which no validator knows any more.
func TestValidatorsTakeBlocksBackBelowTheSeqOfASettledFork(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n, data := newNetwork(t, 3), t.TempDir()
		n.forksSettled = 100_000
		n.stop(1)
		n.start(1)
		time.Sleep(5 * time.Second)
		n.pay(1, 1)
		time.Sleep(time.Second)
		n.stop(1)
		_, stopReader := n.startReader(func(config *reader.Config) { config.Data = data })
		n.changeValidators(0)
		n.pay(0, 0)
		time.Sleep(3 * time.Second)
		stopReader()
		for _, v := range []int{0, 2} {
			n.stop(v)
			n.loseDisk(v)
		}
		for v := range 3 {
			n.start(v)
		}
		// Only validator 1 can tell the sides apart, and the read node follows another.
		own := n.lockedSeq(1)
		_, stopReader = n.startReader(func(config *reader.Config) { config.Data = data })
		n.expectNoSideTaken(2, 1, own)
		stopReader()
		n.startReader(func(config *reader.Config) {
			config.Data, config.Seeds = data, []string{n.members[0].url, n.members[1].url, n.members[2].url}
		})
		must(TrustDisk(t.Context(), n.members[2].dir))
		n.pay(2, 2)
		n.expectPaid(2, 3)
	})
}

// The only chain that is left may be from before the sides parted, and so the read node may be on either.
func TestAChainFromBeforeASettlementTakesNoSideFromAReadNode(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n, data := newNetwork(t, 3), t.TempDir()
		n.pay(1, 1)
		time.Sleep(time.Second)
		n.stop(1)
		_, stopReader := n.startReader(func(config *reader.Config) { config.Data = data })
		n.pay(0, 0)
		time.Sleep(3 * time.Second)
		stopReader()
		for _, v := range []int{0, 2} {
			n.stop(v)
			n.loseDisk(v)
		}
		n.forksSettled = 100_000
		for v := range 3 {
			n.start(v)
		}
		own := n.lockedSeq(1)
		n.startReader(func(config *reader.Config) { config.Data = data })
		n.expectNoSideTaken(2, 1, own)
	})
}

func (n *network) lockedSeq(v int) uint64 {
	return n.expectStatus(v, "answers", func(api.Status) bool { return true }).Locked.Seq
}

// expectNoSideTaken checks that an order to trust one validator's disk is refused, and that the holder of the chain stays at its lock.
func (n *network) expectNoSideTaken(ordered, holder int, lock uint64) {
	n.t.Helper()
	_, err := TrustDisk(n.t.Context(), n.members[ordered].dir)
	if err == nil || !strings.Contains(err.Error(), "read node") || !strings.Contains(err.Error(), "either side of the settled fork") {
		n.t.Errorf("the order ends with %v", err)
	}
	if now := n.lockedSeq(holder); now != lock {
		n.t.Errorf("validator %d has gone from partial block %d to %d", holder, lock, now)
	}
}

func TestABackupFromBeforeASettlementCountsAsEmptyOnceTheValidatorHasGoneOn(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n, backup := newRecordingNetwork(t, 1), filepath.Join(t.TempDir(), "backup")
		n.pay(0, 0)
		n.stop(0)
		n.check(os.CopyFS(backup, os.DirFS(n.members[0].dir)))
		n.forksSettled = 100_000
		n.start(0)
		n.pay(0, 0)
		time.Sleep(5 * time.Second)
		n.stop(0)
		settledAt := must(readRecord(n.recordPath(0))).SettledAt
		n.loseDisk(0)
		n.check(os.Rename(backup, n.members[0].dir))
		for range 2 {
			n.start(0)
			time.Sleep(3 * linkTime)
			n.expectReason(0, "have no data")
			n.stop(0)
		}
		n.start(0)
		if _, err := TrustDisk(t.Context(), n.members[0].dir); err == nil || !strings.Contains(err.Error(), "the side that lost") {
			t.Fatalf("the order ends with %v", err)
		}
		n.stop(0)
		n.check(os.Remove(n.recordPath(0)))
		n.start(0)
		must(TrustDisk(t.Context(), n.members[0].dir))
		n.pay(0, 0)
		time.Sleep(time.Second)
		if now := must(readRecord(n.recordPath(0))).SettledAt; now != settledAt || now == 0 {
			t.Errorf("the settlement was dated %d, and now is %d", settledAt, now)
		}
	})
}

// The absent validator might hold the chosen side, and the read node the other.
func TestALaggardFromBeforeASettlementTakesNoBlocksFromAReadNode(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n, data := newNetwork(t, 3), t.TempDir()
		n.pay(0, 0)
		time.Sleep(time.Second)
		n.stop(0)
		_, stopReader := n.startReader(func(config *reader.Config) { config.Data, config.Seeds = data, []string{n.members[1].url} })
		time.Sleep(10 * time.Second)
		stopReader()
		n.stop(1)
		n.stop(2)
		n.loseDisk(2)
		n.forksSettled = 100_000
		n.start(0)
		own := n.lockedSeq(0)
		n.start(2)
		n.startReader(func(config *reader.Config) { config.Data = data })
		time.Sleep(10 * time.Second)
		if now := n.lockedSeq(0); now != own {
			t.Errorf("it has gone from partial block %d to %d", own, now)
		}
	})
}

func TestValidatorsLearnTheEpochOfTheirRecordsFromAReadNode(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n, data := newRecordingNetwork(t, 3), t.TempDir()
		_, stopReader := n.startReader(func(config *reader.Config) { config.Data = data })
		n.pay(0, 0)
		n.changeValidators(0)
		n.pay(0, 0)
		time.Sleep(3 * time.Second)
		stopReader()
		for v := range 3 {
			n.stop(v)
			n.loseDisk(v)
		}
		for v := range 3 {
			n.start(v)
		}
		n.startReader(func(config *reader.Config) { config.Data = data })
		time.Sleep(15 * time.Second)
		for v := range 2 {
			must(TrustDisk(t.Context(), n.members[v].dir))
		}
		n.pay(2, 2)
		n.expectPaid(2, 3)
	})
}

// The read node returns a moment after the validators, while the order is waiting.
func TestAnOrderToTrustADiskGivesReadNodesTimeToLink(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n, data := newNetwork(t, 3), t.TempDir()
		n.pay(1, 1)
		time.Sleep(time.Second)
		n.stop(1)
		_, stopReader := n.startReader(func(config *reader.Config) { config.Data = data })
		n.pay(0, 0)
		time.Sleep(3 * time.Second)
		stopReader()
		for _, v := range []int{0, 2} {
			n.stop(v)
			n.loseDisk(v)
		}
		for v := range 3 {
			n.start(v)
		}
		obeyed := make(chan error)
		go func() { _, err := TrustDisk(t.Context(), n.members[2].dir); obeyed <- err }()
		time.Sleep(4 * time.Second)
		n.startReader(func(config *reader.Config) { config.Data = data })
		n.check(<-obeyed)
		n.pay(2, 2)
		n.expectPaid(2, 3)
	})
}

// Validator 0 is cut off while the others finalize more, and lose their disks. The read node then finds only validator 0.
func TestAValidatorThatNeverStoppedTakesBlocksBackToo(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n, data := newNetwork(t, 3), t.TempDir()
		n.pay(0, 0)
		for _, v := range []int{1, 2} { // They go on at addresses that validator 0 does not know, and do not know its own.
			n.stop(v)
		}
		peers := n.peers
		n.peers = n.net.(*memnet.Net).Addresses(3)
		n.start(1)
		n.start(2)
		for _, v := range []int{1, 2} {
			_, _ = TrustDisk(t.Context(), n.members[v].dir, 0) // not needed where disks can be proven
		}
		_, stopReader := n.startReader(func(config *reader.Config) { config.Data, config.Seeds = data, []string{n.members[1].url} })
		n.pay(1, 1)
		time.Sleep(3 * time.Second)
		stopReader()
		for _, v := range []int{1, 2} {
			n.stop(v)
			n.loseDisk(v)
		}
		n.peers = peers
		n.start(1)
		n.start(2)
		n.startReader(func(config *reader.Config) { config.Data = data })
		must(TrustDisk(t.Context(), n.members[1].dir))
		n.pay(2, 2)
		n.expectPaid(2, 3)
	})
}

// The read node has pruned the blocks that would join its chain to the validators'.
func TestADiskIsNotTrustedWhileAReadNodeHoldsMoreThanAnyValidator(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newNetwork(t, 3)
		stopReader := n.loseAllButAReadNode(time.Second)
		if _, err := TrustDisk(t.Context(), n.members[0].dir); err == nil || !strings.Contains(err.Error(), "the read node at") {
			t.Fatalf("the order was answered with %v", err)
		}
		stopReader()
		must(TrustDisk(t.Context(), n.members[0].dir))
		n.expectStatus(0, "votes", func(s api.Status) bool { return s.Voting })
	})
}

// As above, but the order goes to a validator that the read node does not follow.
func TestNoValidatorTrustsItsDiskWhileAnotherIsOfferedMore(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newNetwork(t, 3)
		stopReader := n.loseAllButAReadNode(time.Second)
		if _, err := TrustDisk(t.Context(), n.members[2].dir); err == nil || !strings.Contains(err.Error(), "a read node that follows validator 0") {
			t.Fatalf("the order was answered with %v", err)
		}
		stopReader()
		must(TrustDisk(t.Context(), n.members[2].dir))
		n.expectStatus(2, "votes", func(s api.Status) bool { return s.Voting })
	})
}

func TestAValidatorWithoutASeatCountsNoPeers(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newNetwork(t, 3)
		n.expectPage(n.members[2].url+"/metrics", http.StatusOK, "\nkestrel_live_peers 2\n")
		n.changeValidators(0, chain.Edit{Kind: chain.RemoveValidator, Validator: 2})
		n.expectPage(n.members[2].url+"/metrics", http.StatusOK, "\nkestrel_live_peers 0\n")
		n.expectPage(n.members[0].url+"/metrics", http.StatusOK, "\nkestrel_live_peers 1\n")
	})
}

func TestSettlingAForkMayGiveARecordedEpochUp(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newRecordingNetwork(t, 3)
		n.pay(0, 0)
		time.Sleep(time.Second)
		n.stop(0)
		n.loseDisk(0)
		n.check(writeJSON(n.recordPath(0), record{Epoch: 1})) // as on the losing side
		n.forksSettled = 1000
		n.start(0)
		n.pay(0, 0)
	})
}

func TestFoundersThatLosePowerInTheirFirstBlockResume(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newRecordingNetwork(t, 3)
		time.Sleep(callTime - 10*time.Millisecond)
		for status := (api.Status{}); status.Locked.Seq == 0; time.Sleep(100 * time.Microsecond) {
			n.check(n.members[0].Call(t.Context(), api.MethodStatus, nil, &status))
		}
		records, atTheLoss := filepath.Dir(n.recordPath(0)), filepath.Join(t.TempDir(), "records")
		synctest.Wait()
		n.check(os.CopyFS(atTheLoss, os.DirFS(records)))
		for v := range 3 {
			n.stop(v)
			n.check(os.RemoveAll(n.members[v].runtimeDir))
		}
		n.check(errors.Join(os.RemoveAll(records), os.Rename(atTheLoss, records)))
		for v := range 3 {
			n.start(v)
		}
		n.pay(0, 0)
	})
}

func TestAFounderThatHasLockedNothingCanBePreparedAgain(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newRecordingNetwork(t, 1)
		n.stop(0)
		n.loseDisk(0)
		n.check(writeJSON(n.recordPath(0), record{FirstStart: true}))
		n.check(InitDisk(n.members[0].dir, n.Genesis.Network.ID))
		n.start(0)
		n.pay(0, 0)
	})
}

// consentToRestart has a validator stop for a restart that begins epoch 8. The chain must stand still.
func (n *network) consentToRestart(v int) {
	n.eventually(func() error {
		var epochs api.Epochs
		if err := n.members[v].Call(n.t.Context(), api.MethodEpochs, api.EpochsParams{}, &epochs); err != nil {
			return err
		}
		base := *epochs.Lock
		if end := epochs.Log.Header; end.Hash != base.Certificate.Hash { // It may have proposed more as the other one stopped.
			base = chain.UnlockedBase(end)
		}
		request := n.OrdinaryRestartProof(&base, 8)
		request.Request(chaintest.Submitter, 1<<30)
		return n.members[v].Call(n.t.Context(), api.MethodConsent, api.ConsentParams{Proof: request.Append(nil), Round: 1 << 30}, new(api.Consent))
	})
}

// Validators 0 and 1 may be those that a restart has removed. No record can rule that out, since it may be old.
func TestAnEmptyDiskDoesNotRejoinHalfOfTheValidatorsWhateverItsRecordSays(t *testing.T) {
	consentAndStop := func(n *network) {
		n.stop(1)
		n.consentToRestart(2)
		n.stop(2)
		n.start(1)
	}
	for name, stop := range map[string]func(*network){
		"its own record":  func(n *network) { n.stop(2) },
		"no record":       func(n *network) { n.stop(2); n.check(os.Remove(n.recordPath(2))) },
		"after a consent": consentAndStop,
		"one that was left on its first host": func(n *network) {
			n.stop(2)
			path := n.recordPath(2)
			left := must(os.ReadFile(path))
			n.start(2)
			n.pay(2, 2)
			consentAndStop(n)
			n.check(os.WriteFile(path, left, 0o644))
		},
		"one that could not be written": func(n *network) {
			n.stop(2)
			folder := filepath.Dir(n.recordPath(2))
			n.start(2)
			n.pay(2, 2)
			n.stop(1)
			mend := n.blockFolder(folder)
			n.consentToRestart(2)
			n.stop(2)
			mend()
			n.start(1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				n := newRecordingNetwork(t, 4)
				n.pay(2, 2)
				n.stop(3)
				stop(n)
				for range 2 { // An attempt must not leave a better record behind.
					n.loseDisk(2)
					n.start(2)
					time.Sleep(10 * time.Second)
					n.expectReason(2, "waiting for at least 1 more of validators [3]")
					n.stop(2)
				}
			})
		})
	}
}

// blockFolder makes every write to a folder fail, even root's, until it is mended.
func (n *network) blockFolder(path string) (mend func()) {
	synctest.Wait()
	n.check(errors.Join(os.Rename(path, path+".away"), os.WriteFile(path, nil, 0o644)))
	return func() {
		synctest.Wait()
		n.check(errors.Join(os.Remove(path), os.Rename(path+".away", path)))
	}
}

func TestARecordThatCannotBeReplacedIsOverwrittenOrElseRemoved(t *testing.T) {
	for _, writable := range []bool{true, false} {
		memnet.Run(t, fmt.Sprint("writable ", writable), func(t *testing.T) {
			// The record's name is just short enough for a file, so that of its draft is too long, as if the volume were full.
			records := t.TempDir()
			prefix := filepath.Join(records, strings.Repeat("k", 255-len(recordFile("", chain.Hash{}))))
			n := newNetworkIn(t, t.TempDir(), 1, func(_ int, config *Config) { config.RecordPrefix = prefix })
			n.pay(0, 0)
			n.stop(0)
			path := n.recordPath(0)
			n.check(os.WriteFile(path, []byte(`{"epoch":0}`), 0o644))
			n.start(0)
			n.pay(0, 0)
			time.Sleep(time.Second)
			if saved, err := readRecord(path); err != nil || saved.Boot == 0 {
				t.Fatalf("the record of this run is %+v: %v", saved, err)
			}
			if !writable {
				n.check(errors.Join(os.Remove(path), os.Symlink("nowhere", path)))
			}
			n.changeValidators(0, chain.Edit{Kind: chain.MoveValidator, Validator: 0, Address: n.peers[0]})
			n.pay(0, 0)
			time.Sleep(time.Second)
			if saved, err := readRecord(path); writable && (err != nil || saved.Epoch != 1) {
				t.Fatalf("the record of epoch 1 is %+v: %v", saved, err)
			}
			if _, err := os.Lstat(path); !writable && !errors.Is(err, os.ErrNotExist) {
				t.Fatal("the record of epoch 0 is still there:", err)
			}
		})
	}
}

func TestAValidatorEndsNoEpochUntilItsRecordCanBeWrittenAgain(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newRecordingNetwork(t, 1)
		n.pay(0, 0)
		time.Sleep(time.Second)
		path := n.recordPath(0)
		mend := n.blockFolder(filepath.Dir(path))
		n.pay(0, 0)
		var changing sync.WaitGroup
		changing.Go(func() {
			n.changeValidators(0, chain.Edit{Kind: chain.MoveValidator, Validator: 0, Address: n.peers[0]})
		})
		time.Sleep(10 * time.Second)
		n.expectStatus(0, "waits in epoch 0", func(s api.Status) bool { return s.Epoch == 0 && strings.Contains(s.Reason, "its record") })
		mend()
		changing.Wait()
		n.pay(0, 0)
		time.Sleep(3 * operatorPoll)
		var saved record
		if n.check(readJSON(path, &saved)); saved.Epoch != 1 {
			t.Fatalf("the record is %+v", saved)
		}
	})
}

func TestOnlyTheValidatorWhoseRecordIsStuckStopsVoting(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newNetworkIn(t, t.TempDir(), 3, func(_ int, config *Config) { config.RecordPrefix = filepath.Join(config.Data+".records", "key") })
		n.pay(0, 0)
		time.Sleep(time.Second)
		mend := n.blockFolder(n.members[2].dir + ".records")
		n.changeValidators(0, chain.Edit{Kind: chain.MoveValidator, Validator: 0, Address: n.peers[0]})
		n.pay(0, 0)
		n.expectReason(2, "its record")
		mend()
		n.stop(1)
		n.pay(0, 2)
	})
}

func TestNoFlippedBitChangesWhatARecordSays(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newRecordingNetwork(t, 1)
		n.changeValidators(0, chain.Edit{Kind: chain.MoveValidator, Validator: 0, Address: n.peers[0]})
		n.pay(0, 0)
		time.Sleep(time.Second)
		n.stop(0)
		path := n.recordPath(0)
		load := func() (*record, error) {
			next := &node{Config: Config{RecordPrefix: filepath.Join(filepath.Dir(path), filepath.Base(n.members[0].dir))}}
			next.Genesis = n.Genesis
			err := next.loadRecord()
			return next.record, err
		}
		whole, text := must(load()), must(os.ReadFile(path))
		for bit := range 8 * len(text) {
			damaged := slices.Clone(text)
			damaged[bit/8] ^= 1 << (bit % 8)
			n.check(os.WriteFile(path, damaged, 0o644))
			if got, err := load(); err == nil && *got != *whole {
				t.Fatalf("%s was read as %+v", damaged, got)
			}
		}
	})
}

func TestACopyWaitsForReadNodesOnlyWhileTheyCanLink(t *testing.T) {
	for name, delay := range map[string]struct{ loading, pause time.Duration }{"a slow start": {loading: 2 * linkTime}, "a pause": {pause: time.Minute}} {
		t.Run(name, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				n, backup := newRecordingNetwork(t, 1), filepath.Join(t.TempDir(), "backup")
				n.pay(0, 0)
				n.stop(0)
				n.check(os.CopyFS(backup, os.DirFS(n.members[0].dir)))
				n.start(0)
				n.pay(0, 0)
				time.Sleep(time.Second)
				n.stop(0)
				n.loseDisk(0)
				n.check(os.Rename(backup, n.members[0].dir))
				n.check(writeRecord(n.recordPath(0), record{})) // so it is not known for a copy, and needs no order
				n.adjust = append(n.adjust, func(_ int, config *Config) {
					var reads atomic.Int32
					config.Clock = slowStart{config.Clock, func() {
						if reads.Add(1) == 3 { // the first after those that date the start
							time.Sleep(delay.loading)
						}
					}}
				})
				back := time.Now().Add(delay.loading)
				n.start(0)
				time.Sleep(callTime / 4)
				if n.members[0].suspended.Add(int64(delay.pause)) > 0 {
					back = time.Now()
				}
				n.expectStatus(0, "voting", func(s api.Status) bool { return s.Voting })
				if waited := time.Since(back); waited < linkTime {
					t.Errorf("it voted after read nodes had had only %v", waited)
				}
			})
		})
	}
}

// A lineLog hands each line of a log to the test.
type lineLog chan string

func (l lineLog) Write(line []byte) (int, error) { l <- string(line); return len(line), nil }

func TestAWriteOfTheRecordThatHangsIsReported(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n, lines := new(node), make(lineLog, 2)
		n.Log = slog.New(slog.NewTextHandler(lines, nil))
		for want, takes := range []time.Duration{hungRecordAfter / 2, time.Hour} {
			_ = n.watchWrite(func() error { time.Sleep(takes); return nil })
			if time.Sleep(time.Hour); len(lines) != want || n.recorder.stuck.Load() != (want == 1) {
				t.Errorf("a write that took %v gave %d warnings", takes, len(lines))
			}
		}
	})
}
