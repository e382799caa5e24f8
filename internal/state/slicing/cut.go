package slicing

import (
	"encoding/binary"
	"fmt"
	"slices"

	"kestrel/chain"
	"kestrel/internal/state/ledger"
	"kestrel/internal/state/receiptblock"
)

// A Cut is what some slices hold of one partial block, with the proof that this is all. It never changes, so any goroutine may use it.
type Cut struct {
	Header chain.Header
	// Receipts are in the partial block's order, each once. Places has their indexes in the partial block.
	Receipts []chain.Receipt
	Places   []uint32

	// set is nil if the cut has every slice.
	set                     Set
	leaves                  []leaf
	leafCount               int
	receiptsTree, sliceTree prunedTree
	roots                   roots
}

// A leaf speaks for its slice, and says that those between it and the next are empty. The last has zero as its next.
type leaf struct {
	index       uint32
	slice, next ID
	digest      chain.Hash
	// receipts index Cut.Receipts. They are known only if the cut has the slice.
	receipts []uint32
}

func (l *leaf) covers(id *ID) bool {
	return compare(&l.slice, id) <= 0 && (compare(id, &l.next) < 0 || l.next == ID{})
}

// leafFor returns the leaf that covers one of the cut's slices, in a partial block with payments.
func (c *Cut) leafFor(id ID) *leaf {
	i, found := slices.BinarySearchFunc(c.leaves, id, func(l leaf, id ID) int { return compare(&l.slice, &id) })
	if !found {
		i--
	}
	return &c.leaves[i]
}

// Has reports whether the cut has all of some slices.
func (c *Cut) Has(set Set) bool { return c.set == nil || c.set.Covers(set) }

// Of returns the indexes in Receipts of what one of the cut's slices holds, in rising order. They must not be changed.
func (c *Cut) Of(id ID) []uint32 {
	if !c.Has(Set{id}) {
		panic(fmt.Sprintf("slicing: the cut lacks the slice %v", id))
	}
	if c.leafCount > 0 {
		if l := c.leafFor(id); l.slice == id {
			return l.receipts
		}
	}
	return nil
}

// Path returns the [chain.ReceiptProof.Path] of Receipts[i], whose Index is Places[i].
func (c *Cut) Path(i int) []chain.Hash { return c.receiptsTree.path(c.Places[i]) }

// Append appends what [Verify] reads for a set, all of which the cut must have. So a hub can split what it has verified.
func (c *Cut) Append(b []byte, set Set) []byte {
	var chosen []uint32
	for _, id := range set {
		chosen = append(chosen, c.Of(id)...)
	}
	if len(set) > 1 {
		slices.Sort(chosen)
		chosen = slices.Compact(chosen)
	}
	b = appendHash(appendHash(c.Header.Append(b), c.roots.homes), c.roots.later)
	b = binary.AppendUvarint(c.appendReceipts(b, chosen), uint64(c.leafCount))
	if c.leafCount == 0 {
		return b
	}
	var indexes []uint32
	var l *leaf
	for _, id := range set {
		if l != nil && l.covers(&id) {
			continue
		}
		l = c.leafFor(id)
		indexes = append(indexes, l.index)
		if b = append(append(binary.AppendUvarint(b, uint64(l.index)), l.slice[:]...), l.next[:]...); l.slice != id {
			b = append(b, l.digest[:]...)
			continue
		}
		b = appendRising(b, l.receipts, func(receipt uint32) uint32 {
			i, _ := slices.BinarySearch(chosen, receipt)
			return uint32(i)
		})
	}
	return c.sliceTree.appendJoint(b, indexes)
}

func (c *Cut) appendReceipts(b []byte, chosen []uint32) []byte {
	places, unnumbered := make([]uint32, len(chosen)), make([]ledger.Parties, 1)
	for n, i := range chosen {
		places[n] = c.Places[i]
	}
	b = appendRising(b, places, func(place uint32) uint32 { return place })
	for _, i := range chosen {
		b = receiptblock.Append(b, c.Receipts[i:i+1], unnumbered, c.Header.Slot)
	}
	return c.receiptsTree.appendJoint(b, places)
}

// appendRising appends a count, and then how many numbers are skipped before each.
func appendRising(b []byte, items []uint32, number func(uint32) uint32) []byte {
	b = binary.AppendUvarint(b, uint64(len(items)))
	var least uint32
	for _, item := range items {
		n := number(item)
		b, least = binary.AppendUvarint(b, uint64(n-least)), n+1
	}
	return b
}

// Without returns the cut as a parent would pass it on that hides Receipts[i]. It is for the lab, since no child accepts that.
func (c *Cut) Without(i int) *Cut {
	forged := *c
	forged.leaves = slices.Clone(c.leaves)
	for n := range forged.leaves {
		l := &forged.leaves[n]
		l.receipts = slices.DeleteFunc(slices.Clone(l.receipts), func(receipt uint32) bool { return int(receipt) == i })
	}
	return &forged
}
