package rpc

import (
	"context"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"kestrel/api"
)

// A source is everybody behind one address.
type source struct {
	calls         *rate.Limiter
	badSignatures *rate.Limiter
	// offended is when it last sent a bad signature, in Unix nanoseconds.
	offended atomic.Int64
	// flooded is when it was last over its rate of them, or zero.
	flooded atomic.Int64

	// The door's lock guards these.
	connections int
	left        time.Time
}

// A caller is one connection, HTTP or WebSocket.
type caller struct {
	conn   net.Conn
	source *source
	// refusal is set if the connection is over a limit, and is only open to be told so.
	refusal   *api.Error
	inFlight  atomic.Int64
	probation probation
	// answering makes large answers ask for room one at a time.
	answering sync.Mutex
	// adopted says that the connection became one of our WebSockets, whose session will see it out.
	adopted atomic.Bool
}

type callerKey struct{}

func callerOf(r *http.Request) *caller { return r.Context().Value(callerKey{}).(*caller) }

// The door counts connections, in all and by source.
type door struct {
	limits Limits

	mu       sync.Mutex
	callers  map[net.Conn]*caller
	admitted int
	sources  map[netip.Prefix]*source
}

const (
	// mostRefused bounds the connections kept open to be told that there are too many.
	mostRefused = 512
	// sourceMemory is how long a source's record outlives its connections.
	sourceMemory = 10 * time.Second
)

func newDoor(limits Limits) *door {
	return &door{limits: limits, callers: map[net.Conn]*caller{}, sources: map[netip.Prefix]*source{}}
}

// enter is an http.Server's ConnContext.
func (d *door) enter(ctx context.Context, conn net.Conn) context.Context {
	d.mu.Lock()
	defer d.mu.Unlock()
	c := &caller{conn: conn, source: d.sourceOf(conn.RemoteAddr())}
	c.probation.inherit(c.source)
	switch {
	case d.admitted >= d.limits.Connections:
		c.refusal = api.Errorf(api.CodeTooManyConnections, "this node takes %d connections", d.limits.Connections)
	case c.source.connections >= d.limits.SourceConnections:
		c.refusal = api.Errorf(api.CodeTooManyConnections, "this node takes %d connections from one address", d.limits.SourceConnections)
	default:
		d.admitted++
		c.source.connections++
	}
	if d.callers[conn] = c; len(d.callers)-d.admitted > mostRefused {
		_ = conn.Close()
	}
	return context.WithValue(ctx, callerKey{}, c)
}

func (d *door) sourceOf(remote net.Addr) *source {
	var prefix netip.Prefix
	if tcp, ok := remote.(*net.TCPAddr); ok {
		address := tcp.AddrPort().Addr().Unmap()
		prefix, _ = address.Prefix(min(address.BitLen(), 64))
	}
	if d.sources[prefix] == nil {
		d.sources[prefix] = &source{
			calls:         rate.NewLimiter(rate.Limit(d.limits.SourceRate), d.limits.SourceRate),
			badSignatures: rate.NewLimiter(rate.Limit(d.limits.BadSignatureRate), d.limits.BadSignatureRate),
		}
	}
	return d.sources[prefix]
}

// observe is an http.Server's ConnState.
func (d *door) observe(conn net.Conn, state http.ConnState) {
	if state != http.StateClosed && state != http.StateHijacked {
		return
	}
	d.mu.Lock()
	c := d.callers[conn]
	d.mu.Unlock()
	if c != nil && (state == http.StateClosed || !c.adopted.Load()) {
		d.leave(c)
	}
}

func (d *door) leave(c *caller) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.callers[c.conn] == c && c.refusal == nil {
		d.admitted--
		c.source.connections--
	}
	c.source.left = time.Now()
	delete(d.callers, c.conn)
}

func (d *door) count() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.admitted
}

func (d *door) forgetSources(ctx context.Context) {
	for tick := time.Tick(sourceMemory); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		d.mu.Lock()
		for prefix, s := range d.sources {
			if s.connections == 0 && time.Since(s.left) > sourceMemory {
				delete(d.sources, prefix)
			}
		}
		d.mu.Unlock()
	}
}
