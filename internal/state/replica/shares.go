package replica

import (
	"sync"
	"sync/atomic"

	"kestrel/chain"
)

// Only the moving of money must go through a partial block in order. All other work on its payments
// is cut into shares, which the processors take side by side.

// shareLength is a power of two, so that a share is a subtree of the receipts tree. It is also a whole number of runs.
const shareLength = 2 * runLength

func shareCount(payments int) int { return (payments + shareLength - 1) / shareLength }

// inShares calls work for each share of so many payments.
func (f *folder) inShares(payments int, work func(share, first, end int)) {
	f.sharesFrom(0, payments, work)
}

// sharesFrom is inShares without the first so many shares.
func (f *folder) sharesFrom(skipped, payments int, work func(share, first, end int)) {
	f.sideBySide(shareCount(payments)-skipped, func(i int) {
		share := skipped + i
		work(share, share*shareLength, min((share+1)*shareLength, payments))
	})
}

// allShares is sharesFrom for work that can fail, and reports whether none did.
func (f *folder) allShares(skipped, payments int, work func(share int) (ok bool)) bool {
	var failed atomic.Bool
	f.sharesFrom(skipped, payments, func(share, _, _ int) {
		if !failed.Load() && !work(share) {
			failed.Store(true)
		}
	})
	return !failed.Load()
}

// bothIf makes two calls, side by side if that is worth it.
func (f *folder) bothIf(worthIt bool, first, second func()) {
	if calls := [...]func(){first, second}; worthIt {
		f.sideBySide(len(calls), func(i int) { calls[i]() })
	} else {
		first()
		second()
	}
}

// These hold room for the work on one share.
var (
	idleBuffers = sync.Pool{New: func() any { return new([]byte) }}
	idleLeaves  = sync.Pool{New: func() any { return new([shareLength]chain.Hash) }}
)

// EncodeWhole returns what whole.Append would, for sub-blocks that have not changed since they were signed or read.
func (bd *Bodies) EncodeWhole(whole *chain.Whole) []byte {
	parts, starts := [][]byte{whole.Partial.Append(nil)}, []int{0}
	for _, sub := range whole.SubBlocks {
		parts = append(parts, sub.Encoded())
	}
	for i, part := range parts {
		starts = append(starts, starts[i]+len(part))
	}
	encoded, shares := make([]byte, starts[len(parts)]), 1+starts[len(parts)]/copyShare
	bd.sideBySide(shares, func(share int) {
		for i := share * len(parts) / shares; i < (share+1)*len(parts)/shares; i++ {
			copy(encoded[starts[i]:], parts[i])
		}
	})
	return encoded
}

// copyShare is how many bytes are worth another processor. Most of their time goes to the faults of fresh pages.
const copyShare = 512 << 10

// touch takes the page faults of new receipts side by side, before one goroutine fills them. While the heap grows they cost more than the filling.
func (f *folder) touch(receipts []chain.Receipt) {
	const perPage = 16
	f.inShares(len(receipts), func(_, first, end int) {
		for i := first; i < end; i += perPage {
			receipts[i].Outcome = 0
		}
	})
}
