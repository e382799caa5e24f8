// Package seal is a validator's part in sealing: the two rounds by which more than two thirds of the validators
// vouch for each final block, the handover from one committee to the next, and the evidence against those who sign for two chains.
//
// A Sealer is one serial state machine beside the consensus core, which never waits for it. It only reads the locked chain.
// The package is pure. README.md explains the rules and why they are safe.
package seal

import (
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/wire"
	"kestrel/internal/state/replica"
)

const (
	// Interval is the longest that a driver may leave between two steps, and how often a Sealer repeats what has not had its effect.
	Interval = 250 * time.Millisecond
	// window is how many of the latest final blocks are followed, and so how far a validator may lag and still count.
	window = 16
	// mostAtOnce is how many blocks a validator pledges when it has caught up with many.
	mostAtOnce = 4
	// banFor is how long a peer is ignored after a false signature.
	banFor = 2 * time.Second
)

// A Standing is what a Sealer must know of its validator.
type Standing struct {
	// Keys are all that the validator holds, present and past.
	Keys []chain.PrivateKey
	// CaughtUp says that it has rejoined since it started, and holds a lock from after that.
	CaughtUp bool
	// NewKey says that none of those can have signed anything yet.
	NewKey bool
	// Committed is the seq of the latest lock that the store's next sync will make durable.
	Committed uint64
}

// A Sealer signs only what a sync has made safe. So each signature goes through three lists: wanted, syncing and durable.
type Sealer struct {
	replica *replica.Chain
	seals   *replica.Seals
	sender  wire.Sender

	// These are as of the present step.
	now     time.Duration
	own     Standing
	network *chain.Network

	blocks [window]block
	// final is the number of the latest block in that window.
	final uint64

	wanted, syncing, durable []chain.Attestation
	inSync                   bool

	memory   memory
	tally    tally
	peers    [chain.MaxValidators]peer
	repeatAt time.Duration
	partner  partner
	reminder reminder

	handover  handoverState
	testifyAt time.Duration
	// testified is what final was when we last kept the single pledges.
	testified uint64
}

// A block is a final one of our own chain.
type block struct {
	chain.Header
	// stage is the last that we have set out to sign.
	stage chain.Stage
}

type peer struct {
	bannedUntil time.Duration
	// liveUntil is when we no longer count on its link.
	liveUntil time.Duration
	// dueAt is when its next message of each costly kind is heeded.
	dueAt [lastKind + 1]time.Duration
}

// New returns the Sealer of the validator with this replica, and with the note that it saved last.
func New(r *replica.Chain, sender wire.Sender, note Note) *Sealer {
	return &Sealer{replica: r, seals: r.Seals(), sender: sender, network: r.Network(), memory: memory{note: note}}
}

// Step handles peers' messages, and does all that is due. It takes the steady time.
func (s *Sealer) Step(now time.Duration, own Standing, messages []Received) {
	s.now, s.own, s.network = now, own, s.replica.Network()
	if !s.network.Protocol.Rules().Seals {
		s.recall()
		return
	}
	s.followChain()
	for _, m := range messages {
		s.hear(m)
	}
	s.recall()
	s.noteEnd()
	s.pledge()
	s.signDurable()
	s.count()
	s.handOver()
	s.repeat()
	s.testify()
}

// BeginSync reports whether any signature waits for the disk. If so, the driver syncs the store, saves the Note, and then calls Synced and Step.
func (s *Sealer) BeginSync() bool {
	if len(s.wanted) == 0 && !s.memory.unsaved || s.inSync {
		return false
	}
	s.syncing, s.wanted, s.memory.unsaved, s.inSync = s.wanted, nil, false, true
	for i := range s.syncing {
		s.memory.note.extend(&s.syncing[i], s.network)
	}
	return true
}

// Synced says that all which the store had at BeginSync is durable.
func (s *Sealer) Synced() {
	s.durable, s.syncing, s.inSync = append(s.durable, s.syncing...), nil, false
}

// want has an attestation signed after the next sync. Only a disk that hangs lets so many gather that the oldest is given up.
func (s *Sealer) want(a chain.Attestation) {
	if len(s.wanted) == 4*window {
		s.wanted = s.wanted[1:]
	}
	s.wanted = append(s.wanted, a)
}

// stopped reports whether the validator must sign nothing: it has met a fork, consented to a restart, or seen the chain's end.
func (s *Sealer) stopped() bool {
	return s.memory.note.Ended() || s.replica.Forks().Open() != nil || s.replica.Epochs.Obstacle() != nil
}

// seatIn returns our seat in a committee.
func (s *Sealer) seatIn(c *chain.Committee) (chain.Validator, bool) {
	for _, key := range s.own.Keys {
		if seat, ok := c.SeatOf(key.Public()); ok {
			return seat, true
		}
	}
	return 0, false
}

// followChain adds the blocks that have become final to the window.
func (s *Sealer) followChain() {
	if final := s.replica.Tip(chain.Final); final.Block > s.final && final.Seq <= s.own.Committed {
		for h, err := final, error(nil); err == nil && h.Block > s.final && h.Block+mostAtOnce > final.Block; h, err = s.replica.Header(h.Seq - uint64(h.Part)) {
			s.blocks[h.Block%window] = block{Header: *h}
		}
		s.final = final.Block
	}
}

// pledge sets out to pledge the latest blocks.
func (s *Sealer) pledge() {
	for _, b := range s.unsealed() {
		if b.stage == 0 && s.own.CaughtUp && s.Sure() && b.Block+mostAtOnce > s.final {
			b.stage = chain.StagePledge
			s.want(chain.Attestation{Stage: b.stage, Header: b.Header})
		}
	}
}

// recent returns the window's blocks after a number that are of the latest epoch, the oldest first. A validator never signs for a block of an earlier one.
func (s *Sealer) recent(after uint64) (blocks []*block) {
	for n := max(after, s.final-min(s.final, window)) + 1; n <= s.final; n++ {
		if b := &s.blocks[n%window]; b.Block == n && b.Term.Epoch() == s.network.Epoch {
			blocks = append(blocks, b)
		}
	}
	return blocks
}

func (s *Sealer) unsealed() []*block { return s.recent(s.seals.Block()) }

// signDurable is the only place that signs. It judges the validator's standing again, since that may have changed during the sync.
func (s *Sealer) signDurable() {
	durable := s.durable
	if s.durable = nil; s.stopped() {
		return
	}
	for _, a := range durable {
		signers := s.network.CommitteeOf(a.Epoch())
		seat, key, ok := s.signerIn(signers)
		if !ok || a.Stage != chain.StageHandover && (!s.own.CaughtUp || signers != s.network.Committee) {
			continue
		}
		vote := chain.Vote{Voter: seat, Signature: key.Sign(a.Digest(s.network.ID, signers))}
		if a.Stage == chain.StageHandover {
			s.keepOwnHandover(&a, vote)
			continue
		}
		m := &signature{stage: a.Stage, block: a.Header.Block, hash: a.Header.Hash, signature: vote.Signature}
		s.tally.add(seat, m)
		s.broadcast(wire.Heartbeat, m.encode())
		s.repeatAt = s.now + Interval
	}
}

// count acts on each supermajority that has gathered. A failure of the store stops the node by way of Store.Err.
func (s *Sealer) count() {
	if s.seals.Handovers.Lacking() != nil {
		return
	}
	for _, b := range s.unsealed() {
		if b.stage == chain.StagePledge {
			if pledges := s.gather(chain.StagePledge, b); pledges != nil && s.seals.Keep(pledges) == nil {
				b.stage = chain.StageSeal
				s.want(chain.Attestation{Stage: b.stage, Header: b.Header})
			}
		}
		if seal := s.gather(chain.StageSeal, b); seal != nil {
			_ = s.seals.Keep(seal)
		}
	}
}

func (s *Sealer) gather(stage chain.Stage, b *block) *chain.Attestation {
	a := &chain.Attestation{Stage: stage, Header: b.Header}
	if enough := s.network.Supermajority(); !s.tally.fill(a, s.network, enough, enough, s.ban) {
		return nil
	}
	return a
}

func (s *Sealer) ban(v chain.Validator) { s.peers[v].bannedUntil = s.now + banFor }

// Awaited returns how many more of its peers' signatures must come before a step can achieve anything. A driver need not wake for fewer.
func (s *Sealer) Awaited() int {
	awaited := s.network.Supermajority()
	for _, b := range s.unsealed() {
		for stage := max(b.stage, chain.StagePledge); stage <= chain.StageSeal; stage++ {
			if lacking := s.network.Supermajority() - s.tally.count(stage, &b.Header, s.network.Committee); lacking > 0 {
				awaited = min(awaited, lacking)
			}
		}
	}
	return awaited
}

// repeat sends our latest pledge and seal again while their blocks are not sealed. Whoever has the seal answers with that.
// It also offers one peer all that we have collected for those blocks.
func (s *Sealer) repeat() {
	seat, ok := s.seatIn(s.network.Committee)
	if !ok || s.now < s.repeatAt || s.stopped() {
		return
	}
	s.repeatAt = s.now + Interval
	s.remind(seat)
	s.choosePartner()
	for stage := chain.StagePledge; stage <= chain.StageSeal; stage++ {
		var latest signature
		for _, b := range s.unsealed() {
			if own := s.tally.find(stage, &b.Header, seat); own != nil {
				latest = own.signature
			}
		}
		if latest.repeated = true; latest.stage != 0 {
			s.broadcast(wire.Heartbeat, latest.encode())
			s.offer(stage, &s.blocks[latest.block%window])
		}
	}
}

func (s *Sealer) broadcast(class wire.Class, message []byte) {
	self, seated := s.seatIn(s.network.Committee)
	for _, v := range s.network.Voters() {
		if v != self || !seated {
			s.sender.Send(v, class, message)
		}
	}
}

// hear blames nobody for an error but a false signature for our own block: the sender may be in another epoch, or on another side of a fork.
func (s *Sealer) hear(m Received) {
	if s.now < s.peers[m.From].bannedUntil {
		return
	}
	switch body := m.body.(type) {
	case *signature:
		s.peers[m.From].liveUntil = s.now + liveFor
		if s.tally.add(m.From, body); body.repeated && body.block <= s.seals.Block() && s.seals.Latest() != nil && s.heeds(m) {
			s.sendAttestation(m.From, s.seals.Latest())
		}
	case *chain.Attestation:
		if s.heeds(m) {
			s.hearAttestation(m.From, body)
		}
	case *handovers:
		if s.heeds(m) {
			s.hearHandovers(m.From, body)
		}
	case *testimony:
		if s.heeds(m) {
			s.hearTestimony(body)
		}
	}
}

// heeds bounds the work that one peer can cause, to about two messages of each kind in an Interval.
func (s *Sealer) heeds(m Received) bool {
	due := &s.peers[m.From].dueAt[m.kind]
	if *due > s.now+Interval {
		return false
	}
	*due = max(*due, s.now) + Interval/2
	return true
}
