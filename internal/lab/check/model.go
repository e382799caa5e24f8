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
)

// An account numbers an address that the genesis or any payment has named.
type account uint32

// A model is the ledger's rules at their plainest: no undo, and no forgetting.
type model struct {
	addresses []chain.Address
	balances  []chain.Amount
	// nonces counts the settled transfers of the accounts that have any.
	nonces map[account]uint64
	// opened lists the accounts that exist, in the order of their opening.
	opened []account
	exists []bool
	// ranks holds each account's place in opened, unless that is its number.
	ranks map[account]account
	// governance is what acts have left, and first what the genesis gives.
	governance, first *chain.Governance

	// The genesis's accounts come first, sorted. A map of millions would take seconds to fill,
	// so starts says where those with each two-byte prefix begin, and later and others find the rest.
	opening []chain.Amount
	starts  [1<<16 + 1]account
	later   laterAccounts
	others  map[chain.Address]account
}

// A row of the accounts file is an address and a balance.
const rowSize = 20 + 8

func newModel(g *chain.Genesis, file []byte, later []*history.Later) (*model, error) {
	if !g.HasFile(sha256.Sum256(file)) || len(file)%rowSize != 0 || uint64(len(file)/rowSize) != g.Accounts {
		return nil, fmt.Errorf("%w: the chain is not preceded by the opening accounts that the genesis names", ErrIncomplete)
	}
	m := &model{addresses: make([]chain.Address, 0, g.Accounts), others: map[chain.Address]account{}, first: g.OpeningGovernance()}
	var total, overflows, carry uint64
	for row := range slices.Chunk(file, rowSize) {
		address, balance := chain.Address(row), binary.BigEndian.Uint64(row[20:])
		total, carry = bits.Add64(total, balance, 0)
		overflows += carry
		m.addresses, m.opening = append(m.addresses, address), append(m.opening, chain.Amount(balance))
		m.starts[prefix(address)+1]++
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
	m.balances, m.exists = make([]chain.Amount, len(m.addresses)), make([]bool, len(m.addresses))
	m.rewind()
	return m, nil
}

func prefix(address chain.Address) int { return int(binary.BigEndian.Uint16(address[:])) }

func compareAddresses(a, b chain.Address) int { return bytes.Compare(a[:], b[:]) }

// number returns an address's number, and gives it one if it has none.
func (m *model) number(address chain.Address) account {
	start, end := m.starts[prefix(address)], m.starts[prefix(address)+1]
	if i, found := slices.BinarySearchFunc(m.addresses[start:end], address, compareAddresses); found {
		return start + account(i)
	}
	if number, found := m.findLater(address); found {
		return number
	}
	number, known := m.others[address]
	if !known {
		number = account(len(m.addresses))
		m.others[address] = number
		m.addresses, m.balances, m.exists = append(m.addresses, address), append(m.balances, 0), append(m.exists, false)
	}
	return number
}

// decide returns what a payment must do at a place. For an act, it also notes the state that follows.
func (m *model) decide(p *payment, at chain.Place, settled bool) (outcome chain.Outcome, reason chain.Reason) {
	switch {
	case p.act == nil && p.amount > 0 && m.addresses[p.payee] == chain.Address{}:
		return chain.Void, 0
	case p.transfer && (!m.exists[p.payer] || p.nonce != m.nonces[p.payer]):
		return chain.Void, 0
	case !p.transfer && (p.amount == 0 && p.act == nil || !p.expiry.Allows(at.Slot)):
		return chain.Void, 0
	case settled:
		return chain.Duplicate, 0
	case p.act != nil:
		p.act.after, outcome, reason = m.governanceAfter(p, at)
		return outcome, reason
	}
	if reason := m.obstacle(p, at.Seq); reason != 0 {
		return chain.Declined, reason
	}
	return chain.Paid, 0
}

// obstacle returns why the accounts do not let a payment's amount move in partial block seq, or zero.
func (m *model) obstacle(p *payment, seq uint64) chain.Reason {
	const partialsPerDay = 864_000
	reserve := m.governance.Reserve
	// The accounts of the genesis need no reserve, and nor do this many of those that were opened first.
	free := uint64(len(m.opening)) + uint64(m.governance.FreeAccountsPerDay)*(partialsPerDay+seq)/partialsPerDay
	switch {
	case p.amount == 0:
	case p.debits() && p.amount > m.balances[p.payer]:
		return chain.InsufficientFunds
	case p.debits() && m.balances[p.payer]-p.amount < reserve && m.rank(p.payer) >= free:
		return chain.PayerReserve
	case p.credits() && !m.exists[p.payee] && p.amount < reserve && uint64(len(m.opened)) >= free:
		return chain.PayeeReserve
	}
	return 0
}

// rank returns how many accounts were opened before one that exists.
func (m *model) rank(number account) uint64 {
	if rank, moved := m.ranks[number]; moved {
		return uint64(rank)
	}
	return uint64(number)
}

func (m *model) apply(p *payment) {
	if p.transfer && p.outcome.Settles() {
		m.nonces[p.payer]++
	}
	if p.act != nil && p.outcome.Settles() {
		m.governance = p.act.after
	}
	if p.outcome != chain.Paid || p.amount == 0 {
		return
	}
	if p.debits() {
		m.balances[p.payer] -= p.amount
	}
	if p.credits() {
		m.balances[p.payee] += p.amount
		m.open(p.payee)
	}
}

func (m *model) open(number account) {
	if !m.exists[number] {
		if rank := account(len(m.opened)); rank != number {
			m.ranks[number] = rank
		}
		m.opened, m.exists[number] = append(m.opened, number), true
	}
}

// rewind goes back to the opening balances.
func (m *model) rewind() {
	clear(m.balances)
	copy(m.balances, m.opening)
	clear(m.exists)
	m.nonces, m.ranks, m.governance = map[account]uint64{}, map[account]account{}, m.first
	m.opened = m.opened[:0]
	for number := range m.opening {
		m.open(account(number))
	}
	m.openLater()
}
