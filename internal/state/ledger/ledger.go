// Package ledger owns the balances, the nonces, the records, the replay memory and the governance state, and executes payments and acts on them.
//
// The state at the end of one final block, the base, lives in dense arrays.
// Every later partial block is an immutable Layer on top of it, so undoing one
// is dropping a pointer. Merge moves layers into the base.
//
// The package has no files, clocks or goroutines. Only Merge and Forget change what executions and
// look-ups read. Those may run beside each other and beside Forget, and Merge keeps them out only for moments.
package ledger

import (
	"sync"

	"kestrel/chain"
)

// A Ledger is the state at the end of a final block.
type Ledger struct {
	opening    *Opening
	accounts   accounts
	records    recordLog
	replay     replayMemory
	closing    closing
	base       *Layer
	hashing    hashing
	mark       mark
	sideBySide func(n int, call func(i int))
	// inOrder may be nil. previewing is held to read by each attempt at a run of previews.
	inOrder    InOrder
	previewing sync.RWMutex
	// merging is held while Merge overwrites the base without its caller's lock. Whoever walks a table beside it holds this to read.
	merging sync.RWMutex
	// mergingTo is the latest closing layer that Merge was given, and written counts the layers above the base that it has written.
	mergingTo *Layer
	written   int
}

// New returns the ledger of block 0.
func New(opening *Opening, governance *chain.Governance) *Ledger {
	return &Ledger{
		opening: opening, accounts: newAccounts(opening), sideBySide: inTurn,
		replay: newReplayMemory(),
		base:   &Layer{accounts: opening.Len(), governance: governance},
	}
}

// Spread lets the ledger work on several processors, given a function that makes the calls for 0 to n-1 side by side.
func (l *Ledger) Spread(sideBySide func(n int, call func(i int))) { l.sideBySide = sideBySide }

func inTurn(n int, call func(i int)) {
	for i := range n {
		call(i)
	}
}

// Len returns the number of accounts in the base.
func (l *Ledger) Len() int { return l.accounts.count }

// Base returns the layer that was finalized last.
func (l *Ledger) Base() *Layer { return l.base }

// Balance returns an account's balance after a layer, and whether the account exists there.
func (l *Ledger) Balance(at *Layer, address chain.Address) (chain.Amount, bool) {
	number, ok := l.find(at, address)
	if !ok {
		return 0, false
	}
	return l.funds(at, number).balance, true
}

// Account returns an account's row after a layer, and whether the account exists there.
func (l *Ledger) Account(at *Layer, address chain.Address) (chain.Account, bool) {
	number, ok := l.find(at, address)
	if !ok {
		return chain.Account{Address: address}, false
	}
	return chain.Account{Address: address, Balance: l.funds(at, number).balance, Nonce: l.nonce(at, number)}, true
}

// Settlement says where a purchase was settled, in a layer or before it.
// It knows nothing of a purchase whose expiry the ledger has forgotten, or of a transfer that it has.
func (l *Ledger) Settlement(at *Layer, id chain.ID) (Settlement, bool) {
	return l.settlement(at, &id, hashID(&id))
}

// Forgot reports whether the ledger has let go of the purchases with this expiry.
// It does so once no block after the base could execute them.
func (l *Ledger) Forgot(expiry chain.Expiry) bool { return expiry.LastSlot() <= l.base.slot }

// ForgottenThrough returns the latest expiry that Forget has been through, or that the ledger was loaded without.
func (l *Ledger) ForgottenThrough() chain.Expiry { return l.replay.forgotten }

// Total adds up the base's balances and held money. It reads every account and record, and must not run beside Merge.
func (l *Ledger) Total() (total chain.Amount) {
	for i := range l.accounts.sections {
		for _, balance := range l.accounts.sections[i].balances {
			total += balance
		}
	}
	for _, standing := range l.records.standings {
		total += standing.Held
	}
	return total
}

// Remembered returns the base's replay memory and its paid requests, by rising expiry.
func (l *Ledger) Remembered() []Bucket {
	l.merging.RLock()
	defer l.merging.RUnlock()
	return l.replay.remembered()
}

// Forget lets go of the purchases that no block after the base could execute, and returns them.
// Transfers are forgotten at once, in a bucket that expires chain.Never: their nonces guard them.
func (l *Ledger) Forget() []Bucket {
	l.close()
	return l.replay.forget(l.base.slot)
}

func (l *Ledger) find(at *Layer, address chain.Address) (account, bool) {
	if number, ok := l.accounts.find(&address); ok {
		return number, true
	}
	for layer := at; layer != l.base; layer = layer.below() {
		if number, ok := layer.opened[address]; ok {
			return number, true
		}
	}
	return 0, false
}

func (l *Ledger) funds(at *Layer, number account) funds {
	hash := hashAccount(number)
	for layer := at; layer != l.base; layer = layer.below() {
		if f, ok := layer.funds(number, hash); ok {
			return f
		}
	}
	return l.accounts.funds(number)
}

func (l *Ledger) nonce(at *Layer, number account) uint64 {
	for layer := at; layer != l.base; layer = layer.below() {
		if nonce, ok := layer.nonces[number]; ok {
			return nonce
		}
	}
	return l.accounts.nonce(number)
}

func (l *Ledger) settlement(at *Layer, id *chain.ID, hash uint32) (Settlement, bool) {
	for layer := at; layer != l.base; layer = layer.below() {
		if !layer.filter.mayHave(hash) {
			continue
		}
		if found := layer.settled.find(id, hash); found != nil {
			return *found, true
		}
	}
	if found := l.replay.find(id, hash); found != nil {
		return *found, true
	}
	return Settlement{}, false
}
