package chain

import (
	"crypto/sha256"
	"fmt"
)

// Records lie in a log, which is cut into segments, and those into pages of PageSize records. docs/protocol.md describes it.

// The byte after TagRecords says what is hashed.
const (
	digestOfRecordPage = iota
	digestOfLiveBits
	digestOfSegment
	digestOfLog
)

func sumRecords(what byte, data []byte) (sum Hash) {
	digest := sha256.New()
	digest.Write([]byte{byte(TagRecords), what})
	digest.Write(data)
	digest.Sum(sum[:0])
	return sum
}

// RecordPageLeaf returns the leaf for a page's encoded records.
func RecordPageLeaf(page []byte) Hash { return sumRecords(digestOfRecordPage, page) }

// LiveDigest returns [Segment.Live] for a segment's bits: one for each record, the lowest first, which is set unless it was replaced or removed.
func LiveDigest(bits []byte) Hash { return sumRecords(digestOfLiveBits, bits) }

// A Segment is what the state root commits to of one segment of the log of records.
type Segment struct {
	// Size counts the bytes of its records, and Count the records, dead or live.
	Size, Count uint32
	// Pages is the Merkle root of its pages.
	Pages, Live Hash
}

// SegmentSize is the length of an encoded [Segment].
const SegmentSize = 4 + 4 + 2*len(Hash{})

// Append appends the segment's encoding.
func (s *Segment) Append(b []byte) []byte {
	return append(append(be.AppendUint32(be.AppendUint32(b, s.Size), s.Count), s.Pages[:]...), s.Live[:]...)
}

// Read reads what Append wrote.
func (s *Segment) Read(d *Decoder) {
	s.Size, s.Count = d.Uint32(), d.Uint32()
	d.Fill(s.Pages[:])
	d.Fill(s.Live[:])
}

// Leaf returns the segment's leaf in the tree of the log.
func (s *Segment) Leaf() Hash {
	var room [SegmentSize]byte
	return sumRecords(digestOfSegment, s.Append(room[:0]))
}

// WithRecords returns [State.Replay], given the digest of the replay memory and the Merkle root of so many segments.
// A ledger that has never had a record has the state root that it had before there were records.
func WithRecords(memory Hash, segments uint32, root Hash) Hash {
	if segments == 0 {
		return memory
	}
	return TagRecords.Sum([]byte{digestOfLog}, memory[:], be.AppendUint32(nil, segments), root[:])
}

// A RecordPath leads from a record to [State.Replay].
type RecordPath struct {
	// Page holds the encodings of the record and its neighbours. Row is its place in its segment.
	Page     Bytes  `json:"page"`
	Row      uint32 `json:"row"`
	PagePath []Hash `json:"page_path"`
	// Size, Count and Live are those of its [Segment].
	Size  uint32 `json:"size"`
	Count uint32 `json:"count"`
	Live  Bytes  `json:"live"`
	// Segment is the place of that among all Segments.
	Segment     uint32 `json:"segment"`
	Segments    uint32 `json:"segments"`
	SegmentPath []Hash `json:"segment_path"`
	// Memory is the digest of the replay memory.
	Memory Hash `json:"memory"`
}

// Verify returns the record with this key that the path shows to be in a state. Its deadline may have passed.
func (p *RecordPath) Verify(state *State, key RecordKey) (record Record, err error) {
	d := NewDecoder(p.Page)
	for range p.Row%PageSize + 1 {
		record.Read(d)
	}
	pages, inSegment := Climb(RecordPageLeaf(p.Page), uint64(p.Row/PageSize), (uint64(p.Count)+PageSize-1)/PageSize, p.PagePath)
	segment := Segment{Size: p.Size, Count: p.Count, Pages: pages, Live: LiveDigest(p.Live)}
	root, inLog := Climb(segment.Leaf(), uint64(p.Segment), uint64(p.Segments), p.SegmentPath)
	live := int(p.Row/8) < len(p.Live) && p.Live[p.Row/8]&(1<<(p.Row%8)) != 0
	if d.Failed() || record.Key != key || !inSegment || !inLog || !live || WithRecords(p.Memory, p.Segments, root) != state.Replay {
		return Record{}, fmt.Errorf("%w: the record is not in that state", ErrProof)
	}
	return record, nil
}

// A RecordProof places a record under the state root in the first header of its anchor. That a record is absent cannot be proved.
type RecordProof struct {
	Path         RecordPath `json:"path"`
	State        State      `json:"state"`
	AccountsRoot Hash       `json:"accounts_root"`
	Anchor
}

// Verify returns the record, and the final block at whose end the ledger had it.
func (p *RecordProof) Verify(n *Network, key RecordKey) (record Record, block uint64, err error) {
	return p.VerifyBy(n, key, (*Anchor).Verify)
}

// VerifyBy is Verify with another way to verify the anchor.
func (p *RecordProof) VerifyBy(n *Network, key RecordKey, verifyAnchor AnchorVerifier) (record Record, block uint64, err error) {
	level, err := verifyAnchor(&p.Anchor, n)
	if err != nil {
		return Record{}, 0, err
	}
	if level < Locked || p.State.Root(p.AccountsRoot) != p.Headers[0].StateRoot {
		return Record{}, 0, fmt.Errorf("%w: the record is not under a certified state root", ErrProof)
	}
	record, err = p.Path.Verify(&p.State, key)
	return record, p.Headers[0].StateBlock, err
}
