package ledger

import (
	"bytes"
	"container/heap"
	"slices"
	"sort"

	"kestrel/chain"
)

// sweep ends a partial block: it removes the expired records that come first, and tells their tables.
func (x *execution) sweep() {
	layer := x.layer
	due := x.ledger.due(layer, chain.SweptPerPartial+x.created)
	for _, s := range due {
		hash := hashKey(s.key())
		if i, changed := layer.records.place(s.key(), hash); changed && !bytes.Equal(layer.records.at(i), s) {
			continue // An earlier one's table has replaced it.
		}
		x.begin(&noReceipt, &noPreview)
		x.stageRecord(s, s.tombstone())
		x.commit()
	}
	if len(due) > 0 {
		layer.swept = bytes.Clone(due[len(due)-1])
	}
}

// These stand in for a payment's while records expire. Nothing changes them.
var (
	noReceipt chain.Receipt
	noPreview preview
)

// due returns the first so many of the records that have expired after a layer, in order.
func (l *Ledger) due(at *Layer, limit int) (due []stored) {
	queues := l.records.dueQueues(at.slot, at.swept)
	for len(queues) > 0 && len(due) < limit {
		if s := queues[0].first; l.changeAt(at, s.key(), hashKey(s.key())) == nil {
			due = append(due, s)
		}
		if queues[0].skip(1, at.slot) {
			heap.Fix(&queues, 0)
		} else {
			heap.Pop(&queues)
		}
	}
	for layer := at; layer != l.base; layer = layer.below() {
		if !passed(layer.records.earliest, at.slot) {
			continue
		}
		for i, change := range layer.records.list {
			if s := layer.records.at(i).orNone(); s.isDue(at.slot) && &l.changeAt(at, s.key(), change.hash)[0] == &s[0] {
				due = append(due, s)
			}
		}
	}
	slices.SortFunc(due, compareStored)
	return due[:min(len(due), limit)]
}

// A dueQueue is the rest of a segment's queue, from a live record that has expired.
type dueQueue struct {
	first   stored
	segment *segment
	rows    []uint16
}

// skip moves past so many rows and then past the dead ones, and reports whether it has come to a record that has expired.
func (q *dueQueue) skip(rows int, slot chain.Slot) bool {
	for q.rows = q.rows[rows:]; len(q.rows) > 0; q.rows = q.rows[1:] {
		if row := int(q.rows[0]); q.segment.isLive(row) {
			q.first = q.segment.at(row)
			return q.first.expired(slot)
		}
	}
	return false
}

// dueQueues is a heap by the queues' first records.
type dueQueues []dueQueue

func (h dueQueues) Len() int           { return len(h) }
func (h dueQueues) Less(i, j int) bool { return compareStored(h[i].first, h[j].first) < 0 }
func (h dueQueues) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *dueQueues) Push(q any)        { *h = append(*h, q.(dueQueue)) }

// Pop drops the queue, which is used up.
func (h *dueQueues) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}

// dueQueues returns the segments' records that have expired in a slot. It leaves out all up to swept, which layers have removed.
func (r *recordLog) dueQueues(slot chain.Slot, swept stored) (queues dueQueues) {
	for _, g := range r.segments {
		if !passed(g.earliest, slot) {
			continue
		}
		gone := sort.Search(len(g.queue), func(i int) bool { return compareStored(g.at(int(g.queue[i])), swept) > 0 })
		if q := (dueQueue{segment: g, rows: g.queue}); q.skip(gone, slot) {
			queues = append(queues, q)
		}
	}
	heap.Init(&queues)
	return queues
}
