package client_test

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/client"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/realclock"
	"kestrel/internal/transport/socket"
)

// tunnelTo returns a proxy that wants the user "till", and leads every tunnel to one server.
func tunnelTo(server net.Addr) *httptest.Server {
	return httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodConnect || r.Header.Get("Proxy-Authorization") != "Basic dGlsbDpwdw==" {
			w.WriteHeader(http.StatusProxyAuthRequired)
			return
		}
		far, err := net.Dial("tcp", server.String())
		if err != nil {
			panic(err)
		}
		defer far.Close()
		near, _, _ := http.NewResponseController(w).Hijack()
		defer near.Close()
		go func() { _, _ = io.Copy(near, io.MultiReader(strings.NewReader("HTTP/1.1 200 OK\r\n\r\n"), far)) }()
		_, _ = io.Copy(far, near)
	}))
}

func TestNodesAreReachedThroughTheEnvironmentsProxy(t *testing.T) {
	realclock.Need()
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if s, err := socket.Accept(w, r, socket.Limits{WritePatience: time.Minute}); err == nil {
			s.Close()
		}
	}))
	defer node.Close()
	proxy := tunnelTo(node.Listener.Addr())
	defer proxy.Close()
	for user, want := range map[string]string{"till:pw@": "", "": "the proxy answers 407"} {
		t.Setenv("HTTP_PROXY", "http://"+user+proxy.Listener.Addr().String())
		conn, err := client.Dial(t.Context(), "ws://node.invalid")
		if err == nil {
			conn.Close()
		}
		if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("as %q: got %v, want %q", user, err, want)
		}
	}
}

func TestConnectGetsPastABalancersDeadServer(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 1)
		for _, hangsUp := range []bool{false, true} {
			var dials atomic.Int64
			balancer := func(ctx context.Context, network, address string) (net.Conn, error) {
				if dials.Add(1) > 1 {
					return f.DialContext(ctx, network, address)
				} else if !hangsUp {
					<-ctx.Done()
					return nil, ctx.Err()
				}
				near, far := net.Pipe()
				go func() {
					_, _ = http.ReadRequest(bufio.NewReader(far))
					_ = far.Close()
				}()
				return near, nil
			}
			c, err := client.Connect(f.ctx, client.Config{DialContext: balancer, URLs: f.URLs()})
			must(t, err)
			c.Close()
		}
	})
}
