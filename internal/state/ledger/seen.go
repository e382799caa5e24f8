package ledger

import "kestrel/chain"

// seenAccounts remembers some of the accounts that a run of trials has had to search for, such as the one that gets most fees.
// All of those trials see the same state, so nothing in it goes out of date. A nil one remembers nothing.
type seenAccounts [32]struct {
	address chain.Address
	cell    balanceCell
}

func (s *seenAccounts) find(address *chain.Address) *balanceCell {
	if s == nil {
		return nil
	}
	if e := &s[int(address[0])%len(s)]; e.cell.taken && e.address.Is(address) {
		return &e.cell
	}
	return nil
}

func (s *seenAccounts) note(address *chain.Address, cell balanceCell) {
	if s != nil {
		e := &s[int(address[0])%len(s)]
		e.address, e.cell = *address, cell
	}
}
