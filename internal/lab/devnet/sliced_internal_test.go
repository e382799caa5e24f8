package devnet

import (
	"maps"
	"testing"
)

func TestASlicedNodesParentsAreOnTwoHostsAndShareTheChildren(t *testing.T) {
	n, children := &Network{folder: new(folder)}, map[string]int{}
	readers := []SlicedNode{{Address: "a:1"}, {Address: "a:2"}, {Address: "b:1"}, {Address: "b:2"}}
	for i := range 24 {
		s := SlicedNode{Index: i}
		n.giveParents(&s, readers, 0)
		if first, second := s.Parents[0], s.Parents[1]; first[:len("http://a")] == second[:len("http://a")] {
			t.Errorf("node %d has %s and %s", i, first, second)
		}
		children[s.Parents[0]]++
		children[s.Parents[1]]++
	}
	if want := map[string]int{"http://a:1": 12, "http://a:2": 12, "http://b:1": 12, "http://b:2": 12}; !maps.Equal(children, want) {
		t.Errorf("got %v", children)
	}
}
