package verify

import (
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/kindtest"
)

func TestAHoldIsNeitherIssuedNorRedeemed(t *testing.T) {
	var hold chain.Receipt
	hold.Amount, hold.Details, hold.Outcome = 100, kindtest.Locker(kindtest.Lock, 0, 0, 0), chain.Paid
	var s Summary
	if s.countMoney([]chain.Receipt{hold}); s.Issued != 0 || s.Redeemed != 0 {
		t.Errorf("%v was issued, and %v redeemed", s.Issued, s.Redeemed)
	}
}
