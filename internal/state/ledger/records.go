package ledger

import (
	"bytes"
	"sync"

	"kestrel/chain"
)

// A recordLog holds the base's records. A change appends the new record and marks the old one as dead, and the live records
// of a segment that is half dead move to the end. So the bytes of a record are hashed and saved once, and in sequence.
//
// Where each record lies is part of the protocol: see docs/protocol.md.
type recordLog struct {
	segments []*segment
	index    shardedIndex[location]
	views    segmentViews
	// handles has each segment at its handle. Unused lists the places that are free, and retired those that a look-up may still be reading.
	handles         []*segment
	unused, retired []uint32
	// sweeping is held for each step of a merge, and by a sweep to read anything but the index and the views.
	sweeping sync.RWMutex
	// betweenSteps is nil, except in tests.
	betweenSteps func()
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

func (at location) handle() uint32 { return uint32(at >> rowBits) }

func (at location) row() int { return int(at & (1<<rowBits - 1)) }

func (r *recordLog) locate(at location) (g *segment, row int) {
	return r.handles[at.handle()], at.row()
}

// find returns the live record with a key, or nil.
func (r *recordLog) find(key []byte, hash uint64) (at location, s stored) {
	at, found := r.index.find(hash, func(at location) bool {
		s = r.views.record(at)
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
		r.views.show(last)
		r.earliest = earlier(r.earliest, last.earliest)
		last = newSegment(segmentSize)
		r.adopt(last)
	}
	moves := len(last.data)+len(s) > cap(last.data) || len(last.bounds) == cap(last.bounds)
	at := last.location(last.add(s))
	if moves {
		r.views.show(last)
	}
	return at
}

// adopt makes a segment the last.
func (r *recordLog) adopt(g *segment) {
	if n := len(r.unused); n > 0 {
		g.handle, r.unused = r.unused[n-1], r.unused[:n-1]
	} else {
		g.handle, r.handles = uint32(len(r.handles)), append(r.handles, nil)
	}
	r.handles[g.handle], r.segments = g, append(r.segments, g)
	r.views.show(g)
}

// reclaim must not run beside a look-up.
func (r *recordLog) reclaim() {
	for _, handle := range r.retired {
		r.views.of(handle).Store(nil)
	}
	r.unused, r.retired = append(r.unused, r.retired...), r.retired[:0]
}

// keys yields the hashes of the segment's live keys, with their locations.
func (g *segment) keys(yield func(uint64, location) bool) {
	for row, s := range g.all {
		if !yield(hashKey(s.key()), g.location(row)) {
			return
		}
	}
}
