package slicing

import (
	"runtime"
	"slices"
	"sync"

	"kestrel/chain"
)

// SideBySide makes the calls for 0 to n-1, perhaps at once, and returns when all have.
type SideBySide func(n int, call func(i int))

const (
	// shareLength is how many receipts one processor sorts into slices at a time.
	shareLength = 512
	// leavesPerShare is a power of two, so that a share of the leaves is a subtree.
	leavesPerShare = 128
	// homeBits is how many of their first bits the homes are counted by, which leaves little to sort.
	homeBits = 13
)

// A listing has the places of the receipts in each slice of one partial block. It is reused, so that a validator makes no garbage.
type listing struct {
	receipts  []chain.Receipt
	hasSigner []bool
	shares    []share
	entries   []entry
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

var idleListings = sync.Pool{New: func() any { return new(listing) }}

// Commit returns the extension of the header of the next partial block, whose payments have executed, and the directory after it.
func (d *Directory) Commit(seq uint64, receipts []chain.Receipt, each SideBySide) (extension chain.Hash, next *Directory) {
	if len(receipts) == 0 {
		return (&roots{homes: d.homes.root()}).extension(), d
	}
	l := idleListings.Get().(*listing)
	defer idleListings.Put(l)
	next = d.after(seq, l.fill(d, receipts, each), each)
	subtrees := make([]chain.Hash, (len(l.slices)+leavesPerShare-1)/leavesPerShare)
	each(len(subtrees), func(i int) { subtrees[i] = chain.Fold(l.hashShare(i)) })
	l.receipts = nil
	return (&roots{slices: slicesRoot(len(l.slices), chain.Fold(subtrees)), homes: next.homes.root()}).extension(), next
}

// Cut returns every slice of the next partial block, and the directory after it. It fails unless the header commits to them. It keeps the receipts.
func (d *Directory) Cut(f *chain.Frame, each SideBySide) (_ *Cut, next *Directory, _ error) {
	if !chain.Protocol(f.Header.Version).Rules().Slices {
		return nil, nil, ErrNoSlices
	}
	c, next := &Cut{Header: f.Header, Receipts: f.Receipts, Places: make([]uint32, len(f.Receipts))}, d
	for i := range c.Places {
		c.Places[i] = uint32(i)
	}
	if len(f.Receipts) > 0 {
		each(2, func(job int) {
			if job == 0 {
				c.receiptsTree = unpruned(chain.NewTree(chain.Leaves(f.Receipts)))
			} else {
				next = d.after(f.Header.Seq, c.list(d, each), each)
			}
		})
	}
	if c.roots.homes = next.homes.root(); c.roots.extension() != f.Header.Extension {
		return nil, nil, badProof("the slices of partial block %d differ from its header", f.Header.Seq)
	}
	return c, next, nil
}

func (c *Cut) list(d *Directory, each SideBySide) []Move {
	l := idleListings.Get().(*listing)
	defer idleListings.Put(l)
	moves := l.fill(d, c.Receipts, each)
	each((len(l.slices)+leavesPerShare-1)/leavesPerShare, func(i int) { l.hashShare(i) })
	tree, places := chain.NewTree(slices.Clone(l.leaves)), slices.Clone(l.places)
	c.leaves, c.leafCount, c.sliceTree = make([]leaf, len(l.slices)), len(l.slices), unpruned(tree)
	for i := range c.leaves {
		c.leaves[i] = leaf{uint32(i), l.slices[i], *l.next(i), l.digests[i], places[l.starts[i]:l.starts[i+1]]}
	}
	c.roots.slices, l.receipts = slicesRoot(c.leafCount, tree.Root()), nil
	return moves
}

func resize[T any](s []T, length int) []T { return slices.Grow(s[:0], length)[:length] }

// fill sorts the receipts into their slices, and returns the moves that they make.
func (l *listing) fill(d *Directory, receipts []chain.Receipt, each SideBySide) []Move {
	count := (len(receipts) + shareLength - 1) / shareLength
	l.receipts, l.hasSigner, l.shares = receipts, resize(l.hasSigner, len(receipts)), resize(l.shares, count+1)
	each(count, func(i int) {
		l.shares[i].fill(l, i*shareLength, min((i+1)*shareLength, len(receipts)))
		l.shares[i].findHomes(d)
	})
	var movers []uint32
	for i := range count {
		movers = append(movers, l.shares[i].movers...)
	}
	// A move shows in the home that it leaves and in the one that it enters, so each always knows its members.
	moves, last := movesOf(receipts, movers, d.HomeOf), &l.shares[count]
	last.byAddress, last.byHome = last.byAddress[:0], last.byHome[:0]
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

// fill notes the accounts that some receipts concern: the payer, the payee and both ends of each leg.
func (s *share) fill(l *listing, first, end int) {
	s.byAddress, s.movers, s.lookups = s.byAddress[:0], s.movers[:0], s.lookups[:0]
	for i := first; i < end; i++ {
		r, place, own, ownSlices := &l.receipts[i], uint32(i), len(s.lookups), len(s.byAddress)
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
		if l.hasSigner[i] = r.HasSigner(); r.IsPlain() {
			continue
		}
		for leg := range r.Legs() {
			if leg.From != r.Payer {
				add(&leg.From)
			}
			if leg.To != r.Payee {
				add(&leg.To)
			}
		}
		if _, moves := r.Mover(); moves {
			s.movers = append(s.movers, place)
		}
	}
}

// findHomes first reads the cells of a run of accounts, so that the cache misses overlap.
func (s *share) findHomes(d *Directory) {
	if s.byHome = s.byHome[:0]; d.homes == nil {
		return
	}
	var shards [64]shard
	for run := range slices.Chunk(s.lookups, len(shards)) {
		for i := range run {
			run[i].hash = hashAccount(&run[i].account)
			shards[i] = d.table.shardOf(run[i].hash)
		}
		var sum byte
		for i := range run {
			if shards[i] != nil {
				c := &shards[i][shards[i].start(run[i].hash)]
				sum += c.account[0] + c.home[len(c.home)-1]
			}
		}
		runtime.KeepAlive(sum)
		for i := range run {
			if shards[i] == nil {
				continue
			}
			if c := &shards[i][shards[i].probe(&run[i].account, run[i].hash)]; !c.isFree() {
				s.byHome = append(s.byHome, entry{Home(c.home), run[i].place})
			}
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
		if i == 0 || e.home != l.entries[i-1].home {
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
			b = appendListed(b, j == 0, place, l.hasSigner[place], &l.receipts[place])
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
