package rpc

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"kestrel/chain"
	"kestrel/internal/limit"
	"kestrel/internal/node/requests"
	"kestrel/internal/node/sendlog"
	"kestrel/internal/node/slicefeed"
	"kestrel/internal/node/stream"
	"kestrel/internal/node/transit"
	"kestrel/internal/state/replica"
	"kestrel/internal/transport/socket"
)

// farewell is how long a stopping server lets its last answers drain.
const farewell = 500 * time.Millisecond

type server struct {
	Config
	// Replica is the part of Config.Replica or Config.Sliced that both have. full is nil on a sliced node.
	Replica holdings
	full    *replica.Reader
	// stopping ends with the server. Work that outlives one request hangs from it.
	stopping    context.Context
	network     *chain.Network
	metrics     *metrics
	connections *connections
	guard       *guard
	hub         *stream.Hub
	room        *waitingRoom
	crowds      absenceCrowds
	sealWaits   sealWaits
	ethereum    *ethereum
	requests    *requests.Index
	tills       *requests.Watcher
	sends       transit.Sends
	backlogs    socket.Budget
	// floods is for the questions that exceed their connections' allowances.
	floods *limit.TimeShare
	// detached has a token for each call that has a goroutine of its own.
	detached limit.Semaphore
	// upwardWaits has one in place of that for each wait that a parent holds, so that those cannot keep sends and questions out.
	upwardWaits limit.Semaphore
	// lagging has one for each send that waits for the node to catch up.
	lagging limit.Semaphore
	running tasks
	// These are the node's side of a share.
	largeRequests, spareRequests, blocks, proofs, paths, bodies limit.Semaphore
	// verifying is held to read and verify an end or a handover. Anyone may send those, and must not get every core for it.
	verifying sync.Mutex
}

// Serve serves the API until the context ends. It closes the listener, and no
// longer reads the replica once it has returned. For TLS, pass a TLS listener.
func Serve(ctx context.Context, listener net.Listener, c Config) error {
	ctx, stop := context.WithCancel(ctx)
	s := newServer(ctx, c)
	defer s.running.wait()
	defer stop()
	s.running.start(func() { s.hub.Run(ctx) })
	s.running.start(func() { s.room.run(ctx) })
	s.running.start(func() { s.sealWaits.run(ctx, s) })
	s.running.start(func() { s.tills.Run(ctx) })
	s.running.start(func() { s.SendLog.Follow(ctx, s.Replica) })
	if s.full != nil {
		s.running.start(func() { s.ethereum.Run(ctx) })
		s.running.start(func() { s.ethereum.announceHeads(ctx) })
	}
	s.running.start(func() { s.connections.forgetSources(ctx) })
	s.running.start(func() { s.connections.reclaimBacklogs(ctx) })
	if c.Access.List != nil {
		s.running.start(func() { c.Access.List.Watch(ctx, s.Log) })
		s.running.start(func() { c.Access.Groups.Watch(ctx, s.Log) })
	}
	return serveUntil(ctx, listener, &http.Server{
		Handler:           s.routes(),
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ConnContext:       s.connections.enter,
		ConnState:         s.connections.observe,
		ReadHeaderTimeout: s.Limits.ReadPatience,
		IdleTimeout:       2 * time.Minute,
		MaxHeaderBytes:    16 << 10,
		ErrorLog:          slog.NewLogLogger(s.Log.Handler(), slog.LevelDebug),
	})
}

func newServer(ctx context.Context, c Config) *server {
	held, index := c.holdings()
	c.Limits, c.Node = c.Limits.withDefaults(), haltingNode{c.Node, held.Chain}
	if c.Log == nil {
		c.Log = slog.New(slog.DiscardHandler)
	}
	if c.Metrics == nil {
		c.Metrics = prometheus.NewRegistry()
	}
	if c.SendLog == nil {
		c.SendLog = sendlog.New(sendlog.Small, time.Now)
	}
	s := &server{Config: c, Replica: held, full: c.Replica, stopping: ctx, network: c.Genesis.Network, detached: make(limit.Semaphore, mostDetached)}
	s.largeRequests, s.spareRequests, s.blocks = make(limit.Semaphore, mostLargeRequests), make(limit.Semaphore, spareLargeRequests), limit.PerProcessors(2)
	s.proofs, s.paths, s.bodies = limit.PerProcessors(2), make(limit.Semaphore, mostPaths), make(limit.Semaphore, mostBodies)
	s.crowds.waiting = map[crowdKey][]absentee{}
	s.sends.Now, s.sends.Final = s.slot, func() chain.Slot { return s.Replica.Tip(chain.Final).Slot }
	s.upwardWaits, s.lagging = make(limit.Semaphore, mostDetached), make(limit.Semaphore, mostDetached)
	s.floods = newFloodShare(c.Role)
	s.sealWaits.arrived = make(chan struct{}, 1)
	s.backlogs.Limit = int64(c.Limits.TotalBacklogBytes)
	s.connections, s.room, s.ethereum = newConnections(c.Limits, &s.backlogs, c.Access.List != nil), newWaitingRoom(s), newEthereum(s)
	s.guard = newGuard(c.Access, c.Limits, &s.backlogs)
	s.metrics = newMetrics(s)
	s.hub, s.requests = newHub(s), index
	s.tills = requests.NewWatcher(s.requests, func() bool { return new(s.Node.Health()).current() })
	return s
}

// slot returns the present one, also while the node's head is old.
func (s *server) slot() chain.Slot {
	shown := s.Replica.Tip(chain.Provisional).Slot
	if s.Now == nil {
		return shown
	}
	return max(chain.SlotAt(s.Now()), shown)
}

func serveUntil(ctx context.Context, listener net.Listener, web *http.Server) error {
	failed := make(chan error, 1)
	go func() { failed <- web.Serve(listener) }()
	select {
	case err := <-failed:
		return errors.Join(fmt.Errorf("serving on %s: %w", listener.Addr(), err), web.Close())
	case <-ctx.Done():
	}
	grace, cancel := context.WithTimeout(context.WithoutCancel(ctx), farewell)
	defer cancel()
	if web.Shutdown(grace) != nil {
		_ = web.Close() // Shutdown has closed the listener, so this only cuts off the stragglers.
	}
	if err := <-failed; !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// MetricsHandler serves a registry to Prometheus. It gathers the page before it writes, so a client that does not read keeps nobody else from it.
func MetricsHandler(registry *prometheus.Registry) http.Handler {
	gather := promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 8})
	return http.TimeoutHandler(gather, longestWait, "gathering the metrics took too long")
}

func (s *server) routes() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("/{$}", s.serveAPI)
	if !s.PrivateMetrics {
		mux.Handle("/metrics", s.guarded(s.unlimited(MetricsHandler(s.Metrics)), false))
	}
	mux.HandleFunc("/livez", s.serveLiveness)
	mux.HandleFunc("/readyz", s.serveReadiness)
	if s.Slices != nil {
		mux.HandleFunc(slicefeed.Path, s.serveSlices)
	}
	for path, handler := range s.Mount {
		mux.Handle(path, s.guarded(handler, true))
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if source := callerOf(r).source; source.isCrowd() {
			source.turns.Yield()
		}
		if callerOf(r).refusal != nil {
			w.Header().Set("Connection", "close")
		}
		// The API trusts no cookies, so any page may call it.
		w.Header().Set("Access-Control-Allow-Origin", "*")
		control := http.NewResponseController(w)
		_ = control.SetWriteDeadline(time.Now().Add(s.Limits.WritePatience))
		if r.ContentLength != 0 {
			_ = control.SetReadDeadline(time.Now().Add(s.Limits.ReadPatience))
		}
		if !s.running.join() {
			http.Error(w, "the node is stopping", http.StatusServiceUnavailable)
			return
		}
		defer s.running.leave()
		mux.ServeHTTP(w, r)
	})
}
