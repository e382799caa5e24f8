package rpc

// The indexes that a waiter can be in at once.
const (
	byItsID = iota
	byMilestone
	byDeadline
	byCursor
	filings
)

// A filing is a waiter's place among those under one key.
type filing struct {
	filed          bool
	previous, next *waiter
}

// An index files waiters under keys. They are linked through one of their filings, so filing allocates nothing.
type index[K comparable] struct {
	latest map[K]*waiter
	filing int
}

func newIndex[K comparable](filing int) *index[K] { return &index[K]{map[K]*waiter{}, filing} }

func (x *index[K]) add(key K, w *waiter) {
	next := x.latest[key]
	if next != nil {
		next.filings[x.filing].previous = w
	}
	x.latest[key], w.filings[x.filing] = w, filing{filed: true, next: next}
}

// remove does nothing if the waiter is not filed. The index may then be nil.
func (x *index[K]) remove(key K, w *waiter) {
	if x == nil || !w.filings[x.filing].filed {
		return
	}
	f := w.filings[x.filing]
	if w.filings[x.filing] = (filing{}); f.next != nil {
		f.next.filings[x.filing].previous = f.previous
	}
	switch {
	case f.previous != nil:
		f.previous.filings[x.filing].next = f.next
	case f.next != nil:
		x.latest[key] = f.next
	default:
		delete(x.latest, key)
	}
}

// each visits the waiters under a key. It may remove the one that it is given.
func (x *index[K]) each(key K, visit func(*waiter)) {
	for w := x.latest[key]; w != nil; {
		next := w.filings[x.filing].next
		visit(w)
		w = next
	}
}

// An agenda files waiters under a rising number that they wait to see reached.
type agenda = *index[uint64]
