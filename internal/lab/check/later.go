package check

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"runtime"
	"slices"
	"sync"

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
	l.visit(later, func(_ int, prefix uint64) { l.starts[prefix]++ })
	for i := range l.starts[1:] {
		l.starts[i+1] += l.starts[i]
	}
	l.visit(later, func(i int, prefix uint64) { // Each prefix's end counts down to its start.
		l.starts[prefix]--
		l.byPrefix[l.starts[prefix]] = account(len(m.opening) + i)
	})
	return nil
}

// visit makes a call for each address. Each call misses the caches, which for 100 million
// would take one core a minute. So every core takes those with its own range of prefixes.
func (l *laterAccounts) visit(addresses []chain.Address, call func(i int, prefix uint64)) {
	var all sync.WaitGroup
	share := uint64(len(l.starts)/runtime.GOMAXPROCS(0) + 1)
	for first := uint64(0); first < uint64(len(l.starts)); first += share {
		all.Go(func() {
			for i := range addresses {
				if prefix := l.prefix(addresses[i]); prefix-first < share {
					call(i, prefix)
				}
			}
		})
	}
	all.Wait()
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
