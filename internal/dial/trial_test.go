package dial

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"kestrel/internal/lab/knownissue"
)

// frozenFirst has a name whose first address is frozen, whose second refuses, and whose third is well.
// It returns a function that connects to the name, and says whether that reached the third.
func frozenFirst(t *testing.T) func() (net.Conn, bool) {
	frozen, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = frozen.Close() })
	well := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(well.Close)
	name := t.Name() + ".test:1"
	connections.remember(name, "")
	lookup := func(context.Context, string) ([]string, error) {
		return []string{"127.0.0.1", "127.0.0.2", "127.0.0.3"}, nil
	}
	servers := map[string]string{"127.0.0.1:1": frozen.Addr().String(), "127.0.0.3:1": well.Listener.Addr().String()}
	dial := through(lookup, func(ctx context.Context, network, address string) (net.Conn, error) {
		if servers[address] == "" {
			return nil, errors.New("refused")
		}
		return new(net.Dialer).DialContext(ctx, network, servers[address])
	})
	return func() (net.Conn, bool) {
		conn, err := dial(t.Context(), "tcp", name)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.Close() })
		return conn, conn.RemoteAddr().String() == well.Listener.Addr().String()
	}
}

func TestAFrozenAddressIsPassedOverOnceItsCallerGivesUp(t *testing.T) {
	connect := frozenFirst(t)
	for i := range 3 {
		conn, well := connect()
		if i > 0 && !well {
			t.Fatalf("connection %d is to the frozen server", i)
		} else if well {
			_, _ = io.WriteString(conn, "GET / HTTP/1.0\r\n\r\n")
			_, _ = io.ReadAll(conn)
		}
		_ = conn.Close()
	}
}

func TestAFrozenAddressIsPassedOverWhileItsCallersStillWait(t *testing.T) {
	connect := frozenFirst(t)
	for range 50 {
		if _, well := connect(); well {
			return
		}
		time.Sleep(firstWordPatience / 4)
	}
	t.Fatal("every connection is to the frozen server")
}

func TestKnownIssueAProgramsFirstConnectionIsToAFrozenAddress(t *testing.T) {
	_, well := frozenFirst(t)()
	knownissue.Expect(t, "it reaches the frozen server", !well)
}
