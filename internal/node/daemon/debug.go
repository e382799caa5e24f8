package daemon

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"slices"
	"sync"
	"time"
)

// ServeDebug serves Go's profiles under /debug/pprof/ until the context ends.
// The address should be a private one. If it is empty, ServeDebug returns at once.
func ServeDebug(ctx context.Context, address string) error {
	if address == "" {
		return nil
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return servePrivately(ctx, listener, mux)
}

// servePrivately serves until the context ends, without the limits of the API but for one on connections.
func servePrivately(ctx context.Context, listener net.Listener, handler http.Handler) error {
	web := &http.Server{Handler: handler, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute, ConnState: new(newestConnections).observe}
	defer context.AfterFunc(ctx, func() { _ = web.Close() })()
	if err := web.Serve(listener); ctx.Err() == nil {
		return fmt.Errorf("serving on %s: %w", listener.Addr(), err)
	}
	return nil
}

// privateConnections is how many a private port keeps open.
const privateConnections = 32

// newestConnections closes the oldest connection when there are too many, so that idle ones neither use up the node's files nor keep a scraper out.
type newestConnections struct {
	mu   sync.Mutex
	open []net.Conn
}

// observe is an http.Server's ConnState.
func (n *newestConnections) observe(conn net.Conn, state http.ConnState) {
	n.mu.Lock()
	defer n.mu.Unlock()
	switch state {
	case http.StateNew:
		if n.open = append(n.open, conn); len(n.open) > privateConnections {
			_ = n.open[0].Close()
			n.open = slices.Delete(n.open, 0, 1)
		}
	case http.StateClosed:
		n.open = slices.DeleteFunc(n.open, func(c net.Conn) bool { return c == conn })
	default:
	}
}
