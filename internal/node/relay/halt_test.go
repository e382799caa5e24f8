package relay

import (
	"testing"

	"kestrel/internal/lab/memnet"
	"kestrel/internal/state/replica"
)

func TestReadNodesHaltWithAValidatorThoughBothSidesHaveChangedTheirs(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, replica.Options{})
		other := r.branchOff(1)
		r.source.ChangeValidators(r.network.Rekey(0))
		middle, leaf := r.line()
		r.awaitCurrent(middle, leaf)
		for range 50 {
			other.Finalize()
		}
		other.ChangeValidators(r.network.Rekey(1))
		other.Finalize()
		r.growBy(3) // The read nodes may never get these.
		if err := r.source.Forks().CheckRival(other.Forks().AsRival(r.source.Tips().Locked.Seq)); err != nil {
			t.Fatal(err)
		}
		r.await("both read nodes halt", false, func() bool { return middle.node.Forks().Open() != nil && leaf.node.Forks().Open() != nil })
	})
}
