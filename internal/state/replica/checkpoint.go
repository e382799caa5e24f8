package replica

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"kestrel/chain"
	"kestrel/internal/state/ledger"
	"kestrel/internal/state/store"
)

const (
	// A checkpoint costs in proportion to the accounts, and saves a restart the payments since the one before. So a large
	// ledger skips checkpoints until it has seen one payment for every accountsPerPayment accounts, less freePayments,
	// but at most maxSkipped in a row. With lazy roots a checkpoint has to hash every account, and so waits longer.
	// One that writes only patches is cheaper, and so comes sooner.
	// Without lazy roots the first is never skipped, since it is the snapshot that other nodes depend on.
	accountsPerPayment, lazyAccountsPerPayment = 64, 4
	patchedAccountsPerPayment                  = 256
	freePayments                               = 1 << 15
	maxSkipped                                 = 9

	// A restart replays all since the capture, so a large ledger whose roots are known saves so many sections between two rests.
	hashedPerRest = 2 * extentSections

	// A checkpoint that peers are reading outlives up to maxSpared later ones, and up to maxInUse are kept in all.
	// The bounds keep a peer from filling our disk, since the history after a checkpoint is never pruned.
	maxSpared, maxInUse = 120, 5
)

// Snapshots saves, loads and serves the checkpoints on the disk, and tracks the one on its way there.
type Snapshots struct {
	*folder
	blocks *Blocks
	forks  *Forks
	epochs *Epochs

	// These are the writer's. captured waits for its root to be certified.
	// Since it was taken, so many checkpoints were skipped, and so many payments locked.
	captured          *Checkpoint
	skipped, payments int
	nextPrune         uint64
	// unusable is set by Open.
	unusable error

	// saveMu is held to change the files. saved lists those in use, by rising seq.
	saveMu chan struct{}
	saves  int
	saved  atomic.Pointer[[]*savedSnapshot]
	// saving is true during a Save, which gives up if it is below overtaken, the seq of a snapshot that we have loaded.
	saving    atomic.Bool
	overtaken atomic.Uint64
	// held is how many sections' addresses are in store.Addresses, counting those that need no row.
	held atomic.Uint32
}

// list leaves out those that have been found damaged.
func (sn *Snapshots) list() []*savedSnapshot {
	saved, isSpoilt := *sn.saved.Load(), func(s *savedSnapshot) bool { return s.spoilt.Load() }
	if slices.ContainsFunc(saved, isSpoilt) {
		return slices.DeleteFunc(slices.Clone(saved), isSpoilt)
	}
	return saved
}

func (sn *Snapshots) latest() *savedSnapshot {
	if saved := sn.list(); len(saved) > 0 {
		return saved[len(saved)-1]
	}
	return nil
}

func (sn *Snapshots) find(id uint64) *savedSnapshot {
	for _, s := range sn.list() {
		if s.id == id {
			return s
		}
	}
	return nil
}

// reliesOn reports whether a saved checkpoint shares the addresses of section i, and they can be read.
func (sn *Snapshots) reliesOn(i int) bool {
	s := sn.latest()
	return s != nil && i < len(s.manifest.Pieces) && s.manifest.Pieces[i].Shared > 0 && !sn.store.IsDamaged(store.Addresses, uint64(i))
}

// A Checkpoint is the ledger at the end of a final block, ready to be saved.
// Saved, it is where Open starts from, and the snapshot that other nodes load.
type Checkpoint struct {
	snapshots *Snapshots
	closing   chain.Header
	image     *ledger.Image
}

// checkpointDue is called once for each final block.
func (r *Writer) checkpointDue(block uint64) bool {
	c, every, ratio := r.Snapshots, r.options.CheckpointEvery, accountsPerPayment
	if r.options.LazyRoots {
		ratio = lazyAccountsPerPayment
	} else if latest := c.latest(); latest != nil && len(latest.extents) > 0 {
		ratio = patchedAccountsPerPayment
	}
	// A capture ends the one before. So that must have had its chance, or with late roots or a slow disk none would ever be saved.
	if block%every != r.options.CheckpointPhase%every || c.captured != nil && !r.certified(&c.captured.closing) || c.saving.Load() {
		return false
	}
	c.skipped++
	return c.skipped > maxSkipped || c.latest() == nil && !r.options.LazyRoots || (c.payments+freePayments)*ratio >= r.ledger.Len()
}

func (r *Writer) certified(closing *chain.Header) bool {
	return r.Locked().Header.StateBlock >= closing.Block
}

func (r *Writer) captureBase() *Chore {
	captured := &Checkpoint{snapshots: r.Snapshots, closing: r.backlog.base}
	step := func() (done bool) {
		r.ledgerMu.Lock()
		defer r.ledgerMu.Unlock()
		captured.image = r.ledger.Capture()
		return true
	}
	return &Chore{step: step, finish: func() {
		c := r.Snapshots
		c.captured, c.skipped, c.payments, r.backlog.capture = captured, 0, 0, false
		r.markBase()
	}}
}

// Checkpoint returns a checkpoint that is ready, once, or nil. It is cheap.
func (r *Writer) Checkpoint() *Checkpoint {
	c := r.Snapshots.captured
	if c == nil || !r.certified(&c.closing) {
		return nil
	}
	r.Snapshots.captured = nil
	return c
}

// Save writes the checkpoint, and syncs the store. It is heavy, and may run on any goroutine.
// After an error the node must stop.
func (c *Checkpoint) Save() error { return c.SaveSlowly(func() bool { return true }) }

// SaveSlowly is like Save, but calls rest between its steps, and gives up if that returns false.
func (c *Checkpoint) SaveSlowly(rest func() (goOn bool)) error {
	all := c.snapshots
	defer all.lockFiles()()
	if latest := all.latest(); latest != nil && latest.seq() >= c.closing.Seq {
		return nil // a later one got there first
	}
	all.saving.Store(true)
	defer all.saving.Store(false)
	goOn := func() bool { return all.overtaken.Load() < c.closing.Seq && rest() }
	err := c.save(goOn)
	if err == nil {
		err = all.dropIncrements(c.closing.Seq, goOn)
	}
	if err == nil && c.snapshots.options.KeepLedgers {
		err = c.snapshots.keepLedger(all.latest(), goOn)
	}
	if errors.Is(err, store.ErrAbandoned) {
		return nil
	}
	return err
}

// lockFiles takes saveMu. That is a channel because its holder sleeps, and a virtual clock stands still while anybody waits for a mutex.
func (sn *Snapshots) lockFiles() (unlock func()) {
	sn.saveMu <- struct{}{}
	return func() { <-sn.saveMu }
}

func (c *Checkpoint) save(rest func() bool) error {
	sn, lock := c.snapshots, c.snapshots.blocks.ledgerMu.RLocker()
	head, certified, err := sn.headOf(&c.closing, c.image.Manifest())
	if err != nil {
		return err
	}
	for i, piece := range head.manifest.Pieces {
		if piece.Shared == 0 || sn.reliesOn(i) {
			continue
		}
		if !rest() {
			return store.ErrAbandoned
		}
		if err := sn.saveAddresses(addressRow(i, c.image.Shared(i, lock))); err != nil {
			return err
		}
	}
	return sn.saveSnapshot(head, func(w *pieceWriter) error {
		var piece []byte
		for i := range head.manifest.Pieces {
			ok := i < w.inExtents && i%hashedPerRest > 0 && !sn.options.LazyRoots || rest()
			if ok {
				piece, ok = c.image.AppendNext(piece[:0], lock)
			}
			if !ok {
				return store.ErrAbandoned
			}
			if err := w.write(i, &head.manifest.Pieces[i], piece); err != nil {
				return err
			}
		}
		if root, _ := head.manifest.Root(c.closing.Hash); root != certified {
			return sn.divergedAt(&c.closing)
		}
		return nil
	})
}

// headOf returns the head for a block's manifest, which may yet have to be filled in, and the root that the validators certified.
func (sn *Snapshots) headOf(closing *chain.Header, manifest *ledger.Manifest) (*snapshotHead, chain.Hash, error) {
	v := sn.blocks.published.Load()
	signing, err := sn.signingSeq(v, closing, chain.Hash{})
	if err != nil {
		return nil, chain.Hash{}, err
	}
	anchor, err := sn.blocks.anchor(v, closing.Seq, signing)
	if err != nil {
		return nil, chain.Hash{}, err
	}
	ancestors, ok := v.ancestry.EdgeAt(closing.Seq)
	if !ok {
		return nil, chain.Hash{}, sn.damaged(fmt.Errorf("the hashes before partial block %d are missing", closing.Seq))
	}
	return &snapshotHead{anchor, ancestors, manifest}, anchor.Headers[signing-closing.Seq].StateRoot, nil
}

// signingSeq returns the seq of the first header that signs a block's root, which must be certified.
// It compares the signed root with ours, unless that is zero.
func (sn *Snapshots) signingSeq(v *view, closing *chain.Header, root chain.Hash) (uint64, error) {
	var signed chain.Hash
	seq, err := sn.blocks.seek(v, closing.Seq+1, func(h *chain.Header) bool {
		signed = h.StateRoot
		return h.StateBlock >= closing.Block
	})
	if err == nil && root != (chain.Hash{}) && signed != root {
		err = sn.divergedAt(closing)
	}
	return seq, err
}

func (sn *Snapshots) divergedAt(closing *chain.Header) error {
	return sn.damaged(fmt.Errorf("this node's ledger at block %d is not the one that the validators certified", closing.Block))
}

func addressRow(section int, addresses []byte) store.Change {
	return store.Change{Key: store.Key{Table: store.Addresses, N: uint64(section)}, Value: addresses}
}

// saveAddresses stores the shared starts of some sections. Sections come in order, so the rows have no holes.
// One that a checkpoint relies on is left alone: it could differ only in a snapshot that Restore will refuse.
func (sn *Snapshots) saveAddresses(rows ...store.Change) (err error) {
	if len(rows) == 0 {
		return nil
	}
	last := uint32(rows[len(rows)-1].N)
	if rows = slices.DeleteFunc(rows, func(row store.Change) bool { return sn.reliesOn(int(row.N)) }); len(rows) > 0 {
		err = sn.store.Write(rows)
	}
	if held := sn.held.Load(); last >= held {
		sn.held.CompareAndSwap(held, last+1)
	}
	return err
}

// saveSnapshot saves a snapshot that is later than all in use, given a function that writes its pieces.
// It removes those that are no longer needed. The caller holds saveMu, and has written the addresses.
func (sn *Snapshots) saveSnapshot(head *snapshotHead, pieces func(*pieceWriter) error) error {
	durable, err := sn.blocks.committedProgress()
	if err != nil {
		return err
	}
	if err := sn.store.Sync(); err != nil {
		return err
	}
	var saved *savedSnapshot
	err = sn.store.WriteCheckpoint(head.closing().Seq, func(file io.Writer) (err error) {
		w := sn.newPieceWriter(file, head.manifest)
		if err = pieces(w); err == nil {
			saved = newSavedSnapshot(head, head.encode(), w.done)
			_, err = file.Write(saved.trailer())
		}
		return err
	})
	if err != nil {
		return err
	}
	sn.saved.Store(new(append(stillNeeded(sn.list(), durable.indexed), saved)))
	return sn.removeUnused()
}

// stillNeeded returns the checkpoints to keep beside a new one. Open uses only one that the rows have
// reached, so the latest that is sure to be such a one stays, and all after it. So do those that peers are reading.
func stillNeeded(saved []*savedSnapshot, indexed uint64) (keep []*savedSnapshot) {
	for i, s := range slices.Backward(saved) {
		read := s.read.Swap(false)
		if s.spared++; i == len(saved)-1 || saved[i+1].seq() > indexed || read && s.spared <= maxSpared && len(keep) < maxInUse-1 {
			keep = append(keep, s)
		}
	}
	slices.Reverse(keep)
	return keep
}

func (sn *Snapshots) removeUnused() error {
	files, err := sn.store.Checkpoints()
	for _, file := range files {
		if !slices.ContainsFunc(sn.list(), func(s *savedSnapshot) bool { return s.seq() == file.Seq }) {
			err = cmp.Or(err, sn.store.RemoveCheckpoint(file.Seq))
		}
	}
	return cmp.Or(err, sn.store.KeepSegments(segmentsOf(sn.list())))
}
