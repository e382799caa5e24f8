package ledger

import (
	"bytes"
	"runtime"
	"slices"

	"kestrel/chain"
)

// One step keeps a sweep waiting for a few tenths of a millisecond. Changing a record costs as much as purging recordWeight.
const mergedPerStep, recordWeight = 2048, 4

// A recordMerger makes one partial block's changes in the log of records, a little at a time.
type recordMerger struct {
	// left holds the changes that are yet to be made.
	left []recordChange
	data []byte
	slot chain.Slot
	// These count the bytes that have been appended and killed, and that no purge or compaction has answered yet.
	added, died int
}

// merge makes one partial block's changes. The index must have room for its putKeys.
func (r *recordLog) merge(changes *recordChanges, slot chain.Slot) {
	changes.sort()
	m := recordMerger{left: changes.sorted, data: changes.data, slot: slot}
	m.added, m.died = segmentSize/2, segmentSize/2 // Every partial block may purge and compact once.
	for budget := 0; budget <= 0; {
		budget = mergedPerStep
		r.sweeping.Lock()
		m.step(r, &budget)
		r.sweeping.Unlock()
		if r.betweenSteps != nil {
			r.betweenSteps()
		}
	}
}

// step leaves some of the budget only if it is done.
func (m *recordMerger) step(r *recordLog, budget *int) {
	taken := m.left[:min(len(m.left), *budget/recordWeight)]
	m.left, *budget = m.left[len(taken):], *budget-recordWeight*len(taken)
	for run := range slices.Chunk(taken, warmRun) {
		m.warm(r, run)
		for _, change := range run {
			added, died := r.set(change.in(m.data), change.hash, change.fresh)
			m.added, m.died = m.added+added, m.died+died
		}
	}
	for ; *budget > 0 && m.added >= segmentSize/2; m.added -= segmentSize / 2 {
		records, size := r.purge(m.slot)
		*budget, m.died = *budget-records, m.died+size
	}
	for ; *budget > 0 && m.died >= segmentSize/2; m.died -= segmentSize / 2 {
		*budget -= recordWeight * r.compact()
	}
	if len(r.segments) > 0 {
		last := r.segments[len(r.segments)-1]
		last.enqueue()
		r.earliest = earlier(r.earliest, last.earliest)
	}
	if *budget > 0 && passed(r.earliest, m.slot) {
		r.noteEarliest()
	}
}

// warm reads what making up to warmRun changes will.
func (m *recordMerger) warm(r *recordLog, run []recordChange) {
	var fresh, others [warmRun]uint64
	var sum byte
	freshCount := 0
	for i, change := range run {
		s := change.in(m.data)
		fresh[freshCount], others[i-freshCount], sum = change.hash, change.hash, sum+s[0]+s[len(s)-1]
		freshCount += oneIf(change.fresh)
	}
	runtime.KeepAlive(sum)
	r.index.warm(fresh[:freshCount])
	r.warm(others[:len(run)-freshCount])
}

// warm reads what finding up to warmRun keys will, one step for all at a time, so that the cache misses overlap.
func (r *recordLog) warm(hashes []uint64) {
	var room [warmRun]location
	var sum uint64
	for _, at := range r.index.guess(room[:0], hashes) {
		s := r.views.record(at)
		sum += uint64(s[0] + s[len(s)-1])
	}
	runtime.KeepAlive(sum)
}

// set takes a record or a tombstone, and returns how many bytes it has appended and killed.
func (r *recordLog) set(s stored, hash uint64, fresh bool) (added, died int) {
	var was location
	var old stored
	if r.tree = nil; !fresh {
		was, old = r.find(s.key(), hash)
	}
	switch s = s.orNone(); {
	case bytes.Equal(s, old):
		return 0, 0
	case old == nil:
		r.index.add(hash, r.append(s))
		return len(s), 0
	case s == nil:
		r.index.remove(hash, was)
	default:
		r.index.replace(hash, was, r.append(s))
	}
	g, row := r.locate(was)
	g.kill(row)
	return len(s), len(old)
}

// purge removes the brief records of the oldest segment in which all have expired, if there is one. It returns their number and size.
func (r *recordLog) purge(slot chain.Slot) (records, size int) {
	i := slices.IndexFunc(r.segments, func(g *segment) bool { return g.brief > 0 && passed(g.briefUntil, slot) })
	if i < 0 {
		return 0, 0
	}
	g := r.segments[i]
	records, size, r.tree = g.brief, g.liveSize, nil
	for hash, at := range r.index.warmed(g.keys) {
		if _, row := r.locate(at); g.at(row).isBrief() {
			r.index.remove(hash, at)
			g.kill(row)
		}
	}
	return records, size - g.liveSize
}

// compact drops the oldest sparse segment before the last, if there is one, and returns how many live records it has appended.
func (r *recordLog) compact() (moved int) {
	i := slices.IndexFunc(r.segments, (*segment).sparse)
	if i < 0 || i == len(r.segments)-1 {
		return 0
	}
	g := r.segments[i]
	for hash, at := range r.index.warmed(g.keys) {
		_, row := r.locate(at)
		r.index.replace(hash, at, r.append(g.at(row)))
		moved++
	}
	r.segments, r.tree = slices.Delete(r.segments, i, i+1), nil
	r.handles[g.handle], r.retired = nil, append(r.retired, g.handle)
	return moved
}
