package raftlog

import (
	"cmp"
	"encoding/binary"

	"kestrel/chain"
)

// A Place is an entry's term and index. Places are ordered as Raft orders logs by their ends.
type Place struct {
	Term  chain.Term
	Index uint64
}

// PlaceOf returns a partial block's place in the log.
func PlaceOf(h *chain.Header) Place { return Place{h.Term, h.Index} }

// Compare is positive if a log that ends at p is more up to date than one that ends at other.
func (p Place) Compare(other Place) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// Append appends the place.
func (p Place) Append(b []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, uint64(p.Term)), p.Index)
}

// ReadPlace reads what Place.Append wrote.
func ReadPlace(d *chain.Decoder) Place {
	p := Place{chain.ReadTerm(d), d.Uint64()}
	d.Require(p.Index < 1<<62, "index out of range")
	return p
}

// An Entry holds an encoded partial block, or nothing if it opens a term.
type Entry struct {
	Term chain.Term
	Data []byte
}

// A Kind is one of the four Raft messages that validators exchange.
type Kind uint8

// The kinds. A vote request and its reply elect a leader. Everywhere else a vote is a signed ballot.
const (
	KindAppend Kind = iota
	KindAppendReply
	KindVoteRequest
	KindVoteReply
)

// maxEntries is the most entries in one message.
const maxEntries = 64

// A Message is what remains of a Raft message once all that a peer could abuse
// is left out. It has no commit index, snapshot or change of membership.
type Message struct {
	Kind Kind
	Term chain.Term
	// Place is the entry before Entries in an append, and the end of the log in a
	// vote request. In an append's reply it has the index accepted or refused.
	Place   Place
	Entries []Entry
	Refused bool
	// Hint is where to try next after a refused append.
	Hint uint64
}

// Append appends the message.
func (m *Message) Append(b []byte) []byte {
	b = m.Place.Append(Place{m.Term, m.Hint}.Append(append(b, byte(m.Kind))))
	b = chain.AppendCount(chain.AppendBool(b, m.Refused), len(m.Entries))
	for _, entry := range m.Entries {
		b = binary.BigEndian.AppendUint64(b, uint64(entry.Term))
		b = append(chain.AppendCount(b, len(entry.Data)), entry.Data...)
	}
	return b
}

// Read reads what Append wrote, and checks that terms never fall along the entries.
func (m *Message) Read(d *chain.Decoder) {
	m.Kind = Kind(d.Uint8())
	head := ReadPlace(d)
	m.Term, m.Hint, m.Place, m.Refused = head.Term, head.Index, ReadPlace(d), d.Bool()
	m.Entries = make([]Entry, d.Count(maxEntries, 12))
	term := m.Place.Term
	for i := range m.Entries {
		m.Entries[i] = Entry{Term: chain.ReadTerm(d), Data: d.Take(int(d.Uint32()))}
		d.Require(m.Entries[i].Term >= term, "terms fall")
		term = m.Entries[i].Term
	}
	d.Require(m.Kind <= KindVoteReply, "unknown kind of Raft message")
	d.Require(m.Term > 0 && m.Term >= term, "an entry from a later term")
	d.Require(m.Kind == KindAppend == (len(m.Entries) > 0), "entries out of place")
}

// Skip returns an append without its first n entries.
func (m *Message) Skip(n int) Message {
	rest := *m
	if n > 0 {
		rest.Place, rest.Entries = Place{m.Entries[n-1].Term, m.Place.Index + uint64(n)}, m.Entries[n:]
	}
	return rest
}

// Last returns the place at which an append ends.
func (m *Message) Last() Place {
	return Place{m.Entries[len(m.Entries)-1].Term, m.Place.Index + uint64(len(m.Entries))}
}
