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

func TestAnIdleSocketPingsAndStaysOpenWithoutAnAnswer(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		memory := memnet.New()
		server := memory.Server(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if s, err := socket.Accept(w, r, socket.Limits{WritePatience: time.Second}); err == nil {
				defer s.Close()
				_ = s.Read(nil)
			}
		}))
		defer server.Close()
		pings := make(chan bool, 100)
		conn, _, err := websocket.Dial(t.Context(), server.URL, &websocket.DialOptions{ //nolint:bodyclose // The library closes it.
			HTTPClient: memory.Client(), OnPingReceived: func(context.Context, []byte) bool { pings <- true; return false },
		})
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = conn.CloseNow() }()
		conn.CloseRead(t.Context())
		for i := range 10 {
			select {
			case <-pings:
			case <-time.After(29 * time.Second):
				t.Fatalf("the socket fell silent after %d pings", i)
			}
		}
	})
}
