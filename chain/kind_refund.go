package chain

// A refund is a purchase that names the payment which it gives back.
var refundKind = Kind{Name: "refund", Right: MayRefund, Check: CheckPurchase, Identity: refundIdentity}

// refundIdentity leaves the amount and the reference out of a refund's id. Two tills that refund one payment at the same
// time, with the same expiry and salt, then make the same id, and the ledger executes only one of them.
// The other sees that it lost, and can check again how much is left to refund.
func refundIdentity(p Purchase) Purchase {
	p.Amount, p.Reference = 0, ""
	return p
}

// IsRefund reports whether the purchase names a payment that it refunds.
//
// That is only its payer's claim. The ledger executes a refund like any other payment: it does not check
// that the named payment exists, who paid it, or that its refunds add up to no more than its amount.
func (p *Purchase) IsRefund() bool { return p.Refunds != ID{} }

// Reverses reports whether the purchase is a refund of the original that goes from one of its payees back to its payer.
// Anybody can name any payment, so only such refunds count towards what has been given back.
func (p *Purchase) Reverses(original *Receipt) bool {
	_, wasPayee := original.PartFor(p.Payer)
	return wasPayee && p.IsRefund() && p.Refunds == original.ID && p.Payee == original.Source()
}
