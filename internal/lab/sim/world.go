package sim

import (
	"container/heap"
	"fmt"
	"io"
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
	chainClock  chainClock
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
	w.chainClock = chainClock{w: w}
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

func (w *world) trueTime() time.Time { return time.Unix(0, int64(dawn+w.now)) }

// A violation ends a run, as a panic.
type violation string

func (w *world) fail(format string, args ...any) { panic(violation(fmt.Sprintf(format, args...))) }
