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
	queries, endpoints, outside wait.Turns[caller]

	mu        sync.Mutex
	unread    map[caller]int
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
