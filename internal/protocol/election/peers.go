package election

import (
	"iter"
	"slices"

	"kestrel/chain"
	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/protocol/health"
	"kestrel/internal/protocol/raftlog"
	"kestrel/internal/protocol/recovery"
	"kestrel/internal/protocol/wire"
)

// maxRoundLead is how far a peer's round may be ahead of the majority's. No honest
// one leads by more than a round, but our news of the majority may be late.
const maxRoundLead = 8

// A State is what a validator tells the others about its place in the election. It serves as Raft's pre-vote.
type State struct {
	chainlog.HardState
	Incarnation chainlog.Incarnation
	// Fence is the first round in which the sender may take part, or 0 if it does not know yet.
	Fence chain.Round
	// Stalled says that the sender has given up on its round's proposer.
	Stalled bool
	// Fit says that the sender would make a good proposer.
	Fit bool
	// Stopped says that the sender has consented to a restart of the chain, and so is no witness.
	Stopped bool
	// DiskStuck says that the sender's disk does not finish its syncs.
	DiskStuck bool
	// Choked says that the sender was lately deposed while no peer had its last partial block.
	Choked bool
	// PeerRejoins says that a live peer of the sender has found its fence, and needs rounds to pass. The proposer may not hear that one itself.
	PeerRejoins bool
	// anchored is not sent with the rest, but taken from the sender's report.
	anchored bool
}

// CanVote reports whether a majority may count on the sender now, given that it is live.
func (s State) CanVote() bool { return s.Trust == chainlog.DiskRejoined && !s.DiskStuck }

// InFailover reports whether the sender wants a failover, or is in one.
func (s State) InFailover() bool { return s.Stalled || s.Term == s.Term.Round().Start() }

// NewsSince reports whether anyone may be waiting for a change. In a handover nobody
// is: the next vote carries the new term and log soon enough.
func (s State) NewsSince(told State) bool {
	if s.Trust == chainlog.DiskRejoined && !s.InFailover() {
		told.Term, told.Last = s.Term, s.Last
	}
	told.PeerRejoins = s.PeerRejoins // the next heartbeat is soon enough
	return s != told
}

// Append appends the state.
func (s *State) Append(b []byte) []byte {
	b = wire.AppendVarints(b, uint64(s.Term), uint64(s.Last.Term), s.Last.Index, uint64(s.Fence))
	var bits byte
	for i, flag := range s.flags() {
		if *flag {
			bits |= 1 << i
		}
	}
	return append(s.Incarnation.Append(b), byte(s.Trust), bits)
}

// flags lists those that share a byte, from its lowest bit. The fourth is unused.
func (s *State) flags() [7]*bool {
	return [...]*bool{&s.Stalled, &s.Fit, &s.Stopped, new(bool), &s.DiskStuck, &s.Choked, &s.PeerRejoins}
}

// Read reads what Append wrote.
func (s *State) Read(d *chain.Decoder) {
	s.Term, s.Last, s.Fence = wire.ReadTerm(d), raftlog.Place{Term: wire.ReadTerm(d), Index: d.Uvarint()}, chain.Round(d.Uvarint())
	s.Incarnation.Read(d)
	s.Trust = chainlog.Trust(d.Uint8())
	bits := d.Uint8()
	for _, flag := range s.flags() {
		*flag, bits = bits&1 != 0, bits>>1
	}
	d.Require(bits == 0, "unknown flags")
	d.Require(s.Trust <= chainlog.DiskRejoined, "unknown trust in a disk")
	d.Require(s.Last.Term <= s.Term, "an entry from a later term")
	d.Require(s.Last.Index < 1<<62, "index out of range")
}

// peers holds the state that each validator last reported.
type peers struct {
	detector *health.Detector
	states   []State
	reports  [chain.MaxValidators]recovery.Report
	// round is the median of the live peers' rounds, which no one of several can move.
	round chain.Round
}

func (p *peers) living() iter.Seq2[chain.Validator, *State] {
	return func(yield func(chain.Validator, *State) bool) {
		for v := range p.detector.Living() {
			if !yield(v, &p.states[v]) {
				return
			}
		}
	}
}

// anyRejoins reports whether a live peer lacks only an entry from beyond its fence.
func (p *peers) anyRejoins() bool {
	for _, s := range p.living() {
		if s.Trust != chainlog.DiskRejoined && s.Fence != 0 && !s.DiskStuck && !s.Stopped {
			return true
		}
	}
	return false
}

// Hear takes a peer's latest state, in which it corrects what we know better, and its receipt and report.
func (e *Election) Hear(from chain.Validator, s *State, receipt Receipt, report recovery.Report) {
	s.anchored = report.Anchored
	e.noteIncarnation(from, s)
	before := e.peers.states[from]
	e.peers.states[from], e.peers.reports[from] = *s, report
	e.hearReceipt(from, receipt)
	e.hearReport(report, e.epochHasRun)
	if before.Trust == chainlog.DiskProven && s.Trust < before.Trust {
		e.reviewFence()
	}
}

// Review is called after each review of the failure detector.
func (e *Election) Review() {
	rounds := make([]chain.Round, 0, chain.MaxValidators)
	for _, p := range e.peers.living() {
		if !p.DiskStuck { // it reports its synced round, which stands still
			rounds = append(rounds, p.Term.Round())
		}
	}
	if e.detector.HasMajority() && len(rounds) > 0 {
		slices.Sort(rounds)
		e.peers.round = rounds[(len(rounds)-1)/2]
	}
}

// HasMajorityUpTo reports whether we and the live peers that have not passed the round are a
// majority. When a partition heals, those who have gone on without us are live before we follow them.
func (e *Election) HasMajorityUpTo(round chain.Round) bool {
	count := 1
	for _, p := range e.peers.living() {
		if p.Term.Round() <= round {
			count++
		}
	}
	return count >= e.detector.Quorum()
}

// plausible keeps one dishonest validator from using up the terms. The lead is not counted
// from our own round, or a liar could walk us, step by step, to where no other will follow.
func (e *Election) plausible(term chain.Term) bool {
	known := max(e.peers.round, e.log.Locked().Term.Round(), e.Network.Epoch.FirstRound())
	return term.Epoch() <= e.Network.Epoch && term.Round() <= max(e.log.Raft.Term().Round(), known+maxRoundLead)
}

// credible yields the live peers whose terms are plausible, and that have not stopped. It is always safe to overlook a peer.
func (e *Election) credible() iter.Seq2[chain.Validator, *State] {
	return func(yield func(chain.Validator, *State) bool) {
		for v, p := range e.peers.living() {
			if e.plausible(p.Term) && !p.Stopped && !yield(v, p) {
				return
			}
		}
	}
}

// states yields our own State, and those of the peers.
func (e *Election) states(peers iter.Seq2[chain.Validator, *State]) iter.Seq[*State] {
	return func(yield func(*State) bool) {
		if !yield(new(e.State())) {
			return
		}
		for _, p := range peers {
			if !yield(p) {
				return
			}
		}
	}
}
