package chain

import (
	"fmt"
	"slices"
)

// MaxCases is the most cases under which one account can be frozen at a time.
const MaxCases = 8

const casesSubject = "freezes of "

// A Case is one order against one account. The account is frozen while any of its cases is open.
type Case struct {
	Account Address
	// Reference names the order, such as a court's file number. It is public, and must not be empty.
	Reference string
}

// A caseChange is signed by compliance keys.
type caseChange interface{ about() Case }

func (c Case) about() Case { return c }

// CaseOf returns the case of a freeze, an unfreeze or a seizure, and false for any other change.
func CaseOf(change Change) (Case, bool) {
	if c, ok := change.(caseChange); ok {
		return c.about(), true
	}
	return Case{}, false
}

// Subject implements Change. All the cases of an account share one sequence of versions.
func (c Case) Subject() string { return fmt.Sprintf("%s%#x", casesSubject, c.Account[:]) }

func (c Case) append(b []byte) []byte {
	return appendReference(append(b, c.Account[:]...), c.Reference)
}

func readCase(d *Decoder) (c Case) {
	d.Fill(c.Account[:])
	c.Reference = readReference(d, int(d.Uint8()))
	d.Require(c.Account != Address{}, "a case against the zero address")
	d.Require(c.Reference != "", "a case without a name")
	return c
}

func (c Case) indexIn(open []OpenCase) int {
	return slices.IndexFunc(open, func(o OpenCase) bool { return o.Reference == c.Reference })
}

func (c Case) checkOpen(g *Governance) error {
	if c.indexIn(g.cases) < 0 {
		return fmt.Errorf("%v is not frozen under the case %q", c.Account, c.Reference)
	}
	return nil
}

// Freeze opens a case, or changes what an open one stops.
type Freeze struct {
	Case
	// Receiving says that the account cannot be paid either.
	Receiving bool
}

// Describe implements Change.
func (c *Freeze) Describe(string) string {
	effect := "It cannot pay, but can still be paid."
	if c.Receiving {
		effect = "It can neither pay nor be paid."
	}
	return fmt.Sprintf("Freeze %v under the case %q. %s", c.Account, c.Reference, effect)
}

// Append implements Change.
func (c *Freeze) Append(b []byte) []byte { return AppendBool(c.append(b), c.Receiving) }

// Read implements Change.
func (c *Freeze) Read(d *Decoder) { c.Case, c.Receiving = readCase(d), d.Bool() }

func (c *Freeze) apply(g *Governance, _ Place) error {
	at, open := len(g.cases), false
	if i := c.indexIn(g.cases); i >= 0 {
		at, open = i, true
	}
	if at == MaxCases {
		return fmt.Errorf("%v is frozen under %d cases already, which is the most", c.Account, MaxCases)
	}
	g.cases = withRow(g.cases, at, open, OpenCase{c.Reference, c.Receiving})
	return nil
}

// Unfreeze closes one case.
type Unfreeze struct{ Case }

// Describe implements Change.
func (c *Unfreeze) Describe(string) string {
	return fmt.Sprintf("Lift the freeze of %v under the case %q. Any other case keeps it frozen.", c.Account, c.Reference)
}

// Append implements Change.
func (c *Unfreeze) Append(b []byte) []byte { return c.append(b) }

// Read implements Change.
func (c *Unfreeze) Read(d *Decoder) { c.Case = readCase(d) }

func (c *Unfreeze) apply(g *Governance, _ Place) error {
	if err := c.checkOpen(g); err != nil {
		return err
	}
	at := c.indexIn(g.cases)
	g.cases = slices.Concat(g.cases[:at], g.cases[at+1:])
	return nil
}

// Seize moves money out of an account under one of its open cases, which stays open.
type Seize struct {
	Case
	To     Address
	Amount Amount
	// Refund, if it is set, names the payment that the seizure gives back: see [RefundEvidence.Seize].
	Refund *SeizedPayment
}

// Describe implements Change.
func (c *Seize) Describe(currency string) string {
	refund := " It names no payment, so it counts as no refund: all that the payee has paid the account can still be refunded."
	if c.Refund != nil {
		refund = fmt.Sprintf(" It counts as a refund of the payment %v.", c.Refund.Payment)
	}
	return fmt.Sprintf("Seize %v %s from the frozen account %v under the case %q, and pay it to %v.%s Two compliance keys must sign this.",
		c.Amount, currency, c.Account, c.Reference, c.To, refund)
}

// Append implements Change.
func (c *Seize) Append(b []byte) []byte {
	if b = append(c.append(b), c.To[:]...); c.Refund != nil {
		b = c.Refund.append(be.AppendUint64(b, 0)) // No amount is zero.
	}
	return be.AppendUint64(b, uint64(c.Amount))
}

// Read implements Change.
func (c *Seize) Read(d *Decoder) {
	c.Case = readCase(d)
	d.Fill(c.To[:])
	if c.Amount = Amount(d.Uint64()); c.Amount == 0 {
		c.Refund = readSeizedPayment(d)
		c.Amount = Amount(d.Uint64())
	}
	d.Require(c.Amount > 0, "a seizure of nothing")
	d.Require(c.To != c.Account && CheckPayee(c.To, c.Amount) == nil, "a seizure that pays the frozen account, or the zero address")
}

func (c *Seize) apply(g *Governance, _ Place) error { return c.checkOpen(g) }
