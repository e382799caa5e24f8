package consensus

import (
	"fmt"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/attest"
	"kestrel/internal/protocol/lane"
	"kestrel/internal/protocol/membership"
	"kestrel/internal/protocol/raftlog"
	"kestrel/internal/protocol/spread"
)

// This file connects package attest to the chain. Payers' signatures are checked at three points:
//
//   - A proposer names only sub-blocks that it has checked itself.
//   - A follower shows a sub-block that it has checked, or that two validators have signed for: its owner and the proposer.
//   - A validator votes once a third of all have checked each sub-block up to the ballot's, or it has itself.
//
// Under a light load or in trouble it checks every sub-block as it arrives, which meets all three at once.

const (
	// shareTime is how much longer than we another validator may take to execute a partial block and check its share, if the hosts are not busy.
	shareTime = 40 * time.Millisecond
	// longestTakeOver bounds the wait for attestations.
	longestTakeOver = 300 * time.Millisecond
	// checksDelay is how long a block may be kept open for checks, well within progressTimeout.
	checksDelay = 60 * time.Millisecond
	// The checks for a successor's turn begin at this part of the block before it.
	headStartPart = chain.PartialsPerBlock - 1
)

// sharing is what the core knows about the checks that it leaves to others.
type sharing struct {
	attest.Policy
	// unchecked marks the lanes that may have pooled sub-blocks whose check has not begun.
	unchecked [chain.MaxValidators]bool
	// ballots are durable, and wait for the checks of payers' signatures.
	ballots []chain.Ballot
}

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

// notePooled records whether the payers were checked in a sub-block that has been offered to the pool.
func (c *Core) notePooled(v lane.Verified) {
	if sub := v.SubBlock(); !v.Payers() {
		c.sharing.unchecked[sub.Lane] = true
	} else if c.pool.Get(sub.Ref()) != nil {
		c.checks.Note(sub, attest.Good)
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
	var wait time.Duration
	if c.sharing.NotePartial(c.now.Steady, &whole.Header); c.sharing.Large(&whole.Header) {
		able, wait = c.ableToCheck(&whole.Header)
	}
	c.checks.Extend(c.Network, whole, able, c.now.Steady, wait)
}

// ableToCheck returns the validators that can take a share of a partial block, and how long to wait for their attestations.
func (c *Core) ableToCheck(header *chain.Header) (able spread.Set, wait time.Duration) {
	if c.fit() {
		able = able.With(c.Self)
	}
	var farthest time.Duration
	for v, p := range c.roster.living() {
		if p.fit && !c.silent(v) && p.last.Index+maxSuccessorLag >= header.Index {
			able, farthest = able.With(v), max(farthest, p.RoundTrip())
		}
	}
	if able.Len() < attest.Needed(c.Network.Members()) {
		return able, 0
	}
	busy := c.loads.chain.Backlog + c.roster.Tolerance() - membership.LeastTolerance
	return able, min(farthest+shareTime+busy, longestTakeOver)
}

// reviewSharing tells the policy of the conditions.
func (c *Core) reviewSharing() {
	slot := chain.SlotAt(c.chainTime())
	conditions := attest.Conditions{
		Members: c.Network.Members(), Alive: c.roster.Alive, Failover: c.turn.failures > 0, FullLinks: c.linksAreFull() && c.loads.chain.Backlog == 0,
		CheckTime: c.Host.CheckTime(c.pool.Waiting(c.head().Marks, max(c.head().Slot, slot-rescueSlots), slot)),
	}
	if v, known := c.proposer(); known && c.roster.peers[v].Live {
		conditions.ProposerBacklog = c.roster.peers[v].load.Backlog - c.loads.chain.Backlog
	}
	if reason := c.sharing.Observe(c.now.Steady, conditions); reason != "" {
		c.Log.Info("checking every payer's signature for now", "reason", reason)
	}
	if !c.sharing.Waits(c.now.Steady) {
		c.checks.StopWaiting()
	}
}

// stepChecks starts the checks that are due, attests those that are done, and casts the votes that waited for them.
func (c *Core) stepChecks() {
	for _, a := range c.checks.Step(c.now.Steady) {
		message := a.Append([]byte{kindAttestation})
		for v := range c.roster.living() {
			c.Host.Send(v, Heartbeat, message)
		}
	}
	for len(c.sharing.ballots) > 0 {
		ballot := c.sharing.ballots[0]
		if c.holds(ballot.Seq, ballot.Hash) && ballot.Seq > c.checks.Cleared(c.locked().Seq) {
			break
		}
		if c.sharing.ballots = c.sharing.ballots[1:]; c.holds(ballot.Seq, ballot.Hash) || c.hasLocked(ballot) {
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

// checkAhead starts the checks that we are sure to need, of the sub-blocks that were pooled without.
func (c *Core) checkAhead() {
	deferred := c.deferredLanes()
	for v, included := range c.head().Marks {
		owner := chain.Validator(v)
		if !c.sharing.unchecked[owner] || deferred.Has(owner) {
			continue
		}
		c.sharing.unchecked[owner] = false
		for sub := range c.pool.Pending(owner, included, c.head().Slot) {
			if c.checks.Require(sub); c.checks.Verdict(sub) == attest.Unchecked {
				c.sharing.unchecked[owner] = true // the host has no room now
			}
		}
	}
}

// awaitsChecks reports whether to keep a block open, because we are still checking sub-blocks for which it is the last chance.
func (c *Core) awaitsChecks(slot chain.Slot) bool {
	if c.now.Steady > c.turn.progressAt+chain.PartialInterval+checksDelay+c.leeway() {
		return false
	}
	for v, included := range c.head().Marks {
		for sub := range c.pool.Pending(chain.Validator(v), included, slot) {
			if sub.LastSlot == slot && c.checks.Verdict(sub) == attest.Checking {
				return true
			}
		}
	}
	return false
}

// deferredLanes returns the lanes whose sub-blocks we pool without checking their payers. That is none if we
// are proposing or soon will be. Nor is it the lane of whoever is, whose sub-blocks would have only one checker.
func (c *Core) deferredLanes() (lanes spread.Set) {
	proposer, known := c.proposer()
	next := proposer
	if head := c.head(); head.Part >= headStartPart && head.Term == c.log.Term() {
		next = head.Next
	}
	if !known || proposer == c.Self || next == c.Self || !c.sharing.Defers(c.now.Steady) {
		return lanes
	}
	for v := range chain.Validator(c.Network.Size()) {
		if v != proposer && v != next {
			lanes = lanes.With(v)
		}
	}
	return lanes
}
