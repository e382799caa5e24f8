package consensus

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/protocol/catchup"
	"kestrel/internal/protocol/health"
	"kestrel/internal/protocol/wire"
	"kestrel/internal/state/replica"
)

// A seat is the validator's place in the latest committee.
//
// Each epoch has a Raft group of its own, which starts from the epoch's base. A validator enters it as soon as it
// has the epoch's proof, and never speaks in an earlier one again. It takes part only once it has locked the base.
// So every leader's log extends the base, and a validator that has been on another chain is never a voter or a witness.
type seat struct {
	// keys are all that the operator has given us.
	keys []chain.PrivateKey
	// addedAt is when we were given the last of them.
	addedAt time.Duration
	// openAt is when a majority last showed that our epoch had not ended. keyDueBy is when
	// the key must come that a later epoch gives the seat, for our disk to stay proven, or 0.
	openAt, keyDueBy time.Duration
	// held says that one of them is the seat's, and that the replica can follow the epoch. Otherwise we do nothing.
	held  bool
	asker catchup.EpochAsker
}

// A fingerprint is the start of a key's hash, and never 0. It is enough to catch a mistake, and keeps statuses short.
type fingerprint uint32

func fingerprintOf(key chain.PublicKey) fingerprint {
	sum := sha256.Sum256(key[:])
	return fingerprint(binary.BigEndian.Uint32(sum[:])) | 1
}

// nextKey returns the fingerprint of the key that we were given last, or 0 if that is the one in use.
// Only the last counts, because a process that is started again finds no other.
func (s *seat) nextKey(inUse chain.PrivateKey) fingerprint {
	if last := s.keys[len(s.keys)-1].Public(); last != inUse.Public() {
		return fingerprintOf(last)
	}
	return 0
}

// AddKey gives the validator a key, which it uses whenever the committee names that for its seat.
func (c *Core) AddKey(key chain.PrivateKey) {
	c.seat.keys, c.seat.addedAt, c.News = append(c.seat.keys, key), c.Now, true
	c.election.NoteKey(key.Public())
	c.noteKey()
	c.followEpoch()
	c.takeSeat()
}

// noteKeyAtStart does as AddKey, by the last process's deadline.
func (c *Core) noteKeyAtStart() {
	if due := c.log.KeyDueBy; due != 0 && c.Clock.Running() {
		c.seat.keyDueBy = c.Clock.SteadyAt(time.Unix(0, due))
		c.noteKey()
	}
}

// noteKey records that the latest key came in time, if it did. To be without a key that the chain
// has named is no different from a stop of the process, and is forgiven for as long.
func (c *Core) noteKey() {
	if c.seat.addedAt < c.seat.keyDueBy {
		c.log.EarlyKey = c.seat.keys[len(c.seat.keys)-1].Public()
	}
}

// noteOpenEpoch puts the deadline for a key off, whenever a majority shows that our epoch has not ended.
func (c *Core) noteOpenEpoch() {
	if !c.election.Rejoined() || c.log.EpochIsOver() {
		return
	}
	c.seat.openAt = max(c.seat.openAt, c.readIndex.levelAt)
	c.seat.keyDueBy = c.seat.openAt + c.election.MarkerLifetime()
	c.log.KeyDueBy = c.Clock.At(c.seat.keyDueBy).UnixNano()
	c.noteKey()
}

// keyCameFirst reports whether we had the latest key before our epoch ended. The majority's word
// may be a heartbeat older than the key, which is too short a time for another machine to have used that.
func (s *seat) keyCameFirst() bool { return s.addedAt <= s.openAt+health.SilenceLimit }

func (s *seat) find(public chain.PublicKey) int {
	return slices.IndexFunc(s.keys, func(key chain.PrivateKey) bool { return key.Public() == public })
}

// followEpoch acts on whatever the replica has learned. It must not be called in the middle of a step.
func (c *Core) followEpoch() {
	if latest := c.Replica.Network(); latest != c.Network {
		if c.seat.held { // the last words of this key, or in this epoch: the others may need our vote
			c.mempool.Flush()
			c.News = true
			c.tellPeers()
		}
		c.Network = latest
		c.takeSeat()
	}
}

func (c *Core) takeSeat() {
	if c.seat.find(c.log.EarlyKey) < 0 { // an earlier process had it
		c.log.EarlyKey = chain.PublicKey{}
	}
	i, obstacle := c.seat.find(c.Network.Key(c.Self)), c.Replica.Epochs.Obstacle()
	// Only the latest epoch's history can show that an end's signers have been replaced.
	if i >= 0 && c.log.Raft.Term().Epoch() < c.Network.Epoch && c.Replica.Epochs.OnlyEnded() {
		c.leaveSeat(false)
		c.enterEpoch()
	}
	c.election.Stopped = i >= 0 && (errors.Is(obstacle, replica.ErrConsented) || errors.Is(obstacle, replica.ErrEnded)) && c.log.Raft.Term().Epoch() == c.Network.Epoch
	if i < 0 || obstacle != nil {
		c.leaveSeat(obstacle == nil && c.Network.Has(c.Self))
		return
	}
	key := c.seat.keys[i]
	if key.Public() != c.Key.Public() {
		c.mempool.Rekey(key)
		if !c.seat.keyCameFirst() { // our witnesses would know of a machine that has used it
			c.election.Rejoin()
		}
	}
	c.seat.held, c.Key = true, key
	if c.log.Raft.Term().Epoch() < c.Network.Epoch {
		c.enterEpoch()
	}
}

// leaveSeat allows for another machine that now speaks for the seat, with a key that is later moved here.
// If all that we lack is the key, the disk is judged when that comes.
func (c *Core) leaveSeat(lacksKey bool) {
	if lacksKey {
		c.election.Rejoin()
	} else {
		c.election.DistrustDisk()
	}
	c.seat.held = false
	c.mempool.CloseLane()
}

// enterEpoch fits every part to the latest committee.
func (c *Core) enterEpoch() {
	c.Clock.Quorum, c.Clock.Minority = c.Network.Quorum(), c.Network.Minority()
	c.health.Fit(c.Network.Committee)
	c.mempool.Fit()
	if c.Network.Size() != len(c.heard) {
		c.fitCatchUp()
	}
	if c.election.EnterEpoch(); c.election.Rejoined() {
		c.election.BeganAfter = c.seat.openAt
	} else {
		c.mempool.CloseLane()
	}
}

// losesSeat reports whether the open block removes us, so that our lane had better accept no more.
func (c *Core) losesSeat() bool {
	ending := c.Replica.Head().Ending()
	return ending != nil && ending.Epoch > c.Network.Epoch && ending.Touches(c.Self, chain.RemoveValidator)
}

// refuseChange refuses an act that the validators are not ready for, as far as their statuses show.
// Execution cannot know that, so a lane whose owner ignores these rules could still stop the chain, with the operators' signatures.
func (c *Core) refuseChange(act *chain.Act) *api.Error {
	change, ok := act.Change.(*chain.SetValidators)
	if !ok || c.Replica.Head().Governance().Ending(c.Network.Epoch) != nil {
		return nil // if the epoch is ending, the lane says what is wrong
	}
	if err := c.election.Freeze.Check(c.Now); err != nil {
		return api.Refusef(api.CodeActNotAllowed, "%v. Submit the same act again then", err)
	}
	if refusal := c.refuseEarlyProtocol(change); refusal != nil || change.AllowHalt {
		return refusal
	}
	readiness, err := change.Readiness(c.Network.Committee, func(v chain.Validator, key chain.PublicKey) bool {
		p := &c.heard[v]
		seated := c.Network.Until(p.state.Term.Epoch()).Key(v) == c.Network.Key(v) // Otherwise its predecessor sent that status.
		runs := seated && c.health.Peers[v].Live && p.state.CanVote() && p.locked+catchup.RaftReach >= c.log.Locked().Seq
		if v == c.Self {
			runs = !c.log.DiskIsStuck()
		}
		return runs && c.HasLoaded(v, key)
	})
	if err != nil || readiness.Acceptable() {
		return nil
	}
	return api.Refusef(api.CodeActNotAllowed, "it would halt the chain: %v. Submit it again once they are ready, or draft it with --allow-halt", readiness)
}

func changesValidators(sub *chain.SubBlock) bool {
	return slices.ContainsFunc(sub.Payments, func(p chain.Payment) bool { return p.ChangesValidators() })
}

// HasLoaded reports whether a key is a validator's present one, or the next that it last said it holds.
func (c *Core) HasLoaded(v chain.Validator, key chain.PublicKey) bool {
	next := c.heard[v].nextKey
	if v == c.Self {
		next = c.seat.nextKey(c.Key)
	}
	return key == c.Network.Key(v) || fingerprintOf(key) == next
}

func (c *Core) refuseEarlyProtocol(change *chain.SetValidators) *api.Error {
	if change.Protocol <= c.Network.Protocol {
		return nil
	}
	if err := change.CheckSwitch(c.Network.Committee); err != nil {
		return api.Refusef(api.CodeActNotAllowed, "%v", err)
	}
	var lacking []int
	for _, v := range c.Network.Voters() {
		if p := &c.heard[v]; v == c.Self && c.Replica.Epochs.Protocol() < change.Protocol || v != c.Self && (!c.health.Peers[v].Live || p.protocol < change.Protocol) {
			lacking = append(lacking, int(v))
		}
	}
	if 3*len(lacking) < c.Network.Members() {
		return nil
	}
	return api.Refusef(api.CodeActNotAllowed, "more than two thirds of the validators must first run a build with version %d of the protocol; these do not, or are down: %v", change.Protocol, lacking)
}

// askForEpochs asks the peers that are in a later epoch for its proof, in turn.
func (c *Core) askForEpochs() {
	var ahead []chain.Validator
	for v := range c.health.Living() {
		if c.heard[v].state.Term.Epoch() > c.Network.Epoch {
			ahead = append(ahead, v)
		}
	}
	if peer, ok := c.seat.asker.Next(c.Now, ahead); ok {
		c.Send(peer, wire.Urgent, wire.AppendNumbers([]byte{wire.KindWantEpochs}, uint64(c.Network.Epoch)))
	}
}

// wantEpochs asks for the proofs of the epochs after one.
type wantEpochs struct{ known chain.Epoch }

func (m *wantEpochs) Read(d *chain.Decoder) { m.known = chain.Epoch(d.Uint64()) }
