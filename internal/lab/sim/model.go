package sim

import (
	"slices"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/reference"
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
// validators, and the next begins only when that is locked.
func (r *record) checkEpoch(p *partial) {
	parent := p.parent
	if p.committee = parent.successors(); !parent.Closes {
		p.next = parent.next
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
	p.ledger.BeginPartial(p.Slot, p.committee.protocol)
	for _, sub := range subs {
		for _, s := range r.include(p, sub).sends {
			receipt := chain.Receipt{ID: s.ID, Purchase: s.Purchase, Signer: s.Signer, Lane: sub.Lane, Transfer: s.Transfer, Act: s.Act}
			receipt.Outcome, receipt.Reason = r.pay(p, s)
			if r.w.hasKeys {
				r.keys.check(r.w, p, &receipt)
			}
			if r.w.hasRefunds && receipt.Outcome == chain.Paid {
				p.paid = append(p.paid, new(receipt))
			}
			if receipt.Outcome.Settles() {
				placed := api.Receipt{Receipt: receipt, Seq: p.Seq, Block: p.Block, Part: p.Part, Index: uint32(len(receipts)), Time: api.TimeOf(p.Slot)}
				r.settlements[s.ID] = append(r.settlements[s.ID], settlement{p, placed})
			}
			receipts = append(receipts, receipt)
		}
	}
	p.ledger.EndPartial(p.Slot, int(p.Count))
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

// openingLedger numbers the accounts as w.addresses does. The crowd's payers share one more number, since none is ever paid.
func (w *world) openingLedger() *reference.Ledger {
	if w.heir != nil {
		return w.heir.ledger()
	}
	number := func(address chain.Address) reference.Account {
		if i := slices.Index(w.addresses, address); i >= 0 {
			return reference.Account(i)
		}
		return allAccounts
	}
	// The idle accounts of the genesis take no part, and are left out.
	opening := slices.DeleteFunc(slices.Clone(w.addresses), func(address chain.Address) bool {
		_, found := w.genesis.Opening.Find(address)
		return !found
	})
	address := func(a reference.Account) chain.Address {
		if a == allAccounts {
			return chain.Address{} // Whoever leaves a home names that.
		}
		return w.addresses[a]
	}
	l := reference.New(number, address, len(opening), w.genesis.Network.OpeningGovernance())
	for _, address := range opening {
		l.Credit(number(address), openingBalance)
	}
	return l
}

func (r *record) pay(p *partial, s *send) (chain.Outcome, chain.Reason) {
	if s.Transfer != nil && r.w.weather == fair && s.Nonce > p.ledger.Nonce(reference.Account(slices.Index(r.w.addresses, s.Payer))) {
		r.w.fail("%v holds transfer %d of %v before its turn, without a fault", p, s.Nonce, s.Payer)
	}
	effect := p.ledger.Decide(&s.Payment, reference.Context{
		Seq: p.Seq, Slot: p.Slot, Protocol: r.w.genesis.Network.Protocol, Settled: r.settlement(s.ID, p) != nil,
		HasSettled: func(id chain.ID) bool { return r.settlement(id, p) != nil },
		Enact: func(act *chain.Act, _, after *chain.Governance) *chain.Governance {
			change := act.Change.(*chain.SetValidators)
			if change.Follows != p.committee.act { // a restart came between
				return nil
			}
			p.next = r.w.operators.drafted(change.Epoch)
			return after
		},
	})
	p.ledger.Apply(&effect)
	r.count(&s.Payment, effect.Outcome)
	r.w.countRepeats(&s.Payment, &effect)
	r.w.countRetail(&s.Payment, &effect)
	r.w.countFreezes(&s.Payment, &effect)
	r.w.reachIf(OddAmount, effect.Reason == chain.OddAmount)
	r.w.reachIf(MovedRest, effect.Outcome == chain.Paid && !s.IsCapture() && s.Amount%max(p.ledger.Governance.Unit, 1) != 0)
	return effect.Outcome, effect.Reason
}

// count notes the rare things that payments have done, so that tests can tell that runs reach them.
func (r *record) count(p *chain.Payment, outcome chain.Outcome) {
	switch reached := r.w.reached; {
	case outcome == chain.Duplicate:
		reached[Duplicate]++
	case p.Transfer != nil && outcome == chain.Void:
		reached[VoidTransfer]++
	case p.Transfer != nil:
		reached[Transfer]++
	case p.Act == nil || p.Act.Kind() == "validators":
	case outcome == chain.Void:
		reached[StaleAct]++
	case outcome == chain.Paid && p.Act.Kind() == "issue":
		reached[Issue]++
	case outcome == chain.Paid && p.Act.Kind() == "redeem":
		reached[Redemption]++
	}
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
