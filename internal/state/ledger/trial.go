package ledger

import (
	"slices"

	"kestrel/chain"
)

// Payments that are not plain are tried side by side, each as if it came first in its partial block. In its turn, a payment whose
// trial still holds only has its effect applied. Any other executes again. So the result is always that of executing them in order.

// trials holds those of one run of payments.
type trials struct {
	execution
	effects []effect
	guessed guesser
	others  seenAccounts
	// shortcuts never moves while previews point into it.
	shortcuts []shortcut
	credits   []credit
	warmer    recordWarmer
}

// reset forgets the earlier trials. The next are made on a layer.
func (t *trials) reset(l *Ledger, on *Layer) {
	t.ledger, t.layer, t.effects, t.shortcuts = l, on, t.effects[:0], t.shortcuts[:0]
	t.arena.reset()
}

func (t *trials) tryPayments(previews []preview, receipts []chain.Receipt) {
	t.guesser, t.seen = &t.guessed, &t.others
	clear(t.others[:])
	t.drawShortcuts(previews, receipts)
	t.warmRecords(previews, receipts)
	for i := range previews {
		r, p := &receipts[i], &previews[i]
		if p.outcome != 0 || p.plain && p.flags() == 0 || p.shortcut != nil && t.completeShortcut(r, p) {
			continue
		}
		if p.shortcut = nil; t.try(r, p) {
			t.keep(p)
		}
	}
	t.guesser, t.seen = nil, nil
	t.guessed.check(t.ledger, t.layer.parent)
}

// try stages a payment, and does not change the layer. It reports whether the payment is paid, and has asked nothing that holds cannot check.
func (t *trials) try(r *chain.Receipt, p *preview) bool {
	kind := r.Kind()
	if kind.Guard != chain.ByID { // Nonces and versions are not staged.
		return false
	}
	t.unsure = false
	outcome, _ := t.stagePayment(kind, r, p)
	return outcome == chain.Paid && t.chargeOwners() == 0 && !t.unsure && !t.replacesDueRecord()
}

func (x *execution) replacesDueRecord() bool {
	return slices.ContainsFunc(x.staged.records, func(r stagedRecord) bool { return r.before.isDue(x.layer.slot) })
}

// keep makes what is staged a preview's trial.
func (t *trials) keep(p *preview) {
	t.effects = append(t.effects, t.effect())
	p.trial = &t.effects[len(t.effects)-1]
	if !t.staged.missed {
		return
	}
	t.arena.absent = append(t.arena.absent, t.staged.absent)
	p.trial.absent = &t.arena.absent[len(t.arena.absent)-1]
	if i := slices.IndexFunc(p.trial.accounts, func(a accountChange) bool { return int(a.before.number) == t.layer.accounts }); i >= 0 {
		p.trial.opened = &p.trial.accounts[i]
	}
}

// applyTrial applies one that holds. Its new account gets the next number, since others may have been opened meanwhile.
func (x *execution) applyTrial(e *effect) {
	if e.opened != nil {
		e.opened.before.number = account(x.layer.accounts)
		x.layer.open(*e.absent)
	}
	x.apply(e)
}

// holds reports whether a payment would have the effect of its trial after the payments that have executed so far.
// No rule forbids with a higher balance what it allows with a lower one.
func (x *execution) holds(e *effect) bool {
	layer := x.layer
	if x.terms() != x.triedOn {
		return false
	}
	if e.absent != nil {
		if _, exists := layer.opened[*e.absent]; exists {
			return false
		}
	}
	if e.opened != nil && x.belowReserve(e.opened.before.number, 0) != x.belowReserve(account(layer.accounts), 0) {
		return false // The free accounts have run out.
	}
	for _, hash := range e.reads {
		if layer.records.mayHave(hash) {
			return false
		}
	}
	for i := range e.accounts {
		a := &e.accounts[i]
		now := layer.balances.cell(a.before.number, hashAccount(a.before.number))
		if now.taken && (now.flags != a.before.flags || now.balance < a.enough) {
			return false
		}
	}
	return true
}

// terms is all that concerns every payment, and that one of them can change.
type terms struct {
	governance *chain.Governance
	freeBytes  uint64
	full       bool
}

func (x *execution) terms() terms {
	g, stored := x.layer.governance, x.layer.stored
	return terms{g, chain.FreeBytes(stored+x.ledger.opening.crowding, g.RecordLimit), stored >= g.RecordLimit.Bytes()}
}
