package ledger

import (
	"hash/maphash"
	"math/bits"

	"kestrel/chain"
)

// funds is all that a plain payment needs to know of an account.
type funds struct {
	balance chain.Amount
	flags   chain.Flags
}

// balances is a hash table of the balances that one layer has changed. It never deletes, which makes it much quicker than a map.
type balances struct {
	// At most three quarters of the cells are in use, and their number is a power of two.
	cells []balanceCell
	used  int
}

type balanceCell struct {
	taken   bool
	flags   chain.Flags
	number  account
	balance chain.Amount
}

// A payer can choose which accounts to pay, so the multiplier is secret. It decides only where a cell lies.
var multiplier = maphash.String(seed, "balances") | 1

func newBalances(room int) balances {
	return balances{cells: make([]balanceCell, 1<<bits.Len(uint(room*4/3)))}
}

// cell returns the account's cell, or the free one where it belongs.
func (b *balances) cell(number account) *balanceCell {
	high, low := bits.Mul64(uint64(number)*multiplier, multiplier)
	for i := high ^ low; ; i++ {
		if c := &b.cells[i&uint64(len(b.cells)-1)]; !c.taken || c.number == number {
			return c
		}
	}
}

func (b *balances) set(number account, f funds) {
	c := b.cell(number)
	if !c.taken {
		b.used++
	}
	if *c = (balanceCell{true, f.flags, number, f.balance}); 4*b.used > 3*len(b.cells) {
		larger := newBalances(len(b.cells))
		for number, f := range b.all {
			larger.set(number, f)
		}
		*b = larger
	}
}

// all yields the balances in no particular order.
func (b *balances) all(yield func(account, funds) bool) {
	for _, c := range b.cells {
		if c.taken && !yield(c.number, funds{c.balance, c.flags}) {
			return
		}
	}
}
