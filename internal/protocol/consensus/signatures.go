package consensus

import (
	"fmt"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/attest"
	"kestrel/internal/protocol/lane"
	"kestrel/internal/protocol/raftlog"
	"kestrel/internal/protocol/spread"
)

// This file connects package attest to the chain. Payers' signatures are checked at three points:
//
//   - A proposer names only sub-blocks that it has checked itself.
//   - A follower shows a sub-block that it has checked, or that two validators have signed for: its owner and the proposer.
//   - A validator votes once a third of all have checked each sub-block up to the ballot's, or it has itself.

const (
	// shareTime is how much longer than we another validator may take to execute a partial block and check its share.
	shareTime = 60 * time.Millisecond
	// longestTakeOver bounds the wait for attestations.
	longestTakeOver = 300 * time.Millisecond
	// The checks for a successor's turn begin at this part of the block before it.
	headStartPart = chain.PartialsPerBlock - 1
)

type attestation struct {
	unchecked
	attest.Attestation
}

// Checked takes the result of a check that the core has asked its Host for.
func (c *Core) Checked(sub *chain.SubBlock, good bool) {
	if good {
		c.checks.Note(sub, attest.Good)
		return
	}
	c.checks.Note(sub, attest.Forged)
	c.rejectOwner(sub)
	if header := c.checks.FirstForged(); header != nil {
		c.dropForged(header)
	}
}

// AddForged is AddSubBlock for one that its owner has signed, and that has proved to hold a forged payment. Others may have
// pooled it unchecked. If we did not keep it too, we would fetch it again and again, and shun its owner for ever.
func (c *Core) AddForged(v lane.Verified) (pooled bool) {
	if pooled = c.AddSubBlock(v); pooled {
		c.Checked(v.SubBlock(), false)
	} else {
		c.rejectOwner(v.SubBlock())
	}
	return pooled
}

// rejectOwner blames nobody if the key is retired: whoever has that seat now knows nothing of the sub-block.
func (c *Core) rejectOwner(sub *chain.SubBlock) {
	if key, err := c.Network.OwnerOf(sub); err == nil && c.Network.Has(sub.Lane) && key == c.Network.Key(sub.Lane) {
		c.Reject(sub.Lane, fmt.Errorf("%w in a sub-block of lane %d", chain.ErrSignature, sub.Lane))
	}
}

// dropForged cuts the log before a partial block that holds a forged payment. No honest
// validator votes for that or for anything after it, so none of it can ever be locked.
func (c *Core) dropForged(header *chain.Header) {
	c.Reject(header.Proposer(), fmt.Errorf("%w in partial block %d", chain.ErrSignature, header.Seq))
	tail := c.log.Tail()
	tail = tail[:min(header.Index-c.locked().Index-1, uint64(len(tail)))]
	c.revoke(header.Seq-1, c.log.Term())
	c.log = raftlog.New(c.Network.Voters(), c.Self, c.log.Term(), raftlog.PlaceOf(&c.locked().Header), tail)
}

// mayShow reports whether no single liar can have put a forged payment in a partial block. It starts the checks that this takes.
func (c *Core) mayShow(header *chain.Header, subs []*chain.SubBlock) bool {
	may := true
	for _, sub := range subs {
		if attest.Signers(c.Network, header, sub).Len() < 2 || c.checks.Verdict(sub) == attest.Forged {
			may = c.checks.Require(sub) && may
		}
	}
	return may
}

// shareChecks enters a new partial block in the book.
func (c *Core) shareChecks(whole *chain.Whole) {
	var able spread.Set
	if c.fit() {
		able = able.With(c.Self)
	}
	var farthest time.Duration
	for v, p := range c.roster.living() {
		if p.fit && !c.silent(v) && p.last.Index+maxSuccessorLag >= whole.Index {
			able, farthest = able.With(v), max(farthest, p.RoundTrip())
		}
	}
	wait := min(farthest+shareTime+c.loads.chain.Backlog+2*c.roster.Queue, longestTakeOver)
	if able.Len() < attest.Needed(c.Network.Members()) {
		wait = 0
	}
	c.checks.Extend(c.Network, whole, able, c.now.Steady, wait)
}

// stepChecks starts the checks that are due, attests those that are done, and casts the votes that waited for them.
func (c *Core) stepChecks() {
	for _, a := range c.checks.Step(c.now.Steady) {
		message := a.Append([]byte{kindAttestation})
		for v := range c.roster.living() {
			c.Host.Send(v, Heartbeat, message)
		}
	}
	for len(c.heldBallots) > 0 {
		ballot := c.heldBallots[0]
		if c.holds(ballot.Seq, ballot.Hash) && ballot.Seq > c.checks.Cleared(c.locked().Seq) {
			break
		}
		if c.heldBallots = c.heldBallots[1:]; c.holds(ballot.Seq, ballot.Hash) || c.hasLocked(ballot) {
			c.vote(ballot)
		}
	}
}

func (c *Core) hasLocked(ballot chain.Ballot) bool {
	hash, known := c.Replica.Ancestry().Hash(ballot.Seq)
	return known && hash == ballot.Hash
}

func (c *Core) onAttestation(from chain.Validator, a *attestation) {
	if seq, held := c.checks.Hear(from, &a.Attestation); held && c.rejoin.done() {
		c.Replica.Show(seq) // as in onVote
	}
}

// checkAhead starts the checks that we are sure to need, of the sub-blocks that are pooled.
func (c *Core) checkAhead() {
	if c.head().Marks == nil {
		return
	}
	lanes := c.fullyChecked()
	for sub := range c.pool.Beyond(c.head().Marks, c.head().Slot) {
		if lanes.Has(sub.Lane) {
			c.checks.Require(sub)
		}
	}
}

// awaitsChecks reports whether to keep a block open, because we are still checking sub-blocks for which it is the last chance.
func (c *Core) awaitsChecks(slot chain.Slot) bool {
	if c.now.Steady > c.turn.progressAt+chain.PartialInterval+shareTime+c.leeway() {
		return false
	}
	for sub := range c.pool.Beyond(c.head().Marks, slot) {
		if sub.LastSlot == slot && c.checks.Verdict(sub) == attest.Checking {
			return true
		}
	}
	return false
}

// fullyChecked returns the lanes whose sub-blocks we are sure to check, and so check as they arrive: the lane
// of whoever is proposing or soon will be, and all of them if that is us.
//
// Near the limit of its processors, a validator checks all of them all the time. The chain can carry no more than
// a proposer can check, so sharing gains nothing there, and each new proposer would begin with a backlog.
func (c *Core) fullyChecked() (lanes spread.Set) {
	if proposer, ok := c.proposer(); ok {
		lanes = lanes.With(proposer)
	}
	if head := c.head(); head.Part >= headStartPart && head.Term == c.log.Term() && c.Network.Has(head.Next) {
		lanes = lanes.With(head.Next)
	}
	if lanes.Has(c.Self) || c.now.Steady < c.loads.checksShortUntil {
		for v := range chain.Validator(c.Network.Size()) {
			lanes = lanes.With(v)
		}
	}
	return lanes
}
