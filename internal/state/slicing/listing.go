package slicing

import (
	"cmp"
	"crypto/sha256"
	"hash"
	"runtime"
	"slices"

	"kestrel/chain"
)

const (
	// leavesPerShare is a power of two, so that a share of the leaves is a subtree.
	leavesPerShare = 256
	// homeBits is how many of their first bits the homes are found by, which leaves little to search.
	homeBits = 12
)

// A place is a receipt's index in its partial block, plus signed if it has a signer.
type place uint32

const signed place = 1 << 31

func placeOf(index uint32, r *chain.Receipt) place {
	if r.Signer.Is(new(chain.Address)) {
		return place(index)
	}
	return place(index) | signed
}

func (p place) index() uint32 { return uint32(p &^ signed) }

// A list is what one slice's digest covers.
type list struct {
	slice ID
	last  place
	bytes []byte
	// running has been given the first so many bytes, if any.
	hashed  int
	running hash.Hash
}

// longList is how many bytes of a list may wait for the end to be hashed.
const longList = 256

// hashSoFar does most of a long list's hashing while it is in the cache, and before the beat.
func (l *list) hashSoFar() {
	if len(l.bytes)-l.hashed < longList {
		return
	} else if l.running == nil {
		l.running = sha256.New()
	}
	if l.hashed == 0 {
		l.running.Reset()
		l.running.Write(listingTag)
	}
	l.running.Write(l.bytes[l.hashed:])
	l.hashed = len(l.bytes)
}

var listingTag = []byte{byte(tagListing)}

func (l *list) begin(slice ID) { l.slice, l.bytes, l.hashed = slice, l.bytes[:0], 0 }

// add takes the receipts in order, and skips a repeat. The first brings its id, or else whoever is shown a neighbour's digest could guess its places.
func (l *list) add(at place, r *chain.Receipt) {
	if len(l.bytes) == 0 {
		l.bytes = append(l.bytes, r.ID[:]...)
	} else if at == l.last {
		return
	}
	if l.last, l.bytes = at, be.AppendUint32(l.bytes, uint32(at)); at >= signed {
		l.bytes = append(l.bytes, r.Signer[:]...)
	}
}

// appendIndexes appends those of the receipts that were added.
func (l *list) appendIndexes(indexes []uint32) []uint32 {
	for i := len(chain.ID{}); i < len(l.bytes); i += 4 {
		at := place(be.Uint32(l.bytes[i:]))
		if indexes = append(indexes, at.index()); at >= signed {
			i += len(chain.Address{})
		}
	}
	return indexes
}

// A listing has the lists of one partial block. It is reused, so that a validator makes no garbage.
type listing struct {
	// count is how many receipts have been listed.
	count     int
	shares    []share
	byAddress [AddressSlices]list
	byHome    []list
	// buckets have indexes in byHome, in the order of the homes.
	buckets [1 << homeBits][]int32
	// moved has the present homes of the accounts in moves.
	moves []Move
	moved map[chain.Address]chain.Address

	// These have an item for each leaf, once the listing is complete.
	lists           []*list
	digests, leaves []chain.Hash
}

func (l *listing) reset() {
	for n := range l.byAddress {
		l.byAddress[n].begin(numbered(byte(n)))
	}
	for i := range l.byHome {
		bucket := l.bucketOf(&l.byHome[i].slice)
		*bucket = (*bucket)[:0]
	}
	l.count, l.byHome, l.moves, l.moved = 0, l.byHome[:0], nil, nil
}

// resize keeps what the slice holds, also beyond its length.
func resize[T any](s []T, length int) []T {
	return slices.Grow(s[:cap(s)], max(length-cap(s), 0))[:length]
}

// add lists the receipts that are new.
func (l *listing) add(d *Directory, receipts []chain.Receipt, each SideBySide) {
	l.shares = resize(l.shares, (len(receipts)-l.count+shareLength-1)/shareLength)
	each(len(l.shares), func(i int) {
		first := l.count + i*shareLength
		l.shares[i].fill(d, receipts[:min(first+shareLength, len(receipts))], first)
		l.shares[i].findHomes(d)
	})
	for i := range l.shares {
		s := &l.shares[i]
		l.addMoves(s, d, receipts)
		for _, e := range s.byAddress {
			l.byAddress[e.slice].add(e.place, &receipts[e.place.index()])
			l.byAddress[e.slice].hashSoFar()
		}
		for j := range s.byHome {
			e := &s.byHome[j]
			own := l.listOf(&e.home)
			own.add(e.place, &receipts[e.place.index()])
			own.hashSoFar()
		}
	}
	l.count = len(receipts)
}

// addMoves puts each move into the home that it leaves and the one that it enters, so that each always knows its members.
func (l *listing) addMoves(s *share, d *Directory, receipts []chain.Receipt) {
	if len(s.movers) == 0 {
		return
	} else if l.moved == nil {
		l.moved = map[chain.Address]chain.Address{}
	}
	for _, i := range s.movers {
		r := &receipts[i]
		account, _ := r.Mover()
		from, again := l.moved[account]
		if !again {
			from = d.HomeOf(account)
		}
		to := r.HomeAfter(from)
		if to == from {
			continue
		}
		l.moves, l.moved[account] = append(l.moves, Move{account, from, to, i}), to
		for _, home := range [...]ID{Home(from), Home(to)} {
			if home.IsHome() {
				s.byHome = append(s.byHome, entry{home, placeOf(i, r)})
			}
		}
	}
	slices.SortFunc(s.byHome, func(a, b entry) int { return cmp.Compare(a.place.index(), b.place.index()) })
}

func (l *listing) bucketOf(home *ID) *[]int32 {
	return &l.buckets[be.Uint16(home[:])>>(16-homeBits)]
}

func (l *listing) listOf(home *ID) *list {
	bucket := l.bucketOf(home)
	at, found := slices.BinarySearchFunc(*bucket, home, func(i int32, home *ID) int { return compare(&l.byHome[i].slice, home) })
	if !found {
		*bucket, l.byHome = slices.Insert(*bucket, at, int32(len(l.byHome))), resize(l.byHome, len(l.byHome)+1)
		l.byHome[len(l.byHome)-1].begin(*home)
	}
	return &l.byHome[(*bucket)[at]]
}

// complete lists the last receipts, and makes room for the leaves: one for slice 0, and for each other that is not empty. It returns how many shares those make.
func (l *listing) complete(d *Directory, receipts []chain.Receipt, each SideBySide) (shares int) {
	l.add(d, receipts, each)
	l.lists = l.lists[:0]
	for n := range l.byAddress {
		if n == 0 || len(l.byAddress[n].bytes) > 0 {
			l.lists = append(l.lists, &l.byAddress[n])
		}
	}
	for n := 0; n < len(l.buckets) && len(l.byHome) > 0; n++ {
		for _, i := range l.buckets[n] {
			l.lists = append(l.lists, &l.byHome[i])
		}
	}
	l.digests, l.leaves = resize(l.digests, len(l.lists)), resize(l.leaves, len(l.lists))
	return (len(l.lists) + leavesPerShare - 1) / leavesPerShare
}

func (l *listing) next(i int) *ID {
	if i+1 < len(l.lists) {
		return &l.lists[i+1].slice
	}
	return new(ID)
}

// hashShare sets some of the digests and leaves, and returns those leaves.
func (l *listing) hashShare(n int) []chain.Hash {
	first, end, sums := n*leavesPerShare, min((n+1)*leavesPerShare, len(l.lists)), chain.NewSums()
	var touched byte
	for _, own := range l.lists[first:end] { // So the cache misses overlap.
		if len(own.bytes) > 0 {
			touched += own.bytes[0] + own.bytes[len(own.bytes)-1]
		}
	}
	runtime.KeepAlive(touched)
	for i := first; i < end; i++ {
		if own := l.lists[i]; own.hashed == 0 {
			sums.Sum(&l.digests[i], tagListing, own.bytes)
		} else {
			own.running.Write(own.bytes[own.hashed:])
			own.running.Sum(l.digests[i][:0])
		}
	}
	sums.Flush()
	for i := first; i < end; i++ {
		sums.Sum(&l.leaves[i], tagSlice, l.lists[i].slice[:], l.next(i)[:], l.digests[i][:])
	}
	sums.Release()
	return l.leaves[first:end]
}
