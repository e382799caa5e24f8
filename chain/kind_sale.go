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
	Check: func(p *Purchase) error {
		terms := p.saleTerms()
		return cmp.Or(checkPaidParts(p, terms.parts), checkAttempt(p, &terms))
	},
	CheckIn: checkSaleIn,
	Execute: payOnce,
	Leg: func(r *Receipt, i int) (Posting, bool) {
		return r.saleParts().leg(Posting{From: r.Payer, To: r.Payee, Amount: r.Amount}, i)
	},
}

// checkPaidParts checks a purchase that pays its amount and some parts.
func checkPaidParts(p *Purchase, parts encodedParts) error {
	if addCapped(p.Amount, parts.sum()) == maxAmount {
		return errors.New("the parts add up to more than all the money there is")
	}
	if p.IsCapture() && p.Amount == 0 && parts.len() > 0 { // A hold's last cent may be all fee.
		return cmp.Or(CheckPayee(p.Payee, parts.sum()), parts.check(p.Payee))
	}
	return cmp.Or(CheckPurchase(p), parts.check(p.Payee))
}
