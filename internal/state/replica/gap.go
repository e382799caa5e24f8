package replica

import (
	"fmt"
	"maps"
	"slices"

	"kestrel/chain"
	"kestrel/internal/state/store"
)

// lifetimeSlots is how many slots before its last one a purchase can be settled.
const lifetimeSlots = chain.Slot(chain.MaxLifetime / chain.SlotDuration)

// Missing returns how many blocks lie between the history that leads to the head and the
// oldest block that the replica should hold. A jump to a snapshot leaves them behind.
// It also counts the blocks that are still without their sub-blocks, or may be, and one for each damaged row.
func (r *Reader) Missing() uint64 {
	v := r.published.Load()
	top, err := r.header(v, v.history.latest().after)
	if err != nil {
		return 1 // It has just been pruned, or cannot be read.
	}
	return top.Block - min(top.Block, r.lastUnwanted()) + max(r.bodilessBlocks(), r.unsurveyedBlock()) + uint64(len(r.store.Damaged()))
}

// lastUnwanted returns the latest block that lies beyond the retention.
func (r *Reader) lastUnwanted() uint64 {
	if final, retain := r.Tips().Final.Block, r.options.Retain; retain > 0 && final > retain {
		return final - retain
	}
	return 0
}

// A Gap fills in missing history, from the newest partial block down. It belongs to one
// goroutine, which need not be the writer: it writes its rows straight to the store, where
// they count for nothing until the writer applies a Mend.
type Gap struct {
	replica *Reader
	rest    func(bytes int)
	// history is what the writer's will be, once it has applied every Mend so far.
	history history
	want    chain.Position
	// unindexed holds index entries by expiry, until no earlier block can add to them.
	unindexed map[chain.Expiry][]byte
	// transfers holds the names of those in the block that is being added.
	transfers []byte
}

// A Piece is all that a validator keeps of a final partial block.
type Piece struct {
	chain.Whole
	// Brief says that of the Whole there is only the header.
	Brief       bool
	Receipts    []chain.Receipt
	Certificate *chain.Certificate // if one names this very partial block
	// Before is the parent's header, if this partial block opens a block.
	Before *chain.Header
}

// A Mend adds one block to the history, whose rows are already stored.
type Mend struct {
	block, first uint64
	// The block goes under the span old, which becomes grown, in a history of so many spans.
	old, grown span
	spans      int
	// joins says that the span before is reached, and the two become one.
	joins     bool
	transfers []byte
}

// Gap returns the newest gap in the history, or nil. The gap calls rest after
// each read or write, so that its owner can keep it out of the payments' way.
func (r *Reader) Gap(rest func(bytes int)) (*Gap, error) {
	// What a jump deletes is committed with its progress, and so cannot land on top of our rows.
	stored, err := r.committedProgress()
	if err != nil || stored.history.latest().after == 0 {
		return nil, err
	}
	v, latest := r.published.Load(), stored.history.latest()
	top, err := r.header(v, latest.after)
	if err != nil || top.Block <= r.lastUnwanted() {
		return nil, err
	}
	g := &Gap{replica: r, rest: rest, history: stored.history, want: top.Position(), unindexed: map[chain.Expiry][]byte{}}
	// An earlier Gap may have ended with entries of the oldest frames unindexed.
	for seq := latest.after + 1; seq <= v.final; seq++ {
		frame, err := r.frame(v, seq)
		if err != nil {
			return nil, err
		}
		if frame.Header.Slot >= latest.from {
			break
		}
		g.note(frame)
		rest(0)
	}
	return g, nil
}

// Want returns the seq and hash of the next partial block to add,
// unless the gap is closed, or a jump has opened a newer one.
func (g *Gap) Want() (seq uint64, hash chain.Hash, ok bool) {
	newest := g.replica.published.Load().history.latest().after <= g.history.latest().after
	return g.want.Seq, g.want.Hash, newest && g.want.Block > g.replica.lastUnwanted()
}

// WantsBodies reports whether the next partial block's sub-blocks would be kept.
func (g *Gap) WantsBodies() bool { return g.replica.KeepsBodies(g.want.Block) }

// Add stores the wanted partial block, which the caller has verified.
// If that completes a block, it returns the Mend for the writer. It fails with ErrFork
// if the gap has led down to the older history, and does not end in the same partial block.
func (g *Gap) Add(p *Piece) (*Mend, error) {
	if p.Hash != g.want.Hash {
		panic(fmt.Sprintf("replica: partial block %d is not the one that the gap wants", p.Seq))
	}
	if err := g.checkJoin(p); err != nil {
		return nil, err
	}
	frame := &chain.Frame{Header: p.Header, Receipts: p.Receipts}
	var rows []store.Change
	put := func(t store.Table, n uint64, value []byte) {
		rows = append(rows, store.Change{Key: store.Key{Table: t, N: n}, Value: slices.Clone(value)})
	}
	g.replica.frameRows(frame, g.replica.resolvePast(frame), nil, put)
	if !p.Brief {
		put(store.Wholes, p.Seq, p.Whole.Append(nil))
	} else if g.replica.KeepsBodies(p.Block) {
		put(store.Bodiless, p.Seq, p.Header.Append(nil))
	}
	if p.Certificate != nil {
		put(store.Certificates, p.Seq, p.Certificate.Append(nil))
	}
	if p.Part == 1 && p.Seq > 1 {
		put(store.Headers, p.Seq-1, p.Before.Append(nil))
	}
	if err := g.write(g.indexTransfers(rows, frame)...); err != nil {
		return nil, err
	}
	g.note(frame)
	g.want.Seq, g.want.Hash = p.Seq-1, p.Parent
	if p.Part > 1 {
		return nil, nil
	}
	return g.finishBlock(p.Before)
}

// checkJoin compares a piece's parent with the header that the replica locked at that seq before it jumped, if any.
// The jump proved the two equal, unless the majority that certified the snapshot signed false ancestors.
func (g *Gap) checkJoin(p *Piece) error {
	r := g.replica
	v := r.published.Load()
	older, err := load[chain.Header](r, store.Headers, p.Seq-1)
	if older == nil || older.Hash == p.Parent {
		return err
	}
	theirs := chain.LockProof{
		Ancestor: chain.Ancestor{Seq: older.Seq, Hash: p.Parent}, Anchor: chain.Anchor{Headers: []chain.Header{p.Header}, Certificate: p.Certificate},
	}
	if p.Certificate == nil {
		above, ok := r.forks.proveByHeaders(v, p.Seq+1)
		if !ok {
			return ErrFork
		}
		theirs.Headers, theirs.Certificate = append(theirs.Headers, above.Headers...), above.Certificate
	}
	return r.forks.conflict(g.proveOlder(older), &theirs)
}

// proveOlder returns the proof of the last lock before a jump, or nil if that lock came from a snapshot itself.
func (g *Gap) proveOlder(older *chain.Header) *chain.LockProof {
	certificate := g.replica.Certificate(older.Seq)
	if certificate == nil {
		return nil
	}
	return &chain.LockProof{Ancestor: chain.Ancestor{Seq: older.Seq, Hash: older.Hash}, Anchor: chain.Anchor{Certificate: certificate}}
}

func (g *Gap) write(rows ...store.Change) error {
	size := 0
	for _, row := range rows {
		size += len(row.Value)
	}
	defer g.rest(size)
	return g.replica.store.Write(rows)
}

// note remembers where a frame settled the purchases that the index does not cover.
func (g *Gap) note(f *chain.Frame) {
	from := g.history.latest().from
	for i := range f.Receipts {
		if r := &f.Receipts[i]; r.Outcome.Settles() && r.Expiry.LastSlot() < from {
			g.unindexed[r.Expiry] = appendIndexEntry(g.unindexed[r.Expiry], &r.ID, placeOf(f.Header.Seq, uint16(i)))
		}
	}
}

func (g *Gap) finishBlock(before *chain.Header) (*Mend, error) {
	h, old := g.history, g.history.latest()
	m := &Mend{block: before.Block + 1, first: before.Seq + 1, old: old, spans: len(h), transfers: g.transfers}
	g.transfers = nil
	m.grown = span{after: before.Seq, from: min(old.from, before.Slot+lifetimeSlots+1), until: endless}
	// The span before has indexed all that it settled, also of the expiries that it did not see out.
	if m.joins = len(h) > 1 && before.Slot < h[len(h)-2].until; m.joins || before.Seq == 0 {
		m.grown.from, g.want.Block = 0, 0
	} else {
		g.want.Block--
	}
	h[len(h)-1] = m.grown
	storedAfter := m.grown.after
	if m.joins {
		storedAfter = h[len(h)-2].after
	}
	return m, g.indexPurchases(m.grown.from, storedAfter)
}

// Flush indexes all the purchases that have been added, for when no more may come. They can then be found, though the index's silence proves nothing yet.
func (g *Gap) Flush() {
	_ = g.indexPurchases(0, g.history.latest().after) // What cannot be written now is kept for the next time.
}

// indexPurchases writes the entries of every expiry whose last slot is at least from. A row that cannot be read is made anew,
// from the frames after a seq: Repair cannot do that before the history includes them.
func (g *Gap) indexPurchases(from chain.Slot, storedAfter uint64) error {
	for _, expiry := range slices.Sorted(maps.Keys(g.unindexed)) {
		if expiry.LastSlot() < from {
			continue
		}
		key := store.Key{Table: store.Purchases, N: uint64(expiry)}
		row, err := g.replica.store.Get(key.Table, key.N)
		if err == nil {
			// After a crash this repeats entries, which does no harm.
			err = g.write(store.Change{Key: key, Value: slices.Concat(row, g.unindexed[expiry])})
		} else if g.replica.indexAgain(expiry, storedAfter) {
			_, err = g.replica.store.Get(key.Table, key.N) // So it leaves the list of damage.
		}
		if err != nil {
			return err
		}
		delete(g.unindexed, expiry)
	}
	return nil
}

// Mend makes a block that a Gap has stored part of the history. It is cheap.
// It reports false if a jump or pruning came in between: that Gap is then of no more use.
func (r *Writer) Mend(m *Mend) bool {
	h := r.draft.history
	if len(h) != m.spans || h.latest() != m.old {
		return false
	}
	if m.joins {
		h = h[:len(h)-1]
		h[len(h)-1].until = endless
	} else {
		h[len(h)-1] = m.grown
	}
	r.draft.history = h
	// Pruning finds blocks by this row, so it must not appear any sooner.
	r.store.Put(store.Blocks, m.block, be.AppendUint64(nil, m.first))
	r.listTransfers(m.first, m.transfers)
	r.saveProgress()
	r.publish()
	return true
}
