package slicing

import (
	"slices"

	"kestrel/chain"
)

// A Lie is a way in which a parent that holds the whole partial block can falsify a cut, and still give every hash that fits.
type Lie string

var Lies = []Lie{"omission", "addition", "swap", "false emptiness", "signer", "outcome"}

// AppendLie is Append with a lie, unless there is nothing to tell it about. Different values of n vary it.
func (c *Cut) AppendLie(b []byte, set Set, lie Lie, n int) (_ []byte, told bool) {
	id, forged := set[n%len(set)], *c
	forged.leaves, forged.Receipts = slices.Clone(c.leaves), slices.Clone(c.Receipts)
	own := slices.Clone(c.Of(id))
	if len(own) == 0 {
		return nil, false
	}
	l, at, stranger := forged.leafFor(id), n%len(own), uint32(n%len(c.Receipts))
	switch r := &forged.Receipts[own[at]]; {
	case lie == "omission":
		own = slices.Delete(own, at, at+1)
	case lie == "signer" && r.HasSigner() && n%2 == 0:
		r.Signer = chain.Address{}
	case lie == "signer":
		r.Signer[n%20]++
	case lie == "outcome":
		r.Outcome, r.Reason = r.Outcome%chain.Void+1, 0
	case lie == "false emptiness" && l.index > 0:
		forged.leaves[l.index-1].next = l.next
		forged.leaves = slices.Delete(forged.leaves, int(l.index), int(l.index)+1)
		return forged.Append(b, set), true
	case slices.Contains(own, stranger):
		return nil, false
	case lie == "swap":
		own[at] = stranger
	default:
		own = append(own, stranger)
	}
	slices.Sort(own)
	l.receipts = own
	return forged.Append(b, set), true
}
