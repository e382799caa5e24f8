package ancestry

import (
	"encoding/binary"
	"fmt"
	"math"

	"kestrel/chain"
	"kestrel/internal/state/store"
)

const (
	// gapsKey names the row that lists the gaps. No tile has this key.
	gapsKey = math.MaxUint64
	// maxGaps bounds that list. Beyond it the two oldest gaps merge, and the tiles between them are fetched again.
	maxGaps = 64
)

// A Log changes the tree. It belongs to the store's writer, who commits what it puts.
type Log struct {
	tree Tree
	// keep is how many of the latest hashes are worth keeping and fetching. 0 means all.
	keep uint64
	gaps gaps
}

// A gap is a range of tiles of tier 0 that a snapshot skipped. It includes from, and excludes to.
type gap struct{ from, to uint64 }

// gaps lists the oldest first.
type gaps []gap

func (g *gaps) Read(d *chain.Decoder) {
	for d.More() {
		*g = append(*g, gap{from: d.Uint64(), to: d.Uint64()})
	}
}

// Open returns the log of a tree that is empty until Start. It keeps at least so many of the latest hashes, or all for 0.
func Open(s *store.Store, keep uint64) (*Log, error) {
	row, err := s.Get(store.Ancestry, gapsKey)
	if err != nil {
		return nil, err
	}
	listed, err := chain.Decode[gaps](row)
	if err != nil {
		return nil, fmt.Errorf("%w: the gaps in the ancestry: %w", store.ErrCorrupt, err)
	}
	return &Log{tree: Tree{store: s}, keep: keep, gaps: *listed}, nil
}

// Tree returns the tree as it is now. Later changes do not show in the result.
func (l *Log) Tree() Tree { return l.tree }

// Start continues from a verified edge.
func (l *Log) Start(edge Edge) { l.tree.edge = edge }

// Skip notes that a snapshot is about to move the tree on to so many leaves, so that Want asks for the tiles in between.
func (l *Log) Skip(size uint64) {
	skipped := gap{from: l.tree.edge.size / Width, to: size / Width}
	if skipped.from == skipped.to {
		return
	}
	if l.gaps = append(l.gaps, skipped); len(l.gaps) > maxGaps {
		l.gaps[1].from = l.gaps[0].from
		l.gaps = l.gaps[1:]
	}
	l.saveGaps()
}

// Append adds the hash of the next locked partial block.
func (l *Log) Append(hash chain.Hash) {
	l.tree.edge.add(hash, func(id TileID, tile []chain.Hash) {
		l.tree.store.Put(store.Ancestry, id.key(), appendHashes(nil, tile))
	})
}

// Prune deletes the hashes that are before a seq, and too old to keep. The higher tiers stay: they are 255 times smaller.
func (l *Log) Prune(before uint64) {
	if oldest := min(before/Width, l.oldestKept()); oldest > 0 {
		l.tree.store.DeleteBelow(store.Ancestry, oldest)
	}
}

// oldestKept returns the index of the first tile of tier 0 that is worth keeping.
func (l *Log) oldestKept() uint64 {
	if size := l.tree.edge.size; l.keep > 0 && size > l.keep {
		return (size - l.keep) / Width
	}
	return 0
}

// Want returns the next tile to fetch from a peer, if any is missing. The newest come first, as
// most peers that need a proof were away only briefly. A tile comes after its parent, which vouches for it.
func (l *Log) Want() (TileID, bool) {
	if len(l.gaps) == 0 || l.gaps[len(l.gaps)-1].to <= l.oldestKept() {
		return TileID{}, false
	}
	id := TileID{Index: l.gaps[len(l.gaps)-1].to - 1}
	for id.Tier+1 < tiers && l.tree.tile(id.parent()) == nil {
		id = id.parent()
	}
	return id, true
}

// Add stores a peer's tile if it is the wanted one, and reports whether it was.
// It fails if the tile is not the one that its parent commits to.
func (l *Log) Add(id TileID, tile []byte) (wanted bool, err error) {
	if want, ok := l.Want(); !ok || id != want {
		return false, nil
	}
	d, parent := chain.NewDecoder(tile), l.tree.tile(id.parent())
	root := chain.NewTree(readHashes(d, Width)).Root()
	if place := int(id.Index % Width); d.Finish() != nil || place >= len(parent) || root != parent[place] {
		return false, fmt.Errorf("%w: tile %d of tier %d is not of this chain", chain.ErrProof, id.Index, id.Tier)
	}
	l.tree.store.Put(store.Ancestry, id.key(), tile)
	if id.Tier == 0 {
		newest := &l.gaps[len(l.gaps)-1]
		if newest.to--; newest.to == newest.from {
			l.gaps = l.gaps[:len(l.gaps)-1]
		}
		l.saveGaps()
	}
	return true, nil
}

func (l *Log) saveGaps() {
	var row []byte
	for _, g := range l.gaps {
		row = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(row, g.from), g.to)
	}
	l.tree.store.Put(store.Ancestry, gapsKey, row)
}
