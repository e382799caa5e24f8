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

// A status is all that one validator tells another about itself. It is the
// heartbeat, the clock, the vote and the pre-vote in one. Each status repeats
// everything, so a lost one costs only time.
type status struct {
	unchecked
	membership.Heartbeat
	stance
	locked uint64 // seq
	lane   laneEnd
	load   admission.Report
	votes  []signedBallot
	echo   echo
	// protocol is the highest version that the sender's build implements.
	protocol chain.Protocol
	// nextKey is that of a key which the sender has loaded and does not use yet, or 0.
	nextKey fingerprint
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

// An echo is the part of a status that differs for each addressee.
type echo struct {
	membership.Echo
	// received is how far the addressee's lane has arrived at the sender, as in lane.Pool.Received.
	received chain.Mark
	// lateness is how late that lane's sub-blocks are arriving.
	lateness time.Duration
	// allReceived is the same for every lane.
	// A proposer is always told. On full links everyone is, so that a lost sub-block can be fetched from the nearest validator that has it.
	allReceived []holding
}

// A holding says which of a lane's sub-blocks a validator has.
type holding struct {
	// number is the low bits of the mark up to which it has them all, and beyond is as in lane.Pool.Beyond.
	number uint16
	beyond uint64
}

// has reports whether the sender has told us that it has a sub-block.
func (e *echo) has(ref chain.Ref) bool {
	ahead, told := e.ahead(ref.Lane, ref.Mark)
	return told && (ahead >= 0 || e.allReceived[ref.Lane].beyond>>(-ahead-1)&1 == 1)
}

// ahead returns by how many sub-blocks the sender's copy of a lane reaches beyond a mark, if it has told us.
func (e *echo) ahead(lane chain.Validator, mark chain.Mark) (subBlocks int, told bool) {
	if int(lane) >= len(e.allReceived) {
		return 0, false
	}
	return int(int16(e.allReceived[lane].number - uint16(mark.Number))), true
}

// encode leaves out the echo. Every validator sends about 400 statuses a second, so the numbers are packed.
func (s *status) encode() []byte {
	b := appendVarints(appendNumbers([]byte{kindStatus}, s.Boot), micros(s.SentAt), micros(s.Reach),
		uint64(s.term), uint64(s.last.Term), s.last.Index, uint64(s.fence), s.locked, uint64(s.protocol), uint64(s.nextKey))
	b = chain.AppendBool(chain.AppendBool(append(s.lane.append(b), byte(s.trust)), s.stalled), s.fit)
	b = append(s.load.Append(s.Clock.Append(b)), byte(len(s.votes)))
	for _, vote := range s.votes {
		b = append(append(appendVarints(b, uint64(vote.Term), vote.Seq), vote.Hash[:]...), vote.signature[:]...)
	}
	return b
}

func (e echo) append(b []byte) []byte {
	b = spread.AppendMark(appendVarints(appendNumbers(b, e.Boot), micros(e.SentAt), micros(e.Held), micros(e.Queued), micros(e.lateness)), e.received)
	b = append(b, byte(len(e.allReceived)))
	for _, h := range e.allReceived {
		b = binary.AppendUvarint(binary.BigEndian.AppendUint16(b, h.number), h.beyond)
	}
	return b
}

func (s *status) Read(d *chain.Decoder) {
	s.Boot, s.SentAt, s.Reach = d.Uint64(), readMicros(d), readMicros(d)
	s.term, s.last = readTerm(d), raftlog.Place{Term: readTerm(d), Index: d.Uvarint()}
	s.fence, s.locked, s.protocol = chain.Round(d.Uvarint()), d.Uvarint(), chain.Protocol(d.Uvarint())
	s.nextKey, s.lane = fingerprint(d.Uvarint()), readLaneEnd(d)
	s.trust, s.stalled, s.fit = diskTrust(d.Uint8()), d.Bool(), d.Bool()
	s.Clock.Read(d)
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
	s.echo = echo{Echo: membership.Echo{Boot: d.Uint64(), SentAt: readMicros(d), Held: readMicros(d), Queued: readMicros(d)}, lateness: readMicros(d), received: spread.ReadMark(d)}
	for range d.Uint8() {
		s.echo.allReceived = append(s.echo.allReceived, holding{uint16(d.Uint8())<<8 | uint16(d.Uint8()), d.Uvarint()})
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
}

func (c *Core) review() {
	if c.roster.ReviewDue(c.now.Steady) {
		c.reviewPeers()
		c.reviewSharing()
		c.exchange.tellDistances(c.now.Steady)
	}
}

func (c *Core) reviewPeers() {
	c.roster.review(c.now.Steady, c.disk.syncTime)
	c.clock.Update(c.now, c.timeFloor(), c.roster.ClockReadings(), c.resuming())
}

func (c *Core) stance() stance {
	s := stance{promises: c.disk.durable, fence: c.rejoin.fence, stalled: c.stalled(), fit: c.fit()}
	if !c.hasBase() { // what we remember may be of another chain
		s.trust, s.fence, s.fit = diskEmpty, 0, false
	}
	return s
}

// statusInterval is short during a failover, which waits for statuses and has no votes to repeat them.
func (c *Core) statusInterval(s stance) time.Duration {
	if (s.stalled || s.term == s.term.Round().Start()) && c.roster.HasMajority() && !c.linksAreFull() && !c.fetcher.Busy() {
		return 2 * reorderTime
	}
	return membership.HeartbeatInterval
}

func (c *Core) tellPeers() {
	stance := c.stance()
	if !c.gossip.news && !stance.newsSince(c.gossip.told) && c.now.Steady-c.gossip.toldAt < c.statusInterval(stance) {
		return
	}
	c.gossip.told, c.gossip.toldAt, c.gossip.news = stance, c.now.Steady, false
	c.gossip.toldLoad = c.loads.own
	body := slices.Clip((&status{
		Heartbeat: membership.Heartbeat{Boot: c.Boot, SentAt: c.now.Steady, Clock: c.clock.Report(c.now, c.timeFloor()), Reach: c.roster.Reach},
		stance:    stance, locked: c.locked().Seq, protocol: c.Replica.Protocol(), nextKey: c.seat.nextKey(c.Key),
		lane: c.own.announced(chain.SlotAt(c.chainTime())), load: c.loads.own, votes: c.ownVotes(),
	}).encode())
	c.gossip.untoldVotes = 0
	received := c.received()
	holdings := make([]holding, len(received))
	for v, mark := range received {
		holdings[v] = holding{uint16(mark.Number), c.pool.Beyond(chain.Validator(v), mark)}
	}
	for v, peer := range c.roster.others() {
		echo := echo{Echo: peer.EchoAt(c.now.Steady), received: received[v], lateness: c.loads.Lateness(c.now.Steady, v)}
		if v == c.log.Term().Proposer() || v == c.head().Next || c.linksAreFull() {
			echo.allReceived = holdings
		}
		c.Host.Send(v, Heartbeat, echo.append(body))
	}
}

func (c *Core) onStatus(from chain.Validator, s *status, arrived time.Duration) {
	for _, vote := range s.votes {
		c.onVote(from, vote)
	}
	silence := arrived - c.roster.peers[from].HeardAt
	if c.shuns(from) || !c.roster.Hear(from, s.Heartbeat, s.echo.Echo, arrived) {
		return
	}
	c.roster.peers[from].status = *s
	c.fetcher.HearStatus(from, s.locked, s.load.Backlog)
	if silence > membership.SilenceLimit && silence < arrived && (silence > membership.EchoLimit || !c.linksAreFull()) {
		c.gossip.news = true // it cannot count on us before it has our echo
		c.roster.peers[from].absentAt = arrived
	}
	// Chain time is the same everywhere, so it tells how late our lane is in that one direction.
	due := time.Unix(0, int64(s.Clock.Chain-c.roster.peers[from].Distance()/2))
	c.loads.Hear(from, s.load, admission.Acknowledgement{
		Received: s.echo.received, Lateness: s.echo.lateness, Due: due, InTouchSince: due.Add(c.roster.peers[from].absentAt - arrived),
	})
	c.joinRound(s.term)
}
