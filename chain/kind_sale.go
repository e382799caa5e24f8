package chain

import (
	"cmp"
	"errors"
)

const saleCode = 1

// A sale is a purchase with any of the terms of a [Sale] but a hold.
var saleKind = Kind{
	Name: "sale", Code: saleCode, MaxDetails: maxSaleSize,
	WellFormed: func(details string) bool {
		terms, ok := readSale(details)
		return ok && terms.holdUntil == 0
	},
	Allowed: func(r Rules) bool { return r.Sales },
	Check:   checkSale,
	Leg: func(r *Receipt, i int) (Posting, bool) {
		return r.saleTerms().parts.leg(Posting{From: r.Payer, To: r.Payee, Amount: r.Amount}, i)
	},
}

func checkSale(p *Purchase) error {
	parts := p.saleTerms().parts
	if addCapped(p.Amount, parts.sum()) == maxAmount {
		return errors.New("the parts add up to more than all the money there is")
	}
	return cmp.Or(CheckPurchase(p), parts.check(p.Payee))
}
