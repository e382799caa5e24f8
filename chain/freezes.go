package chain

import (
	"slices"
	"strings"
)

// FreezesTable holds the [Freezes] of each account that was ever frozen, by its address.
const FreezesTable Table = 12

// An account's flags repeat what its open cases stop, so that a payment looks up no record.
const (
	FrozenPaying    Flags = 1 << 4
	FrozenReceiving Flags = 1 << 5
)

// Freezes is what acts on an account's cases have left.
type Freezes struct {
	// Cases are those that are open, the oldest first. The account is frozen if there are any.
	Cases []OpenCase `json:"cases"`
	// The version of the account's subject is kept here, so that [Governance] does not grow with each account.
	SubjectVersion
}

// An OpenCase stops an account from paying, and if Receiving is set, from being paid.
type OpenCase struct {
	Reference string `json:"reference"`
	Receiving bool   `json:"receiving"`
}

// Flags returns what the cases stop.
func (f *Freezes) Flags() Flags {
	switch {
	case slices.ContainsFunc(f.Cases, func(c OpenCase) bool { return c.Receiving }):
		return FrozenPaying | FrozenReceiving
	case len(f.Cases) > 0:
		return FrozenPaying
	}
	return 0
}

// Append appends the record's value.
func (f *Freezes) Append(b []byte) []byte {
	b = AppendBool(append(be.AppendUint64(b, f.Version), f.Last[:]...), f.TookEffect)
	for _, c := range f.Cases {
		b = AppendBool(appendReference(b, c.Reference), c.Receiving)
	}
	return b
}

// ParseFreezes reads the value of an account's record, which is empty if there is none.
func ParseFreezes(account Address, value []byte) (Freezes, error) {
	d, f := NewDecoder(value), Freezes{Cases: []OpenCase{}}
	if f.Subject = (Case{Account: account}).Subject(); d.More() {
		f.Version = d.Uint64()
		d.Fill(f.Last[:])
		f.TookEffect = d.Bool()
	}
	for d.More() {
		f.Cases = append(f.Cases, OpenCase{readReference(d, int(d.Uint8())), d.Bool()})
	}
	return f, d.Finish()
}

// WithFreezes returns the state on which an act on one of an account's cases executes. It is never stored.
func (g *Governance) WithFreezes(f Freezes) *Governance {
	with := *g
	at, found := g.findSubject(f.Subject)
	with.Versions, with.cases = withRow(g.Versions, at, found, f.SubjectVersion), f.Cases
	return &with
}

// freezes undoes WithFreezes.
func (g *Governance) freezes(c Case) Freezes {
	at, _ := g.findSubject(c.Subject())
	return Freezes{append([]OpenCase{}, g.cases...), g.Versions[at]}
}

// For returns the state on which the acts on any subject execute, given a way to look up records.
func (g *Governance) For(subject string, lookUp func(RecordKey) (Record, bool)) *Governance {
	var account Address
	if text, ofCases := strings.CutPrefix(subject, casesSubject); !ofCases || account.UnmarshalText([]byte(text)) != nil {
		return g
	}
	record, _ := lookUp(FreezesTable.Key(account[:]))
	freezes, _ := ParseFreezes(account, record.Value) // Only store writes it.
	return g.WithFreezes(freezes)
}

// store writes the state that an act has left into the ledger.
func (g *Governance) store(l Ledger, a *Act) {
	c, onCase := CaseOf(a.Change)
	if !onCase {
		l.SetGovernance(g)
		return
	}
	freezes := g.freezes(c)
	l.Put(Record{Key: FreezesTable.Key(c.Account[:]), Value: freezes.Append(l.Buffer())})
	if freezes.TookEffect {
		l.Open(c.Account) // An address can be frozen before it has any money.
		l.SetFlags(c.Account, l.Flags(c.Account)&^(FrozenPaying|FrozenReceiving)|freezes.Flags())
	}
}

// IsSeizure reports whether the payment is the one kind that can take money from a frozen account.
func (r *Receipt) IsSeizure() bool {
	if r.Act == nil {
		return false
	}
	_, seizes := r.Act.Change.(*Seize)
	return seizes
}

// Case returns the case of a freeze, an unfreeze or a seizure, and false for any other payment.
func (r *Receipt) Case() (Case, bool) {
	if r.Act == nil {
		return Case{}, false
	}
	return CaseOf(r.Act.Change)
}
