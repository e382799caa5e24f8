package chain

// A SeizedPayment makes a seizure count as a refund of a payment. The signers sign all of it: nothing but another
// act on the account's cases can change a frozen account's tallies, and that would use up the version too.
type SeizedPayment struct {
	Payment ID
	// swap is a refund's details, and evidence its encoded [RefundEvidence].
	swap     Details
	evidence string
}

// Seize makes a seizure one that gives back the original, in one of the frozen account's books. Its case is the refund's reference.
func (e *RefundEvidence) Seize(c *Seize, book RefundBook) error {
	refund, err := e.Refund(Purchase{Payer: c.Account, Payee: c.To, Amount: c.Amount, Reference: c.Reference, Expiry: Never}, book)
	if err == nil {
		c.Refund = &SeizedPayment{refund.Refunds, refund.Details, string(e.Append(nil))}
	}
	return err
}

// Evidence returns the encoded [RefundEvidence].
func (s *SeizedPayment) Evidence() []byte { return []byte(s.evidence) }

func (s *SeizedPayment) append(b []byte) []byte {
	return appendEvidence(s.swap.Append(append(b, s.Payment[:]...)), s.evidence)
}

func readSeizedPayment(d *Decoder) *SeizedPayment {
	s := &SeizedPayment{Payment: ReadID(d)}
	s.swap.Read(d)
	d.Require(s.swap.OfRefund(), "a seizure without the details of a refund")
	d.Require((&Purchase{Details: s.swap}).Fence() == 0, "a seizure that names a fence")
	s.evidence = readEvidence(d)
	return s
}

// seizedPayment returns nil unless the act is a seizure that names one.
func (a *Act) seizedPayment() *SeizedPayment {
	if seize, ok := a.Change.(*Seize); ok {
		return seize.Refund
	}
	return nil
}

// postAct moves an act's money. If it is a seizure that names a payment, it also counts it as a refund.
func postAct(l Ledger, r *Receipt) Reason {
	if seized := r.Act.seizedPayment(); seized != nil {
		if checkRefunded(r.Refunds, r.Expiry) != nil || checkEvidence(seized.Evidence(), &r.Purchase) != nil {
			return NotAllowed
		}
		if reason := swapRoot(l, r, Address{}); reason != 0 { // No want of storage may stop a court's order.
			return reason
		}
	}
	_, reason := l.Post()
	return reason
}
