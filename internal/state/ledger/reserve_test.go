package ledger_test

import (
	"errors"
	"slices"
	"testing"

	"kestrel/chain"
	"kestrel/internal/state/ledger"
)

// A reserved ledger has accounts 1 and 2 with 100 each, and a reserve of 10.
type reserved struct {
	*ledger.Ledger
	t    *testing.T
	head *ledger.Layer
	salt byte
}

func newReserved(t *testing.T, freePerDay uint32) *reserved {
	l := ledger.New(opening(2), &chain.Governance{Reserve: 10, FreeAccountsPerDay: freePerDay})
	return &reserved{Ledger: l, t: t, head: l.Base()}
}

// pay executes a partial block with one payment, which must be declined for the reason, or paid if that is zero.
func (r *reserved) pay(payer, payee int, amount chain.Amount, want chain.Reason) {
	r.t.Helper()
	receipts := []chain.Receipt{payment(payer, payee, amount, 1010)}
	r.salt++
	receipts[0].Salt[0] = r.salt
	receipts[0].ID = receipts[0].Purchase.ID(chain.Hash{})
	r.head = r.Execute(r.head, nil, now, receipts, nil)
	if got := receipts[0]; got.Reason != want || (got.Outcome == chain.Paid) != (want == 0) {
		r.t.Fatalf("%d pays %d to %d: %v for %v, want %v", payer, amount, payee, got.Outcome, got.Reason, want)
	}
}

func TestAFreeAccountNeedsNoReserve(t *testing.T) {
	r := newReserved(t, 2)
	r.pay(1, 3, 25, 0) // A shop's first sale,
	r.pay(3, 1, 20, 0) // a refund of most of it,
	r.pay(3, 1, 5, 0)  // and of the rest.
	r.pay(3, 1, 1, chain.InsufficientFunds)
	r.pay(1, 4, 1, 0) // A first sale below the reserve.
}

func TestOneCoinOpensOnlyTheFreeAccountsAndOneMore(t *testing.T) {
	r := newReserved(t, 3)
	r.pay(1, 3, 10, 0)
	for account := 3; account < 6; account++ {
		r.pay(account, account+1, 10, 0)
	}
	r.pay(6, 7, 10, chain.PayerReserve)
	r.pay(6, 1, 1, chain.PayerReserve)
	r.pay(1, 7, 9, chain.PayeeReserve)
	r.pay(1, 7, 25, 0) // Whoever brings the reserve is still let in,
	r.pay(7, 1, 15, 0) // and can spend the rest.
	r.pay(1, 3, 1, 0)
	r.pay(3, 1, 1, 0) // The accounts that were free stay so.
}

func TestTheReserveIsReleasedInTheOrderOfOpening(t *testing.T) {
	// With one free account for every ten partial blocks, the first 86,400 are free at once.
	r, crowd := newReserved(t, 86_400), make([]chain.Address, 86_400)
	for i := range crowd {
		crowd[i] = chain.Address{0xff, byte(i >> 16), byte(i >> 8), byte(i)}
	}
	r.OpenAccounts(address(2), crowd, 0)
	r.pay(1, 3, 10, 0)
	r.pay(1, 4, 10, 0)
	for range 7 {
		r.pay(3, 1, 10, chain.PayerReserve)
	}
	r.pay(3, 1, 10, 0) // This is partial block 10.
	for range 9 {
		r.pay(4, 1, 10, chain.PayerReserve)
	}
	r.pay(4, 1, 10, 0)
}

func TestAFalseReasonIsAFalseReceipt(t *testing.T) {
	r, honest := newReserved(t, 0), []chain.Receipt{payment(1, 3, 9, 1010), payment(1, 2, 9, 1010)}
	r.Execute(r.Base(), nil, now, honest, nil)
	if _, err := r.Verify(r.Base(), nil, now, honest, nil); err != nil {
		t.Fatal(err)
	}
	for i := range honest {
		lie := slices.Clone(honest)
		lie[i].Reason = chain.InsufficientFunds
		if _, err := r.Verify(r.Base(), nil, now, lie, nil); !errors.Is(err, ledger.ErrFalseReceipt) || lie[i].Leaf() == honest[i].Leaf() {
			t.Errorf("a false reason for a payment that was %v: %v", honest[i].Outcome, err)
		}
	}
}
