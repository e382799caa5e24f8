package wire

// The kinds of act that concern compliance.
const (
	Compliance = 10
	Freeze     = 11
	Unfreeze   = 12
	Seize      = 13
)

// OnCase says whether the act concerns a case of its Account, which its Reference names.
func (a Act) OnCase() bool { return a.Kind == Freeze || a.Kind == Unfreeze || a.Kind == Seize }

func keyList(keys []Bytes) Bytes {
	list := u32(uint64(len(keys)))
	for _, key := range keys {
		list += key
	}
	return list
}

func (a Act) caseChange() Bytes {
	switch named := a.Account + text(a.Reference); a.Kind {
	case Freeze:
		return named + flag(a.Receiving)
	case Seize:
		return named + a.Payee + u64(a.Amount)
	default:
		return named
	}
}

func (d *decoder) caseChange(a *Act) {
	switch a.Account, a.Reference = d.take(20), string(d.take(int(d.number(1)))); a.Kind {
	case Freeze:
		a.Receiving = d.number(1) == 1
	case Seize:
		a.Payee, a.Amount = d.take(20), d.number(8)
	}
}
