package relay

import (
	"context"
	"errors"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/state/replica"
)

// The seed's epochs make no sense after the loser's, so it counts as a liar, and no link to it lasts.
func TestANewReadNodeLearnsFromASeedThatItIsOnTheLosingSide(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, replica.Options{})
		loser := r.branchOff(1)
		loser.ChangeValidators(r.network.Rekey(0))
		loser.Finalize()
		for range 2 {
			r.source.ChangeValidators(r.network.Rekey(1))
		}
		r.network.Slot += 10
		misled := r.network.NewNode(replica.Options{DefersOldForks: true, Started: r.network.Slot})
		misled.Follow(loser)
		r.source.Finalize()
		follower := NewFollower(FollowerConfig{
			Genesis: r.network.Genesis, Store: misled.Store, Replica: misled.Writer, Seeds: []string{r.validator().url}, Net: r.net, Log: quiet,
		})
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		stopped := make(chan error, 1)
		go func() { stopped <- follower.Run(ctx) }()
		for range 30 {
			r.source.Finalize()
			time.Sleep(chain.SlotDuration)
		}
		if cancel(); !errors.Is(<-stopped, replica.ErrLosingSide) {
			t.Error("it stays on the losing side")
		}
	})
}

func TestReadNodesHaltWithAValidatorWhoseSettledForkHasGoneOn(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		settled := replica.Options{ForksSettledThrough: 20}
		r := newRig(t, settled)
		other := r.branchOff(1)
		r.source.ChangeValidators(r.network.Rekey(0))
		other.ChangeValidators(r.network.Rekey(1))
		for range 30 {
			other.Finalize()
			r.source.Finalize()
		}
		node := r.network.NewNode(settled)
		node.Follow(r.source)
		if err := r.source.Forks().Compare(other.Forks().OwnSide(r.source.Tips().Locked.Seq)); err != nil {
			t.Fatal(err)
		}
		r.readerOn(node, r.validator().url)
		r.await("the read node halts", false, func() bool { return node.Forks().Open() != nil })
	})
}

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
		if err := r.source.Forks().Compare(other.Forks().OwnSide(r.source.Tips().Locked.Seq)); err != nil {
			t.Fatal(err)
		}
		r.await("both read nodes halt", false, func() bool { return middle.node.Forks().Open() != nil && leaf.node.Forks().Open() != nil })
	})
}
