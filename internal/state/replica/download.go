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

// A Download gathers another node's snapshot. It checks the head against its certificate and each piece against
// the head, as they arrive. So a liar is found out at its first false piece, which is no larger than a true one can be.
//
// It outlasts its source. Another can go on with the same snapshot, or begin a different one. Even then,
// and after a restart, the addresses that have arrived are not sent again, and they are most of the bytes.
//
// It belongs to the writer.
type Download struct {
	snapshots *Snapshots
	cursor    SnapshotCursor
	// unchecked is the start of the head or of the next piece.
	unchecked []byte

	// These are set once the head has been checked.
	saved   *savedSnapshot
	backlog backlog
	loader  *ledger.Loader
	// own holds the pieces that have been checked, without their shared parts.
	own [][]byte
}

// Download returns the snapshot that is on its way, which may not have begun.
func (r *Writer) Download() *Download { return &r.download }

// Resume returns the cursor from which to ask a new source. It lies before what
// has not been checked, so that the source cannot be blamed for another's bytes.
func (d *Download) Resume() SnapshotCursor {
	at := SnapshotCursor{Held: d.snapshots.held.Load()}
	if d.saved != nil && !d.Complete() { // A complete one waits only for a proof, which comes with a source's first bytes.
		at.ID, at.Offset = d.saved.id, d.saved.offsetOf(len(d.own), at.Held)
	}
	return at
}

// Cursor returns the place of the next byte.
func (d *Download) Cursor() SnapshotCursor { return d.cursor }

// Discard forgets the snapshot, except for its addresses.
func (d *Download) Discard() { *d = Download{snapshots: d.snapshots} }

// Position returns the partial block at which the snapshot is, once that is known to be certified.
func (d *Download) Position() (at chain.Position, ok bool) {
	if d.saved == nil {
		return at, false
	}
	return d.saved.closing().Position(), true
}

// Complete reports whether the snapshot is ready for Restore.
func (d *Download) Complete() bool {
	return d.saved != nil && len(d.own) == len(d.saved.manifest.Pieces)
}

// Add takes the bytes at Cursor or at Resume, or the first of any snapshot. It takes a few milliseconds for each megabyte.
// It fails with ErrFalseSnapshot if their sender has lied, and otherwise with ErrOldSnapshot, ErrUnprovenSnapshot, ErrFork or
// an error of the store. It has then discarded the snapshot.
func (d *Download) Add(at SnapshotCursor, data []byte) (err error) {
	switch {
	case at.Offset == 0:
		d.Discard()
	case d.cursor.ID == 0:
		return ErrOldSnapshot // the chain has passed it, so it was discarded
	case at == d.cursor:
	case at == d.Resume():
		d.unchecked = nil
	default:
		return fmt.Errorf("%w: it comes out of turn", ErrFalseSnapshot)
	}
	d.cursor, d.unchecked = at, append(d.unchecked, data...)
	d.cursor.Offset += uint64(len(data))
	if d.saved == nil {
		err = d.takeHead()
	}
	if err == nil && d.saved != nil {
		err = d.takePieces()
	}
	if err == nil && d.Complete() && len(d.unchecked) > 0 {
		err = fmt.Errorf("%w: it goes on after its end", ErrFalseSnapshot)
	}
	if err != nil {
		d.Discard()
	}
	return err
}

func (d *Download) takeHead() error {
	if len(d.unchecked) < lengthSize {
		return nil
	}
	size, rest := int(be.Uint32(d.unchecked)), d.unchecked[lengthSize:]
	if size > maxHeadSize {
		return fmt.Errorf("%w: its head is too long", ErrFalseSnapshot)
	}
	if len(rest) < size {
		return nil
	}
	sn, encoded := d.snapshots, slices.Clone(rest[:size])
	head, err := decodeSnapshotHead(encoded, sn.genesis.Opening)
	if err == nil {
		d.backlog, err = head.verify(sn.blocks.Network())
	}
	if err == nil && snapshotID(encoded) != d.cursor.ID {
		err = errors.New("it has another's id")
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrFalseSnapshot, err)
	}
	if head.closing().Seq <= sn.blocks.published.Load().locked {
		return cmp.Or(sn.forks.CheckAnchor(head.anchor), ErrOldSnapshot)
	}
	d.saved, d.loader, d.unchecked = newSavedSnapshot(head, encoded, nil), sn.newLoader(head), rest[size:]
	return nil
}

// An arrival is a piece that has come whole.
type arrival struct {
	shared, own []byte
	// leftOut says that it came without its addresses, because we hold them.
	leftOut bool
	// failure is the store's, and misfit why the piece is not the certified one.
	failure, misfit error
}

// takePieces checks all the pieces that have come whole, side by side.
func (d *Download) takePieces() error {
	sn, first, arrivals := d.snapshots, len(d.own), d.cutPieces()
	sn.sideBySide(len(arrivals), func(j int) { d.check(first+j, &arrivals[j]) })
	var rows []store.Change
	for j, a := range arrivals {
		i := first + j
		if a.failure == nil && a.misfit == nil {
			if d.own = append(d.own, slices.Clone(a.own)); !a.leftOut && len(a.shared) > 0 {
				rows = append(rows, addressRow(i, a.shared))
			}
			continue
		}
		if err := cmp.Or(a.failure, sn.saveAddresses(rows...)); err != nil {
			return err
		}
		if !a.leftOut {
			return fmt.Errorf("%w: %w", ErrFalseSnapshot, a.misfit)
		}
		// Our addresses may be those of a branch that the operators have abandoned. The next try will tell.
		sn.held.Store(min(uint32(i), sn.held.Load()))
		return fmt.Errorf("%w, and it does not fit the addresses that this node has", ErrUnprovenSnapshot)
	}
	return sn.saveAddresses(rows...)
}

func (d *Download) cutPieces() (arrivals []arrival) {
	for j, piece := range d.saved.manifest.Pieces[len(d.own):] {
		size := sentSize(len(d.own)+j, piece, d.cursor.Held)
		if len(d.unchecked) < size {
			break
		}
		shared := size - piece.Own
		arrivals = append(arrivals, arrival{shared: d.unchecked[:shared], own: d.unchecked[shared:size], leftOut: shared < piece.Shared})
		d.unchecked = d.unchecked[size:]
	}
	return arrivals
}

func (d *Download) check(i int, a *arrival) {
	if a.shared = slices.Clone(a.shared); a.leftOut {
		if a.shared, a.failure = d.snapshots.store.Get(store.Addresses, uint64(i)); errors.Is(a.failure, ErrPruned) {
			a.failure = nil // Addresses that cannot be read are like any that do not fit.
		}
	}
	a.misfit = d.loader.AddParts(i, a.shared, a.own)
}

// discardThrough frees a snapshot that the locked chain has reached.
func (d *Download) discardThrough(locked uint64) {
	if d.saved != nil && d.saved.seq() <= locked {
		d.Discard()
	}
}
