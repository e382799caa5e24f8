package ancestry

import (
	"encoding/binary"
	"fmt"
	"slices"

	"kestrel/chain"
	"kestrel/internal/state/store"
)

// TileSize is the size of an encoded full tile.
const TileSize = Width * len(chain.Hash{})

// A TileID names the tile with this Index, counted from 0, in its Tier.
type TileID struct {
	Tier  uint8
	Index uint64
}

func (id TileID) parent() TileID { return TileID{Tier: id.Tier + 1, Index: id.Index / Width} }

// key puts tier 0 first, so that its old tiles can be deleted as one range.
func (id TileID) key() uint64 { return uint64(id.Tier)<<(64-height) | id.Index }

// Append appends the id.
func (id TileID) Append(b []byte) []byte { return binary.BigEndian.AppendUint64(b, id.key()) }

// Read reads what Append wrote.
func (id *TileID) Read(d *chain.Decoder) {
	key := d.Uint64()
	id.Tier, id.Index = uint8(key>>(64-height)), key<<height>>height
	d.Require(id.Tier < tiers, "no such tier")
}

// A Tree is the tree at one moment. Any goroutine may use it. Its methods report false where a
// tile was pruned, or was skipped by a snapshot and has not been fetched. They also do if the
// store fails, which stops the node by way of Store.Err.
type Tree struct {
	store *store.Store
	edge  Edge
	// skipped, unless it is nil, stands in for the tiles above one hash.
	skipped *Path
}

// A Path leads to the header at Descendant.
type Path struct {
	chain.Ancestor
	Descendant uint64
}

// Append appends the path.
func (p *Path) Append(b []byte) []byte {
	return p.Ancestor.Append(binary.BigEndian.AppendUint64(b, p.Descendant))
}

// Read reads what Append wrote.
func (p *Path) Read(d *chain.Decoder) {
	p.Descendant = d.Uint64()
	p.Ancestor.Read(d)
}

// through returns the part of the path that lies in a tile, if it begins at this seq and the tile was full. That part is the same for every later header.
func (p *Path) through(id TileID, seq uint64) ([]chain.Hash, bool) {
	if p == nil || p.Seq != seq {
		return nil, false
	}
	last, _ := unfinished(p.Descendant, id.Tier)
	if id.Index >= last.Index {
		return nil, false
	}
	return p.Path[height*int(id.Tier):][:height], true
}

// With returns the tree that also knows a verified path, whose tiles a snapshot has skipped. The path may be nil.
func (t *Tree) With(skipped *Path) *Tree {
	if skipped == nil {
		return t
	}
	return &Tree{t.store, t.edge, skipped}
}

// Hash returns that of the locked partial block at a seq.
func (t *Tree) Hash(seq uint64) (chain.Hash, bool) {
	if t.skipped != nil && t.skipped.Seq == seq {
		return t.skipped.Hash, true
	}
	tile := t.tile(TileID{Index: seq / Width})
	if int(seq%Width) >= len(tile) {
		return chain.Hash{}, false
	}
	return tile[seq%Width], true
}

// Prove returns the partial block at a seq as an ancestor of the header at a later seq.
func (t *Tree) Prove(seq, descendant uint64) (*chain.Ancestor, bool) {
	hash, held := t.Hash(seq)
	edge, ok := t.EdgeAt(descendant)
	if !held || !ok || seq >= descendant {
		return nil, false
	}
	ancestor := &chain.Ancestor{Seq: seq, Hash: hash, Path: []chain.Hash{}}
	// An unfinished tile's subtree ends with one more node: the root of all that is unfinished below it.
	var below []chain.Hash
	for tier, index := uint8(0), seq; tier < tiers; tier, index = tier+1, index/Width {
		last := chain.NewTree(slices.Concat(edge.tiles[tier], below))
		if len(last[0]) > 0 {
			below = []chain.Hash{last.Root()}
		}
		subtree, id := last, TileID{Tier: tier, Index: index / Width}
		if lastID, _ := unfinished(descendant, tier); id != lastID {
			if part, ok := t.skipped.through(id, seq); ok {
				ancestor.Path = append(ancestor.Path, part...)
				continue
			}
			if subtree = chain.NewTree(t.tile(id)); len(subtree[0]) != Width {
				return nil, false
			}
		}
		ancestor.Path = append(ancestor.Path, subtree.Path(int(index%Width))...)
	}
	return ancestor, true
}

// EdgeAt returns the edge that the tree had when it had so many leaves.
func (t *Tree) EdgeAt(size uint64) (Edge, bool) {
	if size > t.edge.size {
		return Edge{}, false
	}
	edge := Edge{size: size}
	for tier := range uint8(tiers) {
		id, hashes := unfinished(size, tier)
		if hashes == 0 {
			continue
		}
		tile := t.tile(id)
		if len(tile) < hashes {
			return Edge{}, false
		}
		edge.tiles[tier] = tile[:hashes:hashes]
	}
	return edge, true
}

// FullTile returns a full tile, encoded as Log.Add takes it, or nil.
func (t *Tree) FullTile(id TileID) []byte {
	if last, _ := unfinished(t.edge.size, id.Tier); id.Index >= last.Index {
		return nil
	}
	row, _ := t.store.Get(store.Ancestry, id.key())
	if row != nil && len(row) != TileSize {
		_ = t.store.Fail(fmt.Errorf("%w: tile %+v has %d bytes", store.ErrCorrupt, id, len(row)))
		return nil
	}
	return row
}

// tile returns a tile's hashes, full or not, or nil.
func (t *Tree) tile(id TileID) []chain.Hash {
	if last, _ := unfinished(t.edge.size, id.Tier); id == last {
		return t.edge.tiles[id.Tier]
	}
	if row := t.FullTile(id); row != nil {
		return readHashes(chain.NewDecoder(row), Width)
	}
	return nil
}
