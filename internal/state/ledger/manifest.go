package ledger

import (
	"math"

	"kestrel/chain"
)

// A Manifest lists the pieces of a ledger's image: each section of the accounts, each bucket of the
// replay memory, and each segment of the records. The state root follows from the manifest alone. So once that root is known to be
// certified, each piece can be checked by itself. No size has to be taken on trust: the root
// commits to that of each bucket, and to the number of accounts, which bounds that of each section.
//
// A section's piece begins with the addresses of its later accounts. Those of a full section
// never change again, and so are shared by all later images, on every node.
type Manifest struct {
	Accounts   int
	Pieces     []Piece
	governance *chain.Governance
	closed     closedImage
	// sections and buckets say how many of the pieces are those.
	sections, buckets int
}

// A Piece describes one part of an image.
type Piece struct {
	// Shared is the size of the addresses that it begins with, if it is a full section, and Own that of the rest.
	Shared, Own int
	// Sealed is the size of the records that its own part begins with, if it is a segment that no longer grows.
	Sealed  int
	digest  chain.Hash
	expiry  chain.Expiry // of a bucket
	segment chain.Segment
}

// Name is a hash of the piece's sealed records.
func (p *Piece) Name() chain.Hash { return p.segment.Pages }

const (
	maxBuckets = int(chain.MaxLifetime/chain.SlotDuration) + 1
	// maxBucketSize is what a bucket would take if every payment of a lifetime had chosen its expiry.
	maxBucketSize = maxBuckets * chain.PartialsPerBlock * chain.MaxPartialPayments * settlementSize
	pieceSize     = 8 + len(chain.Hash{})
)

// Append appends what ReadManifest reads.
func (m *Manifest) Append(b []byte) []byte {
	b = chain.AppendCount(chain.AppendCount(b, m.Accounts), m.firstSegment())
	for i, piece := range m.Pieces[:m.firstSegment()] {
		if b = append(be.AppendUint64(b, uint64(piece.Own)), piece.digest[:]...); i >= m.sections {
			b = be.AppendUint32(b, uint32(piece.expiry))
		}
	}
	b = m.closed.append(m.governance.Append(b))
	for _, piece := range m.Pieces[m.firstSegment():] {
		b = piece.segment.Append(b)
	}
	return b
}

// Sections returns how many of the pieces are sections. They come first.
func (m *Manifest) Sections() int { return m.sections }

func (m *Manifest) firstSegment() int { return m.sections + m.buckets }

// ReadManifest reads the manifest of a ledger with these opening accounts. It checks only the form, and reads to the end.
func ReadManifest(d *chain.Decoder, opening *Opening) *Manifest {
	m := &Manifest{Accounts: int(d.Uint32()), governance: new(chain.Governance)}
	m.sections = opening.sectionsFor(m.Accounts)
	m.Pieces = make([]Piece, d.Count(m.sections+maxBuckets, pieceSize))
	d.Require(m.Accounts >= opening.Len() && m.Accounts < math.MaxUint32 && len(m.Pieces) >= m.sections, "accounts are missing")
	for i := range m.Pieces {
		piece, own, most := &m.Pieces[i], d.Uint64(), maxBucketSize
		if d.Fill(piece.digest[:]); i < m.sections {
			piece.Shared, most = opening.sharedSize(i, m.Accounts), 8+opening.sectionSize()*(addressSize+2*maxSparseEntry)
		} else {
			piece.expiry = chain.Expiry(d.Uint32())
			d.Require(own%settlementSize == 0, "a bucket with part of an entry")
		}
		d.Require(own > 0 && own <= uint64(most), "a piece of impossible size")
		piece.Own = int(own)
	}
	m.buckets = len(m.Pieces) - m.sections
	m.governance.Read(d)
	for m.closed.read(d); d.More(); {
		m.Pieces = append(m.Pieces, readSegmentPiece(d))
		d.Require(len(m.Pieces)-m.firstSegment() <= maxSegments, "too many segments")
	}
	return m
}

func readSegmentPiece(d *chain.Decoder) (piece Piece) {
	piece.segment.Read(d)
	size, rows := int(piece.segment.Size), int(piece.segment.Count)
	d.Require(rows > 0 && rows*chain.RecordOverhead <= size && size <= segmentSize, "a segment of impossible size")
	if piece.Own = size + (rows+7)/8; d.More() {
		piece.Sealed = size
	}
	return piece
}

// Root returns the state root of the ledger that the manifest describes, and what that commits to.
func (m *Manifest) Root(closing chain.Hash) (chain.Hash, chain.State) {
	p := m.RootOfAbsence(closing)
	return p.State.Root(p.AccountsRoot), p.State
}

// RootOfAbsence returns all of a proof of absence under that root, but for its path and its anchor.
func (m *Manifest) RootOfAbsence(closing chain.Hash) (p chain.AbsenceProof) {
	roots, replay := make([]chain.Hash, m.sections), []byte{digestOfMemory}
	var segments []chain.Hash
	for i, piece := range m.Pieces {
		switch {
		case i < m.sections:
			roots[i] = piece.digest
		case i < m.firstSegment():
			replay = append(appendBucketName(replay, piece.expiry, piece.Own/settlementSize), piece.digest[:]...)
		default:
			segments = append(segments, piece.segment.Leaf())
		}
	}
	state := chain.State{Closing: closing, Accounts: uint64(m.Accounts), Governance: m.governance.Hash(), MarksStandings: m.governance.MarksStandings()}
	state.Replay = chain.WithRecords(chain.TagReplay.Sum(replay), uint32(len(segments)), chain.NewTree(segments).Root())
	p.Closed = m.closed.summary(m.closed.lasting)
	state.Closed = p.Closed.Hash()
	p.State, p.AccountsRoot = state, chain.NewTree(roots).Root()
	return p
}
