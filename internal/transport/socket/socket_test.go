package socket

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"kestrel/internal/transport"
)

var roomy = Limits{Message: 64 << 20, Backlog: 1 << 30, ReadPatience: time.Minute, WritePatience: time.Minute}

// pair returns a server's socket with these limits, and its client's, joined over TLS.
func pair(t *testing.T, limits Limits) (server, client *Socket) {
	accepted := make(chan *Socket, 1)
	web := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if s, err := Accept(w, r, limits); err == nil {
			accepted <- s
		}
	}))
	t.Cleanup(web.Close)
	client, err := Dial(t.Context(), transport.OS{}.Dialer(nil), web.URL, Credentials{TLS: web.Client().Transport.(*http.Transport).TLSClientConfig}, roomy)
	if err != nil {
		t.Fatal(err)
	}
	server = <-accepted
	t.Cleanup(server.Close)
	t.Cleanup(client.Close)
	return server, client
}

func TestMessagesArriveWholeAndInEachSendersOrder(t *testing.T) {
	server, client := pair(t, roomy)
	const senders, each = 4, 300
	body := func(n int) []byte { return bytes.Repeat([]byte{'a' + byte(n%26)}, n*n%(mostHeld+9000)) }
	for _, ends := range [][2]*Socket{{server, client}, {client, server}} {
		var sending sync.WaitGroup
		for sender := range senders {
			sending.Go(func() {
				for n := range each {
					ends[0].Send(fmt.Append(nil, sender), body(n))
				}
			})
		}
		var next [senders]int
		for range senders * each {
			if err := ends[1].Read(func(message []byte, _ bool) {
				sender := message[0] - '0'
				if !bytes.Equal(message[1:], body(next[sender])) {
					t.Fatalf("sender %d's message %d is wrong", sender, next[sender])
				}
				next[sender]++
			}); err != nil {
				t.Fatal(err)
			}
		}
		sending.Wait()
	}
}

func TestAStalledClientUsesUpTheBudgetUntilItIsDropped(t *testing.T) {
	limits := roomy
	limits.Budget, limits.WritePatience = &Budget{Limit: 1 << 20}, time.Second
	stalled, _ := pair(t, limits)
	idle, _ := pair(t, limits)
	stalled.Send(nil, make([]byte, 64<<20))
	if !stalled.Full() || idle.Full() {
		t.Fatalf("full: the stalled socket %t, the idle one %t", stalled.Full(), idle.Full())
	}
	if open := stalled.Drain(0); open || limits.Budget.used.Load() != 0 {
		t.Fatalf("open: %t, with %d bytes of the budget used", open, limits.Budget.used.Load())
	}
}

// countingConn counts the bytes that are read from it.
type countingConn struct {
	net.Conn
	read int
}

func (c *countingConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.read += n
	return n, err
}

func TestTheRestOfAnOversizedMessageIsNotRead(t *testing.T) {
	limits := roomy
	limits.Message = 1 << 10
	server, client := pair(t, limits)
	counted := &countingConn{Conn: server.wire.Conn}
	server.wire.Conn = counted
	client.Send(nil, make([]byte, 1<<20))
	if err := server.Read(func([]byte, bool) {}); !errors.Is(err, ErrOversized) {
		t.Fatalf("got %v", err)
	}
	heard := make(chan string, 1)
	go func() {
		defer close(heard)
		_ = client.Read(func(message []byte, _ bool) { heard <- string(message) })
	}()
	server.Send(nil, []byte("too large"))
	server.Reject()
	if refusal := <-heard; refusal != "too large" || counted.read > 64<<10 {
		t.Errorf("the client heard %q, and the server read %d bytes", refusal, counted.read)
	}
}

func TestBothEndsAnswerPingsOverTLS(t *testing.T) {
	server, client := pair(t, roomy)
	for _, end := range []*Socket{server, client} {
		go func() { _ = end.Read(func([]byte, bool) {}) }()
	}
	for _, end := range []*Socket{server, client} {
		if err := end.frames.Ping(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
}
