package slicing

import (
	"slices"
	"sort"

	"kestrel/chain"
)

// A trie commits to rows, and branches on the bits of their keys. It never changes: an update shares what it can. Nil is empty.
type trie[R row] struct {
	hash  chain.Hash
	count int
	// A leaf has rows, in rising order, and any other node has halves.
	rows   []R
	halves [2]*trie[R]
}

type row interface {
	key() chain.Address
	appendTo([]byte) []byte
	// shape returns the tag of a leaf, and how many rows fit in one.
	shape() (chain.Tag, int)
}

// A member is a row of a home's trie.
type member chain.Address

func (m member) key() chain.Address       { return chain.Address(m) }
func (m member) appendTo(b []byte) []byte { return append(b, m[:]...) }
func (member) shape() (chain.Tag, int)    { return tagMembers, 32 }

// A household is a row of the trie of homes. Each has its own leaf, so that a proof shows only the hash of another home's members.
type household struct {
	keeper  chain.Address
	members *trie[member]
}

func (h household) key() chain.Address    { return h.keeper }
func (household) shape() (chain.Tag, int) { return tagHome, 1 }
func (h household) appendTo(b []byte) []byte {
	return append(append(b, h.keeper[:]...), h.members.hash[:]...)
}

// An edit puts a row, or drops the one with its key.
type edit[R row] struct {
	row  R
	drop bool
}

func bit(key chain.Address, depth int) int { return int(key[depth/8] >> (7 - depth%8) & 1) }

func compareRows[R row](a, b R) int {
	x, y := a.key(), b.key()
	return compare(&x, &y)
}

func (t *trie[R]) root() chain.Hash {
	if t == nil {
		return chain.Hash{}
	}
	return t.hash
}

func (t *trie[R]) size() int {
	if t == nil {
		return 0
	}
	return t.count
}

// newTrie keeps the rows, which rise, and whose keys agree in their first depth bits.
func newTrie[R row](rows []R, depth int) *trie[R] {
	if len(rows) == 0 {
		return nil
	}
	tag, fit := rows[0].shape()
	if len(rows) > fit {
		middle := sort.Search(len(rows), func(i int) bool { return bit(rows[i].key(), depth) == 1 })
		return branch(newTrie(rows[:middle], depth+1), newTrie(rows[middle:], depth+1))
	}
	b := make([]byte, 0, 64+len(rows)*len(chain.Address{}))
	for _, r := range rows {
		b = r.appendTo(b)
	}
	return &trie[R]{hash: tag.Sum(b), count: len(rows), rows: slices.Clone(rows)}
}

func branch[R row](left, right *trie[R]) *trie[R] {
	return &trie[R]{hash: join(left.root(), right.root()), count: left.size() + right.size(), halves: [2]*trie[R]{left, right}}
}

// with returns the trie after some edits, whose keys rise.
func (t *trie[R]) with(edits []edit[R], depth int) *trie[R] {
	if len(edits) == 0 {
		return t
	}
	if t == nil || t.rows != nil {
		return newTrie(merge(t.appendRows(nil), edits), depth)
	}
	middle := sort.Search(len(edits), func(i int) bool { return bit(edits[i].row.key(), depth) == 1 })
	next := branch(t.halves[0].with(edits[:middle], depth+1), t.halves[1].with(edits[middle:], depth+1))
	if _, fit := edits[0].row.shape(); next.count <= fit {
		return newTrie(next.appendRows(nil), depth)
	}
	return next
}

func merge[R row](rows []R, edits []edit[R]) []R {
	merged := make([]R, 0, len(rows)+len(edits))
	for _, e := range edits {
		i, found := slices.BinarySearchFunc(rows, e.row, compareRows)
		if merged, rows = append(merged, rows[:i]...), rows[i:]; found {
			rows = rows[1:]
		}
		if !e.drop {
			merged = append(merged, e.row)
		}
	}
	return append(merged, rows...)
}

func (t *trie[R]) appendRows(rows []R) []R {
	if t == nil {
		return rows
	}
	return t.halves[1].appendRows(t.halves[0].appendRows(append(rows, t.rows...)))
}

// descend returns the rows of the leaf where a key is or would be, and the siblings on the way there.
func (t *trie[R]) descend(key chain.Address) (rows []R, siblings []chain.Hash) {
	for ; t != nil && t.rows == nil; t = t.halves[bit(key, len(siblings)-1)] {
		siblings = append(siblings, t.halves[1-bit(key, len(siblings))].root())
	}
	if t == nil {
		return nil, siblings
	}
	return t.rows, siblings
}
