package rpc

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/access"
	"kestrel/internal/transport/socket"
)

// Access says who may use a node. The zero value lets everybody in.
type Access struct {
	// List holds the tokens. With it, everybody needs one, unless the flags below say otherwise.
	List *access.List
	// OpenToClients and OpenToFollowers let in those without a token too, under the limits of their address.
	OpenToClients, OpenToFollowers bool
	// OpenToPayers lets such clients in too, but shows them only the payments that they can name, and the accounts whose keys they have.
	OpenToPayers bool
	// StateProofs gives proofs of balances and records also to those who may read only some accounts.
	// It is off because each shows up to 15 others. Turn it on where callers trust each other more than the node: see journal/privacy.md.
	StateProofs bool
	// Groups are those that List was opened with, and Names the node's own, for logins.
	Groups *access.Groups
	Names  access.Names
}

// A guard checks tokens, and counts what each holder has open. It looks at each HTTP request, so
// all that is later sent over a WebSocket is covered, in whatever encoding, at no cost per call.
type guard struct {
	Access
	limits   Limits
	backlogs *socket.Budget

	mu sync.Mutex
	// sources also has its connections changed only under mu.
	sources map[*access.Holder]*source
}

func newGuard(a Access, limits Limits, backlogs *socket.Budget) *guard {
	return &guard{Access: a, limits: limits, backlogs: backlogs, sources: map[*access.Holder]*source{}}
}

// identify returns the holder of the request's token, or nil for one without a token who may come in anyway.
func (g *guard) identify(r *http.Request, follower bool) (*access.Holder, *api.Error) {
	if g.List == nil {
		return nil, nil
	}
	token, open := access.Token(r), g.OpenToClients || g.OpenToPayers
	if follower {
		open = g.OpenToFollowers
	}
	switch holder := g.List.Find(token); {
	case holder != nil && (!follower || holder.Follower && !holder.Limited()):
		return holder, nil
	case open: // A client shows its token to every node, including those that do not know it.
		return nil, nil
	case token == "":
		return nil, api.Errorf(api.CodeUnauthorized, "this node needs a token; ask its operator for one")
	case holder == nil:
		return nil, api.Errorf(api.CodeUnauthorized, "this node does not know the token")
	case holder.Limited():
		return nil, api.Errorf(api.CodeUnauthorized, "the token is limited to some accounts, and a follower sees them all")
	}
	return nil, api.Errorf(api.CodeUnauthorized, "the token is not for a follower")
}

// admit returns a caller whose calls count against the holder. It is for one request, because a proxy
// may send several holders' requests over one connection. Its release must be called once.
// If the token has no place left, it takes that of a spare connection, unless it is spare itself.
func (g *guard) admit(holder *access.Holder, connection *caller, spare bool) (*caller, *api.Error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	s := g.sourceOf(holder)
	switch {
	case int(s.connections.Load()) < s.limits.connections:
		s.connections.Add(1)
	case spare || len(s.spares) == 0:
		return nil, api.Errorf(api.CodeTooManyConnections, "%s may have %d connections", s.limits.who, s.limits.connections)
	default:
		last := len(s.spares) - 1
		s.spares[last].placeless = true
		go s.spares[last].conn.Close() // Closing may write to a TLS connection, and so block.
		s.spares = slices.Delete(s.spares, last, last+1)
	}
	c := newCaller(connection.conn, s)
	if spare {
		s.spares = append(s.spares, c)
	}
	c.connection = connection
	keep := context.AfterFunc(holder.Valid, func() { _ = c.conn.Close() })
	c.release = func() {
		keep()
		g.mu.Lock()
		defer g.mu.Unlock()
		if s.dropSpare(c); !c.placeless {
			s.connections.Add(-1)
		}
		c.placeless = true
	}
	return c, nil
}

// dropSpare needs the guard's lock held.
func (s *source) dropSpare(c *caller) {
	s.spares = slices.DeleteFunc(s.spares, func(spare *caller) bool { return spare == c })
}

func (c *call) spare(p *api.SpareParams) *api.Error {
	if g, s := c.server.guard, c.caller.source; c.caller.release != nil {
		g.mu.Lock()
		if s.dropSpare(c.caller); p.Spare && !c.caller.placeless {
			s.spares = append(s.spares, c.caller)
		}
		g.mu.Unlock()
	}
	return c.reply(true)
}

func (g *guard) sourceOf(holder *access.Holder) *source {
	if g.sources[holder] == nil {
		limits := addressLimits(g.limits)
		limits.who = "this token"
		if holder.Rate > 0 {
			limits.rate = holder.Rate
		}
		if holder.Connections > 0 {
			limits.connections = holder.Connections
		}
		g.sources[holder] = newSource(limits, g.backlogs)
		context.AfterFunc(holder.Valid, func() {
			g.mu.Lock()
			defer g.mu.Unlock()
			delete(g.sources, holder)
		})
	}
	return g.sources[holder]
}

// authenticate returns the caller to charge for a request. If there is none, it has answered the request.
func (s *server) authenticate(w http.ResponseWriter, r *http.Request, follower bool) *caller {
	connection := callerOf(r)
	holder, err := s.guard.identify(r, follower)
	if err != nil {
		w.Header().Set("WWW-Authenticate", "Bearer")
		s.turnAway(w, http.StatusUnauthorized, err)
		return nil
	}
	from := connection
	if holder != nil {
		spare := strings.Contains(strings.Join(r.Header.Values("Sec-WebSocket-Protocol"), ","), api.SpareSubprotocol)
		if from, err = s.guard.admit(holder, connection, spare); err != nil {
			s.turnAway(w, http.StatusTooManyRequests, err)
			return nil
		}
	}
	connection.serving.Store(from)
	s.connections.vouchFor(connection, holder != nil)
	return from
}

// turnAway says nothing about the chain, since the request may be a stranger's.
func (s *server) turnAway(w http.ResponseWriter, status int, err *api.Error) {
	w.Header().Set("Connection", "close")
	s.respond(w, status, append(s.appendFailure([]byte(`{"jsonrpc":"2.0","id":null,"error":`), err, api.AsOf{}), '}'))
}

// guarded returns a handler that serves only those who may come in.
func (s *server) guarded(handler http.Handler, follower bool) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		from := s.authenticate(w, r, follower)
		if from == nil {
			return
		}
		defer from.finish()
		handler.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), sourceKey{}, from.source)))
	}
}

// unlimited keeps a handler from those who may read only some accounts.
func (s *server) unlimited(handler http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if s.guard.viewerOf(r).seesAll {
			handler.ServeHTTP(w, r)
		} else {
			s.turnAway(w, http.StatusForbidden, api.Errorf(api.CodeForbidden, "this needs a token that is not limited to accounts"))
		}
	}
}

type sourceKey struct{}

// ChargeSend counts a payment against the token of a mounted handler's request, or else against
// its address, as kestrel_send would. It returns a refusal if that is over the rate.
func ChargeSend(request context.Context, payment *chain.Payment) *api.Error {
	cost := 1
	if payment.Act != nil {
		cost += actCost
	}
	if s, ok := request.Value(sourceKey{}).(*source); ok {
		if _, ok := s.sends.Take(min(cost, s.limits.rate)); !ok {
			return refuse(s.rateLimited(s.sends.Delay()))
		}
	}
	return nil
}
