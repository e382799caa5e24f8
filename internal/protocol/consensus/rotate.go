package consensus

import (
	"iter"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/membership"
	"kestrel/internal/protocol/raftlog"
)

const (
	// progressTimeout is how long a proposer whose process is running may go without progress.
	progressTimeout = chain.PartialInterval + 130*time.Millisecond
	// It gets that long again for each failover since the last lock, up to maxFailures of them.
	maxFailures = 9
	// maxSuccessorLag is how many entries a successor's synced log may be behind when it is named.
	maxSuccessorLag = 4
	// triesForTheBest is how many rounds may pass without a lock before the best candidate is doubted.
	triesForTheBest = 3
)

// turn tracks the current proposer's progress.
//
// The proposer changes in one of two ways. In a handover, the partial block
// that closes a block names a successor, who campaigns on seeing it. In a
// failover, a majority that has stalled opens a new round in which nobody leads.
// That freezes their logs; they report them, and whoever holds the most campaigns.
// So Raft itself keeps all that any live validator was shown.
type turn struct {
	progressAt time.Duration
	resumedAt  time.Duration // when we last locked something after a halt
	newest     raftlog.Place // the furthest that any proposer has announced
	supported  chain.Round   // the last round in which we backed a candidate
	// failures counts the failovers that we have taken part in since our last lock. The timeout grows with
	// them, or a majority that needs longer than it to lock anything would depose one leader after another.
	failures int
	// holding is what we held as a failover's candidate, beyond some live validator's log.
	holding   uint64
	leaving   bool
	leavingAt time.Duration
	// slow holds still while nobody leads. All must rank the candidates alike, or two would split the vote.
	slow bool
}

// noteProgress is called with the end of each append, even one that we cannot take yet.
func (c *Core) noteProgress(p raftlog.Place) {
	if p.Compare(c.turn.newest) > 0 {
		c.turn.newest, c.turn.progressAt = p, c.now.Steady
	}
}

// proposer returns whom we expect the next partial block from, if anyone.
func (c *Core) proposer() (chain.Validator, bool) {
	v := c.log.Term().Proposer()
	if head := c.head(); head.Closes && head.Term == c.log.Term() {
		v = head.Next
	} else if c.opensEpoch(c.log.Term()) {
		v = c.Network.Base.Next
	}
	return v, c.Network.Has(v)
}

// timeout returns how long to wait for Raft to bring the next entry, before trying something else.
func (c *Core) timeout() time.Duration {
	return progressTimeout + max(c.leeway(), c.roster.Tolerance()-membership.LeastTolerance)
}

// stalled reports whether we have given up on the proposer, because it is silent or makes no progress.
func (c *Core) stalled() bool {
	if v, ok := c.proposer(); ok && v != c.Self && c.silent(v) && c.turn.newest.Term <= c.log.Term() {
		return true
	}
	waited := c.now.Steady - c.turn.progressAt - progressTimeout*time.Duration(c.turn.failures)
	return waited > c.timeout() && (waited-c.leeway() > parkLimit || !c.awaitsBodies())
}

// silent reports whether to count on a peer no longer. A short silence means nothing on full links, which lose
// too much. Nor does it just after a start, before we have learned from the pulses how late they can be.
func (c *Core) silent(v chain.Validator) bool {
	return c.roster.Gone(v, c.now.Steady) || c.roster.Silent(v, c.now.Steady) && c.rejoin.done() && !c.linksAreFull()
}

// fit reports whether we should be given a turn.
func (c *Core) fit() bool {
	return c.rejoin.done() && !c.turn.leaving && c.roster.HasMajority() && !c.turn.slow
}

// successor returns the next validator in the rotation that is live, fit, current, and no busier than most.
// If the epoch is ending, it must also keep its key.
// If none seems so, the fault may lie with our own link, and it returns whichever says that it is least late.
func (c *Core) successor(ending *chain.SetValidators) chain.Validator {
	best, least := c.Self, lateness(&c.loads.own)
	for step := 1; step < c.Network.Size(); step++ {
		v := chain.Validator((int(c.Self) + step) % c.Network.Size())
		switch p := &c.roster.peers[v]; {
		case ending != nil && ending.Touches(v, chain.RemoveValidator, chain.RekeyValidator):
		case !p.Live || c.silent(v) || !p.fit || p.last.Index+maxSuccessorLag < c.log.Last().Index:
		case c.keepsUp(v) && c.hasGoodLinks(v) && c.now.Steady-p.HeardAt < quietLimit:
			return v
		case lateness(&p.load)+membership.SlowMargin < least:
			best, least = v, lateness(&p.load)+membership.SlowMargin
		}
	}
	return best
}

// rotate starts whatever change of proposer is due.
//
// It opens round r+1 only once a majority has synced round r. That keeps a
// cut-off validator from deposing anyone, and is what makes a fence safe.
func (c *Core) rotate() {
	term, head := c.log.Term(), c.head()
	round := term.Round()
	if told := c.disk.durable.term; term != round.Start() && told != told.Round().Start() { // statuses carry the synced term
		c.turn.slow = c.roster.Slow
	}
	switch {
	case head.Closes && head.Term == term && head.Next == c.Self && c.rejoin.done() && head.Marks != nil && !c.epochIsOver():
		c.campaign(round + 1)
	case c.opensEpoch(term) && c.Network.Base.Next == c.Self && c.rejoin.done() && head.Marks != nil && c.hasBase():
		c.campaign(round)
	case c.roundHasFailed(round):
		c.failOver(round + 1)
	case term == round.Start() && !c.opensEpoch(term) && c.hasBase() && c.chosen(round):
		c.counts.Failovers++
		c.Log.Info("taking over as proposer", "round", round, "after", head.Seq)
		c.campaign(round)
	}
	if c.log.Leading() && c.disk.written.last.Term < c.log.Term() { // just elected
		c.counts.Adopted += c.turn.holding
		c.turn.holding = 0
		c.noteProgress(c.log.Last())
		c.earnBallot(c.log.Term())
	}
}

func (c *Core) campaign(round chain.Round) {
	c.turn.supported, c.turn.progressAt = round, c.now.Steady
	c.repeats.voteAt = c.now.Steady + min(c.roster.Reach, progressTimeout) + reorderTime
	c.log.Campaign(round)
}

// failOver opens a round in which nobody leads yet.
func (c *Core) failOver(round chain.Round) {
	if c.rejoin.mayJoin(c.log.Term().Round()) {
		c.turn.failures = min(c.turn.failures+1, maxFailures)
	}
	c.openRound(round)
}

func (c *Core) openRound(round chain.Round) {
	c.turn.progressAt, c.turn.holding = c.now.Steady, 0
	c.log.Raise(round.Start())
}

// roundHasFailed reports whether a majority has reached the round and has no hope of it.
func (c *Core) roundHasFailed(round chain.Round) bool {
	if c.disk.durable.term.Round() < round {
		return false
	}
	poll := roundPoll{round: round}
	// Even a peer whose term is implausible counts. A liar may have led it there, and we may need it.
	for s := range c.stances(c.roster.living()) {
		poll.add(s)
	}
	// Just after a start, the voters that seem to be missing may only not have been heard yet.
	heardAll := poll.present == c.Network.Members() || poll.present == c.roster.Alive && c.now.Steady-c.rejoin.bootedAt > 2*membership.SilenceLimit
	return poll.hopeless(c.Network.Quorum(), heardAll)
}

// stances yields our own stance, and those of the peers.
func (c *Core) stances(peers iter.Seq2[chain.Validator, *peer]) iter.Seq[*stance] {
	return func(yield func(*stance) bool) {
		if !yield(new(c.stance())) {
			return
		}
		for _, p := range peers {
			if !yield(&p.stance) {
				return
			}
		}
	}
}

// joinRound follows a peer into a later round. A handover's round is left to its
// vote request, which waits for the closing partial block.
func (c *Core) joinRound(term chain.Term) {
	round := term.Round()
	missed := (c.stalled() || round > c.log.Term().Round()+1) && len(c.inbox) == 0
	switch {
	case round <= c.log.Term().Round() || !c.plausible(term):
	case term == round.Start():
		c.failOver(round)
	case !c.rejoin.done() || missed:
		c.openRound(round)
	}
}

// chosen reports whether we are the one to campaign in a failover's round.
func (c *Core) chosen(round chain.Round) bool {
	if c.disk.durable.term < round.Start() || !c.rejoin.mayJoin(round) || !c.rejoin.maySupport(c.witnesses(), c.log.Last()) || c.head().Marks == nil {
		return false
	}
	e := election{round: round, seats: c.Network.Size(), self: c.Self, own: c.stance(), shortest: c.log.Last()}
	var wait time.Duration
	for v, p := range c.credible() {
		switch {
		case p.term > round.Start():
			return false // someone is campaigning already
		case p.term == round.Start():
			e.add(v, &p.stance, p.Reach < membership.Unreachable && !c.silent(v))
		case !c.silent(v):
			wait = max(wait, c.roster.AnswerTime(v)+c.disk.syncTime) // it must hear of the round, sync it, and answer
		}
	}
	c.turn.holding = c.log.Last().Index - min(e.shortest.Index, c.log.Last().Index)
	return e.isOurs(c.Network.Quorum(), max(c.locked().Term.Round(), c.firstRound())) && (wait == 0 || c.now.Steady-c.turn.progressAt > wait)
}

// answerVoteRequest lets Raft answer a candidate that could win. Others never reach
// Raft, which would give up a healthy proposer for their higher term.
func (c *Core) answerVoteRequest(p *parked, behind bool) error {
	round, waited := p.Term.Round(), c.now.Steady-p.since
	handover := round > c.log.Term().Round() && p.Place.Compare(c.log.Last()) > 0
	switch {
	case round == c.turn.supported && p.Term == c.log.Term():
		c.log.Step(p.from, p.Message) // our answer may have been lost, and Raft gives the same one again
		return nil
	case round <= c.turn.supported || p.Place.Compare(c.log.Last()) < 0:
		return nil
	case handover && (waited < reorderTime+2*c.roster.Queue || behind && waited < progressTimeout || c.awaitsBodies()):
		return errNotYet // once we answer, we can no longer take the closing partial block from its proposer
	case !c.rejoin.maySupport(c.witnesses(), p.Place):
		return errNotYet
	}
	c.turn.supported, c.turn.progressAt = round, c.now.Steady
	c.log.Step(p.from, p.Message)
	return nil
}

// Leave starts a graceful stop: the lane closes, and we ask for no more turns.
func (c *Core) Leave() { c.turn.leaving, c.turn.leavingAt = true, c.now.Steady }

// Left reports whether the validator can now stop without anyone waiting for it.
func (c *Core) Left() bool {
	if !c.seat.held {
		return c.turn.leaving
	}
	proposer, _ := c.proposer()
	marks := c.locked().Marks
	return c.turn.leaving && c.now.Steady-c.turn.leavingAt > 2*chain.PartialInterval &&
		proposer != c.Self && c.log.Term().Proposer() != c.Self && (marks == nil || marks[c.Self].Compare(c.own.sent.mark) >= 0)
}
