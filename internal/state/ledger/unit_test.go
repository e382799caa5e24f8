package ledger_test

import (
	"testing"

	"kestrel/chain"
	"kestrel/internal/state/ledger"
)

func TestAnOddAmountMovesOnlyToRoundOffItsPayersBalance(t *testing.T) {
	l := ledger.New(opening(30), &chain.Governance{Unit: 1000, FreeAccountsPerDay: 9}) // Each account has 100.
	r := &reserved{Ledger: l, t: t, head: l.Base()}
	r.pay(1, 2, 1, chain.OddAmount)
	for payer := 2; payer <= 23; payer++ {
		r.pay(payer, 1, 100, 0)
	}
	r.pay(1, 2, 100, chain.OddAmount) // Of 2,300, that would make two odd balances.
	r.pay(1, 2, 1000, 0)
	r.pay(2, 3, 999, chain.OddAmount)
	r.pay(2, 31, 999, chain.OddAmount)
	r.pay(1, 31, 1300, 0)
	r.pay(31, 1, 300, 0)
	r.pay(31, 1, 300, chain.OddAmount)
}
