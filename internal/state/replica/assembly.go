package replica

import (
	"slices"
	"sync"

	"kestrel/chain"
	"kestrel/internal/state/ledger"
	"kestrel/internal/state/receiptblock"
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
	a := &assembly{site: at, replica: r.Reader, ancestors: at.parent.lineage()}
	a.layer = r.after(a.ancestors).Begin(at.parent.layer, at.committee, at.slot, room)
	a.receipts, a.parties = make([]chain.Receipt, 0, room), make([]ledger.Parties, 0, room)
	a.leaves = slices.Grow((*idleLeafLists.Get().(*[]chain.Hash))[:0], room)
	return a
}

// grow adds room for so many payments, and returns where that begins.
func (a *assembly) grow(payments int) (first int) {
	first = len(a.receipts)
	a.receipts, a.parties, a.leaves = longer(a.receipts, payments), longer(a.parties, payments), longer(a.leaves, payments)
	return first
}

func longer[T any](list []T, by int) []T { return slices.Grow(list, by)[:len(list)+by] }

// addReceipts executes all the payments, and keeps the list.
func (a *assembly) addReceipts(receipts []chain.Receipt) {
	a.grow(len(receipts))
	a.receipts = receipts
	a.replica.inShares(len(receipts), func(_, first, end int) { a.replica.prepare(a.part(first, end), receipts[first:end]) })
	a.layer.Execute(receipts, a.parties)
}

// addSubBlocks executes the next payments.
func (a *assembly) addSubBlocks(subs []*chain.SubBlock, prepared []Prepared) {
	starts, count := make([]int, len(subs)), 0
	for i, sub := range subs {
		starts[i], count = count, count+len(sub.Payments)
	}
	begin := a.grow(count)
	a.replica.inShares(count, func(_, first, end int) {
		for i, _ := slices.BinarySearch(starts, first); i < len(subs) && starts[i] < end; i++ {
			from, to := begin+starts[i], begin+starts[i]+len(subs[i].Payments)
			a.replica.gatherOne(a.receipts[from:to], a.part(from, to), subs[i].Payments, prepared[i])
		}
	})
	a.subs = append(a.subs, subs...)
	a.layer.Execute(a.receipts[begin:], a.parties[begin:])
}

// foldShares finds the roots of the first so many shares.
func (a *assembly) foldShares(shares int) {
	done := len(a.roots)
	a.roots = longer(a.roots, shares-done)
	a.replica.sideBySide(shares-done, func(i int) {
		first := (done + i) * shareLength
		end := min(first+shareLength, len(a.receipts))
		a.roots[done+i] = a.part(first, end).fold(a.receipts[first:end])
	})
}

// settleShares does all that can be done for the full shares, whatever follows them.
func (a *assembly) settleShares() {
	a.foldShares(len(a.receipts) / shareLength)
	a.runs = a.replica.appendRuns(a.runs, a.receipts[:len(a.roots)*shareLength], a.parties, a.slot)
}

// finish is the assembly's last use.
func (a *assembly) finish() *Executed {
	a.foldShares(shareCount(len(a.receipts)))
	idleLeafLists.Put(new(a.leaves))
	executed := &Executed{layer: a.layer.Close(), parties: a.parties, runs: a.runs, ancestors: a.ancestors}
	executed.governance, executed.Receipts = executed.layer.Governance(), a.receipts
	executed.Header.Ancestors, executed.Header.Count, executed.Header.Receipts = a.ancestors.Root(), uint32(len(a.receipts)), chain.Fold(a.roots)
	executed.Header.Extension = a.replica.commitToSlices(a.parent, executed)
	return executed
}
