package replica

import (
	"fmt"

	"kestrel/chain"
	"kestrel/internal/state/ledger"
)

// Prepared holds the work on some payments that does not depend on their place in the chain. A validator
// does it as each sub-block arrives, on any processor, so that little is left for the Writer's goroutine.
type Prepared struct {
	parties []ledger.Parties
	// leaves are those of the receipts tree if the payments are paid, as nearly all are.
	leaves []chain.Hash
}

// Prepare does that work. The result stays valid for this replica, whatever happens to its chain.
func (r *Reader) Prepare(payments []chain.Payment) Prepared {
	p := Prepared{make([]ledger.Parties, len(payments)), make([]chain.Hash, len(payments))}
	var room [64]chain.Receipt
	for first := 0; first < len(payments); first += len(room) {
		run := room[:min(len(room), len(payments)-first)]
		for i := range run {
			run[i] = payments[first+i].Unexecuted()
		}
		r.prepare(p.part(first, first+len(run)), run)
	}
	return p
}

// prepare fills p, and leaves the receipts as if they were paid.
func (r *Reader) prepare(p Prepared, receipts []chain.Receipt) {
	sums := chain.NewSums()
	for i := range receipts {
		receipts[i].Outcome, receipts[i].Reason = chain.Paid, 0
		sums.ReceiptLeaf(&p.leaves[i], &receipts[i])
	}
	sums.Release()
	r.ledgerMu.RLock()
	defer r.ledgerMu.RUnlock()
	r.ledger.Resolve(p.parties[:0], receipts)
}

func (p Prepared) part(first, end int) Prepared {
	return Prepared{p.parties[first:end:end], p.leaves[first:end:end]}
}

// gather fills in the receipts of a sub-block's payments from one on, and what was prepared of them. It prepares them if that was not done.
func (r *Reader) gather(receipts []chain.Receipt, into Prepared, payments []chain.Payment, prepared Prepared, first int) {
	for i := range receipts {
		receipts[i] = payments[first+i].Unexecuted()
	}
	switch len(prepared.parties) {
	case 0:
		r.prepare(into, receipts)
	case len(payments):
		copy(into.parties, prepared.parties[first:])
		copy(into.leaves, prepared.leaves[first:])
	default:
		panic(fmt.Sprintf("replica: %d payments are prepared, of %d", len(prepared.parties), len(payments)))
	}
}

// fold is chain.ReceiptsRoot for the prepared payments' receipts. It uses up the leaves.
func (p Prepared) fold(receipts []chain.Receipt) chain.Hash {
	sums := chain.NewSums()
	for i := range receipts {
		if receipts[i].Outcome != chain.Paid {
			sums.ReceiptLeaf(&p.leaves[i], &receipts[i])
		}
	}
	sums.Release()
	return chain.Fold(p.leaves)
}
