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
