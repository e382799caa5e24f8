package successor_test

import (
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
)

func TestTheWaitForASuccessorCountsAsAHalt(t *testing.T) {
	parent := chaintest.NewNetworkIn(chain.LatestProtocol, 4, 3, 100).NewNode(replica.Options{})
	last := parent.Finalize().Header.Slot
	heir := parent.Successor().Genesis
	l := heir.NewLedger()
	record, _ := l.Record(l.Execute(l.Base(), heir.Network.Committee, last+200, nil, nil), chain.HaltsKey())
	if halted := chain.HaltedSeconds(record); halted != 99 {
		t.Errorf("%d seconds count as a halt, of 99", halted)
	}
}
