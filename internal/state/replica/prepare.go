package replica

import (
	"slices"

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
	p := Prepared{make([]ledger.Parties, 0, len(payments)), make([]chain.Hash, 0, len(payments))}
	var room [64]chain.Receipt
	for run := range slices.Chunk(payments, len(room)) {
		for i := range run {
			room[i] = run[i].Unexecuted()
		}
		r.prepare(&p, room[:len(run)])
	}
	return p
}

func (r *Reader) prepare(p *Prepared, receipts []chain.Receipt) {
	for _, receipt := range receipts {
		receipt.Outcome = chain.Paid
		p.leaves = append(p.leaves, receipt.Leaf())
	}
	r.ledgerMu.RLock()
	defer r.ledgerMu.RUnlock()
	p.parties = r.ledger.Resolve(p.parties, receipts)
}

// Len returns the number of payments.
func (p Prepared) Len() int { return len(p.parties) }

// join returns a copy of the parts, one after the other.
func join(parts []Prepared, payments int) Prepared {
	all := Prepared{make([]ledger.Parties, 0, payments), make([]chain.Hash, 0, payments)}
	for _, part := range parts {
		all.parties, all.leaves = append(all.parties, part.parties...), append(all.leaves, part.leaves...)
	}
	return all
}

// receiptsRoot is chain.ReceiptsRoot for the payments' receipts. It uses up the leaves.
func (p Prepared) receiptsRoot(receipts []chain.Receipt) chain.Hash {
	for i := range receipts {
		if receipts[i].Outcome != chain.Paid {
			p.leaves[i] = receipts[i].Leaf()
		}
	}
	return chain.NewTree(p.leaves).Root()
}
