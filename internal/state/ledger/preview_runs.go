package ledger

import (
	"sync"

	"kestrel/chain"
)

// InOrder has the items 0 to n-1 prepared, perhaps side by side, and makes the calls that this returns, one at a time and in order.
// It may have an item prepared twice. It then drops one result, and need not wait for that.
type InOrder func(n int, prepare func(item int) (use func()))

// Pipeline lets executions go on without a processor that has stopped, where [Ledger.Spread] would have them wait for it.
func (l *Ledger) Pipeline(inOrder InOrder) { l.inOrder = inOrder }

// inOrderOn is the InOrder that waits for every processor.
func inOrderOn(sideBySide func(n int, call func(i int))) InOrder {
	return func(n int, prepare func(int) func()) {
		order, uses := sequencer{ready: make([]bool, n)}, make([]func(), n)
		sideBySide(n, func(i int) {
			uses[i] = prepare(i)
			order.offer(i, func(i int) { uses[i]() })
		})
	}
}

// A runState is that of some payments which are previewed together, perhaps twice.
type runState struct {
	mu               sync.Mutex
	filled, executed bool
}

// An attempt previews one run. It may outlast the execution, so it writes only to its own memory, and reads its own copy of the payments.
type attempt struct {
	trials
	receipts []chain.Receipt
	parties  []Parties
}

// idleAttempts keeps an execution's attempts for its later runs. A sync.Pool would lose them at any time.
type idleAttempts struct {
	mu   sync.Mutex
	list []*attempt
}

func (s *idleAttempts) get() *attempt {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.list) == 0 {
		return new(attempt)
	}
	a := s.list[len(s.list)-1]
	s.list = s.list[:len(s.list)-1]
	return a
}

func (s *idleAttempts) put(a *attempt) {
	clear(a.receipts) // They point into their partial block.
	s.mu.Lock()
	defer s.mu.Unlock()
	s.list = append(s.list, a)
}

// previewAll previews the payments side by side. Meanwhile it has each run executed, as soon as those before it have been.
func (x *execution) previewAll(untouched *Layer, receipts []chain.Receipt, parties []Parties, fill Fill, execute func(first int, run *trials)) {
	l := x.ledger
	runs, inOrder := make([]runState, (len(receipts)+previewRun-1)/previewRun), l.inOrder
	if len(runs) < fewestSpreadRuns {
		inOrder = inOrderOn(inTurn)
	} else if inOrder == nil {
		inOrder = inOrderOn(l.sideBySide)
	}
	inOrder(len(runs), func(i int) (use func()) {
		r, first, end := &runs[i], i*previewRun, min((i+1)*previewRun, len(receipts))
		if r.mu.Lock(); r.executed {
			r.mu.Unlock()
			return nil
		}
		l.previewing.RLock()
		defer l.previewing.RUnlock()
		if !r.filled && fill != nil {
			fill(first, end)
		}
		a := x.idle.get()
		r.filled, a.receipts, a.parties = true, append(a.receipts[:0], receipts[first:end]...), append(a.parties[:0], parties[first:end]...)
		r.mu.Unlock()
		a.previewOn(l, untouched)
		return func() {
			r.mu.Lock()
			r.executed = true
			r.mu.Unlock()
			execute(first, &a.trials)
			x.idle.put(a)
		}
	})
}

func (a *attempt) previewOn(l *Ledger, untouched *Layer) {
	a.reset(l, untouched)
	defer a.release()
	a.previews = resized(a.previews, len(a.receipts))
	for i := range a.previews {
		a.previews[i].set(&a.receipts[i], a.parties[i], untouched)
	}
	l.previewDuplicates(untouched.parent, a.previews, a.receipts)
	l.previewFunds(untouched.parent, a.previews)
	a.tryPayments(a.previews, a.receipts)
}

// withoutStragglers extends a lock that keeps executions out to the attempts that have outlasted theirs.
func (l *Ledger) withoutStragglers(lock sync.Locker) sync.Locker {
	return stragglerLock{lock, &l.previewing}
}

type stragglerLock struct {
	executions, attempts sync.Locker
}

func (s stragglerLock) Lock() {
	s.executions.Lock()
	s.attempts.Lock()
}

func (s stragglerLock) Unlock() {
	s.attempts.Unlock()
	s.executions.Unlock()
}
