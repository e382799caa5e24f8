package ledger

import (
	"runtime"

	"kestrel/chain"
)

// warmRun is how many payments' memory is fetched at once. It stays in the nearest caches until it is used.
//
// Among millions of accounts each step of a look-up misses the caches, and the next step depends on it. Taking one step for
// many payments lets the misses overlap, provided that the loop is short and does not branch on what it reads.
const warmRun = 64

const cacheLine = 64

// findAll sets the hints of up to 2*warmRun addresses, and to 0 for those without an account.
func (a *accounts) findAll(hints []Hint, addresses []*chain.Address) {
	var later [2 * warmRun]uint8
	var hashes [2 * warmRun]uint64
	n := 0
	a.opening.warm(addresses)
	for i, address := range addresses {
		if number, ok := a.opening.Find(*address); ok {
			hints[i] = Hint(number + 1)
		} else {
			hints[i], later[n], hashes[n], n = 0, uint8(i), hashAddress(address[:]), n+1
		}
	}
	var guessed [2 * warmRun]*chain.Address
	a.index.warm(hashes[:n])
	for j, i := range later[:n] {
		guessed[j] = addresses[i]
		if number, ok := a.index.find(hashes[j], nil); ok {
			s := a.sectionOf(number)
			hints[i], guessed[j] = Hint(number+1), s.address(a.opening, int(number-s.first))
		}
	}
	var sum byte
	for _, address := range guessed[:n] {
		sum += address[0] + address[addressSize-1]
	}
	runtime.KeepAlive(sum)
	for j, i := range later[:n] {
		if *guessed[j] != *addresses[i] { // Another address has the same hash.
			hints[i] = a.hint(addresses[i])
		}
	}
}

func (a *accounts) hint(address *chain.Address) Hint {
	if number, ok := a.find(address); ok {
		return Hint(number + 1)
	}
	return 0
}

// warm only reads.
func (o *Opening) warm(addresses []*chain.Address) {
	if len(o.rows) == 0 {
		return
	}
	var firsts [2 * warmRun]uint32
	for i, address := range addresses {
		firsts[i] = o.starts[o.prefix(address[:])]
	}
	var sum byte
	for _, first := range firsts[:len(addresses)] {
		// A prefix has two to four rows on average, and a cache line holds two.
		at, last := int(first)*RowSize, len(o.rows)-1
		sum += o.rows[min(at, last)] + o.rows[min(at+2*RowSize, last)] + o.rows[min(at+4*RowSize, last)]
	}
	runtime.KeepAlive(sum)
}

// warmRows reads both ends of the parties' addresses, as far as those are opening accounts.
func (o *Opening) warmRows(parties []Parties) {
	if len(o.rows) == 0 {
		return
	}
	var sum byte
	last := Hint(o.Len() - 1)
	for _, p := range parties {
		payer, payee := o.address(int(min(p.Payer-1, last))), o.address(int(min(p.Payee-1, last)))
		sum += payer[0] + payer[addressSize-1] + payee[0] + payee[addressSize-1]
	}
	runtime.KeepAlive(sum)
}
