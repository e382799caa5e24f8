package daemon

import (
	"context"
	"fmt"
	"strings"
	"time"

	"kestrel/chain"
)

// reportEpochs logs each epoch that the node learns of, and whatever keeps it from following the latest, until the context ends.
func (d *Shell) reportEpochs(ctx context.Context) {
	for reported := chain.Epoch(0); ctx.Err() == nil; {
		network, superseded := d.chain.WatchNetwork()
		if restart := network.LastRestart(); restart != nil && restart.Epoch > reported {
			d.settings.Log.Warn("the operators have restarted the chain after this partial block",
				"epoch", restart.Epoch, "seq", restart.Base.Seq, "block", restart.Base.Block, "hash", restart.Base.Hash)
		}
		if network.Epoch > reported {
			facts := []any{"epoch", network.Epoch, "validators", network.Members(), "protocol", network.Protocol, "after_block", network.Base.Block}
			d.settings.Log.Info("an epoch has begun", append(facts, describeEdits(network.EditsAfter(reported))...)...)
		}
		if obstacle := d.chain.Epochs.Obstacle(); obstacle != nil {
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

// describeEdits returns a log's attribute for each kind of edit that there is.
func describeEdits(edits []chain.Edit) (facts []any) {
	for _, kind := range []struct {
		chain.EditKind
		name string
	}{{chain.RemoveValidator, "removed"}, {chain.AddValidator, "added"}, {chain.RekeyValidator, "new_keys"}, {chain.MoveValidator, "new_addresses"}} {
		var list []string
		for _, e := range edits {
			if e.Kind == kind.EditKind {
				list = append(list, strings.TrimSuffix(fmt.Sprintf("%d at %s", e.Validator, e.Address), " at "))
			}
		}
		if len(list) > 0 {
			facts = append(facts, kind.name, strings.Join(list, "; "))
		}
	}
	return facts
}
