package ledger_test

import (
	"slices"

	"pgregory.net/rapid"

	"kestrel/chain"
)

// A refundTrail is what an index would know of a model's past.
type refundTrail struct {
	originals, refunds []chain.Receipt
	// peaks stand for the chain's ancestors.
	peaks []chain.Hash
	// missed lists the hashes that a payment of this partial block has not found among them. All of its payments have one past, so those stay out.
	missed []chain.Hash
}

func (r *refundTrail) inPast(hash chain.Hash) bool {
	found := slices.Contains(r.peaks, hash)
	if !found {
		r.missed = append(r.missed, hash)
	}
	return found
}

// branch returns a trail that can grow without changing this one.
func (r *refundTrail) branch() refundTrail {
	return refundTrail{slices.Clip(r.originals), slices.Clip(r.refunds), r.peaks, nil}
}

func (r *refundTrail) note(p *chain.Payment, outcome chain.Outcome) {
	switch {
	case outcome != chain.Paid:
	case p.Details.OfRefund():
		r.refunds = append(r.refunds, p.Unexecuted())
	case p.Amount > 0 && p.Act == nil && p.Transfer == nil && !p.IsRefund():
		r.originals = append(r.originals, p.Unexecuted())
	}
}

// evidence returns that for an account's refund in a book, as of the first so many refunds.
func (r *refundTrail) evidence(original chain.Receipt, account chain.Address, book chain.RefundBook, refunds int) *chain.RefundEvidence {
	var tallies chain.Tallies
	for _, each := range r.refunds[:refunds] {
		if swap, _ := each.RefundSwap(); swap.Book.RootKey(each.Payer, each.Refunds) == book.RootKey(account, original.ID) {
			tallies.Add(each.Refunds, each.Amount, each.Reference)
		}
	}
	return &chain.RefundEvidence{Original: original, Path: tallies.Path(original.ID)}
}

// proofOf proves a receipt under the hash of a partial block that has no other.
func proofOf(original chain.Receipt, seq uint64) (*chain.PaidProof, chain.Hash) {
	original.Outcome = chain.Paid
	header := chain.Header{Seq: seq, Part: 1, Count: 1, Receipts: original.Leaf()}
	header.Sign(chain.Hash{}, operator)
	return &chain.PaidProof{Header: header, Leaves: 1}, header.Hash
}

// drawEvidence sets the parties and the amount of a refund that its evidence allows, in a book that may or may not be right.
func (r *refundTrail) drawEvidence(t *rapid.T, p *chain.Purchase) (*chain.RefundEvidence, chain.RefundBook) {
	if len(r.originals) == 0 {
		return nil, chain.RefundBook{}
	}
	original := rapid.SampledFrom(r.originals[max(len(r.originals)-6, 0):]).Draw(t, "original")
	leg := rapid.SampledFrom(slices.Collect(original.Legs())).Draw(t, "leg")
	p.Payer, p.Payee, p.Amount = leg.To, leg.From, leg.Amount/chain.Amount(rapid.IntRange(1, 4).Draw(t, "share"))
	books := []chain.RefundBook{chain.FirstRefundBook, chain.FirstRefundBook, {From: original.Expiry - 1}, {From: original.Expiry + 1}, {Bits: 1}}
	for _, each := range r.refunds {
		if swap, _ := each.RefundSwap(); each.Payer == p.Payer {
			books = append(books, swap.Book)
		}
	}
	book := rapid.SampledFrom(books).Draw(t, "book")
	evidence := r.evidence(original, p.Payer, book, max(len(r.refunds)-rapid.SampledFrom([]int{0, 0, 0, 2}).Draw(t, "behind"), 0))
	if seq := rapid.SampledFrom([]uint64{0, 1, 1, 2}).Draw(t, "proof"); seq > 0 {
		var peak chain.Hash
		if evidence.Paid, peak = proofOf(original, seq); seq == 1 && !slices.Contains(r.missed, peak) {
			r.peaks = append(slices.Clip(r.peaks), peak)
		}
	}
	return evidence, book
}

// drawRefund makes a refund of the kind that version 4 has, if it cannot make one of today's.
func (r *refundTrail) drawRefund(t *rapid.T, p *chain.Payment) {
	if evidence, book := r.drawEvidence(t, &p.Purchase); evidence != nil {
		if refund, err := evidence.Refund(p.Purchase, book); err == nil {
			p.Purchase, _ = refund.WithRefundFence(rapid.SampledFrom([]chain.Fence{0, chain.NoFence, chain.NoFence, chain.NoFence, chain.Withdrawal, 3}).Draw(t, "fence"))
			p.Attach(evidence)
			return
		}
	}
	p.Refunds = chain.ID{1}
}

// drawSeizure returns one that names a payment, and is at times for more than its evidence says, or else nil.
func (r *refundTrail) drawSeizure(t *rapid.T) *chain.Seize {
	var p chain.Purchase
	evidence, book := r.drawEvidence(t, &p)
	seize := &chain.Seize{Case: chain.Case{Account: p.Payer, Reference: "a"}, To: p.Payee, Amount: p.Amount}
	if evidence == nil || evidence.Seize(seize, book) != nil {
		return nil
	}
	seize.Amount += rapid.SampledFrom([]chain.Amount{0, 0, 0, 1}).Draw(t, "excess")
	return seize
}
