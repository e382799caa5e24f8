package check

import (
	"cmp"

	"kestrel/audit/wire"
)

// paidOnce forgets nothing. The ledger forgets a request or a row only once nothing can pay it.
type paidOnce struct {
	paid map[wire.Bytes]bool
	// closes has the second at which each payout does.
	closes map[wire.Bytes]uint64
}

// decideOnce is decide, unless the purchase's request or row has been paid.
func (m *model) decideOnce(r wire.Receipt, legs []wire.Leg, slot uint64) (outcome, reason string) {
	attempt := r.Attempt()
	name, payout := attempt.Request, wire.Bytes("")
	if r.Details.Kind == "payout" {
		name, payout = r.Payer+r.Payee+r.Details.Raw+wire.Bytes(r.Reference), r.Payer+r.Details.Raw[1:17]
	}
	closes := cmp.Or(m.once.closes[payout], slot/2+35*86_400)
	switch {
	case !attempt.Allowed || slot/2 >= closes:
		return "void", ""
	case m.once.paid[name]:
		return "declined", "already_paid"
	}
	if outcome, reason = m.decide(r, legs, slot); outcome == "paid" && name != "" {
		if m.once.paid == nil {
			m.once = paidOnce{map[wire.Bytes]bool{}, map[wire.Bytes]uint64{}}
		}
		if m.once.paid[name], m.hasRecords = true, true; payout != "" {
			m.once.closes[payout] = closes
		}
	}
	return outcome, reason
}
