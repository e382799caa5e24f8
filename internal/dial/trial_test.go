package dial

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/internal/lab/knownissue"
	"kestrel/internal/wait"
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

// servers has a name with an address for each delay. A server echoes what it reads after its delay, or hangs up if that is negative, and counts the openings.
func servers(t *testing.T, delays ...time.Duration) (_ net.Conn, heard *atomic.Int32) {
	heard = new(atomic.Int32)
	var ips []string
	for i := range delays {
		ips = append(ips, fmt.Sprint("127.0.0.", i))
	}
	connections.remember("node.test:1", "")
	conn, err := through(func(context.Context, string) ([]string, error) { return ips, nil }, func(_ context.Context, _, address string) (net.Conn, error) {
		near, far := net.Pipe()
		go func() {
			defer far.Close()
			opening := make([]byte, 100)
			n, _ := far.Read(opening)
			heard.Add(1)
			if delay := delays[slices.Index(ips, strings.TrimSuffix(address, ":1"))]; delay >= 0 && wait.For(t.Context(), delay) {
				_, _ = io.Copy(far, io.MultiReader(bytes.NewReader(opening[:n]), far))
			}
		}()
		return near, nil
	})(t.Context(), "tcp", "node.test:1")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	return conn, heard
}

func TestAFirstConnectionGetsPastFrozenAddressesIfItsOpeningMayBeRepeated(t *testing.T) {
	const frozen, hello, question = time.Hour, "\x16\x03\x01hello", "GET / HTTP/1.1\r\n\r\n"
	for _, c := range []struct {
		opening string
		delays  []time.Duration
		took    time.Duration
		heard   int32
	}{
		{hello, []time.Duration{0, 0}, 0, 1},
		{hello, []time.Duration{frozen, 0}, time.Second, 2},
		{hello, []time.Duration{-1, -1, 0}, 0, 3},
		{question, []time.Duration{frozen, frozen, 0}, 2 * time.Second, 3},
		{question, []time.Duration{3 * time.Second, frozen}, 3 * time.Second, 2},
		{"POST / HTTP/1.1\r\n\r\n", []time.Duration{frozen, 0}, frozen, 1},
		{"GET / HTTP/1.1\r\nUpgrade: websocket\r\n\r\n", []time.Duration{frozen, 0}, frozen, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			conn, heard := servers(t, c.delays...)
			began := time.Now()
			for _, text := range []string{c.opening, "and more"} {
				echo := make([]byte, len(text))
				_, _ = io.WriteString(conn, text)
				if _, err := io.ReadFull(conn, echo); err != nil || string(echo) != text {
					t.Fatalf("%q came back as %q, %v", text, echo, err)
				}
			}
			if time.Since(began) != c.took || heard.Load() != c.heard {
				t.Errorf("%q with delays of %v took %v, and %d servers heard it", c.opening, c.delays, time.Since(began), heard.Load())
			}
		})
	}
}

func TestADeadlineOutlastsAMoveToAnotherAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, _ := servers(t, time.Hour, 0)
		_ = conn.SetDeadline(time.Now().Add(time.Minute))
		_, _ = io.WriteString(conn, "GET /")
		if echo, err := io.ReadAll(conn); string(echo) != "GET /" || !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("got %q, %v", echo, err)
		}
	})
}

func TestKnownIssueAFirstPostWithoutTLSWaitsForAFrozenAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, _ := servers(t, time.Hour, 0)
		_ = conn.SetDeadline(time.Now().Add(time.Minute))
		_, _ = io.WriteString(conn, "POST /")
		_, err := conn.Read(make([]byte, 1))
		knownissue.Expect(t, "it times out", err != nil)
	})
}
