package sim

import (
	"container/heap"
	"time"
)

func (w *world) after(wait time.Duration, do func()) {
	w.agenda.added++
	heap.Push(&w.agenda, &event{w.now + max(wait, 0), w.agenda.added, do})
}

func (w *world) every(least, most time.Duration, do func()) {
	var again func()
	again = func() { do(); w.after(w.between(least, most), again) }
	w.after(w.between(least, most), again)
}

type event struct {
	at    time.Duration
	order uint64
	do    func()
}

// An agenda is a heap of events. Those at one instant keep the order in which they were added.
type agenda struct {
	events []*event
	added  uint64
}

func (a *agenda) Len() int      { return len(a.events) }
func (a *agenda) Swap(i, j int) { a.events[i], a.events[j] = a.events[j], a.events[i] }
func (a *agenda) Push(e any)    { a.events = append(a.events, e.(*event)) }

func (a *agenda) Less(i, j int) bool {
	x, y := a.events[i], a.events[j]
	return x.at < y.at || x.at == y.at && x.order < y.order
}

func (a *agenda) Pop() any {
	last := a.events[len(a.events)-1]
	a.events = a.events[:len(a.events)-1]
	return last
}
