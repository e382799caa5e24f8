package sim

import (
	"fmt"
	"slices"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/reference"
)

// The record knows every partial block that was ever signed and every vote
// that was ever sent, whether or not it arrived. So it knows every certificate
// that anyone could assemble, and checks that they all lock one chain.
type record struct {
	keys      keyTrail
	w         *world
	partials  map[chain.Hash]*partial
	locked    []*partial // by seq
	proposals []*partial
	voters    map[chain.Ballot]map[chain.Validator]bool
	// settlements lists where each purchase was settled, on any branch.
	settlements map[chain.ID][]settlement
	// outage says that no validator has been left to vouch for the others since the last lock.
	outage bool
	rows   sharedRows
}

type settlement struct {
	in      *partial
	receipt api.Receipt
}

// A partial is a partial block, with what the model makes of it.
type partial struct {
	chain.Header
	parent    *partial
	subBlocks []*subBlock
	marks     []chain.Mark
	ledger    *reference.Ledger
	// paid holds its paid receipts, in runs that have refunds.
	paid []*chain.Receipt
	// forged says that it or an ancestor holds a payment that its payer did not sign.
	forged bool
	// outside says that a node may lock it, though it is not in the chain. It is then either of a second
	// chain from the genesis.
	outside bool
	// lockedAside says that it is locked on the other side of a fork, or only by a successor.
	lockedAside bool
	// committee is that of its epoch. next is set once an act has changed the validators in its block.
	committee, next *committee
	proposedAt      time.Duration
	// lockedAt and lockedIn are when, and in which term, a majority first signed it or a descendant.
	lockedAt time.Duration
	lockedIn chain.Term
}

func (p *partial) String() string {
	return fmt.Sprintf("#%d (%d.%d, term %v, %x)", p.Seq, p.Block, p.Part, term(p.Term), p.Hash[:2])
}

// successors returns the committee that may build on p.
func (p *partial) successors() *committee {
	if p.Closes && p.next != nil {
		return p.next
	}
	return p.committee
}

// extends reports whether the chain that ends at p includes other.
func (p *partial) extends(other *partial) bool {
	for p.Seq > other.Seq {
		p = p.parent
	}
	return p == other
}

// endsEpochBefore reports whether p is the last partial block of its epoch, on the chain that ends at later.
// A validator that finds only peers who have yet to lock p cannot tell whether anyone has. It must help
// them, which can lock nothing new. It still may not answer clients until it has caught up.
func (p *partial) endsEpochBefore(later *partial) bool {
	return p.successors() != p.committee && later.extends(p)
}

// final returns the end of the last block that is closed at p.
func (p *partial) final() *partial {
	for !p.Closes {
		p = p.parent
	}
	return p
}

func newRecord(w *world) record {
	origin := &partial{Header: w.genesis.Network.Origin().Header, marks: make([]chain.Mark, w.size), committee: w.operators.committees[0]}
	origin.ledger = w.openingLedger()
	return record{
		w: w, partials: map[chain.Hash]*partial{origin.Hash: origin}, locked: []*partial{origin},
		voters: map[chain.Ballot]map[chain.Validator]bool{}, settlements: map[chain.ID][]settlement{}, rows: sharedRows{},
	}
}

func (r *record) origin() *partial { return r.locked[0] }
func (r *record) tip() *partial    { return r.locked[len(r.locked)-1] }

func (r *record) isLocked(p *partial) bool {
	return p.lockedAside || p.Seq <= r.tip().Seq && r.locked[p.Seq] == p
}

// lockedFor returns how long ago a seq was locked, or 0 if it is not.
func (r *record) lockedFor(seq uint64) time.Duration {
	if seq > r.tip().Seq {
		return 0
	}
	return r.w.now - r.locked[seq].lockedAt
}

func (r *record) find(hash chain.Hash) *partial {
	p := r.partials[hash]
	if p == nil {
		r.w.fail("nobody stored partial block %v", hash)
	}
	return p
}

// learn takes an encoded chain.Whole that is being stored on a disk.
func (r *record) learn(row []byte, on *disk) *partial {
	var header chain.Header
	header.Read(chain.NewDecoder(row))
	if known := r.partials[header.Hash]; known != nil {
		return known
	}
	if on.onSecondChain(header.Term) {
		if r.w.reached[SecondChain]++; r.w.secondChain.barredBy != "" {
			r.w.fail("v%d begins a second chain, although %s", header.Proposer(), r.w.secondChain.barredBy)
		}
		r.partials[header.Hash] = &partial{Header: header, parent: r.find(header.Parent), outside: true}
		return r.partials[header.Hash]
	}
	whole, err := chain.Decode[chain.Whole](row)
	if err != nil {
		r.w.fail("a stored partial block does not decode: %v", err)
	}
	parent := r.find(header.Parent)
	if on.endedAt != nil {
		r.w.fail("v%d proposes after the end", header.Proposer())
	}
	if parent.outside {
		r.w.fail("v%d builds on %v, which is of a second chain", header.Proposer(), parent)
	}
	p := &partial{Header: header, parent: parent, marks: slices.Clone(parent.marks), ledger: parent.ledger.Clone(), proposedAt: r.w.now}
	r.w.say("v%d proposes %v on %x with %d payments", p.Proposer(), p, p.Parent[:2], p.Count)
	for _, other := range r.proposals {
		if other.Term == p.Term && other.Seq == p.Seq && !r.w.split.doubles(r.w.validators[p.Proposer()]) {
			r.w.fail("v%d signed both %v and %v", p.Proposer(), other, p)
		}
	}
	for _, locked := range slices.Backward(r.locked) {
		if r.checkKept(locked, p); locked.lockedIn < p.Term {
			break // and so it has all before
		}
	}
	r.partials[p.Hash], r.proposals = p, append(r.proposals, p)
	r.w.chainClock.checkProposal(p)
	r.checkNumbering(p)
	r.checkEpoch(p)
	r.execute(p, whole.SubBlocks)
	if p.forged = parent.forged || slices.ContainsFunc(whole.SubBlocks, r.w.holdsForgery); p.forged {
		r.w.reached[Forgery]++
	}
	if w := r.w; p.successors() != p.committee {
		if w.reach(EndOfEpoch, w.validators[p.Proposer()]); w.weather == stormy && w.chance(0.15) {
			w.hideEpoch(p)
		}
	}
	return p
}

func (r *record) vote(voter *process, ballot chain.Ballot) {
	if voter.disk.onSecondChain(ballot.Term) {
		return
	}
	w, voters := r.w, r.voters[ballot]
	if voters == nil {
		voters = map[chain.Validator]bool{}
		r.voters[ballot] = voters
	}
	if voters[voter.index] {
		return
	}
	p := r.find(ballot.Hash)
	switch {
	case p.committee == nil:
		w.fail("%s votes for %v, which is of a second chain", voter.name, p)
	case ballot.Term.Epoch() != p.committee.epoch || !slices.Contains(voter.publicKeys(), p.committee.keys[voter.index]):
		w.fail("%s votes for %v, in term %v, without a seat in its epoch", voter.name, p, term(ballot.Term))
	case voter.disk.stored[p.Hash] > voter.disk.durable:
		w.fail("%s votes for %v before it is synced", voter.name, p)
	case voter.disk.endedAt != nil && !voter.disk.endedAt.extends(p):
		w.fail("%s votes for %v after the end", voter.name, p)
	case !p.extends(voter.owed) && !p.endsEpochBefore(voter.owed):
		w.fail("%s votes for %v without %v, which was locked before it started", voter.name, p, voter.owed)
	}
	voters[voter.index] = true
	if len(voters) >= p.committee.majority() && !r.isLocked(p) {
		w.say("a majority has signed %v in term %v", p, term(ballot.Term))
		r.lock(p, ballot.Term)
	}
}

func (r *record) lock(p *partial, in chain.Term) {
	w := r.w
	if !p.extends(r.tip()) {
		r.lockRival(p)
		return
	}
	if p.forged {
		w.fail("%v is locked, with a forged payment in its chain", p)
	}
	if p.parent != r.tip() {
		r.lock(p.parent, in)
	}
	p.lockedAt, p.lockedIn, r.locked = w.now, in, append(r.locked, p)
	for _, proposal := range r.proposals {
		r.checkKept(p, proposal)
	}
	w.operators.locked(p)
	w.judgeLock(p)
	if w.service != nil {
		w.service.locked(p)
	}
	w.chainClock.noteLock()
	if r.outage {
		r.outage = false
		w.reached[ColdRestart]++
	}
}

// checkKept finds a lost lock as soon as a later proposer signs anything without it, whether or not anyone follows.
func (r *record) checkKept(locked, proposal *partial) {
	if proposal.Term > locked.lockedIn && locked.Seq <= r.undisputed().Seq && !proposal.extends(locked) {
		r.w.fail("%v leaves out %v, which was locked in term %v", proposal, locked, term(locked.lockedIn))
	}
}

func (r *record) noteOutage() {
	serves := func(v *validator) bool { return v.serving }
	r.outage = r.outage || r.w.size-r.w.spares > 1 && r.tip().Seq > 0 && !slices.ContainsFunc(r.w.validators, serves)
}
