package reference

import (
	"math"
	"math/bits"

	"kestrel/chain"
)

type part struct {
	payee  chain.Address
	amount chain.Amount
}

func readParts(d *chain.Decoder) []part { return readSomeParts(d, d.Uint8()) }

func readSomeParts(d *chain.Decoder, count uint8) []part {
	parts := make([]part, count)
	for i := range parts {
		d.Fill(parts[i].payee[:])
		parts[i].amount = chain.Amount(d.Uint64())
	}
	return parts
}

// addUp returns the sum of some parts, and whether each gives something to a payee of its own, within the money that can exist.
func addUp(parts []part) (total chain.Amount, allowed bool) {
	for i, p := range parts {
		sum, overflow := bits.Add64(uint64(total), uint64(p.amount), 0)
		if total = chain.Amount(sum); overflow != 0 || sum == math.MaxUint64 || p.amount == 0 || p.payee == (chain.Address{}) || partOf(parts[:i], p.payee) > 0 {
			return 0, false
		}
	}
	return total, true
}

func partOf(parts []part, payee chain.Address) chain.Amount {
	for _, p := range parts {
		if p.payee == payee {
			return p.amount
		}
	}
	return 0
}

// addParts gives the effect a leg for each part, and reports whether those and the payment's own are allowed.
func (l *Ledger) addParts(p *chain.Payment, parts []part, e *Effect) bool {
	for _, each := range parts {
		e.more().legs = append(e.more().legs, Leg{each.amount, e.first.From, l.number(each.payee)})
	}
	_, allowed := addUp(append(parts, part{p.Payee, p.Amount}))
	return allowed
}

// A sale holds the details of the kinds "sale" and "hold".
type sale struct {
	parts   []part
	until   chain.Expiry
	held    chain.Amount
	request []byte
	fence   uint32
	nonce   []byte
}

func saleOf(p *chain.Payment) (s sale) {
	d := chain.NewDecoder([]byte(p.Details.Data()))
	flags := d.Uint8()
	if flags&1 != 0 {
		s.parts = readParts(d)
	}
	if flags&2 != 0 {
		s.until, s.held = chain.Expiry(d.Uint32()), chain.Amount(d.Uint64())
	}
	if flags&4 != 0 {
		s.request = d.Take(int(d.Uint8()))
	}
	if flags&8 != 0 {
		s.fence = d.Uint32()
	}
	if flags&16 != 0 {
		s.nonce = d.Take(8)
	}
	return s
}
