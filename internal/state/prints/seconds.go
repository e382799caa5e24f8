package prints

import (
	"math/bits"

	"kestrel/chain"
)

// A Span is a subtree of the tree of seconds: the 2^Level expiries from First, which is a multiple of that.
type Span struct {
	First uint64
	Level int
}

// End returns the first expiry after the span.
func (s Span) End() uint64 { return s.First + 1<<s.Level }

// Halves returns the span's children.
func (s Span) Halves() (left, right Span) {
	left = Span{s.First, s.Level - 1}
	return left, Span{left.End(), s.Level - 1}
}

// Parent returns the span of which this one is half.
func (s Span) Parent() Span { return Span{s.First &^ (1 << s.Level), s.Level + 1} }

// Sibling returns the other half of its parent.
func (s Span) Sibling() Span { return Span{s.First ^ 1<<s.Level, s.Level} }

// widest returns the widest span that begins at first, and ends by a later expiry.
func widest(first, end uint64) Span {
	return Span{first, min(bits.TrailingZeros64(first), bits.Len64(end-first)-1)}
}

// A Node is the root of a span whose seconds have all closed.
type Node struct {
	Span
	Hash chain.Hash
}

// An Edge is as much of the tree of seconds as it takes to go on. The zero Edge has closed none.
type Edge struct {
	// next is the first second that is open. For each of its bits that is set, left has the root of the closed span of that level.
	next uint64
	left [chain.SecondBits]chain.Hash
}

// Through returns the last second that is closed.
func (e *Edge) Through() chain.Expiry { return chain.Expiry(e.next - 1) }

// Close closes a second, given the root of its set, and as empty all those before it that are open.
// It appends the nodes that are now complete, but for the empty ones. It does nothing for a second that is closed.
func (e *Edge) Close(nodes []Node, second chain.Expiry, root chain.Hash) []Node {
	for e.next < uint64(second) {
		nodes = e.push(nodes, Node{Span: widest(e.next, uint64(second))})
	}
	if e.next == uint64(second) {
		nodes = e.push(nodes, Node{Span{First: e.next}, root})
	}
	return nodes
}

func (e *Edge) push(nodes []Node, n Node) []Node {
	for e.next = n.End(); ; n = (Node{n.Parent(), chain.PrintsBranch(e.left[n.Level], n.Hash)}) {
		if n.Hash != (chain.Hash{}) {
			nodes = append(nodes, n)
		}
		if n.First>>n.Level&1 == 0 {
			e.left[n.Level] = n.Hash
			return nodes
		}
	}
}

// Nodes returns those that the edge holds, but for the empty ones.
func (e *Edge) Nodes() (nodes []Node) {
	for level, hash := range e.left {
		if e.next>>level&1 == 1 && hash != (chain.Hash{}) {
			nodes = append(nodes, Node{Span{e.next >> (level + 1) << (level + 1), level}, hash})
		}
	}
	return nodes
}

// Root returns [chain.Closed.Seconds].
func (e *Edge) Root() (root chain.Hash) {
	for level, left := range e.left {
		if e.next>>level&1 == 1 {
			root = chain.PrintsBranch(left, root)
		} else {
			root = chain.PrintsBranch(root, chain.Hash{})
		}
	}
	return root
}

// Append appends the edge.
func (e *Edge) Append(b []byte) []byte {
	b = chain.AppendCount(b, int(e.next))
	for level, hash := range e.left {
		if e.next>>level&1 == 1 {
			b = append(b, hash[:]...)
		}
	}
	return b
}

// Read reads what Append wrote.
func (e *Edge) Read(d *chain.Decoder) {
	*e = Edge{next: uint64(d.Uint32())}
	for level := range e.left {
		if e.next>>level&1 == 1 {
			d.Fill(e.left[level][:])
		}
	}
}
