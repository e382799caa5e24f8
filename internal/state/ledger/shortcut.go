package ledger

import (
	"slices"

	"kestrel/chain"
)

// A shortcut is a payment's [chain.Outline], with all that can be looked up before its turn. It takes the place of staging,
// which costs several times as much. Whatever is unusual in the payment's turn sends it the long way, so the result is the same.
type shortcut struct {
	chain.Outline
	amount, total chain.Amount
	parts         []credit
	// These three are set if it pays a request. Before the layer, no record had the key of the record or of an obstacle.
	record    recordWrite
	obstacles [2]uint64
	// signed says that another key than the payer's first has signed. The preview's trial, if there is one, is then only the use of that key.
	signed bool
}

// A credit has an account's funds after the parent, and what it gets.
type credit struct {
	to     balanceCell
	amount chain.Amount
}

// drawShortcuts gives one to each payment that may need it, and hashes their requests together.
func (t *trials) drawShortcuts(previews []preview, receipts []chain.Receipt) {
	if !slices.ContainsFunc(previews, func(p preview) bool { return !p.plain }) {
		return
	}
	sums := chain.NewSums()
	defer sums.Release()
	t.shortcuts, t.credits = resized(t.shortcuts, len(previews))[:0], t.credits[:0]
	for i := range previews {
		p, next := &previews[i], &t.shortcuts[:len(t.shortcuts)+1][len(t.shortcuts)]
		if p.outcome == 0 && !p.plain && p.sides[0].taken && p.sides[1].taken && p.flags() == 0 && next.Draw(&receipts[i], t.layer.committee, sums) {
			p.shortcut, t.shortcuts = next, t.shortcuts[:len(t.shortcuts)+1]
		}
	}
}

// completeShortcut reports false if the payment must go the long way.
func (t *trials) completeShortcut(r *chain.Receipt, p *preview) bool {
	s, unit, first := p.shortcut, t.layer.governance.Unit, len(t.credits)
	if r.Amount.Odd(unit) != 0 {
		return false
	}
	s.amount, s.total, s.signed = r.Amount, r.Amount, r.HasSigner()
	for i := range s.Parts.Len() {
		part := s.Parts.At(i)
		payee := t.search(&part.Payee)
		if !payee.taken || part.Amount.Odd(unit) != 0 {
			return false
		}
		s.total, t.credits = s.total+part.Amount, append(t.credits, credit{payee, part.Amount}) // The kind's Check has ruled out an overflow.
	}
	if s.parts = t.credits[first:]; s.PaysRequest {
		record := s.Record(r)
		s.record.record = t.arena.encode(&record)
		s.record.hash = t.guessed.note(s.record.record.key(), p)
		fence, cancellation := s.Obstacles(r)
		s.obstacles = [...]uint64{t.guessed.note(fence.Encoded(), p), t.guessed.note(cancellation.Encoded(), p)}
	}
	if s.signed && t.stageAuthority(r, p) {
		t.keep(p)
	}
	return true
}

// stageAuthority stages only the use of a payment's key. It reports whether that is allowed, and has nothing to do with any balance.
func (x *execution) stageAuthority(r *chain.Receipt, p *preview) bool {
	x.begin(r, p)
	x.unsure = false
	if _, denial := chain.UseAuthority(x, r); denial != 0 || x.chargeOwners() != 0 || x.unsure || x.replacesDueRecord() {
		return false
	}
	return !slices.ContainsFunc(x.staged.accounts, func(a stagedAccount) bool { return a.loaded })
}

// takeShortcut sets a payment's result, unless it must go the long way.
func (x *execution) takeShortcut(r *chain.Receipt, p *preview) (outcome chain.Outcome, reason chain.Reason) {
	s, layer := p.shortcut, x.layer
	if layer.governance != x.triedOn.governance || s.PaysRequest && layer.records.mayObstruct(s) {
		return 0, 0
	}
	authority := p.trial
	if s.signed && (authority == nil || !x.holds(authority)) {
		if x.arena.reset(); !x.stageAuthority(r, p) {
			return 0, 0
		}
		x.redone = x.effect()
		authority = &x.redone
	}
	if outcome, reason = x.postShortcut(p); outcome != chain.Paid {
		return outcome, reason
	}
	if s.signed {
		x.apply(authority)
	}
	if s.PaysRequest {
		layer.filter.add(uint32(s.record.hash))
		layer.records.addFresh(s.record.record, s.record.hash)
	}
	return chain.Paid, 0
}

func (c *recordChanges) mayObstruct(s *shortcut) bool {
	return c.mayHave(s.record.hash) || c.mayHaveScarce(s.obstacles[0]) || c.mayHaveScarce(s.obstacles[1])
}
