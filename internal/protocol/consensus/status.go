package consensus

import (
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/membership"
	"kestrel/internal/protocol/raftlog"
)

const (
	// A vote goes out in a status every partial block, so statusInterval rarely runs out.
	statusInterval = 120 * time.Millisecond
	// reviewInterval is how often a core takes stock of its peers.
	reviewInterval = 25 * time.Millisecond
)

// A status is all that one validator tells another about itself. It is the
// heartbeat, the clock, the vote and the pre-vote in one. Each status repeats
// everything, so a lost one costs only time.
type status struct {
	unchecked
	boot   uint64
	sentAt time.Duration // on the sender's steady clock
	clock  membership.ClockReport
	stance
	locked uint64     // seq
	mark   chain.Mark // of the sender's latest sub-block
	// reach is how long the sender takes to sync and hear back from a majority.
	reach time.Duration
	load
	votes []signedBallot
	echo  echo
}

// A stance is the part of a status that others act on.
type stance struct {
	promises
	// fence is the first round in which the sender may take part, or 0 if it does not know yet.
	fence chain.Round
	// stalled says that the sender has given up on its round's proposer.
	stalled bool
	// fit says that the sender would make a good proposer.
	fit bool
}

// newsSince reports whether anyone may be waiting for a change. In a handover nobody
// is: the next vote carries the new term and log soon enough.
func (r stance) newsSince(told stance) bool {
	if r.trust == diskRejoined && !r.stalled && r.term != r.term.Round().Start() {
		told.term, told.last = r.term, r.last
	}
	return r != told
}

// An echo returns the latest status that the sender had from the addressee.
// It gives the round trip, and proves that this status is newer than that one.
type echo struct {
	boot         uint64
	sentAt, held time.Duration
}

// encode leaves out the echo, which differs for each addressee.
func (s *status) encode() []byte {
	b := appendNumbers([]byte{kindStatus}, s.boot, uint64(s.sentAt), uint64(s.term), uint64(s.fence),
		s.locked, s.mark.Epoch, s.mark.Number, uint64(s.reach), uint64(s.Backlog), uint64(s.Capacity), uint64(s.demand))
	b = chain.AppendBool(chain.AppendBool(append(s.last.Append(b), byte(s.trust)), s.stalled), s.fit)
	b = s.clock.Append(b)
	b = chain.AppendCount(b, len(s.votes))
	for _, vote := range s.votes {
		b = vote.append(b)
	}
	return b
}

func (e echo) append(b []byte) []byte {
	return appendNumbers(b, e.boot, uint64(e.sentAt), uint64(e.held))
}

func (s *status) Read(d *chain.Decoder) {
	s.boot, s.sentAt = d.Uint64(), membership.ReadDuration(d)
	s.term, s.fence, s.locked = chain.ReadTerm(d), chain.Round(d.Uint64()), d.Uint64()
	s.mark = chain.Mark{Epoch: d.Uint64(), Number: d.Uint64()}
	s.reach, s.Backlog, s.Capacity, s.demand = membership.ReadDuration(d), membership.ReadDuration(d), float64(d.Uint64()), float64(d.Uint64())
	s.last = raftlog.ReadPlace(d)
	s.trust, s.stalled, s.fit = diskTrust(d.Uint8()), d.Bool(), d.Bool()
	s.clock.Read(d)
	s.votes = make([]signedBallot, d.Count(votesKept, 0))
	for i := range s.votes {
		s.votes[i].Read(d)
		d.Fill(s.votes[i].signature[:])
	}
	s.echo = echo{d.Uint64(), membership.ReadDuration(d), membership.ReadDuration(d)}
	d.Require(s.trust <= diskRejoined, "unknown trust in a disk")
	d.Require(s.last.Term <= s.term, "an entry from a later term")
}

// gossip is what we have told our peers.
type gossip struct {
	told        stance
	toldAt      time.Duration
	news        bool // something outside the stance is worth telling at once
	toldBacklog time.Duration
	reviewedAt  time.Duration
}

func (c *Core) review() {
	if c.now.Steady-c.gossip.reviewedAt >= reviewInterval || c.roster.changed {
		c.reviewPeers()
		c.fillGaps()
	}
}

func (c *Core) reviewPeers() {
	c.gossip.reviewedAt = c.now.Steady
	c.roster.review(c.now, c.disk.syncTime)
	c.clock.Update(c.now, c.timeFloor(), c.roster.clockReadings(), c.resuming())
}

func (c *Core) stance() stance {
	return stance{promises: c.disk.durable, fence: c.rejoin.fence, stalled: c.stalled(), fit: c.fit()}
}

func (c *Core) tellPeers() {
	stance := c.stance()
	if !c.gossip.news && !stance.newsSince(c.gossip.told) && c.now.Steady-c.gossip.toldAt < statusInterval {
		return
	}
	c.gossip.told, c.gossip.toldAt, c.gossip.news = stance, c.now.Steady, false
	c.gossip.toldBacklog = c.loads.own.Backlog
	body := slices.Clip((&status{
		boot: c.Boot, sentAt: c.now.Steady, clock: c.clock.Report(c.now, c.timeFloor()), stance: stance, locked: c.locked().Seq,
		mark: c.own.sent, reach: c.roster.reach, load: c.loads.own, votes: c.ownVotes(),
	}).encode())
	for v, peer := range c.roster.others() {
		c.Host.Send(v, peer.echoAt(c.now.Steady).append(body))
	}
}

func (c *Core) onStatus(from chain.Validator, s *status, arrived time.Duration) {
	for _, vote := range s.votes {
		c.onVote(from, vote)
	}
	silence := arrived - c.roster.peers[from].heardAt
	if c.shuns(from) || !c.roster.hear(from, s, arrived) {
		return
	}
	if silence > silenceLimit && silence < arrived {
		c.Log.Info("heard from a validator again", "peer", from, "after", silence.Round(time.Millisecond))
		c.gossip.news = true // it cannot count on us before it has our echo
	}
	c.joinRound(s.term)
}
