package replica

import (
	"errors"
	"fmt"
	"slices"

	"kestrel/chain"
)

// ErrConsented means that the folder holds a consent that still binds its validator.
var ErrConsented = errors.New("this validator has consented to a restart of the chain")

// A consent is a promise that a validator made under an earlier release: to lock nothing more until a restart's epoch has begun.
// Somebody may hold that restart's complete proof, so a vote could make final what it then undoes.
type consent struct {
	// act is the restart's digest, and keeps the end of the log that it goes on from, which is of the epoch during.
	act           chain.Hash
	keeps         chain.Ballot
	during, epoch chain.Epoch
	forced        bool
	// withdrawn says that its submitter has cancelled the restart.
	withdrawn bool
}

// consents are those in the folder, the oldest first. They are only read.
type consents []consent

func (all *consents) Read(d *chain.Decoder) {
	*all = make(consents, d.Count(int(chain.MaxEpoch), 138))
	for i := range *all {
		c := &(*all)[i]
		c.epoch = chain.Epoch(d.Uint32())
		d.Fill(c.act[:])
		c.withdrawn, c.during = d.Bool(), chain.Epoch(d.Uint32())
		c.keeps.Read(d)
		new(chain.Ballot).Read(d) // the restart's Certified
		c.forced = d.Bool()
	}
}

// binds reports whether a consent still keeps the validator stopped.
//
// A lock or an epoch beyond its base frees the validator from the restart. One of those whose consent
// that needs has voted for it, and so the restart can never be completed. Nor would this node follow it.
func (ep *Epochs) binds(c consent) bool {
	latest := ep.network().Epoch
	return !c.withdrawn && c.epoch > latest && (c.forced || latest <= c.during && ep.chain.published.Load().locked <= c.keeps.Seq)
}

// Consented returns the epoch of the restart for which the validator has stopped, or 0.
func (ep *Epochs) Consented() chain.Epoch {
	for _, c := range slices.Backward(ep.consents) {
		if ep.binds(c) {
			return c.epoch
		}
	}
	return 0
}

func (ep *Epochs) consentObstacle() error {
	epoch := ep.Consented()
	if epoch == 0 {
		return nil
	}
	return fmt.Errorf("%w, and has stopped until epoch %d begins. If the chain is running, it will rejoin by itself. "+
		"Otherwise run release 0.3.0 on this folder, and finish or cancel the restart with that, since this release can do neither", ErrConsented, epoch)
}

// checkKeptConsent refuses a restart if the validator was freed from it, and has voted since. The submitter may have cancelled it
// with an old copy of the key, after it was sent. Others may have locked those votes, and the restart cannot begin without this validator.
func (ep *Epochs) checkKeptConsent(restart *chain.Committee) error {
	head := &ep.chain.head.Load().Header
	for _, given := range ep.consents {
		if given.act == restart.BegunBy() && given.withdrawn && given.keeps != (chain.Ballot{}) && head.Ballot().Compare(given.keeps) > 0 {
			return fmt.Errorf("%w: the restart was cancelled here, and would undo partial block %d, for which this validator has voted since", chain.ErrEpochEnded, head.Seq)
		}
	}
	return nil
}
