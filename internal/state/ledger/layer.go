package ledger

import (
	"math/bits"
	"sync"

	"kestrel/chain"
)

// A Layer is what one partial block changed.
type Layer struct {
	// These two are nil once it is merged.
	parent *Layer
	*tables

	seq      uint64
	slot     chain.Slot
	accounts int // how many exist after it
	// stored is the size of all records that have an owner.
	stored uint64
	// swept is the latest record that a sweep has removed, if that is known. No earlier one with a deadline is left.
	swept stored
	// governance is shared with the parent, unless an act has changed it.
	governance *chain.Governance
	// committee is that of the partial block's epoch, which an act may change.
	committee *chain.Committee
	past      *chain.Past
}

// tables holds a layer's changes. Its memory goes to a new layer once those are merged.
type tables struct {
	filter   filter
	balances balances
	settled  settlements
	records  recordChanges
	nonces   map[account]uint64
	opened   map[chain.Address]account
	// addresses lists the opened accounts by number.
	addresses []chain.Address
}

var idleTables = sync.Pool{New: func() any { return new(tables) }}

func newTables(payments int) *tables {
	t := idleTables.Get().(*tables)
	t.filter = cleared(t.filter, filterWords(payments))
	t.balances.reset(2 * payments)
	t.settled.reset(payments)
	t.records.reset()
	clear(t.opened)
	t.nonces, t.addresses = nil, t.addresses[:0]
	return t
}

func filterWords(payments int) int { return 1 << bits.Len(uint(payments/2)) }

// widenFilter makes the filter anew if it is too small for so many payments. The tables grow by themselves.
func (t *tables) widenFilter(payments int) {
	if filterWords(payments) <= len(t.filter) {
		return
	}
	t.filter = cleared(t.filter, filterWords(payments))
	for _, c := range t.balances.cells {
		if c.taken {
			t.filter.add(hashAccount(c.number))
		}
	}
	for i := range t.settled.list {
		t.filter.add(hashID(&t.settled.list[i].ID))
	}
	for _, change := range t.records.list {
		t.filter.add(uint32(change.hash))
	}
}

// resized returns n items with any values, in the slice's memory if they fit.
func resized[S ~[]T, T any](s S, n int) S {
	if n > cap(s) {
		return make(S, n, n+n/4)
	}
	return s[:n]
}

// cleared is like resized, but the items are zero.
func cleared[S ~[]T, T any](s S, n int) S {
	s = resized(s, n)
	clear(s)
	return s
}

func (y *Layer) child(committee *chain.Committee, past *chain.Past, slot chain.Slot, payments int) *Layer {
	return &Layer{
		parent: y, tables: newTables(payments), seq: y.seq + 1, slot: slot, accounts: y.accounts,
		stored: y.stored, swept: y.swept, governance: y.governance.During(committee), committee: committee, past: past,
	}
}

// untouched returns a copy of a new layer that stays empty, and so can be read while the layer is filled.
func (y *Layer) untouched() *Layer {
	empty := *y
	empty.tables = &tables{filter: make(filter, 1)}
	return &empty
}

// Governance returns the state that acts have left after the layer.
func (y *Layer) Governance() *chain.Governance { return y.governance }

// Seq returns the number of the partial block that led here.
func (y *Layer) Seq() uint64 { return y.seq }

// Protocol returns the version under which the layer was executed.
func (y *Layer) Protocol() chain.Protocol { return y.committee.Version() }

// Follows reports whether the layer was executed on top of parent.
func (y *Layer) Follows(parent *Layer) bool { return y.parent == parent }

// below returns the next layer on the way down to the base.
func (y *Layer) below() *Layer {
	if y.parent == nil {
		panic("ledger: the layer does not descend from the final block")
	}
	return y.parent
}

// claim is like balances.claim.
func (t *tables) claim(initial *balanceCell) *balanceCell {
	hash := hashAccount(initial.number)
	t.filter.add(hash)
	return t.balances.claim(initial, hash)
}

func (t *tables) setFunds(number account, f funds) {
	t.balances.reserve(1)
	t.claim(&balanceCell{taken: true, number: number}).set(f)
}

// funds returns an account's funds, if this very layer has them.
func (t *tables) funds(number account, hash uint32) (f funds, found bool) {
	if t.balances.used > 0 && t.filter.mayHave(hash) {
		c := t.balances.cell(number, hash)
		f, found = c.funds(), c.taken
	}
	return f, found
}

func (y *Layer) open(address chain.Address) {
	if y.opened == nil {
		y.opened = map[chain.Address]account{}
	}
	y.opened[address], y.addresses = account(y.accounts), append(y.addresses, address)
	y.setFunds(account(y.accounts), funds{})
	y.accounts++
}
