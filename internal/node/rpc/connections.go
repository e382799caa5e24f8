package rpc

import (
	"context"
	"errors"
	"maps"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"kestrel/api"
	"kestrel/internal/limit"
	"kestrel/internal/transport/socket"
	"kestrel/internal/wait"
)

const (
	// The budget for unread answers is short if less than a sixteenth is free. It is looked at every reclaimInterval.
	reclaimInterval = 250 * time.Millisecond
	// shortLooks in a row make a shortage. A large event that goes to many clients is soon read.
	shortLooks = 4
)

// connections gives each of the server's connections its caller, and each address its source.
type connections struct {
	limits   Limits
	backlogs *socket.Budget
	// guarded says that the node checks tokens.
	guarded bool
	// mostRefused bounds the connections kept open to be told that there are too many.
	mostRefused int
	admitted    limit.Connections

	mu      sync.Mutex
	callers map[net.Conn]*caller
	sources map[netip.Prefix]*source
}

func newConnections(limits Limits, backlogs *socket.Budget, guarded bool) *connections {
	return &connections{
		limits: limits, backlogs: backlogs, guarded: guarded, mostRefused: min(max(limits.Connections/8, 32), 512),
		admitted: limit.Connections{Max: limits.Connections, MaxPerSource: limits.SourceConnections, Few: fewConnections},
		callers:  map[net.Conn]*caller{}, sources: map[netip.Prefix]*source{},
	}
}

// enter is an http.Server's ConnContext.
func (cs *connections) enter(ctx context.Context, conn net.Conn) context.Context {
	limitUnacknowledged(conn, cs.limits.WritePatience)
	cs.mu.Lock()
	defer cs.mu.Unlock()
	c, state := newCaller(conn, cs.sourceOf(conn.RemoteAddr())), limit.Active
	if cs.guarded {
		state = limit.Unproven
	}
	switch evicted, err := cs.admitted.Admit(conn, state); {
	case errors.Is(err, limit.ErrSourceFull):
		c.refusal = api.Errorf(api.CodeTooManyConnections, "this node takes %d connections from one address", cs.limits.SourceConnections)
	case err != nil:
		c.refusal = api.Errorf(api.CodeTooManyConnections, "this node takes %d connections", cs.limits.Connections)
	default:
		if c.source.connections.Add(1); evicted != nil {
			cs.evict(cs.callers[evicted])
		}
	}
	if cs.callers[conn] = c; c.refusal != nil && len(cs.callers)-cs.count() > cs.mostRefused {
		_ = conn.Close()
	}
	return context.WithValue(ctx, callerKey{}, c)
}

func (cs *connections) sourceOf(remote net.Addr) *source {
	prefix := limit.SourceOf(remote.String())
	if cs.sources[prefix] == nil {
		cs.sources[prefix] = newSource(addressLimits(cs.limits), cs.backlogs)
	}
	return cs.sources[prefix]
}

// observe is an http.Server's ConnState.
func (cs *connections) observe(conn net.Conn, state http.ConnState) {
	if state == http.StateIdle && cs.guarded {
		// A token protects a connection only while the token is charged for it.
		if was, _ := cs.admitted.State(conn); was == limit.Protected {
			cs.admitted.Mark(conn, limit.Idle)
		}
	}
	if state != http.StateClosed && state != http.StateHijacked {
		return
	}
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if c := cs.callers[conn]; c != nil && (state == http.StateClosed || !c.adopted.Load()) {
		cs.remove(c)
	}
}

// vouchFor notes that a request has got in. Without a token, its connection is safe only outside a crowd.
func (cs *connections) vouchFor(c *caller, token bool) {
	if token {
		cs.admitted.Mark(c.conn, limit.Protected)
	} else if cs.guarded {
		cs.admitted.Mark(c.conn, limit.Active)
	}
}

func (cs *connections) leave(c *caller) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.remove(c)
}

func (cs *connections) evict(c *caller) {
	cs.remove(c)
	go c.conn.Close() // Closing may write to a TLS connection, and so block.
}

func (cs *connections) remove(c *caller) {
	if cs.callers[c.conn] == c && c.refusal == nil {
		cs.admitted.Release(c.conn)
		c.source.connections.Add(-1)
	}
	c.source.left = time.Now()
	delete(cs.callers, c.conn)
}

func (cs *connections) count() int { return cs.admitted.Len() }

// forgetSources drops the records of addresses that have been away for longer than their offences count, until the context ends.
func (cs *connections) forgetSources(ctx context.Context) {
	for wait.For(ctx, limit.OffenceMemory) {
		cs.mu.Lock()
		maps.DeleteFunc(cs.sources, func(_ netip.Prefix, s *source) bool {
			return s.connections.Load() == 0 && time.Since(s.left) > limit.OffenceMemory
		})
		cs.mu.Unlock()
	}
}

// reclaimBacklogs keeps some of the budget for unread answers free, until the context ends. A threshold
// alone cannot: what a source has been given stays held, and calls that were let in together overshoot it.
func (cs *connections) reclaimBacklogs(ctx context.Context) {
	for short := 0; wait.For(ctx, reclaimInterval); {
		lacking := cs.backlogs.Used() - (cs.backlogs.Limit - cs.backlogs.Limit/16)
		if short++; lacking <= 0 {
			short = 0
		} else if short >= shortLooks {
			cs.reclaim(lacking + cs.backlogs.Limit/16)
		}
	}
}

// reclaim closes connections until so many bytes will be free. It spares the sources with under a 64th of the budget.
func (cs *connections) reclaim(bytes int64) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	unread := map[*source][]limit.Usage[*caller]{}
	for _, connection := range cs.callers {
		if c := connection.serving.Load(); c != nil && c.backlogs.Used() > 0 {
			unread[c.source] = append(unread[c.source], limit.Usage[*caller]{Conn: connection, Amount: c.backlogs.Used()})
		}
	}
	for _, connection := range limit.Reclaim(unread, bytes, cs.backlogs.Limit/64) {
		cs.evict(connection)
	}
}
