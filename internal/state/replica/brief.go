package replica

import (
	"fmt"
	"math"
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/state/store"
)

// A validator that is far behind takes partial blocks in brief: with their receipts in place of their sub-blocks, which
// is enough to execute them and takes about a fifth of the bytes. Until it has fetched the sub-blocks too, such a partial
// block has a row in store.Bodiless and none in store.Wholes. If it came without even the list of its sub-blocks, that row is only its header.

// Bodies knows which partial blocks are still without their sub-blocks, and takes those in.
type Bodies struct {
	*folder
	blocks *Blocks
}

// Bodiless returns the partial block at a seq if the replica is still without its sub-blocks but has their list, and otherwise nil.
func (bd *Bodies) Bodiless(seq uint64) (*chain.Partial, error) {
	row, err := bd.store.Get(store.Bodiless, seq)
	if _, lists, bad := chain.LeadingHeader(row); row == nil || bad == nil && len(lists) == 0 {
		return nil, err
	}
	partial, err := chain.Decode[chain.Partial](row)
	return partial, bd.damaged(err)
}

// LacksBodies returns the header at a seq if the replica has yet to fetch its sub-blocks, and otherwise nil.
// A failure of the store stops the node by way of Store.Err.
func (bd *Bodies) LacksBodies(seq uint64) *chain.Header {
	row, _ := bd.store.Get(store.Bodiless, seq)
	if row == nil {
		return nil
	}
	header, _, err := chain.LeadingHeader(row)
	_ = bd.damaged(err)
	return header
}

// LastBodiless returns the latest header up to a seq whose sub-blocks are yet to be fetched, or nil.
func (bd *Bodies) LastBodiless(atMost uint64) *chain.Header {
	if _, last, ok := bd.store.BoundsUpTo(store.Bodiless, atMost); ok {
		return bd.LacksBodies(last)
	}
	return nil
}

// checkArchive refuses to go on as an archive from a folder that has never held sub-blocks. What any other lacks is found by a survey.
func (r *Writer) checkArchive() error {
	seq := r.draft.locked
	if !r.options.WantBodies || seq == r.draft.history.latest().after || r.Bodies.LacksBodies(seq) != nil {
		return nil
	}
	if r.store.HasRows(store.Wholes) || r.store.Err() != nil {
		return r.store.Err()
	}
	return fmt.Errorf("%w: it is that of a read node which was no archive; start an archive on an empty folder, or on a copy of a validator's", ErrPurpose)
}

// WasStreamed reports whether the latest partial blocks came as a read node's do, before their sub-blocks. An archive may have begun on a validator's folder.
func (bd *Bodies) WasStreamed() bool {
	return !bd.store.HasRows(store.Raft) || bd.store.Has(store.Purpose, archiveRow) || bd.LacksBodies(bd.blocks.Tips().Locked.Seq) != nil
}

// KeepsBodies reports whether a block is young enough for the replica to keep its sub-blocks.
func (bd *Bodies) KeepsBodies(block uint64) bool {
	kept := bd.options.bodiesKept()
	return kept == 0 || block+kept > bd.blocks.Tips().Final.Block
}

// FillBodies stores the sub-blocks of a partial block that was without them. The caller has verified them. It need not be the writer.
func (bd *Bodies) FillBodies(whole *chain.Whole) error {
	return bd.store.Write([]store.Change{
		{Key: store.Key{Table: store.Wholes, N: whole.Seq}, Value: whole.Append(nil)},
		{Key: store.Key{Table: store.Bodiless, N: whole.Seq}},
	})
}

// TakeBodies is FillBodies for an archive's latest partial blocks, whose rows may be uncommitted. Those that are not locked
// wait in memory, and are stored with their certificates.
func (r *Writer) TakeBodies(wholes []*chain.Whole) {
	for _, whole := range wholes {
		if whole.Seq > r.draft.locked {
			r.early = append(slices.DeleteFunc(r.early, func(old *chain.Whole) bool { return old.Seq == whole.Seq }), whole)
		} else if header := r.Bodies.LacksBodies(whole.Seq); header != nil && header.Hash == whole.Hash {
			r.store.Put(store.Wholes, whole.Seq, whole.Append(nil))
			r.store.Delete(store.Bodiless, whole.Seq)
			r.publish()
		}
	}
}

// lockBodies stores the sub-blocks of a partial block that an archive locks, or notes that it lacks them.
func (r *Writer) lockBodies(header *chain.Header) {
	if i := slices.IndexFunc(r.early, func(whole *chain.Whole) bool { return whole.Hash == header.Hash }); i >= 0 {
		r.store.Put(store.Wholes, header.Seq, r.early[i].Append(nil))
	} else {
		r.store.Put(store.Bodiless, header.Seq, header.Append(nil))
	}
	r.early = slices.DeleteFunc(r.early, func(whole *chain.Whole) bool { return whole.Seq <= header.Seq })
}

// ArchiveLag is how long after its stream an archive may get a partial block's sub-blocks, before they count as missing.
const ArchiveLag = 10 * time.Second

// bodilessBlocks returns how many blocks lie from the first partial block without sub-blocks to the last, apart from those that are lost, or 0 if none is wanted any more.
func (hs *History) bodilessBlocks() uint64 {
	upTo := uint64(math.MaxUint64)
	if locked := hs.blocks.Tips().Locked.Seq; hs.options.WantBodies && hs.blocks.ending.Base() == nil { // An archive's come a little after its stream, for as long as that goes on.
		upTo = locked - min(locked, uint64(ArchiveLag/chain.PartialInterval))
	}
	if last := hs.bodies.LastBodiless(upTo); last != nil && !hs.wantsBodies(last.Block) {
		return 0 // Such rows stay for as long as their blocks await an archive.
	}
	return hs.bodies.bodilessBetween(hs.Lost().Through, upTo)
}

// bodilessBetween returns at most how many blocks have a row in store.Bodiless after one seq, which has one or is 0, and up to another.
func (bd *Bodies) bodilessBetween(after, upTo uint64) uint64 {
	first, last, ok := bd.store.BoundsUpTo(store.Bodiless, upTo)
	if !ok || last <= after {
		return 0
	}
	oldest, newest := bd.LacksBodies(max(first, after)), bd.LacksBodies(last)
	if oldest == nil || newest == nil {
		return 1 // one has just been filled
	}
	return newest.Block - oldest.Block + 1
}
