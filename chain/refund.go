package chain

// refundFlag is added to the length of a purchase's reference when the id of a refunded payment follows.
// An ordinary purchase therefore spends no bytes on saying that it is not a refund.
const refundFlag = 0x80

// IsRefund reports whether the purchase names a payment that it refunds.
//
// That is only its payer's claim. The ledger executes a refund like any other payment: it does not check
// that the named payment exists, who paid it, or that its refunds add up to no more than its amount.
func (p *Purchase) IsRefund() bool { return p.Refunds != ID{} }

// Reverses reports whether the purchase is a refund of the original that goes from its payee back to its payer.
// Anybody can name any payment, so only such refunds count towards what has been given back.
func (p *Purchase) Reverses(original *Receipt) bool {
	return p.IsRefund() && p.Refunds == original.ID && p.Payer == original.Payee && p.Payee == original.Payer
}

// appendIdentity appends the terms that the purchase's id is made from.
//
// A refund's id leaves out the amount and the reference. Two tills that refund one payment at the same
// time, with the same expiry and salt, then make the same id, and the ledger executes only one of them.
// The other sees that it lost, and can check again how much is left to refund.
func (p *Purchase) appendIdentity(b []byte) []byte {
	if !p.IsRefund() {
		return p.appendTerms(b)
	}
	identity := *p
	identity.Amount, identity.Reference = 0, ""
	return identity.appendTerms(b)
}

// refundTerms returns what a signature and a receipt's leaf must cover besides the id:
// a refund's terms, and nothing for an ordinary purchase, whose id covers them all.
func (p *Purchase) refundTerms() []byte {
	if !p.IsRefund() {
		return nil
	}
	return p.appendTerms(nil)
}
