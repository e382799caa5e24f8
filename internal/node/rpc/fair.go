package rpc

// A fairQueue holds waiters, and gives out one of each caller's in turn. So a connection with very many delays only its own.
type fairQueue struct {
	turns   []*caller
	waiting map[*caller][]*waiter
}

func (q *fairQueue) empty() bool { return len(q.turns) == 0 }

func (q *fairQueue) push(w *waiter) {
	if q.waiting == nil {
		q.waiting = map[*caller][]*waiter{}
	}
	if len(q.waiting[w.caller]) == 0 {
		q.turns = append(q.turns, w.caller)
	}
	q.waiting[w.caller] = append(q.waiting[w.caller], w)
}

// pop needs a queue that is not empty.
func (q *fairQueue) pop() *waiter {
	next := q.turns[0]
	own := q.waiting[next]
	w := own[0]
	own[0], q.turns[0], q.turns = nil, nil, q.turns[1:]
	if len(own) == 1 {
		delete(q.waiting, next)
	} else {
		q.waiting[next], q.turns = own[1:], append(q.turns, next)
	}
	return w
}
