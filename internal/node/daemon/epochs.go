package daemon

import (
	"context"
	"time"

	"kestrel/chain"
)

// reportEpochs logs each epoch that the node learns of, and whatever keeps it from following the latest, until the context ends.
func (d *Daemon) reportEpochs(ctx context.Context) {
	for reported := chain.Epoch(0); ctx.Err() == nil; {
		network, superseded := d.Replica.WatchNetwork()
		if restart := network.LastRestart(); restart != nil && restart.Epoch > reported {
			d.settings.Log.Warn("the operators have restarted the chain; whatever had followed this partial block is undone",
				"epoch", restart.Epoch, "seq", restart.Base.Seq, "block", restart.Base.Block, "hash", restart.Base.Hash)
		}
		if network.Epoch > reported {
			d.settings.Log.Info("an epoch has begun", "epoch", network.Epoch, "validators", network.Members(), "protocol", network.Protocol, "after_block", network.Base.Block)
		}
		if obstacle := d.Replica.Obstacle(); obstacle != nil {
			d.settings.Log.Error(obstacle.Error())
		}
		reported = network.Epoch
		select {
		case <-superseded:
		case <-time.After(forkReminder):
		case <-ctx.Done():
		}
	}
}
