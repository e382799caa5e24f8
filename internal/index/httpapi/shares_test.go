package httpapi

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"kestrel/internal/lab/memnet"
)

// A fakeConn comes from the address 192.0.2.host.
type fakeConn struct {
	net.Conn
	host   byte
	closed bool
	told   []byte
}

func (c *fakeConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, c.host)} }
func (c *fakeConn) Close() error         { c.closed = true; return nil }

func (c *fakeConn) Write(data []byte) (int, error) {
	c.told = data
	return len(data), nil
}

func connect(observe func(net.Conn, http.ConnState), host byte, count int) (conns []*fakeConn) {
	for range count {
		c := &fakeConn{host: host}
		observe(c, http.StateNew)
		observe(c, http.StateActive)
		conns = append(conns, c)
	}
	return conns
}

func open(conns []*fakeConn) (count int) {
	for _, c := range conns {
		if !c.closed {
			count++
		}
	}
	return count
}

func TestAFullIndexTakesConnectionsFromTheAddressWithMost(t *testing.T) {
	observe := LimitConnections(MostConnections)
	crowd, shop := connect(observe, 1, 2*MostConnections), connect(observe, 2, 10)
	crowd = append(crowd, connect(observe, 1, 100)...)
	if open(crowd) != MostConnections-10 || open(shop) != 10 {
		t.Errorf("the crowd has %d connections, and the shop %d", open(crowd), open(shop))
	}
	if told := crowd[len(crowd)-1].told; !bytes.Contains(told, []byte(`"unavailable"`)) {
		t.Errorf("a connection that was refused was told %q", told)
	}
	observe(crowd[5], http.StateIdle)
	late := connect(observe, 1, 2)
	if open(late) != 1 || !crowd[5].closed {
		t.Error("an idle connection did not make way for one of its own address")
	}
	for _, conn := range append(append(crowd, shop...), late...) {
		observe(conn, http.StateClosed)
	}
	if open(connect(observe, 1, MostConnections)) < MostConnections {
		t.Error("something is left of closed connections")
	}
}

// serveFrom serves a request from an address through the gate.
func serveFrom(ctx context.Context, c *Config, address string, w http.ResponseWriter, handle handler) {
	request := httptest.NewRequestWithContext(ctx, http.MethodGet, "/", nil)
	request.RemoteAddr = address + ":1"
	c.gate(route{c.respond(nil, http.StatusOK, handle), public})(w, request)
}

func TestOneCallersQueriesLeaveConnectionsToOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, running := &Config{shares: new(shares)}, make(chan string, 101)
		var all sync.WaitGroup
		t.Cleanup(all.Wait)
		query := func(address string) {
			serveFrom(t.Context(), c, address, httptest.NewRecorder(), func(r *http.Request) (any, error) {
				return nil, c.shares.reading(r.Context(), func(context.Context) error { running <- address; <-t.Context().Done(); return nil })
			})
		}
		for range 100 {
			all.Go(func() { query("192.0.2.66") })
		}
		synctest.Wait()
		all.Go(func() { query("192.0.2.1") })
		if synctest.Wait(); len(running) != queriesOfOne+1 {
			t.Errorf("%d queries run", len(running))
		}
	})
}

// An unreadAnswer holds up its first write until the context ends.
type unreadAnswer struct {
	*httptest.ResponseRecorder
	ctx  context.Context
	size int
}

func (u *unreadAnswer) Write(data []byte) (int, error) {
	u.size = len(data)
	<-u.ctx.Done()
	return 0, u.ctx.Err()
}

func TestUnreadAnswersAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, text := &Config{shares: new(shares)}, strings.Repeat("x", 1<<20)
		large := func(*http.Request) (any, error) { return text, nil }
		status := func(address string) int {
			response := httptest.NewRecorder()
			serveFrom(t.Context(), c, address, response, large)
			return response.Code
		}
		stranger, leave := context.WithCancel(t.Context())
		held := 0
		for range 50 {
			answer := &unreadAnswer{ResponseRecorder: httptest.NewRecorder(), ctx: stranger}
			go serveFrom(stranger, c, "192.0.2.66", answer, large)
			synctest.Wait()
			held += answer.size
		}
		if held > mostUnread/4+2<<20 || status("192.0.2.66") != http.StatusServiceUnavailable || status("192.0.2.1") != http.StatusOK {
			t.Errorf("it holds %d bytes, and answers the stranger with %d and a shop with %d", held, status("192.0.2.66"), status("192.0.2.1"))
		}
		leave()
		if synctest.Wait(); c.shares.allUnread != 0 || len(c.shares.unread) != 0 {
			t.Errorf("%d bytes are still reserved", c.shares.allUnread)
		}
	})
}

func TestThoseWithMostUnreadAnswersMakeRoomForOthers(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, text, memory := &Config{shares: new(shares)}, strings.Repeat("x", 8<<20), memnet.New()
		var serving atomic.Int64
		server := memory.Server(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			serving.Add(1)
			defer serving.Add(-1)
			serveFrom(r.Context(), c, r.URL.Path[1:], w, func(*http.Request) (any, error) { return text, nil })
		}))
		defer server.Close()
		ask := func(host int) *http.Response {
			response, err := memory.Client().Get(fmt.Sprint(server.URL, "/192.0.2.", host))
			if err != nil {
				t.Fatal(err)
			}
			synctest.Wait()
			return response
		}
		slowShop := ask(1)
		defer slowShop.Body.Close()
		for i := range 30 {
			unread := ask(66 + i%6)
			defer unread.Body.Close()
		}
		newShop := ask(2)
		defer newShop.Body.Close()
		if held := int(serving.Load()) * len(text); held > mostUnread+len(text) || held < mostUnread {
			t.Errorf("it holds %d bytes", held)
		}
		for _, shop := range []*http.Response{slowShop, newShop} {
			if size, err := io.Copy(io.Discard, shop.Body); err != nil || int(size) < len(text) {
				t.Errorf("%v got %s, %d bytes and %v", shop.Request.URL, shop.Status, size, err)
			}
		}
	})
}

func TestCallersLeaveHalfOfTheOpenFiles(t *testing.T) {
	for files, want := range map[uint64]int{1024: 512, 65536: MostConnections} {
		if got := open(connect(LimitConnections(ConnectionsWithin(files)), 1, 2*MostConnections)); got != want {
			t.Errorf("with %d files it took %d connections", files, got)
		}
	}
}
