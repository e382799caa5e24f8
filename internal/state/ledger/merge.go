package ledger

import (
	"math"
	"runtime"
	"sync"

	"kestrel/chain"
)

// One step of Merge keeps the readers out for a few tenths of a millisecond.
const (
	mergedPerStep = 4096
	// recordWeight is what merging a record or a new account costs, in balances.
	recordWeight = 4
)

// A merger moves one layer into the base, a little at a time. That needs no care
// from readers, since the layer hides all of the base that has been changed so far.
type merger struct {
	layer *Layer
	// These are yet to be merged.
	addresses []chain.Address
	balances  []balanceCell
	settled   []Settlement
	records   recordMerger
}

// Finalize is Merge until it is done, and then Forget.
func (l *Ledger) Finalize(closing *Layer) (forgotten []Bucket) {
	var alone sync.Mutex
	for done := false; !done; {
		done = l.Merge(closing, &alone)
	}
	l.Close() // Whoever finalizes at once keeps no history.
	return l.Forget()
}

// Merge takes a step towards making a layer that closes a block the base, and reports whether it is. It holds the lock,
// which must keep all readers out, while it changes the base. From the first step on, only that layer and those
// above it can be used. Once it is done, Forget must come before Hash or Capture.
func (l *Ledger) Merge(closing *Layer, lock sync.Locker) (done bool) {
	return l.merge(closing, lock, (*merger).step)
}

// MergeQuickly is like Merge, but its step is a whole layer, on several processors. It is for a node that is behind.
func (l *Ledger) MergeQuickly(closing *Layer, lock sync.Locker) (done bool) {
	return l.merge(closing, lock, (*merger).leap)
}

func (l *Ledger) merge(closing *Layer, lock sync.Locker, step func(*merger, *Ledger) (done bool)) (done bool) {
	if closing == l.base {
		return true
	}
	m := &l.merger
	if m.layer == nil {
		next := closing
		for next.below() != l.base {
			next = next.below()
		}
		m.layer, m.addresses, m.balances, m.settled = next, next.addresses, next.balances.cells, next.settled.list
		l.hashing = hashing{}
		m.records.begin(&next.records, next.slot)
	}
	for i := range min(len(m.addresses), mergedPerStep/recordWeight) {
		l.accounts.index.makeRoom(hashAddress(m.addresses[i][:]), lock)
	}
	lock.Lock()
	defer lock.Unlock()
	if step(m, l) {
		for number, nonce := range m.layer.nonces {
			l.accounts.setNonce(number, nonce)
		}
		l.markStandings(m.layer)
		l.noteRequests(m.layer)
		idleTables.Put(m.layer.tables)
		m.layer.parent, m.layer.tables = nil, nil
		l.base, m.layer = m.layer, nil
	}
	return closing == l.base
}

// markStandings brings the accounts in line with the records, once those of the layer above the base are merged.
func (l *Ledger) markStandings(layer *Layer) {
	switch {
	case l.base.governance.MarksStandings():
		for i := range layer.records.list {
			if s := layer.records.at(i); s.table() == chain.StandingTable {
				l.accounts.mark((*chain.Address)(s.parts()), s.orNone() != nil)
			}
		}
	case layer.governance.MarksStandings():
		for address := range l.records.standings {
			l.accounts.mark(address, true)
		}
	}
}

func (m *merger) step(l *Ledger) (done bool) {
	budget := mergedPerStep
	for _, address := range take(&m.addresses, recordWeight, &budget) {
		l.accounts.open(&address)
	}
	l.accounts.merge(take(&m.balances, 1, &budget), 0, 1)
	l.replay.remember(take(&m.settled, 1, &budget))
	m.records.step(&l.records, &budget)
	return budget > 0
}

// leap does all that is left of the layer.
func (m *merger) leap(l *Ledger) (done bool) {
	const shares = 4
	for i := range m.addresses {
		l.accounts.open(&m.addresses[i])
	}
	spread := l.sideBySide
	if len(m.balances) < mergedPerStep {
		spread = inTurn
	}
	spread(2+shares, func(i int) {
		switch i {
		case 0:
			l.replay.remember(m.settled)
		case 1:
			m.records.step(&l.records, new(math.MaxInt32))
		default:
			l.accounts.merge(m.balances, account(i-2), shares)
		}
	})
	m.addresses, m.balances, m.settled = nil, nil, nil
	return true
}

// take cuts as many items off a list as a budget pays for. If any are left, so is none of the budget.
func take[T any](list *[]T, weight int, budget *int) (taken []T) {
	n := min(len(*list), (max(*budget, 0)+weight-1)/weight)
	taken, *list, *budget = (*list)[:n], (*list)[n:], *budget-n*weight
	return taken
}

// merge sets the funds of those cells that are taken, and in one of a power of two of shares. Calls for different shares may run side by side.
func (a *accounts) merge(cells []balanceCell, share, shares account) {
	shift := a.opening.sectionBits + 6 // The tree marks 64 sections in one word.
	var taken [2 * warmRun]balanceCell
	for len(cells) > 0 {
		n := 0
		for ; len(cells) > 0 && n < len(taken); cells = cells[1:] {
			taken[n] = cells[0]
			n += oneIf(cells[0].taken) & oneIf(cells[0].number>>shift&(shares-1) == share)
		}
		var sum chain.Amount
		for _, c := range taken[:n] {
			sum += a.funds(c.number).balance
		}
		runtime.KeepAlive(sum)
		for _, c := range taken[:n] {
			a.setFunds(c.number, c.funds())
		}
	}
}
