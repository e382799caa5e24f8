package ledger

import (
	"bytes"

	"kestrel/chain"
)

// A recordLog holds the base's records. A change appends the new record and marks the old one as dead, and the live records
// of a segment that is half dead move to the end. So the bytes of a record are hashed and saved once, and in sequence.
//
// Where each record lies is part of the protocol: see docs/protocol.md.
type recordLog struct {
	segments []*segment
	index    shardedIndex[location]
	// handles has each segment at its handle, and unused lists the places that are free.
	handles []*segment
	unused  []uint32
	// earliest is no later than that of any segment.
	earliest chain.Expiry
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

// append leaves the record out of the index.
func (r *recordLog) append(s stored) location {
	if len(r.segments) == 0 {
		r.adopt(newSegment(0)) // Most ledgers of tests never fill it.
	}
	last := r.segments[len(r.segments)-1]
	if len(last.data)+len(s) > segmentSize {
		last.seal()
		r.earliest = earlier(r.earliest, last.earliest)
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

// keys yields the hashes of the segment's live keys, with their locations.
func (g *segment) keys(yield func(uint64, location) bool) {
	for row, s := range g.all {
		if !yield(hashKey(s.key()), g.location(row)) {
			return
		}
	}
}
