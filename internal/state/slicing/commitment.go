package slicing

import (
	"slices"

	"kestrel/chain"
	"kestrel/internal/state/spare"
)

// SideBySide makes the calls for 0 to n-1, perhaps at once, and returns when all have.
type SideBySide func(n int, call func(i int))

// A Commitment is that of a partial block which is still growing. Most of its work is done as the payments execute, and little at the end.
type Commitment struct {
	before  *Directory
	listing *listing
}

var idleListing spare.One[listing]

// Begin returns the commitment of the next partial block. It may be dropped unfinished.
func (d *Directory) Begin() *Commitment {
	l := idleListing.Get()
	l.reset()
	return &Commitment{d, l}
}

// Add takes all the receipts that have executed so far. Those that it was given before must not have changed.
func (c *Commitment) Add(receipts []chain.Receipt, each SideBySide) {
	c.listing.add(c.before, receipts, each)
}

// Finish takes all the receipts, and returns the header's extension and the directory after it. The commitment must not be used again.
func (c *Commitment) Finish(seq uint64, receipts []chain.Receipt, each SideBySide) (extension chain.Hash, next *Directory) {
	defer c.release()
	if len(receipts) == 0 {
		return (&roots{homes: c.before.homes.root()}).extension(), c.before
	}
	l := c.listing
	subtrees := make([]chain.Hash, l.complete(c.before, receipts, each))
	each(1+len(subtrees), func(i int) {
		if i == 0 {
			next = c.before.after(seq, l.moves, each)
		} else {
			subtrees[i-1] = chain.Fold(l.hashShare(i - 1))
		}
	})
	return (&roots{slices: slicesRoot(len(l.lists), chain.Fold(subtrees)), homes: next.homes.root()}).extension(), next
}

func (c *Commitment) release() {
	idleListing.Put(c.listing)
	c.listing = nil
}

// Commit is Begin and Finish.
func (d *Directory) Commit(seq uint64, receipts []chain.Receipt, each SideBySide) (extension chain.Hash, next *Directory) {
	return d.Begin().Finish(seq, receipts, each)
}

// Cut returns every slice of the next partial block, and the directory after it. It fails unless the header commits to them. It keeps the receipts.
func (d *Directory) Cut(f *chain.Frame, each SideBySide) (_ *Cut, next *Directory, _ error) {
	if !chain.Protocol(f.Header.Version).Rules().Slices {
		return nil, nil, ErrNoSlices
	}
	c, next := &Cut{Header: f.Header, Receipts: f.Receipts, Places: make([]uint32, len(f.Receipts))}, d
	for i := range c.Places {
		c.Places[i] = uint32(i)
	}
	if len(f.Receipts) > 0 {
		each(2, func(job int) {
			if job == 0 {
				c.receiptsTree = unpruned(chain.NewTree(chain.Leaves(f.Receipts)))
			} else {
				next = d.after(f.Header.Seq, c.list(d, each), each)
			}
		})
	}
	if c.roots.homes = next.homes.root(); c.roots.extension() != f.Header.Extension {
		return nil, nil, badProof("the slices of partial block %d differ from its header", f.Header.Seq)
	}
	return c, next, nil
}

func (c *Cut) list(d *Directory, each SideBySide) []Move {
	commitment := d.Begin()
	defer commitment.release()
	l := commitment.listing
	each(l.complete(d, c.Receipts, each), func(i int) { l.hashShare(i) })
	tree, indexes := chain.NewTree(slices.Clone(l.leaves)), make([]uint32, 0, 4*len(c.Receipts))
	c.leaves, c.leafCount, c.sliceTree = make([]leaf, len(l.lists)), len(l.lists), unpruned(tree)
	for i, own := range l.lists {
		first := len(indexes)
		indexes = own.appendIndexes(indexes)
		c.leaves[i] = leaf{uint32(i), own.slice, *l.next(i), l.digests[i], slices.Clip(indexes[first:])}
	}
	c.roots.slices = slicesRoot(c.leafCount, tree.Root())
	return l.moves
}
