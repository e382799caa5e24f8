package check

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"kestrel/chain"
)

// An account numbers an address that the genesis or any payment has named.
type account uint32

// A model is the ledger's rules at their plainest: no undo, and no forgetting.
type model struct {
	numbers   map[chain.Address]account
	addresses []chain.Address
	opening   []chain.Amount
	balances  []chain.Amount
	// opened lists the accounts that exist, in the order of their opening.
	opened []account
	exists []bool
}

// A row of the accounts file is an address and a balance.
const rowSize = 20 + 8

func newModel(g *chain.Genesis, file []byte) (*model, error) {
	if sha256.Sum256(file) != g.AccountsHash || uint64(len(file)) != g.Accounts*rowSize {
		return nil, fmt.Errorf("%w: the chain is not preceded by the opening accounts that the genesis names", ErrIncomplete)
	}
	m := &model{numbers: make(map[chain.Address]account, g.Accounts)}
	var total, overflows uint64
	for row := range slices.Chunk(file, rowSize) {
		balance, carry := binary.BigEndian.Uint64(row[20:]), uint64(0)
		total, carry = bits.Add64(total, balance, 0)
		overflows += carry
		number := m.number(chain.Address(row))
		m.balances[number] = chain.Amount(balance)
	}
	if chain.Amount(total) != g.Supply || overflows > 0 || uint64(len(m.addresses)) != g.Accounts {
		return nil, fmt.Errorf("the opening accounts are not %d that add up to %v", g.Accounts, g.Supply)
	}
	m.opening = slices.Clone(m.balances)
	m.rewind()
	return m, nil
}

func (m *model) number(address chain.Address) account {
	number, known := m.numbers[address]
	if !known {
		number = account(len(m.addresses))
		m.numbers[address] = number
		m.addresses, m.balances, m.exists = append(m.addresses, address), append(m.balances, 0), append(m.exists, false)
	}
	return number
}

// decide returns what a payment must do in a slot.
func (m *model) decide(p *payment, slot chain.Slot, settled bool) chain.Outcome {
	switch {
	case p.amount == 0 || !p.expiry.Allows(slot):
		return chain.Void
	case settled:
		return chain.Duplicate
	case p.amount > m.balances[p.payer]:
		return chain.Declined
	}
	return chain.Paid
}

func (m *model) apply(p *payment) {
	if p.outcome == chain.Paid {
		m.balances[p.payer] -= p.amount
		m.balances[p.payee] += p.amount
		m.open(p.payee)
	}
}

func (m *model) open(number account) {
	if !m.exists[number] {
		m.opened, m.exists[number] = append(m.opened, number), true
	}
}

// rewind goes back to the opening balances.
func (m *model) rewind() {
	clear(m.balances)
	copy(m.balances, m.opening)
	clear(m.exists)
	m.opened = m.opened[:0]
	for number := range m.opening {
		m.open(account(number))
	}
}

func (m *model) balance(address chain.Address) chain.Amount {
	if number, known := m.numbers[address]; known {
		return m.balances[number]
	}
	return 0
}
