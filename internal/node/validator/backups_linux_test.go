package validator

import (
	"os"
	"testing"
	"time"

	"kestrel/internal/lab/memnet"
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
		locked := progressFile{path: n.progressPath(0)}.read()
		must(0, os.Remove(n.progressPath(0)))
		n.boot(0)
		n.expectOrderFails(recovery.Order{AtLeast: locked}, "the order is refused")
		n.expectNoVote(0, "cold start")
	})
}
