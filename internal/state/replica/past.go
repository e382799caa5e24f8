package replica

import (
	"math"

	"kestrel/chain"
	"kestrel/internal/state/ledger"
	"kestrel/internal/state/store"
)

const (
	// A checkpoint is kept once the receipts since the last that was kept are about keepRatio times its size.
	keepRatio = 50
	// A kept checkpoint has a row for each piece. Its head is the last row, and is written last.
	pieceBits = 20
	headPiece = 1<<pieceBits - 1
)

func pieceKey(seq uint64, piece int) uint64 { return seq<<pieceBits | uint64(piece) }

// keepLedger copies a checkpoint into store.Ledgers if that is due. It stops early if rest returns false.
func (r *Reader) keepLedger(s *savedSnapshot, rest func() bool) error {
	size := s.size(math.MaxUint32)
	if r.PaymentsBetween(r.lastKept(s.seq())+1, s.seq())*receiptSize < keepRatio*size {
		return nil
	}
	write := func(piece int, value []byte) error {
		return r.store.Write([]store.Change{{Key: store.Key{Table: store.Ledgers, N: pieceKey(s.seq(), piece)}, Value: value}})
	}
	own := r.ownParts(s)
	for i := range s.manifest.Pieces {
		if !rest() {
			return store.ErrAbandoned
		}
		data, err := own(i)
		if err == nil {
			err = write(i, data)
		}
		if err != nil {
			return err
		}
	}
	return write(headPiece, s.start[lengthSize:])
}

// lastKept returns the seq of the latest whole checkpoint in store.Ledgers that is not after a seq, or 0.
func (r *Reader) lastKept(atMost uint64) uint64 {
	for {
		_, last, ok := r.store.BoundsUpTo(store.Ledgers, pieceKey(atMost, headPiece))
		if !ok || last&headPiece == headPiece {
			return last >> pieceBits
		}
		atMost = last>>pieceBits - 1 // A crash has cut that one short.
	}
}

// A Past is the state at the end of an old block, which a majority has certified.
type Past struct {
	Ledger  *ledger.Ledger
	Closing chain.Header
	// Ancestors covers the partial blocks before Closing.
	Ancestors chain.Accumulator
	// Roots holds the state roots of this block and perhaps of a few before it.
	Roots map[uint64]chain.Hash
}

// PastBefore loads the latest ledger that the replica has from before a block, or returns nil if it has none. It is heavy.
func (r *Reader) PastBefore(block uint64) (*Past, error) {
	first, err := r.firstPart(r.published.Load(), block)
	if err != nil {
		return nil, err
	}
	var head *snapshotHead
	seq := r.lastKept(first.Seq - 1)
	own := func(i int) ([]byte, error) { return r.store.Get(store.Ledgers, pieceKey(seq, i)) }
	if seq > 0 {
		row, err := own(headPiece)
		if err == nil {
			head, err = decodeSnapshotHead(row, r.genesis.Opening)
		}
		if err != nil {
			return nil, r.damaged(err)
		}
	}
	for _, s := range r.checkpoints.list() {
		if seq <= s.seq() && s.seq() < first.Seq {
			head, own = s.snapshotHead, r.ownParts(s)
		}
	}
	if head == nil {
		return nil, nil
	}
	certified, err := head.verify(r.Network())
	if err != nil {
		return nil, r.damaged(err)
	}
	loaded, err := r.loadLedger(head, own)
	return &Past{loaded, *head.closing(), head.ancestors.Accumulator(), certified.roots}, r.damaged(err)
}
