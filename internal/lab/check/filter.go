package check

import (
	"fmt"
	"slices"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/history"
	"kestrel/internal/lab/reference"
)

// A filter chooses a subscription's receipts.
type filter struct {
	all      bool
	accounts map[account]bool
	share    *api.Share
	// spread are in no share.
	spread []chain.Address
}

func (c *checker) newFilter(p *api.SubscribeParams) filter {
	if p.NoReceipts {
		return filter{}
	}
	f := filter{all: p.Accounts == nil && p.Share == nil, accounts: map[account]bool{}, share: p.Share, spread: p.Spread}
	for _, address := range p.Accounts {
		if number, known := c.model.find(address); known { // No payment names any other.
			f.accounts[number] = true
		}
		if address == (chain.Address{}) {
			f.accounts[reference.Outside] = true
		}
	}
	return f
}

func (c *checker) keeps(f *filter, p *payment) bool {
	for _, leg := range c.legsOf(p) {
		if f.all || f.accounts[leg.From] || f.accounts[leg.To] || f.share != nil && f.shareOf(c.model.address(leg.To)) == f.share.Index {
			return true
		}
	}
	return false
}

// shareOf returns a payee's share, or an index that no share has.
func (f *filter) shareOf(payee chain.Address) uint32 {
	if slices.Contains(f.spread, payee) {
		return f.share.Of
	}
	return api.ShareOf(payee, f.share.Of)
}

type shareKey struct {
	seq    uint64
	of     uint32
	spread string
}

// countKept returns how many of a partial block's payments pass the filter.
// Hundreds of subscribers split the same payments into shares, so those are counted once.
func (c *checker) countKept(f *filter, seq uint64) (count int) {
	if f.share == nil && !f.all {
		return c.countFor(f.accounts, seq)
	}
	if f.share == nil || len(f.accounts) > 0 {
		for _, p := range c.paymentsIn(seq) {
			if c.keeps(f, p) {
				count++
			}
		}
		return count
	}
	return c.shares.get(shareKey{seq, f.share.Of, fmt.Sprint(f.spread)}, func() map[uint32]int {
		counts := map[uint32]int{}
		for _, p := range c.paymentsIn(seq) {
			counted := make([]uint32, 0, 4)
			for _, leg := range c.legsOf(p) {
				if share := f.shareOf(c.model.address(leg.To)); !slices.Contains(counted, share) {
					counts[share], counted = counts[share]+1, append(counted, share)
				}
			}
		}
		return counts
	})[f.share.Index]
}

// countFor is countKept for some accounts. Thousands of sliced nodes' shops each follow a few, so a partial block is sorted by account once.
func (c *checker) countFor(accounts map[account]bool, seq uint64) int {
	if len(accounts) == 0 {
		return 0
	}
	parties := c.parties.get(seq, func() (parties []uint64) {
		for index, p := range c.paymentsIn(seq) {
			for _, leg := range c.legsOf(p) {
				parties = append(parties, uint64(leg.From)<<32|uint64(index), uint64(leg.To)<<32|uint64(index))
			}
		}
		slices.Sort(parties)
		return slices.Clone(slices.Compact(parties)) // Ten minutes of them are gigabytes.
	})
	var kept []uint32
	for a := range accounts {
		for i, _ := slices.BinarySearch(parties, uint64(a)<<32); i < len(parties) && account(parties[i]>>32) == a; i++ {
			kept = append(kept, uint32(parties[i]))
		}
	}
	slices.Sort(kept)
	return len(slices.Compact(kept))
}

// checkReceipts checks that an event shows exactly the chain's receipts that pass its filter, in order.
func (c *checker) checkReceipts(s *stream, e *history.Event) {
	seq := e.Position.Seq
	for i := range e.Receipts {
		r := &e.Receipts[i]
		p := c.compareReceipt(s.node, r, SoundLedger)
		if r.Seq != seq || i > 0 && r.Index <= e.Receipts[i-1].Index || p != nil && !c.keeps(&s.filter, p) {
			c.violate(HonestStream, "a receipt is out of order or outside the filter", "%v got %v in partial block %d", s, r.ID, seq)
		}
	}
	if want := c.countKept(&s.filter, seq); len(e.Receipts) < want {
		c.violate(HonestStream, "a stream left out receipts", "%v got %d of %d in partial block %d", s, len(e.Receipts), want, seq)
	}
}
