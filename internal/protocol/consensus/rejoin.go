package consensus

import (
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/lane"
	"kestrel/internal/protocol/raftlog"
)

// stragglerGrace is how long a recovery that must rely on restarted validators
// waits for all the others, in case more disks are old than Forgetful allows.
const stragglerGrace = 1500 * time.Millisecond

// A standing says how far a validator's memory of its promises can be trusted.
type standing uint8

const (
	// blank means that it started on an empty disk, and has not caught up since.
	blank standing = iota
	// restarted means that it started on a disk that may be old, and has not caught up since.
	restarted
	// trusted means that it has caught up since it started.
	trusted
)

// rejoin makes it safe to start on any disk.
//
// Raft assumes that disks never forget, and an old disk looks like any other.
// So no start relies on the disk for what it promised. Instead it finds a fence:
// a round later than any in which an earlier run can have said anything. It takes
// no part below the fence, which keeps any promise that it has forgotten. Above
// the fence it supports only a candidate whose log covers those of enough
// witnesses, which keeps any entry that it has forgotten. An entry from a
// leader above the fence comes with all that was ever committed, and ends the wait.
//
// Rounds pass twice a second, so a healthy network is not disturbed at all.
type rejoin struct {
	bootedAt time.Duration
	blank    bool
	fence    chain.Round // 0 until enough witnesses have answered
	done     bool
}

// DefaultForgetful returns how many old disks a network of this size tolerates when it restarts.
func DefaultForgetful(validators int) int { return (validators + 7) / 8 }

func (c *Core) standing() standing {
	switch {
	case c.rejoin.done:
		return trusted
	case c.rejoin.blank:
		return blank
	}
	return restarted
}

// testimony sums up the stances of the witnesses that have reached a round.
// A live peer's stance echoes our boot, so it was made after our earlier runs had ended.
// enough says that every majority there ever was includes one of them who remembers.
func (c *Core) testimony(since chain.Round) (round chain.Round, last raftlog.Place, enough bool) {
	var witnesses [trusted + 1]int
	c.eachStance(c.credible(), func(_ chain.Validator, r *stance) {
		if r.term.Round() >= since {
			witnesses[r.standing]++
			if round = max(round, r.term.Round()); r.last.Compare(last) > 0 {
				last = r.last
			}
		}
	})
	remember := witnesses[trusted]
	if c.now.Steady-c.rejoin.bootedAt > stragglerGrace {
		remember += max(witnesses[restarted]-c.Forgetful, 0)
	}
	everyone := witnesses[blank]+witnesses[restarted]+witnesses[trusted] == c.Network.Size()
	return round, last, everyone || remember > c.Network.Size()-c.Network.Quorum()
}

// findFence sets the fence. No round opens until a majority has synced the one before,
// so none can be open that is more than one above the witnesses' highest.
func (c *Core) findFence() {
	if c.rejoin.fence != 0 {
		return
	}
	if round, _, enough := c.testimony(0); enough {
		c.rejoin.fence = round + 2
		c.Log.Info("catching up before voting", "from_round", c.rejoin.fence, "locked", c.locked().Seq)
	}
}

// mayJoin reports whether we may answer a leader or a candidate of the round.
func (c *Core) mayJoin(round chain.Round) bool { return c.rejoin.fence != 0 && round >= c.rejoin.fence }

// maySupport reports whether a candidate's log covers all that we may have forgotten.
// Witnesses above the fence can no longer add to a majority of an older round.
func (c *Core) maySupport(candidate raftlog.Place) bool {
	if c.rejoin.done {
		return true
	}
	_, last, enough := c.testimony(c.rejoin.fence)
	return enough && candidate.Compare(last) >= 0 || c.coversTrusted(candidate)
}

// coversTrusted reports whether a log covers those of enough trusted witnesses to meet every
// majority. Then the others' do not matter, and one with a long log cannot keep us out.
func (c *Core) coversTrusted(candidate raftlog.Place) bool {
	covered := 0
	c.eachStance(c.credible(), func(_ chain.Validator, r *stance) {
		if r.standing == trusted && r.term.Round() >= c.rejoin.fence && candidate.Compare(r.last) >= 0 {
			covered++
		}
	})
	return covered > c.Network.Size()-c.Network.Quorum()
}

func (c *Core) finishRejoining() {
	if round := c.log.Last().Term.Round(); !c.rejoin.done && c.mayJoin(round) {
		c.rejoin.done = true
		// The round is above every round of our earlier runs, so it is an epoch that they never used.
		c.own.lane = lane.New(c.Network.ID, c.Self, c.Key, uint64(round))
		c.Log.Info("voting", "round", round, "head", c.head().Seq)
	}
}
