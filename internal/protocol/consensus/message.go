package consensus

import (
	"encoding/binary"
	"errors"
	"fmt"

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

	FirstFreeKind = 0x80
)

// A Message is a peer's message that has passed every check that needs no state.
type Message interface {
	Read(*chain.Decoder)
	check(network *chain.Network, from chain.Validator) error
}

// Decode reads and checks a peer's message. It is safe to call from any goroutine.
// A sub-block is returned apart, as its signatures are cheaper to check in a batch.
func Decode(network *chain.Network, from chain.Validator, data []byte) (Message, *chain.SubBlock, error) {
	d := chain.NewDecoder(data)
	var m Message
	switch d.Uint8() {
	case kindSubBlock:
		sub, err := decodeSubBlock(network, d.Rest())
		return nil, sub, err
	case kindStatus:
		m = new(status)
	case kindRaft:
		m = new(raftMessage)
	case kindWantBodies:
		m = new(wantBodies)
	case kindWantHistory:
		m = new(wantHistory)
	case kindHistory:
		m = new(history)
	case kindSnapshotChunk:
		m = new(snapshotChunk)
	case kindFork:
		m = new(forkMessage)
	case kindWantTiles:
		m = new(wantTiles)
	case kindTiles:
		m = new(tiles)
	case kindDistances:
		m = new(distances)
	case kindWantEntries:
		m = new(wantEntries)
	case kindWantLists:
		m = new(wantLists)
	case kindLists:
		m = new(lists)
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
	if (m.Kind == raftlog.KindAppend || m.Kind == raftlog.KindCanvass) && m.Term.Proposer() != from {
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
		if err := network.VerifyHeader(&partial.Header); err != nil {
			return err
		}
		m.partials[i] = partial
	}
	return nil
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

type lists struct {
	unchecked
	chain.Partial
}

func (m *lists) encode() []byte { return m.Append([]byte{kindLists}) }

// wantHistory asks for locked partial blocks from a seq on, or with an offset
// for more of the snapshot at that seq. A seq of 0 ends the feed.
type wantHistory struct {
	unchecked
	seq, offset uint64
	// locked is the asker's latest lock, which a snapshot must be shown to extend.
	locked uint64
	// onward says that the feed has arrived up to seq, and need not go back to it.
	onward bool
}

func (m *wantHistory) encode() []byte {
	return chain.AppendBool(appendNumbers([]byte{kindWantHistory}, m.seq, m.offset, m.locked), m.onward)
}

func (m *wantHistory) Read(d *chain.Decoder) {
	m.seq, m.offset, m.locked, m.onward = d.Uint64(), d.Uint64(), d.Uint64(), d.Bool()
}

// history is a run of locked partial blocks, with a certificate for the last if the sender has one.
type history struct {
	wholes      []chain.Whole
	certificate *chain.Certificate
}

func encodeHistory(wholes [][]byte, certificate *chain.Certificate) []byte {
	size := 0
	for _, whole := range wholes {
		size += len(whole)
	}
	b := chain.AppendCount(append(make([]byte, 0, size+size/16+16), kindHistory), len(wholes))
	for _, whole := range wholes {
		b = append(b, whole...)
	}
	if b = chain.AppendBool(b, certificate != nil); certificate != nil {
		b = certificate.Append(b)
	}
	return b
}

func (m *history) Read(d *chain.Decoder) {
	m.wholes = make([]chain.Whole, d.Count(maxHistoryRun, chain.HeaderSize))
	for i := range m.wholes {
		m.wholes[i].Read(d)
	}
	if d.Bool() {
		m.certificate = new(chain.Certificate)
		m.certificate.Read(d)
	}
}

// check verifies the proposers' and the lane owners' signatures, which no hash
// covers. The payers' are covered, and the certificate vouches for them.
func (m *history) check(network *chain.Network, _ chain.Validator) error {
	var owners chain.Batch
	for i := range m.wholes {
		if err := network.VerifyHeader(&m.wholes[i].Header); err != nil {
			return err
		}
		for _, sub := range m.wholes[i].SubBlocks {
			if !network.Has(sub.Lane) {
				return errors.New("a sub-block of no lane")
			}
			owners.Add(network.Validators[sub.Lane], sub.ID, sub.Signature)
		}
	}
	switch {
	case !owners.Verify():
		return fmt.Errorf("%w on a sub-block", chain.ErrSignature)
	case m.certificate == nil:
		return nil
	case len(m.wholes) == 0 || m.certificate.Hash != m.wholes[len(m.wholes)-1].Hash:
		return errors.New("a certificate for another partial block")
	}
	return network.VerifyCertificate(m.certificate)
}

// snapshotChunk is part of a snapshot. Only the whole can be checked.
type snapshotChunk struct {
	unchecked
	seq, size, offset uint64
	// proof shows what the snapshot's chain has at the asker's lock, or is nil if the sender cannot.
	// Each chunk has its own, because the asker may lock more while it waits.
	proof *chain.Ancestor
	data  []byte
}

func (m *snapshotChunk) encode() []byte {
	b := chain.AppendBool(appendNumbers([]byte{kindSnapshotChunk}, m.seq, m.size, m.offset), m.proof != nil)
	if m.proof != nil {
		b = m.proof.Append(b)
	}
	return append(b, m.data...)
}

func (m *snapshotChunk) Read(d *chain.Decoder) {
	m.seq, m.size, m.offset = d.Uint64(), d.Uint64(), d.Uint64()
	if d.Bool() {
		m.proof = new(chain.Ancestor)
		m.proof.Read(d)
	}
	m.data = d.Rest()
	d.Require(m.size <= maxSnapshotSize && m.offset < m.size && len(m.data) > 0, "a chunk outside its snapshot")
}

func appendNumbers(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.BigEndian.AppendUint64(b, n)
	}
	return b
}
