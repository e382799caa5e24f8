package relay

import (
	"fmt"
	"slices"

	"kestrel/chain"
)

// oldRuns lets a validator take back history from before the last two epochs. Enough retired keys could sign a false past, so such a run
// counts only if hashes lead from it to the base of those epochs. The follower sends it twice: first to show that, and then to be taken.
type oldRuns struct {
	// trail holds the last hash of each run that has been followed so far, and proven those of a trail that reached the base.
	trail  []chain.Hash
	proven map[chain.Hash]bool
}

// take reports whether a run may be taken. If not, it follows the run's hashes, and returns the seq to ask for next, or 0 to start again.
// The hashes must have been checked against the headers.
func (o *oldRuns) take(network *chain.Network, run []chain.Whole) (ok bool, next uint64, err error) {
	base, last := &network.CommitteeOf(network.Base.Term.Epoch()).Base, &run[len(run)-1]
	if run[0].Term.Epoch() >= network.Base.Term.Epoch() {
		return true, 0, nil
	}
	for i := range run {
		if i > 0 && run[i].Parent != run[i-1].Hash || run[i].Seq == base.Seq && run[i].Hash != base.Hash {
			return false, 0, fmt.Errorf("%w: partial block %d does not lead to the present validators", chain.ErrLink, run[i].Seq)
		}
	}
	if o.proven[last.Hash] {
		return true, 0, nil
	}
	if len(o.trail) > 0 && o.trail[len(o.trail)-1] != run[0].Parent {
		o.trail = nil
	}
	if o.trail = append(o.trail, last.Hash); uint64(len(o.trail)) > base.Seq {
		return false, 0, fmt.Errorf("%w: more history than lies before the present validators", chain.ErrLink)
	}
	if !slices.ContainsFunc(run, func(w chain.Whole) bool { return w.Hash == base.Hash }) {
		return false, last.Seq + 1, nil
	}
	o.proven = map[chain.Hash]bool{}
	for _, hash := range o.trail {
		o.proven[hash] = true
	}
	o.trail = nil
	return false, 0, nil
}
