package consensus

import (
	"encoding/binary"
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/admission"
	"kestrel/internal/protocol/membership"
	"kestrel/internal/protocol/raftlog"
	"kestrel/internal/protocol/spread"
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
	mark   chain.Mark // of the sender's latest sub-block, if that can still be included
	// reach is how long the sender takes to sync and hear back from a majority.
	reach time.Duration
	load  admission.Report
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

// An echo is the part of a status that differs for each addressee. It returns the latest status that the
// sender had from the addressee, which gives the round trip, and proves that this status is newer than that one.
type echo struct {
	boot         uint64
	sentAt, held time.Duration
	// queued is how long that status seemed to have waited in queues.
	queued time.Duration
	// received is how far the addressee's lane has arrived at the sender, as in lane.Pool.Received.
	received chain.Mark
	// allReceived is the same for every lane, as the low bits of the marks' numbers. Only a proposer is told.
	allReceived []uint16
}

// encode leaves out the echo. Every validator sends about 400 statuses a second, so the numbers are packed.
func (s *status) encode() []byte {
	b := appendVarints(appendNumbers([]byte{kindStatus}, s.boot), micros(s.sentAt), micros(s.reach),
		uint64(s.term), uint64(s.last.Term), s.last.Index, uint64(s.fence), s.locked)
	b = chain.AppendBool(chain.AppendBool(append(spread.AppendMark(b, s.mark), byte(s.trust)), s.stalled), s.fit)
	b = append(s.load.Append(s.clock.Append(b)), byte(len(s.votes)))
	for _, vote := range s.votes {
		b = append(append(appendVarints(b, uint64(vote.Term), vote.Seq), vote.Hash[:]...), vote.signature[:]...)
	}
	return b
}

func (e echo) append(b []byte) []byte {
	b = spread.AppendMark(appendVarints(appendNumbers(b, e.boot), micros(e.sentAt), micros(e.held), micros(e.queued)), e.received)
	b = append(b, byte(len(e.allReceived)))
	for _, number := range e.allReceived {
		b = binary.BigEndian.AppendUint16(b, number)
	}
	return b
}

func (s *status) Read(d *chain.Decoder) {
	s.boot, s.sentAt, s.reach = d.Uint64(), readMicros(d), readMicros(d)
	s.term, s.last = readTerm(d), raftlog.Place{Term: readTerm(d), Index: d.Uvarint()}
	s.fence, s.locked, s.mark = chain.Round(d.Uvarint()), d.Uvarint(), spread.ReadMark(d)
	s.trust, s.stalled, s.fit = diskTrust(d.Uint8()), d.Bool(), d.Bool()
	s.clock.Read(d)
	s.load.Read(d)
	votes := d.Uint8()
	d.Require(votes <= votesKept, "too many votes")
	s.votes = make([]signedBallot, min(votes, votesKept))
	for i := range s.votes {
		vote := &s.votes[i]
		vote.Term, vote.Seq = readTerm(d), d.Uvarint()
		d.Fill(vote.Hash[:])
		d.Fill(vote.signature[:])
	}
	s.echo = echo{d.Uint64(), readMicros(d), readMicros(d), readMicros(d), spread.ReadMark(d), nil}
	for numbers := d.Take(2 * int(d.Uint8())); len(numbers) > 0; numbers = numbers[2:] {
		s.echo.allReceived = append(s.echo.allReceived, binary.BigEndian.Uint16(numbers))
	}
	d.Require(s.trust <= diskRejoined, "unknown trust in a disk")
	d.Require(s.last.Term <= s.term, "an entry from a later term")
	d.Require(s.last.Index < 1<<62, "index out of range")
}

func appendVarints(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

func micros(d time.Duration) uint64 { return uint64(d.Microseconds()) }

func readMicros(d *chain.Decoder) time.Duration {
	n := d.Uvarint()
	d.Require(n <= micros(1<<62), "duration out of range")
	return time.Duration(n) * time.Microsecond
}

func readTerm(d *chain.Decoder) chain.Term {
	term := chain.Term(d.Uvarint())
	d.Require(term <= chain.MaxTerm, "term out of range")
	return term
}

// gossip is what we have told our peers.
type gossip struct {
	told        stance
	toldAt      time.Duration
	news        bool // something outside the stance is worth telling at once
	toldLoad    admission.Report
	untoldVotes int
	reviewedAt  time.Duration
}

func (c *Core) review() {
	if c.now.Steady-c.gossip.reviewedAt >= reviewInterval || c.roster.changed {
		c.reviewPeers()
		c.exchange.tellDistances(c.now.Steady)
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
	c.gossip.toldLoad = c.loads.own
	body := slices.Clip((&status{
		boot: c.Boot, sentAt: c.now.Steady, clock: c.clock.Report(c.now, c.timeFloor()), stance: stance, locked: c.locked().Seq,
		mark: c.own.announced(chain.SlotAt(c.chainTime())), reach: c.roster.reach, load: c.loads.own, votes: c.ownVotes(),
	}).encode())
	c.gossip.untoldVotes = 0
	received := c.received()
	for v, peer := range c.roster.others() {
		echo := peer.echoAt(c.now.Steady)
		if echo.received = received[v]; v == c.log.Term().Proposer() || v == c.head().Next {
			for _, mark := range received {
				echo.allReceived = append(echo.allReceived, uint16(mark.Number))
			}
		}
		c.Host.Send(v, Heartbeat, echo.append(body))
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
	// Chain time is the same everywhere, so it tells how late our lane is in that one direction.
	due := time.Unix(0, int64(s.clock.Chain-c.roster.peers[from].distance()/2))
	c.loads.Hear(from, s.load, s.echo.received, due)
	c.joinRound(s.term)
}
