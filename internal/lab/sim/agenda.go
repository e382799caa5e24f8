package sim

import "time"

func (w *world) after(wait time.Duration, do func()) { w.agenda.add(w.now+max(wait, 0), do) }

func (w *world) every(least, most time.Duration, do func()) {
	var again func()
	again = func() { do(); w.after(w.between(least, most), again) }
	w.after(w.between(least, most), again)
}

// runNext runs the earliest event.
func (w *world) runNext() {
	next := w.agenda.take()
	w.now = next.at
	next.do()
}

func (w *world) runUntil(end time.Duration) {
	for len(w.agenda.events) > 0 && w.agenda.events[0].at <= end {
		w.runNext()
	}
	w.now = end
}

type event struct {
	at    time.Duration
	order uint64
	do    func()
}

func (e *event) before(other *event) bool {
	return e.at < other.at || e.at == other.at && e.order < other.order
}

// An agenda is a 4-ary heap of events. Those at one instant keep the order in which they were added.
//
// A run at full load has an event for each packet. With container/heap each would be allocated, and each comparison would miss the cache.
type agenda struct {
	events []event
	added  uint64
}

const heapArity = 4

func (a *agenda) add(at time.Duration, do func()) {
	a.added++
	added, i := event{at, a.added, do}, len(a.events)
	a.events = append(a.events, added)
	for parent := (i - 1) / heapArity; i > 0 && added.before(&a.events[parent]); parent = (i - 1) / heapArity {
		a.events[i], i = a.events[parent], parent
	}
	a.events[i] = added
}

func (a *agenda) take() event {
	size := len(a.events) - 1
	first, last, i := a.events[0], a.events[size], 0
	for heapArity*i+1 < size {
		least := heapArity*i + 1
		for child := least + 1; child <= heapArity*(i+1) && child < size; child++ {
			if a.events[child].before(&a.events[least]) {
				least = child
			}
		}
		if last.before(&a.events[least]) {
			break
		}
		a.events[i], i = a.events[least], least
	}
	a.events[i] = last
	a.events[size] = event{}
	a.events = a.events[:size]
	return first
}
