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
	supply    chain.Amount
	numbers   map[chain.Address]account
	addresses []chain.Address
	opening   []chain.Amount
	balances  []chain.Amount
}

// A row of the accounts file is an address and a balance.
const rowSize = 20 + 8

func newModel(g *chain.Genesis, file []byte) (*model, error) {
	if sha256.Sum256(file) != g.AccountsHash || uint64(len(file)) != g.Accounts*rowSize {
		return nil, fmt.Errorf("%w: the chain is not preceded by the opening accounts that the genesis names", ErrIncomplete)
	}
	m := &model{supply: g.Supply, numbers: make(map[chain.Address]account, g.Accounts)}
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
	return m, nil
}

func (m *model) number(address chain.Address) account {
	number, known := m.numbers[address]
	if !known {
		number = account(len(m.addresses))
		m.numbers[address] = number
		m.addresses, m.balances = append(m.addresses, address), append(m.balances, 0)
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
	}
}

// rewind goes back to the opening balances.
func (m *model) rewind() {
	clear(m.balances)
	copy(m.balances, m.opening)
}

func (m *model) balance(address chain.Address) chain.Amount {
	if number, known := m.numbers[address]; known {
		return m.balances[number]
	}
	return 0
}
