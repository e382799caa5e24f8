package check

import (
	"errors"
	"slices"

	"kestrel/chain"
	"kestrel/internal/lab/history"
)

// followEpochs verifies the proofs of the changes of validators.
func (c *checker) followEpochs(r *history.Epochs) error {
	proofs, err := chain.Decode[chain.EpochProofs](r.Proofs)
	if err != nil {
		return err
	}
	c.workers.wait() // They read the network.
	if next, err := c.network.Follow(*proofs...); err != nil {
		c.violate(Durable, "the proof of an epoch is false", "%v", err)
	} else {
		c.network = next
	}
	return nil
}

// checkEpoch holds the next header's epoch to the acts that the model has executed, and gives a new epoch its lanes.
func (c *checker) checkEpoch(h *chain.Header) {
	parent, committee := c.tip(), c.network.CommitteeOf(h.Term.Epoch())
	if committee == nil {
		return // its signature cannot be verified, which is reported
	}
	ended, changed := parent.Closes && c.model.Governance.Ending(parent.Term.Epoch()) != nil, committee.Epoch != parent.Term.Epoch()
	if ended != changed && !(changed && committee.Restarted()) {
		c.violate(Durable, "an epoch does not end with the block that changed the validators", "partial block %d is of epoch %d", h.Seq, committee.Epoch)
	}
	c.marks = append(c.marks, make([]chain.Mark, max(committee.Size()-len(c.marks), 0))...)
}

// proposed reports whether a header that was shown, and perhaps revoked, is signed by its term's proposer.
// A deposed proposer may honestly have gone beyond the place at which its epoch turned out to end.
func (c *checker) proposed(h *chain.Header) bool {
	err := c.network.VerifyHeader(h)
	if errors.Is(err, chain.ErrEpochEnded) {
		err = c.network.Until(h.Term.Epoch()).VerifyHeader(h)
	}
	return err == nil
}

// changedValidators reports whether the run had the operators change the validators. Their sends are in no history.
func (c *checker) changedValidators() bool {
	return slices.ContainsFunc(c.faults, func(f *history.Fault) bool { return f.Do == history.DoRekey || f.Do == history.DoReplace })
}
