package replica

import (
	"fmt"
	"math"
	"slices"

	"kestrel/chain"
	"kestrel/internal/state/genesis"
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
func (sn *Snapshots) keepLedger(s *savedSnapshot, rest func() bool) error {
	size := s.size(math.MaxUint32)
	if sn.blocks.PaymentsBetween(sn.lastKept(s.seq())+1, s.seq())*receiptSize < keepRatio*size {
		return nil
	}
	write := func(piece int, value []byte) error {
		return sn.store.Write([]store.Change{{Key: store.Key{Table: store.Ledgers, N: pieceKey(s.seq(), piece)}, Value: value}})
	}
	for i, piece := range s.manifest.Pieces {
		if !rest() {
			return store.ErrAbandoned
		}
		sound := sn.readSound(s, i)
		if sound == nil {
			return store.ErrAbandoned
		}
		if err := write(i, sound.data[len(sound.data)-piece.Own:]); err != nil {
			return err
		}
	}
	return write(headPiece, s.start[lengthSize:])
}

// lastKept returns the seq of the latest whole checkpoint in store.Ledgers that is not after a seq, or 0.
func (sn *Snapshots) lastKept(atMost uint64) uint64 {
	for {
		_, last, ok := sn.store.BoundsUpTo(store.Ledgers, pieceKey(atMost, headPiece))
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

// A storedLedger is a checkpoint, or a copy of one in store.Ledgers.
type storedLedger struct {
	*snapshotHead
	// own reads a piece without its shared part.
	own func(i int) ([]byte, error)
}

// ledgerBefore returns the latest ledger that the replica has from before a block, or nil.
func (sn *Snapshots) ledgerBefore(block uint64) (*storedLedger, error) {
	first, err := sn.blocks.firstPart(sn.blocks.published.Load(), block)
	if err != nil {
		return nil, err
	}
	seq := sn.lastKept(first.Seq - 1)
	for _, s := range slices.Backward(sn.list()) {
		if seq <= s.seq() && s.seq() < first.Seq {
			s.read.Store(true)
			return &storedLedger{s.snapshotHead, sn.ownParts(s)}, nil
		}
	}
	return sn.keptAt(seq)
}

// keptAt returns a copy in store.Ledgers, or nil.
func (sn *Snapshots) keptAt(seq uint64) (*storedLedger, error) {
	own := func(i int) ([]byte, error) { return sn.store.Get(store.Ledgers, pieceKey(seq, i)) }
	row, err := own(headPiece)
	if row == nil {
		return nil, err
	}
	head, err := decodeSnapshotHead(row, sn.genesis.Opening)
	return &storedLedger{head, own}, sn.damaged(err)
}

// PastBefore loads the latest ledger that the replica has from before a block, or returns nil if it has none. It is heavy.
func (sn *Snapshots) PastBefore(block uint64) (*Past, error) {
	stored, err := sn.ledgerBefore(block)
	if stored == nil || err != nil {
		return nil, err
	}
	certified, err := stored.verify(sn.epochs.networkWith(stored.anchor.Certificate.Term.Epoch()))
	if err != nil {
		return nil, sn.damaged(err)
	}
	loaded, err := sn.loadLedger(stored.snapshotHead, stored.own)
	return stored.past(loaded, &certified), sn.damaged(err)
}

func (h *snapshotHead) past(l *ledger.Ledger, certified *backlog) *Past {
	return &Past{l, *h.closing(), h.ancestors.Accumulator(), certified.roots}
}

// PastParts returns about so many bytes of the ledger that PastBefore would load, from one part on, and that ledger's block.
// Part 0 is its head, and the pieces follow. It returns no parts if there is no such ledger, or it has just been removed.
func (sn *Snapshots) PastParts(before uint64, from, limit int) (block uint64, parts [][]byte) {
	// A failure of the store stops the node by way of Store.Err.
	stored, err := sn.ledgerBefore(before)
	if stored == nil || err != nil {
		return 0, nil
	}
	if from == 0 {
		return stored.closing().Block, [][]byte{stored.encode()}
	}
	for i := from - 1; i < len(stored.manifest.Pieces) && limit > 0; i++ {
		piece := stored.manifest.Pieces[i]
		data, _ := sn.wholePiece(i, piece, stored.own)
		if len(data) != piece.Shared+piece.Own {
			break
		}
		parts, limit = append(parts, data), limit-len(data)
	}
	return stored.closing().Block, parts
}

// LoadPast builds a ledger from the parts that another node's PastParts gave, which next returns one at a time.
// It trusts none of them, and fails with ErrFalseSnapshot or with an error of next.
func LoadPast(g *genesis.Genesis, network *chain.Network, next func() ([]byte, error)) (*Past, error) {
	part, err := next()
	if err != nil {
		return nil, err
	}
	var certified backlog
	head, err := decodeSnapshotHead(part, g.Opening)
	if err == nil {
		certified, err = head.verify(network)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrFalseSnapshot, err)
	}
	loader := ledger.NewLoader(g.Opening, head.manifest)
	for i := range head.manifest.Pieces {
		if part, err = next(); err != nil {
			return nil, err
		}
		if err := loader.Add(i, part); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrFalseSnapshot, err)
		}
	}
	return head.past(loader.Ledger(head.closing()), &certified), nil
}
