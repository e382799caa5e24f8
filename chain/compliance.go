package chain

import "fmt"

// ComplianceSubject is the subject of [SetCompliance].
const ComplianceSubject = "compliance"

// SetCompliance replaces the keys that may freeze accounts and seize their money. Freezes outlast the keys that made them.
type SetCompliance struct{ Keys []PublicKey }

// Subject implements Change.
func (*SetCompliance) Subject() string { return ComplianceSubject }

// Describe implements Change.
func (c *SetCompliance) Describe(string) string {
	if len(c.Keys) == 0 {
		return "Dismiss all the compliance keys. Frozen accounts stay frozen."
	}
	text := fmt.Sprintf("Replace all the compliance keys with these %d. Any one can then freeze or unfreeze any account, and any two can seize a frozen account's money:", len(c.Keys))
	for _, key := range c.Keys {
		text += fmt.Sprintf("\n  %#x", key[:])
	}
	return text
}

// Append implements Change.
func (c *SetCompliance) Append(b []byte) []byte { return appendKeys(b, c.Keys) }

// Read implements Change.
func (c *SetCompliance) Read(d *Decoder) {
	c.Keys = readKeys(d)
	d.Require(checkOperators(c.Keys) == nil, "a compliance key that is listed twice, or that nobody or anybody can sign for")
}

func (c *SetCompliance) apply(g *Governance, _ Place) error {
	g.Compliance = c.Keys
	return nil
}

// authorizeCompliance checks the signers of an act on a case.
func (g *Governance) authorizeCompliance(a *Act) error {
	if len(g.Compliance) == 0 {
		return fmt.Errorf("%w: the operators have appointed no compliance keys", ErrUnauthorized)
	}
	needed := 1
	if _, seizes := a.Change.(*Seize); seizes {
		needed = 2
	}
	return checkSigners(a, g.Compliance, needed, "a compliance key", "compliance keys")
}

// IsCompliance reports whether the act appoints compliance keys, or is one that they sign.
func (a *Act) IsCompliance() bool {
	switch a.Change.(type) {
	case *SetCompliance, caseChange:
		return true
	}
	return false
}
