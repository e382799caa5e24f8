package ledger

import (
	"bytes"
	"container/heap"
	"slices"
	"sort"

	"kestrel/chain"
)

// sweep ends a partial block: it removes the expired records that come first, and tells their tables.
func (x *execution) sweep(payments int) {
	layer := x.layer
	due := x.ledger.due(layer, chain.SweptAfter(payments)+x.created)
	x.previewInRuns(len(due), warmRun, func(t *trials, first, end int) { t.tryExpiries(x.previews[first:end], due[first:end]) })
	for i, s := range due {
		if i%warmRun == 0 {
			layer.warm(x.previews[i:min(i+warmRun, len(due))], x.runs[i/warmRun])
		}
		if trial := x.previews[i].trial; trial != nil && x.holds(trial) {
			x.applyTrial(trial)
		} else {
			x.expire(s)
		}
	}
	if len(due) > 0 {
		layer.swept = bytes.Clone(due[len(due)-1])
	}
}

func (x *execution) expire(s stored) {
	if i, changed := x.layer.records.place(s.key(), hashKey(s.key())); changed && !bytes.Equal(x.layer.records.at(i), s) {
		return // An earlier one's table has replaced it.
	}
	x.begin(&noReceipt, &noPreview)
	x.stageRecord(s, s.tombstone())
	x.commit()
}

// tryExpiries is like tryPayments for up to warmRun records. Each one's owner stands in for a payer.
func (t *trials) tryExpiries(previews []preview, due []stored) {
	var owners [warmRun]*chain.Address
	var hints [warmRun]Hint
	var standings [warmRun]uint64
	var room keyRoom
	for i, s := range due {
		owners[i], standings[i] = s.owner(), hashKey(chain.StandingTable.Key(s.owner()[:]).Append(room[:0]))
	}
	t.ledger.accounts.findAll(hints[:], owners[:len(due)])
	for i := range due {
		previews[i] = preview{sides: [2]balanceCell{hints[i].side()}}
	}
	t.ledger.previewFunds(t.layer, previews)
	t.ledger.records.warm(standings[:len(due)])
	standIn := new(chain.Receipt)
	for i, s := range due {
		standIn.Payer, t.unsure = *s.owner(), false
		t.begin(standIn, &previews[i])
		record := s.record()
		t.noteRead(record.Key, hashKey(s.key()), s)
		t.stageRecord(s, s.tombstone())
		if expire := s.table().Info().Expire; expire != nil {
			expire(&t.execution, record)
		}
		// A table that writes records must do so after the removal has been accounted for.
		if r := t.staged.records; len(r) == 1 && r[0].after.orNone() == nil && t.chargeOwners() == 0 && !t.unsure {
			t.keep(&previews[i])
		}
	}
}

// These stand in for a payment's while records expire. Nothing changes them.
var (
	noReceipt chain.Receipt
	noPreview preview
)

// due returns the first so many of the records that have expired after a layer, in order.
func (l *Ledger) due(at *Layer, limit int) (due []stored) {
	l.records.sweeping.RLock()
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
	l.records.sweeping.RUnlock()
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
	if !passed(r.earliest, slot) {
		return nil
	}
	for _, g := range r.segments {
		if !passed(g.earliest, slot) {
			continue
		}
		if q := (dueQueue{segment: g, rows: g.queue}); q.skip(g.queuedThrough(swept), slot) {
			queues = append(queues, q)
		}
	}
	heap.Init(&queues)
	return queues
}

// queuedThrough counts the queue's records up to one. They are few, so it searches from the front.
func (g *segment) queuedThrough(last stored) int {
	after := func(i int) bool { return i >= len(g.queue) || compareStored(g.at(int(g.queue[i])), last) > 0 }
	bound := 0
	for !after(bound) {
		bound = 2*bound + 1
	}
	return sort.Search(bound, after)
}

// noteEarliest makes earliest exact again.
func (r *recordLog) noteEarliest() {
	r.earliest = 0
	for _, g := range r.segments {
		r.earliest = earlier(r.earliest, g.earliest)
	}
}

// earlier compares deadlines, of which 0 is the latest.
func earlier(a, b chain.Expiry) chain.Expiry { return min(a-1, b-1) + 1 }
