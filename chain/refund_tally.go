package chain

import "slices"

// The ledger keeps only the roots of a shop's tallies. Each is that of a sparse Merkle tree, in which a subtree
// without a tally has the hash zero, and one with a single tally has that one's leaf. docs/protocol.md describes it.

// TagTally begins every hash of such a tree but its branches.
const TagTally Tag = 70

// The byte after TagTally says what is hashed.
const (
	digestOfTallyKey = iota
	digestOfTallyValue
	digestOfTallyLeaf
	digestOfRefunds
)

// MaxTallyDepth is how many bits of a key can lead to its leaf.
const MaxTallyDepth = 64

// A Tally is what one payee has given back of one payment. It is zero before the first refund.
type Tally struct {
	Refunded Amount `json:"refunded"`
	// Digest covers each refund's amount and reference, in their order. So whoever knows the tally can tell whether a list of them is whole.
	Digest Hash `json:"digest"`
}

// With returns the tally after one more refund.
func (t Tally) With(amount Amount, reference string) Tally {
	digest := TagTally.Sum([]byte{digestOfRefunds}, t.Digest[:], be.AppendUint64(make([]byte, 0, 8), uint64(amount)), []byte(reference))
	return Tally{addCapped(t.Refunded, amount), digest}
}

// A TallyLeaf is a tally as its tree holds it. It gives away neither the payment's id nor the sum.
type TallyLeaf struct {
	Key   Hash `json:"key"`
	Value Hash `json:"value"`
}

func tallyKey(payment ID) Hash { return TagTally.Sum([]byte{digestOfTallyKey}, payment[:]) }

func tallyValue(payment ID, t Tally) Hash {
	return TagTally.Sum([]byte{digestOfTallyValue}, payment[:], be.AppendUint64(make([]byte, 0, 8), uint64(t.Refunded)), t.Digest[:])
}

func (l *TallyLeaf) hash() Hash { return TagTally.Sum([]byte{digestOfTallyLeaf}, l.Key[:], l.Value[:]) }

// side returns the child of a branch at some depth that a key belongs under.
func side(key *Hash, depth int) int { return int(key[depth/8] >> (7 - depth%8) & 1) }

// A TallyPath shows a payment's tally under a root, or that it has none.
type TallyPath struct {
	Tally Tally `json:"tally"`
	// Siblings lead from the root down to the payment's place.
	Siblings []Hash `json:"siblings"`
	// Neighbour is another payment's leaf, if that is in the place.
	Neighbour *TallyLeaf `json:"neighbour,omitempty"`
}

// Roots returns the root that the path leads to, and the one that has the next tally instead. It fails if no tree has such a path.
func (p *TallyPath) Roots(payment ID, next Tally) (before, after Hash, ok bool) {
	key, depth := tallyKey(payment), len(p.Siblings)
	if depth > MaxTallyDepth || p.Neighbour != nil && p.Tally != (Tally{}) {
		return Hash{}, Hash{}, false
	}
	after = (&TallyLeaf{key, tallyValue(payment, next)}).hash()
	if p.Tally != (Tally{}) {
		before = (&TallyLeaf{key, tallyValue(payment, p.Tally)}).hash()
	} else if p.Neighbour != nil {
		fork := 0
		for fork < MaxTallyDepth && side(&key, fork) == side(&p.Neighbour.Key, fork) {
			fork++
		}
		if fork < depth || fork == MaxTallyDepth {
			return Hash{}, Hash{}, false
		}
		before = p.Neighbour.hash()
		for after = branchAt(&key, fork, after, before); fork > depth; fork-- {
			after = branchAt(&key, fork-1, after, Hash{})
		}
	}
	for depth, sibling := range slices.Backward(p.Siblings) {
		before, after = branchAt(&key, depth, before, sibling), branchAt(&key, depth, after, sibling)
	}
	return before, after, true
}

func branchAt(key *Hash, depth int, own, sibling Hash) Hash {
	if side(key, depth) == 1 {
		return Branch(sibling, own)
	}
	return Branch(own, sibling)
}

func (p *TallyPath) append(b []byte) []byte {
	b = appendPath(append(be.AppendUint64(b, uint64(p.Tally.Refunded)), p.Tally.Digest[:]...), p.Siblings)
	if b = AppendBool(b, p.Neighbour != nil); p.Neighbour != nil {
		b = append(append(b, p.Neighbour.Key[:]...), p.Neighbour.Value[:]...)
	}
	return b
}

func (p *TallyPath) read(d *Decoder) {
	p.Tally.Refunded = Amount(d.Uint64())
	d.Fill(p.Tally.Digest[:])
	if p.Siblings = readPath(d); d.Bool() {
		p.Neighbour = new(TallyLeaf)
		d.Fill(p.Neighbour.Key[:])
		d.Fill(p.Neighbour.Value[:])
	}
}

func appendPath(b []byte, path []Hash) []byte {
	b = append(b, byte(len(path)))
	for i := range path {
		b = append(b, path[i][:]...)
	}
	return b
}

func readPath(d *Decoder) []Hash {
	count := int(d.Uint8())
	d.Require(count <= maxPath, "too long a path")
	encoded := d.Take(count * len(Hash{}))
	path := make([]Hash, len(encoded)/len(Hash{}))
	for i := range path {
		path[i] = Hash(encoded[i*len(Hash{}):])
	}
	return path
}

// Tallies is a whole tree, as its paid refunds rebuild it. The zero value is the empty tree.
type Tallies struct{ top *tallyNode }

// A tallyNode is a leaf if it has no children. Its hash is zero until that is needed.
type tallyNode struct {
	children [2]*tallyNode
	key      Hash
	payment  ID
	tally    Tally
	hash     Hash
}

func (n *tallyNode) isLeaf() bool { return n.children == [2]*tallyNode{} }

func (n *tallyNode) leaf() *TallyLeaf { return &TallyLeaf{n.key, tallyValue(n.payment, n.tally)} }

func (n *tallyNode) sum() Hash {
	switch {
	case n == nil:
		return Hash{}
	case n.hash != Hash{}:
	case n.isLeaf():
		n.hash = n.leaf().hash()
	default:
		n.hash = Branch(n.children[0].sum(), n.children[1].sum())
	}
	return n.hash
}

// Add counts a paid refund. Those of one payment must come in the chain's order.
func (t *Tallies) Add(payment ID, amount Amount, reference string) {
	key, place := tallyKey(payment), &t.top
	for depth := 0; *place != nil && (!(*place).isLeaf() || (*place).payment != payment); depth++ {
		if other := *place; other.isLeaf() {
			*place = new(tallyNode)
			(*place).children[side(&other.key, depth)] = other
		}
		(*place).hash = Hash{}
		place = &(*place).children[side(&key, depth)]
	}
	if *place == nil {
		*place = &tallyNode{key: key, payment: payment}
	}
	(*place).tally, (*place).hash = (*place).tally.With(amount, reference), Hash{}
}

// Root returns what the ledger keeps of the tree.
func (t *Tallies) Root() Hash { return t.top.sum() }

// Path returns the path to a payment's place.
func (t *Tallies) Path(payment ID) TallyPath {
	key, path, n := tallyKey(payment), TallyPath{Siblings: []Hash{}}, t.top
	for depth := 0; n != nil && !n.isLeaf(); depth++ {
		own := side(&key, depth)
		path.Siblings, n = append(path.Siblings, n.children[1-own].sum()), n.children[own]
	}
	if n != nil && n.payment == payment {
		path.Tally = n.tally
	} else if n != nil {
		path.Neighbour = n.leaf()
	}
	return path
}
