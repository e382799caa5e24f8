package wire

import "strings"

// An Attempt is what a purchase says of the request that it pays.
type Attempt struct {
	// Request is the request's id, or empty if there is none.
	Request Bytes
	// Allowed says that the purchase keeps the rules about requests.
	Allowed bool
	// LastsUntil is zero unless the request is a lasting one.
	Extra, Retry, LastsUntil uint64
}

// Attempt reads a plain purchase, a sale or a hold. No other kind pays a request.
func (p Purchase) Attempt() Attempt {
	const tagRequest, mark, longest = 48, "\x6b\x72\x02", 90 * 86_400
	if kind := p.Details.Kind; kind != "" && kind != "sale" && kind != "hold" {
		return Attempt{Allowed: true}
	}
	s := p.Sale()
	if !strings.HasPrefix(string(p.Salt), mark) {
		return Attempt{Allowed: s.Request == ""}
	}
	d := &decoder{rest: s.Request}
	open, extra, retry, since, until := d.number(1), d.number(8), d.number(4), d.number(4), d.number(4)
	lastsUntil := until
	if since == 0 {
		until = p.Expiry
	}
	legs, _ := p.Legs()
	terms := p.Payee + u64(Total(legs)-extra) + u32(until) + p.Salt + u32(since) + u32(max(s.Deadline, p.Expiry)-p.Expiry) +
		u8(int(open)) + u8(len(p.Reference)) + Bytes(p.Reference)
	for _, part := range s.Parts {
		terms += part.Payee + u64(part.Amount)
	}
	inTime := since == 0 || since < until && until <= since+longest && since <= p.Expiry && p.Expiry <= until
	return Attempt{hash(tagRequest, terms), inTime && (extra == 0 || open == 1) && extra <= Total(legs) && (s.Deadline == 0 || s.Deadline > p.Expiry), extra, retry, lastsUntil}
}
