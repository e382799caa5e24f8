package ledger

import (
	"iter"
	"runtime"

	"kestrel/chain"
)

// warmRun is how many payments' memory is fetched at once. It stays in the nearest caches until it is used.
const warmRun = 64

// Warmed yields the receipts' indexes, and makes it quicker to Find their payers and payees in that order.
//
// Among millions of accounts each step of a look-up misses the caches, and the next
// step depends on it. Taking one step for many payments lets the misses overlap.
func (o *Opening) Warmed(receipts []chain.Receipt) iter.Seq[int] { return o.warmed(receipts, nil) }

// warmed also fetches the accounts' balances, unless those are nil.
func (o *Opening) warmed(receipts []chain.Receipt, balances []chain.Amount) iter.Seq[int] {
	return func(yield func(int) bool) {
		for i := range receipts {
			if i%warmRun == 0 {
				o.warm(receipts[i:min(i+warmRun, len(receipts))], balances)
			}
			if !yield(i) {
				return
			}
		}
	}
}

// warm only reads.
func (o *Opening) warm(receipts []chain.Receipt, balances []chain.Amount) {
	var firsts [2 * warmRun]uint32
	for i := range receipts {
		firsts[2*i], firsts[2*i+1] = o.starts[o.prefix(receipts[i].Payer[:])], o.starts[o.prefix(receipts[i].Payee[:])]
	}
	var sum chain.Amount
	for _, first := range firsts[:2*len(receipts)] {
		// A prefix has two to four rows on average, and a cache line holds two.
		for row := int(first); row < min(int(first)+6, o.Len()); row += 2 {
			if sum += chain.Amount(o.rows[row*RowSize]); balances != nil {
				sum += balances[row]
			}
		}
	}
	runtime.KeepAlive(sum)
}
