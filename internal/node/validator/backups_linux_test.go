package validator

import (
	"os"
	"testing"
	"time"

	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/verify"
	"kestrel/internal/protocol/recovery"
)

// onOldBackup returns a sole validator that has been stopped, and given a backup in place of its disk.
func onOldBackup(t *testing.T) *network {
	n := newHosts(t, 1)
	n.image(0)
	time.Sleep(2 * progressInterval)
	n.stop(0)
	n.members[0].dir += "-copy"
	return n
}

func TestWaitingOnABackupDoesNotMakeItPassForTheDisk(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := onOldBackup(t)
		n.boot(0)
		time.Sleep(5 * progressInterval)
		n.stop(0)
		n.start(0)
		n.expectOrderFails(recovery.Order{}, "validators [0] had locked more")
	})
}

// The host has been rebuilt, so only a read node knows how far the chain had come.
func TestABackupOnANewHostDoesNotResumeBelowAReadNodesLock(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := onOldBackup(t)
		locked := (&recordFile[progressRecord]{path: n.progressPath(0)}).read().Locked
		must(0, os.Remove(n.progressPath(0)))
		must(0, os.Remove(n.notePath(0)))
		n.boot(0)
		n.expectOrderFails(recovery.Order{AtLeast: locked}, "the order is refused")
		n.expectNoVote(0, "cold start")
	})
}

// Validator 0 comes back at once, on a host whose marker is fresh. Together with validator 2, which has missed the same payments, it would be a majority.
func TestABackupOfARunningValidatorVerifiesAndVotesOnlyOnceItHasCaughtUp(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newNetwork(t, 3)
		n.pay(0, 0)
		n.pay(0, 0) // A lock reaches the disk with the next vote.
		backup := n.members[0].dir + "-backup"
		must(Backup(t.Context(), n.members[0].dir, backup, 0))
		if summary := must(verify.Folder(t.Context(), n.Genesis, backup, verify.Range{})); summary.Payments == 0 {
			t.Errorf("the backup holds %+v", summary)
		}
		n.stop(2)
		n.pay(0, 0)
		n.stop(1)
		n.stop(0)
		n.members[0].dir = backup
		n.start(0)
		n.start(2)
		time.Sleep(5 * time.Second)
		n.expectWait(0, 1)
		n.start(1)
		n.pay(0, 0)
		n.expectPaid(0, 4)
	})
}
