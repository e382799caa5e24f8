package consensus

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"kestrel/chain"
	"kestrel/internal/protocol/raftlog"
	"kestrel/internal/protocol/spread"
)

// The first byte of a message. Values from FirstFreeKind on belong to the driver.
const (
	kindStatus = iota + 1
	kindRaft
	kindSubBlock
	kindWantBodies
	kindWantHistory
	kindHistory
	kindSnapshotChunk
	kindFork
	kindWantTiles
	kindTiles
	kindRelayed
	kindDistances
	kindWantEntries
	kindWantLists
	kindLists
	kindPulse
	kindWantEpochs
	kindEpochs
	kindAttestation
	kindPreview

	FirstFreeKind = 0x80
)

// A Message is a peer's message that has passed every check that needs no state.
type Message interface {
	Read(*chain.Decoder)
	check(network *chain.Network, from chain.Validator) error
}

// Decode reads and checks a peer's message. It is safe to call from any goroutine.
// A sub-block is returned apart, as its signatures are cheaper to check in a batch.
// It may come with a message too, which is for Receive if the signatures are good.
func Decode(network *chain.Network, from chain.Validator, data []byte) (Message, *chain.SubBlock, error) {
	d := chain.NewDecoder(data)
	var m Message
	switch kind := d.Uint8(); kind {
	case kindSubBlock:
		return decodeSubBlock(network, d)
	case kindStatus:
		m = new(status)
	case kindAttestation:
		m = new(attestation)
	case kindPreview:
		m = new(preview)
	case kindPulse:
		m = new(pulse)
	case kindRaft:
		m = new(raftMessage)
	case kindWantBodies:
		m = new(wantBodies)
	case kindWantHistory, kindHistory, kindSnapshotChunk, kindWantTiles, kindTiles:
		m = newCatchUpMessage(kind)
	case kindFork:
		m = new(forkMessage)
	case kindDistances:
		m = new(distances)
	case kindWantEntries:
		m = new(wantEntries)
	case kindWantLists:
		m = new(wantLists)
	case kindLists:
		m = new(lists)
	case kindWantEpochs:
		m = new(wantEpochs)
	case kindEpochs:
		m = new(epochs)
	default:
		return nil, nil, fmt.Errorf("%w: unknown kind of message", chain.ErrMalformed)
	}
	m.Read(d)
	if err := d.Finish(); err != nil {
		return nil, nil, err
	}
	if err := m.check(network, from); err != nil {
		return nil, nil, err
	}
	return m, nil, nil
}

// unchecked is embedded in messages that decoding alone has checked.
type unchecked struct{}

func (unchecked) check(*chain.Network, chain.Validator) error { return nil }

// encodeEntry returns a partial block as the Raft log holds it: the header, and the names of its sub-blocks.
func encodeEntry(partial *chain.Partial) []byte {
	return spread.AppendNames(partial.Header.Append(nil), partial.Refs)
}

func decodeEntry(data []byte) (*chain.Partial, error) {
	d, partial := chain.NewDecoder(data), new(chain.Partial)
	partial.Header.Read(d)
	partial.Refs = spread.ReadNames(d)
	return partial, d.Finish()
}

// A raftMessage comes with the partial block of each entry, or nil for an empty one. These have no Marks, and their Refs no ids.
type raftMessage struct {
	raftlog.Message
	partials []*chain.Partial
}

func encodeRaft(m *raftlog.Message) []byte { return m.Append([]byte{kindRaft}) }

func (m *raftMessage) check(network *chain.Network, from chain.Validator) error {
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

// wantEntries asks the leader to repeat what follows our log.
type wantEntries struct {
	unchecked
	last   raftlog.Place
	locked uint64 // index
}

func (m *wantEntries) encode() []byte {
	return appendNumbers(m.last.Append([]byte{kindWantEntries}), m.locked)
}

func (m *wantEntries) Read(d *chain.Decoder) { m.last, m.locked = raftlog.ReadPlace(d), d.Uint64() }

// wantLists asks for a partial block with the ids of its sub-blocks, and lists is the answer.
type wantLists struct {
	unchecked
	seq uint64
}

func (m *wantLists) encode() []byte        { return appendNumbers([]byte{kindWantLists}, m.seq) }
func (m *wantLists) Read(d *chain.Decoder) { m.seq = d.Uint64() }

type lists struct{ chain.Partial }

func (m *lists) check(network *chain.Network, _ chain.Validator) error {
	return checkLanes(network, &m.Partial)
}

func (m *lists) encode() []byte { return m.Append([]byte{kindLists}) }

func appendNumbers(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.BigEndian.AppendUint64(b, n)
	}
	return b
}
