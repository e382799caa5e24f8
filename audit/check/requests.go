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
	list          wire.Bytes
}

// A payoutRow is what a purchase says of its payout. It is zero for other kinds.
type payoutRow struct {
	payout, name, list, found wire.Bytes
}

func rowOf(r wire.Receipt) payoutRow {
	if r.Details.Kind != "payout" {
		return payoutRow{}
	}
	details := r.Details.Raw[1:]
	name := r.Payer + r.Payee + details[:20] + wire.Join(r.Amount) + wire.Bytes(r.Reference)
	return payoutRow{r.Payer + details[:16], name, details[20:28], details[28:]}
}

// decideOnce is decide, unless the purchase's request or row has been paid.
func (m *model) decideOnce(r wire.Receipt, legs []wire.Leg, slot uint64) (outcome, reason string) {
	attempt, row := r.Attempt(), rowOf(r)
	name, p := cmp.Or(row.name, attempt.Request), m.once.payouts[row.payout]
	p.closes = cmp.Or(p.closes, slot/2+35*86_400)
	switch {
	case !attempt.Allowed || slot/2 >= p.closes:
		return "void", ""
	case m.once.paid[name]:
		return "declined", "already_paid"
	case row.list != p.list && row.found < wire.Join(p.rows): // Numbers of one width compare as their bytes do.
		return "declined", "payout_changed"
	}
	if outcome, reason = m.decide(r, legs, slot); outcome == "paid" && name != "" {
		if m.once.paid == nil {
			m.once = paidOnce{map[wire.Bytes]bool{}, map[wire.Bytes]payout{}}
		}
		if m.once.paid[name] = true; row.payout == "" {
			m.recordRequest(r, attempt, slot)
		} else {
			m.once.payouts[row.payout] = payout{p.closes, p.total + r.Amount, p.rows + 1, row.list}
			m.recordPayoutRow(r, row, m.once.payouts[row.payout])
		}
	}
	return outcome, reason
}
