package sim

import "testing"

// refundPlants are bugs in the cap on refunds.
var refundPlants = []plant{
	{"a refund that builds on any root", "are not the model's", []edit{
		{"chain/refund_book.go", "if root != s.Before ||", "if root == s.After ||"},
	}},
	{"evidence that forgets the earlier refunds", "are not the model's", []edit{
		{"chain/refund_evidence.go", "case next.Refunded > received:", "case p.Amount > received:"},
	}},
}

func TestRefundsStayWithinTheirPayments(t *testing.T) {
	sweepReaching(t, stormyRefunds, 80, Refund, OvertakenRefund, Restore, Revocation)
}
