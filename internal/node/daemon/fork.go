package daemon

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"kestrel/chain"
	"kestrel/internal/wait"
)

// forkReminder is how often a halted node repeats why, so that any recent part of its log tells.
const forkReminder = time.Minute

const forkPoll = time.Second

// reportForks logs the fork that halts the node, and each that is only on record, until the context ends.
func (d *Shell) reportForks(ctx context.Context) {
	forks, halted := d.chain.Forks(), rate.Sometimes{Interval: forkReminder}
	report := func(message string, fork *chain.Fork) {
		d.settings.Log.Error(message+"; see 'A fork' in docs/recovery.md", "seq", fork.Seq(), "first", fork.First.Hash, "second", fork.Second.Hash, "locked", d.chain.Tips().Locked.Seq)
	}
	for noted, more := 0, true; more; {
		more = wait.For(ctx, forkPoll)
		if fork := forks.Open(); fork != nil {
			halted.Do(func() { report("the chain has forked, and this node has halted", fork) })
		}
		for _, fork := range forks.Noted()[noted:] {
			report("the chain has forked in the past, and what was final on the other side is lost", fork)
			noted++
		}
	}
}
