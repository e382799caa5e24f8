package httpapi

import (
	"context"
	"sync"

	"kestrel/internal/index/database"
	"kestrel/internal/wait"
)

const (
	// queriesOfOne leaves two of the database's connections for queries to the other callers.
	queriesOfOne = database.QueryConnections - 2
	// An answer of over smallAnswer bytes counts until its caller has read it. All callers may have mostUnread, and each a quarter of that.
	smallAnswer, mostUnread = 16 << 10, 128 << 20
)

// A caller is the holder of a token, or else everybody at one address.
type caller any

// shares keeps one caller from taking what all of them need: the database's connections, and the memory for answers.
type shares struct {
	queries wait.Turns[caller]

	mu        sync.Mutex
	unread    map[caller]int
	allUnread int
}

// inTurn runs work on the database once the request's caller has a turn. Calls must not nest.
func (s *shares) inTurn(ctx context.Context, work func() error) error {
	done, err := s.queries.Take(ctx, grantOf(ctx).caller, queriesOfOne)
	if err != nil {
		return err
	}
	defer done()
	return work()
}

// view is database.DB.View in the caller's turn.
func (c *Config) view(ctx context.Context, read func(*database.View) error) error {
	return c.shares.inTurn(ctx, func() error { return c.DB.View(ctx, read) })
}

// hold reserves the memory for an answer, if there is room. One that begins within a limit may end beyond it, so no answer is too large for ever.
func (s *shares) hold(who caller, size int) (release func(), ok bool) {
	if size <= smallAnswer {
		return func() {}, true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.allUnread >= mostUnread || s.unread[who] >= mostUnread/4 {
		return nil, false
	}
	s.add(who, size)
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.add(who, -size)
	}, true
}

func (s *shares) add(who caller, size int) {
	s.allUnread += size
	if s.unread[who] += size; s.unread[who] == 0 {
		delete(s.unread, who)
	}
}
