package chain

import (
	"math/bits"
	"slices"
)

// maxPath is the longest Merkle path in a tree of up to 2⁶⁴ leaves.
const maxPath = 64

// An Accumulator computes the Merkle root of a growing list of hashes without keeping the list.
// Given the hashes of the partial blocks from the origin on, its root is the next header's Ancestors.
// It is a Merkle mountain range, and its root is that of NewTree. The zero value is the empty list.
type Accumulator struct {
	// Size counts the hashes.
	Size uint64
	// Peaks holds the root of one complete subtree for each bit that is set in Size, the largest first.
	Peaks []Hash
}

// With returns the accumulator of the list with one more hash. It leaves a unchanged.
func (a Accumulator) With(leaf Hash) Accumulator {
	kept := len(a.Peaks) - bits.TrailingZeros64(^a.Size)
	for _, peak := range slices.Backward(a.Peaks[kept:]) {
		leaf = Branch(peak, leaf)
	}
	return Accumulator{Size: a.Size + 1, Peaks: append(slices.Clip(a.Peaks[:kept]), leaf)}
}

// Root returns the Merkle root of the list.
func (a Accumulator) Root() (root Hash) {
	for i, peak := range slices.Backward(a.Peaks) {
		if i == len(a.Peaks)-1 {
			root = peak
		} else {
			root = Branch(peak, root)
		}
	}
	return root
}

// An Ancestor names a partial block, with its Merkle path to the Ancestors root of a later header.
type Ancestor struct {
	Seq  uint64 `json:"seq"`
	Hash Hash   `json:"hash"`
	Path []Hash `json:"path"`
}

// Of reports whether the path proves that the header descends from this partial block.
func (a *Ancestor) Of(h *Header) bool {
	root, ok := Climb(a.Hash, a.Seq, h.Seq, a.Path)
	return ok && root == h.Ancestors
}

// Append appends the ancestor.
func (a *Ancestor) Append(b []byte) []byte {
	b = AppendCount(append(be.AppendUint64(b, a.Seq), a.Hash[:]...), len(a.Path))
	for i := range a.Path {
		b = append(b, a.Path[i][:]...)
	}
	return b
}

// Read reads what Append wrote.
func (a *Ancestor) Read(d *Decoder) {
	a.Seq = d.Uint64()
	d.Fill(a.Hash[:])
	a.Path = make([]Hash, d.Count(maxPath, len(Hash{})))
	for i := range a.Path {
		d.Fill(a.Path[i][:])
	}
}
