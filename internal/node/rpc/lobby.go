package rpc

import (
	"cmp"
	"container/list"
	"context"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"kestrel/api"
	"kestrel/internal/transport/socket"
)

// A source is everybody behind one address, or everybody who shows one token.
type source struct {
	limits sourceLimits
	// sends pays for the calls that send a payment, and questions for all others.
	sends, questions *allowance
	// waste pays for the calls that are unreadable or over the rate, which cost the node something too. kibibytes pays for parsing large messages.
	waste, kibibytes credit
	badSignatures    *rate.Limiter
	// offended is when it last sent a bad signature, and flooded when it was last over its rate of them.
	offended, flooded lastSeen
	wallets           wallets
	// backlogs is its share of the node's budget for unread answers.
	backlogs socket.Budget
	// These bound what it does at once: see places.go. serving is for batches and large messages.
	yielding, serving, largeRequests, spareRequest, blocks, paths, bodies places

	// Only the holder of the lobby's lock, or for a token of the guard's, changes these.
	connections atomic.Int64
	left        time.Time
	// strangers holds those of the lobby's strangers that are at this address, and anonymous all its admitted callers that no token is charged for.
	// idlers holds those that are anonymous only because a request with a token has ended, and that have not been used since.
	strangers, anonymous, idlers list.List
}

type sourceLimits struct {
	who                              string // for errors
	rate, badSignatures, connections int
}

func addressLimits(l Limits) sourceLimits {
	return sourceLimits{who: "one address", rate: l.SourceRate, badSignatures: l.BadSignatureRate, connections: l.SourceConnections}
}

func newSource(l sourceLimits, backlogs *socket.Budget) *source {
	calls := &credit{rate: l.rate}
	return &source{
		backlogs: socket.Budget{Whole: backlogs},
		limits:   l, questions: allowanceOf(calls), sends: allowanceOf(calls),
		waste:     credit{rate: max(l.rate, leastWaste), line: make(places, 1)},
		kibibytes: credit{rate: max(l.rate, leastKibibytes), line: make(places, 1)},
		yielding:  make(places, fewConnections), serving: halfOfTheProcessors(), blocks: halfOfTheProcessors(),
		largeRequests: make(places, mostLargeRequestsOfOne), spareRequest: make(places, 1),
		paths: make(places, mostPathsOfOne), bodies: make(places, mostBodiesOfOne),
		badSignatures: rate.NewLimiter(rate.Limit(l.badSignatures), l.badSignatures),
	}
}

// rateLimited takes the wait until the credit that has run out will let a call in again.
func (s *source) rateLimited(wait time.Duration) *api.Error {
	return api.Errorf(api.CodeRateLimited, "%s may make %d calls a second", s.limits.who, s.limits.rate).After(max(wait, retryHint))
}

// A caller is one connection, HTTP or WebSocket, or one request on it that came with a token.
type caller struct {
	conn   net.Conn
	source *source
	// backlogs is its share of its source's. serving is the caller of a connection's latest request.
	backlogs socket.Budget
	serving  atomic.Pointer[caller]
	// held counts the answers that wait outside a socket. As in one, an allowance of them is not charged to backlogs.
	held socket.Budget
	// refusal is set if the connection is over a limit, and is only open to be told so.
	refusal   *api.Error
	inFlight  atomic.Int64
	probation probation
	// connection is the caller of the connection, if this one is a request with a token.
	connection *caller
	// wasteful says that a connection has wasted a call since it last waited for that.
	wasteful atomic.Bool
	// answering makes large answers ask for room one at a time.
	answering sync.Mutex
	// adopted says that the connection became one of our WebSockets, whose session will see it out.
	adopted atomic.Bool
	// These are its places in the lobby's list and in its source's, if it has them. The lobby's lock guards them.
	stranger, localStranger, anonymous, idler *list.Element
	// release is set if it came with a token, and gives back the holder's place.
	release func()
}

func newCaller(conn net.Conn, from *source) *caller {
	c := &caller{conn: conn, source: from, backlogs: socket.Budget{Whole: &from.backlogs}}
	c.held.Whole, c.held.Spared = &c.backlogs, socket.Allowance
	c.probation.inherit(from)
	return c
}

func (c *caller) itsConnection() *caller { return cmp.Or(c.connection, c) }

func (c *caller) finish() {
	if c.release != nil {
		c.release()
	}
}

type callerKey struct{}

func callerOf(r *http.Request) *caller { return r.Context().Value(callerKey{}).(*caller) }

// The lobby counts connections, in all and by source.
type lobby struct {
	limits   Limits
	backlogs *socket.Budget
	// guarded says that the node checks tokens.
	guarded bool
	// mostRefused bounds the connections kept open to be told that there are too many.
	mostRefused int

	mu       sync.Mutex
	callers  map[net.Conn]*caller
	admitted int
	sources  map[netip.Prefix]*source
	// strangers holds the admitted callers of a guarded node that no request has got in for yet, the oldest first.
	strangers list.List
	// crowds holds the addresses that have more than fewConnections anonymous callers.
	crowds map[*source]struct{}
}

const (
	// leastWaste is how many calls a second any source may have turned down before it is slowed.
	leastWaste = 1000
	// leastKibibytes is how much of large messages any source may send in a second.
	leastKibibytes = 1024
	// sourceMemory is how long a source's record outlives its connections.
	sourceMemory = 10 * time.Second
)

func newLobby(limits Limits, backlogs *socket.Budget, guarded bool) *lobby {
	return &lobby{
		limits: limits, backlogs: backlogs, guarded: guarded, mostRefused: min(max(limits.Connections/8, 32), 512),
		callers: map[net.Conn]*caller{}, sources: map[netip.Prefix]*source{}, crowds: map[*source]struct{}{},
	}
}

// enter is an http.Server's ConnContext.
func (l *lobby) enter(ctx context.Context, conn net.Conn) context.Context {
	limitUnacknowledged(conn, l.limits.WritePatience)
	l.mu.Lock()
	defer l.mu.Unlock()
	c := newCaller(conn, l.sourceOf(conn.RemoteAddr()))
	// Otherwise idle connections could keep the holders of tokens out. Behind a proxy they are at the holders' own address.
	if int(c.source.connections.Load()) >= l.limits.SourceConnections {
		l.closeOldest(&c.source.strangers)
	} else if l.admitted >= l.limits.Connections {
		l.makeRoom(c.source)
	}
	switch {
	case l.admitted >= l.limits.Connections:
		c.refusal = api.Errorf(api.CodeTooManyConnections, "this node takes %d connections", l.limits.Connections)
	case int(c.source.connections.Load()) >= l.limits.SourceConnections:
		c.refusal = api.Errorf(api.CodeTooManyConnections, "this node takes %d connections from one address", l.limits.SourceConnections)
	default:
		l.admitted++
		c.source.connections.Add(1)
		l.addAnonymous(c)
		if l.guarded {
			c.stranger, c.localStranger = l.strangers.PushBack(c), c.source.strangers.PushBack(c)
		}
	}
	if l.callers[conn] = c; len(l.callers)-l.admitted > l.mostRefused {
		_ = conn.Close()
	}
	return context.WithValue(ctx, callerKey{}, c)
}

// makeRoom frees a place in a full lobby. Crowds pay first, and never gain at the cost of a smaller
// address: everybody is a stranger during the handshake.
func (l *lobby) makeRoom(newcomer *source) {
	if l.takeFromLargest(newcomer) {
		return
	}
	// Any newcomer may replace one of a crowd of strangers. Its own address may be large only by a token's idle connections.
	most := newcomer
	for crowd := range l.crowds {
		if crowd.strangers.Len() > most.strangers.Len() {
			most = crowd
		}
	}
	if most.strangers.Len() > fewConnections {
		l.closeOldest(&most.strangers)
		return
	}
	switch _, crowd := l.crowds[newcomer]; {
	case !crowd:
		l.closeOldest(&l.strangers)
	case newcomer.idlers.Len() > 0:
		l.closeOldest(&newcomer.idlers)
	default:
		l.closeOldest(&newcomer.strangers)
	}
}

func (l *lobby) closeOldest(callers *list.List) {
	if callers.Len() > 0 {
		l.evict(callers.Front().Value.(*caller))
	}
}

// takeFromLargest makes room in a full lobby at the cost of the largest crowd, if that would still have as many
// anonymous ones as the newcomer's address. So the shares tend to max-min fairness. The newest connection has least to lose.
func (l *lobby) takeFromLargest(newcomer *source) bool {
	largest := newcomer
	for crowd := range l.crowds {
		if crowd.anonymous.Len() > largest.anonymous.Len() {
			largest = crowd
		}
	}
	if largest.anonymous.Len() < newcomer.anonymous.Len()+2 {
		return false
	}
	l.evict(largest.anonymous.Back().Value.(*caller))
	return true
}

func (l *lobby) evict(c *caller) {
	l.remove(c)
	go c.conn.Close() // Closing may write to a TLS connection, and so block.
}

func (l *lobby) sourceOf(remote net.Addr) *source {
	var prefix netip.Prefix
	if tcp, ok := remote.(*net.TCPAddr); ok {
		address := tcp.AddrPort().Addr().Unmap()
		prefix, _ = address.Prefix(min(address.BitLen(), 64))
	}
	if l.sources[prefix] == nil {
		l.sources[prefix] = newSource(addressLimits(l.limits), l.backlogs)
	}
	return l.sources[prefix]
}

// observe is an http.Server's ConnState.
func (l *lobby) observe(conn net.Conn, state http.ConnState) {
	if state == http.StateIdle && l.guarded {
		l.noteIdle(conn)
	}
	if state != http.StateClosed && state != http.StateHijacked {
		return
	}
	l.mu.Lock()
	c := l.callers[conn]
	l.mu.Unlock()
	if c != nil && (state == http.StateClosed || !c.adopted.Load()) {
		l.leave(c)
	}
}

// noteIdle counts a connection against its address again. A token protects it only while the token is charged for it.
func (l *lobby) noteIdle(conn net.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if c := l.callers[conn]; c != nil && c.refusal == nil && c.anonymous == nil {
		c.idler = c.source.idlers.PushBack(c)
		l.addAnonymous(c)
	}
}

func (l *lobby) addAnonymous(c *caller) {
	if c.anonymous = c.source.anonymous.PushBack(c); c.source.anonymous.Len() > fewConnections {
		l.crowds[c.source] = struct{}{}
	}
}

// vouchFor keeps a connection from being closed to make room for a newer one. Without a token it is safe only outside a crowd.
func (l *lobby) vouchFor(c *caller, token bool) {
	if l.guarded {
		l.mu.Lock()
		defer l.mu.Unlock()
		c.source.forgetIdler(c)
		if l.forgetStranger(c); token {
			l.forgetAnonymous(c)
		}
	}
}

func (s *source) forgetIdler(c *caller) {
	if c.idler != nil {
		s.idlers.Remove(c.idler)
		c.idler = nil
	}
}

func (l *lobby) forgetAnonymous(c *caller) {
	c.source.forgetIdler(c)
	if c.anonymous != nil {
		c.source.anonymous.Remove(c.anonymous)
		if c.anonymous = nil; c.source.anonymous.Len() <= fewConnections {
			delete(l.crowds, c.source)
		}
	}
}

func (l *lobby) forgetStranger(c *caller) {
	if c.stranger != nil {
		l.strangers.Remove(c.stranger)
		c.source.strangers.Remove(c.localStranger)
		c.stranger, c.localStranger = nil, nil
	}
}

func (l *lobby) leave(c *caller) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.remove(c)
}

func (l *lobby) remove(c *caller) {
	l.forgetStranger(c)
	l.forgetAnonymous(c)
	if l.callers[c.conn] == c && c.refusal == nil {
		l.admitted--
		c.source.connections.Add(-1)
	}
	c.source.left = time.Now()
	delete(l.callers, c.conn)
}

func (l *lobby) count() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.admitted
}

func (l *lobby) forgetSources(ctx context.Context) {
	for tick := time.Tick(sourceMemory); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		l.mu.Lock()
		for prefix, s := range l.sources {
			if int(s.connections.Load()) == 0 && time.Since(s.left) > sourceMemory {
				delete(l.sources, prefix)
			}
		}
		l.mu.Unlock()
	}
}
