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

// ErrNoCheckpoint comes with store.ErrCorrupt if Options.Rebuild may help.
var ErrNoCheckpoint = errors.New("no checkpoint is sound")

// loadCheckpoint starts from the latest sound checkpoint that the rows have reached, or from the genesis if there never was one.
// A later one was saved just before a crash that lost the rows which go with it.
func (r *Writer) loadCheckpoint() error {
	files, err := r.store.Checkpoints()
	if err != nil {
		return err
	}
	var started bool
	var damage error
	unread := r.store.TryCheckpoints(func() { started, damage = r.startAtLatest(files) })
	if started {
		return r.store.Err()
	} else if unread != nil {
		return r.store.Fail(unread) // That may pass, so it is no damage.
	}
	// If the store has failed first, that is the error from here on.
	switch kept, unbroken := r.Snapshots.lastKept(r.indexed), r.draft.history.latest().after; {
	case kept < unbroken:
		return r.damaged(cmp.Or(damage, errCheckpointsGone))
	case !r.options.Rebuild && (damage != nil || kept > 0):
		return r.damaged(fmt.Errorf("%w: %w", ErrNoCheckpoint, cmp.Or(damage, errCheckpointsGone)))
	case kept > 0:
		return r.damaged(r.startAtKept(kept))
	}
	origin := r.options.Origin
	if origin == nil {
		origin = r.genesis.NewLedger()
	}
	r.startAt(origin, backlog{base: r.genesis.Network.Origin().Header, roots: map[uint64]chain.Hash{}}, new(snapshotHead))
	return nil
}

var errCheckpointsGone = errors.New("the checkpoints' files are gone")

func (r *Writer) startAtLatest(files []store.Checkpoint) (started bool, damage error) {
	var saved []*savedSnapshot
	for _, file := range slices.DeleteFunc(files, func(c store.Checkpoint) bool { return c.Seq > r.indexed }) {
		s, err := r.Snapshots.readTrailer(file)
		if err == nil {
			// Any of them may come to be served, though none is loaded.
			_, err = r.Snapshots.verifyStored(s.snapshotHead)
			s.spoilt.Store(err != nil)
			saved = append(saved, s)
		}
		damage = cmp.Or(err, damage)
	}
	r.Snapshots.saved.Store(&saved)
	if _, last, ok := r.store.Bounds(store.Addresses); ok {
		r.Snapshots.held.Store(uint32(last) + 1)
	}
	for _, s := range slices.Backward(saved) {
		if s.spoilt.Load() {
			continue
		} else if r.startAtIncrements(s) {
			return true, nil
		}
		loaded, backlog, err := r.Snapshots.loadSaved(s)
		if err == nil {
			r.startAt(loaded, backlog, s.snapshotHead)
			return true, nil
		}
		damage = err
		s.spoilt.Store(true)
	}
	return false, damage
}

func (r *Writer) startAtKept(seq uint64) error {
	kept, err := r.Snapshots.keptAt(seq)
	if err != nil {
		return err
	}
	loaded, backlog, err := r.Snapshots.loadStored(kept)
	if err == nil {
		r.startAt(loaded, backlog, kept.snapshotHead)
	}
	return err
}

// Replayed returns the first receipts and the first certificate that Open would read, after it has loaded a checkpoint.
func (sn *Snapshots) Replayed() ([]store.Key, error) {
	durable, err := sn.blocks.committedProgress()
	if err != nil {
		return nil, err
	}
	first := uint64(1)
	for _, s := range sn.list() {
		if s.seq() <= durable.indexed {
			first = s.seq() + 1
		}
	}
	return []store.Key{{Table: store.Receipts, N: runKey(first, 0)}, {Table: store.Certificates, N: first}}, nil
}

func (sn *Snapshots) loadSaved(s *savedSnapshot) (*ledger.Ledger, backlog, error) {
	return sn.loadStored(&storedLedger{s.snapshotHead, sn.ownParts(s)})
}

func (sn *Snapshots) loadStored(s *storedLedger) (*ledger.Ledger, backlog, error) {
	certified, err := sn.verifyStored(s.snapshotHead)
	if err != nil {
		return nil, certified, err
	}
	loaded, err := sn.loadLedger(s.snapshotHead, s.own)
	return loaded, certified, err
}

func (sn *Snapshots) verifyStored(head *snapshotHead) (backlog, error) {
	certified, err := head.verify(sn.epochs.networkWith(head.anchor.Certificate.Term.Epoch()))
	if errors.Is(err, chain.ErrEpoch) { // a restart has undone it since, which Obstacle will report
		return head.backlog()
	}
	return certified, err
}

// CheckCheckpoints loads every checkpoint that Open might start from, and fails with store.ErrCorrupt unless all are sound. It is heavy.
func (r *Writer) CheckCheckpoints() error {
	files, err := r.store.Checkpoints()
	for _, file := range files {
		if err != nil || file.Seq > r.indexed {
			break
		}
		var s *savedSnapshot
		if s, err = r.Snapshots.readTrailer(file); err == nil {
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

// ownParts returns a function that reads a checkpoint's pieces, without their shared parts.
func (sn *Snapshots) ownParts(s *savedSnapshot) func(i int) ([]byte, error) {
	return func(i int) ([]byte, error) { return sn.readOwn(s, i) }
}

// pieceParts reads both parts of piece i.
func (sn *Snapshots) pieceParts(i int, piece ledger.Piece, readOwn func(i int) ([]byte, error)) (shared, own []byte, err error) {
	if own, err = readOwn(i); err == nil && piece.Shared > 0 {
		shared, err = sn.store.Get(store.Addresses, uint64(i))
	}
	return shared, own, err
}

// wholePiece reads piece i with its shared start.
func (sn *Snapshots) wholePiece(i int, piece ledger.Piece, readOwn func(i int) ([]byte, error)) ([]byte, error) {
	shared, own, err := sn.pieceParts(i, piece, readOwn)
	return slices.Concat(shared, own), err
}

// loadLedger reads and checks every piece.
func (sn *Snapshots) loadLedger(head *snapshotHead, readOwn func(i int) ([]byte, error)) (*ledger.Ledger, error) {
	loader := sn.newLoader(head)
	err := sn.eachPiece(head, func(i int) error {
		shared, own, err := sn.pieceParts(i, head.manifest.Pieces[i], readOwn)
		if err != nil {
			return err
		}
		return loader.AddParts(i, shared, own)
	})
	if err != nil {
		return nil, fmt.Errorf("checkpoint %d: %w", head.closing().Seq, err)
	}
	return loader.Ledger(head.closing()), nil
}

// eachPiece makes the calls side by side.
func (sn *Snapshots) eachPiece(head *snapshotHead, call func(i int) error) error {
	failures := make([]error, len(head.manifest.Pieces))
	sn.sideBySide(len(failures), func(i int) { failures[i] = call(i) })
	return cmp.Or(failures...)
}

func (sn *Snapshots) newLoader(head *snapshotHead) *ledger.Loader {
	loader := ledger.NewLoader(sn.genesis.Opening, head.manifest)
	loader.SideBySide = sn.sideBySide
	return loader
}
