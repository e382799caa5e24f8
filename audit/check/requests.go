package check

import (
	"cmp"

	"kestrel/audit/wire"
)

// paidOnce forgets nothing. The ledger forgets a request or a row only once nothing can pay it.
type paidOnce struct {
	paid    map[wire.Bytes]bool
	payouts map[wire.Bytes]payout
}

type payout struct {
	closes, total uint64
	rows          uint32
}

// decideOnce is decide, unless the purchase's request or row has been paid.
func (m *model) decideOnce(r wire.Receipt, legs []wire.Leg, slot uint64) (outcome, reason string) {
	attempt := r.Attempt()
	name, payoutKey := attempt.Request, wire.Bytes("")
	if r.Details.Kind == "payout" {
		name, payoutKey = r.Payer+r.Payee+r.Details.Raw+wire.Bytes(r.Reference), r.Payer+r.Details.Raw[1:17]
	}
	p := m.once.payouts[payoutKey]
	p.closes = cmp.Or(p.closes, slot/2+35*86_400)
	switch {
	case !attempt.Allowed || slot/2 >= p.closes:
		return "void", ""
	case m.once.paid[name]:
		return "declined", "already_paid"
	}
	if outcome, reason = m.decide(r, legs, slot); outcome == "paid" && name != "" {
		if m.once.paid == nil {
			m.once = paidOnce{map[wire.Bytes]bool{}, map[wire.Bytes]payout{}}
		}
		if m.once.paid[name] = true; payoutKey == "" {
			m.recordRequest(r, attempt, slot)
		} else {
			m.once.payouts[payoutKey] = payout{p.closes, p.total + r.Amount, p.rows + 1}
			m.recordPayoutRow(r, m.once.payouts[payoutKey])
		}
	}
	return outcome, reason
}
