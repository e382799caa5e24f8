// Package dashboard serves a devnet's web page, and the few controls that the
// public API cannot give it: traffic, faults, a faucet and each node's health.
//
// It listens on loopback only, and obeys no page but its own. It does nothing
// until asked, so a devnet that nobody watches pays nothing for it.
package dashboard

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"kestrel/client"
	"kestrel/internal/lab/devnet"
	"kestrel/web"
)

// A Server is a running dashboard.
type Server struct {
	URL string

	network *devnet.Network
	crowd   func() crowd
	traffic *traffic
	faults  *faults
	http    *http.Server
	stop    context.CancelFunc
	served  chan error
}

// Start serves the page at a port of loopback, or at any other if that one is 0 or taken.
func Start(network *devnet.Network, port int) (*Server, error) {
	listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
	if err != nil {
		if listener, err = net.Listen("tcp", "127.0.0.1:0"); err != nil {
			return nil, err
		}
	}
	ctx, stop := context.WithCancel(context.Background())
	s := &Server{
		URL: "http://" + listener.Addr().String(), network: network, crowd: gather(network),
		faults: &faults{network: network, running: ctx}, stop: stop, served: make(chan error, 1),
	}
	first, _ := crowdAccounts(network)
	s.traffic = &traffic{network: network, crowd: s.crowd, running: ctx, apart: first >= len(network.Wallets())}
	s.http = &http.Server{
		Handler: guard(s.routes()), ReadTimeout: 10 * time.Second,
		BaseContext: func(net.Listener) context.Context { return ctx },
	}
	go func() { s.served <- s.http.Serve(listener) }()
	return s, nil
}

// Close stops the page and its traffic. It leaves a fault in place, for a network that is about to stop.
func (s *Server) Close() error {
	s.stop()
	closed := s.http.Close()
	if err := <-s.served; !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return closed
}

func (s *Server) routes() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(web.Files))
	mux.HandleFunc("GET /devnet/state", func(w http.ResponseWriter, r *http.Request) { answer(w, s.state(r.Context())) })
	mux.Handle("POST /devnet/traffic", control(s.traffic.set))
	mux.Handle("POST /devnet/visit", control(s.traffic.visit))
	mux.Handle("POST /devnet/fault", control(s.faults.strike))
	mux.Handle("POST /devnet/faucet", control(s.pour))
	return mux
}

// A refusal is an error that is the caller's doing, with its HTTP status.
type refusal struct {
	error
	status int
}

func refusef(status int, format string, args ...any) error {
	return refusal{fmt.Errorf(format, args...), status}
}

// control serves a function as JSON. Its errors are plain text, for the page to show.
func control[Request, Result any](act func(context.Context, Request) (Result, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var request Request
		decoder := json.NewDecoder(http.MaxBytesReader(w, r.Body, 1<<10))
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(&request); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		result, err := act(r.Context(), request)
		if refused, ok := errors.AsType[refusal](err); ok {
			http.Error(w, err.Error(), refused.status)
		} else if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		} else {
			answer(w, result)
		}
	}
}

func answer(w http.ResponseWriter, result any) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(result) // It only fails if the page has gone.
}

// connect returns a client that prefers the read nodes, as a shop would.
func connect(ctx context.Context, network *devnet.Network) (*client.Client, error) {
	urls := append(devnet.URLs(network.Readers), devnet.URLs(network.Validators)...)
	return client.Connect(ctx, client.Config{URLs: urls, ChainID: network.Genesis.Network.ID})
}
