package ledger

import (
	"math"

	"kestrel/chain"
)

// A Manifest lists the pieces of a ledger's image: each section of the accounts, and then each bucket of the
// replay memory. The state root follows from the manifest alone. So once that root is known to be
// certified, each piece can be checked by itself. No size has to be taken on trust: the root
// commits to that of each bucket, and to the number of accounts, which bounds that of each section.
//
// A section's piece begins with the addresses of its later accounts. Those of a full section
// never change again, and so are shared by all later images, on every node.
type Manifest struct {
	Accounts   int
	Pieces     []Piece
	governance *chain.Governance
	// sections is how many of the pieces are sections.
	sections int
}

// A Piece describes one part of an image.
type Piece struct {
	// Shared is the size of the addresses that it begins with, if it is a full section, and Own that of the rest.
	Shared, Own int
	digest      chain.Hash
	expiry      chain.Expiry // of a bucket
}

const (
	maxBuckets = int(chain.MaxLifetime/chain.SlotDuration) + 1
	// maxBucketSize is what a bucket would take if every payment of a lifetime had chosen its expiry.
	maxBucketSize = maxBuckets * chain.PartialsPerBlock * chain.MaxPartialPayments * settlementSize
	pieceSize     = 8 + len(chain.Hash{})
)

// Append appends what ReadManifest reads.
func (m *Manifest) Append(b []byte) []byte {
	b = chain.AppendCount(chain.AppendCount(b, m.Accounts), len(m.Pieces))
	for i, piece := range m.Pieces {
		if b = append(be.AppendUint64(b, uint64(piece.Own)), piece.digest[:]...); i >= m.sections {
			b = be.AppendUint32(b, uint32(piece.expiry))
		}
	}
	return m.governance.Append(b)
}

// ReadManifest reads the manifest of a ledger with these opening accounts. It checks only the form.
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
	m.governance.Read(d)
	return m
}

// Root returns the state root of the ledger that the manifest describes, and what that commits to.
func (m *Manifest) Root(closing chain.Hash) (chain.Hash, chain.State) {
	roots, replay := make([]chain.Hash, m.sections), []byte{digestOfMemory}
	for i, piece := range m.Pieces {
		if i < m.sections {
			roots[i] = piece.digest
		} else {
			replay = append(appendBucketName(replay, piece.expiry, piece.Own/settlementSize), piece.digest[:]...)
		}
	}
	state := chain.State{Closing: closing, Accounts: uint64(m.Accounts), Replay: chain.TagReplay.Sum(replay), Governance: m.governance.Hash()}
	return state.Root(chain.NewTree(roots).Root()), state
}
