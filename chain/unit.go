package chain

import (
	"fmt"
	"slices"
)

// UnitSubject is the subject of [SetUnit].
const UnitSubject = "unit"

// smallestUnits lists those that a currency can have, each at the number of its zeros.
var smallestUnits = []Amount{1, 10, 100, 1000, 10_000, 100_000, Unit}

// CheckUnit refuses an amount that cannot be a currency's smallest unit.
func CheckUnit(unit Amount) error {
	if !slices.Contains(smallestUnits, unit) {
		return fmt.Errorf("a smallest unit is a power of ten from 0.000001 to 1, such as 0.01, and not %v", unit)
	}
	return nil
}

// Odd returns what the amount has beyond a multiple of a smallest unit. A unit of zero stands for a millionth.
func (a Amount) Odd(unit Amount) Amount {
	if unit == 0 {
		return 0
	}
	return a % unit
}

// SetUnit changes [Governance.Unit].
type SetUnit struct{ Unit Amount }

// Subject implements Change.
func (*SetUnit) Subject() string { return UnitSubject }

// Describe implements Change.
func (c *SetUnit) Describe(currency string) string {
	return fmt.Sprintf("Decline every amount that is not a multiple of %v %s, unless it leaves its payer with a balance that is one. "+
		"Open holds keep the unit under which they were placed.", c.Unit, currency)
}

// Append implements Change.
func (c *SetUnit) Append(b []byte) []byte { return be.AppendUint64(b, uint64(c.Unit)) }

// Read implements Change.
func (c *SetUnit) Read(d *Decoder) {
	c.Unit = Amount(d.Uint64())
	d.Require(CheckUnit(c.Unit) == nil, "a smallest unit that is no power of ten")
}

func (c *SetUnit) apply(g *Governance, _ Place) error {
	g.Unit = c.Unit
	return nil
}

// hasUnit reports whether the genesis or an act has named a unit. Only then is it encoded, so any other chain's state keeps its hash.
func (g *Governance) hasUnit() bool {
	_, found := g.findSubject(UnitSubject)
	return found
}
