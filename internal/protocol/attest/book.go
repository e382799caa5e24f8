package attest

import (
	"maps"
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/spread"
)

// attestationsKept is how many of each validator's latest are kept, for partial blocks that have yet to arrive here.
const attestationsKept = 12

// A Verdict is what a validator has found out for itself about a sub-block's payers.
type Verdict uint8

// The verdicts.
const (
	Unchecked Verdict = iota
	Checking
	Good
	Forged
)

// A Book is one validator's record of who has checked what.
type Book struct {
	self     chain.Validator
	check    func(*chain.SubBlock) bool
	verdicts map[chain.Hash]verdict
	// tail follows the provisional partial blocks, by rising seq.
	tail  []*partial
	heard [chain.MaxValidators][]*Attestation
	// Takeovers counts the sub-blocks that we checked because others had not in time.
	Takeovers uint64
}

type verdict struct {
	Verdict
	lastSlot chain.Slot
}

type partial struct {
	*chain.Header
	// open are the sub-blocks that we may not vote for yet.
	open []openSubBlock
	// share holds what is left to check of our share, and subs all the sub-blocks.
	share, subs []*chain.SubBlock
	needed      int
	// The others get as long as patience from when our own share was done. If we are slow, so are they, and more work would not help.
	patience, sharedAt time.Duration
}

type openSubBlock struct {
	index int
	// checkers are those who have signed or attested it.
	checkers spread.Set
}

// NewBook returns an empty book. Check must start a check whose result comes to Note, or report that it has no room now.
func NewBook(self chain.Validator, check func(*chain.SubBlock) bool) *Book {
	return &Book{self: self, check: check, verdicts: map[chain.Hash]verdict{}}
}

// Verdict returns what we know of a sub-block.
func (b *Book) Verdict(sub *chain.SubBlock) Verdict { return b.verdicts[sub.ID].Verdict }

// Note records the result of a check.
func (b *Book) Note(sub *chain.SubBlock, v Verdict) { b.verdicts[sub.ID] = verdict{v, sub.LastSlot} }

// Require reports whether we have found a sub-block good. It starts the check, if that has not begun.
func (b *Book) Require(sub *chain.SubBlock) bool {
	if b.Verdict(sub) == Unchecked && b.check(sub) {
		b.Note(sub, Checking)
	}
	return b.Verdict(sub) == Good
}

// Signers returns the members whose signatures on a sub-block, and on a header that names it, say that they have checked it.
// An owner's key that has been retired says nothing, since it may have been retired for being stolen.
func Signers(network *chain.Network, header *chain.Header, sub *chain.SubBlock) (signers spread.Set) {
	if header.Term.Epoch() == network.Epoch {
		signers = signers.With(header.Proposer())
	}
	if key, err := network.OwnerOf(sub); err == nil && key == network.Key(sub.Lane) {
		signers = signers.With(sub.Lane)
	}
	return signers
}

// Extend adds a partial block to the tail. Able are the validators that should take a share
// of it, if any, and patience is how long to wait for them.
func (b *Book) Extend(network *chain.Network, whole *chain.Whole, able spread.Set, now, patience time.Duration) {
	p := &partial{Header: &whole.Header, subs: whole.SubBlocks, needed: Needed(network.Members()), patience: patience, sharedAt: now}
	for i, sub := range whole.SubBlocks {
		signers := Signers(network, p.Header, sub)
		missing := p.needed - signers.Len()
		if missing <= 0 {
			continue
		}
		p.open = append(p.open, openSubBlock{i, signers})
		if !able.Has(b.self) || signers.Has(b.self) {
			continue
		}
		// What we have checked already may stand in for a share that is late.
		if b.Verdict(sub) == Good || isShare(b.self, sub, able, signers, network.Size(), missing+spare(network.Members())) {
			p.share = append(p.share, sub)
		}
	}
	b.tail = append(b.tail, p)
	for from, attestations := range b.heard {
		for _, a := range attestations {
			p.count(chain.Validator(from), a)
		}
	}
}

// StopWaiting has the next Step check all that is still open.
func (b *Book) StopWaiting() {
	for _, p := range b.tail {
		p.patience = 0
	}
}

// Hear takes an attestation from a member of the committee. It returns the partial block's seq, if that is in the tail.
func (b *Book) Hear(from chain.Validator, a *Attestation) (seq uint64, held bool) {
	for _, p := range b.tail {
		if p.count(from, a) {
			return p.Seq, true
		}
	}
	b.heard[from] = append(b.heard[from][max(len(b.heard[from])-attestationsKept+1, 0):], a)
	return 0, false
}

func (p *partial) count(from chain.Validator, a *Attestation) bool {
	if a.Partial != p.Hash {
		return false
	}
	for i := range p.open {
		if sub := &p.open[i]; a.covers(sub.index) {
			sub.checkers = sub.checkers.With(from)
		}
	}
	return true
}

// Step starts the checks that are due, and returns the attestations to send to all validators.
func (b *Book) Step(now time.Duration) (attestations []*Attestation) {
	for _, p := range b.tail {
		if len(p.share) > 0 {
			if p.share, p.sharedAt = slices.DeleteFunc(p.share, b.Require), now; len(p.share) == 0 {
				attestations = append(attestations, b.attest(p))
			}
		}
		p.open = slices.DeleteFunc(p.open, func(open openSubBlock) bool {
			sub := p.subs[open.index]
			if open.checkers.Len() >= p.needed {
				return true
			}
			if now >= p.sharedAt+p.patience && b.Verdict(sub) == Unchecked {
				if b.Require(sub); p.patience > 0 {
					b.Takeovers++
				}
			}
			return b.Verdict(sub) == Good
		})
	}
	return attestations
}

func (b *Book) attest(p *partial) *Attestation {
	a := &Attestation{Partial: p.Hash, Checked: make([]byte, (len(p.subs)+7)/8)}
	for i, sub := range p.subs {
		if b.Verdict(sub) == Good {
			a.Checked[i/8] |= 1 << (i % 8)
		}
	}
	return a
}

// Cleared returns the seq up to which the chain holds no forged payment, given that it holds none up to the locked one.
func (b *Book) Cleared(locked uint64) uint64 {
	for _, p := range b.tail {
		if p.Seq != locked+1 || len(p.open) > 0 {
			break
		}
		locked++
	}
	return locked
}

// FirstForged returns the header of the earliest partial block in the tail that we know to hold a forged payment, or nil.
func (b *Book) FirstForged() *chain.Header {
	for _, p := range b.tail {
		if slices.ContainsFunc(p.subs, func(sub *chain.SubBlock) bool { return b.Verdict(sub) == Forged }) {
			return p.Header
		}
	}
	return nil
}

// Keep drops the partial blocks that are not above locked, or are above head.
func (b *Book) Keep(locked, head uint64) {
	b.tail = slices.DeleteFunc(b.tail, func(p *partial) bool { return p.Seq <= locked || p.Seq > head })
}

// ForgetAttestations drops those that wait for their partial block. A new committee must not count the word of a seat's former key.
func (b *Book) ForgetAttestations() { clear(b.heard[:]) }

// Forget drops the verdicts on sub-blocks whose last slot is before this one.
func (b *Book) Forget(slot chain.Slot) {
	maps.DeleteFunc(b.verdicts, func(_ chain.Hash, v verdict) bool { return v.lastSlot < slot })
}
