package successor

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"kestrel/chain"
)

// A Finding says whether a chain has a partial block.
type Finding int

// The findings. A holder that has passed a partial block by snapshot may lack the hash to tell.
const (
	Unknown Finding = iota
	Held
	Absent
)

// A Holder is a node, a data folder, or a folder that is saved in a bucket.
type Holder struct {
	Name string
	Standing
	Report Report
	// HashAt returns the hash that its chain has at a seq before its lock, if it can show that.
	HashAt func(seq uint64) (_ chain.Hash, known bool)
}

// Find says whether the holder has locked a partial block.
func (h *Holder) Find(header *chain.Header) Finding {
	hash, known := h.Lock.Hash, true
	switch {
	case header.Seq == 0:
		return Held
	case header.Seq > h.Lock.Seq:
		return Absent
	case header.Seq < h.Lock.Seq:
		hash, known = h.HashAt(header.Seq)
	}
	return findingOf(header, hash, known)
}

func findingOf(header *chain.Header, hash chain.Hash, known bool) Finding {
	switch {
	case !known:
		return Unknown
	case hash == header.Hash:
		return Held
	}
	return Absent
}

// A Side is a group of holders whose locks are shown to lie on one chain.
type Side struct {
	// Holders has the best folder first.
	Holders []*Holder
	// Refusal is nil if a successor may go on from this side. Otherwise it wraps ErrSealed.
	Refusal error
}

// Lock returns the latest that any of its holders has locked.
func (s *Side) Lock() chain.Header {
	return slices.MaxFunc(s.Holders, func(a, b *Holder) int { return cmp.Compare(a.Lock.Seq, b.Lock.Seq) }).Lock
}

// Find asks the holders in turn.
func (s *Side) Find(header *chain.Header) Finding {
	if header.Seq > s.Lock().Seq {
		return Absent
	}
	for _, h := range s.Holders {
		if header.Seq > h.Lock.Seq {
			continue
		}
		if found := h.Find(header); found != Unknown {
			return found
		}
	}
	return Unknown
}

// Choose sorts holders into sides, the longest first, and refuses each side that is not shown to have every pledged block.
func Choose(holders []*Holder) (sides []*Side) {
	holders = slices.SortedStableFunc(slices.Values(holders), func(a, b *Holder) int { return cmp.Compare(b.Lock.Seq, a.Lock.Seq) })
	for _, h := range holders {
		if i := slices.IndexFunc(sides, func(s *Side) bool { return s.Find(&h.Lock) == Held }); i >= 0 {
			sides[i].Holders = append(sides[i].Holders, h)
		} else {
			sides = append(sides, &Side{Holders: []*Holder{h}})
		}
	}
	for _, side := range sides {
		var own, others []Report
		var pledged uint64
		for _, h := range holders {
			if slices.Contains(side.Holders, h) {
				own, pledged = append(own, h.Report), max(pledged, h.Report.Highest().Seq)
			} else {
				others = append(others, h.Report)
			}
		}
		side.Refusal = checkPledges(side.Find, own, others)
		slices.SortStableFunc(side.Holders, func(a, b *Holder) int { return b.Compare(a.Standing, pledged) })
	}
	return sides
}

var (
	// ErrSealed is wrapped by the reasons why a successor could lose a sealed block.
	ErrSealed = errors.New("the successor could lose sealed payments")
	// ErrUnknown is wrapped as well if that is only for want of a hash.
	ErrUnknown = errors.New("it lacks the hash to tell whether it has that")
)

// checkPledges is the one rule for the side of a fork: a chain must have every block that a supermajority has pledged, since liars may have completed its seal in secret.
// A missing hash is a refusal, unless a later pledged block stands in for it, or only the chain's own holders show the block. Those took it when they had the hash.
func checkPledges(find func(*chain.Header) Finding, own, others []Report) error {
	findings := map[chain.Hash]Finding{}
	var all, held []Pledge
	for _, r := range slices.Concat(own, others) {
		all = append(all, r.Pledged...)
	}
	slices.SortStableFunc(all, func(a, b Pledge) int { return cmp.Compare(b.Seq, a.Seq) })
	for _, p := range all {
		if _, asked := findings[p.Hash]; !asked {
			findings[p.Hash] = find(&p.Header)
		}
		switch findings[p.Hash] {
		case Held:
			held = append(held, p)
		case Absent:
			return fmt.Errorf("%w: more than two thirds of the validators have pledged block %d, %v, and it lacks that", ErrSealed, p.Block, p.Hash)
		}
	}
	for _, r := range others {
		for _, p := range r.Pledged {
			if findings[p.Hash] == Unknown && !slices.ContainsFunc(held, p.precedes) {
				return fmt.Errorf("%w: more than two thirds of the validators have pledged block %d, and %w", ErrSealed, p.Block, ErrUnknown)
			}
		}
	}
	return nil
}
