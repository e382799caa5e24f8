// Package catchup brings a validator what the others have locked while it was away, and serves the same to them.
//
// A Fetcher decides when to ask and whom. A Server answers, with runs of certified partial blocks or with a
// snapshot. A TileExchange fetches the hashes that a snapshot skipped, and an EpochAsker the later epochs. None of them changes the chain itself:
// the Fetcher hands what it got to a Chain, which checks and applies it.
//
// The package is pure: its caller tells it the time and carries the messages.
package catchup

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"kestrel/chain"
	"kestrel/internal/state/replica"
)

// A Message is a *Request, *StoredHistory, *SnapshotChunk, *TileRequest or *Tiles.
type Message interface{ Append([]byte) []byte }

// Send carries a message to a peer, and returns it as it was encoded. It may lose it, and must not block.
type Send func(to chain.Validator, m Message) []byte

// A Request asks for locked partial blocks from a seq on, or for a snapshot that saves them. A seq of 0 ends the feed.
type Request struct {
	Seq uint64
	// Locked is the asker's latest lock, which a snapshot must be shown to extend.
	Locked uint64
	// Snapshot says how much of a snapshot the asker has already.
	Snapshot replica.SnapshotCursor
	// Onward says that the feed has arrived up to seq, or the snapshot up to its cursor, and need not go back to it.
	// A snapshot's source may then send chunks ahead.
	Onward bool
}

// Append appends the request.
func (m *Request) Append(b []byte) []byte {
	return chain.AppendBool(m.Snapshot.Append(appendNumbers(b, m.Seq, m.Locked)), m.Onward)
}

func (m *Request) Read(d *chain.Decoder) {
	m.Seq, m.Locked = d.Uint64(), d.Uint64()
	m.Snapshot.Read(d)
	m.Onward = d.Bool()
}

// A History is a run of locked partial blocks, with a certificate for the last if the sender has one.
type History struct {
	Wholes []chain.Whole
	// Receipts is nil, unless the run is in brief. It then has each partial block's receipts, and the Wholes have no sub-blocks.
	Receipts [][]byte
	// Frames holds those receipts decoded. They need the ledger, so Read leaves them to DecodeReceipts.
	Frames      []replica.Decoded
	Certificate *chain.Certificate
}

// A StoredHistory is a History as its sender has it, with the partial blocks still encoded.
type StoredHistory struct {
	// Wholes are each a chain.Whole, or if the run is in Brief, a chain.Partial and its receipts with their length.
	// If it is also Bare, each has only a chain.Header in place of the chain.Partial.
	Wholes      [][]byte
	Brief, Bare bool
	Certificate *chain.Certificate
}

// Append appends what History.Read reads.
func (m *StoredHistory) Append(b []byte) []byte {
	size := 0
	for _, whole := range m.Wholes {
		size += len(whole)
	}
	b = chain.AppendBool(chain.AppendCount(slices.Grow(b, size+size/16+16), len(m.Wholes)), m.Brief)
	if m.Brief {
		b = chain.AppendBool(b, m.Bare)
	}
	for _, whole := range m.Wholes {
		b = append(b, whole...)
	}
	if b = chain.AppendBool(b, m.Certificate != nil); m.Certificate != nil {
		b = m.Certificate.Append(b)
	}
	return b
}

func (m *History) Read(d *chain.Decoder) {
	m.Wholes = make([]chain.Whole, d.Count(MaxRun, chain.MinHeaderSize))
	brief := d.Bool()
	bare := brief && d.Bool()
	for i := range m.Wholes {
		switch {
		case bare:
			m.Wholes[i].Header.Read(d)
		case brief:
			m.Wholes[i].Partial.Read(d)
		default:
			m.Wholes[i].Read(d)
		}
		if brief {
			m.Receipts = append(m.Receipts, d.Take(int(d.Uint32())))
		}
	}
	if d.Bool() {
		m.Certificate = new(chain.Certificate)
		m.Certificate.Read(d)
	}
}

// DecodeReceipts fills Frames, and checks them against the headers as far as it can yet. It is safe to call from any goroutine.
func (m *History) DecodeReceipts(r replica.ReceiptDecoder) (err error) {
	m.Frames = make([]replica.Decoded, len(m.Receipts))
	for i := 0; i < len(m.Receipts) && err == nil; i++ {
		m.Frames[i], err = r.DecodeReceipts(&m.Wholes[i].Header, m.Receipts[i])
	}
	return err
}

// Check verifies the proposers' and the lane owners' signatures, which no hash
// covers. The payers' are covered, and the certificate vouches for them.
func (m *History) Check(network *chain.Network) error {
	var owners chain.Batch
	for i := range m.Wholes {
		if err := network.VerifyHeader(&m.Wholes[i].Header); err != nil {
			return err
		}
		for _, sub := range m.Wholes[i].SubBlocks {
			owner, err := network.OwnerOf(sub)
			if err != nil {
				return err
			}
			owners.Add(owner, sub.ID, sub.Signature)
		}
	}
	switch {
	case !owners.Verify():
		return fmt.Errorf("%w on a sub-block", chain.ErrSignature)
	case m.Certificate == nil:
		return nil
	case len(m.Wholes) == 0 || m.Certificate.Hash != m.Wholes[len(m.Wholes)-1].Hash:
		return errors.New("a certificate for another partial block")
	}
	return network.VerifyCertificate(m.Certificate)
}

// A SnapshotChunk is part of a snapshot.
type SnapshotChunk struct {
	At replica.SnapshotCursor
	// Proof shows what the snapshot's chain has at the asker's lock, or is nil if the sender cannot.
	// Each chunk has its own, because the asker may lock more while it waits.
	Proof *chain.Ancestor
	Data  []byte
}

// Append appends the chunk.
func (m *SnapshotChunk) Append(b []byte) []byte {
	b = chain.AppendBool(m.At.Append(b), m.Proof != nil)
	if m.Proof != nil {
		b = m.Proof.Append(b)
	}
	return append(b, m.Data...)
}

func (m *SnapshotChunk) Read(d *chain.Decoder) {
	m.At.Read(d)
	if d.Bool() {
		m.Proof = new(chain.Ancestor)
		m.Proof.Read(d)
	}
	m.Data = d.Rest()
	d.Require(len(m.Data) > 0, "an empty chunk")
}

func appendNumbers(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.BigEndian.AppendUint64(b, n)
	}
	return b
}
