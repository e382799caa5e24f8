package relay

import (
	"errors"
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

func TestReadNodesReachTheSuccessorsBaseThoughTheyHaveHeardOfTheLosingSidesEpoch(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, replica.Options{})
		losing := r.branchOff(1)
		losing.ChangeValidators(r.network.Rekey(1))
		r.growBy(5)
		behind := r.network.NewNode(replica.Options{})
		behind.Follow(r.source)
		base := r.source.Propose().Header
		lost, successor := losing.Network().ProofsAfter(0), r.network.SuccessorAt(base)
		err := errors.Join(r.source.Epochs.Learn(lost...), behind.Epochs.Learn(lost...), r.source.Succeed(successor), r.source.Epochs.Learn(lost...))
		if err != nil {
			t.Fatal(err)
		}
		url, empty := r.validator().url, r.network.NewNode(replica.Options{})
		r.readerOn(behind, url)
		r.readerOn(empty, url)
		r.await("both lock the base", false, func() bool { return behind.Tips().Locked.Hash == base.Hash && empty.Tips().Locked.Hash == base.Hash })
	})
}
