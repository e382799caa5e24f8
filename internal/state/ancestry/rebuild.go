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

// Rebuild makes a few missing tiles from the node's own history, from an index of tier 0 on, and returns the index to go on at.
// It uses only the partial blocks before a seq, and passes over a tile for which some hash is not to be had.
// It belongs to one goroutine, which need not be the store's writer, of a node that prunes nothing.
func (t *Tree) Rebuild(from, before uint64, hashAt func(seq uint64) (chain.Hash, bool)) (next uint64) {
	var noted uint64
	if row, _ := t.store.Get(store.Ancestry, wholeKey); len(row) == 8 {
		noted = binary.BigEndian.Uint64(row)
	}
	whole, next := noted, max(from, noted)
	for end := min(min(before, t.edge.size)/Width, next+rebuildStep); next < end; next++ {
		if t.rebuild(TileID{Index: next}, hashAt) && whole == next {
			whole++
		}
	}
	if whole > noted {
		t.write(wholeKey, binary.BigEndian.AppendUint64(nil, whole))
	}
	return next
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
