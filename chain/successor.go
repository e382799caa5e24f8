package chain

import (
	"errors"
	"fmt"
)

var errAncestor = errors.New("the parent's genesis")

// A ParentChain is the chain that a successor goes on from. The successor begins with the parent's whole ledger as it was at Base.
// What the parent locked after Base, or on another side of a fork, is lost.
//
// Every signature covers a chain id, so nothing that was signed for the parent executes in the successor.
type ParentChain struct {
	// Chain is the parent's id, and so the hash of Genesis.
	Chain   Hash    `json:"chain_id"`
	Genesis Genesis `json:"genesis"`
	// Base is the last partial block that is kept. It need not close a block, and nobody may have seen it locked.
	// If the parent has no partial block, it is the origin.
	Base Header `json:"base"`
	// Ledger is the state root of the successor's first ledger, with Base as its closing header.
	Ledger Hash `json:"ledger"`
	// Closed covers all that the parent settled up to Base, whatever its expiry. It is zero if the parent proved no absence.
	Closed Closed `json:"closed,omitzero"`
	// Nonce makes the id of each successor new.
	Nonce Hash `json:"nonce"`
	// End ended the parent, and Act is the operators' [Succeed]. The successor's id covers neither, and a draft has no Act.
	End *EndProof `json:"end"`
	Act *Act      `json:"act,omitempty"`
}

// Keeps reports whether a partial block of the parent is the base, or the path proves that it comes before the base.
func (p *ParentChain) Keeps(a *Ancestor) bool {
	return a.Seq == p.Base.Seq && a.Hash == p.Base.Hash || a.Of(&p.Base)
}

// appendIdentity checks what the successor's id takes on trust, and appends what it covers.
func (p *ParentChain) appendIdentity(b []byte) ([]byte, error) {
	parent, err := NewNetwork(p.Genesis)
	switch {
	case errors.Is(err, errAncestor): // Each wrapping would keep its own copy of the text.
		return nil, err
	case err != nil:
		return nil, fmt.Errorf("%w: %w", errAncestor, err)
	case parent.ID != p.Chain:
		return nil, fmt.Errorf("the parent's genesis is that of chain %v, and not of %v", parent.ID, p.Chain)
	case p.Base != parent.Origin().Header && p.Base.Hash != p.Base.sum():
		return nil, errors.New("the parent's base does not have the hash that it states")
	}
	for _, hash := range []Hash{p.Chain, p.Base.Hash, p.Ledger, p.Nonce} {
		b = append(b, hash[:]...)
	}
	if closed := p.Closed.Hash(); closed != (Hash{}) {
		b = append(b, closed[:]...)
	}
	return b, nil
}

// Age returns how many partial blocks the ledger had been through when this chain began.
func (g *Genesis) Age() uint64 {
	if g.Parent == nil {
		return 0
	}
	return g.Parent.Base.Seq + g.Parent.Genesis.Age()
}

// InheritedSlot returns the latest slot that the ledger had been through when this chain began, or 0 if it is new.
func (g *Genesis) InheritedSlot() Slot {
	if g.Parent == nil {
		return 0
	}
	return max(g.Parent.Base.Slot, g.Parent.Genesis.InheritedSlot())
}

// countedFrom returns the [Committee.CountedFrom] of epoch 0. It goes only by what the chain's id covers, which the ancestors' versions are not.
// A chain began to count refunds when it began to prove absence.
func (g *Genesis) countedFrom() Slot {
	p := g.Parent
	switch {
	case p == nil:
		return 0
	case p.Base.Seq == 0 || p.Closed.From == 1: // It made no payment, or began in a version that counts.
		return p.Genesis.countedFrom()
	case p.Closed.From == 0:
		return max(p.Genesis.countedFrom(), p.Base.Slot+1)
	}
	return max(p.Genesis.countedFrom(), p.Closed.From.LastSlot())
}

// HeirOf returns the genesis that goes on from a chain, if that is one of this chain's ancestors, and otherwise nil.
func (g *Genesis) HeirOf(ancestor Hash) *Genesis {
	for ; g.Parent != nil; g = &g.Parent.Genesis {
		if g.Parent.Chain == ancestor {
			return g
		}
	}
	return nil
}

// Succeed is the Change by which the operators of an ended chain name its successor. It never enters a block.
// The id covers the other fields. They are repeated so that signers can read them.
type Succeed struct {
	Successor             Hash
	Base                  Position
	Ledger                Hash
	Validators, Operators []PublicKey
}

// Subject implements Change.
func (*Succeed) Subject() string { return "successor" }

// Describe implements Change.
func (c *Succeed) Describe(string) string {
	text := fmt.Sprintf("NAME THE SUCCESSOR of this ended chain: %v. NEVER SIGN A SECOND ONE, or the same money exists twice.\n"+
		"It keeps all up to partial block %d (block %d, part %d), whose hash is %v.\n"+
		"EVERY PAYMENT AFTER THAT, OR ON ANOTHER SIDE OF A FORK, IS LOST, even if it was final.\n"+
		"It BEGINS epoch 0 of its own id: the ended chain's epochs no longer count.\n"+
		"The root of its first ledger is %v.", c.Successor, c.Base.Seq, c.Base.Block, c.Base.Part, c.Base.Hash, c.Ledger)
	for v, key := range c.Validators {
		text += fmt.Sprintf("\n  Validator %d has the key %#x.", v, key[:])
	}
	for _, key := range c.Operators {
		text += fmt.Sprintf("\n  An operator has the key %#x.", key[:])
	}
	return text
}

// Append implements Change.
func (c *Succeed) Append(b []byte) []byte {
	b = append(c.Base.append(append(b, c.Successor[:]...)), c.Ledger[:]...)
	return appendKeys(appendKeys(b, c.Validators), c.Operators)
}

// Read implements Change.
func (c *Succeed) Read(d *Decoder) {
	d.Fill(c.Successor[:])
	c.Base.read(d)
	d.Fill(c.Ledger[:])
	c.Validators = readKeys(d)
	c.Operators = readKeys(d)
}

func (*Succeed) apply(*Governance, Place) error {
	return errors.New("a successor is named in its own genesis, and never in a block")
}

// SuccessorAct returns the act, without approvals, by which the parent's operators name this chain. It must have a parent.
func (n *Network) SuccessorAct() *Act {
	p := n.Parent
	return &Act{Chain: p.Chain, Change: &Succeed{
		Successor: n.ID, Base: p.Base.Position(), Ledger: p.Ledger, Validators: n.Genesis.Validators, Operators: n.Operators,
	}}
}

// VerifySuccessor checks that the operators in office have ended this chain, and have named the other as its successor.
// Executed is as in [Network.VerifyEnd].
func (n *Network) VerifySuccessor(successor *Network, executed []*Act) error {
	p := successor.Parent
	switch {
	case p == nil || p.Chain != n.ID:
		return fmt.Errorf("%w: chain %v does not go on from %v", ErrProof, successor.ID, n.ID)
	case p.Act == nil || p.Act.Digest() != successor.SuccessorAct().Digest():
		return fmt.Errorf("%w: the operators have not signed the successor %v", ErrUnauthorized, successor.ID)
	}
	if err := n.VerifyEnd(p.End, executed); err != nil {
		return fmt.Errorf("the end of the parent: %w", err)
	}
	return n.verifyByOperators(p.Act, p.End.Succession, executed)
}

// VerifyParent is VerifySuccessor for someone who knows only the successor's genesis. It returns nil if that has no parent.
func (n *Network) VerifyParent() error {
	if n.Parent == nil {
		return nil
	}
	parent, err := NewNetwork(n.Parent.Genesis)
	if err != nil {
		return err
	}
	return parent.VerifySuccessor(n, nil)
}

// SucceededBy returns the network that knows of a verified successor. It takes the base as locked, by a certificate without votes.
func (n *Network) SucceededBy(successor *Network) *Network {
	next := *n
	next.Successor = successor
	return &next
}

// IsInherited reports whether a successor goes on with its parent's versions of a subject. It counts the changes of its operators and validators afresh.
func IsInherited(subject string) bool {
	return subject != new(SetOperators).Subject() && subject != new(SetValidators).Subject()
}
