package ledger

import (
	"runtime"

	"kestrel/chain"
)

// A preview is what can be known of a payment without the payments before it in its partial block. Finding that out is
// most of the work, since it searches every layer and misses the caches. So it is done first, for many payments at once.
type preview struct {
	// sides holds the funds that the payer and the payee have after the parent, if they were resolved.
	sides  [2]balanceCell
	idHash uint32
	// outcome is Void or Duplicate if that is sure already, and otherwise 0.
	outcome chain.Outcome
	expires bool
	// plain says that no rule applies but those of Post, to one leg between two resolved accounts.
	plain bool
	// trial, if not nil, is the effect that the payment would have if it came first.
	trial *effect
	// shortcut, if not nil, comes before all else.
	shortcut *shortcut
}

func (p *preview) flags() chain.Flags { return p.sides[0].flags | p.sides[1].flags }

// distrust has the payment execute in its turn.
func (p *preview) distrust() { p.trial, p.shortcut = nil, nil }

const (
	// previewRun is how many payments take each step of their look-ups together, which lets the cache misses overlap.
	// No payment executes before the first run is ready, so it is no longer than that needs.
	previewRun = 128
	// fewestSpreadRuns is how many runs are worth waking other processors for.
	fewestSpreadRuns = 4
)

// previewInRuns has a function set the previews of so many items, given a run of them and the trials for it.
func (x *execution) previewInRuns(items, perRun int, set func(t *trials, first, end int)) {
	runs, spread := (items+perRun-1)/perRun, x.ledger.sideBySide
	if runs < fewestSpreadRuns {
		spread = inTurn
	}
	for x.previews = resized(x.previews, items); len(x.runs) < runs; {
		x.runs = append(x.runs, new(trials))
	}
	spread(runs, func(run int) {
		t := x.runs[run]
		defer t.release()
		t.reset(x.ledger, x.layer)
		set(t, run*perRun, min((run+1)*perRun, items))
	})
}

// side returns a side of a preview, without its funds.
func (h Hint) side() balanceCell { return balanceCell{taken: h != 0, number: account(h - 1)} }

// set applies the rules that need no state.
func (p *preview) set(r *chain.Receipt, parties Parties, layer *Layer) {
	kind := r.Kind()
	*p = preview{idHash: hashID(&r.ID), expires: kind.Expires()}
	// Expiry comes first, so that no outcome depends on how much has been forgotten yet.
	if kind.Admits(&r.Purchase, layer.Protocol()) != nil || kind.Expires() && !r.Expiry.Allows(layer.slot) {
		p.outcome = chain.Void
	}
	p.plain = kind.Execute == nil && r.IsPlain() && !r.HasSigner() && parties.Payer != 0 && parties.Payee != 0
	p.sides[0], p.sides[1] = parties.Payer.side(), parties.Payee.side()
}

func (p *preview) noteSettled(s *Settlement) {
	if s != nil && p.expires && p.outcome == 0 {
		p.outcome = chain.Duplicate
	}
}

// previewDuplicates is settlement for a run of payments.
func (l *Ledger) previewDuplicates(at *Layer, previews []preview, receipts []chain.Receipt) {
	var hashes [previewRun]uint32
	var room [previewRun]uint16
	var seconds [previewRun]*settlements
	remembered := l.replay.lookUp()
	for i := range previews {
		hashes[i], seconds[i] = previews[i].idHash, remembered[receipts[i].ID.Expiry()]
	}
	var sum uint64
	for layer := at; layer != l.base; layer = layer.below() {
		likely := layer.filter.sift(room[:], hashes[:len(previews)])
		for _, i := range likely {
			sum += layer.settled.places.peek(hashes[i])
		}
		for _, i := range likely {
			previews[i].noteSettled(layer.settled.find(&receipts[i].ID, hashes[i]))
		}
	}
	for i, s := range seconds[:len(previews)] {
		if s != nil {
			sum += s.places.peek(hashes[i])
		}
	}
	for i, s := range seconds[:len(previews)] {
		if s != nil {
			previews[i].noteSettled(s.find(&receipts[i].ID, hashes[i]))
		}
	}
	runtime.KeepAlive(sum)
}

// previewFunds is funds for both sides of a run of payments.
func (l *Ledger) previewFunds(at *Layer, previews []preview) {
	var hashes [2 * previewRun]uint32
	var room [2 * previewRun]uint16
	var found [2 * previewRun]bool
	side := func(i int) *balanceCell { return &previews[i/2].sides[i%2] }
	for i := range 2 * len(previews) {
		hashes[i], found[i] = hashAccount(side(i).number), !side(i).taken
	}
	var sum account
	for layer := at; layer != l.base; layer = layer.below() {
		likely := layer.filter.sift(room[:], hashes[:2*len(previews)])
		for _, i := range likely {
			sum += layer.balances.cells[layer.balances.home(hashes[i])].number
		}
		for _, i := range likely {
			if found[i] {
				continue
			}
			if c := layer.balances.cell(side(int(i)).number, hashes[i]); c.taken {
				*side(int(i)), found[i], hashes[i] = *c, true, 0 // Few filters have that hash.
			}
		}
	}
	runtime.KeepAlive(sum)
	left := 0
	for i := range 2 * len(previews) {
		room[left] = uint16(i)
		left += oneIf(!found[i])
	}
	for _, i := range room[:left] {
		c := side(int(i))
		c.set(l.accounts.funds(c.number))
	}
}
