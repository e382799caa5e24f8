package wire

import "slices"

// EpochOfTerm is the epoch to which a header or ballot belongs.
func EpochOfTerm(term uint64) uint64 { return term >> 40 }

// Committee returns an epoch's keys, or nil if it has not begun.
func (n Network) Committee(epoch uint64) []Bytes {
	switch {
	case epoch == 0:
		return n.Genesis.Validators
	case epoch <= uint64(len(n.Later)):
		return n.Later[epoch-1]
	}
	return nil
}

func (n Network) validator(epoch uint64, i int) Bytes {
	if committee := n.Committee(epoch); i >= 0 && i < len(committee) {
		return committee[i]
	}
	return ""
}

// Signed says whether the header has the hash that it states, and its proposer's signature.
func (n Network) Signed(h Header) bool {
	sum := hash(tagHeader, u64(h.Seq)+u64(h.Block)+u8(h.Part)+flag(h.Closes)+u64(h.Slot)+u64(h.Term)+u64(h.Index)+
		u8(h.Next)+h.Parent+h.Ancestors+h.Contents+u32(h.Count)+h.Receipts+u64(h.StateBlock)+h.StateRoot)
	return sum == h.Hash && signedBy(n.validator(EpochOfTerm(h.Term), int(h.Term%256)-1), hash(tagProposal, n.ChainID+sum), h.Signature)
}

// Certified says whether a majority signed the certificate.
func (n Network) Certified(c Certificate) bool {
	digest := hash(tagVote, n.ChainID+u64(c.Term)+u64(c.Seq)+c.Hash)
	last := -1
	for _, vote := range c.Votes {
		if vote.Voter <= last || !signedBy(n.validator(EpochOfTerm(c.Term), vote.Voter), digest, vote.Signature) {
			return false
		}
		last = vote.Voter
	}
	return len(c.Votes) > len(n.Genesis.Validators)/2
}

// Level is what the anchor proves of its first header, or "" if it is false.
func (n Network) Level(a Anchor) string {
	if len(a.Headers) == 0 {
		return ""
	}
	for i, h := range a.Headers {
		if !n.Signed(h) || i > 0 && h.Parent != a.Headers[i-1].Hash {
			return ""
		}
	}
	switch last, c := a.Headers[len(a.Headers)-1], a.Certificate; {
	case c == nil:
		return "provisional"
	case c.Seq != last.Seq || c.Hash != last.Hash || !n.Certified(*c):
		return ""
	case slices.ContainsFunc(a.Headers, func(h Header) bool { return h.Closes }):
		return "final"
	}
	return "locked"
}

// Contents is the hash by which a header commits to its sub-blocks and marks.
func Contents(subBlocks []SubBlock, marks []Mark) Bytes {
	lists := u32(uint64(len(subBlocks)))
	for _, s := range subBlocks {
		lists += u8(s.Lane) + u64(s.Mark.Epoch) + u64(s.Mark.Number) + s.ID
	}
	lists += u32(uint64(len(marks)))
	for _, m := range marks {
		lists += u64(m.Epoch) + u64(m.Number)
	}
	return hash(tagContents, lists)[:16] + signers(subBlocks)
}

func (r Receipt) outcome() int {
	return slices.Index([]string{"", "paid", "declined", "duplicate", "void"}, r.Outcome)
}

func (r Receipt) result() Bytes {
	reasons := []string{"", "insufficient_funds", "payer_reserve", "payee_reserve", "over_cap", "over_outstanding", "not_allowed", "payout_changed", "odd_amount", "request_too_old", "payer_frozen", "payee_frozen", "hold_closed", "capture_mismatch", "already_paid", 15: "storage_reserve"}
	return u8(r.outcome() + 16*slices.Index(reasons, r.Reason))
}

func (r Receipt) leaf() Bytes {
	return hash(tagReceipt, r.ID+r.Payer+u8(r.Lane)+r.result()+r.refundTerms())
}

// ReceiptsRoot is the root of the receipts' Merkle tree.
func ReceiptsRoot(receipts []Receipt) Bytes {
	var leaves []Bytes
	for _, r := range receipts {
		leaves = append(leaves, r.leaf())
	}
	return root(leaves)
}

func root(level []Bytes) Bytes {
	if len(level) == 0 {
		return Bytes(make([]byte, 32))
	}
	for len(level) > 1 {
		var above []Bytes
		for pair := range slices.Chunk(level, 2) {
			node := pair[0]
			if len(pair) == 2 {
				node = hash(tagBranch, node+pair[1])
			}
			above = append(above, node)
		}
		level = above
	}
	return level[0]
}

// Holds says whether the proof's path leads from the receipt to its first header.
func (p Proof) Holds(r Receipt) bool {
	return len(p.Headers) > 0 && climb(r.leaf(), p.Index, p.Headers[0].Count, p.Path) == p.Headers[0].Receipts
}

// HoldsPage says whether a balance proof's path leads from its page to its first header.
func (p Proof) HoldsPage() bool {
	var rows Bytes
	for _, row := range p.Page {
		rows += row.Address + u64(row.Balance) + markedNonce(row.Nonce, row.HasStanding)
	}
	s := p.State
	pages := climb(hash(tagPage, rows), p.PageIndex, (s.Accounts+15)/16, p.Path)
	return len(p.Headers) > 0 && s.MarksStandings && hash(tagState, s.Closing+u64(s.Accounts)+pages+s.Replay+s.Governance+u8(1)) == p.Headers[0].StateRoot
}

// climb returns the root that a path leads to, or "" if it does not fit the tree.
func climb(node Bytes, index, count uint64, path []Bytes) Bytes {
	if index >= count {
		return ""
	}
	for ; count > 1; index, count = index/2, (count+1)/2 {
		switch {
		case index%2 == 0 && index+1 == count:
			continue
		case len(path) == 0:
			return ""
		case index%2 == 1:
			node = hash(tagBranch, path[0]+node)
		default:
			node = hash(tagBranch, node+path[0])
		}
		path = path[1:]
	}
	if len(path) > 0 {
		return ""
	}
	return node
}
