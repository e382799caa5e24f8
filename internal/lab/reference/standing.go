package reference

import (
	"cmp"
	"math/bits"

	"kestrel/chain"
)

// lasting is what a payment does beside moving balances.
type lasting struct {
	// holds and captures say that the legs' money goes to, or comes from, the held part of the accounts that it leaves.
	holds, captures bool
	releases        []Leg
	flags           map[Account]chain.Flags
	opens           []Account
	writes          []write
	slot            chain.Slot
	// limited says that the key which signed it may tie up only two reserves.
	limited bool
}

func (e *Effect) more() *rest {
	if e.rest == nil {
		e.rest = new(rest)
	}
	return e.rest
}

// Hold makes the payment's legs credit nobody: their money stays with its owner, and is held.
func (e *Effect) Hold() { e.more().holds = true }

// Holds reports whether Hold was called.
func (e *Effect) Holds() bool { return e.rest != nil && e.rest.holds }

// Capture makes the payment's legs take held money.
func (e *Effect) Capture() { e.more().captures = true }

// Captures reports whether Capture was called.
func (e *Effect) Captures() bool { return e.rest != nil && e.rest.captures }

// Release has the payment move held money back to its account's balance, if it is paid.
func (e *Effect) Release(a Account, amount chain.Amount) {
	e.more().releases = append(e.more().releases, Leg{amount, a, a})
}

// Open has the payment open an account without a reserve, if it is paid.
func (e *Effect) Open(a Account) { e.more().opens = append(e.more().opens, a) }

// SetFlags has the payment set an account's flags, all but chain.KeepsReserves, if it is paid.
func (e *Effect) SetFlags(a Account, flags chain.Flags) {
	if e.more().flags == nil {
		e.rest.flags = map[Account]chain.Flags{}
	}
	e.rest.flags[a] = flags
}

// Standing returns what the ledger knows of an account beyond its row.
func (l *Ledger) Standing(a Account) chain.Standing { return l.standings[a] }

// Row returns an account as its page has it.
func (l *Ledger) Row(a Account) chain.Account {
	_, stands := l.standings[a]
	return chain.Account{Address: l.address(a), Balance: l.Balance(a), Nonce: l.Nonce(a), HasStanding: stands && l.Governance.MarksStandings()}
}

// Flags returns an account's flags.
func (l *Ledger) Flags(a Account) chain.Flags { return l.standings[a].Flags }

// Held returns the money that an account owns beside its balance.
func (l *Ledger) Held(a Account) chain.Amount { return l.standings[a].Held }

func (l *Ledger) restate(a Account, change func(*chain.Standing)) {
	s := l.standings[a]
	change(&s)
	if s.Flags &^= chain.KeepsReserves; s.Reserves > 0 {
		s.Flags |= chain.KeepsReserves
	}
	if l.standings[a] = s; s == (chain.Standing{}) {
		delete(l.standings, a)
	}
	address := l.address(a)
	l.log.note(write{chain.Record{Key: chain.StandingTable.Key(address[:]), Value: s.Append(nil)}, s == chain.Standing{}})
}

func (l *Ledger) applyLasting(e *lasting) {
	for _, a := range e.opens {
		l.Credit(a, 0)
	}
	for _, release := range e.releases {
		l.balances[release.To] += release.Amount
		l.restate(release.From, func(s *chain.Standing) { s.Held -= release.Amount })
	}
	for a, flags := range e.flags {
		l.restate(a, func(s *chain.Standing) { s.Flags = flags })
	}
	for a, c := range l.charges(e) {
		l.stored += c.stored - l.standings[a].Stored
		l.restate(a, func(s *chain.Standing) { s.Stored, s.Reserves = c.stored, c.reserves })
	}
	l.applyWrites(e.writes, e.slot)
}

// A charge is what an account's records come to after a payment.
type charge struct {
	stored   uint64
	reserves uint32
	// grows says that the account must be able to afford that.
	grows bool
}

func (l *Ledger) charges(e *lasting) map[Account]charge {
	if len(e.writes) == 0 {
		return nil
	}
	gains := map[chain.Address]int{}
	for _, w := range e.writes {
		old := l.records.byKey[w.Key] // If there is none, nobody owns it.
		if gains[old.Owner] -= sizeOf(old); !w.deletes {
			gains[w.Owner] += sizeOf(w.Record)
		}
	}
	charges := map[Account]charge{}
	for owner, gain := range gains {
		if owner == (chain.Address{}) || gain == 0 {
			continue
		}
		was := l.standings[l.number(owner)]
		c := charge{stored: was.Stored + uint64(gain), grows: gain > 0}
		if c.reserves = l.reservesFor(c.stored); !c.grows {
			c.reserves = min(c.reserves, was.Reserves)
		}
		charges[l.number(owner)] = c
	}
	return charges
}

func (l *Ledger) reservesFor(stored uint64) uint32 {
	const kib, mib = 1 << 10, 1 << 20
	free := uint64(16 * mib)
	for total := l.stored + l.Crowding; free > 0 && total >= l.recordLimit()/64; total -= l.recordLimit() / 64 {
		free /= 2
	}
	if stored <= free || l.Governance.Reserve == 0 {
		return 0
	}
	return uint32(1 + (stored-free-1)/(2*kib))
}

func (l *Ledger) keeps(balance chain.Amount, reserves uint32) bool {
	overflow, least := bits.Mul64(uint64(reserves), uint64(l.Governance.Reserve))
	return overflow == 0 && uint64(balance) >= least
}

// checkStorage declines a payment whose records or flags are for an account that does not exist, or cannot afford them.
func (l *Ledger) checkStorage(p *chain.Payment, at Context, e *Effect) {
	if e.rest == nil {
		return
	}
	if e.rest.slot = at.Slot; e.Outcome != chain.Paid {
		return
	}
	var obstacle chain.Reason
	for a, c := range l.charges(&e.rest.lasting) {
		bound := e.rest.limited || at.Protocol.Rules().BoundsReservesByOthers && a != l.number(p.Payer)
		overreaches := bound && c.reserves > 2 && c.reserves > l.standings[a].Reserves
		if balance, exists := l.afterAll(e, a); !exists {
			obstacle = chain.InsufficientFunds
		} else if c.grows && obstacle == 0 && (!l.keeps(balance, c.reserves) || l.stored >= l.recordLimit() || overreaches) {
			obstacle = chain.StorageReserve
		}
	}
	for a := range e.rest.flags {
		if _, exists := l.afterAll(e, a); !exists {
			obstacle = chain.InsufficientFunds
		}
	}
	e.conclude(obstacle)
}

func (l *Ledger) recordLimit() uint64 { return cmp.Or(uint64(l.Governance.RecordLimit), 8<<30) }

// afterAll describes an account as a paid payment leaves it.
func (l *Ledger) afterAll(e *Effect, a Account) (balance chain.Amount, exists bool) {
	var moves []Leg
	for leg := range e.Legs {
		if leg.Amount > 0 {
			moves = append(moves, e.ofBalances(leg))
		}
	}
	for _, release := range e.rest.releases {
		moves = append(moves, Leg{release.Amount, Outside, release.To})
	}
	for _, opened := range e.rest.opens {
		moves = append(moves, Leg{0, Outside, opened})
	}
	balance, _, exists = l.after(moves, a)
	return balance, exists
}

// ofBalances returns what a leg does to balances, for which held money is outside.
func (e *Effect) ofBalances(leg Leg) Leg {
	if e.Holds() {
		leg.To = Outside
	}
	if e.Captures() {
		leg.From = Outside
	}
	return leg
}
