package replica

import (
	"slices"
	"sort"
	"sync"

	"kestrel/chain"
	"kestrel/internal/state/ledger"
	"kestrel/internal/state/receiptblock"
	"kestrel/internal/state/slicing"
)

// A site is all that the execution of a partial block rests on, apart from its payments.
type site struct {
	parent    *Executed
	committee *chain.Committee
	slot      chain.Slot
}

func (r *Writer) siteOf(parent *Executed, epoch chain.Epoch, slot chain.Slot) site {
	return site{parent, r.Epochs.committeeOf(epoch), slot}
}

// An assembly is a partial block that is being executed, a few payments at a time. Whoever uses it holds Writer.executing.
type assembly struct {
	site
	replica   *Reader
	ancestors chain.Accumulator
	layer     *ledger.OpenLayer
	// slices is nil in a version without them.
	slices *slicing.Commitment
	// room is about how many payments it will have.
	room int

	subs     []*chain.SubBlock
	receipts []chain.Receipt
	Prepared
	// roots and runs are those of the first shares.
	roots []chain.Hash
	runs  []receiptblock.Run
}

// idleLeafLists holds room for the leaves of a partial block.
var idleLeafLists = sync.Pool{New: func() any { return new([]chain.Hash) }}

// assemble begins a partial block that will have about so many payments.
func (r *Writer) assemble(at site, room int) *assembly {
	a := &assembly{site: at, replica: r.Reader, ancestors: at.parent.lineage(), room: room, receipts: []chain.Receipt{}}
	a.layer = r.after(a.ancestors).Begin(at.parent.layer, at.committee, at.slot, room)
	if at.committee.Version().Rules().Slices {
		a.slices = at.parent.homes.Begin()
	}
	return a
}

// grow adds room for so many payments, and returns where that begins.
func (a *assembly) grow(payments int) (first int) {
	if first = len(a.receipts); a.leaves == nil {
		a.leaves = (*idleLeafLists.Get().(*[]chain.Hash))[:0]
	}
	a.receipts, a.parties, a.leaves = longer(a.receipts, payments, a.room), longer(a.parties, payments, a.room), longer(a.leaves, payments, a.room)
	return first
}

// longer adds so many items to a list, and leaves it room for at least so many in all.
func longer[T any](list []T, by, room int) []T {
	return slices.Grow(list, max(by, room-len(list)))[:len(list)+by]
}

// addReceipts executes all the payments, and keeps the list.
func (a *assembly) addReceipts(receipts []chain.Receipt) {
	a.grow(len(receipts))
	a.receipts = receipts
	a.layer.Execute(receipts, a.parties, func(first, end int) { a.replica.prepare(a.part(first, end), receipts[first:end]) })
}

// addSubBlocks executes the next payments.
func (a *assembly) addSubBlocks(subs []*chain.SubBlock, prepared []Prepared) {
	starts, count := make([]int, len(subs)), 0
	for i, sub := range subs {
		starts[i], count = count, count+len(sub.Payments)
	}
	begin := a.grow(count)
	receipts, into := a.receipts[begin:], a.part(begin, begin+count)
	a.subs = append(a.subs, subs...)
	a.layer.Execute(receipts, into.parties, func(first, end int) {
		for i := sort.SearchInts(starts, first+1) - 1; i < len(subs) && starts[i] < end; i++ {
			from, to := max(starts[i], first), min(starts[i]+len(subs[i].Payments), end)
			a.replica.gather(receipts[from:to], into.part(from, to), subs[i].Payments, prepared[i], from-starts[i])
		}
	})
}

// addDecoded checks the outcomes of the next receipts, given all so far. It keeps the lists, and does not change them.
func (a *assembly) addDecoded(f Decoded) error {
	first := len(a.receipts)
	if first == 0 || &a.receipts[0] == &f.Receipts[0] {
		a.receipts = f.Receipts
	} else { // Its own are the ones that it has checked.
		a.receipts = append(a.receipts, f.Receipts[first:]...)
	}
	a.parties, a.roots = longer(a.parties, len(a.receipts)-first, a.room), f.roots
	if f.parties != nil {
		copy(a.parties[first:], f.parties[first:])
	}
	if f.runs != nil {
		a.runs = f.runs
	}
	receipts, parties := a.receipts[first:], a.parties[first:]
	return a.layer.Verify(receipts, parties, func(first, end int) { a.replica.ledger.Complete(parties[first:end], receipts[first:end]) })
}

// addLast is addDecoded for a whole partial block. Its outcomes are stated, so they are sorted into slices while they are checked.
func (a *assembly) addLast(f Decoded) (err error) {
	a.replica.bothIf(len(f.Receipts)-len(a.receipts) >= shareLength, func() { err = a.addDecoded(f) }, func() {
		if a.slices != nil {
			a.slices.Add(f.Receipts, a.replica.sideBySide)
		}
	})
	return err
}

// settleShares finds the roots and the runs of the first so many payments, which end a share or the partial block.
func (a *assembly) settleShares(payments int) {
	done := len(a.roots)
	a.roots = longer(a.roots, shareCount(payments)-done, 0)
	a.runs = append(slices.Clip(a.runs), make([]receiptblock.Run, runCount(payments)-len(a.runs))...) // The old list may have been offered.
	a.replica.sharesFrom(done, payments, func(share, first, end int) {
		a.roots[share] = a.part(first, end).fold(a.receipts[first:end])
		for run := first / runLength; run < runCount(end); run++ {
			a.runs[run] = encodeRun(a.receipts[:end], a.parties, a.slot, run)
		}
	})
}

// offer lets the node's followers have the runs so far, and then sorts those into their slices.
func (a *assembly) offer() {
	a.replica.Ahead.offer(Beginning{Parent: a.parent.Header.Hash, Seq: a.parent.Header.Seq + 1, Slot: a.slot, Runs: a.runs})
	if a.slices != nil {
		a.slices.Add(a.receipts, a.replica.sideBySide)
	}
}

// finish is close for payments whose outcomes were not known. It also sets the header's Count and Receipts.
func (a *assembly) finish() *Executed {
	a.settleShares(len(a.receipts))
	idleLeafLists.Put(new(a.leaves))
	executed := a.close()
	executed.Header.Count, executed.Header.Receipts = uint32(len(a.receipts)), chain.Fold(a.roots)
	return executed
}

// close is the assembly's last use. Of the header it sets only Ancestors and Extension.
func (a *assembly) close() *Executed {
	executed := &Executed{Frame: chain.Frame{Receipts: a.receipts}, homes: a.parent.homes, parties: a.parties, runs: a.runs, ancestors: a.ancestors}
	a.replica.bothIf(len(a.receipts) >= shareLength, func() { executed.layer = a.layer.Close() }, func() {
		if a.slices != nil {
			executed.Header.Extension, executed.homes = a.slices.Finish(a.parent.layer.Seq()+1, a.receipts, a.replica.sideBySide)
		}
	})
	executed.governance, executed.Header.Ancestors = executed.layer.Governance(), a.ancestors.Root()
	return executed
}
