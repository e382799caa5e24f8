package slicefeed

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/limit"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/slicing"
	"kestrel/internal/transport/socket"
)

// A Source has the slices that a Server gives out. An error that is an *api.Error reaches the child as it is.
type Source interface {
	// Start returns where a child without a usable cursor begins: about so many partial blocks before the latest final one.
	Start(ctx context.Context, set slicing.Set, back uint64) (*Start, error)
	// AppendCut is [slicing.Cut.Append] for a frame of the Feed. With replica.ErrPruned or slicing.ErrNoSlices the
	// child gets a new Start, and with replica.ErrNotFound the server waits for the chain to change.
	AppendCut(ctx context.Context, b []byte, f *chain.Frame, set slicing.Set) ([]byte, error)
	// Status returns one with a Header, and without an Echo.
	Status() Status
}

// Config is what a Server needs. Allows and Metrics are optional.
type Config struct {
	Replica *replica.Chain
	Feed    *replica.Feed
	Source  Source
	// Hub says that the node has no ledger, and passes questions on.
	Hub bool
	// Children is how many may follow at once.
	Children int
	// Allows reports whether a child may connect from an address.
	Allows  func(remote string) bool
	Metrics *prometheus.Registry
}

// A Permit returns why a child may not follow some slices now, or nil. It is asked again for each partial block.
type Permit func(slicing.Set) *api.Error

const (
	requestPatience = 10 * time.Second
	retryHint       = time.Second
	// A partial block within liveWindow of the head is still in memory. Older ones are read back and cut again.
	liveWindow = 12
	// longestTurn is when a child that is catching up begins no further step, and queues again.
	longestTurn = 5 * time.Millisecond
)

// A Server feeds children. Each pulls the chain at its own pace, so what a slow one lacks waits in the replica, not in a queue.
type Server struct {
	Config
	seats limit.Semaphore
	// history bounds the processors that serve children who are catching up.
	history limit.Semaphore
	sent    prometheus.Counter
}

// NewServer returns a Server, which needs no goroutine of its own.
func NewServer(c Config) *Server {
	s := &Server{Config: c, seats: make(limit.Semaphore, c.Children), history: NewHistoryTurns()}
	s.sent = prometheus.NewCounter(prometheus.CounterOpts{Name: "kestrel_slices_sent_bytes_total", Help: "Bytes sent to sliced nodes and hubs."})
	if c.Metrics != nil {
		c.Metrics.MustRegister(s.sent, prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "kestrel_slices_children", Help: "Sliced nodes and hubs that follow this node.",
		}, func() float64 { return float64(len(s.seats)) }))
	}
	return s
}

// A Share is what the children of one token or address have together.
type Share struct {
	// Backlogs bounds what they have yet to read.
	Backlogs *socket.Budget
	// History is from NewHistoryTurns. A child needs one of these to queue for the server's, so no share can fill that queue.
	History limit.Semaphore
}

// NewHistoryTurns returns as many turns to read history as a Server has.
func NewHistoryTurns() limit.Semaphore { return limit.PerProcessors(4) }

// Serve feeds one child until the request's context or the connection ends.
// It reports whether the request became a WebSocket, which it has then closed.
func (s *Server) Serve(w http.ResponseWriter, r *http.Request, share Share, permit Permit) (upgraded bool) {
	if s.Allows != nil && !s.Allows(r.RemoteAddr) {
		permit = func(slicing.Set) *api.Error {
			return api.Errorf(api.CodeForbidden, "this address is outside the node's relay-to")
		}
	}
	limits := socket.Limits{Message: maxUpward, Budget: share.Backlogs, ReadPatience: requestPatience, WritePatience: time.Minute}
	opened, err := socket.Accept(w, r, limits, subprotocol)
	if err != nil {
		return false
	}
	defer opened.Close()
	ctx, leave := context.WithCancel(WithHops(r.Context(), HopsOf(r)))
	defer leave()
	defer context.AfterFunc(ctx, opened.Close)()
	c := &child{Server: s, socket: opened, permit: permit, turns: share.History, pinged: make(chan time.Duration, 1)}
	if s.Hub {
		c.send([]byte{kindHub})
	}
	if err = c.greet(); err == nil {
		go func() {
			defer leave()
			c.readPings(ctx)
		}()
		err = s.seat(ctx, c)
	}
	if ctx.Err() == nil {
		c.send(encodeRefusal(asRefusal(err)))
		opened.Drain(0)
		select { // Closing with pings unread would reset the connection, which may discard the refusal.
		case <-ctx.Done():
		case <-time.After(retryHint):
		}
	}
	return true
}

func (s *Server) seat(ctx context.Context, c *child) error {
	if !s.seats.TryAcquire(cap(s.seats)) {
		return api.Errorf(api.CodeTooManyConnections, "this node feeds %d sliced nodes, and has no room for another", cap(s.seats)).After(retryHint)
	}
	defer s.seats.Release()
	return c.run(ctx)
}

func asRefusal(err error) *api.Error {
	if refusal, ok := errors.AsType[*api.Error](err); ok {
		return refusal
	}
	switch {
	case errors.Is(err, slicing.ErrNoSlices):
		return api.Errorf(api.CodeBehind, "%v, and this node has no final block of that yet: use a full read node until the chain has switched", err).After(retryHint)
	case errors.Is(err, replica.ErrTooManyMembers):
		return api.Errorf(api.CodeOversized, "%v", err)
	case errors.Is(err, chain.ErrMalformed), errors.Is(err, socket.ErrOversized):
		return api.Errorf(api.CodeInvalidRequest, "%v", err)
	}
	return api.Errorf(api.CodeBehind, "this node cannot give the slices now: %v", err).After(retryHint)
}
