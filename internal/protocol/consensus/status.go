package consensus

import (
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/lane"
	"kestrel/internal/protocol/raftlog"
)

const (
	// A vote goes out in a status every partial block, so statusInterval rarely runs out.
	statusInterval = 120 * time.Millisecond
	usualFollowing = 30 * time.Millisecond
	// What piles up while a validator is paused or cut off is no sign of overload. So it counts no
	// backlog of its own after being away for leastPause, or far behind, until recovery has passed.
	leastPause, recovery = time.Second, 2 * time.Second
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
	wall   time.Duration
	stance
	locked uint64     // seq
	mark   chain.Mark // of the sender's latest sub-block
	// reach is how long the sender takes to sync and hear back from a majority.
	reach   time.Duration
	backlog time.Duration
	demand  uint64 // payments a second at the sender's door
	votes   []signedBallot
	echo    echo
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
	if r.standing == trusted && !r.stalled && r.term != r.term.Round().Start() {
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
	b := appendNumbers([]byte{kindStatus}, s.boot, uint64(s.sentAt), uint64(s.wall), uint64(s.term), uint64(s.fence),
		s.locked, s.mark.Epoch, s.mark.Number, uint64(s.reach), uint64(s.backlog), s.demand)
	b = chain.AppendBool(chain.AppendBool(append(s.last.Append(b), byte(s.standing)), s.stalled), s.fit)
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
	s.boot, s.sentAt, s.wall = d.Uint64(), readDuration(d), readDuration(d)
	s.term, s.fence, s.locked = chain.ReadTerm(d), chain.Round(d.Uint64()), d.Uint64()
	s.mark = chain.Mark{Epoch: d.Uint64(), Number: d.Uint64()}
	s.reach, s.backlog, s.demand, s.last = readDuration(d), readDuration(d), d.Uint64(), raftlog.ReadPlace(d)
	s.standing, s.stalled, s.fit = standing(d.Uint8()), d.Bool(), d.Bool()
	s.votes = make([]signedBallot, d.Count(votesKept, 0))
	for i := range s.votes {
		s.votes[i].Read(d)
		d.Fill(s.votes[i].signature[:])
	}
	s.echo = echo{d.Uint64(), readDuration(d), readDuration(d)}
	d.Require(s.standing <= trusted, "unknown standing")
	d.Require(s.last.Term <= s.term, "an entry from a later term")
}

func readDuration(d *chain.Decoder) time.Duration {
	n := d.Uint64()
	d.Require(n < 1<<62, "duration out of range")
	return time.Duration(n)
}

// gossip is what we have told our peers, and the parts of it that the driver supplies.
type gossip struct {
	told       stance
	toldAt     time.Duration
	news       bool // something outside the stance is worth telling at once
	backlog    time.Duration
	demand     uint64
	reviewedAt time.Duration
	// followed holds how long the last two appends took from the socket into the log.
	followed   [2]time.Duration
	followedAt time.Duration
	// sharedAt is the last call of ShareLoad.
	sharedAt, recoverUntil time.Duration
}

// following returns the backlog that the latest appends met, whatever its cause. One
// slow append is a body that had to be fetched, and a healthy one takes up to usualFollowing.
func (g *gossip) following(now time.Duration) time.Duration {
	if now-g.followedAt > chain.SlotDuration {
		return 0
	}
	return min(g.followed[0], g.followed[1]) - usualFollowing
}

// ShareLoad takes this validator's own backlog and its lane's demand, to pass on to its peers,
// and returns what they all know of the chain's load. deep says that the backlog is too much work
// to be a hiccup. In a sudden flood that is known long before any status can get through to say so.
func (c *Core) ShareLoad(backlog time.Duration, deep bool, demand float64) lane.Load {
	g, now := &c.gossip, c.now.Steady
	load := lane.Load{Carried: c.pool.Carried(), Demands: []float64{demand}, Backlog: c.roster.backlog}
	ahead := 0
	for _, p := range c.roster.living() {
		if load.Demands = append(load.Demands, float64(p.demand)); p.locked > c.head().Seq+maxUnlocked {
			ahead++
		}
	}
	// A gap in these calls is a pause. A peer alone could lie about being ahead.
	if g.sharedAt > 0 && now-g.sharedAt > leastPause || ahead > min(c.Network.Size()/4, 1) {
		g.recoverUntil = now + recovery
	}
	if g.sharedAt, g.backlog, g.demand = now, 0, uint64(demand); now < g.recoverUntil || !c.roster.hasMajority() {
		return load
	}
	g.backlog = max(backlog, g.following(now))
	// Otherwise our own backlog may be ours alone. It counts in part, and only as the others begin to have one too.
	own := min(g.backlog/3, 8*c.roster.backlog)
	if deep {
		own = max(own, backlog)
	}
	load.Backlog = max(load.Backlog, own, c.pool.Backlog(c.head().Marks, c.head().Slot))
	return load
}

func (c *Core) review() {
	if c.now.Steady-c.gossip.reviewedAt >= reviewInterval || c.roster.changed {
		c.gossip.reviewedAt = c.now.Steady
		c.roster.review(c.now, c.disk.syncTime)
		c.fillGaps()
	}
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
	body := slices.Clip((&status{
		boot: c.Boot, sentAt: c.now.Steady, wall: max(c.now.Wall, 0), stance: stance, locked: c.locked().Seq,
		mark: c.own.sent, reach: c.roster.reach, backlog: c.gossip.backlog, demand: c.gossip.demand, votes: c.ownVotes(),
	}).encode())
	for v, peer := range c.roster.others() {
		c.Host.Send(v, peer.echoAt(c.now.Steady).append(body))
	}
}

func (c *Core) onStatus(from chain.Validator, s *status, arrived time.Duration) {
	for _, vote := range s.votes {
		c.onVote(from, vote)
	}
	if !c.shuns(from) && c.roster.hear(from, s, arrived) {
		c.joinRound(s.term)
	}
}
