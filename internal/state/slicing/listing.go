package slicing

import (
	"runtime"
	"slices"
	"sync"

	"kestrel/chain"
)

const (
	// shareLength is how many receipts one processor sorts into slices at a time.
	shareLength = 512
	// leavesPerShare is a power of two, so that a share of the leaves is a subtree.
	leavesPerShare = 64
	// homeBits is how many of their first bits the homes are counted by, which leaves little to sort.
	homeBits = 13
)

// A listing has the places of the receipts in each slice of one partial block. It is reused, so that a validator makes no garbage.
type listing struct {
	// These are by place. They spare the end of the work a cache miss for each receipt.
	hasSigner []bool
	ids       []chain.ID
	signers   []chain.Address

	shares  []share
	entries []entry
	// slices are those that are not empty, and slice 0. The places of slices[i] begin at starts[i].
	slices         []ID
	starts, places []uint32
	digests        []chain.Hash
	leaves         []chain.Hash
}

// A share is what some neighbouring receipts add to a listing.
type share struct {
	// byAddress has a place above the number of a slice.
	byAddress []uint32
	byHome    []entry
	movers    []uint32
	lookups   []lookup
}

type lookup struct {
	account chain.Address
	place   uint32
	hash    uint64
}

// resize keeps what the slice holds, also beyond its length.
func resize[T any](s []T, length int) []T {
	return slices.Grow(s[:cap(s)], max(length-cap(s), 0))[:length]
}

// add fills the shares of the receipts that are new. All the earlier shares are full.
func (l *listing) add(d *Directory, receipts []chain.Receipt, each SideBySide) {
	had, count := len(l.shares), len(receipts)
	l.hasSigner, l.ids, l.signers = resize(l.hasSigner, count), resize(l.ids, count), resize(l.signers, count)
	l.shares = resize(l.shares, (count+shareLength-1)/shareLength)
	each(len(l.shares)-had, func(i int) {
		s, first := &l.shares[had+i], (had+i)*shareLength
		s.fill(l, receipts[:min(first+shareLength, count)], first)
		s.findHomes(d)
	})
}

// finish sorts the receipts into their slices, and returns the moves that they make.
func (l *listing) finish(d *Directory, receipts []chain.Receipt, each SideBySide) []Move {
	l.add(d, receipts, each)
	var movers []uint32
	for i := range l.shares {
		movers = append(movers, l.shares[i].movers...)
	}
	// A move shows in the home that it leaves and in the one that it enters, so each always knows its members.
	moves, last := movesOf(receipts, movers, d.HomeOf), &l.shares[len(l.shares)-1]
	for _, m := range moves {
		for _, home := range [...]ID{Home(m.From), Home(m.To)} {
			if home.IsHome() {
				last.byHome = append(last.byHome, entry{home, m.Place})
			}
		}
	}
	l.listByAddress()
	l.listByHome()
	l.starts = append(l.starts, uint32(len(l.places)))
	l.digests, l.leaves = resize(l.digests, len(l.slices)), resize(l.leaves, len(l.slices))
	return moves
}

func (l *listing) leafShares() int { return (len(l.slices) + leavesPerShare - 1) / leavesPerShare }

// fill notes the accounts that some receipts concern: the payer, the payee and both ends of each leg.
func (s *share) fill(l *listing, receipts []chain.Receipt, first int) {
	s.byAddress, s.movers, s.lookups = s.byAddress[:0], s.movers[:0], s.lookups[:0]
	for i := first; i < len(receipts); i++ {
		r, place, own, ownSlices := &receipts[i], uint32(i), len(s.lookups), len(s.byAddress)
		add := func(account *chain.Address) {
			if listed := place<<8 | uint32(account[0]); !slices.Contains(s.byAddress[ownSlices:], listed) {
				s.byAddress = append(s.byAddress, listed)
			} else if slices.ContainsFunc(s.lookups[own:], func(l lookup) bool { return l.account == *account }) {
				return
			}
			s.lookups = append(s.lookups, lookup{account: *account, place: place})
		}
		add(&r.Payer)
		add(&r.Payee)
		l.ids[i], l.signers[i] = r.ID, r.Signer
		if l.hasSigner[i] = !same(&r.Signer, new(chain.Address)); r.IsPlain() {
			continue
		}
		for leg := range r.Legs() {
			if !same(&leg.From, &r.Payer) {
				add(&leg.From)
			}
			if !same(&leg.To, &r.Payee) {
				add(&leg.To)
			}
		}
		if _, moves := r.Mover(); moves {
			s.movers = append(s.movers, place)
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

func (l *listing) listByAddress() {
	var next [AddressSlices]uint32
	for i := range l.shares {
		for _, listed := range l.shares[i].byAddress {
			next[byte(listed)]++
		}
	}
	l.slices, l.starts = l.slices[:0], l.starts[:0]
	var total uint32
	for n, count := range next {
		if count > 0 || n == 0 {
			l.slices, l.starts = append(l.slices, numbered(byte(n))), append(l.starts, total)
		}
		next[n], total = total, total+count
	}
	l.places = resize(l.places, int(total))
	for i := range l.shares {
		for _, listed := range l.shares[i].byAddress {
			l.places[next[byte(listed)]] = listed >> 8
			next[byte(listed)]++
		}
	}
}

func (l *listing) listByHome() {
	l.sortEntries()
	for i := range l.entries {
		e := &l.entries[i]
		if i == 0 || !same((*chain.Address)(&e.home), (*chain.Address)(&l.entries[i-1].home)) {
			l.slices, l.starts = append(l.slices, e.home), append(l.starts, uint32(len(l.places)))
		} else if e.place == l.entries[i-1].place {
			continue
		}
		l.places = append(l.places, e.place)
	}
}

// sortEntries gathers the shares' entries, by home and then by place.
func (l *listing) sortEntries() {
	total := 0
	for i := range l.shares {
		total += len(l.shares[i].byHome)
	}
	if l.entries = resize(l.entries, total); total == 0 {
		return
	}
	var next [1 << homeBits]uint32
	bucket := func(e *entry) uint16 { return be.Uint16(e.home[:]) >> (16 - homeBits) }
	for i := range l.shares {
		for j := range l.shares[i].byHome {
			next[bucket(&l.shares[i].byHome[j])]++
		}
	}
	var start uint32
	for n, count := range &next {
		next[n], start = start, start+count
	}
	for i := range l.shares {
		for j := range l.shares[i].byHome {
			e := &l.shares[i].byHome[j]
			l.entries[next[bucket(e)]] = *e
			next[bucket(e)]++
		}
	}
	start = 0
	for _, end := range &next {
		if end-start > 1 {
			slices.SortFunc(l.entries[start:end], compareEntries)
		}
		start = end
	}
}

func (l *listing) next(i int) *ID {
	if i+1 < len(l.slices) {
		return &l.slices[i+1]
	}
	return new(ID)
}

var idleBuffers = sync.Pool{New: func() any { return new([]byte) }}

// hashShare sets some of the digests and leaves, and returns those leaves.
func (l *listing) hashShare(n int) []chain.Hash {
	first, end := n*leavesPerShare, min((n+1)*leavesPerShare, len(l.slices))
	sums, buffer := chain.NewSums(), idleBuffers.Get().(*[]byte)
	defer idleBuffers.Put(buffer)
	for i := first; i < end; i++ {
		b := (*buffer)[:0]
		for j, place := range l.places[l.starts[i]:l.starts[i+1]] {
			b = appendListed(b, j == 0, place, l.hasSigner[place], &l.ids[place], &l.signers[place])
		}
		sums.Sum(&l.digests[i], tagListing, b)
		*buffer = b
	}
	sums.Flush()
	for i := first; i < end; i++ {
		sums.Sum(&l.leaves[i], tagSlice, l.slices[i][:], l.next(i)[:], l.digests[i][:])
	}
	sums.Release()
	return l.leaves[first:end]
}
