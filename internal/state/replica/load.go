package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"kestrel/chain"
	"kestrel/internal/state/ledger"
	"kestrel/internal/state/store"
)

const (
	// piecesAtOnce is how many of a checkpoint's pieces are read and checked side by side.
	piecesAtOnce = 64
	// indexShares is how many goroutines index them. Each hashes every address, so more would waste processor time.
	indexShares = 4
)

// loadCheckpoint starts from the latest sound checkpoint that the rows have reached, or from the genesis if there never was one.
// A later one was saved just before a crash that lost the rows which go with it.
func (r *Writer) loadCheckpoint() error {
	files, err := r.store.Checkpoints()
	if err != nil {
		return err
	}
	var saved []*savedSnapshot
	var damage error
	for _, file := range slices.DeleteFunc(files, func(c store.Checkpoint) bool { return c.Seq > r.indexed }) {
		if s, err := r.Snapshots.readHead(file); err == nil {
			saved = append(saved, s)
		} else {
			damage = err
		}
	}
	r.Snapshots.saved.Store(&saved)
	if _, last, ok := r.store.Bounds(store.Addresses); ok {
		r.Snapshots.held.Store(uint32(last) + 1)
	}
	for _, s := range slices.Backward(saved) {
		loaded, backlog, err := r.Snapshots.loadSaved(s)
		if err == nil {
			r.startAt(loaded, backlog, s.snapshotHead)
			return r.store.Err()
		}
		damage = err
		s.spoilt.Store(true)
	}
	if damage != nil {
		return r.damaged(damage) // If the store has failed first, that is the error.
	}
	origin := r.options.Origin
	if origin == nil {
		origin = r.genesis.NewLedger()
	}
	r.startAt(origin, backlog{base: r.genesis.Network.Origin().Header, roots: map[uint64]chain.Hash{}}, new(snapshotHead))
	return nil
}

func (sn *Snapshots) loadSaved(s *savedSnapshot) (*ledger.Ledger, backlog, error) {
	certified, err := s.verify(sn.epochs.networkWith(s.anchor.Certificate.Term.Epoch()))
	if errors.Is(err, chain.ErrEpoch) { // a restart has undone it since, which Obstacle will report
		certified, err = s.backlog()
	}
	if err != nil {
		return nil, certified, err
	}
	loaded, err := sn.loadLedger(s.snapshotHead, sn.ownParts(s))
	return loaded, certified, err
}

// CheckCheckpoints loads every checkpoint that Open might start from, and fails with store.ErrCorrupt unless all are sound. It is heavy.
func (r *Writer) CheckCheckpoints() error {
	files, err := r.store.Checkpoints()
	for _, file := range files {
		if err != nil || file.Seq > r.indexed {
			break
		}
		var s *savedSnapshot
		if s, err = r.Snapshots.readHead(file); err == nil {
			_, _, err = r.Snapshots.loadSaved(s)
		}
	}
	return r.damaged(err)
}

// ScanIndexes reads the rows in volumes that belong to the blocks from one on, and that reading those blocks leaves out. It is for a store that is open read-only.
func (hs *History) ScanIndexes(block uint64) error {
	first, err := hs.blocks.firstPart(hs.blocks.published.Load(), block)
	if err != nil {
		return nil // Reading that block says why.
	}
	return cmp.Or(
		hs.store.ScanValues(store.Purchases, uint64(first.Slot.Second())),
		hs.store.ScanValues(store.Ledgers, pieceKey(first.Seq-1, 0)),
		hs.store.ScanValues(store.Addresses, 0),
	)
}

// readHead reads the end of a checkpoint's file.
func (sn *Snapshots) readHead(file store.Checkpoint) (*savedSnapshot, error) {
	var encoded []byte
	length, err := sn.store.ReadCheckpoint(file.Seq, file.Size-lengthSize, lengthSize)
	if len(length) == lengthSize {
		size := int(be.Uint32(length))
		encoded, err = sn.store.ReadCheckpoint(file.Seq, file.Size-lengthSize-size, size)
	}
	if err != nil {
		return nil, err
	}
	head, err := decodeSnapshotHead(encoded, sn.genesis.Opening)
	if err == nil && head.closing().Seq != file.Seq {
		err = fmt.Errorf("it is that of partial block %d", head.closing().Seq)
	}
	if err != nil {
		return nil, fmt.Errorf("checkpoint %d: %w", file.Seq, err)
	}
	return newSavedSnapshot(head, encoded), nil
}

// ownParts returns a function that reads a checkpoint's pieces, without their shared parts.
func (sn *Snapshots) ownParts(s *savedSnapshot) func(i int) ([]byte, error) {
	offsets := make([]int, len(s.manifest.Pieces)+1)
	for i, piece := range s.manifest.Pieces {
		offsets[i+1] = offsets[i] + inFile(piece)
	}
	return func(i int) ([]byte, error) {
		return sn.readOwn(s, s.manifest.Pieces[i], offsets[i])
	}
}

// wholePiece reads piece i with its shared start.
func (sn *Snapshots) wholePiece(i int, piece ledger.Piece, own func(i int) ([]byte, error)) ([]byte, error) {
	data, err := own(i)
	if err != nil || piece.Shared == 0 {
		return data, err
	}
	addresses, err := sn.store.Get(store.Addresses, uint64(i))
	return slices.Concat(addresses, data), err
}

// loadLedger reads and checks every piece. It indexes some pieces while it checks the next.
func (sn *Snapshots) loadLedger(head *snapshotHead, own func(i int) ([]byte, error)) (*ledger.Ledger, error) {
	pieces, loader := head.manifest.Pieces, ledger.NewLoader(sn.genesis.Opening, head.manifest)
	load := func(i int) error {
		data, err := sn.wholePiece(i, pieces[i], own)
		if err != nil {
			return err
		}
		return loader.Add(i, data)
	}
	for added, indexed := 0, 0; indexed < len(pieces); {
		failures := make([]error, min(len(pieces)-added, piecesAtOnce))
		sn.sideBySide(indexShares+len(failures), func(j int) {
			if j >= indexShares {
				failures[j-indexShares] = load(added + j - indexShares)
				return
			}
			for i := indexed; i < added; i++ {
				loader.IndexShare(i, j, indexShares)
			}
		})
		if err := cmp.Or(failures...); err != nil {
			return nil, fmt.Errorf("checkpoint %d: %w", head.closing().Seq, err)
		}
		added, indexed = added+len(failures), added
	}
	return loader.Ledger(head.closing()), nil
}
