package validator

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/reader"
)

func (n *network) progressPath(v int) string {
	return strings.TrimSuffix(n.recordPath(v), ".seen") + ".last"
}

// snapshotAll copies every validator's folder. The function that it returns stops them, and puts the copies back.
func (n *network) snapshotAll() (restore func()) {
	copies := n.t.TempDir()
	synctest.Wait()
	for v, m := range n.members {
		n.check(os.CopyFS(filepath.Join(copies, fmt.Sprint(v)), os.DirFS(m.dir)))
	}
	return func() {
		for v, m := range n.members {
			n.stop(v)
			n.loseDisk(v)
			n.check(os.Rename(filepath.Join(copies, fmt.Sprint(v)), m.dir))
		}
	}
}

func (n *network) rebootAll() {
	for v, m := range n.members {
		n.stop(v)
		n.check(os.RemoveAll(m.runtimeDir))
	}
	for v := range n.members {
		n.start(v)
	}
}

func TestKnownCopiesWaitForAnOrderHoweverLongAReadNodeIsDown(t *testing.T) {
	for _, ofTheLastRun := range []bool{true, false} {
		memnet.Run(t, fmt.Sprint("of the last run ", ofTheLastRun), func(t *testing.T) {
			n, data := newRecordingNetwork(t, 3), t.TempDir()
			n.pay(0, 0)
			restore := n.snapshotAll()
			if !ofTheLastRun {
				n.rebootAll()
			}
			_, stopReader := n.startReader(func(config *reader.Config) { config.Data = data })
			n.pay(1, 1)
			time.Sleep(3 * time.Second)
			stopReader()
			restore()
			for range 2 { // A copy does not become the disk by being started.
				n.rebootAll()
				time.Sleep(3 * linkTime)
				n.expectReason(0, "This disk is an old copy")
				n.expectReason(0, "had locked partial block")
			}
			n.startReader(func(config *reader.Config) { config.Data = data })
			for v := range 2 {
				must(TrustDisk(t.Context(), n.members[v].dir))
			}
			n.pay(2, 2)
			n.expectPaid(2, 3)
			time.Sleep(time.Second)
			n.rebootAll()
			n.pay(0, 0)
		})
	}
}

func TestAnOrderOnAKnownCopyMustNameTheAbsentValidators(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newRecordingNetwork(t, 3)
		n.pay(0, 0)
		restore := n.snapshotAll()
		time.Sleep(3 * time.Second)
		restore()
		for v := range 3 {
			n.start(v)
		}
		time.Sleep(3 * linkTime)
		must(TrustDisk(t.Context(), n.members[0].dir)) // while all are in touch, which does not cover what follows
		n.stop(2)
		time.Sleep(linkTime)
		for v := range 2 {
			if _, err := TrustDisk(t.Context(), n.members[v].dir); err == nil || !strings.Contains(err.Error(), "--without 2") {
				t.Fatalf("the order to validator %d ends with %v", v, err)
			}
		}
		for v := range 2 {
			must(TrustDisk(t.Context(), n.members[v].dir, 2))
		}
		n.pay(0, 0)
	})
}

func TestAnOrderSaysWhatTheValidatorHadLocked(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newRecordingNetwork(t, 1)
		n.pay(0, 0)
		restore := n.snapshotAll()
		time.Sleep(3 * time.Second)
		restore()
		n.start(0)
		if outcome := must(TrustDisk(t.Context(), n.members[0].dir)); !strings.Contains(outcome, "had locked partial block") {
			t.Error(outcome)
		}
		n.pay(0, 0)
	})
}

func TestRebootsNeedNoOrderHoweverOftenTheyInterruptTheWait(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newRecordingNetwork(t, 3)
		for range 2 {
			n.pay(0, 0)
			time.Sleep(2 * time.Second)
			for range 3 {
				n.rebootAll()
				time.Sleep(2 * time.Second)
			}
		}
		n.pay(0, 0)
	})
}

// An earlier build saves no progress, and gives the disk a random boot number at every start.
// So if that start only waited, the disk looks like a backup from an earlier wait, and must count as one.
func TestABackupIsKnownForACopyWithoutTheProgress(t *testing.T) {
	for _, fromAWait := range []bool{false, true} {
		memnet.Run(t, fmt.Sprint("from a wait ", fromAWait), func(t *testing.T) {
			n := newRecordingNetwork(t, 1)
			n.pay(0, 0)
			time.Sleep(time.Second)
			if fromAWait {
				n.rebootAll()
				time.Sleep(time.Second)
			}
			restore := n.snapshotAll()
			n.rebootAll()
			n.pay(0, 0)
			time.Sleep(2 * time.Second)
			restore()
			n.check(os.Remove(n.progressPath(0)))
			for range 2 { // The verdict outlasts the first start.
				n.rebootAll()
				time.Sleep(3 * linkTime)
				n.expectReason(0, "This disk is an old copy")
			}
			must(TrustDisk(t.Context(), n.members[0].dir))
			n.pay(0, 0)
		})
	}
}

// The disks pass for current, and the read node has pruned the blocks that would join its chain to theirs.
func TestALockThatAReadNodeHasProvenOutlivesEveryProcess(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n, data := newRecordingNetwork(t, 1), t.TempDir()
		pruning := func(config *reader.Config) { config.Data, config.Retain = data, time.Second }
		n.pay(0, 0)
		restore := n.snapshotAll()
		_, stopReader := n.startReader(pruning)
		time.Sleep(103 * time.Second)
		stopReader()
		restore()
		n.check(os.Remove(n.progressPath(0)))
		n.start(0)
		_, stopReader = n.startReader(pruning)
		time.Sleep(linkTime)
		stopReader()
		n.rebootAll()
		time.Sleep(3 * linkTime)
		n.expectReason(0, "have no data")
		if outcome := must(TrustDisk(t.Context(), n.members[0].dir)); !strings.Contains(outcome, "gives up what a read node had shown") {
			t.Error(outcome)
		}
		n.pay(0, 0)
		time.Sleep(2 * time.Second)
		n.rebootAll()
		n.pay(0, 0)
	})
}

// The third validator rejoins without an order, and the chain is still the shorter one at the reboot.
func TestALockThatWasGivenUpIsForgottenByAllOnceTheChainRuns(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n, data := newRecordingNetwork(t, 3), t.TempDir()
		pruning := func(config *reader.Config) { config.Data, config.Retain = data, time.Second }
		n.pay(0, 0)
		restore := n.snapshotAll()
		_, stopReader := n.startReader(pruning)
		time.Sleep(103 * time.Second)
		stopReader()
		restore()
		n.rebootAll()
		_, stopReader = n.startReader(pruning)
		time.Sleep(linkTime)
		stopReader()
		for v := range 2 {
			if outcome := must(TrustDisk(t.Context(), n.members[v].dir)); !strings.Contains(outcome, "gives up what a read node had shown") {
				t.Error(outcome)
			}
		}
		n.pay(2, 2)
		time.Sleep(2 * time.Second)
		n.rebootAll()
		time.Sleep(2 * linkTime)
		n.pay(0, 0)
	})
}

func TestDamagedProgressIsIgnored(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newRecordingNetwork(t, 1)
		n.pay(0, 0)
		time.Sleep(2 * time.Second)
		n.stop(0)
		data := must(os.ReadFile(n.progressPath(0)))
		data[8] ^= 1 // the first byte of the seq
		n.check(os.WriteFile(n.progressPath(0), data, 0o644))
		n.rebootAll()
		n.pay(0, 0)
	})
}
