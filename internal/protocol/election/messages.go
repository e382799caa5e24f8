package election

import (
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/protocol/env"
	"kestrel/internal/protocol/raftlog"
	"kestrel/internal/protocol/wire"
)

// retries makes sure that no progress depends on a single delivery of a vote request or an append.
// Raft would repeat them when it is ticked, but it never is, because its timeouts are not ours.
type retries struct {
	// voteAt is when to ask for votes again.
	voteAt time.Duration
	// entriesAt is when to ask for the entries that we lack, or 0 if we lack none.
	entriesAt time.Duration
	// resentUntil is when the entries that we last repeated to each peer should have arrived.
	resentUntil [chain.MaxValidators]time.Duration
}

// HearRaft takes a peer's message, and reports whether it is now pending.
func (e *Election) HearRaft(from chain.Validator, m *chainlog.RaftMessage) bool {
	if m.Term < e.log.Raft.Term() || !e.plausible(m.Term) {
		return false
	}
	if m.Kind == raftlog.KindAppendReply || m.Kind == raftlog.KindVoteReply {
		if m.Term == e.log.Raft.Term() {
			e.log.Raft.Step(from, m.Message)
		}
		return false
	}
	// A proposer streams only so far beyond a majority's logs. If we lag more, it makes no progress with us.
	if m.Kind == raftlog.KindAppend && m.Last().Index <= e.log.Raft.Last().Index+2*env.MaxUnlocked {
		e.NoteProgress(m.Last())
	}
	return e.log.HasBase() && e.mayJoin(m.Term.Round()) && e.follower.Add(from, m)
}

// handle takes a pending message. behind says that an earlier one is still waiting.
func (e *Election) handle(p *chainlog.Pending, behind bool) error {
	if p.Kind == raftlog.KindVoteRequest {
		return e.answerVoteRequest(p, behind)
	}
	// If we are not asking for what comes before it, then only Raft's refusal will make the leader send that.
	return e.follower.Follow(p, func() bool { return behind || e.Now-p.Since < e.Timeout() && e.lacksEntries() })
}

// answerVoteRequest lets Raft answer a candidate that could win. Others never reach
// Raft, which would give up a healthy proposer for their higher term.
func (e *Election) answerVoteRequest(p *chainlog.Pending, behind bool) error {
	round, waited := p.Term.Round(), e.Now-p.Since
	handover := round > e.log.Raft.Term().Round() && p.Place.Compare(e.log.Raft.Last()) > 0
	switch {
	case round == e.supported && p.Term == e.log.Raft.Term():
		e.log.Raft.Step(p.From, p.Message) // our answer may have been lost, and Raft gives the same one again
		return nil
	case round <= e.supported || p.Place.Compare(e.log.Raft.Last()) < 0:
		return nil
	case handover && (waited < e.detector.ReorderWindow(p.From) || behind && waited < progressTimeout || e.AwaitsBodies()):
		return chainlog.ErrNotYet // once we answer, we can no longer take the closing partial block from its proposer
	case !e.maySupport(p.Place):
		return chainlog.ErrNotYet
	}
	e.supported, e.progressAt = round, e.Now
	e.log.Raft.Step(p.From, p.Message)
	return nil
}

// HearWantEntries repeats entries to a follower, but not while the last repeat may still be on its way.
func (e *Election) HearWantEntries(from chain.Validator, want *chainlog.WantEntries) {
	if e.Now >= e.resentUntil[from] {
		e.resentUntil[from] = e.Now + e.detector.ReorderWindow(from)
		e.log.Raft.Resend(from, want.Last, want.Locked)
	}
}

// repeatRequests asks again for whatever is overdue.
func (e *Election) repeatRequests() {
	now, term := e.Now, e.log.Raft.Term()
	if e.log.Raft.Campaigning() && e.log.Durable().Term == term && now >= e.voteAt {
		e.voteAt = now + e.detector.RetransmitTimeout(e.Self)
		for v, p := range e.peers.living() {
			if p.Term <= term {
				e.log.Raft.RepeatCampaign(v)
			}
		}
	}
	leaderTerm := max(term, e.newest.Term)
	leader := leaderTerm.Proposer()
	switch {
	case leader == e.Self || !e.Network.Has(leader) || !e.mayJoin(leaderTerm.Round()) || !e.lacksEntries():
		e.entriesAt = 0
	case e.entriesAt == 0:
		e.entriesAt = now + e.detector.ReorderWindow(leader)
	case now >= e.entriesAt:
		e.entriesAt = now + e.detector.RetransmitTimeout(leader)
		e.Send(leader, wire.Urgent, (&chainlog.WantEntries{Last: e.log.Raft.Last(), Locked: e.log.Locked().Index}).Encode())
	}
}

// lacksEntries reports whether others have entries that are neither in our log nor waiting to join it.
// If we are far behind, history must bring us closer first. It ends at a lock, and beyond that
// a leader has up to MaxUnlocked partial blocks, and an entry for each election.
func (e *Election) lacksEntries() bool {
	reach := e.follower.Reach()
	ahead := func(p raftlog.Place) bool {
		tail := uint64(env.MaxUnlocked)
		if e.Rejoined() { // the leader may be waiting for our vote
			tail += min(uint64(p.Term.Round()-reach.Term.Round()), env.MaxUnlocked)
		}
		return p.Compare(reach) > 0 && p.Index <= reach.Index+tail
	}
	for _, p := range e.peers.living() {
		if ahead(p.Last) {
			return true
		}
	}
	return ahead(e.newest)
}
