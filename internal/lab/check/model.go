package check

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"kestrel/chain"
	"kestrel/internal/lab/history"
	"kestrel/internal/lab/reference"
)

// An account numbers an address that the genesis or any payment has named.
type account = reference.Account

// A model is the reference ledger, with the numbers of its accounts.
type model struct {
	*reference.Ledger
	addresses []chain.Address
	// first is the governance state that the genesis gives.
	first *chain.Governance

	// The genesis's accounts come first, sorted. A map of millions would take seconds to fill,
	// so starts says where those with each prefix begin, and later and others find the rest.
	opening    []chain.Amount
	starts     []account
	prefixBits int
	later      laterAccounts
	others     map[chain.Address]account
}

// A row of the accounts file is an address and a balance.
const rowSize = 20 + 8

func newModel(g *chain.Genesis, file []byte, later []*history.Later) (*model, error) {
	if !g.HasFile(sha256.Sum256(file)) || len(file)%rowSize != 0 || uint64(len(file)/rowSize) != g.Accounts {
		return nil, fmt.Errorf("%w: the chain is not preceded by the opening accounts that the genesis names", ErrIncomplete)
	}
	m := &model{addresses: make([]chain.Address, 0, g.Accounts+g.Accounts/8), others: map[chain.Address]account{}, first: g.OpeningGovernance()}
	m.prefixBits = bits.Len64(g.Accounts / 4)
	m.starts = make([]account, 1<<m.prefixBits+1)
	var total, overflows, carry uint64
	for row := range slices.Chunk(file, rowSize) {
		address, balance := chain.Address(row), binary.BigEndian.Uint64(row[20:])
		total, carry = bits.Add64(total, balance, 0)
		overflows += carry
		m.addresses, m.opening = append(m.addresses, address), append(m.opening, chain.Amount(balance))
		m.starts[m.prefix(address)+1]++
	}
	if chain.Amount(total) != g.Supply || overflows > 0 || !slices.IsSortedFunc(m.addresses, compareAddresses) {
		return nil, fmt.Errorf("the opening accounts are not sorted, or do not add up to %v", g.Supply)
	}
	for i := range m.starts[1:] {
		m.starts[i+1] += m.starts[i]
	}
	if err := m.addLater(later); err != nil {
		return nil, err
	}
	m.Ledger = reference.New(m.number, m.address, len(m.opening), m.first)
	m.open()
	return m, nil
}

func (m *model) prefix(address chain.Address) int {
	return int(binary.BigEndian.Uint32(address[:]) >> (32 - m.prefixBits))
}

func compareAddresses(a, b chain.Address) int { return bytes.Compare(a[:], b[:]) }

// find returns an address's number, if it has one.
func (m *model) find(address chain.Address) (account, bool) {
	start, end := m.starts[m.prefix(address)], m.starts[m.prefix(address)+1]
	if i, found := slices.BinarySearchFunc(m.addresses[start:end], address, compareAddresses); found {
		return start + account(i), true
	}
	if number, found := m.findLater(address); found {
		return number, true
	}
	number, known := m.others[address]
	return number, known
}

// number returns an address's number, and gives it one if it has none.
func (m *model) number(address chain.Address) account {
	number, known := m.find(address)
	if !known {
		number = account(len(m.addresses))
		m.others[address] = number
		m.addresses = append(m.addresses, address)
	}
	return number
}

// address is the reverse of number. Receipts give the zero address for what is outside the ledger.
func (m *model) address(number account) chain.Address {
	if number == reference.Outside {
		return chain.Address{}
	}
	return m.addresses[number]
}

// open credits the opening balances, less what the treasury paid to the later accounts.
func (m *model) open() {
	m.Reset(m.first, cap(m.addresses))
	for number, balance := range m.opening {
		if account(number) == m.later.treasury {
			balance -= m.later.balance * chain.Amount(len(m.later.byPrefix))
		}
		m.Credit(account(number), balance)
	}
	for i := range m.later.byPrefix {
		m.Credit(account(len(m.opening)+i), m.later.balance)
	}
}
