package ledger

import (
	"slices"
	"sync/atomic"

	"kestrel/chain"
)

// An account is a row's number. Accounts are numbered in the order of their opening.
type account uint32

// accounts is the table of the base's accounts: first the opening ones, and then the later ones.
//
// It is cut into sections of equal size. So it grows without ever being copied, and
// a checkpoint can be written, sent and checked one section at a time.
type accounts struct {
	opening  *Opening
	count    int
	sections []section
	// index finds the later accounts. The opening ones are sorted, and need none.
	index shardedIndex[account]
	// tree has the sections' roots as its leaves.
	tree merkleTree
	// image, if not nil, is told what each write is about to overwrite.
	image *Image
}

// A section holds the accounts whose numbers differ only in their lowest Opening.sectionBits.
type section struct {
	first    account
	balances []chain.Amount
	// nonces include [chain.StandingMark]. It is nil until one is above zero, so a chain without transfers or records spends nothing on them.
	nonces []uint64
	// flags repeats those of the accounts' standings. It too is nil until one is set.
	flags []chain.Flags
	// later holds the addresses of its later accounts, the first of which is firstLater. It only grows.
	later      []byte
	firstLater account
	// tree has the section's pages as its leaves. It takes no memory until a root is needed.
	tree merkleTree
	// changed has a bit for each row that was written since the ledger was marked, or is nil if the section never was.
	changed []uint64
}

// newSection returns section i as it is at the genesis, with room for all its balances.
func newSection(opening *Opening, i int) section {
	size := opening.sectionSize()
	first := i * size
	opened := min(max(opening.Len()-first, 0), size)
	s := section{first: account(first), balances: make([]chain.Amount, opened, size), firstLater: account(first + opened)}
	for row := range s.balances {
		s.balances[row] = opening.Balance(first + row)
	}
	return s
}

func newAccounts(opening *Opening) accounts {
	a := accounts{opening: opening, count: opening.Len(), sections: make([]section, opening.sectionsFor(opening.Len()))}
	for i := range a.sections {
		a.sections[i] = newSection(opening, i)
	}
	a.tree.plant(len(a.sections))
	return a
}

func (a *accounts) sectionOf(number account) *section {
	return &a.sections[number>>a.opening.sectionBits]
}

func (a *accounts) find(address *chain.Address) (account, bool) {
	if i, ok := a.opening.Find(*address); ok {
		return account(i), true
	}
	return a.index.find(hashAddress(address[:]), func(number account) bool {
		return a.sectionOf(number).laterAddress(number) == *address
	})
}

func (a *accounts) funds(number account) funds {
	s := a.sectionOf(number)
	if s.flags == nil {
		return funds{balance: s.balances[number-s.first]}
	}
	return funds{s.balances[number-s.first], s.flags[number-s.first]}
}

// nonce also takes an account that is open only in some layer.
func (a *accounts) nonce(number account) uint64 {
	if int(number) >= a.count {
		return 0
	}
	s := a.sectionOf(number)
	return s.nonce(int(number-s.first)) &^ chain.StandingMark
}

// open adds an account without money. It takes the next number. The index must have room.
func (a *accounts) open(address *chain.Address, hash uint64) {
	number := account(a.count)
	if a.count++; a.opening.sectionsFor(a.count) > len(a.sections) {
		a.sections = append(a.sections, newSection(a.opening, len(a.sections)))
		a.tree.resize(len(a.sections))
	}
	s := a.sectionOf(number)
	s.later = append(slices.Grow(s.later, (cap(s.balances)-len(s.balances))*addressSize), address[:]...)
	s.balances = append(s.balances, 0)
	if len(s.balances)%chain.PageSize == 1 {
		s.tree.resize(s.pages())
	}
	a.touch(number)
	a.index.add(hash, number)
}

func (a *accounts) setFunds(number account, f funds) {
	s, row := a.touch(number)
	s.balances[row] = f.balance
	s.setFlags(row, f.flags)
}

func (a *accounts) setNonce(number account, nonce uint64) {
	s, row := a.touch(number)
	s.setNonce(row, nonce|s.nonce(row)&chain.StandingMark)
}

func (a *accounts) flipMark(number account) {
	s, row := a.touch(number)
	s.setNonce(row, s.nonce(row)^chain.StandingMark)
}

// touch must come before each change to an account. It returns where the account lies.
func (a *accounts) touch(number account) (s *section, row int) {
	i := int(number >> a.opening.sectionBits)
	s = &a.sections[i]
	row = int(number - s.first)
	if a.image != nil {
		a.image.preserve(i, s, row)
	}
	if s.changed != nil {
		s.changed[row/64] |= 1 << (row % 64)
	}
	s.tree.touch(row / chain.PageSize)
	a.tree.touch(i)
	return s, row
}

func (s *section) laterAddress(number account) chain.Address {
	return chain.Address(s.later[int(number-s.firstLater)*addressSize:])
}

func (s *section) nonce(row int) uint64 {
	if s.nonces == nil {
		return 0
	}
	return atomic.LoadUint64(&s.nonces[row])
}

func (s *section) setNonce(row int, nonce uint64) {
	if s.nonces == nil {
		s.nonces = make([]uint64, cap(s.balances))
	}
	atomic.StoreUint64(&s.nonces[row], nonce)
}

func (s *section) setFlags(row int, flags chain.Flags) {
	if s.flags == nil && flags != 0 {
		s.flags = make([]chain.Flags, cap(s.balances))
	}
	if s.flags != nil {
		s.flags[row] = flags
	}
}

func (s *section) pages() int { return (len(s.balances) + chain.PageSize - 1) / chain.PageSize }

func (s *section) pageRows(page int) (first, end int) {
	return page * chain.PageSize, min((page+1)*chain.PageSize, len(s.balances))
}

func (s *section) address(opening *Opening, row int) *chain.Address {
	if later := row - int(s.firstLater-s.first); later >= 0 {
		return (*chain.Address)(s.later[later*addressSize:])
	}
	return (*chain.Address)(opening.rows[(int(s.first)+row)*RowSize:])
}

func (s *section) page(opening *Opening, i int) (page []chain.Account) {
	for row, end := s.pageRows(i); row < end; row++ {
		page = append(page, chain.Account{
			Address: *s.address(opening, row), Balance: s.balances[row],
			Nonce: s.nonce(row) &^ chain.StandingMark, HasStanding: s.nonce(row) >= chain.StandingMark,
		})
	}
	return page
}
