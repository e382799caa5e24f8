package ancestry

import (
	"encoding/binary"
	"slices"
	"testing"

	"kestrel/chain"
	"kestrel/internal/state/store"
)

// length takes the tree into its third tier.
const length = 2*Width*Width + 3*Width + 5

// sizes lie on and around the borders of tiles.
var sizes = []uint64{1, 2, 7, Width - 1, Width, Width + 1, 5 * Width, Width*Width - 1, Width * Width, Width*Width + 1, Width*Width + Width, length}

func leaf(seq uint64) (hash chain.Hash) {
	binary.BigEndian.PutUint64(hash[:], seq+1)
	return hash
}

func open(t *testing.T, s *store.Store, keep uint64) *Log {
	l, err := Open(s, keep)
	if err != nil {
		t.Fatal(err)
	}
	return l
}

func grown(t *testing.T, size, keep uint64) *Log {
	l := open(t, store.New(new(store.Memory)), keep)
	for seq := range size {
		l.Append(leaf(seq))
	}
	return l
}

// jump gives a log the edge that a snapshot at this size would bring.
func jump(t *testing.T, l *Log, source Tree, size uint64) {
	edge, _ := source.EdgeAt(size)
	d := chain.NewDecoder(edge.Append(nil))
	l.Skip(size)
	if l.Start(ReadEdge(d, size)); d.Finish() != nil {
		t.Fatal(d.Finish())
	}
}

func fill(t *testing.T, l *Log, source Tree) (fetched int) {
	for id, missing := l.Want(); missing; id, missing = l.Want() {
		tile := source.FullTile(id)
		spoilt := slices.Clone(tile)
		spoilt[fetched%TileSize]++
		if _, err := l.Add(id, spoilt); err == nil {
			t.Fatalf("a false tile %+v was taken", id)
		}
		if wanted, err := l.Add(id, tile); !wanted {
			t.Fatalf("tile %+v was not taken: %v", id, err)
		}
		fetched++
	}
	return fetched
}

// expectProofs compares the tree with a plain Merkle tree of all the leaves, for each seq from oldest on.
func expectProofs(t *testing.T, tree Tree, oldest uint64) {
	t.Helper()
	var leaves []chain.Hash
	for _, size := range sizes {
		for seq := uint64(len(leaves)); seq < size; seq++ {
			leaves = append(leaves, leaf(seq))
		}
		if size < oldest {
			continue
		}
		plain := chain.NewTree(leaves)
		if edge, ok := tree.EdgeAt(size); !ok || edge.Accumulator().Root() != plain.Root() {
			t.Fatalf("the root of %d leaves is wrong", size)
		}
		for _, after := range sizes {
			if seq := after - 1; seq < size && seq >= oldest {
				if proof, ok := tree.Prove(seq, size); !ok || proof.Hash != leaf(seq) || !slices.Equal(proof.Path, plain.Path(int(seq))) {
					t.Fatalf("the proof of leaf %d among %d is wrong", seq, size)
				}
			}
		}
	}
}

func TestProofsAreThoseOfThePlainTree(t *testing.T) {
	tree := grown(t, length, 0).Tree()
	expectProofs(t, tree, 0)
	for _, pair := range [][2]uint64{{5, 5}, {6, 5}, {5, length + 1}, {1 << 63, 1<<64 - 1}} {
		if _, ok := tree.Prove(pair[0], pair[1]); ok {
			t.Errorf("leaf %d is proved among %d", pair[0], pair[1])
		}
	}
}

func TestWhatSnapshotsSkippedIsFetchedAfterARestart(t *testing.T) {
	source, l := grown(t, length, 0).Tree(), grown(t, Width+9, 0)
	for size := uint64(3 * Width); size < length; size += 7*Width + 1 { // more jumps than maxGaps
		jump(t, l, source, size)
	}
	jump(t, l, source, length)
	if tree := l.Tree(); len(l.gaps) != maxGaps || tree.FullTile(TileID{Index: 1}) != nil {
		t.Fatalf("%d gaps", len(l.gaps))
	}
	l.tree.store.Commit()
	restarted := open(t, l.tree.store, 0)
	restarted.Start(l.tree.edge)
	fill(t, restarted, source)
	expectProofs(t, restarted.Tree(), 0)
}

func TestOnlyTheRetainedHashesAreKeptOrFetched(t *testing.T) {
	const keep = length - Width*Width + 1
	source, pruned, skipper := grown(t, length, 0).Tree(), grown(t, length, keep), grown(t, 0, keep)
	pruned.Prune(length)
	pruned.tree.store.Commit()
	jump(t, skipper, source, length)
	fill(t, skipper, source)
	for _, tree := range []Tree{pruned.Tree(), skipper.Tree()} {
		expectProofs(t, tree, length-keep)
		if _, held := tree.Hash(length - keep - Width); held {
			t.Error("a hash from before the retention is held")
		}
	}
}

// BenchmarkProve reads its tiles from memory.
func BenchmarkProve(b *testing.B) {
	l, _ := Open(store.New(new(store.Memory)), 0)
	for seq := range uint64(21 * 864_000) {
		l.Append(leaf(seq))
	}
	for b.Loop() {
		proof, _ := l.tree.Prove(1000, l.tree.edge.size-1000)
		b.ReportMetric(float64(len(proof.Append(nil))), "bytes/proof")
	}
}

func TestWhatSnapshotsSkippedIsRebuiltFromTheHistory(t *testing.T) {
	source, l := grown(t, length, 0).Tree(), grown(t, Width+9, 0)
	jump(t, l, source, 5*Width+1)
	jump(t, l, source, length)
	tree := l.Tree()
	for lacking := []uint64{3*Width + 1, Width * Width, length}; len(lacking) > 0; lacking = lacking[1:] {
		rebuild(tree, func(seq uint64) bool { return !slices.Contains(lacking, seq) })
		for _, seq := range lacking {
			if _, known := tree.Hash(seq); known {
				t.Fatalf("the hash at %d was made up", seq)
			}
		}
	}
	expectProofs(t, tree, 0)
}

func TestHistoryThatNobodyHasDoesNotHoldUpLaterTiles(t *testing.T) {
	source, l := grown(t, length, 0).Tree(), grown(t, 0, 0)
	jump(t, l, source, length)
	rebuild(l.Tree(), func(seq uint64) bool { return seq > 3*Width })
	expectProofs(t, l.Tree(), Width*Width)
}

// rebuild goes through all the tiles once.
func rebuild(tree Tree, held func(seq uint64) bool) {
	for from, next := uint64(1<<63), uint64(0); next != from; {
		from, next = next, tree.Rebuild(next, length, func(seq uint64) (chain.Hash, bool) { return leaf(seq), held(seq) })
	}
}
