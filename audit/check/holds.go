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
	if reason = cmp.Or(m.frozen(r.Payer, r.Payee), m.cannotPay(r.Payer, terms.Price, r.Seq)); reason == "" {
		m.balances[r.Payer] = append(m.balances[r.Payer], balance{r.Seq, m.balanceAt(r.Payer, r.Seq) - terms.Price})
		m.addHeld(r.Payer, terms.Price, r.Seq)
		m.holds[r.ID] = &openHold{Receipt: r, terms: terms, held: terms.Price}
		m.recordHold(m.holds[r.ID])
	}
	return reason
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
		if taken > h.held || repeats || staysOpen && len(h.captures) == 32 || !h.partsArePaidBy(legs) {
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

// due is the least that a capture of so much must give to a payee.
func (h *openHold) due(payee wire.Bytes, taken uint64) (due uint64) {
	for _, part := range h.terms.Parts {
		if part.Payee == payee {
			high, low := bits.Mul64(part.Amount, min(taken, h.terms.Price))
			if due, _ = bits.Div64(high, low, h.terms.Price); part.Amount%10_000 == 0 {
				due -= due % 10_000
			}
		}
	}
	return due
}

func (h *openHold) partsArePaidBy(legs []wire.Leg) bool {
	return !slices.ContainsFunc(h.terms.Parts, func(part wire.Part) bool {
		due := h.due(part.Payee, wire.Total(legs))
		return due > 0 && !slices.ContainsFunc(legs, func(leg wire.Leg) bool { return leg.To == part.Payee && leg.Amount >= due })
	})
}

// payOut credits the payees of held money, or none.
func (m *model) payOut(h *openHold, legs []wire.Leg, seq uint64) (reason string) {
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
	for _, leg := range legs {
		m.credit(leg.To, leg.Amount, seq)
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
