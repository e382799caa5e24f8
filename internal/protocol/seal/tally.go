package seal

import "kestrel/chain"

// A tally holds each validator's pledges and seals of its latest blocks. They may come before we have the
// block, and are checked only when enough of them agree with our own chain, in one batch.
type tally struct {
	byVoter [chain.MaxValidators]*[chain.StageSeal][window]entry
}

type entry struct {
	signature
	verified bool
}

// add keeps a signature, unless the voter's place for it has one for the same block.
func (t *tally) add(voter chain.Validator, m *signature) {
	if t.byVoter[voter] == nil {
		t.byVoter[voter] = new([chain.StageSeal][window]entry)
	}
	if place := &t.byVoter[voter][m.stage-1][m.block%window]; place.block != m.block {
		*place = entry{signature: *m}
	}
}

// hasPlaced reports whether add would pass over a voter's signature for a block of this number.
func (t *tally) hasPlaced(stage chain.Stage, block uint64, voter chain.Validator) bool {
	return t.byVoter[voter] != nil && t.byVoter[voter][stage-1][block%window].block == block
}

func (t *tally) find(stage chain.Stage, h *chain.Header, voter chain.Validator) *entry {
	if theirs := t.byVoter[voter]; theirs != nil {
		if e := &theirs[stage-1][h.Block%window]; e.block == h.Block && e.hash == h.Hash {
			return e
		}
	}
	return nil
}

// count returns how many of a committee say that they have signed.
func (t *tally) count(stage chain.Stage, h *chain.Header, c *chain.Committee) (count int) {
	for v := range chain.Validator(c.Size()) {
		if t.find(stage, h, v) != nil && c.Has(v) {
			count++
		}
	}
	return count
}

// fill gives an attestation of the latest epoch from least to most verified votes, and reports whether there are that many. It drops the false ones that it meets.
func (t *tally) fill(a *chain.Attestation, network *chain.Network, least, most int, lied func(chain.Validator)) bool {
	for t.count(a.Stage, &a.Header, network.Committee) >= least {
		var batch chain.Batch
		var unchecked []chain.Validator
		digest := a.Digest(network.ID, network.Committee)
		a.Votes = nil
		for _, v := range network.Voters() {
			e := t.find(a.Stage, &a.Header, v)
			if e == nil || len(a.Votes) == most {
				continue
			}
			if a.Votes = append(a.Votes, chain.Vote{Voter: v, Signature: e.signature.signature}); !e.verified {
				unchecked = append(unchecked, v)
				batch.Add(network.Key(v), digest, e.signature.signature)
				batch.EndItem()
			}
		}
		allGood := true
		for i, good := range batch.VerifyItems() {
			if e := t.find(a.Stage, &a.Header, unchecked[i]); good {
				e.verified = true
			} else {
				*e, allGood = entry{}, false
				lied(unchecked[i])
			}
		}
		if allGood {
			return true
		}
	}
	return false
}
