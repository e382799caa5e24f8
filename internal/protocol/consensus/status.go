package consensus

import (
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/protocol/election"
	"kestrel/internal/protocol/health"
	"kestrel/internal/protocol/mempool"
	"kestrel/internal/protocol/recovery"
	"kestrel/internal/protocol/wire"
)

// A status is all that one validator tells another about itself. It is the
// heartbeat, the clock, the vote and the pre-vote in one. Each status repeats
// everything, so a lost one costs only time.
type status struct {
	health health.Status
	state  election.State
	locked uint64 // seq
	// protocol is the highest version that the sender's build implements.
	protocol chain.Protocol
	// nextKey is that of a key which the sender has loaded and does not use yet, or 0.
	nextKey fingerprint
	lane    mempool.LaneEnd
	votes   []chainlog.SignedBallot

	// These differ for each addressee.
	ack      health.Ack
	receipt  election.Receipt
	holdings mempool.Holdings
	// report is left out if it is zero, as it is while all is well. The one byte of health.LostPercent then takes its place, unless that is zero too.
	report recovery.Report
}

// encodeShared returns what all addressees get. Every validator sends about 400 statuses a second, so the numbers are packed.
func (s *status) encodeShared() []byte {
	b := s.state.Append(s.health.Append([]byte{wire.KindStatus}))
	b = append(s.lane.Append(wire.AppendVarints(b, s.locked, uint64(s.protocol), uint64(s.nextKey))), byte(len(s.votes)))
	for _, vote := range s.votes {
		b = append(append(wire.AppendVarints(b, uint64(vote.Term), vote.Seq), vote.Hash[:]...), vote.Signature[:]...)
	}
	return slices.Clip(b)
}

func (s *status) encode(shared []byte) []byte {
	b := s.holdings.Append(s.receipt.Append(s.ack.Append(shared)))
	if s.report != (recovery.Report{}) {
		return s.report.Append(b)
	}
	if s.health.LostPercent > 0 {
		return append(b, s.health.LostPercent)
	}
	return b
}

// encodeBrief is for a thin link, and leaves out what the addressee has no use for. One that backs off gets certificates with its history.
func (s *status) encodeBrief() []byte {
	brief := *s
	if brief.holdings = nil; s.health.Load.Backoff == 0 {
		brief.votes = nil
	}
	return brief.encode(brief.encodeShared())
}

func (s *status) Read(d *chain.Decoder) {
	s.health.Read(d)
	s.state.Read(d)
	s.locked, s.protocol, s.nextKey = d.Uvarint(), chain.Protocol(d.Uvarint()), fingerprint(d.Uvarint())
	s.lane.Read(d)
	votes := d.Uint8()
	d.Require(votes <= chainlog.VotesKept, "too many votes")
	s.votes = make([]chainlog.SignedBallot, min(votes, chainlog.VotesKept))
	for i := range s.votes {
		vote := &s.votes[i]
		vote.Term, vote.Seq = wire.ReadTerm(d), d.Uvarint()
		d.Fill(vote.Hash[:])
		d.Fill(vote.Signature[:])
	}
	s.ack.Read(d)
	s.receipt.Read(d)
	if s.holdings.Read(d); d.Left() == 1 {
		s.health.LostPercent = d.Uint8()
		d.Require(s.health.LostPercent > 0 && s.health.LostPercent <= 100, "a share of time out of range")
	} else if d.More() {
		s.report.Read(d)
	}
}

// mayFillEmptyDisk reports whether the sender may give us our first history, which decides the chain that we are on.
// One that is not known to have reached the base of its epoch may hold a second chain.
func (s *status) mayFillEmptyDisk(network *chain.Network) bool {
	return s.state.Term.Epoch() <= network.Epoch && s.locked >= network.Base.Seq
}

// statusInterval is short during a failover, which waits for statuses and has no votes to repeat them.
func (c *Core) statusInterval(s election.State) time.Duration {
	if s.InFailover() && c.health.HasMajority() && !c.fetcher.Busy() && !c.health.Flow.BacksOff() {
		return 2 * health.ReorderTime
	}
	return health.HeartbeatInterval
}

func (c *Core) tellPeers() {
	state := c.election.State()
	toAll := c.News || state.NewsSince(c.told) || c.Now-c.toldAt >= c.statusInterval(state)
	if !toAll && !c.health.OwesEcho() {
		return
	}
	s := status{
		health: c.health.Status(c.Clock.Report(c.time, c.log.TimeFloor())), state: state, locked: c.log.Locked().Seq,
		protocol: c.Replica.Epochs.Protocol(), nextKey: c.seat.nextKey(c.Key), lane: c.mempool.LaneEnd(), votes: c.log.VotesToTell(),
	}
	if toAll {
		c.told, c.toldAt, c.News = state, c.Now, false
		c.health.ToldAll()
		c.log.ToldVotes()
	}
	shared := s.encodeShared()
	received, holdings := c.mempool.Received()
	for v := range c.health.Others() {
		if (!toAll || c.health.Flow.SkipsStatus(v)) && !c.health.AwaitsEcho(v) {
			continue
		}
		if s.ack, s.receipt, s.holdings = c.health.Ack(v, received[v]), c.election.ReceiptFor(v), nil; c.mempool.NeedsHoldings(v) {
			s.holdings = holdings
		}
		if s.report, s.health.LostPercent = c.reportFor(v), 0; c.rulesKnownTo(v).KnowsStalls {
			s.health.LostPercent = c.health.LostPercent()
		}
		if c.health.Flow.AcrossThinLink(v) {
			c.Send(v, wire.HeartbeatAlone, s.encodeBrief())
		} else {
			c.Send(v, wire.Heartbeat, s.encode(shared))
		}
	}
}

// reportFor returns our report, if a peer may need it for a cold start or to rejoin.
func (c *Core) reportFor(v chain.Validator) recovery.Report {
	if c.election.Rejoined() && c.heard[v].state.Trust == chainlog.DiskRejoined && !c.log.LockIsStale() {
		return recovery.Report{}
	}
	report := c.election.Report()
	report.Anchored = report.Anchored && c.rulesKnownTo(v).KnowsAnchors
	return report
}

// rulesKnownTo says what a peer's build can read. An earlier build would ban us for more, and a peer that is silent may have gone back to one.
func (c *Core) rulesKnownTo(v chain.Validator) chain.Rules {
	if c.Now-c.health.Peers[v].HeardAt >= health.EchoLimit {
		return chain.Rules{}
	}
	return c.heard[v].protocol.Rules()
}

func (c *Core) onStatus(from chain.Validator, s *status, arrived time.Duration) {
	for _, vote := range s.votes {
		if !c.election.Stopped {
			c.log.HearVote(from, vote)
		}
	}
	if c.Banned(from) || !c.health.Hear(from, &s.health, &s.ack, health.Progress{Locked: s.locked, Last: s.state.Last.Index}, arrived) {
		return
	}
	if c.election.Hear(from, &s.state, s.receipt, s.report); !c.election.Rejoined() {
		c.mempool.CloseLane()
	}
	c.heard[from] = *s
	if c.health.Peers[from].Live {
		c.readIndex.hear(from, s, arrived, c.health.Peers[from].SentAfter())
	}
	offer := s.locked
	if c.log.Locked().Seq == 0 && !c.election.Rejoined() && !s.mayFillEmptyDisk(c.Network) {
		offer = 0
	}
	c.fetcher.HearStatus(from, offer)
	c.mempool.Hear(from, s.lane, s.holdings)
	if !c.election.Stopped { // or it would be a witness for a validator that has forgotten its own consent
		c.election.JoinRound(s.state.Term)
	}
}

// A pulse shows that its sender's process is running.
type pulse struct{}

func (*pulse) Read(*chain.Decoder) {}

// Pulse sends every other validator a pulse. While View.Pulsing is set, the driver calls it every health.PulseInterval.
// It is safe to call from any goroutine, and should not be called from the core's: a proposer that is only busy must not seem dead.
func Pulse(network *chain.Network, self chain.Validator, host wire.Sender) {
	message := []byte{wire.KindPulse}
	for v := range chain.Validator(network.Size()) {
		if v != self {
			host.Send(v, wire.Heartbeat, message)
		}
	}
}
