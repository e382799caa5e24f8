package chain

import (
	"fmt"
	"math/bits"
)

// A Sale holds the optional terms of a purchase. They combine freely. The zero value leaves a plain purchase.
//
// Whatever the terms, [Purchase.Amount] is what the payee receives once the purchase is paid: the price less the parts, and
// nothing for a hold. So a program that knows only plain purchases cannot overrate one. [Purchase.Total] gives the price.
type Sale struct {
	// Parts come out of the price and go to others than the payee, such as a processor's fee. All are paid, or none.
	Parts []Part `json:"parts,omitempty"`
	// HoldUntil, unless it is zero, only reserves the price until then, for the payee to capture.
	HoldUntil Expiry `json:"hold_until,omitzero"`
	// Request, unless it is empty, holds what the purchase says of the request that it pays. [Request.Attempt] sets it.
	Request string `json:"-"`
	// Fence, unless it is zero, makes the purchase an attempt that names one. [Request.Attempt] sets it too.
	Fence Fence `json:"fence,omitzero"`
	// Nonce is that of the request, if it has one.
	Nonce Salt `json:"-"`
}

// The first byte of a sale's details announces the terms that follow it, in this order.
const (
	saleHasParts   = 1 << iota // a count, and each part's payee and amount
	saleHasHold                // the deadline and the price
	saleHasRequest             // a length, and so many bytes
	saleHasFence               // 4 bytes
	saleHasNonce               // 8 bytes
	saleFlagsEnd
)

const (
	maxSaleRequest = 21
	maxSaleSize    = 1 + maxPartsSize + 4 + 8 + 1 + maxSaleRequest + 4 + len(Salt{})
)

// WithSale returns a plain purchase, whose amount is the whole price, with a sale's terms added.
func (p Purchase) WithSale(s Sale) (Purchase, error) {
	own, err := leftAfter(s.Parts, p.Amount, 1)
	if err != nil {
		return Purchase{}, err
	}
	kind, data := &saleKind, []byte{0}
	if len(s.Parts) > 0 {
		data[0] |= saleHasParts
		data = appendParts(data, s.Parts)
	}
	if s.HoldUntil != 0 {
		data[0] |= saleHasHold
		data = be.AppendUint64(be.AppendUint32(data, uint32(s.HoldUntil)), uint64(p.Amount))
		kind, own = &holdKind, 0
	}
	if s.Request != "" {
		data[0] |= saleHasRequest
		data = append(append(data, byte(len(s.Request))), s.Request...)
	}
	if s.Fence != 0 {
		data[0] |= saleHasFence
		data = s.Fence.append(data)
	}
	if s.Nonce != (Salt{}) {
		data[0] |= saleHasNonce
		data = appendNonce(data, s.Nonce)
	}
	if data[0] == 0 {
		return p, CheckPurchase(&p)
	}
	p.Amount = own
	return p.withDetails(kind, data)
}

// withDetails makes a plain purchase one of another kind, if that allows its terms.
func (p Purchase) withDetails(kind *Kind, data []byte) (_ Purchase, err error) {
	if !p.Details.IsZero() || p.IsRefund() {
		return Purchase{}, fmt.Errorf("only a plain purchase can be given the terms of a %s", kind.Name)
	}
	if p.Details, err = NewDetails(kind, data); err == nil {
		err = kind.Check(&p)
	}
	if err != nil {
		return Purchase{}, err
	}
	return p, nil
}

// Sale undoes WithSale. It is zero for any other kind of purchase.
func (p *Purchase) Sale() Sale {
	terms := p.saleTerms()
	return Sale{Parts: terms.parts.list(), HoldUntil: terms.holdUntil, Request: terms.request, Fence: terms.fence, Nonce: terms.nonce}
}

// Total returns all that the purchase asks to move or to hold: its amount, and the parts that go to others.
func (p *Purchase) Total() Amount {
	switch p.Details.code() {
	case saleCode:
		return addCapped(p.Amount, p.saleParts().sum())
	case holdCode:
		return p.saleTerms().held
	case captureCode:
		return addCapped(p.Amount, p.captureTerms().parts.sum())
	}
	return p.Amount
}

// saleTerms are a sale's details, read without copying them.
type saleTerms struct {
	parts     encodedParts
	holdUntil Expiry
	held      Amount
	request   string
	fence     Fence
	nonce     Salt
}

func (p *Purchase) saleTerms() (terms saleTerms) {
	if code := p.Details.code(); code == saleCode || code == holdCode {
		terms, _ = readSale(p.Details.Data())
	}
	return terms
}

// saleParts returns the parts of a sale or a hold without reading its other terms. Each leg needs them.
func (p *Purchase) saleParts() encodedParts {
	details := p.Details.Data()
	if details[0]&saleHasParts == 0 {
		return ""
	}
	return encodedParts(details[2:][:int(details[1])*partSize])
}

func readSale(details string) (terms saleTerms, ok bool) {
	f := fields{rest: details}
	flags := f.uint8()
	if flags&saleHasParts != 0 {
		terms.parts = f.parts()
		f.require(terms.parts.len() > 0)
	}
	if flags&saleHasHold != 0 {
		terms.holdUntil, terms.held = Expiry(f.uint32()), Amount(f.uint64())
		f.require(terms.holdUntil != 0)
	}
	if flags&saleHasRequest != 0 {
		terms.request = f.take(int(f.uint8()))
		_, wellFormed := readRequestTerms(terms.request)
		f.require(wellFormed)
	}
	if flags&saleHasFence != 0 {
		terms.fence = f.fence()
	}
	if flags&saleHasNonce != 0 {
		terms.nonce = f.nonce()
	}
	return terms, f.done() && flags != 0 && flags < saleFlagsEnd
}

// maxAmount is more than any account can pay.
const maxAmount = ^Amount(0)

func addCapped(a, b Amount) Amount {
	if sum, carry := bits.Add64(uint64(a), uint64(b), 0); carry == 0 {
		return Amount(sum)
	}
	return maxAmount
}
