package consensus

import (
	"iter"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/lane"
	"kestrel/internal/protocol/raftlog"
)

// stragglerGrace is how long a recovery that must rely on unproven disks waits for
// all the other validators, in case even more than a minority of the disks are old.
const stragglerGrace = 1500 * time.Millisecond

// smallCommittee is the most validators that may well all get old disks at once, after the network has outgrown them.
// They would be each other's witnesses within milliseconds, so they first give the later validators time to call.
const smallCommittee = 3

// diskTrust says how far a validator can rely on its disk for what it has promised.
type diskTrust uint8

const (
	// diskEmpty means that the validator started without data, and has not caught up since.
	diskEmpty diskTrust = iota
	// diskNew means that it is empty, but holds an operator's unused permission for the network's first start.
	diskNew
	// diskUnproven means that it started on a disk that may be an old copy, and has not caught up since.
	diskUnproven
	// diskProven means that it started on a disk that has forgotten nothing, and has not caught up since.
	diskProven
	// diskRejoined means that it has caught up since it started, and votes.
	diskRejoined
)

// A SyncMarker records how far a validator's process has synced its disk. The driver saves one after
// each sync and before it calls Synced, in a place that outlives the process but is in no backup,
// such as the host's memory. A disk that is as new as the marker has forgotten no promise.
type SyncMarker struct {
	Boot   uint64
	Ticket Ticket
}

// covers reports whether a disk whose last write was m holds all that was synced at the other marker.
func (m SyncMarker) covers(other SyncMarker) bool {
	return m.Boot == other.Boot && m.Ticket >= other.Ticket
}

// MarkerLifetime is how long a marker counts after it was last written. A validator that moves to
// another host and later back finds a marker and a disk that agree, and are both old. A process that
// hung for longer before it was restarted is unproven too, since it may have been replaced elsewhere meanwhile.
const MarkerLifetime = 15 * time.Second

// A Predecessor is what the previous process on this host left behind, if it was written within MarkerLifetime.
type Predecessor struct {
	SyncMarker
	// ChainTime is the present time by its clock, or zero if that was not running.
	ChainTime time.Time
}

// rejoin makes it safe to start on any disk.
//
// Raft assumes that disks never forget, but an old copy of a disk looks like any other. So a
// validator that starts asks the others, its witnesses, and finds a fence: a round later than
// any in which an earlier run of it can have said anything. It takes no part below the fence,
// which keeps any promise that it has forgotten. Above the fence it supports only a candidate
// whose log covers those of its witnesses, which keeps any entry that it has forgotten. An entry
// from a leader above the fence comes with all that was ever committed, and ends the wait.
//
// Rounds pass twice a second, so a healthy network is not disturbed at all.
type rejoin struct {
	bootedAt time.Duration
	trust    diskTrust
	fence    chain.Round // 0 until enough witnesses have answered
	// confirmed says that we have counted the votes for a partial block from above the fence, and have forgotten
	// nothing since. Any epoch that descends from that partial block began within our memory.
	confirmed bool
}

func (r *rejoin) done() bool { return r.trust == diskRejoined }

// A testimony sums up what a set of witnesses say.
type testimony struct {
	// count says how many of them have each kind of disk.
	count [diskRejoined + 1]int
	total int
	// round is the highest of their rounds, and last the end of the longest of their logs.
	round chain.Round
	last  raftlog.Place
}

func (t *testimony) add(witness *stance) {
	t.count[witness.trust]++
	t.total++
	t.round = max(t.round, witness.term.Round())
	if witness.last.Compare(t.last) > 0 {
		t.last = witness.last
	}
}

// missing returns how many more witnesses it takes, at best, before every majority
// that there ever was includes one of them who remembers. Zero means enough.
//
// Every majority shares a member with any set that is larger than a minority. But a whole
// minority of disks may be old, so unproven disks count only beyond that number.
// With 40 validators, that makes 20 witnesses who are sure, or 39 of any but the empty kind.
// If everyone answers, then so do all who remember, and any disk that is not empty counts.
// Empty disks never add up to anything: they may be all that is left of a committee which has since grown.
func (t *testimony) missing(network *chain.Network, countUnproven bool) int {
	minority := network.Minority()
	remember, unproven := t.count[diskProven]+t.count[diskRejoined], t.count[diskUnproven]
	absent := network.Members() - t.total
	if absent == 0 {
		return max(minority+1-remember-unproven, 0)
	}
	if countUnproven {
		remember += max(unproven-minority, 0)
	}
	return min(max(minority+1-remember, 0), absent)
}

// witnesses are the validators whose word counts just now, ourselves included.
// A live peer's stance echoes our boot number, so it was made after our earlier runs had ended.
type witnesses struct {
	network *chain.Network
	stances iter.Seq[*stance]
	now     time.Duration
}

// testimony sums up the witnesses that have reached a round and pass a test.
func (r *rejoin) testimony(w witnesses, since chain.Round, counts func(*stance) bool) (t testimony, missing int) {
	for witness := range w.stances {
		if witness.term.Round() >= max(since, w.network.Epoch.FirstRound()) && counts(witness) {
			t.add(witness)
		}
	}
	return t, t.missing(w.network, w.now-r.bootedAt > stragglerGrace)
}

func anyWitness(*stance) bool { return true }

// findFence sets the fence, and reports whether it could. No round opens until a majority has
// synced the one before, so none can be open that is more than one above the witnesses' highest.
func (r *rejoin) findFence(w witnesses) bool {
	witnesses, missing := r.testimony(w, 0, anyWitness)
	if missing == 0 {
		r.fence = witnesses.round + 2
	}
	return missing == 0
}

// mayJoin reports whether we may answer a leader or a candidate of the round.
func (r *rejoin) mayJoin(round chain.Round) bool { return r.fence != 0 && round >= r.fence }

// maySupport reports whether a candidate's log covers all that we may have forgotten: that is,
// whether it covers the logs of enough witnesses. They must have passed our fence, so that they
// can no longer add to a majority of an older round. One witness with a longer log cannot keep us out.
func (r *rejoin) maySupport(w witnesses, candidate raftlog.Place) bool {
	if r.trust >= diskProven {
		return true
	}
	_, missing := r.testimony(w, r.fence, func(witness *stance) bool { return candidate.Compare(witness.last) >= 0 })
	return missing == 0
}

func (c *Core) witnesses() witnesses {
	return witnesses{c.Network, c.stances(c.credible()), c.now.Steady}
}

// knowsOfChain reports whether there is any sign that the chain has begun: an entry in anyone's log, or a later epoch.
func (c *Core) knowsOfChain() bool {
	for s := range c.stances(c.roster.others()) {
		if s.last.Term.Round() > 0 || s.term.Epoch() > 0 { // the origin is of round 0
			return true
		}
	}
	return c.Network.Epoch > 0
}

// usePermission settles what a permission for the first start is worth. If every validator of the genesis
// has one, or has only just used it, the disk no longer counts as empty. It is not proven either: it may replace
// one that voted for a first entry which nobody shows yet. If the chain exists, the disk is simply empty.
func (c *Core) usePermission() {
	founders, _ := c.rejoin.testimony(c.witnesses(), 0, func(s *stance) bool { return s.trust != diskEmpty })
	if c.knowsOfChain() {
		c.rejoin.trust = diskEmpty
		c.Log.Info("the chain has begun already, so the permission for a first start is void")
	} else if founders.total == c.Network.Members() {
		c.rejoin.trust = diskUnproven
		c.Log.Info("every validator of the genesis is ready for the first start")
	}
}

func (c *Core) findFence() {
	if c.rejoin.trust < diskProven && c.Network.Members() <= smallCommittee && c.now.Steady < c.CalledBy {
		return
	}
	if c.rejoin.trust == diskNew {
		c.usePermission()
	}
	if c.rejoin.fence == 0 && c.rejoin.findFence(c.witnesses()) {
		c.Log.Info("catching up before voting", "from_round", c.rejoin.fence, "locked", c.locked().Seq)
	}
}

// finishRejoining ends the wait once we hold an entry from above the fence, and know the chain's time.
// Only a leader may turn its guess into that time. Everyone else waits to hear it, since an entry can overtake a status.
//
// If our epoch's last block is from below the fence, the next epoch may have begun before we started, and an earlier run
// of us may have spoken in it. We then help to lock that block, but rejoin only in the next epoch.
func (c *Core) finishRejoining() {
	if c.epochIsOver() && !c.rejoin.mayJoin(c.head().Term.Round()) {
		return
	}
	knowsTime := !c.clock.Guessing() || c.log.Leading()
	if round := c.log.Last().Term.Round(); !c.rejoin.done() && c.rejoin.mayJoin(round) && knowsTime {
		c.rejoin.trust = diskRejoined
		c.clock.Start()
		c.gossip.news = true // the others may be waiting for the time
		// The round is above every round of our earlier runs, so it is an epoch that they never used.
		c.own.lane = lane.New(c.Network.ID, c.Self, c.Key, uint64(round))
		c.Log.Info("voting", "round", round, "head", c.head().Seq)
	}
}

// TrustDisk takes an operator's word that the disk has forgotten nothing. If it has, final blocks may be undone.
func (c *Core) TrustDisk() {
	switch {
	case !c.knowsOfChain(): // that word could begin a second chain
	case len(c.waitingFor().Absent) == 0: // this is enough, and the chain then goes on from the longest log of all
		c.rejoin.trust = max(c.rejoin.trust, diskUnproven)
	default:
		c.rejoin.trust = max(c.rejoin.trust, diskProven)
	}
}

// A Wait describes what keeps a validator that has started from voting.
type Wait struct {
	// Missing is how many more validators must answer, at best. It is 0 if the validator waits for none.
	Missing int
	// Absent are the validators that are not in touch. Unsure are those,
	// perhaps with this one, that have restarted and cannot show that their disks are current.
	Absent, Unsure []chain.Validator
	// Empty are those of Unsure that have no data at all, nor a permission for the first start.
	Empty []chain.Validator
	// NoChain says that nobody in touch knows of any block.
	NoChain bool
}

// LacksMajority reports whether too few validators are in touch for the chain to run, whatever their disks hold.
func (w Wait) LacksMajority(network *chain.Network) bool {
	return network.Members()-len(w.Absent) < network.Quorum()
}

// waitingFor returns whom we need to hear from before we may vote.
func (c *Core) waitingFor() (wait Wait) {
	if !c.seat.held || c.rejoin.done() || c.rejoin.trust == diskProven && c.rejoin.fence != 0 {
		return Wait{}
	}
	if _, wait.Missing = c.rejoin.testimony(c.witnesses(), 0, anyWitness); wait.Missing == 0 {
		return Wait{}
	}
	wait.NoChain = !c.knowsOfChain()
	for _, v := range c.Network.Voters() {
		trust := c.roster.peers[v].trust
		if v == c.Self {
			trust = c.rejoin.trust
		}
		switch {
		case v != c.Self && !c.roster.peers[v].Live:
			wait.Absent = append(wait.Absent, v)
		case trust == diskEmpty:
			wait.Empty = append(wait.Empty, v)
			fallthrough
		case trust < diskProven:
			wait.Unsure = append(wait.Unsure, v)
		}
	}
	return wait
}
