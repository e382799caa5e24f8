package check

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"

	"kestrel/chain"
	"kestrel/internal/lab/history"
)

// laterAccounts are those that a devnet's treasury paid before the first block. Their numbers follow the
// genesis's. The history's word for them is checked like all else, by the state roots.
type laterAccounts struct {
	treasury account
	balance  chain.Amount
	// byPrefix lists them by the first bits of their addresses, and starts says where those with each prefix begin.
	byPrefix []account
	starts   []uint32
	shift    int
}

func (l *laterAccounts) prefix(address chain.Address) uint64 {
	return binary.BigEndian.Uint64(address[:]) >> l.shift
}

func (m *model) addLater(records []*history.Later) error {
	if len(records) == 0 {
		return nil
	}
	l, first, size := &m.later, records[0], len(chain.Address{})
	treasury, found := slices.BinarySearchFunc(m.addresses, first.Treasury, compareAddresses)
	m.addresses = slices.Grow(m.addresses, len(records)*len(first.Addresses)/size)
	for _, record := range records {
		if record.Treasury != first.Treasury || record.Balance != first.Balance || len(record.Addresses)%size != 0 {
			return errors.New("the records of later accounts disagree")
		}
		for address := range slices.Chunk(record.Addresses, size) {
			m.addresses = append(m.addresses, chain.Address(address))
		}
	}
	later := m.addresses[len(m.opening):]
	if !found || first.Balance == 0 || uint64(m.opening[treasury]/first.Balance) < uint64(len(later)) {
		return errors.New("the treasury could not have paid the later accounts")
	}
	prefixBits := bits.Len(uint(len(later)) / 4)
	*l = laterAccounts{account(treasury), first.Balance, make([]account, len(later)), make([]uint32, 1<<prefixBits+1), 64 - prefixBits}
	for _, address := range later {
		l.starts[l.prefix(address)]++
	}
	for i := range l.starts[1:] {
		l.starts[i+1] += l.starts[i]
	}
	for i, address := range later { // Each prefix's end counts down to its start.
		l.starts[l.prefix(address)]--
		l.byPrefix[l.starts[l.prefix(address)]] = account(len(m.opening) + i)
	}
	return nil
}

func (m *model) findLater(address chain.Address) (account, bool) {
	if l := &m.later; l.starts != nil {
		for _, number := range l.byPrefix[l.starts[l.prefix(address)]:l.starts[l.prefix(address)+1]] {
			if m.addresses[number] == address {
				return number, true
			}
		}
	}
	return 0, false
}

func (m *model) openLater() {
	for i := range m.later.byPrefix {
		number := account(len(m.opening) + i)
		m.balances[m.later.treasury] -= m.later.balance
		m.balances[number] = m.later.balance
		m.open(number)
	}
}
