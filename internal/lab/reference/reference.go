// Package reference is the lab's second opinion on what each payment must do. The ledger's tests,
// the simulator and the checker of histories all compare the product with it.
//
// It states the rules of docs/protocol.md at their plainest, without layers, hints or forgetting. It takes values, hashes
// and signatures from package chain, but never a kind, a leg or a decision: it would then agree with their mistakes.
package reference

import (
	"maps"
	"slices"

	"kestrel/chain"
)

// An Account is the caller's number for an address, whether or not that has been opened. The numbers should be dense.
type Account uint32

// A Ledger is the state after some payments.
type Ledger struct {
	// Governance is what acts have left. The value that it points to never changes.
	Governance *chain.Governance
	// Crowding is counted as bytes of records beside those that there are, so that a test can meet the rule about them.
	Crowding uint64

	number  func(chain.Address) Account
	address func(Account) chain.Address
	// balances and exists are indexed by Account, and end after the last that is open.
	balances []chain.Amount
	exists   []bool
	nonces   map[Account]uint64
	// opened lists the accounts in the order of their opening. The first so many are those of the genesis.
	opened  []Account
	genesis int
	// ranks holds each account's place in opened, unless that is its number.
	ranks map[Account]int

	standings map[Account]chain.Standing
	records   records
	log       recordLog
	prints    settledPrints
	homes     homes
	// refunded adds up the refunds that have been counted. It is a second opinion on the trees, and no part of the state.
	refunded map[refunded]chain.Amount
	// stored is the size of all records that have an owner.
	stored uint64
	// second is that of the latest partial block, or zero.
	second uint32
}

// New returns a ledger without accounts. The first so many that are credited count as those of the genesis.
func New(number func(chain.Address) Account, address func(Account) chain.Address, genesisAccounts int, governance *chain.Governance) *Ledger {
	l := &Ledger{number: number, address: address, genesis: genesisAccounts}
	l.Reset(governance, 0)
	return l
}

// Clone returns a ledger that can go its own way.
func (l *Ledger) Clone() *Ledger {
	c := *l
	c.balances, c.exists, c.opened = slices.Clone(l.balances), slices.Clone(l.exists), slices.Clone(l.opened)
	c.nonces, c.ranks, c.refunded = maps.Clone(l.nonces), maps.Clone(l.ranks), maps.Clone(l.refunded)
	c.standings, c.records, c.log = maps.Clone(l.standings), l.records.clone(), l.log.clone()
	c.prints, c.homes = l.prints.clone(), l.homes.clone()
	return &c
}

// Reset closes all accounts, and keeps room for so many.
func (l *Ledger) Reset(governance *chain.Governance, room int) {
	l.balances, l.exists, l.opened = slices.Grow(l.balances[:0], room), slices.Grow(l.exists[:0], room), slices.Grow(l.opened[:0], room)
	l.Governance, l.nonces, l.ranks, l.refunded = governance, map[Account]uint64{}, map[Account]int{}, map[refunded]chain.Amount{}
	l.standings, l.records, l.log, l.stored, l.second = map[Account]chain.Standing{}, newRecords(), newRecordLog(), 0, 0
	l.prints, l.homes = newSettledPrints(), newHomes()
}

// Exists reports whether an account has been opened.
func (l *Ledger) Exists(a Account) bool { return int(a) < len(l.exists) && l.exists[a] }

// Balance returns what an account has.
func (l *Ledger) Balance(a Account) chain.Amount {
	if int(a) >= len(l.balances) {
		return 0
	}
	return l.balances[a]
}

// Nonce counts an account's settled transfers.
func (l *Ledger) Nonce(a Account) uint64 { return l.nonces[a] }

// Opened lists the accounts in the order of their opening, which is that of the state tree.
func (l *Ledger) Opened() []Account { return l.opened }

// Credit adds to an account under no rule, and opens it if need be.
func (l *Ledger) Credit(a Account, amount chain.Amount) {
	for int(a) >= len(l.exists) {
		l.balances, l.exists = append(l.balances, 0), append(l.exists, false)
	}
	if l.balances[a] += amount; !l.exists[a] {
		if len(l.opened) != int(a) {
			l.ranks[a] = len(l.opened)
		}
		l.opened, l.exists[a] = append(l.opened, a), true
	}
}

// An Effect is what one payment does. It is small, because the checker keeps one for each of millions.
type Effect struct {
	// first is the payment's first leg.
	first Leg
	// rest is nil for a plain payment.
	rest    *rest
	Outcome chain.Outcome
	Reason  chain.Reason
	// ByNonce says that the payment needs its payer's next nonce.
	ByNonce bool
}

type rest struct {
	legs       []Leg
	governance *chain.Governance
	// seizes says that no freeze stops it, and seizesReserves that no storage reserve does.
	seizes, seizesReserves bool
	// fence is put up if the payment is declined.
	fence   *chain.Record
	refunds *refunded
	lasting
}

// A Leg is a movement that a payment asks for.
type Leg struct {
	Amount   chain.Amount
	From, To Account
}

// Outside is where issued money comes from, and where redeemed money goes.
const Outside = ^Account(0)

// Legs yields the payment's legs, whatever its outcome.
func (e *Effect) Legs(yield func(Leg) bool) {
	for i, more := 0, yield(e.first); more && e.rest != nil && i < len(e.rest.legs); i++ {
		more = yield(e.rest.legs[i])
	}
}

// Apply makes the changes that Decide found.
func (l *Ledger) Apply(e *Effect) {
	if e.ByNonce && e.Outcome.Settles() {
		l.nonces[e.first.From]++
	}
	if e.rest != nil && e.rest.governance != nil {
		l.Governance = e.rest.governance
	}
	for leg := range e.Legs {
		if e.Outcome != chain.Paid || leg.Amount == 0 {
			continue
		}
		if e.Captures() {
			l.restate(leg.From, func(s *chain.Standing) { s.Held -= leg.Amount })
		} else if leg.From != Outside {
			l.balances[leg.From] -= leg.Amount
		}
		if e.Holds() {
			l.restate(leg.From, func(s *chain.Standing) { s.Held += leg.Amount })
		} else if leg.To != Outside {
			l.Credit(leg.To, leg.Amount)
		}
	}
	if e.rest != nil && e.rest.refunds != nil && e.Outcome == chain.Paid {
		l.refunded[*e.rest.refunds] += e.first.Amount
	}
	if e.rest != nil && (e.Outcome == chain.Paid || e.rest.governance != nil) { // An act keeps its records even if it is declined.
		l.applyLasting(&e.rest.lasting)
	}
	if e.rest != nil && e.rest.fence != nil && e.Outcome == chain.Declined {
		l.applyWrites([]write{{Record: *e.rest.fence}}, e.rest.slot)
	}
}

// obstacle returns why the accounts do not let all of a payment's legs move in partial block seq, or zero.
func (l *Ledger) obstacle(e *Effect, seq uint64) chain.Reason {
	const partialsPerDay = 864_000
	reserve, done := l.Governance.Reserve, make([]Leg, 0, 4)
	// The accounts of the genesis need no reserve, and nor do this many of those that were opened first.
	free := l.genesis + int(uint64(l.Governance.FreeAccountsPerDay)*(partialsPerDay+seq)/partialsPerDay)
	for leg := range e.Legs {
		if leg.Amount == 0 {
			continue
		}
		if reason := l.freezeOf(e, leg); reason != 0 {
			return reason
		}
		if unit := max(l.Governance.Unit, 1); leg.Amount%unit != 0 && !e.Captures() {
			if funds, _, _ := l.after(done, leg.From); e.Holds() || leg.From == Outside || funds%unit != leg.Amount%unit {
				return chain.OddAmount
			}
		}
		leg = e.ofBalances(leg)
		switch funds, rank, _ := l.after(done, leg.From); {
		case leg.From == Outside:
		case leg.Amount > funds:
			return chain.InsufficientFunds
		case funds-leg.Amount < reserve && rank >= free:
			return chain.PayerReserve
		case !l.keeps(funds-leg.Amount, l.standings[leg.From].Reserves) && (e.rest == nil || !e.rest.seizesReserves):
			return chain.StorageReserve
		}
		if _, rank, exists := l.after(done, leg.To); leg.To != Outside && !exists && leg.Amount < reserve && rank >= free {
			return chain.PayeeReserve
		}
		done = append(done, leg)
	}
	return 0
}

// after describes an account as some legs would leave it. Its rank is how many accounts were opened, or would be, before it.
func (l *Ledger) after(legs []Leg, a Account) (balance chain.Amount, rank int, exists bool) {
	var opened []Account
	balance = l.Balance(a)
	for _, leg := range legs {
		if leg.From == a {
			balance -= leg.Amount
		}
		if leg.To == a {
			balance += leg.Amount
		}
		if leg.To != Outside && !l.Exists(leg.To) && !slices.Contains(opened, leg.To) {
			opened = append(opened, leg.To)
		}
	}
	if rank, moved := l.ranks[a]; moved {
		return balance, rank, true
	}
	if l.Exists(a) {
		return balance, int(a), true
	}
	if i := slices.Index(opened, a); i >= 0 {
		return balance, len(l.opened) + i, true
	}
	return 0, len(l.opened) + len(opened), false
}
