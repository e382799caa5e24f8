package httpapi

import (
	"cmp"
	"container/list"
	"context"
	"sync"

	"kestrel/internal/index/database"
	"kestrel/internal/wait"
)

const (
	// queriesOfOne leaves two of the database's connections for queries to the other callers.
	queriesOfOne = database.QueryConnections - 2
	// managingOfOne is less than that, so that replays which wait for the writer leave their caller some queries.
	managingOfOne = queriesOfOne - 2
	askingOfOne   = 64
	// An answer of over smallAnswer bytes counts until its caller has read it. All callers may have mostUnread, and each a quarter of that.
	smallAnswer, mostUnread = 16 << 10, 128 << 20
)

// A caller is the holder of a token, or else everybody at one address.
type caller any

// shares keeps one caller from taking what all of them need: the database's connections, and the memory for answers.
type shares struct {
	// Each resource has its own line, so that waiting for one does not use up the turns at another.
	queries, endpoints, outside, logins, balances wait.Turns[caller]

	mu        sync.Mutex
	unread    map[caller]*holder
	allUnread int
}

// inTurn runs a query once the request's caller has a turn. The work must take no other turn.
func (s *shares) inTurn(ctx context.Context, work func() error) error {
	return inLine(ctx, &s.queries, queriesOfOne, work)
}

// managing is inTurn for reading or changing endpoints, which uses other connections.
func (s *shares) managing(ctx context.Context, work func() error) error {
	return inLine(ctx, &s.endpoints, managingOfOne, work)
}

// asking is inTurn for work that waits for a name server or a node.
func (s *shares) asking(ctx context.Context, work func() error) error {
	return inLine(ctx, &s.outside, askingOfOne, work)
}

func inLine(ctx context.Context, line *wait.Turns[caller], atOnce int, work func() error) error {
	done, err := line.Take(ctx, grantOf(ctx).caller, atOnce)
	if err != nil {
		return err
	}
	defer done()
	return work()
}

// view is database.DB.View in the caller's turn.
func (c *Config) view(ctx context.Context, read func(context.Context, *database.View) error) error {
	return c.shares.inTurn(ctx, func() error { return c.DB.View(ctx, read) })
}

// A holder has one caller's unread answers, the oldest first.
type holder struct {
	who     caller
	answers list.List
	size    int
}

type heldAnswer struct {
	size int
	// abort is nil once the answer no longer counts.
	abort func()
}

// hold reserves the memory for an answer, if there is room. One that begins within a limit may end beyond it, so no answer is too large for ever.
// When all of it is taken, the caller with most loses its oldest answers to one with less. abort must then end the write, and not block.
// It is not called after release.
func (s *shares) hold(who caller, size int, abort func()) (release func(), ok bool) {
	if size <= smallAnswer {
		return func() {}, true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	own := cmp.Or(s.unread[who], &holder{who: who})
	if own.size >= mostUnread/4 {
		return nil, false
	}
	for s.allUnread >= mostUnread {
		largest := own
		for _, h := range s.unread {
			if h.size > largest.size {
				largest = h
			}
		}
		if largest == own {
			return nil, false
		}
		oldest := largest.answers.Front()
		oldest.Value.(*heldAnswer).abort()
		s.drop(largest, oldest)
	}
	if s.unread == nil {
		s.unread = map[caller]*holder{}
	}
	s.unread[who], own.size, s.allUnread = own, own.size+size, s.allUnread+size
	element := own.answers.PushBack(&heldAnswer{size, abort})
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.drop(own, element)
	}, true
}

func (s *shares) drop(h *holder, element *list.Element) {
	answer := h.answers.Remove(element).(*heldAnswer)
	if answer.abort == nil {
		return
	}
	answer.abort, h.size, s.allUnread = nil, h.size-answer.size, s.allUnread-answer.size
	if h.size == 0 {
		delete(s.unread, h.who)
	}
}
