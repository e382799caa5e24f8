package ancestry

import (
	"encoding/binary"

	"kestrel/chain"
	"kestrel/internal/state/store"
)

const (
	// wholeKey names the row that says below which index of tier 0 Rebuild has left no tile missing. No tile has this key.
	wholeKey = gapsKey - 1
	// rebuildStep is how many tiles of tier 0 one call looks at.
	rebuildStep = 16
)

// Rebuild makes a few missing tiles from the node's own history, the oldest first, and reports whether it got any further.
// It uses only the partial blocks before a seq, and waits at the first whose hash is not to be had.
// It belongs to one goroutine, which need not be the store's writer, of a node that prunes nothing.
func (t *Tree) Rebuild(before uint64, hashAt func(seq uint64) (chain.Hash, bool)) bool {
	var from uint64
	if row, _ := t.store.Get(store.Ancestry, wholeKey); len(row) == 8 {
		from = binary.BigEndian.Uint64(row)
	}
	next, end := from, min(min(before, t.edge.size)/Width, from+rebuildStep)
	for next < end && t.rebuild(TileID{Index: next}, hashAt) {
		next++
	}
	return next > from && t.write(wholeKey, binary.BigEndian.AppendUint64(nil, next))
}

// rebuild makes a full tile if it is missing, and then the one above it, if this is the last that that lists.
func (t *Tree) rebuild(id TileID, hashAt func(index uint64) (chain.Hash, bool)) bool {
	if t.FullTile(id) == nil {
		var row []byte
		for i := range uint64(Width) {
			hash, ok := hashAt(id.Index*Width + i)
			if !ok {
				return false
			}
			row = append(row, hash[:]...)
		}
		if !t.write(id.key(), row) {
			return false
		}
	}
	return id.Index%Width < Width-1 || t.rebuild(id.parent(), func(index uint64) (chain.Hash, bool) {
		tile := t.tile(TileID{Tier: id.Tier, Index: index})
		return chain.NewTree(tile).Root(), tile != nil
	})
}

func (t *Tree) write(key uint64, row []byte) bool {
	return t.store.Write([]store.Change{{Key: store.Key{Table: store.Ancestry, N: key}, Value: row}}) == nil
}
