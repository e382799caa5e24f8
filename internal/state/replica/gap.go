package replica

import (
	"fmt"
	"maps"
	"slices"

	"kestrel/chain"
	"kestrel/internal/state/indexrow"
	"kestrel/internal/state/store"
)

// lifetimeSlots is how many slots before its last one a purchase can be settled.
const lifetimeSlots = chain.Slot(chain.MaxLifetime / chain.SlotDuration)

// Missing returns how many blocks lie between the history that leads to the head and the
// oldest block that the replica should hold. A jump to a snapshot leaves them behind.
// It also counts the blocks that are still without their sub-blocks, or may be, and one for each damaged row. It is at least 1 while hashes are awaited.
func (hs *History) Missing() uint64 {
	v := hs.blocks.published.Load()
	top, err := hs.blocks.header(v, v.history.latest().after)
	if err != nil {
		return 1 // It has just been pruned, or cannot be read.
	}
	missing := top.Block - min(top.Block, hs.lastUnwanted()) + max(hs.bodilessBlocks(), hs.unsurveyedBlock()) + uint64(len(hs.store.Damaged()))
	if hs.AwaitsHashes() {
		return max(missing, 1)
	}
	return missing
}

// AwaitHashes says whether another validator may yet give tiles of the ancestry that a snapshot skipped. They outlast the blocks, and so may take longer to fetch.
func (r *Writer) AwaitHashes(awaited bool) { r.History.awaitsHashes.Store(awaited) }

// AwaitsHashes returns what AwaitHashes was last given.
func (hs *History) AwaitsHashes() bool { return hs.awaitsHashes.Load() }

// lastUnwanted returns the latest block that lies beyond the retention, and does not await an archive.
func (hs *History) lastUnwanted() uint64 {
	final, retain := hs.blocks.Tips().Final.Block, hs.options.Retain
	if retain == 0 || final <= retain {
		return 0
	}
	awaited := hs.awaited().Blocks
	if awaited > final-retain {
		return final - retain
	}
	v, pruned := hs.blocks.published.Load(), uint64(0) // What we have pruned ourselves had reached an archive.
	if header, err := hs.blocks.header(v, v.history[0].after); err == nil {
		pruned = header.Block
	}
	return min(final-retain, max(pruned+1, awaited)-1)
}

// A Gap fills in missing history, from the newest partial block down. It belongs to one
// goroutine, which need not be the writer: it writes its rows straight to the store, where
// they count for nothing until the writer applies a Mend.
type Gap struct {
	history *History
	rest    func(bytes int)
	// above is the span over the gap, as the writer will have it once it has applied every Mend so far. below is the one under it, or zero.
	above, below span
	// latest is the seq after which the latest span began when the gap was opened.
	latest uint64
	want   chain.Position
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
	// The block goes under the span old, which becomes grown, over a span that ends at this slot, or at 0 over none.
	old, grown span
	belowUntil chain.Slot
	// joins says that the span before is reached, and the two become one.
	joins     bool
	transfers []byte
	// split, unless it is nil, is an empty span to put under old. Such a Mend adds no block.
	split *span
}

// Gap returns the newest gap in the history, or nil. The gap calls rest after
// each read or write, so that its owner can keep it out of the payments' way.
func (hs *History) Gap(rest func(bytes int)) (*Gap, error) { return hs.gapUnder(endless, rest) }

// Older returns the next gap under this one, or nil. Both can be filled by turns, until one joins the other's span.
func (g *Gap) Older() (*Gap, error) { return g.history.gapUnder(g.below.until, g.rest) }

// gapUnder returns the gap under the span that ends at a slot.
func (hs *History) gapUnder(until chain.Slot, rest func(bytes int)) (*Gap, error) {
	// What a jump deletes is committed with its progress, and so cannot land on top of our rows.
	stored, err := hs.blocks.committedProgress()
	if err != nil {
		return nil, err
	}
	h, v := stored.history, hs.blocks.published.Load()
	i := slices.IndexFunc(h, func(s span) bool { return s.until == until })
	if i < 0 || h[i].after == 0 {
		return nil, nil
	}
	last, err := hs.blocks.header(v, h[i].after)
	if err != nil || last.Block <= hs.lastUnwanted() {
		return nil, err
	}
	g := &Gap{history: hs, rest: rest, above: h[i], below: h.under(i), latest: h.latest().after, want: last.Position(), unindexed: map[chain.Expiry][]byte{}}
	// An earlier Gap may have ended with entries of the oldest frames unindexed.
	for last.Seq < v.final && (!last.Closes || last.Slot+1 < until) {
		frame, err := hs.blocks.frame(v, last.Seq+1)
		if err != nil {
			return nil, err
		}
		if last = &frame.Header; last.Slot >= g.above.from {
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
	jumped := g.history.blocks.published.Load().history.latest().after > g.latest
	return g.want.Seq, g.want.Hash, !jumped && g.want.Block > g.history.lastUnwanted()
}

// WantsBodies reports whether the next partial block's sub-blocks would be kept.
func (g *Gap) WantsBodies() bool { return g.history.wantsBodies(g.want.Block) }

func (hs *History) wantsBodies(block uint64) bool {
	return hs.bodies.KeepsBodies(block) || block >= hs.awaited().Bodies
}

// SplitRange returns the seqs at which the gap may be split, both included. There are none if lowest is above highest.
// Half of the spans are left to jumps, so that a source cannot push old ones off the list.
func (g *Gap) SplitRange() (lowest, highest uint64) {
	if g.SplitsLeft() <= 0 {
		return 1, 0
	}
	return g.below.after + 1, g.want.Seq - min(g.want.Seq, 1)
}

// SplitsLeft returns how many more splits the history has room for.
func (g *Gap) SplitsLeft() int { return maxSpans/2 - len(g.history.blocks.published.Load().history) }

// Top returns the header that the span over the gap follows.
func (g *Gap) Top() (*chain.Header, error) { return g.history.blocks.Header(g.above.after) }

// Fits reports whether a header closes a block that lies within the gap, and is wanted.
func (g *Gap) Fits(h *chain.Header) bool {
	return h.Closes && h.Seq < g.want.Seq && h.Slot >= g.below.until && h.Block > g.history.lastUnwanted()
}

// Split cuts the gap in two at the end of a block, so that what lies under a block that nobody has can still be filled in.
// The header Fits, and the caller has proven that the chain descends from it. Split returns the Mend for the writer, and the lower gap.
func (g *Gap) Split(closing *chain.Header) (*Mend, *Gap, error) {
	// It covers no expiry yet. Those from above.from on are in the index already, wherever they were settled.
	empty := span{after: closing.Seq, from: g.above.from, until: closing.Slot + 1}
	m := &Mend{block: closing.Block, old: g.above, belowUntil: g.below.until, split: &empty}
	lower := &Gap{history: g.history, rest: g.rest, above: empty, below: g.below, latest: g.latest, want: closing.Position(), unindexed: map[chain.Expiry][]byte{}}
	g.below = empty
	return m, lower, g.write(store.Change{Key: store.Key{Table: store.Headers, N: closing.Seq}, Value: closing.Append(nil)})
}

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
		rows = append(rows, store.Change{Key: store.Key{Table: t, N: n}, Value: value})
	}
	g.history.blocks.pastRows(frame, put)
	if !p.Brief {
		put(store.Wholes, p.Seq, p.Whole.Append(nil))
	} else if g.history.wantsBodies(p.Block) {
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
	r := g.history.blocks
	v := r.published.Load()
	older, err := load[chain.Header](r.folder, store.Headers, p.Seq-1)
	if older == nil || older.Hash == p.Parent {
		return err
	}
	theirs := chain.LockProof{
		Ancestor: chain.Ancestor{Seq: older.Seq, Hash: p.Parent}, Anchor: chain.Anchor{Headers: []chain.Header{p.Header}, Certificate: p.Certificate},
	}
	if p.Certificate == nil {
		above, ok := g.history.forks.proveByHeaders(v, p.Seq+1)
		if !ok {
			return ErrFork
		}
		theirs.Headers, theirs.Certificate = append(theirs.Headers, above.Headers...), above.Certificate
	}
	return g.history.forks.conflict(g.proveOlder(older), &theirs)
}

// proveOlder returns the proof of the last lock before a jump, or nil if that lock came from a snapshot itself.
func (g *Gap) proveOlder(older *chain.Header) *chain.LockProof {
	certificate := g.history.blocks.Certificate(older.Seq)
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
	return g.history.store.Write(rows)
}

// note remembers where a frame settled the purchases that the index does not cover.
func (g *Gap) note(f *chain.Frame) {
	from := g.above.from
	for i := range f.Receipts {
		if r := &f.Receipts[i]; r.Outcome.Settles() && r.Expiry.LastSlot() < from {
			g.unindexed[r.Expiry] = appendIndexEntries(g.unindexed[r.Expiry], r, placeOf(f.Header.Seq, uint32(i)))
		}
	}
}

func (g *Gap) finishBlock(before *chain.Header) (*Mend, error) {
	old := g.above
	m := &Mend{block: before.Block + 1, first: before.Seq + 1, old: old, belowUntil: g.below.until, transfers: g.transfers}
	g.transfers = nil
	m.grown = span{after: before.Seq, from: min(old.from, before.Slot+lifetimeSlots+1), until: old.until}
	// The span before has indexed all that it settled, also of the expiries that it did not see out.
	if m.joins = before.Slot < g.below.until; m.joins || before.Seq == 0 {
		m.grown.from, g.want.Block = 0, 0
	} else {
		g.want.Block--
	}
	g.above = m.grown
	storedAfter := m.grown.after
	if m.joins {
		storedAfter = g.below.after
	}
	if err := g.indexPurchases(m.grown.from, storedAfter); err != nil {
		return m, err
	}
	g.history.hashSeconds(max(m.grown.from, g.below.until), old.from, old.until)
	return m, nil
}

// Flush indexes all the purchases that have been added, for when no more may come. They can then be found, though the index's silence proves nothing yet.
func (g *Gap) Flush() {
	_ = g.indexPurchases(0, g.above.after) // What cannot be written now is kept for the next time.
}

// indexPurchases writes the entries of every expiry whose last slot is at least from. A row that cannot be read is made anew,
// from the frames after a seq: Repair cannot do that before the history includes them.
func (g *Gap) indexPurchases(from chain.Slot, storedAfter uint64) error {
	for _, expiry := range slices.Sorted(maps.Keys(g.unindexed)) {
		if expiry.LastSlot() < from {
			continue
		}
		key := store.Key{Table: store.Purchases, N: uint64(expiry)}
		row, err := g.history.store.Get(key.Table, key.N)
		if err == nil {
			// After a crash this repeats entries, which does no harm.
			err = g.write(store.Change{Key: key, Value: indexrow.Build(expiry, slices.Concat(row, g.unindexed[expiry]))})
		} else if g.history.indexAgain(expiry, storedAfter) {
			_, err = g.history.store.Get(key.Table, key.N) // So it leaves the list of damage.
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
	i := slices.Index(h, m.old)
	// The index's rows for the transfers of a block beyond the retention may have been swept.
	if i < 0 || h.under(i).until != m.belowUntil || m.block <= r.History.lastUnwanted() {
		return false
	}
	if m.split != nil {
		r.draft.history = slices.Insert(h, i, *m.split)
		r.saveProgress()
		r.publish()
		return true
	}
	if m.joins {
		h[i-1].until = m.old.until
		h = slices.Delete(h, i, i+1)
	} else {
		h[i] = m.grown
	}
	r.draft.history = h
	// Pruning finds blocks by this row, so it must not appear any sooner.
	r.store.Put(store.Blocks, m.block, be.AppendUint64(nil, m.first))
	r.listTransfers(m.first, m.transfers)
	r.saveProgress()
	r.publish()
	return true
}
