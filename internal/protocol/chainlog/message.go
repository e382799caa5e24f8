package chainlog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"kestrel/chain"
	"kestrel/internal/protocol/raftlog"
	"kestrel/internal/protocol/wire"
)

// EncodeEntry returns a partial block as the Raft log holds it: the header, and the names of its sub-blocks.
func EncodeEntry(partial *chain.Partial) []byte {
	return wire.AppendNames(partial.Header.Append(nil), partial.Refs)
}

func decodeEntry(data []byte) (*chain.Partial, error) {
	d, partial := chain.NewDecoder(data), new(chain.Partial)
	partial.Header.Read(d)
	partial.Refs = wire.ReadNames(d)
	return partial, d.Finish()
}

// A RaftMessage comes with the partial block of each entry, or nil for an empty one. These have no Marks, and their Refs no ids.
type RaftMessage struct {
	raftlog.Message
	partials []*chain.Partial
}

// EncodeRaft returns a message as it is sent.
func EncodeRaft(m *raftlog.Message) []byte { return m.Append([]byte{wire.KindRaft}) }

// Check does all that needs no state.
func (m *RaftMessage) Check(network *chain.Network, from chain.Validator) error {
	if (m.Kind == raftlog.KindAppend || m.Kind == raftlog.KindVoteRequest) && m.Term.Proposer() != from {
		return fmt.Errorf("term %d is not validator %d's to lead", m.Term, from)
	}
	m.partials = make([]*chain.Partial, len(m.Entries))
	previous := m.Place.Term
	for i, entry := range m.Entries {
		opens := entry.Term > previous
		if previous = entry.Term; opens != (len(entry.Data) == 0) {
			return errors.New("a term must open with an empty entry, and have no other")
		} else if opens {
			continue
		}
		partial, err := decodeEntry(entry.Data)
		if err != nil {
			return err
		}
		if partial.Term != entry.Term || partial.Index != m.Place.Index+1+uint64(i) {
			return errors.New("a partial block is not at the place that it names")
		}
		if err := cmp.Or(network.VerifyHeader(&partial.Header), checkLanes(network, partial)); err != nil {
			return err
		}
		m.partials[i] = partial
	}
	return nil
}

// checkLanes lets the core use the lanes that a partial block names as indexes.
func checkLanes(network *chain.Network, partial *chain.Partial) error {
	committee, err := network.CommitteeFor(partial.Term, partial.Seq, partial.Hash)
	if err == nil && slices.ContainsFunc(partial.Refs, func(ref chain.Ref) bool { return int(ref.Lane) >= committee.Size() }) {
		return fmt.Errorf("partial block %d names a lane that does not exist", partial.Seq)
	}
	return err
}

// WantEntries asks the leader to repeat what follows our log.
type WantEntries struct {
	Last   raftlog.Place
	Locked uint64 // index
}

// Encode returns the message as it is sent.
func (m *WantEntries) Encode() []byte {
	return wire.AppendNumbers(m.Last.Append([]byte{wire.KindWantEntries}), m.Locked)
}

// Read reads what follows its kind.
func (m *WantEntries) Read(d *chain.Decoder) { m.Last, m.Locked = raftlog.ReadPlace(d), d.Uint64() }

// WantLists asks for a partial block with the ids of its sub-blocks.
type WantLists struct {
	Seq uint64
}

// Encode returns the message as it is sent.
func (m *WantLists) Encode() []byte { return wire.AppendNumbers([]byte{wire.KindWantLists}, m.Seq) }

// Read reads what follows its kind.
func (m *WantLists) Read(d *chain.Decoder) { m.Seq = d.Uint64() }

// Lists is the answer.
type Lists struct{ chain.Partial }

// Check does all that needs no state.
func (m *Lists) Check(network *chain.Network, _ chain.Validator) error {
	return checkLanes(network, &m.Partial)
}

// Encode returns the message as it is sent.
func (m *Lists) Encode() []byte { return m.Append([]byte{wire.KindLists}) }
