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

// balances is a hash table of the funds that one layer has changed. It never deletes, which makes it much quicker than a map.
type balances struct {
	// At most two thirds of the cells are in use.
	cells []balanceCell
	used  int
}

type balanceCell struct {
	taken   bool
	flags   chain.Flags
	number  account
	balance chain.Amount
}

func (c *balanceCell) funds() funds { return funds{c.balance, c.flags} }

func (c *balanceCell) set(f funds) { c.balance, c.flags = f.balance, f.flags }

// A payer can choose which accounts to pay, so the multiplier is secret. It decides only where a cell lies.
var multiplier = maphash.String(seed, "balances") | 1

func hashAccount(number account) uint32 {
	high, low := bits.Mul64(uint64(number)*multiplier, multiplier)
	return uint32((high ^ low) >> 32)
}

// reset empties the table, and leaves room for so many accounts.
func (b *balances) reset(room int) { b.cells, b.used = cleared(b.cells, room*3/2+1), 0 }

// reserve makes room for n more accounts. It may move the cells.
func (b *balances) reserve(n int) {
	if 3*(b.used+n) > 2*len(b.cells) {
		b.grow(n)
	}
}

func (b *balances) grow(n int) {
	old := b.cells
	b.cells = make([]balanceCell, 3*(b.used+n))
	for _, c := range old {
		if c.taken {
			*b.cell(c.number, hashAccount(c.number)) = c
		}
	}
}

func (b *balances) home(hash uint32) int { return int(uint64(hash) * uint64(len(b.cells)) >> 32) }

// cell returns the account's cell, or the free one where it belongs.
func (b *balances) cell(number account, hash uint32) *balanceCell {
	for i := b.home(hash); ; i++ {
		if i == len(b.cells) {
			i = 0
		}
		if c := &b.cells[i]; !c.taken || c.number == number {
			return c
		}
	}
}

// claim returns an account's cell, which starts as a copy of this one if it is new. There must be room.
func (b *balances) claim(initial *balanceCell, hash uint32) *balanceCell {
	c := b.cell(initial.number, hash)
	if !c.taken {
		*c = *initial
		b.used++
	}
	return c
}
