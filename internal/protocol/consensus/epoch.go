package consensus

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/protocol/catchup"
	"kestrel/internal/protocol/raftlog"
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
	// held says that one of them is the seat's, and that the replica can follow the epoch. Otherwise we do nothing.
	held bool
	// stopped says that we have consented to a restart of the chain. We then only help others to catch up with us.
	stopped bool
	asker   catchup.EpochAsker
}

// A fingerprint is the start of a key, and never 0. It is enough to catch a mistake, and keeps statuses short.
type fingerprint uint32

func fingerprintOf(key chain.PublicKey) fingerprint {
	return fingerprint(binary.BigEndian.Uint32(key[:])) | 1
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
	c.seat.keys, c.gossip.news = append(c.seat.keys, key), true
	c.followEpoch()
	c.takeSeat()
}

// followEpoch acts on whatever the replica has learned. It must not be called in the middle of a step.
func (c *Core) followEpoch() {
	if latest := c.Replica.Network(); latest != c.Network {
		if c.seat.held { // the last words of this key, or in this epoch: the others may need our vote
			c.flushLane()
			c.gossip.news = true
			c.tellPeers()
		}
		c.Network = latest
		c.takeSeat()
	}
}

func (c *Core) takeSeat() {
	i := slices.IndexFunc(c.seat.keys, func(key chain.PrivateKey) bool { return key.Public() == c.Network.Key(c.Self) })
	obstacle := c.Replica.Obstacle()
	c.seat.stopped = i >= 0 && errors.Is(obstacle, replica.ErrConsented) && c.log.Term().Epoch() == c.Network.Epoch
	if i < 0 || obstacle != nil {
		c.seat.held = false
		c.distrustDisk() // another machine may now speak for the seat, with a key that is later moved here
		return
	}
	key := c.seat.keys[i]
	if c.own.lane != nil && key.Public() != c.Key.Public() {
		c.own.lane.Rekey(key, uint64(c.Network.Epoch.FirstRound()))
	}
	c.seat.held, c.Key = true, key
	if c.log.Term().Epoch() < c.Network.Epoch {
		c.fitCommittee()
		c.enterEpoch()
	}
}

// distrustDisk makes the validator rejoin, as if it had started on a disk that may be old.
func (c *Core) distrustDisk() {
	c.rejoin, c.own.lane = rejoin{bootedAt: c.rejoin.bootedAt, trust: min(c.rejoin.trust, diskUnproven)}, nil
}

// fitCommittee tells all that counts validators about the latest committee.
func (c *Core) fitCommittee() {
	size, quorum, resizing := c.Network.Size(), c.Network.Quorum(), c.Network.Size() != len(c.roster.peers)
	c.roster.fit(c.Network)
	c.loads.Fit(size, quorum)
	c.checks.ForgetAttestations()
	c.pool.Fit(size, func(sub *chain.SubBlock) bool { return c.Network.Admits(sub, c.Network.Epoch) })
	c.clock.Quorum, c.tally = quorum, resized(c.tally, size)
	for i, partial := range c.partials {
		c.partials[i] = c.withEveryLane(partial)
	}
	if resizing {
		c.connectToRoster()
	}
}

// withEveryLane returns a copy of a partial block with a mark for each of the latest epoch's lanes.
// That of an earlier epoch may then no longer match its header, and is only good to build on.
func (c *Core) withEveryLane(partial *chain.Partial) *chain.Partial {
	fitted := *partial
	if fitted.Marks != nil {
		fitted.Marks = resized(fitted.Marks, c.Network.Size())
	}
	return &fitted
}

// resized cuts a list to a length, or copies it with zeros added.
func resized[S ~[]T, T any](list S, length int) S {
	if length <= len(list) {
		return list[:length]
	}
	return slices.Concat(list, make(S, length-len(list)))
}

// enterEpoch joins the latest epoch's Raft group.
//
// A validator that has rejoined stays so, and the chain does not pause: finishRejoining has made sure that no
// later epoch had begun when this process started. That says nothing of a restart, which needs no block.
// And it took the word of witnesses, who may all have forgotten the same later epochs. So the chain
// itself must bear it out: we have confirmed a partial block that the base has to descend from.
// To hold the base is not enough, since anyone can be sent that as history.
func (c *Core) enterEpoch() {
	committee, start := c.Network.Committee, c.Network.Epoch.FirstRound().Start()
	if restart := c.Network.LastRestart(); restart != nil && restart.Epoch > c.log.Term().Epoch() || !c.rejoin.confirmed {
		c.distrustDisk()
	}
	if !c.rejoin.done() {
		c.rejoin.fence = 0
	}
	tail := c.log.Tail()
	if base := &committee.Base; c.holds(base.Seq, base.Hash) {
		if base.Seq > c.locked().Seq {
			c.lock(committee.Proof.Certificate)
		}
		c.revoke(base.Seq, start)
		tail = nil
	}
	c.log = raftlog.New(committee.Voters(), c.Self, start, raftlog.PlaceOf(&c.locked().Header), tail)
	c.turn.progressAt, c.turn.holding, c.disk.dirty = c.now.Steady, 0, true
	c.counts.Epochs++
}

// Consent is as in replica.Writer. It must not be called in the middle of a step.
func (c *Core) Consent(restart *chain.EpochProof, dryRun bool) (api.Consent, error) {
	c.followEpoch()
	// The base may have been locked by a node that is gone. Once we have locked it too, the others can catch up with us.
	if base := restart.Certificate; c.seat.held && !c.forks.halted() && base.Seq > c.locked().Seq && c.holds(base.Seq, base.Hash) && c.Network.VerifyCertificate(base) == nil {
		c.lock(base)
	}
	c.commit()
	ahead := 0
	for _, p := range c.roster.living() {
		if p.locked > restart.Certificate.Seq {
			ahead++
		}
	}
	if ahead >= c.Network.Quorum() && c.hears(c.Self) && !c.forks.halted() {
		return api.Consent{}, fmt.Errorf("%w: the chain has moved on, and a majority of the validators is in touch", replica.ErrNoConsent)
	}
	consent, err := c.Replica.Consent(restart, c.seat.keys, dryRun)
	c.followEpoch()
	c.takeSeat()
	return consent, err
}

// hasBase reports whether we have locked all that came before our epoch.
func (c *Core) hasBase() bool { return c.locked().Seq >= c.Network.Base.Seq }

// epochIsOver reports whether the head is the last partial block of our epoch. All that remains is to lock it.
func (c *Core) epochIsOver() bool {
	return c.head().Term.Epoch() == c.Network.Epoch && c.Replica.Head().EndsEpoch()
}

// opensEpoch reports whether a term is the one in which validators enter an epoch. Its
// round belongs to the successor that the base names, as in any handover.
func (c *Core) opensEpoch(term chain.Term) bool {
	return c.Network.Epoch > 0 && term == c.Network.Epoch.FirstRound().Start()
}

// firstRound returns the earliest round that can concern this process.
func (c *Core) firstRound() chain.Round { return max(c.rejoin.fence, c.Network.Epoch.FirstRound()) }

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
	if refusal := c.refuseEarlyProtocol(change); refusal != nil || change.AllowHalt {
		return refusal
	}
	readiness, err := change.Readiness(c.Network.Committee, func(v chain.Validator, key chain.PublicKey) bool {
		p := &c.roster.peers[v]
		runs, next := p.Live && p.trust == diskRejoined && p.locked+catchup.RaftReach >= c.locked().Seq, p.nextKey
		if v == c.Self {
			runs, next = true, c.seat.nextKey(c.Key)
		}
		return runs && (key == c.Network.Key(v) || fingerprintOf(key) == next)
	})
	if err != nil || readiness.Acceptable() {
		return nil
	}
	return api.Refusef(api.CodeActNotAllowed, "it would halt the chain: %v. Submit it again once they are ready, or draft it with --allow-halt", readiness)
}

func (c *Core) refuseEarlyProtocol(change *chain.SetValidators) *api.Error {
	if change.Protocol <= c.Network.Protocol {
		return nil
	}
	var lacking []int
	for _, v := range c.Network.Voters() {
		if p := &c.roster.peers[v]; v == c.Self && c.Replica.Protocol() < change.Protocol || v != c.Self && (!p.Live || p.protocol < change.Protocol) {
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
	for v, p := range c.roster.living() {
		if p.term.Epoch() > c.Network.Epoch {
			ahead = append(ahead, v)
		}
	}
	if peer, ok := c.seat.asker.Next(c.now.Steady, ahead); ok {
		c.Host.Send(peer, Urgent, appendNumbers([]byte{kindWantEpochs}, uint64(c.Network.Epoch)))
	}
}

func (c *Core) onWantEpochs(from chain.Validator, want *wantEpochs) {
	if asker := &c.roster.peers[from]; want.known < c.Network.Epoch && !asker.Overdrawn(c.now.Steady) {
		c.Host.Send(from, Reliable, asker.Charge(c.now.Steady, c.Network.ProofsAfter(want.known).Append([]byte{kindEpochs})))
	}
}

func (c *Core) onEpochs(from chain.Validator, m *epochs) {
	if err := c.Replica.Learn(m.EpochProofs...); err != nil && c.Store.Err() == nil {
		c.Reject(from, err)
	}
}

// wantEpochs asks for the proofs of the epochs after one, and epochs is the answer.
type wantEpochs struct {
	unchecked
	known chain.Epoch
}

func (m *wantEpochs) Read(d *chain.Decoder) { m.known = chain.Epoch(d.Uint64()) }

type epochs struct {
	unchecked
	chain.EpochProofs
}
