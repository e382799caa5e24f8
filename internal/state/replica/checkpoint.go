package replica

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"kestrel/chain"
	"kestrel/internal/state/ledger"
	"kestrel/internal/state/store"
)

// checkpoints tracks the snapshots on the disk, and the one on its way there.
type checkpoints struct {
	// captured waits for its root to be certified. It and nextPrune are the writer's.
	captured  *Checkpoint
	nextPrune uint64

	// saveMu is held to change the files. saved lists those in use, by rising seq.
	saveMu sync.Mutex
	saved  atomic.Pointer[[]store.Checkpoint]
}

func (c *checkpoints) list() []store.Checkpoint { return *c.saved.Load() }

// A Checkpoint is the ledger at the end of a final block, ready to be saved.
// Saved, it is where Open starts from, and the snapshot that other nodes load.
type Checkpoint struct {
	replica *Reader
	closing chain.Header
	root    chain.Hash // zero if lazy roots have saved computing it
	image   *ledger.Image
}

func (r *Writer) checkpointDue(block uint64) bool {
	every, waiting := r.options.CheckpointEvery, r.checkpoints.captured
	// One that still waits for its root is not replaced, or with late roots none would ever be saved.
	return block%every == r.options.CheckpointPhase%every && (waiting == nil || r.certified(waiting))
}

func (r *Writer) certified(c *Checkpoint) bool {
	return r.Locked().Header.StateBlock >= c.closing.Block
}

func (r *Writer) captureBase() *Chore {
	b, l, image := &r.backlog, r.ledger, r.backlog.image
	return &Chore{step: func() bool { return l.Capture(image) }, finish: func() {
		r.checkpoints.captured = &Checkpoint{replica: r.Reader, closing: b.base, root: b.roots[b.base.Block], image: image}
		b.image = nil
	}}
}

// Checkpoint returns a checkpoint that is ready, once, or nil. It is cheap.
func (r *Writer) Checkpoint() *Checkpoint {
	c := r.checkpoints.captured
	if c == nil || !r.certified(c) {
		return nil
	}
	r.checkpoints.captured = nil
	return c
}

// Save writes the checkpoint, and syncs the store. It is heavy, and may run on any goroutine.
// After an error the node must stop.
func (c *Checkpoint) Save() error {
	r := c.replica
	r.checkpoints.saveMu.Lock()
	defer r.checkpoints.saveMu.Unlock()
	if seq, _, _ := r.Snapshot(); seq >= c.closing.Seq {
		return nil // a later one got there first
	}
	v := r.published.Load()
	signing, err := r.signingSeq(v, &c.closing, c.root)
	if err != nil {
		return err
	}
	anchor, err := r.anchor(v, c.closing.Seq, signing)
	if err != nil {
		return err
	}
	ancestors, ok := v.ancestry.EdgeAt(c.closing.Seq)
	if !ok {
		return r.damaged(fmt.Errorf("the hashes before partial block %d are missing", c.closing.Seq))
	}
	content, size := encodeSnapshot(&anchor, &ancestors, c.image)
	return r.saveSnapshot(c.closing.Seq, content, size)
}

// signingSeq returns the seq of the first header that signs a block's root, which must be certified.
func (r *Reader) signingSeq(v *view, closing *chain.Header, root chain.Hash) (uint64, error) {
	var signed chain.Hash
	seq, err := r.seek(v, closing.Seq+1, func(h *chain.Header) bool {
		signed = h.StateRoot
		return h.StateBlock >= closing.Block
	})
	if err == nil && root != (chain.Hash{}) && signed != root {
		err = r.damaged(fmt.Errorf("this node's ledger at block %d is not the one that the validators certified", closing.Block))
	}
	return seq, err
}

// saveSnapshot writes a snapshot that is later than all in use, and removes those that are
// no longer needed. The caller holds saveMu.
func (r *Reader) saveSnapshot(seq uint64, content store.Content, size int) error {
	// Open uses only a checkpoint that the rows have reached. The latest
	// that is sure to be such a one stays, also for peers that are loading it.
	durable, err := r.committedProgress()
	if err != nil {
		return err
	}
	if err := cmp.Or(r.store.Sync(), r.store.WriteCheckpoint(seq, content)); err != nil {
		return err
	}
	keep := r.checkpoints.list()
	for len(keep) > 1 && keep[1].Seq <= durable.indexed {
		keep = keep[1:]
	}
	keep = append(slices.Clone(keep), store.Checkpoint{Seq: seq, Size: size})
	r.checkpoints.saved.Store(&keep)
	return r.removeUnused()
}

func (r *Reader) removeUnused() error {
	files, err := r.store.Checkpoints()
	for _, file := range files {
		if !slices.Contains(r.checkpoints.list(), file) {
			err = cmp.Or(err, r.store.RemoveCheckpoint(file.Seq))
		}
	}
	return err
}
