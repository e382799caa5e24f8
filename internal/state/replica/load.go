package replica

import (
	"cmp"
	"fmt"
	"slices"

	"kestrel/chain"
	"kestrel/internal/state/ledger"
	"kestrel/internal/state/store"
)

// piecesAtOnce is how many of a checkpoint's pieces are read and checked side by side.
const piecesAtOnce = 32

// loadCheckpoint starts from the latest checkpoint that the rows have reached, or from the genesis.
// A later one was saved just before a crash that lost the rows which go with it.
func (r *Writer) loadCheckpoint() error {
	files, err := r.store.Checkpoints()
	if err != nil {
		return err
	}
	var saved []*savedSnapshot
	for _, file := range slices.DeleteFunc(files, func(c store.Checkpoint) bool { return c.Seq > r.indexed }) {
		s, err := r.readHead(file)
		if err != nil {
			return err
		}
		saved = append(saved, s)
	}
	r.checkpoints.saved.Store(&saved)
	if _, last, ok := r.store.Bounds(store.Addresses); ok {
		r.checkpoints.held.Store(uint32(last) + 1)
	}
	if err := r.removeUnused(); err != nil {
		return err
	}
	s := r.checkpoints.latest()
	if s == nil {
		origin := r.options.Origin
		if origin == nil {
			origin = r.genesis.NewLedger()
		}
		r.startAt(origin, backlog{base: r.genesis.Network.Origin().Header, roots: map[uint64]chain.Hash{}}, new(snapshotHead))
		return nil
	}
	backlog, err := s.verify(r.Network())
	if err != nil {
		return r.damaged(err)
	}
	loaded, err := r.loadLedger(s)
	if err != nil {
		return r.damaged(err) // If the store has failed first, that is the error.
	}
	r.startAt(loaded, backlog, s.snapshotHead)
	return nil
}

// readHead reads the end of a checkpoint's file.
func (r *Reader) readHead(file store.Checkpoint) (*savedSnapshot, error) {
	var encoded []byte
	length, err := r.store.ReadCheckpoint(file.Seq, file.Size-lengthSize, lengthSize)
	if len(length) == lengthSize {
		size := int(be.Uint32(length))
		encoded, err = r.store.ReadCheckpoint(file.Seq, file.Size-lengthSize-size, size)
	}
	if err != nil {
		return nil, err
	}
	head, err := decodeSnapshotHead(encoded, r.genesis.Opening)
	if err == nil && head.closing().Seq != file.Seq {
		err = fmt.Errorf("it is that of partial block %d", head.closing().Seq)
	}
	if err != nil {
		return nil, r.damaged(fmt.Errorf("checkpoint %d: %w", file.Seq, err))
	}
	return newSavedSnapshot(head, encoded), nil
}

// loadLedger reads and checks every piece. Only indexing cannot be done side by side, so it runs beside the next pieces.
func (r *Reader) loadLedger(s *savedSnapshot) (*ledger.Ledger, error) {
	pieces, loader := s.manifest.Pieces, ledger.NewLoader(r.genesis.Opening, s.manifest)
	offsets := make([]int, len(pieces)+1)
	for i, piece := range pieces {
		offsets[i+1] = offsets[i] + piece.Own
	}
	for added, indexed := 0, 0; indexed < len(pieces); {
		failures := make([]error, min(len(pieces)-added, piecesAtOnce))
		r.sideBySide(len(failures)+1, func(j int) {
			if j < len(failures) {
				failures[j] = r.loadPiece(loader, s, added+j, offsets[added+j])
				return
			}
			for i := indexed; i < added; i++ {
				loader.Index(i)
			}
		})
		if err := cmp.Or(failures...); err != nil {
			return nil, fmt.Errorf("checkpoint %d: %w", s.seq(), err)
		}
		added, indexed = added+len(failures), added
	}
	return loader.Ledger(s.closing()), nil
}

func (r *Reader) loadPiece(loader *ledger.Loader, s *savedSnapshot, i, offset int) error {
	piece := s.manifest.Pieces[i]
	data, err := r.store.ReadCheckpoint(s.seq(), offset, piece.Own)
	if err == nil && piece.Shared > 0 {
		var addresses []byte
		addresses, err = r.store.Get(store.Addresses, uint64(i))
		data = slices.Concat(addresses, data)
	}
	if err != nil {
		return err
	}
	return loader.Add(i, data)
}

// sideBySide makes the calls for 0 to n-1, at once if the options allow.
func (r *Reader) sideBySide(n int, call func(i int)) {
	if r.options.SideBySide != nil {
		r.options.SideBySide(n, call)
		return
	}
	for i := range n {
		call(i)
	}
}
