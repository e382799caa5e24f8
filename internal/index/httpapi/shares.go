package httpapi

import (
	"cmp"
	"container/list"
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"kestrel/internal/index/database"
	"kestrel/internal/wait"
)

const (
	// longQueries is how many may take as long as they need. The database's other connections are for brief ones, of which a caller has one at a time.
	longQueries  = database.QueryConnections - 3
	queriesOfOne = longQueries + 1
	briefQuery   = 500 * time.Millisecond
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
	long, brief                                   places

	mu        sync.Mutex
	unread    map[caller]*holder
	allUnread int
}

// places are some of the database's connections. Each caller waits for one at a time, so the callers take turns.
type places struct {
	first wait.Turns[caller]
	once  sync.Once
	free  *semaphore.Weighted
}

func (p *places) of(count int64) *semaphore.Weighted {
	p.once.Do(func() { p.free = semaphore.NewWeighted(count) })
	return p.free
}

// inTurn runs a query of any length once the request's caller has a turn. The work must take no other turn.
func (s *shares) inTurn(ctx context.Context, work func() error) error {
	return inLine(ctx, &s.queries, queriesOfOne, func() error { return s.atLength(ctx, work) })
}

// reading is inTurn for a query that can be ended and repeated. It does not wait behind others' long ones, unless it turns out to be long itself.
func (s *shares) reading(ctx context.Context, read func(context.Context) error) error {
	return inLine(ctx, &s.queries, queriesOfOne, func() error {
		if free := s.long.of(longQueries); free.TryAcquire(1) {
			defer free.Release(1)
			return read(ctx)
		}
		if err := inLine(ctx, &s.brief.first, 1, func() error { return s.briefly(ctx, read) }); !errors.Is(err, errLong) {
			return err
		}
		return s.atLength(ctx, func() error { return read(ctx) })
	})
}

var errLong = errors.New("the query is not brief")

func (s *shares) briefly(ctx context.Context, read func(context.Context) error) error {
	free := s.brief.of(database.QueryConnections - longQueries)
	if err := free.Acquire(ctx, 1); err != nil {
		return err
	}
	defer free.Release(1)
	ctx, cancel := context.WithTimeoutCause(ctx, briefQuery, errLong)
	defer cancel()
	if err := read(ctx); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

func (s *shares) atLength(ctx context.Context, work func() error) error {
	free := s.long.of(longQueries)
	if err := inLine(ctx, &s.long.first, 1, func() error { return free.Acquire(ctx, 1) }); err != nil {
		return err
	}
	defer free.Release(1)
	return work()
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
	return c.shares.reading(ctx, func(ctx context.Context) error { return c.DB.View(ctx, read) })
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
