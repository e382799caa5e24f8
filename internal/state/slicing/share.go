package slicing

import (
	"runtime"
	"slices"

	"kestrel/chain"
)

// shareLength is how many receipts one processor sorts into slices at a time.
const shareLength = 512

// A share says which slices some neighbouring receipts are in, in their order.
type share struct {
	byAddress []numberedEntry
	byHome    []entry
	// movers are the indexes of the receipts that may have changed a home.
	movers  []uint32
	lookups []lookup
}

// An entry says that a receipt is in a home's slice, and a numberedEntry that it is in one by address.
type entry struct {
	home  ID
	place place
}

type numberedEntry struct {
	place place
	slice byte
}

type lookup struct {
	account chain.Address
	place   place
	hash    uint64
}

// fill notes the accounts that some receipts concern: the payer, the payee and both ends of each leg. The lists skip any repeats.
func (s *share) fill(d *Directory, receipts []chain.Receipt, first int) {
	s.byAddress, s.movers, s.lookups = s.byAddress[:0], s.movers[:0], s.lookups[:0]
	add := func(account *chain.Address, at place) {
		if s.byAddress = append(s.byAddress, numberedEntry{at, account[0]}); d.homes != nil {
			s.lookups = append(s.lookups, lookup{account: *account, place: at})
		}
	}
	for i := first; i < len(receipts); i++ {
		r := &receipts[i]
		place := placeOf(uint32(i), r)
		add(&r.Payer, place)
		add(&r.Payee, place)
		if r.IsPlain() {
			continue
		}
		for leg := range r.Legs() {
			if !leg.From.Is(&r.Payer) {
				add(&leg.From, place)
			}
			if !leg.To.Is(&r.Payee) {
				add(&leg.To, place)
			}
		}
		if _, moves := r.Mover(); moves {
			s.movers = append(s.movers, uint32(i))
		}
	}
}

// findHomes reads all the shards, and then all the cells, before it looks at any. So the cache misses overlap.
func (s *share) findHomes(d *Directory) {
	if s.byHome = s.byHome[:0]; d.homes == nil {
		return
	}
	var sum uint64
	for i := range s.lookups {
		l := &s.lookups[i]
		l.hash = hashAccount(&l.account)
		sum += d.table.shardOf(l.hash).filter[0]
	}
	likely := slices.DeleteFunc(s.lookups, func(l lookup) bool { return !d.table.shardOf(l.hash).mayHave(l.hash) })
	for i := range likely {
		cells := d.table.shardOf(likely[i].hash).cells
		c := &cells[cells.start(likely[i].hash)]
		sum += uint64(c.account[0] + c.home[len(c.home)-1])
	}
	runtime.KeepAlive(sum)
	for i := range likely {
		l, cells := &likely[i], d.table.shardOf(likely[i].hash).cells
		if c := &cells[cells.probe(&l.account, l.hash)]; !c.isFree() {
			s.byHome = append(s.byHome, entry{Home(c.home), l.place})
		}
	}
}
