package daemon

import (
	"context"
	"time"

	"kestrel/internal/wait"
)

// forkReminder is how often a halted node repeats why, so that any recent part of its log tells.
const forkReminder = time.Minute

// reportFork logs the fork that halts the node, if there ever is one, until the context ends.
func (d *Daemon) reportFork(ctx context.Context) {
	select {
	case <-d.Replica.Forks().Halted():
	case <-ctx.Done():
		return
	}
	for more := true; more; more = wait.For(ctx, forkReminder) {
		fork := d.Replica.Forks().Open()
		message := "the chain has forked, and this node has halted; see 'A fork' in the runbook"
		if obstacle := d.Replica.Obstacle(); obstacle != nil {
			message = obstacle.Error() // the operators have already chosen a side
		}
		d.settings.Log.Error(message, "seq", fork.Seq(), "first", fork.First.Hash, "second", fork.Second.Hash, "locked", d.Replica.Tips().Locked.Seq)
	}
}

// reportNotedForks logs each fork that is on record and does not halt the node, until the context ends.
func (d *Daemon) reportNotedForks(ctx context.Context) {
	for reported := 0; wait.For(ctx, time.Second); {
		for _, fork := range d.Replica.Forks().Noted()[reported:] {
			d.settings.Log.Error("the chain has forked in the past, and what was final on the other side is lost; see 'A fork that halts nobody' in the runbook",
				"seq", fork.Seq(), "first", fork.First.Hash, "second", fork.Second.Hash)
			reported++
		}
	}
}
