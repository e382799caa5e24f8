package index_test

import (
	"testing"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/index"
)

// crowd returns so many purchases, of which only a few are the shop's. Those lie on both sides of each multiple of 65,536.
func (f *fixture) crowd(count int) []chain.Purchase {
	purchases := make([]chain.Purchase, count)
	for i := range purchases {
		if purchases[i] = f.Purchase(0, 2, 1); (i+1)%(1<<16) < 2 || i == count-1 {
			purchases[i].Payee = f.Address(1)
		}
	}
	return purchases
}

func TestPartialBlocksOfOver65536PaymentsKeepTheirPlacesAndTheDocumentedSQL(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		f.inLatestProtocol()
		ofShop := func(c *index.Config) { c.Scope.Accounts = []chain.Address{f.Address(1)} }
		f.node.Finalize(f.Purchase(0, 1, 1))
		s, shop := f.start(ofShop).catchUp(), f.newReceiver()
		s.addEndpoint(shop, f.Address(1), chain.Final)
		base := f.node.Propose(f.Purchase(0, 1, 2)).Header.Seq - 1
		f.node.Propose(f.crowd(1<<16 + 1)...)
		s.catchUp()
		f.node.Fork(base) // A wider one comes earlier on the other branch.
		f.node.Finalize(f.crowd(2<<16 + 2)...)
		f.node.Finalize(f.Purchase(0, 1, 3))
		heard := s.catchUp().heardInOrder(shop, 7)
		f.node.Propose(f.Purchase(0, 1, 4))
		want := where(f.payments(), func(p api.IndexedPayment) bool { return p.Payee == f.Address(1) })
		for i, sale := range want[1 : len(want)-1] {
			if i >= len(heard) || heard[i].Payment.Receipt != sale.Receipt {
				t.Fatalf("webhook %d of %d does not tell of %+v", i, len(heard), sale.Receipt)
			}
		}

		must(0, s.stop())
		s = f.start(ofShop).catchUp()
		got := s.list("/v1/accounts/%v/payments?level=provisional&order=asc&limit=2", f.Address(1))
		for i := range got {
			got[i].Received = nil
		}
		expect(t, "the shop's payments", got, want)
		var final int
		must(0, f.sql().QueryRow("SELECT count(*) FROM payments WHERE position / 65536 <= (SELECT final_seq FROM progress)").Scan(&final))
		if final != len(want)-1 {
			t.Errorf("SQL finds %d final payments of %d", final, len(want)-1)
		}
	})
}
