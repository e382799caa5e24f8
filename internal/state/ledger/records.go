package ledger

import (
	"bytes"
	"slices"

	"kestrel/chain"
)

// A recordLog holds the base's records. A change appends the new record and marks the old one as dead, and the live records
// of a segment that is half dead move to the end. So the bytes of a record are hashed and saved once, and in sequence.
//
// Where each record lies is part of the protocol: see docs/state.md.
type recordLog struct {
	segments []*segment
	index    shardedIndex[location]
	// handles has each segment at its handle, and unused lists the places that are free.
	handles []*segment
	unused  []uint32
	// tree has the segments as its leaves, or is nil if they have changed.
	tree chain.Tree
}

// A location is a segment's handle above a row.
type location uint32

const (
	rowBits     = 15
	maxSegments = 1<<(32-rowBits) - 1
)

func (g *segment) location(row int) location { return location(g.handle<<rowBits | uint32(row)) }

func (r *recordLog) locate(at location) (g *segment, row int) {
	return r.handles[at>>rowBits], int(at & (1<<rowBits - 1))
}

// find returns the live record with a key, or nil.
func (r *recordLog) find(key []byte, hash uint64) (at location, s stored) {
	at, found := r.index.find(hash, func(at location) bool {
		g, row := r.locate(at)
		s = g.at(row)
		return bytes.Equal(s.key(), key)
	})
	if !found {
		return 0, nil
	}
	return at, s
}

// merge makes the changes of one partial block.
func (r *recordLog) merge(changes *recordChanges) {
	sorted, died := make([]stored, len(changes.list)), 0
	for i := range sorted {
		sorted[i] = changes.at(i)
	}
	slices.SortFunc(sorted, compareStored)
	for _, s := range sorted {
		died += r.set(s)
	}
	for range 1 + died/(segmentSize/2) {
		r.compact()
	}
	if len(r.segments) > 0 {
		r.segments[len(r.segments)-1].enqueue()
	}
}

// set takes a record or a tombstone, and returns how many bytes have died.
func (r *recordLog) set(s stored) (died int) {
	r.tree = nil
	hash := hashKey(s.key())
	was, old := r.find(s.key(), hash)
	switch s = s.orNone(); {
	case bytes.Equal(s, old):
		return 0
	case old == nil:
		r.index.add(hash, r.append(s))
		return 0
	case s == nil:
		r.index.remove(hash, was)
	default:
		r.index.replace(hash, was, r.append(s))
	}
	g, row := r.locate(was)
	g.kill(row)
	return len(old)
}

// append leaves the record out of the index.
func (r *recordLog) append(s stored) location {
	if len(r.segments) == 0 {
		r.adopt(newSegment(0)) // Most ledgers of tests never fill it.
	}
	last := r.segments[len(r.segments)-1]
	if len(last.data)+len(s) > segmentSize {
		last.seal()
		last = newSegment(segmentSize)
		r.adopt(last)
	}
	return last.location(last.add(s))
}

// adopt makes a segment the last.
func (r *recordLog) adopt(g *segment) {
	if n := len(r.unused); n > 0 {
		g.handle, r.unused = r.unused[n-1], r.unused[:n-1]
	} else {
		g.handle, r.handles = uint32(len(r.handles)), append(r.handles, nil)
	}
	r.handles[g.handle], r.segments = g, append(r.segments, g)
}

// compact drops the oldest sparse segment before the last, if there is one, and appends its live records.
func (r *recordLog) compact() {
	i := slices.IndexFunc(r.segments, (*segment).sparse)
	if i < 0 || i == len(r.segments)-1 {
		return
	}
	g := r.segments[i]
	for row, s := range g.all {
		r.index.replace(hashKey(s.key()), g.location(row), r.append(s))
	}
	r.segments, r.tree = slices.Delete(r.segments, i, i+1), nil
	r.handles[g.handle], r.unused = nil, append(r.unused, g.handle)
}
