package chain

import (
	"errors"
	"fmt"
)

// An Attempt is all that a payer adds to a request to make a purchase of it.
type Attempt struct {
	Payer Address
	// Extra is what the payer adds to the amount of an open request.
	Extra Amount
	// Retry is zero at first. A decline uses up a purchase's id, and any other number gives a new one.
	Retry uint32
	// Expiry is the purchase's own, if the request is lasting or reusable. Salt is too, if it is reusable.
	Expiry Expiry
	Salt   Salt
	// Fence is the one that stands for the payer at the request, or zero on a chain that has no fences.
	Fence Fence
}

// Attempt returns the purchase that makes an attempt at the request.
func (r Request) Attempt(a Attempt) (Purchase, error) {
	p := Purchase{Payer: a.Payer, Payee: r.Payee, Amount: r.Amount + a.Extra, Reference: r.Reference, Expiry: r.Expiry, Salt: r.Salt}
	terms := requestTerms{open: r.openByte(), extra: a.Extra, retry: a.Retry}
	switch {
	case a.Extra != 0 && !r.Open:
		return Purchase{}, errFixedAmount
	case p.Amount < r.Amount:
		return Purchase{}, errors.New("that is more than all the money there is")
	case r.IsReusable():
		p.Expiry, p.Salt, terms = a.Expiry, a.Salt, requestTerms{}
	case r.IsLasting():
		p.Expiry, terms.since, terms.until = a.Expiry, r.Since, r.Expiry
	}
	sale := Sale{Parts: r.Parts.List(), Request: terms.encode(), Fence: a.Fence, Nonce: r.Nonce}
	if r.HoldSeconds != 0 {
		sale.HoldUntil = max(p.Expiry+Expiry(r.HoldSeconds), 1) // Even an overflow must leave it a hold.
	}
	return p.WithSale(sale)
}

var errFixedAmount = errors.New("the request fixes the amount, and takes no tip")

// Request undoes [Request.Attempt], but for the chain's id. It reports false if no request has such an attempt.
func (p *Purchase) Request() (r Request, a Attempt, ok bool) {
	r, a = Request{Payee: p.Payee, Amount: p.Amount, Reference: p.Reference, Expiry: p.Expiry, Salt: p.Salt}, Attempt{Payer: p.Payer}
	if p.Details.IsZero() {
		return r, a, !p.Salt.Reserved()
	}
	if code := p.Details.code(); code != saleCode && code != holdCode || !p.Salt.MarksRequest() {
		return Request{}, Attempt{}, false
	}
	sale := p.saleTerms()
	terms, _ := readRequestTerms(sale.request)
	if terms.check(p, &sale) != nil {
		return Request{}, Attempt{}, false
	}
	r.Amount, r.Open, r.Parts, r.Nonce = sale.price(p)-terms.extra, terms.open == 1, PartList{sale.parts}, sale.nonce
	if a.Extra, a.Retry, a.Fence = terms.extra, terms.retry, sale.fence; terms.since != 0 {
		r.Since, r.Expiry, a.Expiry = terms.since, terms.until, p.Expiry
	}
	if sale.holdUntil != 0 {
		r.HoldSeconds = uint32(sale.holdUntil - p.Expiry)
	}
	return r, a, true
}

func (t *saleTerms) price(p *Purchase) Amount {
	if t.holdUntil != 0 {
		return t.held
	}
	return addCapped(p.Amount, t.parts.sum())
}

// requestTerms are [Sale.Request]: what it takes to get from a purchase back to its request. Zero ones are left out.
type requestTerms struct {
	open         uint8
	extra        Amount
	retry        uint32
	since, until Expiry
}

func (t requestTerms) encode() string {
	if t == (requestTerms{}) {
		return ""
	}
	b := be.AppendUint32(be.AppendUint64([]byte{t.open}, uint64(t.extra)), t.retry)
	return string(be.AppendUint32(be.AppendUint32(b, uint32(t.since)), uint32(t.until)))
}

func readRequestTerms(encoded string) (t requestTerms, wellFormed bool) {
	if encoded == "" {
		return t, false
	}
	f := fields{rest: encoded}
	t = requestTerms{open: f.uint8(), extra: Amount(f.uint64()), retry: f.uint32(), since: Expiry(f.uint32()), until: Expiry(f.uint32())}
	return t, f.done() && t != requestTerms{} && t.open <= 1 && (t.since == 0) == (t.until == 0)
}

// checkAttempt refuses a sale or a hold that claims to pay a request, on terms that no request has.
func checkAttempt(p *Purchase, sale *saleTerms) error {
	switch terms, _ := readRequestTerms(sale.request); {
	case p.Salt.MarksRequest():
		return terms.check(p, sale)
	case sale.request != "" || sale.nonce != Salt{}:
		return fmt.Errorf("the salt of a purchase that names a request must begin with %#x", RequestMark)
	}
	return nil
}

func (t requestTerms) check(p *Purchase, sale *saleTerms) error {
	switch {
	case t.extra != 0 && t.open == 0:
		return errFixedAmount
	case t.extra > sale.price(p):
		return errors.New("the tip is more than the whole price")
	case sale.holdUntil != 0 && sale.holdUntil <= p.Expiry:
		return errors.New("a hold for a request must outlast its purchase")
	case t.since == 0:
		return nil
	case t.until <= t.since || t.until.Time().Sub(t.since.Time()) > MaxRequestLifetime:
		return ErrRequestLifetime
	case p.Expiry < t.since || p.Expiry > t.until:
		return errors.New("the purchase must expire within its request's lifetime")
	}
	return nil
}
