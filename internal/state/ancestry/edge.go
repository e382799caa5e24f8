// Package ancestry stores the Merkle tree over the hashes of all locked partial blocks, whose
// root every header signs as its Ancestors. With it, a node proves to a peer that a snapshot
// descends from the peer's own last lock, even after it has pruned the blocks in between.
//
// The tree is cut into tiles of 256 hashes. A tile of tier 0 lists the hashes of 256 partial
// blocks, a tile of tier 1 the roots of 256 tiles of tier 0, and so on. Full tiles never change,
// and are rows in the store. The unfinished last tile of each tier belongs to the Edge, which
// lives in memory and travels in snapshots. A proof needs only a few tiles, however long the chain.
package ancestry

import (
	"slices"

	"kestrel/chain"
)

const (
	height = 8
	// Width is the number of hashes in a full tile.
	Width = 1 << height
	tiers = 64 / height
)

// An Edge holds the unfinished tiles of a tree. They determine its root, and are enough to extend it.
// A copy stays valid while the original grows. The zero value is the empty tree.
type Edge struct {
	size  uint64
	tiles [tiers][]chain.Hash
}

// unfinished returns the last tile of a tier in a tree of so many leaves, and how many hashes it has.
func unfinished(size uint64, tier uint8) (id TileID, hashes int) {
	nodes := size >> (height * tier)
	return TileID{Tier: tier, Index: nodes / Width}, int(nodes % Width)
}

// ReadEdge reads what Append wrote for a tree of so many leaves.
func ReadEdge(d *chain.Decoder, size uint64) Edge {
	e := Edge{size: size}
	for tier := range uint8(tiers) {
		_, hashes := unfinished(size, tier)
		e.tiles[tier] = readHashes(d, hashes)
	}
	return e
}

// Append appends the unfinished tiles, from tier 0 up.
func (e *Edge) Append(b []byte) []byte {
	for _, tile := range e.tiles {
		b = appendHashes(b, tile)
	}
	return b
}

// Accumulator returns the same tree in the smaller form that only computes roots.
func (e *Edge) Accumulator() chain.Accumulator {
	whole := chain.Accumulator{Size: e.size}
	for _, tile := range slices.Backward(e.tiles[:]) {
		var part chain.Accumulator
		for _, hash := range tile {
			part = part.With(hash)
		}
		whole.Peaks = append(whole.Peaks, part.Peaks...)
	}
	return whole
}

// add appends a leaf, and reports each tile that this fills.
func (e *Edge) add(hash chain.Hash, filled func(TileID, []chain.Hash)) {
	for tier := range uint8(tiers) {
		tile := append(e.tiles[tier], hash)
		if e.tiles[tier] = tile; len(tile) < Width {
			break
		}
		id, _ := unfinished(e.size, tier)
		filled(id, tile)
		e.tiles[tier], hash = nil, chain.NewTree(tile).Root()
	}
	e.size++
}

func appendHashes(b []byte, hashes []chain.Hash) []byte {
	for i := range hashes {
		b = append(b, hashes[i][:]...)
	}
	return b
}

func readHashes(d *chain.Decoder, n int) []chain.Hash {
	hashes := make([]chain.Hash, n)
	for i := range hashes {
		d.Fill(hashes[i][:])
	}
	return hashes
}
