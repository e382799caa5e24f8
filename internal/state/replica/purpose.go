package replica

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"kestrel/chain"
	"kestrel/internal/state/store"
)

// ErrPurpose is wrapped by an error about a folder that does not go with a node's options.
var ErrPurpose = errors.New("the data folder was kept for another purpose")

var errSliced = fmt.Errorf("%w: it is a sliced node's, which has no ledger", ErrPurpose)

// The rows of store.Purpose.
const (
	purposeRow = iota
	// unsurveyedRow holds a seq. Up to there, a partial block may lack its sub-blocks and not be listed in store.Bodiless.
	unsurveyedRow
	// archiveRow is there if an archive was the last to run on the folder. lostRow holds the Holes that were given up.
	archiveRow
	lostRow
	// splitsRow says at whose offer each gap was split.
	splitsRow
	// awaitsRow is there if the last node to run on the folder pruned only what an archive held.
	// A folder that has never had one lacks it, since release 0.3.0 would take it for archives that were removed.
	awaitsRow
)

// A purpose is what the node that last ran on a folder meant to keep. Its numbers are in blocks, and 0 stands for all.
type purpose struct {
	retain       uint64
	bodies       bool
	retainBodies uint64
}

func (o *Options) purpose() purpose { return purpose{o.Retain, o.KeepBodies, o.bodiesKept()} }

func (p purpose) encode() []byte {
	return be.AppendUint64(chain.AppendBool(be.AppendUint64(nil, p.retain), p.bodies), p.retainBodies)
}

// Read reads what encode wrote.
func (p *purpose) Read(d *chain.Decoder) {
	p.retain, p.bodies, p.retainBodies = d.Uint64(), d.Bool(), d.Uint64()
}

// shorter compares two retentions.
func shorter(a, b uint64) bool { return a != 0 && (b == 0 || a < b) }

// CheckPurpose fails with ErrPurpose if a node with these options would delete history that a store was meant to keep. It changes nothing.
// confirmed is the shortest retention that the operator has agreed to, in blocks, or 0.
func CheckPurpose(s *store.Store, o Options, confirmed uint64) error {
	r, now := newReader(&folder{store: s}), o.purpose()
	if s.HasRows(store.SlicedBase) {
		return errSliced
	}
	before, err := load[purpose](r.folder, store.Purpose, purposeRow)
	if err != nil || !s.HasRows(store.Headers) {
		return cmp.Or(err, s.Err())
	}
	if before == nil {
		if before = r.History.guessPurpose(); before.bodies && !now.bodies { // however young it is
			before.retainBodies = 0
		}
	}
	refuse := func(what string, kept, keeps uint64) error {
		if !shorter(keeps, kept) || confirmed != 0 && !shorter(keeps, confirmed) {
			return nil
		}
		return fmt.Errorf("%w: it keeps %s %s, and these settings would delete all but the last %v. Nothing was changed. "+
			"Put the settings right (an archive needs archive = true), or if another node has that history, add confirm-retain = \"%[4]v\"",
			ErrPurpose, what, describeRetention(kept), time.Duration(keeps)*chain.SlotDuration)
	}
	if before.bodies {
		err = refuse("signed payments", before.retainBodies, now.retainBodies)
	}
	return cmp.Or(s.Err(), err, refuse("blocks", before.retain, now.retain), checkAwaiting(s, o, confirmed))
}

// checkAwaiting fails if the options prune by age alone, and the store may hold the only copy of what it has kept for an archive.
func checkAwaiting(s *store.Store, o Options, confirmed uint64) error {
	keeps := o.bodiesKept()
	if keeps == 0 || o.AwaitArchives || confirmed != 0 && !shorter(keeps, confirmed) || !s.Has(store.Purpose, awaitsRow) {
		return nil
	}
	return fmt.Errorf("%w: it keeps history until an archive holds it, and without archives these settings would delete all but the last %v. Nothing was changed. "+
		"Name the archives again, raise prune-copies, or to prune whether or not a copy exists, add confirm-retain = \"%[2]v\"", ErrPurpose, time.Duration(keeps)*chain.SlotDuration)
}

func describeRetention(blocks uint64) string {
	if blocks == 0 {
		return "for ever"
	}
	return fmt.Sprintf("for %v", time.Duration(blocks)*chain.SlotDuration)
}

// guessPurpose judges a folder from before purposes were recorded by what it holds.
func (hs *History) guessPurpose() *purpose {
	oldest, latest, _ := hs.store.Bounds(store.Blocks)
	// Pruning waits for checkpoints, so a node holds somewhat more than it means to.
	const slack = 2 * (maxSkipped + 1) * 60
	since := func(block uint64) uint64 { return max(latest-min(latest, block+slack), 1) }
	p := &purpose{retain: since(oldest)}
	if seq, _, ok := hs.store.Bounds(store.Wholes); ok {
		if first, _ := load[chain.Header](hs.folder, store.Headers, seq); first != nil {
			p.bodies, p.retainBodies = true, since(first.Block)
		}
	}
	return p
}

// recordPurpose notes what the node keeps. If that includes sub-blocks which the folder was not meant to hold, it starts a survey.
func (r *Writer) recordPurpose() error {
	before, err := load[purpose](r.folder, store.Purpose, purposeRow)
	now := r.options.purpose()
	if err != nil {
		return err
	}
	if now.bodies && r.draft.locked > 0 && (before == nil || !before.bodies || shorter(before.retainBodies, now.retainBodies)) {
		r.store.Put(store.Purpose, unsurveyedRow, be.AppendUint64(nil, r.draft.locked))
	}
	r.store.Put(store.Purpose, purposeRow, now.encode())
	r.markPurpose(archiveRow, r.options.WantBodies)
	named := !r.options.NoArchives || r.store.Has(store.Purpose, awaitsRow)
	r.markPurpose(awaitsRow, r.options.AwaitArchives && named)
	return nil
}

func (r *Writer) markPurpose(row uint64, holds bool) {
	if holds {
		r.store.Put(store.Purpose, row, nil)
	} else if r.store.Has(store.Purpose, row) {
		r.store.Delete(store.Purpose, row)
	}
}

// unsurveyed returns the seq at which the survey stands, or 0 if there is none.
func (hs *History) unsurveyed() uint64 {
	row, _ := hs.store.Get(store.Purpose, unsurveyedRow) // A failure stops the node by way of Store.Err.
	if len(row) != 8 {
		return 0
	}
	return be.Uint64(row)
}

// Survey lists a few more of the partial blocks that lack their sub-blocks unnoticed, from the newest down, and
// reports whether it has more to do. It belongs to the goroutine that calls FillBodies.
func (hs *History) Survey() (more bool) {
	const atOnce = 256
	seq := hs.unsurveyed()
	if seq == 0 {
		return false
	}
	var rows []store.Change
	for left := atOnce; left > 0 && seq > 0; left-- {
		_, seq, _ = hs.store.BoundsUpTo(store.Headers, seq)
		if seq == 0 {
			break
		}
		if !hs.store.Has(store.Wholes, seq) && !hs.store.Has(store.Bodiless, seq) {
			header, err := hs.blocks.storedHeader(hs.blocks.published.Load(), seq)
			if err == nil && !hs.bodies.KeepsBodies(header.Block) {
				seq = 0
				break
			} else if err == nil {
				rows = append(rows, store.Change{Key: store.Key{Table: store.Bodiless, N: seq}, Value: header.Append(nil)})
			}
		}
		seq--
	}
	rows = append(rows, store.Change{Key: store.Key{Table: store.Purpose, N: unsurveyedRow}, Value: be.AppendUint64(nil, seq)})
	return hs.store.Write(rows) == nil && seq > 0
}

// unsurveyedBlock returns the block at which the survey stands, or 0 if there is none.
func (hs *History) unsurveyedBlock() uint64 {
	seq := hs.unsurveyed()
	if seq == 0 {
		return 0
	}
	if header, err := hs.blocks.Header(seq); err == nil {
		return header.Block
	}
	return seq // No block has a higher number than its partial blocks.
}

// OwesAllBodies reports whether the last node on this folder meant to hold every sub-block, and had listed all that it lacked.
func (hs *History) OwesAllBodies() bool {
	row, _ := hs.store.GetCommitted(store.Purpose, purposeRow)
	p, err := chain.Decode[purpose](row)
	return err == nil && p.bodies && p.retainBodies == 0 && hs.unsurveyed() == 0
}
