package chain

import (
	"errors"
	"fmt"
	"slices"
)

// End is the Change that ends a chain for good, after a fork or the loss of a majority. It names no base: the operators
// choose that afterwards, when no node that has seen the end locks anything more. It never enters a block, so its
// act's version and deadline mean nothing.
type End struct {
	// Nonce keeps the signatures of a draft that was given up from counting towards a later one.
	Nonce Hash
}

// Subject implements Change.
func (*End) Subject() string { return "end" }

// Describe implements Change.
func (c *End) Describe(string) string {
	return "END THE CHAIN FOR GOOD. Every node, index and client that sees this stops, and no payment is ever made on this chain again.\n" +
		"Once enough operators have signed, anyone who holds it can submit it. It never expires, and cannot be withdrawn.\n" +
		fmt.Sprintf("The money goes on in a successor, which the operators sign afterwards. This draft's nonce is %v.", c.Nonce)
}

// Append implements Change.
func (c *End) Append(b []byte) []byte { return append(b, c.Nonce[:]...) }

// Read implements Change.
func (c *End) Read(d *Decoder) { d.Fill(c.Nonce[:]) }

func (*End) apply(*Governance, Place) error {
	return errors.New("the end of a chain is given to the nodes directly, and never enters a block")
}

// An EndProof shows that the operators have ended a chain, to someone who knows its genesis.
type EndProof struct {
	Act *Act `json:"act"`
	// Succession leads from the genesis to the operators who were in office, as far as the act's drafter knew.
	Succession []*Act `json:"succession,omitempty"`
}

// Append appends the proof.
func (p *EndProof) Append(b []byte) []byte { return appendSuccession(p.Act.Append(b), p.Succession) }

// Read reads what Append wrote. It checks no signature.
func (p *EndProof) Read(d *Decoder) {
	p.Act = new(Act)
	p.Act.Read(d)
	p.Succession = readSuccession(d)
}

// VerifyEnd checks that more than two thirds of the operators in office have ended the chain.
// Executed is the [Governance.Succession] that the verifier has seen locked. A light client may know of none.
func (n *Network) VerifyEnd(p *EndProof, executed []*Act) error {
	if p == nil || p.Act == nil || p.Act.Kind() != "end" {
		return fmt.Errorf("%w: it is not the end of a chain", ErrProof)
	}
	return n.verifyByOperators(p.Act, p.Succession, executed)
}

// OperatorsInOffice returns the latest operators that a verifier knows of. They are those of a claimed succession only if
// that goes on from all that the verifier has seen executed, or in the proof of an epoch. So retired keys appoint nobody.
func (n *Network) OperatorsInOffice(claimed, executed []*Act) ([]PublicKey, error) {
	if n.Proof != nil && len(n.Proof.Succession) > len(executed) {
		executed = n.Proof.Succession
	}
	if Succeeds(claimed, executed) {
		return n.OperatorsAfter(claimed)
	}
	return n.OperatorsAfter(executed)
}

// verifyByOperators checks an act that no block can date. It passes over the signatures of other keys than those in office,
// so that one act can serve both sides of a fork, even if they have appointed different operators.
func (n *Network) verifyByOperators(act *Act, claimed, executed []*Act) error {
	if act.Chain != n.ID {
		return fmt.Errorf("%w: it is for another chain", ErrUnauthorized)
	}
	operators, err := n.OperatorsInOffice(claimed, executed)
	if err != nil {
		return err
	}
	counted := *act
	counted.Approvals = slices.DeleteFunc(slices.Clone(act.Approvals), func(a Approval) bool { return !slices.Contains(operators, a.Key) })
	return (&Governance{Operators: operators}).Authorize(&counted)
}
