package replica

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"slices"

	"kestrel/chain"
	"kestrel/internal/state/ancestry"
	"kestrel/internal/state/slicing"
	"kestrel/internal/state/store"
)

// The rows of store.SlicedBase.
const baseRow, successionRow = 0, 1

// A slicedBase is the final block after which a sliced node's stored history begins. All else follows from that history.
type slicedBase struct {
	set       slicing.Set
	anchor    chain.Anchor
	ancestors ancestry.Edge
	homes     map[chain.Address]chain.Address
	// succession has a row of its own, since it is as of the head.
	succession acts
}

// loadSlicedBase returns nil if the node has not begun.
func loadSlicedBase(f *folder, set slicing.Set) (*slicedBase, error) {
	if f.store.HasRows(store.Progress) {
		return nil, fmt.Errorf("%w: it is a full node's", ErrPurpose)
	}
	base, err := load[slicedBase](f, store.SlicedBase, baseRow)
	if base == nil || err != nil {
		return nil, err
	}
	if !slices.Equal(base.set, set) {
		return nil, fmt.Errorf("%w: it holds the slices %v. To follow others, begin with an empty folder", ErrPurpose, base.set)
	}
	succession, err := load[acts](f, store.SlicedBase, successionRow)
	if succession != nil {
		base.succession = *succession
	}
	return base, err
}

// Append appends the base.
func (s *slicedBase) Append(b []byte) []byte {
	b = be.AppendUint32(b, uint32(len(s.set)))
	for _, id := range s.set {
		b = append(b, id[:]...)
	}
	b = chain.AppendCount(b, len(s.anchor.Headers))
	for i := range s.anchor.Headers {
		b = s.anchor.Headers[i].Append(b)
	}
	b = s.ancestors.Append(s.anchor.Certificate.Append(b))
	for _, account := range slices.SortedFunc(maps.Keys(s.homes), func(x, y chain.Address) int { return bytes.Compare(x[:], y[:]) }) {
		keeper := s.homes[account]
		b = append(append(b, account[:]...), keeper[:]...)
	}
	return b
}

// Read reads what Append wrote.
func (s *slicedBase) Read(d *chain.Decoder) {
	for count := d.Uint32(); count > 0 && !d.Failed(); count-- {
		var id slicing.ID
		d.Fill(id[:])
		s.set = append(s.set, id)
	}
	s.anchor = chain.Anchor{Headers: make([]chain.Header, d.Count(math.MaxUint16, chain.MinHeaderSize)), Certificate: new(chain.Certificate)}
	for i := range s.anchor.Headers {
		s.anchor.Headers[i].Read(d)
	}
	s.anchor.Certificate.Read(d)
	if d.Require(len(s.anchor.Headers) > 0, "no header"); d.Failed() {
		return
	}
	s.ancestors, s.homes = ancestry.ReadEdge(d, s.anchor.Headers[0].Seq), map[chain.Address]chain.Address{}
	for d.More() && !d.Failed() {
		var account, keeper chain.Address
		d.Fill(account[:])
		d.Fill(keeper[:])
		s.homes[account] = keeper
	}
}

type acts []*chain.Act

func appendActs(b []byte, list acts) []byte {
	for _, act := range list {
		b = act.Append(b)
	}
	return b
}

// Read reads what appendActs wrote.
func (list *acts) Read(d *chain.Decoder) {
	for d.More() && !d.Failed() {
		act := new(chain.Act)
		act.Read(d)
		*list = append(*list, act)
	}
}
