package replica

import (
	"bytes"
	"sync"

	"kestrel/chain"
)

// Only the moving of money must go through a partial block in order. All other work on its payments
// is cut into shares, which the processors take side by side.

// shareLength is a power of two, so that a share is a subtree of the receipts tree. It is also a whole number of runs.
const shareLength = 2 * runLength

func shareCount(payments int) int { return (payments + shareLength - 1) / shareLength }

// inShares calls work for each share of so many payments.
func (f *folder) inShares(payments int, work func(share, first, end int)) {
	f.sideBySide(shareCount(payments), func(i int) { work(i, i*shareLength, min((i+1)*shareLength, payments)) })
}

// rootInShares returns the root of a receipts tree, given that of each share.
func (f *folder) rootInShares(payments int, subtree func(first, end int) chain.Hash) chain.Hash {
	roots := make([]chain.Hash, shareCount(payments))
	f.inShares(payments, func(share, first, end int) { roots[share] = subtree(first, end) })
	return chain.Fold(roots)
}

// These hold room for the work on one share.
var (
	idleBuffers = sync.Pool{New: func() any { return new([]byte) }}
	idleLeaves  = sync.Pool{New: func() any { return new([shareLength]chain.Hash) }}
)

// EncodeWhole returns what whole.Append would.
func (bd *Bodies) EncodeWhole(whole *chain.Whole) []byte {
	subs, shares := whole.SubBlocks, max(shareCount(int(whole.Count)), 1)
	buffers, parts := make([]*[]byte, shares), make([][]byte, 1+shares)
	parts[0] = whole.Partial.Append(nil)
	bd.sideBySide(shares, func(i int) {
		buffers[i] = idleBuffers.Get().(*[]byte)
		b := (*buffers[i])[:0]
		for _, sub := range subs[i*len(subs)/shares : (i+1)*len(subs)/shares] {
			b = sub.Append(b)
		}
		*buffers[i], parts[1+i] = b, b
	})
	encoded := bytes.Join(parts, nil)
	for _, buffer := range buffers {
		idleBuffers.Put(buffer)
	}
	return encoded
}
