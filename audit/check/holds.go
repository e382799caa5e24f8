package check

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"

	"kestrel/audit/wire"
)

// An openHold has been placed, and has been neither closed nor swept.
type openHold struct {
	wire.Receipt
	terms wire.Sale
	held  uint64
	// unit is the chain's when it was placed.
	unit uint64
	// captures are those that have kept it open.
	captures []wire.Receipt
}

// decide gives the outcome of a purchase that is allowed, in time and no duplicate.
func (m *model) decide(r wire.Receipt, legs []wire.Leg, slot uint64) (outcome, reason string) {
	switch r.Details.Kind {
	case "hold":
		reason = m.placeHold(r, slot)
	case "capture", "release":
		terms := r.Sale()
		if _, used := m.settled[terms.Hold]; !used && slot < 2*uint64(binary.BigEndian.Uint32([]byte(terms.Hold))) {
			return "void", ""
		}
		reason = m.useHold(r, legs, slot)
	default:
		reason = m.move(legs, r.Seq)
	}
	if reason != "" {
		return "declined", reason
	}
	return "paid", ""
}

func (m *model) placeHold(r wire.Receipt, slot uint64) (reason string) {
	terms := r.Sale()
	if 2*terms.Deadline <= slot {
		return "hold_closed"
	}
	if reason = cmp.Or(m.frozen(r.Payer, r.Payee), m.odd(terms.Price, terms.Parts...), m.cannotPay(r.Payer, terms.Price, r.Seq), m.cannotCapture(r)); reason == "" {
		m.balances[r.Payer] = append(m.balances[r.Payer], balance{r.Seq, m.balanceAt(r.Payer, r.Seq) - terms.Price})
		m.addHeld(r.Payer, terms.Price, r.Seq)
		m.holds[r.ID] = &openHold{Receipt: r, terms: terms, held: terms.Price, unit: m.unit()}
		m.recordHold(m.holds[r.ID])
	}
	return reason
}

// cannotCapture gives the reason why the payees of a new hold could not have all of it, if there is one.
func (m *model) cannotCapture(r wire.Receipt) string {
	legs := []wire.Leg{{To: r.Payee, Amount: r.Sale().Price}}
	for _, part := range r.Sale().Parts {
		legs[0].Amount -= part.Amount
		legs = append(legs, wire.Leg{To: part.Payee, Amount: part.Amount})
	}
	if len(legs) > 1 && len(m.cases[r.Payee]) > 0 {
		return "payee_frozen"
	}
	return m.cannotPayOut(&openHold{Receipt: r}, legs, r.Seq)
}

// holdFor returns the open hold that a capture or a release may use, or nil.
func (m *model) holdFor(r wire.Receipt, slot uint64) *openHold {
	h := m.holds[r.Sale().Hold]
	if h == nil || 2*h.terms.Deadline <= slot || h.Payer != r.Sale().From || h.Payee != r.Payee {
		return nil
	}
	return h
}

func (m *model) useHold(r wire.Receipt, legs []wire.Leg, slot uint64) (reason string) {
	terms, taken := r.Sale(), wire.Total(legs)
	h := m.holdFor(r, slot)
	if h == nil {
		return "hold_closed"
	}
	staysOpen := terms.KeepOpen && taken < h.held
	if taken > 0 {
		repeats := slices.ContainsFunc(h.captures, func(c wire.Receipt) bool { return c.Reference == r.Reference })
		if taken > h.held || repeats || staysOpen && len(h.captures) == 32 || !inUnits(h.unit, taken, terms.Parts) || !h.partsArePaidBy(terms, taken) {
			return "capture_mismatch"
		}
		if reason = m.payOut(h, legs, r.Seq); reason != "" {
			return reason
		}
	}
	m.addHeld(h.Payer, -taken, r.Seq)
	if h.held, h.captures = h.held-taken, append(h.captures, r); staysOpen {
		m.recordHold(h)
	} else {
		m.release(h, r.Seq)
	}
	return ""
}

// due is what the next capture, of so much, owes a payee, if that has a part.
func (h *openHold) due(payee wire.Bytes, taken uint64) (due uint64, hasPart bool) {
	price, from := h.terms.Price, h.terms.Price-h.held
	to := from + min(taken, h.held)
	for _, part := range h.terms.Parts {
		before, after := earned(part.Amount, price, from, h.unit), earned(part.Amount, price, to, h.unit)
		if part.Payee == payee {
			return after - before, true
		}
		price, from, to = price-part.Amount, from-before, to-after
	}
	return 0, false
}

func earned(part, price, captured, unit uint64) uint64 {
	if part%10_000 == 0 && price%10_000 == 0 {
		unit = max(unit, 10_000)
	}
	high, low := bits.Mul64(part, captured/unit)
	units, remainder := bits.Div64(high, low, price)
	if remainder >= price-part { // The next unit is the part's too.
		return units*unit + captured%unit
	}
	return units * unit
}

func (h *openHold) partsArePaidBy(capture wire.Sale, taken uint64) bool {
	for _, part := range capture.Parts {
		if _, named := h.due(part.Payee, taken); !named && !capture.Raises(part.Payee) {
			return false
		}
	}
	return !slices.ContainsFunc(h.terms.Parts, func(part wire.Part) bool {
		var given uint64
		if i := slices.IndexFunc(capture.Parts, func(p wire.Part) bool { return p.Payee == part.Payee }); i >= 0 {
			given = capture.Parts[i].Amount
		}
		due, _ := h.due(part.Payee, taken)
		return given < due || given > due && !capture.Raises(part.Payee)
	})
}

// payOut credits the payees of held money, or none.
func (m *model) payOut(h *openHold, legs []wire.Leg, seq uint64) (reason string) {
	if legs[0].Amount == 0 {
		legs = legs[1:]
	}
	if reason = m.cannotPayOut(h, legs, seq); reason == "" {
		for _, leg := range legs {
			m.credit(leg.To, leg.Amount, seq)
		}
	}
	return reason
}

func (m *model) cannotPayOut(h *openHold, legs []wire.Leg, seq uint64) (reason string) {
	opened := uint64(len(m.later))
	for _, leg := range legs {
		if reason = m.frozen(h.Payer, leg.To); leg.To != h.Payee && len(m.cases[h.Payee]) > 0 {
			reason = "payer_frozen"
		}
		if reason != "" {
			return reason
		}
		if m.balances[leg.To] != nil {
			continue
		}
		if opened++; opened > m.free(seq) && leg.Amount < m.governance().Reserve {
			return "payee_reserve"
		}
	}
	return ""
}

func (m *model) release(h *openHold, seq uint64) {
	m.credit(h.Payer, h.held, seq)
	m.addHeld(h.Payer, -h.held, seq)
	delete(m.holds, h.ID)
	m.remove(holdTable + h.ID)
}

// addHeld adds modulo 2^64.
func (m *model) addHeld(account wire.Bytes, amount, seq uint64) {
	m.held[account] = append(m.held[account], balance{seq, amountAt(m.held[account], seq) + amount})
}
