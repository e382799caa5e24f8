package socket_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/coder/websocket"

	"kestrel/internal/lab/memnet"
	"kestrel/internal/transport/socket"
)

func TestAPingIsAnsweredBehindUnreadMessagesHoweverLongTheyWait(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const size = 8 << 20
		memory := memnet.New()
		server := memory.Server(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if s, err := socket.Accept(w, r, socket.Limits{WritePatience: time.Minute}); err == nil {
				defer s.Close()
				s.Send(nil, make([]byte, size))
				_ = s.Read(nil)
			}
		}))
		defer server.Close()
		conn, _, err := websocket.Dial(t.Context(), server.URL, &websocket.DialOptions{HTTPClient: memory.Client()}) //nolint:bodyclose // The library closes it.
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = conn.CloseNow() }()
		conn.SetReadLimit(size)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		time.Sleep(time.Second)
		answered := make(chan error, 1)
		go func() { answered <- conn.Ping(ctx) }()
		time.Sleep(12 * time.Second)
		if _, message, err := conn.Read(ctx); len(message) != size {
			t.Fatalf("read %d bytes: %v", len(message), err)
		}
		conn.CloseRead(ctx)
		if err := <-answered; err != nil {
			t.Fatal(err)
		}
	})
}
