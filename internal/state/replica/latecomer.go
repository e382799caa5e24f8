package replica

import (
	"sync"
	"time"

	"kestrel/chain"
)

// outlivedAfter is how long another side must run on while ours does not. Meanwhile a read node passes
// the evidence to the validators, who halt unless they have settled the fork.
const outlivedAfter = 10 * time.Second

// An otherLife is the first sign that another side runs, since the last that ours does.
type otherLife struct {
	mu sync.Mutex
	// date is that of its lock, or 0 if there is no such sign. seen is when the node verified it.
	date chain.Slot
	seen time.Duration
}

// IsLatecomer reports whether this is a read node that has only fetched what was locked before its folder was made.
// Nothing shows that such a chain is not the losing side of a settled fork, and the node has never called it current.
func (f *Forks) IsLatecomer() bool {
	return f.settled.emptied && f.replica.published.Load().tip(chain.Locked).Header.Slot < f.settled.born && f.Open() == nil
}

// Reconsider has a latecomer give up its chain for a neighbour's side, once only that has kept locking for outlivedAfter.
// It needs no setting. The time is on any steady clock. Sides that differ by a restart are left to Learn.
func (f *Forks) Reconsider(side *Side, now time.Duration) error {
	if !f.IsLatecomer() || len(side.Lock.Headers) == 0 || side.Lock.Headers[0].Slot < f.settled.born {
		return nil
	}
	ours, date := f.replica.Network(), side.Lock.Headers[0].Slot
	shared := sharedEpochs(ours, side.Epochs)
	if theirs, err := side.verify(ours, shared); theirs == nil {
		return err
	}
	life := &f.otherLife
	life.mu.Lock()
	defer life.mu.Unlock()
	switch missedEpoch := shared.Epoch < ours.Epoch && date > ours.Base.Slot; {
	case !missedEpoch && !f.Contradicts(side.Lock.Seq, side.Lock.Hash):
		life.date = 0
	case life.date == 0:
		life.date, life.seen = date, now
	case now-life.seen >= outlivedAfter && date.Start().Sub(life.date.Start()) >= outlivedAfter:
		return f.giveUpSide()
	}
	return nil
}
