package sim

import (
	"slices"

	"kestrel/api"
	"kestrel/chain"
)

func (r *record) checkNumbering(p *partial) {
	parent := p.parent
	opens := p.Block == parent.Block+1 && p.Part == 1 && p.Slot > parent.Slot
	continues := p.Block == parent.Block && p.Part == parent.Part+1 && p.Slot == parent.Slot
	if p.Seq != parent.Seq+1 || parent.Closes && !opens || !parent.Closes && !continues {
		r.w.fail("%v cannot follow %v", p, parent)
	}
}

// checkEpoch finds the committee of a new partial block. An epoch ends with the block that changes the
// validators, or where the operators restart the chain, and the next begins only when that is locked.
func (r *record) checkEpoch(p *partial) {
	parent := p.parent
	if p.committee, p.changes = parent.successors(), parent.changes; !parent.Closes {
		p.next = parent.next
	}
	for _, restart := range r.w.restarts.drafted {
		if restart.proven() && restart.next.epoch == p.Term.Epoch() && restart.base == parent {
			p.committee, p.next = restart.next, nil
		}
	}
	switch {
	case p.Term.Epoch() != p.committee.epoch:
		r.w.fail("%v follows %v, but is not of epoch %d", p, parent, p.committee.epoch)
	case p.committee != parent.committee && !r.isLocked(parent):
		r.w.fail("%v begins an epoch before the end of the last is locked", p)
	case !p.committee.has(p.Proposer()):
		r.w.fail("%v is proposed from a vacant seat", p)
	}
}

// execute runs a partial block on the model, from what the wallets sent, and
// checks that its header commits to the same receipts.
func (r *record) execute(p *partial, subs []*chain.SubBlock) {
	receipts := make([]chain.Receipt, 0, p.Count)
	for _, sub := range subs {
		for _, s := range r.include(p, sub).sends {
			receipt := chain.Receipt{ID: s.ID, Purchase: s.Purchase, Lane: sub.Lane, Transfer: s.Transfer, Act: s.Act}
			receipt.Outcome, receipt.Reason = r.pay(p, s)
			if receipt.Outcome.Settles() {
				placed := api.Receipt{Receipt: receipt, Seq: p.Seq, Block: p.Block, Part: p.Part, Index: uint32(len(receipts)), Time: api.TimeOf(p.Slot)}
				r.settlements[s.ID] = append(r.settlements[s.ID], settlement{p, placed})
			}
			receipts = append(receipts, receipt)
		}
	}
	if chain.ReceiptsRoot(receipts) != p.Receipts {
		r.w.fail("the receipts of %v are not the model's: %+v", p, receipts)
	}
}

// include checks that a sub-block is in its place, and holds just what its lane accepted into it, in that order.
func (r *record) include(p *partial, sub *chain.SubBlock) *subBlock {
	b := r.w.wallets.subBlocks[laneMark{sub.Lane, sub.Mark}]
	switch {
	case b == nil || !slices.EqualFunc(b.sends, sub.Payments, (*send).is):
		r.w.fail("%v holds a sub-block %v of v%d that is not what was accepted", p, sub.Mark, sub.Lane)
	case sub.Mark.Compare(p.marks[sub.Lane]) <= 0:
		r.w.fail("%v repeats or reorders sub-block %v of v%d", p, sub.Mark, sub.Lane)
	case p.Slot > b.lastSlot:
		r.w.fail("%v holds sub-block %v of v%d after its last slot", p, sub.Mark, sub.Lane)
	}
	p.marks[sub.Lane], p.subBlocks = sub.Mark, append(p.subBlocks, b)
	return b
}

func (r *record) pay(p *partial, s *send) (chain.Outcome, chain.Reason) {
	payer, payee := slices.Index(r.w.addresses, s.Payer), slices.Index(r.w.addresses, s.Payee)
	switch left := s.Expiry.Time().Sub(p.Slot.Start()); {
	case s.Transfer != nil:
		if !r.takeTurn(p, payer, s.Nonce) {
			return chain.Void, 0
		}
	case left <= 0 || left > chain.MaxLifetime+chain.SlotDuration:
		return chain.Void, 0
	case r.settlement(s.ID, p) != nil:
		r.w.reached[Duplicate]++
		return chain.Duplicate, 0
	case s.Act != nil && movesMoney(s.Act):
		return r.decide(p, s.Act)
	case s.Act != nil && s.Act.Version != p.changes:
		return chain.Void, 0
	case s.Act != nil && s.Act.Change.(*chain.SetValidators).Follows != p.committee.act: // a restart came between
		p.changes++
		return chain.Declined, chain.NotAllowed
	case s.Act != nil:
		p.changes, p.next = p.changes+1, r.w.operators.drafted(s.Act.Change.(*chain.SetValidators).Epoch)
		return chain.Paid, 0
	}
	switch {
	case fromCrowd(s.Payment) || p.balances[payer] < s.Amount:
		return chain.Declined, chain.InsufficientFunds
	case !p.keepsReserve(payer, s.Amount):
		return chain.Declined, chain.PayerReserve
	case !p.accepts(payee, s.Amount):
		return chain.Declined, chain.PayeeReserve
	}
	p.balances[payer] -= s.Amount
	p.credit(payee, s.Amount)
	return chain.Paid, 0
}

// takeTurn uses up a transfer's nonce in the model, if it is the payer's next.
func (r *record) takeTurn(p *partial, payer int, nonce uint64) bool {
	switch {
	case nonce > p.nonces[payer] && r.w.weather == fair:
		r.w.fail("%v holds account %d's transfer %d before its turn, without a fault", p, payer, nonce)
	case nonce != p.nonces[payer] || !p.opened[payer]:
		r.w.reached[VoidTransfer]++
		return false
	}
	r.w.reached[Transfer]++
	p.nonces[payer]++
	return true
}

// settlement returns the receipt that settles a purchase in the chain that ends at tip, or nil.
func (r *record) settlement(id chain.ID, tip *partial) *api.Receipt {
	for _, s := range r.settlements[id] {
		if tip.extends(s.in) {
			return &s.receipt
		}
	}
	return nil
}
