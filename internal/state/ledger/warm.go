package ledger

import (
	"iter"
	"runtime"

	"kestrel/chain"
)

// warmRun is how many payments' memory is fetched at once. It stays in the nearest caches until it is used.
const warmRun = 64

// warmed yields the receipts' indexes, and makes it quicker to find their payers and payees in that order.
//
// Among millions of accounts each step of a look-up misses the caches, and the next
// step depends on it. Taking one step for many payments lets the misses overlap.
func (a *accounts) warmed(receipts []chain.Receipt) iter.Seq[int] {
	return func(yield func(int) bool) {
		for i := range receipts {
			if i%warmRun == 0 {
				run := receipts[i:min(i+warmRun, len(receipts))]
				if a.opening.warm(run); a.index.shards != nil {
					a.warmLater(run)
				}
			}
			if !yield(i) {
				return
			}
		}
	}
}

// warm only reads.
func (o *Opening) warm(receipts []chain.Receipt) {
	var firsts [2 * warmRun]uint32
	for i := range receipts {
		firsts[2*i], firsts[2*i+1] = o.starts[o.prefix(receipts[i].Payer[:])], o.starts[o.prefix(receipts[i].Payee[:])]
	}
	var sum chain.Amount
	for _, first := range firsts[:2*len(receipts)] {
		// A prefix has two to four rows on average, and a cache line holds two.
		for row := int(first); row < min(int(first)+6, o.Len()); row += 2 {
			sum += chain.Amount(o.rows[row*RowSize])
		}
	}
	runtime.KeepAlive(sum)
}

// warmLater only reads.
func (a *accounts) warmLater(receipts []chain.Receipt) {
	hashes, numbers := make([]uint64, 0, 2*warmRun), make([]account, 0, 2*warmRun)
	for i := range receipts {
		hashes = append(hashes, hashAddress(receipts[i].Payer[:]), hashAddress(receipts[i].Payee[:]))
	}
	var sum uint64
	for _, number := range a.index.guess(numbers, hashes) {
		sum += uint64(a.sectionOf(number).laterAddress(number)[0])
	}
	runtime.KeepAlive(sum)
}
