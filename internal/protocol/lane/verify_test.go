package lane

import (
	"slices"
	"testing"

	"kestrel/chain"
)

func TestBadSignaturesHarmNoNeighbour(t *testing.T) {
	_, n := newLane()
	signed := make([]chain.Payment, 70)
	for i := range signed {
		signed[i] = n.Purchase(0, 1, 1).Sign(n.Network.ID, 0, uint64(i), n.AccountKeys[0])
	}
	var batch chain.Batch // which is used again, as the driver does
	for name, forged := range map[string]func(int) bool{
		"none":        func(int) bool { return false },
		"the first":   func(i int) bool { return i == 0 },
		"the last":    func(i int) bool { return i == 69 },
		"every third": func(i int) bool { return i%3 == 1 },
		"all":         func(int) bool { return true },
	} {
		var payments []*chain.Payment
		var want []bool
		for i, p := range signed {
			if forged(i) {
				p.Nonce++
			}
			payments, want = append(payments, &p), append(want, !forged(i))
		}
		if got := VerifyPayments(&batch, payments); !slices.Equal(got, want) {
			t.Errorf("%s forged: got %v", name, got)
		}
	}
}

func TestASubBlockNeedsItsOwnersSignatureAndEveryPayers(t *testing.T) {
	_, n := newLane()
	sub := func(owner, payer int) *chain.SubBlock {
		s := &chain.SubBlock{Chain: n.Network.ID, Lane: 1}
		for range 3 {
			s.Payments = append(s.Payments, n.Purchase(0, 1, 1).Sign(n.Network.ID, 1, 0, n.AccountKeys[0]))
		}
		s.Payments[2].Signature = n.AccountKeys[payer].Sign(s.Payments[2].Digest())
		s.Sign(n.ValidatorKeys[owner])
		return s
	}
	subs := []*chain.SubBlock{sub(1, 0), sub(0, 0), sub(1, 0), sub(1, 1)}
	good, bad := VerifySubBlocks(n.Network, new(chain.Batch), subs)
	if len(good) != 2 || good[0].sub != subs[0] || good[1].sub != subs[2] || !slices.Equal(bad, []*chain.SubBlock{subs[1], subs[3]}) {
		t.Errorf("%d are good and %d bad, or the wrong ones", len(good), len(bad))
	}
}
