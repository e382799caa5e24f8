package consensus

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/state/store"
)

// evidence holds proof that validators signed two things where they may sign one.
// One proof of each kind convicts a validator, so no more is kept.
type evidence []api.Evidence

// Evidence returns all the evidence that the validator holds. The result never changes.
func (c *Core) Evidence() []api.Evidence { return slices.Clip(c.evidence) }

func (c *Core) accuse(v chain.Validator, kind string, first, second []byte) {
	if slices.ContainsFunc(c.evidence, func(e api.Evidence) bool { return e.Validator == v && e.Kind == kind }) {
		return
	}
	proof := api.Evidence{Validator: v, Kind: kind, First: first, Second: second}
	row, err := json.Marshal(proof)
	if err != nil {
		panic(err)
	}
	c.Store.Put(store.Evidence, uint64(len(c.evidence)), row)
	c.evidence, c.disk.dirty = append(c.evidence, proof), true
	c.Log.Error("a validator signed two conflicting things", "validator", v, "kind", kind)
}

func (c *Core) loadEvidence() error {
	for {
		row, err := c.Store.Get(store.Evidence, uint64(len(c.evidence)))
		if row == nil {
			return err
		}
		var proof api.Evidence
		if err := json.Unmarshal(row, &proof); err != nil {
			return fmt.Errorf("%w: evidence: %w", store.ErrCorrupt, err)
		}
		c.evidence = append(c.evidence, proof)
	}
}

// compareHeaders looks for a proposer who signed another partial block than ours, with the same seq in the same term.
func (c *Core) compareHeaders(verified []*chain.Partial) {
	for _, theirs := range verified {
		if theirs == nil || theirs.Seq < max(c.locked().Seq, 1) || theirs.Seq > c.head().Seq {
			continue
		}
		if ours := c.partials[theirs.Seq-c.locked().Seq]; ours.Term == theirs.Term && ours.Hash != theirs.Hash {
			c.accuse(ours.Proposer(), "header", ours.Header.Append(nil), theirs.Header.Append(nil))
		}
	}
}

// compareVotes looks for a vote on another partial block with the same seq in the same term.
func (c *Core) compareVotes(voter chain.Validator, vote signedBallot) {
	signed := func(v signedBallot) bool {
		return c.Network.Key(voter).Verify(v.Digest(c.Network.ID), v.signature)
	}
	for _, other := range c.tally[voter] {
		if other.Term != vote.Term || other.Seq != vote.Seq || other.Hash == vote.Hash {
			continue
		}
		if signed(other) && signed(vote) {
			c.accuse(voter, "vote", other.append(nil), vote.append(nil))
		}
		c.Reject(voter, errors.New("two votes at one place"))
		return
	}
}
