package sim

import (
	"container/heap"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"time"

	"kestrel/chain"
)

const (
	ms = time.Millisecond
	// dawn is the true wall time at which every run begins.
	dawn = 1_800_000_000 * time.Second
)

// A world is one run. All its time and all its chance come from here.
type world struct {
	dice
	plan
	*cast
	now    time.Duration
	agenda agenda

	validators  []*validator
	readers     []*reader
	subscribers []*subscriber
	network     network
	record      record
	wallets     wallets
	traps       []trap
	calm        calm

	// failovers counts those after the warm-up, if there is no storm to excuse them.
	failovers  int
	reached    map[Moment]int
	trace      uint32
	transcript io.Writer
}

func newWorld(seed uint64, transcript io.Writer) *world {
	w := &world{dice: dice{rand.New(rand.NewPCG(seed, 0))}, reached: map[Moment]int{}, transcript: transcript}
	w.plan = drawPlan(w.dice)
	w.cast = newCast(w.size, seed%transferEvery == 0)
	w.record, w.network = newRecord(w), newNetwork(w)
	w.wallets = wallets{w: w, subBlocks: map[laneMark]*subBlock{}}
	for i := range w.size {
		w.validators = append(w.validators, newValidator(w, chain.Validator(i)))
	}
	for i := range w.readerCount {
		w.readers = append(w.readers, &reader{node: newNode(w, fmt.Sprint("r", i))})
	}
	for i := range subscriberCount {
		w.subscribers = append(w.subscribers, &subscriber{w: w, name: fmt.Sprint("s", i)})
	}
	return w
}

func (w *world) run() {
	w.say("%v", w.plan)
	for _, v := range w.validators {
		w.after(w.between(0, 100*ms), v.start)
	}
	for _, r := range w.readers {
		w.every(5*ms, 80*ms, r.act)
	}
	for _, s := range w.subscribers {
		w.every(5*ms, 120*ms, s.act)
	}
	w.every(0, 2*w.sendGap, w.wallets.act)
	w.every(0, 60*ms, w.wallets.enquire)
	if len(w.ethereumKeys) > 0 {
		w.every(0, 4*w.sendGap, w.wallets.transfer)
	}
	w.brewStorm()
	w.after(w.healAt, w.heal)
	for !w.calm.converged {
		next := heap.Pop(&w.agenda).(*event)
		w.now = next.at
		next.do()
	}
}

func (w *world) after(wait time.Duration, do func()) {
	w.agenda.added++
	heap.Push(&w.agenda, &event{w.now + max(wait, 0), w.agenda.added, do})
}

func (w *world) every(least, most time.Duration, do func()) {
	var again func()
	again = func() { do(); w.after(w.between(least, most), again) }
	w.after(w.between(least, most), again)
}

func (w *world) trueTime() time.Time { return time.Unix(0, int64(dawn+w.now)) }

// A violation ends a run, as a panic.
type violation string

func (w *world) fail(format string, args ...any) { panic(violation(fmt.Sprintf(format, args...))) }

func (w *world) say(format string, args ...any) {
	if w.transcript != nil {
		fmt.Fprintf(w.transcript, "%8.3f  %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

// logger puts a node's own log in the transcript.
func (w *world) logger(name string) *slog.Logger {
	if w.transcript == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(logWriter{w, name}, &slog.HandlerOptions{
		ReplaceAttr: func(_ []string, attr slog.Attr) slog.Attr {
			if attr.Key == slog.TimeKey || attr.Key == slog.LevelKey {
				return slog.Attr{}
			}
			return attr
		},
	}))
}

type logWriter struct {
	w    *world
	name string
}

func (l logWriter) Write(line []byte) (int, error) {
	l.w.say("%s logs %s", l.name, line[:len(line)-1])
	return len(line), nil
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

type dice struct{ *rand.Rand }

func (d dice) chance(p float64) bool { return d.Float64() < p }

func (d dice) between(least, most time.Duration) time.Duration {
	return least + time.Duration(d.Int64N(int64(most-least)+1))
}

func pick[T any](d dice, choices ...T) T { return choices[d.IntN(len(choices))] }

// some keeps a few of the choices or many, and at least one.
func some[T any](d dice, choices []T) []T {
	kept, share := []T{pick(d, choices...)}, pick(d, 0.1, 0.2, 0.5)
	for _, choice := range choices {
		if d.chance(share) {
			kept = append(kept, choice)
		}
	}
	return kept
}
