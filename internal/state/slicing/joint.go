package slicing

import (
	"slices"

	"kestrel/chain"
)

// A prunedTree is the part of a [chain.Tree] that some leaves' paths pass through or beside.
type prunedTree []level

type level struct {
	width int
	// places says which nodes are held, in rising order. It is nil if all are.
	places []uint32
	nodes  []chain.Hash
}

func unpruned(tree chain.Tree) prunedTree {
	levels := make(prunedTree, len(tree))
	for i, nodes := range tree {
		levels[i] = level{width: len(nodes), nodes: nodes}
	}
	return levels
}

func (l *level) at(place uint32) *chain.Hash {
	if l.places == nil {
		return &l.nodes[place]
	}
	i, _ := slices.BinarySearch(l.places, place)
	return &l.nodes[i]
}

func (l *level) add(place uint32, node chain.Hash) {
	l.places, l.nodes = append(l.places, place), append(l.nodes, node)
}

// path is [chain.Tree.Path] for a leaf that is held.
func (t prunedTree) path(place uint32) []chain.Hash {
	path := make([]chain.Hash, 0, len(t))
	for i := range t {
		if sibling := place ^ 1; int(sibling) < t[i].width {
			path = append(path, *t[i].at(sibling))
		}
		place /= 2
	}
	return path
}

// appendJoint appends the hashes that lead from some leaves to the root, level by level. It uses up the places, which rise.
func (t prunedTree) appendJoint(b []byte, places []uint32) []byte {
	for l := range t {
		above := places[:0]
		for i := 0; i < len(places); i++ {
			place := places[i]
			if i+1 < len(places) && places[i+1] == place^1 {
				i++
			} else if int(place^1) < t[l].width {
				b = append(b, t[l].at(place ^ 1)[:]...)
			}
			above = append(above, place/2)
		}
		places = above
	}
	return b
}

// readJoint reads what appendJoint wrote for at least one leaf, and returns the root that it leads to.
func readJoint(d *chain.Decoder, known level) (t prunedTree, root chain.Hash) {
	for known.width > 1 {
		room := min(2*len(known.places), known.width)
		full := level{known.width, make([]uint32, 0, room), make([]chain.Hash, 0, room)}
		above := level{(known.width + 1) / 2, make([]uint32, 0, len(known.places)), make([]chain.Hash, 0, len(known.places))}
		for i := 0; i < len(known.places); i++ {
			place := known.places[i]
			var pair [2]chain.Hash
			if pair[place%2] = known.nodes[i]; int(place^1) >= known.width {
				full.add(place, pair[0])
				above.add(place/2, pair[0])
				continue
			}
			if i+1 < len(known.places) && known.places[i+1] == place^1 {
				i++
				pair[1] = known.nodes[i]
			} else {
				d.Fill(pair[1-place%2][:])
			}
			full.add(place&^1, pair[0])
			full.add(place|1, pair[1])
			above.add(place/2, chain.Branch(pair[0], pair[1]))
		}
		t, known = append(t, full), above
	}
	return t, known.nodes[0]
}
