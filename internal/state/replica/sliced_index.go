package replica

import (
	"hash/maphash"
	"maps"

	"kestrel/chain"
)

// A generation of a sliced node's index has about so many entries, which take up to 15 MB. A node of many slices has more.
const smallGeneration, largeGeneration = 3 << 17, 3 << 20

// FewSlices is the most that a shop's node has. One with more is probably a hub, and writes megabytes a second.
const FewSlices = 8

// A slicedIndex finds a sliced node's latest receipts. Anybody can make declined ones for nothing, so it keeps
// two generations of them, and gives up the older when the newer is full. What it has given up, a parent is asked for.
type slicedIndex struct {
	most         int
	seed         maphash.Seed
	newer, older generation
	// forgotten is the latest slot of which it may have given up any.
	forgotten chain.Slot
}

type generation struct {
	// settled goes by a hash of the id. A collision only hides a receipt.
	settled map[uint64]place
	// closers has the purchases that have paid or cancelled a request, under the key of the ledger's record of that.
	closers map[chain.RecordKey]closer
	last    chain.Slot
}

type closer struct {
	id  chain.ID
	seq uint64
}

// closerWeight is how many entries of settled take as much memory as one closer.
const closerWeight = 5

func newGeneration() generation {
	return generation{settled: map[uint64]place{}, closers: map[chain.RecordKey]closer{}}
}

func newSlicedIndex(most int) slicedIndex {
	return slicedIndex{most: most, seed: maphash.MakeSeed(), newer: newGeneration(), older: newGeneration()}
}

func (x *slicedIndex) key(id chain.ID) uint64 { return maphash.Comparable(x.seed, id) }

// place returns where a purchase may have been settled.
func (x *slicedIndex) place(id chain.ID) (at place, found bool) {
	if at, found = x.newer.settled[x.key(id)]; !found {
		at, found = x.older.settled[x.key(id)]
	}
	return at, found
}

func (x *slicedIndex) closer(key chain.RecordKey) (c closer, found bool) {
	if c, found = x.newer.closers[key]; !found {
		c, found = x.older.closers[key]
	}
	return c, found
}

// add takes the next partial block.
func (x *slicedIndex) add(h *chain.Header, receipts []chain.Receipt) {
	if len(x.newer.settled)+closerWeight*len(x.newer.closers) >= x.most {
		x.forgotten, x.older, x.newer = max(x.forgotten, x.older.last), x.newer, newGeneration()
	}
	x.newer.last = max(x.newer.last, h.Slot)
	for n := range receipts {
		r := &receipts[n]
		if r.Outcome.Settles() {
			x.newer.settled[x.key(r.ID)] = placeOf(h.Seq, uint32(n))
		}
		if key, ok := closes(r); ok {
			if _, closed := x.closer(key); !closed {
				x.newer.closers[key] = closer{r.ID, h.Seq}
			}
		}
	}
}

// remove undoes add for the latest partial block.
func (x *slicedIndex) remove(receipts []chain.Receipt) {
	for n := range receipts {
		r := &receipts[n]
		if !r.Outcome.Settles() {
			continue
		}
		for _, g := range []*generation{&x.newer, &x.older} {
			delete(g.settled, x.key(r.ID))
			if key, ok := closes(r); ok && g.closers[key].id == r.ID {
				delete(g.closers, key)
			}
		}
	}
}

// prune drops what lies before a seq.
func (x *slicedIndex) prune(first uint64) {
	for _, g := range []*generation{&x.newer, &x.older} {
		maps.DeleteFunc(g.settled, func(_ uint64, at place) bool { return at.seq() < first })
		maps.DeleteFunc(g.closers, func(_ chain.RecordKey, c closer) bool { return c.seq < first })
	}
}

// closes returns the key under which a receipt belongs among the closers, if it does.
func closes(r *chain.Receipt) (chain.RecordKey, bool) {
	if request, ok := r.Cancels(); ok {
		return request.CancelKey(), r.Outcome == chain.Paid
	}
	if request, ok := r.PaidRequest(); ok && request.IsLasting() {
		return request.RecordKey(), true
	}
	return chain.RecordKey{}, false
}
