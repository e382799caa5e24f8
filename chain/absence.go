package chain

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// The state root commits to all that was settled in each second that has closed, and to the lasting requests that are paid.
// Both are binary tries of fingerprints, so one page and its path show that a fingerprint is not there.

// The tags of a page of fingerprints, and of [Closed].
const (
	TagPrints Tag = 60
	TagClosed Tag = 61
)

// A Print is the fingerprint of a purchase or a request: bytes 4 to 11 of its id. Two that collide can only deny each other a proof.
type Print uint64

// PrintOf returns the fingerprint of an [ID], or of what [Request.ID] returns.
func PrintOf[T ID | Hash](id T) Print {
	bytes := [32]byte(id)
	return Print(be.Uint64(bytes[4:]))
}

const (
	// PrintBits is the size of a Print, and SecondBits that of an Expiry.
	PrintBits, SecondBits = 64, 32
	// PrintsPerPage is the most that a trie's leaf holds. More are split by their next bit, the highest first.
	PrintsPerPage = 32
)

// AppendPrints appends a page, whose fingerprints are in rising order.
func AppendPrints(b []byte, page []Print) []byte {
	for _, p := range page {
		b = be.AppendUint64(b, uint64(p))
	}
	return b
}

// PrintsLeaf returns the leaf for an encoded page. That of an empty one is zero.
func PrintsLeaf(page []byte) Hash {
	if len(page) == 0 {
		return Hash{}
	}
	return TagPrints.Sum(page)
}

// PrintsBranch is [Branch] in a trie of fingerprints, where all that is empty is zero.
func PrintsBranch(left, right Hash) Hash {
	if left == (Hash{}) && right == (Hash{}) {
		return Hash{}
	}
	return Branch(left, right)
}

// ClosedThrough returns the latest expiry that no later slot allows.
func (s Slot) ClosedThrough() Expiry { return (s + 1).Second() }

// Closed is what proofs of absence rest on.
type Closed struct {
	// From and Through are the first and the last expiry that Seconds covers.
	From    Expiry `json:"from"`
	Through Expiry `json:"through"`
	// Seconds is the root of a tree with a leaf for every expiry. That is the root of the trie of the
	// purchases that were paid or declined with it, and of the paid requests that have it and are not lasting.
	Seconds Hash `json:"seconds"`
	// Lasting is the root of the trie of the lasting requests that have a record in [RequestTable].
	Lasting Hash `json:"lasting"`
}

// Hash returns [State.Closed].
func (c *Closed) Hash() Hash {
	if c.From == 0 {
		return Hash{}
	}
	return TagClosed.Sum(be.AppendUint32(be.AppendUint32(nil, uint32(c.From)), uint32(c.Through)), c.Seconds[:], c.Lasting[:])
}

// EndMargin is how long a lasting request's record must outlast an ended chain's base, to count in [ParentChain.Closed].
// A node that ran on beyond the base has not yet swept those.
const EndMargin = Expiry(24 * time.Hour / time.Second)

// FirstProven returns [Closed.From] for a chain that takes up [Rules.ProvesAbsence] after a slot. The ledger still remembers
// the purchases that could execute later, so those count, unless their requests may have been paid without leaving a record.
func (c *Committee) FirstProven(after Slot) Expiry {
	first := after.ClosedThrough() + 1
	if c.GuardedFrom == 0 {
		return first
	}
	return max(first, (c.GuardedFrom-1).ClosedThrough()+1+Expiry(MaxLifetime/time.Second))
}

// ProvenFrom returns [Closed.From] as the known epochs give it, or Never if none of them proves absence.
func (n *Network) ProvenFrom() Expiry {
	for _, c := range n.committees {
		if c.Protocol.Rules().ProvesAbsence {
			return c.FirstProven(c.Base.Slot)
		}
	}
	return Never
}

// ProvesAbsence reports whether the known epochs promise a proof for a purchase that expires then without having been settled.
func (n *Network) ProvesAbsence(expiry Expiry) bool {
	return expiry != Never && expiry >= n.ProvenFrom()
}

// An Absence is the claim that a purchase was never settled, or a request never paid, and that it never will be.
type Absence struct {
	Print  Print
	Expiry Expiry
	// ForgottenAt is that of a lasting request, and otherwise zero.
	ForgottenAt Expiry
}

// ErrNoAbsence is wrapped by the error about something whose absence no chain can prove.
var ErrNoAbsence = errors.New("only a purchase, or a request that is paid once, has a proof of absence")

// ErrPresent is the ErrProof about a page that lists what it should lack. It does not prove that it is there.
var ErrPresent = fmt.Errorf("%w: its page lists what it should lack", ErrProof)

// Absence returns the claim that the purchase was neither paid nor declined.
func (id ID) Absence() (Absence, error) {
	if id.Expiry() == Never || !id.WellFormed() {
		return Absence{}, ErrNoAbsence
	}
	return Absence{Print: PrintOf(id), Expiry: id.Expiry()}, nil
}

// Absence returns the claim that nobody has paid the request.
func (r Request) Absence() (Absence, error) {
	if err := r.Check(); err != nil {
		return Absence{}, fmt.Errorf("%w: %w", ErrNoAbsence, err)
	} else if !r.Salt.MarksRequest() || r.IsReusable() {
		return Absence{}, ErrNoAbsence
	}
	a := Absence{Print: PrintOf(r.ID()), Expiry: r.Expiry}
	if r.IsLasting() {
		a.ForgottenAt = r.ForgottenAt()
	}
	return a, nil
}

// PaidRequest returns the request that the receipt has paid, if that is one that is paid once.
func (r *Receipt) PaidRequest() (_ Request, ok bool) {
	if r.Outcome != Paid || !r.Salt.MarksRequest() {
		return Request{}, false
	}
	request, _, ok := r.Purchase.Request()
	return request, ok
}

// An AbsencePath leads from the page on which a fingerprint would be to one of the roots in Closed.
type AbsencePath struct {
	Closed Closed `json:"closed"`
	Page   Bytes  `json:"page"`
	Path   []Hash `json:"path"`
}

// Verify checks a claim against Closed, which it takes on trust. Records with a deadline up to forgotten may be missing from that.
func (p *AbsencePath) Verify(a Absence, forgotten Expiry) error {
	root, prefix := p.Closed.Seconds, SecondBits
	if a.ForgottenAt != 0 {
		root, prefix = p.Closed.Lasting, 0
	}
	switch {
	case a.Expiry > p.Closed.Through:
		return fmt.Errorf("%w: it is from before the expiry", ErrProof)
	case a.ForgottenAt == 0 && a.Expiry < p.Closed.From, a.ForgottenAt != 0 && a.ForgottenAt <= forgotten:
		return fmt.Errorf("%w: it does not reach back to the expiry", ErrProof)
	case len(p.Page)%8 != 0 || len(p.Path) > prefix+PrintBits:
		return fmt.Errorf("%w: its page or its path has an impossible length", ErrProof)
	}
	for listed := range slices.Chunk(p.Page, 8) {
		if Print(be.Uint64(listed)) == a.Print {
			return ErrPresent
		}
	}
	node := PrintsLeaf(p.Page)
	for i, sibling := range p.Path {
		if a.turnsRight(len(p.Path) - 1 - i - prefix) {
			node = PrintsBranch(sibling, node)
		} else {
			node = PrintsBranch(node, sibling)
		}
	}
	if node != root {
		return fmt.Errorf("%w: its page is not the one that would list it", ErrProof)
	}
	return nil
}

// turnsRight returns a bit of the fingerprint, the highest first. Those of the expiry come before it, at negative depths.
func (a Absence) turnsRight(depth int) bool {
	if depth < 0 {
		return a.Expiry>>(-1-depth)&1 == 1
	}
	return a.Print>>(PrintBits-1-depth)&1 == 1
}

// An AbsenceProof places a path under the state root in the first header of its anchor. That is the root of a final block,
// and the proof is sealed once that header is. A proof about an ended chain has no header, and rests on its successor's genesis.
type AbsenceProof struct {
	AbsencePath
	State        State `json:"state,omitzero"`
	AccountsRoot Hash  `json:"accounts_root,omitzero"`
	Anchor
}

// OfEnd reports whether the proof rests on a successor's genesis.
func (p *AbsenceProof) OfEnd() bool { return len(p.Headers) == 0 }

// VerifyPurchase returns nil if the purchase was neither paid nor declined in this chain, and never will be.
// An id does not show its chain, so that of an ancestor's purchase must be checked against the ancestor.
func (p *AbsenceProof) VerifyPurchase(n *Network, id ID) error {
	a, err := id.Absence()
	if err != nil {
		return fmt.Errorf("%w: %w", ErrProof, err)
	}
	return p.Verify(n, a)
}

// VerifyRequest returns nil if nobody has paid the request, and nobody ever will.
func (p *AbsenceProof) VerifyRequest(n *Network, r Request) error {
	a, err := r.Absence()
	if err != nil {
		return fmt.Errorf("%w: %w", ErrProof, err)
	} else if r.ChainID != n.ID {
		return fmt.Errorf("%w: the request is for another chain", ErrProof)
	}
	return p.Verify(n, a)
}

// Verify returns nil if the claim holds for good in this chain.
func (p *AbsenceProof) Verify(n *Network, a Absence) error { return p.VerifyBy(n, a, (*Anchor).Verify) }

// VerifyBy is Verify with another way to verify the anchor.
func (p *AbsenceProof) VerifyBy(n *Network, a Absence, verifyAnchor AnchorVerifier) error {
	if p.Closed.From == 0 {
		return fmt.Errorf("%w: it covers no expiry", ErrProof)
	}
	if p.OfEnd() || n.Successor != nil { // A header may be on a side of a fork that the successor has given up.
		if n.Successor == nil || n.Successor.Parent.Closed != p.Closed {
			return fmt.Errorf("%w: no known successor's genesis names what the absence rests on", ErrProof)
		}
		return p.AbsencePath.Verify(a, n.Successor.Parent.Base.Slot.Second()+EndMargin)
	}
	level, err := verifyAnchor(&p.Anchor, n)
	if err != nil {
		return err
	}
	// Without the slot, retired keys could close a second of today in their own epoch.
	if h := &p.Headers[0]; level < Locked || p.State.Closed != p.Closed.Hash() || p.State.Root(p.AccountsRoot) != h.StateRoot || p.Closed.Through > h.Slot.ClosedThrough() {
		return fmt.Errorf("%w: the absence is not under a certified state root", ErrProof)
	}
	return p.AbsencePath.Verify(a, p.Closed.Through)
}
