package ledger

import (
	"math/bits"
	"runtime"
	"slices"

	"kestrel/chain"
)

// A merkleTree remembers which of its leaves are out of date. Until it is planted, it ignores every call.
type merkleTree struct {
	// stale has a bit for each leaf that must be hashed again.
	stale  []uint64
	levels chain.Tree
}

func (t *merkleTree) plant(leaves int) {
	t.levels = chain.Tree{}
	t.resize(leaves)
	for i := range leaves {
		t.touch(i)
	}
}

// resize makes room for new leaves. Touching them reaches every node that this adds or changes.
func (t *merkleTree) resize(leaves int) {
	if t.levels == nil {
		return
	}
	t.stale = append(t.stale, make([]uint64, (leaves+63)/64-len(t.stale))...)
	for level, width := 0, leaves; ; level, width = level+1, (width+1)/2 {
		if level == len(t.levels) {
			t.levels = append(t.levels, nil)
		}
		t.levels[level] = append(t.levels[level], make([]chain.Hash, width-len(t.levels[level]))...)
		if width <= 1 {
			return
		}
	}
}

func (t *merkleTree) touch(leaf int) {
	if t.stale != nil {
		t.stale[leaf/64] |= 1 << (leaf % 64)
	}
}

// leaf returns a leaf, unless it is out of date.
func (t *merkleTree) leaf(i int) (hash chain.Hash, ok bool) {
	return t.levels[0][i], t.stale[i/64]&(1<<(i%64)) == 0
}

// staleLeaves yields them in order.
func (t *merkleTree) staleLeaves(yield func(int) bool) {
	for w, word := range t.stale {
		for ; word != 0; word &= word - 1 {
			if !yield(w*64 + bits.TrailingZeros64(word)) {
				return
			}
		}
	}
}

func (t *merkleTree) countStale() (n int) {
	for _, word := range t.stale {
		n += bits.OnesCount64(word)
	}
	return n
}

// A treeNode is a node of one of several trees, on the level that is being hashed.
type treeNode struct{ tree, index int32 }

// refresh brings some trees up to date, given a function that sets a run of leaves. It takes each level of all the trees
// together, since the few stale nodes of one would neither fill the lanes of [chain.Sums] nor let the cache misses overlap.
func refresh(trees []*merkleTree, setLeaves func(*chain.Sums, []treeNode)) {
	sums, count := chain.NewSums(), 0
	defer sums.Release()
	for _, t := range trees {
		count += t.countStale()
	}
	nodes := make([]treeNode, 0, count)
	for i, t := range trees {
		for leaf := range t.staleLeaves {
			nodes = append(nodes, treeNode{int32(i), int32(leaf)})
		}
		clear(t.stale)
	}
	for run := range slices.Chunk(nodes, warmRun) {
		setLeaves(sums, run)
	}
	for level := 1; len(nodes) > 0; level++ {
		sums.Flush()
		nodes = parents(nodes, func(n treeNode) bool { return level < len(trees[n.tree].levels) })
		for run := range slices.Chunk(nodes, warmRun) {
			setBranches(sums, trees, level, run)
		}
	}
}

// parents replaces some nodes, which are in order, with their parents.
func parents(nodes []treeNode, hasParent func(treeNode) bool) []treeNode {
	above := nodes[:0]
	for _, n := range nodes {
		if parent := (treeNode{n.tree, n.index / 2}); hasParent(n) && (len(above) == 0 || above[len(above)-1] != parent) {
			above = append(above, parent)
		}
	}
	return above
}

func setBranches(sums *chain.Sums, trees []*merkleTree, level int, nodes []treeNode) {
	var sum byte
	for _, n := range nodes {
		levels := trees[n.tree].levels
		sum += levels[level][n.index][0] + levels[level-1][2*n.index][0]
	}
	runtime.KeepAlive(sum)
	for _, n := range nodes {
		levels := trees[n.tree].levels
		sums.Parent(&levels[level][n.index], levels[level-1], int(n.index))
	}
}

// refresh brings one tree up to date, and returns its root.
func (t *merkleTree) refresh(leaf func(i int) chain.Hash) chain.Hash {
	refresh([]*merkleTree{t}, func(_ *chain.Sums, leaves []treeNode) {
		for _, n := range leaves {
			t.levels[0][n.index] = leaf(int(n.index))
		}
	})
	return t.levels.Root()
}
