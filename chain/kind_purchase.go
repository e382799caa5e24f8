package chain

import "errors"

// A plain purchase moves its amount from its payer to its payee.
var purchaseKind = Kind{Name: "purchase", Check: CheckPurchase}

// ErrZeroAmount is the error about a purchase of nothing.
var ErrZeroAmount = errors.New("the amount is zero")

// CheckPurchase refuses terms that pay nothing, or nobody.
func CheckPurchase(p *Purchase) error {
	if p.Amount == 0 {
		return ErrZeroAmount
	}
	return CheckPayee(p.Payee, p.Amount)
}
