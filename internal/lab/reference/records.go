package reference

import (
	"bytes"
	"maps"
	"slices"

	"kestrel/chain"
)

// expire has a case for each table whose records do something when they have outlived their deadline.
func (l *Ledger) expire(r chain.Record, e *Effect) {
	switch r.Key.Table() {
	case holdsTable:
		e.Release(l.number(r.Owner), holdIn(r).held)
	case lockersTable:
		l.emptyLocker(r, e)
	}
}

// records holds those that accounts or acts have written.
type records struct {
	byKey map[chain.RecordKey]chain.Record
	// due lists the keys that have been given each deadline. They may have another by now.
	due map[chain.Expiry][]chain.RecordKey
	// expired holds, in order, the records whose deadline has passed. They may have been replaced by now.
	expired []chain.Record
	// created counts the new records of the current partial block.
	created int
}

func newRecords() records {
	return records{byKey: map[chain.RecordKey]chain.Record{}, due: map[chain.Expiry][]chain.RecordKey{}}
}

func (r records) clone() records {
	r.byKey, r.due, r.expired = maps.Clone(r.byKey), maps.Clone(r.due), slices.Clone(r.expired)
	for deadline, keys := range r.due {
		r.due[deadline] = slices.Clone(keys)
	}
	return r
}

// Record returns a record, unless there is none or its deadline has passed in the slot.
func (l *Ledger) Record(key chain.RecordKey, slot chain.Slot) (chain.Record, bool) {
	if r, found := l.records.byKey[key]; found && !passed(r.Deadline, slot) {
		return r, true
	}
	return chain.Record{}, false
}

func passed(deadline chain.Expiry, slot chain.Slot) bool {
	return deadline != 0 && !slot.Start().Before(deadline.Time())
}

// A write puts a record, or deletes the one with its key.
type write struct {
	chain.Record
	deletes bool
}

// Put has the payment create or replace a record, if it is paid. It keeps the value.
func (e *Effect) Put(r chain.Record) { e.write(write{Record: r}) }

// Delete has the payment remove a record that [Ledger.Record] has found, if it is paid.
func (e *Effect) Delete(key chain.RecordKey) { e.write(write{chain.Record{Key: key}, true}) }

func (e *Effect) write(w write) {
	more := e.more()
	more.writes = append(slices.DeleteFunc(more.writes, func(old write) bool { return old.Key == w.Key }), w)
}

func owned(r chain.Record) bool { return r.Owner != chain.Address{} }

func sizeOf(r chain.Record) int { return 28 + len(r.Key.Bytes()) + len(r.Value) }

func compareRecords(a, b chain.Record) int {
	var first, second [160]byte
	return bytes.Compare(a.Append(first[:0]), b.Append(second[:0]))
}

// applyWrites also lets each expired record that it replaces or removes have its effect.
func (l *Ledger) applyWrites(writes []write, slot chain.Slot) {
	var expired []chain.Record
	for _, w := range writes {
		if !w.deletes && passed(w.Deadline, slot) {
			w.Deadline = slot.Second() + 1
		}
		l.log.note(w)
		l.prints.noteWrite(w)
		l.homes.noteWrite(w)
		old := l.records.byKey[w.Key]
		if passed(old.Deadline, slot) && owned(old) {
			expired = append(expired, old)
		}
		if w.deletes {
			delete(l.records.byKey, w.Key)
			continue
		}
		if l.records.byKey[w.Key] = w.Record; owned(w.Record) && !owned(old) {
			l.records.created++
		}
		if w.Deadline != 0 && owned(w.Record) && (w.Deadline != old.Deadline || !owned(old)) {
			l.records.due[w.Deadline] = append(l.records.due[w.Deadline], w.Key)
		}
	}
	slices.SortFunc(expired, compareRecords)
	for _, r := range expired {
		e := unasked(slot)
		l.expire(r, &e)
		l.Apply(&e)
	}
}

// unasked returns the empty effect of something that happens without a payment.
func unasked(slot chain.Slot) Effect {
	return Effect{first: Leg{0, Outside, Outside}, rest: &rest{lasting: lasting{slot: slot}}, Outcome: chain.Paid}
}

// EndPartial must follow the payments of every partial block, also of an empty one. It removes expired records.
func (l *Ledger) EndPartial(slot chain.Slot, payments int) {
	r := &l.records
	r.collect(slot)
	for left := max(6144-payments/2, 2048) + r.created; left > 0 && len(r.expired) > 0; r.expired = r.expired[1:] {
		if next := r.expired[0]; r.byKey[next.Key].Deadline == next.Deadline && owned(next) {
			e := unasked(slot)
			e.Delete(next.Key)
			l.Apply(&e)
			left--
		}
	}
	r.created = 0
	for _, key := range l.log.endPartial(slot) {
		delete(r.byKey, chain.Table(key[1]).Key([]byte(key[2:])))
	}
}

// collect adds the records that have expired since the last partial block.
func (r *records) collect(slot chain.Slot) {
	old := len(r.expired)
	for deadline, keys := range r.due {
		if deadline > slot.Second() {
			continue
		}
		for _, key := range keys {
			if record := r.byKey[key]; record.Deadline == deadline {
				r.expired = append(r.expired, record)
			}
		}
		delete(r.due, deadline)
	}
	slices.SortFunc(r.expired[old:], compareRecords)
}
