package slicing

import (
	"errors"
	"slices"

	"kestrel/chain"
	"kestrel/internal/state/ledger"
	"kestrel/internal/state/receiptblock"
)

// ErrNoSlices is about a partial block of a version of the protocol whose headers do not commit to slices.
var ErrNoSlices = errors.New("slices need version 5 of the protocol")

// Verify reads what [Cut.Append] wrote for a set that is not empty. It succeeds only if those are all the slices' receipts under
// the header, with their true outcomes and signers. The caller checks the header's signature and link. It does not keep data.
func Verify(data []byte, chainID chain.Hash, set Set) (*Cut, error) {
	c, d := &Cut{set: set}, chain.NewDecoder(data)
	if c.Header.Read(d); !d.Failed() && !chain.Protocol(c.Header.Version).Rules().Slices {
		return nil, ErrNoSlices
	}
	d.Require(len(set) > 0, "no slices were asked for")
	c.roots.homes, c.roots.later = readHash(d), readHash(d)
	genuine := c.readReceipts(d, chainID)
	c.readLeaves(d)
	switch err := d.Finish(); {
	case err != nil:
		return nil, err
	case !genuine:
		return nil, badProof("a receipt is not in partial block %d", c.Header.Seq)
	case c.roots.extension() != c.Header.Extension:
		return nil, badProof("the slices of partial block %d are not whole", c.Header.Seq)
	}
	return c, nil
}

// readRising reads what appendRising wrote of numbers below a limit.
func readRising(d *chain.Decoder, limit int) (numbers []uint32) {
	var least uint64
	for count := d.Uvarint(); count > 0 && !d.Failed(); count-- {
		skipped := d.Uvarint()
		d.Require(skipped < uint64(limit)-least, "a place is out of range")
		numbers, least = append(numbers, uint32(least+skipped)), least+skipped+1
	}
	if d.Failed() {
		return nil
	}
	return numbers
}

// readReceipts reports whether they are under the header.
func (c *Cut) readReceipts(d *chain.Decoder, chainID chain.Hash) bool {
	if c.Places = readRising(d, int(c.Header.Count)); len(c.Places) == 0 {
		return true
	}
	reader := receiptblock.Reader{Chain: chainID, Name: func([]chain.Receipt, []ledger.Parties) bool { return true }}
	parties := make([]ledger.Parties, 1)
	c.Receipts = make([]chain.Receipt, 0, min(len(c.Places), 1024)) // More room is made only for receipts that do come.
	for i := range c.Places {
		c.Receipts = append(c.Receipts, chain.Receipt{})
		reader.Read(d, c.Receipts[i:], parties, c.Header.Slot)
		if d.Require(parties[0] == ledger.Parties{}, "an account is given by its number"); d.Failed() {
			return false
		}
	}
	chain.Identify(c.Receipts, chainID)
	var root chain.Hash
	c.receiptsTree, root = readJoint(d, level{int(c.Header.Count), c.Places, chain.Leaves(c.Receipts)})
	return root == c.Header.Receipts
}

func (c *Cut) readLeaves(d *chain.Decoder) {
	count := d.Uvarint()
	if d.Require(count < 1<<31 && (count == 0) == (c.Header.Count == 0), "a wrong number of slices"); d.Failed() || count == 0 {
		return
	}
	c.leafCount = int(count)
	known, listed := level{width: c.leafCount}, make([]bool, len(c.Receipts))
	for _, id := range c.set {
		if len(c.leaves) > 0 && c.leaves[len(c.leaves)-1].covers(&id) {
			continue
		}
		index := d.Uvarint()
		d.Require(index < count && (len(c.leaves) == 0 || uint32(index) > c.leaves[len(c.leaves)-1].index), "a slice is out of order")
		l := leaf{index: uint32(index)}
		d.Fill(l.slice[:])
		d.Fill(l.next[:])
		if d.Require(l.covers(&id), "a slice is left out"); l.slice != id {
			d.Fill(l.digest[:])
		} else {
			l.receipts = readRising(d, len(c.Receipts))
			var own list
			for _, i := range l.receipts {
				own.add(placeOf(c.Places[i], &c.Receipts[i]), &c.Receipts[i])
				listed[i] = true
			}
			l.digest = tagListing.Sum(own.bytes)
		}
		if d.Failed() {
			return
		}
		c.leaves = append(c.leaves, l)
		known.add(l.index, tagSlice.Sum(l.slice[:], l.next[:], l.digest[:]))
	}
	d.Require(!slices.Contains(listed, false), "a receipt is in none of the slices")
	var root chain.Hash
	c.sliceTree, root = readJoint(d, known)
	c.roots.slices = slicesRoot(c.leafCount, root)
}
