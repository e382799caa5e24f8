package reference

import (
	"encoding/binary"
	"maps"
	"slices"

	"kestrel/chain"
)

// settledPrints is what proofs of absence rest on.
type settledPrints struct {
	// from is the first expiry that counts, or zero. slot is that of the latest partial block.
	from chain.Expiry
	slot chain.Slot
	// open has the fingerprints of each expiry, until closed has their root.
	open   map[chain.Expiry][]uint64
	closed map[chain.Expiry]chain.Hash
}

func newSettledPrints() settledPrints {
	return settledPrints{open: map[chain.Expiry][]uint64{}, closed: map[chain.Expiry]chain.Hash{}}
}

func (s settledPrints) clone() settledPrints {
	s.open, s.closed = maps.Clone(s.open), maps.Clone(s.closed)
	for expiry, list := range s.open {
		s.open[expiry] = slices.Clip(list)
	}
	return s
}

func fingerprint(id []byte) uint64 { return binary.BigEndian.Uint64(id[4:12]) }

// noteWrite counts a paid request that is not lasting among the purchases of its expiry.
func (s *settledPrints) noteWrite(w write) {
	if w.Key.Table() == requestsTable && !w.deletes && !owned(w.Record) {
		s.open[w.Deadline] = append(s.open[w.Deadline], fingerprint(w.Key.Bytes()))
	}
}

// Settle must follow Apply for each payment that was paid or declined.
func (l *Ledger) Settle(id chain.ID) {
	if expiry := id.Expiry(); expiry != chain.Never {
		l.prints.open[expiry] = append(l.prints.open[expiry], fingerprint(id[:]))
	}
}

// Advance must come before the payments of every partial block, if Closed is to be called.
func (l *Ledger) Advance(at Context) {
	s := &l.prints
	if s.from == 0 && at.Protocol.Rules().ProvesAbsence {
		for s.from = max(chain.Expiry(s.slot/2), 1); s.from.LastSlot() <= s.slot || s.from.FirstSlot() < at.GuardedFrom; {
			s.from = max(s.from+1, chain.Expiry(at.GuardedFrom/2))
		}
	}
	s.slot = at.Slot
}

// Closed returns what the state root commits to of absence, at the end of a block.
func (l *Ledger) Closed() chain.Hash {
	s, through := &l.prints, chain.Expiry((l.prints.slot+1)/2)
	for expiry, list := range s.open {
		if expiry > through {
			continue
		}
		if delete(s.open, expiry); s.from != 0 && expiry >= s.from {
			s.closed[expiry] = trie(slices.Compact(slices.Sorted(slices.Values(list))), 64)
		}
	}
	if s.from == 0 {
		return chain.Hash{}
	}
	var lasting []uint64
	for key, r := range l.records.byKey {
		if key.Table() == requestsTable && owned(r) {
			lasting = append(lasting, fingerprint(key.Bytes()))
		}
	}
	slices.Sort(lasting)
	seconds, requests := s.tree(slices.Sorted(maps.Keys(s.closed)), 32), trie(lasting, 64)
	return chain.Tag(61).Sum(concat(s.from, through, seconds, requests))
}

// split cuts a sorted list where a bit, counted from the lowest, turns 1.
func split[T chain.Expiry | uint64](sorted []T, bit int) (zeros, ones []T) {
	n := 0
	for n < len(sorted) && sorted[n]>>bit&1 == 0 {
		n++
	}
	return sorted[:n], sorted[n:]
}

// trie returns the root of some fingerprints that differ only in so many of their lowest bits.
func trie(sorted []uint64, bits int) chain.Hash {
	switch {
	case len(sorted) == 0:
		return chain.Hash{}
	case len(sorted) <= 32 || bits == 0:
		return chain.Tag(60).Sum(concat(sorted))
	}
	zeros, ones := split(sorted, bits-1)
	return chain.Branch(trie(zeros, bits-1), trie(ones, bits-1))
}

// tree is like trie for expiries.
func (s *settledPrints) tree(sorted []chain.Expiry, bits int) chain.Hash {
	switch {
	case len(sorted) == 0:
		return chain.Hash{}
	case bits == 0:
		return s.closed[sorted[0]]
	}
	zeros, ones := split(sorted, bits-1)
	return chain.Branch(s.tree(zeros, bits-1), s.tree(ones, bits-1))
}
