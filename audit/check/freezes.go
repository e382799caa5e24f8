package check

import (
	"slices"

	"kestrel/audit/wire"
)

// barred says whether an account is frozen for receiving.
func (m *model) barred(account wire.Bytes) bool {
	return slices.ContainsFunc(m.cases[account], func(c wire.Act) bool { return c.Receiving })
}

// frozen gives the reason why a freeze stops a leg, if one does.
func (m *model) frozen(from, to wire.Bytes) string {
	switch {
	case len(m.cases[from]) > 0:
		return "payer_frozen"
	case m.barred(to):
		return "payee_frozen"
	}
	return ""
}

func (m *model) enactCase(a wire.Act, seq uint64) (reason string) {
	before := m.cases[a.Account]
	isSame := func(c wire.Act) bool { return c.Reference == a.Reference }
	others := slices.DeleteFunc(slices.Clone(before), isSame)
	switch {
	case a.Kind == wire.Freeze && len(others) < 8:
		place := slices.IndexFunc(append(slices.Clip(before), a), isSame)
		m.cases[a.Account] = slices.Insert(others, place, a)
		m.credit(a.Account, 0, seq)
	case len(others) == len(before):
		return "not_allowed"
	case a.Kind == wire.Unfreeze:
		m.cases[a.Account] = others
	default: // A seizure moves money as if the account were not frozen.
		m.cases[a.Account] = nil
		reason = m.move([]wire.Leg{{From: a.Account, To: a.Payee, Amount: a.Amount}}, seq)
		m.cases[a.Account] = before
	}
	return reason
}
