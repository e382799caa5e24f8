package chain

import (
	"cmp"
	"fmt"
)

// RecordLimitSubject is the subject of [SetRecordLimit].
const RecordLimitSubject = "records"

// A RecordLimit is the total size in bytes at which no account can add to its records, whatever it has. Zero stands for the default.
type RecordLimit uint64

// The default and the bounds of a RecordLimit. The log of records has room for 64 GiB, with the dead ones and the owners' standings.
const (
	DefaultRecordLimit RecordLimit = 8 << 30
	LeastRecordLimit   RecordLimit = 1 << 20
	MostRecordLimit    RecordLimit = 16 << 30
)

// Bytes returns the limit, or the default.
func (l RecordLimit) Bytes() uint64 { return uint64(cmp.Or(l, DefaultRecordLimit)) }

func (l RecordLimit) String() string { return fmt.Sprintf("%d MiB", l.Bytes()>>20) }

// Check refuses a limit that neither a genesis nor an act can name.
func (l RecordLimit) Check() error {
	if l < LeastRecordLimit || l > MostRecordLimit || l%LeastRecordLimit != 0 {
		return fmt.Errorf("the limit on records is a whole number of MiB, from 1 MiB to 16 GiB, and not %d bytes", uint64(l))
	}
	return nil
}

// SetRecordLimit changes [Governance.RecordLimit].
type SetRecordLimit struct{ Limit RecordLimit }

// Subject implements Change.
func (*SetRecordLimit) Subject() string { return RecordLimitSubject }

// Describe implements Change.
func (c *SetRecordLimit) Describe(string) string {
	return fmt.Sprintf("Let all accounts' holds, keys, paid links and payout rows take up to %v. EVERY NODE HOLDS THEM IN MEMORY, which can take over twice that. "+
		"Records beyond a lower limit stay, but none can be added.", c.Limit)
}

// Append implements Change.
func (c *SetRecordLimit) Append(b []byte) []byte { return be.AppendUint64(b, uint64(c.Limit)) }

// Read implements Change.
func (c *SetRecordLimit) Read(d *Decoder) {
	c.Limit = RecordLimit(d.Uint64())
	d.Require(c.Limit.Check() == nil, "an impossible limit on records")
}

func (c *SetRecordLimit) apply(g *Governance, _ Place) error {
	g.RecordLimit = c.Limit
	return nil
}

// hasRecordLimit is like hasUnit.
func (g *Governance) hasRecordLimit() bool {
	_, found := g.findSubject(RecordLimitSubject)
	return found
}
