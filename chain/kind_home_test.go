package chain

import "testing"

func (s *sample) homeVectors() (vectors []object) {
	account, other := s.payer.Account(), s.accounts[1].Address
	for i, change := range []func(Purchase) (Purchase, error){Purchase.SettingHome, Purchase.AdmittingToHome, Purchase.RemovingFromHome} {
		p := must(change(Purchase{Payer: account, Payee: other, Expiry: 1_800_000_010, Salt: Salt{byte(i + 1)}}))
		vectors = append(vectors, object{"purchase": p, "id": p.ID(s.network.ID), "home_key": HomeKey(account), "admission_key": AdmissionKey(account, other)})
	}
	return vectors
}

// Anybody can name a shop in a removal, which is then paid. So it must have nothing that a till could take for an order's.
func TestAChangeToAHomeCannotPassForAPayment(t *testing.T) {
	var marked Salt
	copy(marked[:], RequestMark)
	for _, change := range []func(Purchase) (Purchase, error){Purchase.SettingHome, Purchase.AdmittingToHome, Purchase.RemovingFromHome} {
		good := must(change(Purchase{Payer: Address{1}, Payee: Address{2}}))
		if good.kind().Admits(&good, 5) != nil || good.kind().Admits(&good, 4) == nil {
			t.Errorf("a %s is not of version 5 alone", good.kind().Name)
		}
		for _, bad := range []Purchase{{Amount: 1}, {Reference: "order 17"}, {Salt: marked}} {
			if bad.Payer, bad.Payee, bad.Details = good.Payer, good.Payee, good.Details; good.kind().Admits(&bad, 5) == nil {
				t.Errorf("a %s may be %+v", good.kind().Name, bad)
			}
		}
	}
}
