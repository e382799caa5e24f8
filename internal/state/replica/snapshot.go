package replica

import (
	"fmt"
	"io"

	"kestrel/chain"
	"kestrel/internal/state/ancestry"
	"kestrel/internal/state/genesis"
	"kestrel/internal/state/ledger"
	"kestrel/internal/state/store"
)

const snapshotVersion = 3

// A snapshot is the ledger at the end of a final block, with the proof that it is.
type snapshot struct {
	// The anchor starts with the block's closing header, and passes the one that signs its root.
	anchor chain.Anchor
	// ancestors is the edge of the tree whose root is the closing header's Ancestors.
	ancestors ancestry.Edge
	image     []byte
}

func encodeSnapshot(anchor *chain.Anchor, ancestors *ancestry.Edge, image *ledger.Image) (content store.Content, size int) {
	b := chain.AppendCount([]byte{snapshotVersion}, len(anchor.Headers))
	for i := range anchor.Headers {
		b = anchor.Headers[i].Append(b)
	}
	b = ancestors.Append(anchor.Certificate.Append(b))
	return func(w io.Writer) error {
		if _, err := w.Write(b); err != nil {
			return err
		}
		return image.Encode(w)
	}, len(b) + image.Size()
}

// Read reads what encodeSnapshot wrote, except for the inside of the image.
func (s *snapshot) Read(d *chain.Decoder) {
	d.Require(d.Uint8() == snapshotVersion, "unknown version of snapshot")
	s.anchor.Headers = make([]chain.Header, d.Count(chain.MaxAnchorHeaders, chain.HeaderSize))
	for i := range s.anchor.Headers {
		s.anchor.Headers[i].Read(d)
	}
	d.Require(len(s.anchor.Headers) > 0 && s.closing().Closes, "a snapshot of no whole block")
	s.anchor.Certificate = new(chain.Certificate)
	s.anchor.Certificate.Read(d)
	if len(s.anchor.Headers) > 0 {
		s.ancestors = ancestry.ReadEdge(d, s.closing().Seq)
	}
	s.image = d.Rest()
}

// SnapshotPosition returns the partial block at which a snapshot claims to be, given its first few hundred bytes or more.
func SnapshotPosition(start []byte) (at chain.Position, ok bool) {
	const header = 1 + 4 // after the version and the count
	if len(start) < header+chain.HeaderSize {
		return at, false
	}
	closing, err := chain.Decode[chain.Header](start[header:][:chain.HeaderSize])
	if err != nil {
		return at, false
	}
	return closing.Position(), true
}

func (s *snapshot) closing() *chain.Header { return &s.anchor.Headers[0] }

// verify returns the snapshot's ledger, if a majority has certified it, and a backlog to go with it.
func (s *snapshot) verify(g *genesis.Genesis, network *chain.Network) (*ledger.Ledger, backlog, error) {
	if _, err := s.anchor.Verify(network); err != nil {
		return nil, backlog{}, err
	}
	if s.ancestors.Accumulator().Root() != s.closing().Ancestors {
		return nil, backlog{}, fmt.Errorf("%w: the ancestors are not the certified ones", chain.ErrProof)
	}
	// These headers also bring the roots of the blocks just before, which a validator
	// needs to check the next headers, and can no longer compute.
	closing, roots := s.closing(), map[uint64]chain.Hash{}
	for i := range s.anchor.Headers {
		if h := &s.anchor.Headers[i]; h.StateBlock <= closing.Block {
			roots[h.StateBlock] = h.StateRoot
		}
	}
	l, err := ledger.Restore(g.Opening, closing, s.image)
	if err != nil {
		return nil, backlog{}, err
	}
	root, state := l.Root(closing.Hash)
	if root != roots[closing.Block] {
		return nil, backlog{}, fmt.Errorf("%w: the ledger is not the certified one of block %d", chain.ErrProof, closing.Block)
	}
	return l, backlog{base: *closing, state: &state, roots: roots}, nil
}

// Snapshot returns the seq and size of the latest saved checkpoint.
func (r *Reader) Snapshot() (seq uint64, size int, ok bool) {
	saved := r.checkpoints.list()
	if len(saved) == 0 {
		return 0, 0, false
	}
	return saved[len(saved)-1].Seq, saved[len(saved)-1].Size, true
}

// SnapshotChunk reads at most limit bytes of the latest snapshot or the one before.
// It returns nil past the end, or if that snapshot is gone.
func (r *Reader) SnapshotChunk(seq uint64, offset, limit int) []byte {
	// A failure of the store stops the node by way of Store.Err.
	chunk, _ := r.store.ReadCheckpoint(seq, offset, limit)
	return chunk
}
