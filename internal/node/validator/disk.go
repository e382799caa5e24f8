package validator

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/protocol/consensus"
	"kestrel/internal/state/replica"
	"kestrel/internal/wait"
)

// disk does the store's slow work beside the loop.
type disk struct {
	node                    *node
	ticket                  atomic.Uint64 // the latest that the core wants synced
	wanted                  chan struct{}
	checkpoints, increments chan slowSave
}

func newDisk(n *node) *disk {
	return &disk{node: n, wanted: make(chan struct{}, 1), checkpoints: make(chan slowSave, 1), increments: make(chan slowSave, 1)}
}

func (d *disk) request(core *consensus.Core) {
	if ticket, wanted := core.Unsynced(); wanted && d.ticket.Swap(uint64(ticket)) != uint64(ticket) {
		nudge(d.wanted)
	}
}

// syncLoop syncs for all the tickets that have gathered during the last sync.
// It keeps the marker fresh while there is nothing to sync, as during a halt.
func (d *disk) syncLoop(ctx context.Context) error {
	refresh := time.NewTicker(time.Second)
	defer refresh.Stop()
	var synced chainlog.Ticket
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
			return nil
		case <-d.wanted:
		case <-refresh.C:
		}
		ticket := chainlog.Ticket(d.ticket.Load())
		var err error
		if ticket == synced {
			err = d.node.noteSync(ctx, ticket)
		} else if err = d.node.syncs.Time(func() error { return d.sync(ctx, ticket) }); err == nil {
			synced = ticket
			d.node.post(func() { d.node.core.Synced(ticket) })
		}
		if err != nil && ctx.Err() == nil {
			return err
		}
	}
	return nil
}

// sync makes the store durable, and then the anchor. In the other order a loss of power would make a sound disk look old.
func (d *disk) sync(ctx context.Context, ticket chainlog.Ticket) error {
	if err := d.node.sealing.syncWithRider(); err != nil {
		return fmt.Errorf("stopping, because a sync failed: %w", err)
	}
	return d.node.noteSync(ctx, ticket)
}

// save queues a checkpoint and an increment, if there are any. It skips a checkpoint if the disk is that far behind.
func (d *disk) save(checkpoint *replica.Checkpoint, increment *replica.Increment) {
	if checkpoint != nil {
		select {
		case d.checkpoints <- checkpoint:
		default:
		}
	}
	if increment != nil {
		d.increments <- increment // The one before has been saved.
	}
}

// A slowSave is a checkpoint or an increment.
type slowSave interface {
	SaveSlowly(rest func() bool) error
}

func saveLoop(ctx context.Context, saves <-chan slowSave) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case save := <-saves:
			if err := save.SaveSlowly(wait.Breather(ctx)); err != nil {
				return fmt.Errorf("stopping, because a checkpoint could not be saved: %w", err)
			}
		}
	}
}
