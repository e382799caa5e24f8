// Package prints builds the trees that proofs of absence are taken from: see [chain.Closed]. It is pure.
package prints

import (
	"math/bits"
	"slices"
	"sort"

	"kestrel/chain"
)

// A Set is a trie of fingerprints, whose shape follows from its members alone. It may hold one twice. The zero Set is empty.
// Once Root has been called, several goroutines may call Root, Has and Prove.
type Set struct {
	// A branch has children, and a leaf a page in rising order.
	children *[2]Set
	page     []chain.Print
	count    int
	// hash is zero until it is computed.
	hash chain.Hash
}

// Of returns the set of some fingerprints, each as often as it is given.
func Of(list []chain.Print) *Set { return new(build(sorted(list), 0)) }

// OfDistinct returns the set that has each of them once.
func OfDistinct(list []chain.Print) *Set { return new(build(slices.Compact(sorted(list)), 0)) }

// sorted spreads a copy by its highest bits and sorts each part, so fingerprints that were ground cost no more than a plain sort.
func sorted(list []chain.Print) []chain.Print {
	width := min(bits.Len(uint(len(list)/8)), 16)
	shift, ends := chain.PrintBits-width, make([]uint32, 1<<width+1)
	for _, p := range list {
		ends[p>>shift+1]++
	}
	for i := 1; i < len(ends); i++ {
		ends[i] += ends[i-1]
	}
	out := make([]chain.Print, len(list))
	for _, p := range list {
		out[ends[p>>shift]] = p
		ends[p>>shift]++
	}
	start := uint32(0)
	for _, end := range ends[:1<<width] {
		slices.Sort(out[start:end])
		start = end
	}
	return out
}

func side(p chain.Print, depth int) int { return int(p >> (chain.PrintBits - 1 - depth) & 1) }

func build(list []chain.Print, depth int) Set {
	if len(list) <= chain.PrintsPerPage || depth == chain.PrintBits {
		return Set{page: slices.Clip(list), count: len(list)}
	}
	middle := sort.Search(len(list), func(i int) bool { return side(list[i], depth) == 1 })
	return Set{children: &[2]Set{build(list[:middle], depth+1), build(list[middle:], depth+1)}, count: len(list)}
}

// Len returns how many fingerprints it has.
func (s *Set) Len() int { return s.count }

// Add adds a fingerprint once more.
func (s *Set) Add(p chain.Print) {
	depth := 0
	for ; s.children != nil; s, depth = &s.children[side(p, depth)], depth+1 {
		s.count, s.hash = s.count+1, chain.Hash{}
	}
	at, _ := slices.BinarySearch(s.page, p)
	*s = build(slices.Insert(s.page, at, p), depth)
}

// Remove removes a fingerprint once, and reports whether it was there.
func (s *Set) Remove(p chain.Print) bool { return s.remove(p, 0) }

func (s *Set) remove(p chain.Print, depth int) bool {
	if s.children == nil {
		at, found := slices.BinarySearch(s.page, p)
		if found {
			*s = build(slices.Delete(s.page, at, at+1), depth)
		}
		return found
	}
	if !s.children[side(p, depth)].remove(p, depth+1) {
		return false
	}
	if s.count, s.hash = s.count-1, (chain.Hash{}); s.count <= chain.PrintsPerPage {
		*s = build(slices.Concat(s.children[0].page, s.children[1].page), depth)
	}
	return true
}

func (s *Set) isStale() bool { return s.count > 0 && s.hash == chain.Hash{} }

// Root hashes what has changed since the last call. It goes level by level, so that many hashes and cache misses overlap.
func (s *Set) Root() chain.Hash {
	if !s.isStale() {
		return s.hash
	}
	stale, levels := []*Set{s}, []int{0}
	for start := 0; start < len(stale); start = levels[len(levels)-1] {
		levels = append(levels, len(stale))
		for _, node := range stale[start:] {
			for i := 0; node.children != nil && i < len(node.children); i++ {
				if child := &node.children[i]; child.isStale() {
					stale = append(stale, child)
				}
			}
		}
	}
	sums := chain.NewSums()
	defer sums.Release()
	var room [8 * chain.PrintsPerPage]byte
	for level := len(levels) - 1; level > 0; level-- {
		for _, node := range stale[levels[level-1]:levels[level]] {
			if c := node.children; c != nil {
				sums.Sum(&node.hash, chain.TagBranch, c[0].hash[:], c[1].hash[:])
			} else {
				sums.Sum(&node.hash, chain.TagPrints, chain.AppendPrints(room[:0], node.page))
			}
		}
		sums.Flush()
	}
	return s.hash
}

// Has reports whether it holds a fingerprint.
func (s *Set) Has(p chain.Print) bool {
	for depth := 0; s.children != nil; depth++ {
		s = &s.children[side(p, depth)]
	}
	return slices.Contains(s.page, p)
}

// Prove returns the page on which a fingerprint would be, its path, and whether the fingerprint is absent.
func (s *Set) Prove(p chain.Print) (page chain.Bytes, path []chain.Hash, absent bool) {
	path = make([]chain.Hash, 0, bits.Len(uint(s.count))+chain.SecondBits) // The caller may go on among the seconds.
	for depth := 0; s.children != nil; s, depth = &s.children[side(p, depth)], depth+1 {
		path = append(path, s.children[1-side(p, depth)].Root())
	}
	slices.Reverse(path)
	return chain.AppendPrints(make(chain.Bytes, 0, 8*len(s.page)), s.page), path, !slices.Contains(s.page, p)
}
