package client

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/retry"
	"kestrel/internal/wait"
)

// A watch runs one node's [retry.Watchdog] for all the waits at that node, while there are any. It is safe for concurrent use.
type watch struct {
	nodes *pool
	node  int

	mu        sync.Mutex
	dog       *retry.Watchdog
	roundTrip time.Duration
	waits     map[*func(better int)]struct{}
	stop      context.CancelFunc
}

func newWatch(nodes *pool, node int) *watch {
	return &watch{nodes: nodes, node: node, dog: retry.NewWatchdog(node, len(nodes.links)), waits: map[*func(int)]struct{}{}}
}

// join has move called whenever the node stands still and another is ahead, until leave. move must not block.
func (w *watch) join(move func(better int)) (leave func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.waits[&move] = struct{}{}; len(w.waits) == 1 {
		var ctx context.Context
		ctx, w.stop = context.WithCancel(w.nodes.open)
		w.dog.Resume()
		go w.run(ctx)
	}
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		if delete(w.waits, &move); len(w.waits) == 0 {
			w.stop()
		}
	}
}

// during runs a wait at the node. If the node is left meanwhile, it cuts that short, and returns the better one with errMoved.
// The node is not watched for as long as such a wait usually takes.
func (w *watch) during(ctx context.Context, usual time.Duration, await func(context.Context) error) (node int, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	node = w.node
	joined := make(chan func(), 1)
	overdue := time.AfterFunc(usual, func() { joined <- w.join(func(better int) { node = better; cancel() }) })
	err := await(ctx)
	if !overdue.Stop() {
		(<-joined)()
	}
	if err == nil || node == w.node {
		return w.node, err
	}
	return node, errMoved
}

func (w *watch) linked(l *link) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.roundTrip = l.roundTrip
}

// headStart returns how long the node may take over the time before another is asked.
func (w *watch) headStart() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	return retry.WakingHeadStart + w.roundTrip
}

func (w *watch) heard(seq uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.dog.Heard(seq, uptime())
}

func (w *watch) run(ctx context.Context) {
	for again := uptime(); wait.For(ctx, again-uptime()); {
		var nodes []int
		w.mu.Lock()
		nodes, again = w.dog.Ask(w.nodes.sales.anyOpen(), w.roundTrip, uptime())
		w.mu.Unlock()
		for _, node := range nodes {
			go w.ask(ctx, node)
		}
	}
}

func (w *watch) ask(ctx context.Context, node int) {
	status, err := w.nodes.status(asSpare(ctx, true), node)
	if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Data.AsOf != nil {
		w.nodes.watches[node].heard(refusal.Data.AsOf.Seq)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if err != nil || node == w.node || !w.dog.Prefers(status.AsOf) {
		return
	}
	w.dog.Resume()
	w.nodes.advisor.Unanswered(w.node, uptime())
	for move := range w.waits {
		(*move)(node)
	}
}

// openSales are the requests that a client has made or is waiting for, and has not seen paid. It is safe for concurrent use.
type openSales struct {
	mu sync.Mutex
	// until holds uptimes. Those that have passed are removed when it has grown to sweepAt.
	until   map[chain.Salt]time.Duration
	sweepAt int
}

func (s *openSales) open(salt chain.Salt, lifetime time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := uptime()
	if len(s.until) >= s.sweepAt {
		maps.DeleteFunc(s.until, func(_ chain.Salt, until time.Duration) bool { return until <= now })
		s.sweepAt = 2*len(s.until) + 1
	}
	s.until[salt] = now + lifetime
}

func (s *openSales) close(salt chain.Salt) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.until, salt)
}

func (s *openSales) anyOpen() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for salt, until := range s.until {
		if uptime() < until {
			return true
		}
		delete(s.until, salt)
	}
	return false
}

// untilFinal is how long a sale stays open after its receipt was shown, for the lock and finality.
const untilFinal = 3 * chain.SlotDuration

// notePaid winds up the sales that these receipts pay.
func (s *openSales) notePaid(receipts []api.Receipt) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range receipts {
		if r := &receipts[i]; r.Outcome == chain.Paid && s.until[r.Salt] != 0 {
			s.until[r.Salt] = uptime() + untilFinal
		}
	}
}
