package replica

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync/atomic"

	"kestrel/chain"
	"kestrel/internal/state/ledger"
	"kestrel/internal/state/slicing"
	"kestrel/internal/state/store"
)

// Between two checkpoints, a busy replica saves increments: what has changed in its ledger, with the certified head of the result.
// Open lays them over a checkpoint, checks the result against that head, and replays only what follows. Nothing else depends on them.

const (
	// An increment lists every piece, so a large ledger waits for one payment for so many accounts.
	accountsPerIncrementedPayment = 512
	// A node that is catching up waits for catchingUpSpacing times as many. It has blocks waiting to be merged, and an increment holds that up.
	catchingUpSpacing = 20
	// While maxWaiting have yet to be saved, the changes pile up for the next.
	maxWaiting = 3
	// bytesPerRest is how much of one is written at a time.
	bytesPerRest = 1 << 20
)

// increments is the Writer's part in them.
type increments struct {
	// marked is the seq at which the ledger was last marked, or 0. Snapshots.payments was then at payments.
	marked   uint64
	payments int
	waiting  []*Increment
	saving   atomic.Bool
}

// An Increment is ready to be saved.
type Increment struct {
	*ledger.Increment
	// after is the seq of the checkpoint or the increment that it follows.
	after   uint64
	closing chain.Header
	head    *snapshotHead
	// moves let the node go on serving the sliced nodes that a power cut has set back.
	moves  *slicing.SavedMoves
	store  *store.Store
	saving *atomic.Bool
}

// incrementDue reports true beside a checkpoint too, so that those after it have something to follow while that is being saved.
func (r *Writer) incrementDue() bool {
	n, b := &r.increments, &r.backlog
	switch {
	case n.marked == 0 || n.marked == b.base.Seq:
		return false
	case b.capture && n.payments > 0:
		return len(n.waiting) <= maxWaiting
	}
	enough := max(r.options.IncrementEvery, r.ledger.Len()/accountsPerIncrementedPayment)
	if b.state == nil && len(b.unmerged) > 0 {
		enough *= catchingUpSpacing
	}
	return r.Snapshots.payments-n.payments >= enough && len(n.waiting) < maxWaiting
}

// needsFirstCheckpoint reports whether increments have nothing to follow yet. A large ledger does not wait for its first payments, since a new node has time to spare.
func (r *Writer) needsFirstCheckpoint() bool {
	every := r.options.IncrementEvery
	return every > 0 && r.increments.marked == 0 && max(r.Snapshots.payments, r.ledger.Len()) >= every
}

func (r *Writer) captureIncrement() *Chore {
	n := &r.increments
	c := &Increment{after: n.marked, closing: r.backlog.base, store: r.store, saving: &n.saving}
	return &Chore{
		step:   func() (done bool) { c.Increment = r.ledger.Increment(); return true },
		finish: func() { n.marked, n.payments, n.waiting = c.closing.Seq, r.Snapshots.payments, append(n.waiting, c) },
	}
}

// markBase has the next increment follow a checkpoint of the base. No chore may be under way.
func (r *Writer) markBase() {
	n, seq := &r.increments, r.backlog.base.Seq
	if n.payments = r.Snapshots.payments; r.options.IncrementEvery > 0 && n.marked != seq {
		n.marked = seq
		r.ledger.Mark()
	}
}

// Increment returns one that is ready, or nil. It returns no other until that has been saved.
func (r *Writer) Increment() *Increment {
	n := &r.increments
	if len(n.waiting) == 0 || n.saving.Load() || !r.certified(&n.waiting[0].closing) {
		return nil
	}
	c := n.waiting[0]
	n.waiting[0], n.waiting = nil, n.waiting[1:]
	if c.head, _, _ = r.Snapshots.headOf(&c.closing, c.Manifest); c.head == nil { // A failure stops the node by way of Store.Err.
		return nil
	}
	c.moves = r.Locked().homes.MovesBetween(c.after, c.closing.Seq)
	n.saving.Store(true)
	return c
}

// SaveSlowly is as in Checkpoint.
func (c *Increment) SaveSlowly(rest func() (goOn bool)) error {
	defer c.saving.Store(false)
	err := c.store.WriteIncrement(c.closing.Seq, func(file io.Writer) error {
		unrested := 0
		for _, part := range append(c.Tails, c.Directory) {
			if unrested >= bytesPerRest {
				if unrested = 0; !rest() {
					return store.ErrAbandoned
				}
			}
			if _, err := file.Write(part); err != nil {
				return err
			}
			unrested += len(part)
		}
		head, moves := c.head.encode(), c.moves.Append(nil)
		end := slices.Concat(head, moves)
		for _, part := range [][]byte{c.Directory, head, moves} {
			end = chain.AppendCount(end, len(part))
		}
		_, err := file.Write(be.AppendUint64(be.AppendUint32(end, crc32.ChecksumIEEE(moves)), c.after)) // No root covers the moves.
		return err
	})
	if errors.Is(err, store.ErrAbandoned) {
		return nil
	}
	return err
}

// dropIncrements removes those that a checkpoint has made useless.
func (sn *Snapshots) dropIncrements(through uint64, rest func() bool) error {
	files, err := sn.store.Increments()
	for _, file := range files {
		if err == nil && file.Seq <= through && rest() {
			err = sn.store.RemoveIncrement(file.Seq)
		}
	}
	return err
}

// A savedIncrement is one on the disk.
type savedIncrement struct {
	*ledger.SavedIncrement
	after uint64
	head  []byte
	moves slicing.SavedMoves
}

// readIncrement returns nil for one that cannot be read.
func (sn *Snapshots) readIncrement(file store.Checkpoint) *savedIncrement {
	const trailerSize = 3*lengthSize + crc32.Size + 8
	read := func(offset, size int) ([]byte, error) {
		data, err := sn.store.ReadIncrement(file.Seq, offset, size)
		if err == nil && len(data) < size {
			err = io.ErrUnexpectedEOF
		}
		return data, err
	}
	trailer, _ := read(file.Size-trailerSize, trailerSize)
	d := chain.NewDecoder(trailer)
	directory, head, moves, sum, after := int(d.Uint32()), int(d.Uint32()), int(d.Uint32()), d.Uint32(), d.Uint64()
	end, err := read(file.Size-trailerSize-directory-head-moves, directory+head+moves)
	if d.Failed() || err != nil || crc32.ChecksumIEEE(end[directory+head:]) != sum {
		return nil
	}
	s := &savedIncrement{after: after, head: end[directory:][:head]}
	d = chain.NewDecoder(end[directory+head:])
	s.moves.Read(d)
	if s.SavedIncrement, err = ledger.ReadIncrement(end[:directory], read); err != nil || d.Failed() {
		return nil
	}
	return s
}

// incrementsAfter returns the increments that lead furthest from a checkpoint, as far as the rows have reached.
func (r *Writer) incrementsAfter(checkpoint uint64) (list []*savedIncrement) {
	files, _ := r.store.Increments() // A failure shows in Store.Err.
	saved := make([]*savedIncrement, len(files))
	r.sideBySide(len(files), func(i int) {
		if checkpoint < files[i].Seq && files[i].Seq <= r.indexed {
			saved[i] = r.Snapshots.readIncrement(files[i])
		}
	})
	leadsTo := map[uint64][]*savedIncrement{checkpoint: {}}
	for i, s := range saved {
		if s != nil && leadsTo[s.after] != nil {
			list = append(slices.Clone(leadsTo[s.after]), s)
			leadsTo[files[i].Seq] = list
		}
	}
	return list
}

// startAtIncrements reports false if a checkpoint has none, or they do not give a certified ledger of this chain.
func (r *Writer) startAtIncrements(s *savedSnapshot) bool {
	if r.options.IncrementEvery == 0 {
		return false
	}
	list := r.incrementsAfter(s.seq())
	if len(list) == 0 {
		return false
	}
	if err := r.layOver(s, list); err != nil {
		r.Snapshots.unusable = fmt.Errorf("the increments after checkpoint %d: %w", s.seq(), err)
		return false
	}
	return true
}

func (r *Writer) layOver(s *savedSnapshot, list []*savedIncrement) error {
	sn := r.Snapshots
	head, err := decodeSnapshotHead(list[len(list)-1].head, r.genesis.Opening)
	if err != nil {
		return err
	}
	if own, _ := load[chain.Header](r.folder, store.Headers, head.closing().Seq); own == nil || own.Hash != head.closing().Hash || own.Seq > r.indexed {
		return errors.New("they are of another chain than the rows")
	}
	overlay := &ledger.Overlay{Image: s.manifest, Piece: func(i int) (shared, own []byte, err error) {
		return sn.pieceParts(i, s.manifest.Pieces[i], sn.ownParts(s))
	}}
	var moves []*slicing.SavedMoves
	for _, c := range list {
		overlay.Increments, moves = append(overlay.Increments, c.SavedIncrement), append(moves, &c.moves)
	}
	loader := sn.newLoader(head)
	if err := sn.eachPiece(head, func(i int) error { return loader.AddFrom(overlay, i) }); err != nil {
		return err
	}
	certified, err := sn.verifyStored(head) // Only now has its manifest the digests.
	if err != nil {
		return err
	}
	r.startAt(loader.Ledger(head.closing()), certified, head, moves...)
	sn.payments = int(r.PaymentsBetween(s.seq()+1, head.closing().Seq)) // They count towards the next checkpoint, like those that are replayed.
	r.markBase()
	return nil
}

// UnusableIncrements says why Open has had to replay instead, or returns nil.
func (sn *Snapshots) UnusableIncrements() error { return sn.unusable }
