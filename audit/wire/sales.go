package wire

import (
	"math"
	"math/bits"
	"slices"
)

// A Part goes to another than a payment's payee.
type Part struct {
	Payee  Bytes
	Amount uint64
}

// A Sale holds the details of a sale, a hold, a capture or a release. Each has only some of them.
type Sale struct {
	Parts           []Part
	Deadline, Price uint64
	Request         Bytes
	Hold, From      Bytes
	KeepOpen        bool
	// Raised are the last of the Parts, which a capture lets exceed their due.
	Raised []Part
}

// Raises reports whether a capture lets the payee get more than its due.
func (s Sale) Raises(payee Bytes) bool {
	return slices.ContainsFunc(s.Raised, func(p Part) bool { return p.Payee == payee })
}

// Sale reads the purchase's details.
func (p Purchase) Sale() (s Sale) {
	d := &decoder{rest: p.Details.Raw}
	if code := d.number(1); code == 3 || code == 4 {
		s.Hold, s.From = d.take(32), d.take(20)
		flags := d.number(1)
		s.KeepOpen, s.Parts = flags&1 != 0, d.parts()
		s.Raised = s.Parts[max(0, len(s.Parts)-int(flags/2)):]
		return s
	}
	flags := d.number(1)
	if flags&1 != 0 {
		s.Parts = d.parts()
	}
	if flags&2 != 0 {
		s.Deadline, s.Price = d.number(4), d.number(8)
	}
	if flags&4 != 0 {
		s.Request = d.take(int(d.number(1)))
	}
	return s
}

func (d *decoder) parts() (parts []Part) {
	for range d.number(1) {
		parts = append(parts, Part{d.take(20), d.number(8)})
	}
	return parts
}

// legsTo pays the parts from one account, and says whether that is allowed.
func legsTo(from Bytes, own Part, others []Part) (legs []Leg, allowed bool) {
	var total, overflow uint64
	allowed = true
	for _, part := range append([]Part{own}, others...) {
		total, overflow = bits.Add64(total, part.Amount, 0)
		twice := slices.ContainsFunc(legs, func(leg Leg) bool { return leg.To == part.Payee })
		allowed = allowed && overflow == 0 && total < math.MaxUint64 && !twice && part.Amount > 0 && part.Payee != ZeroAddress
		legs = append(legs, Leg{from, part.Payee, part.Amount})
	}
	return legs, allowed
}

// Total adds up legs.
func Total(legs []Leg) (total uint64) {
	for _, leg := range legs {
		total += leg.Amount
	}
	return total
}

func saleLegs(p Purchase, _ Bytes) ([]Leg, bool) {
	return legsTo(p.Payer, Part{p.Payee, p.Amount}, p.Sale().Parts)
}

func holdLegs(p Purchase, _ Bytes) ([]Leg, bool) {
	s := p.Sale()
	least, allowed := legsTo(p.Payer, Part{p.Payee, 1}, s.Parts)
	return []Leg{{p.Payer, p.Payee, s.Price}}, allowed && Total(least) <= s.Price && p.Amount == 0 && s.Deadline <= p.Expiry+31*86_400
}

func captureLegs(p Purchase, _ Bytes) ([]Leg, bool) {
	s := p.Sale()
	legs, allowed := legsTo(s.From, Part{p.Payee, p.Amount}, s.Parts)
	if p.Details.Kind == "release" {
		allowed = p.Amount == 0
	} else if p.Amount == 0 && len(s.Parts) > 0 {
		_, allowed = legsTo(s.From, s.Parts[0], s.Parts[1:])
		allowed = allowed && p.Payee != ZeroAddress && !slices.ContainsFunc(s.Parts, func(part Part) bool { return part.Payee == p.Payee })
	}
	isID := len(s.Hold) == 32 && s.Hold[29:] == "pay" && s.Hold[:4] != u32(math.MaxUint32)
	return legs, allowed && isID && p.Payer == p.Payee && (!s.KeepOpen || p.Reference != "")
}
