package ledger

import "kestrel/chain"

// Homes yields each account that has a home in the base, with that home's keeper.
func (l *Ledger) Homes(yield func(account, keeper chain.Address) bool) {
	l.merging.RLock()
	defer l.merging.RUnlock()
	for s := range fromTable(l, chain.HomesTable, func(s stored) stored { return s }) {
		if !yield(chain.Address(s.parts()), chain.Address(s.value())) {
			return
		}
	}
}
