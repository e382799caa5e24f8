package election

import (
	"testing"

	"kestrel/chain"
	"kestrel/internal/protocol/chainlog"
)

// A validator that lacks its epoch's base reports an empty disk, whatever it remembers.
func TestAFoundersFirstIncarnationIsNotTakenForNewWhileItFetchesABase(t *testing.T) {
	t.Parallel()
	later := chainlog.Incarnation{ID: 7, Since: 30}
	fetching := State{HardState: chainlog.HardState{Term: chain.Epoch(1).FirstRound().Start(), Trust: chainlog.DiskEmpty}}
	prepared := State{HardState: chainlog.HardState{Trust: chainlog.DiskNew}}
	if !superseded(&fetching, later) || superseded(&prepared, later) {
		t.Error("only the one that is prepared for a first start claims no memory")
	}
}
