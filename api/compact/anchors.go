package compact

import (
	"slices"

	"kestrel/chain"
)

const (
	// keptAnchors is how many each end remembers. A block's receipts have up to five at each level.
	keptAnchors = 16
	// mostHeaders bounds an anchor in a record, and so what a node can make its client keep.
	mostHeaders = 32
)

// An anchorName tells anchors apart, unless they prove the same by other votes.
type anchorName struct {
	first   chain.Hash
	headers int
	ballot  chain.Ballot
}

// statedAnchors are those that the reader holds. The oldest gives way, at next.
type statedAnchors struct {
	names []anchorName
	next  int
}

func fitsRecord(a *chain.Anchor) bool { return len(a.Headers) > 0 && len(a.Headers) <= mostHeaders }

// state returns the anchor's place at the reader, and appends the record that puts it there if need be.
func (s *statedAnchors) state(b []byte, a *chain.Anchor) (_ []byte, place byte) {
	name := anchorName{first: a.Headers[0].Hash, headers: len(a.Headers)}
	if a.Certificate != nil {
		name.ballot = a.Certificate.Ballot
	}
	if i := slices.Index(s.names, name); i >= 0 {
		return b, byte(i)
	}
	if place = byte(s.next); s.next == len(s.names) {
		s.names = append(s.names, name)
	}
	s.names[place], s.next = name, (s.next+1)%keptAnchors
	b = append(b, kindAnchor, place, byte(len(a.Headers)))
	for i := range a.Headers {
		b = a.Headers[i].Append(b)
	}
	if b = chain.AppendBool(b, a.Certificate != nil); a.Certificate != nil {
		b = a.Certificate.Append(b)
	}
	return b, place
}

// heldAnchors are the reader's side of statedAnchors. Nothing vouches for them.
type heldAnchors [keptAnchors]chain.Anchor

func (h *heldAnchors) read(d *chain.Decoder) {
	place, count := d.Uint8(), d.Uint8()
	if d.Require(place < keptAnchors && count > 0 && count <= mostHeaders, "an anchor has an impossible place or size"); d.Failed() {
		return
	}
	a := chain.Anchor{Headers: make([]chain.Header, count)}
	for i := range a.Headers {
		a.Headers[i].Read(d)
	}
	if d.Bool() {
		a.Certificate = new(chain.Certificate)
		a.Certificate.Read(d)
	}
	h[place] = a
}

// named reads a place, and returns a copy of the anchor there.
func (h *heldAnchors) named(d *chain.Decoder) chain.Anchor {
	place := d.Uint8()
	if d.Require(place < keptAnchors && h[place].Headers != nil, "a proof comes before its anchor"); d.Failed() {
		return chain.Anchor{}
	}
	return h[place].Clone()
}
