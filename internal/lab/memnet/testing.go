package memnet

import (
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"runtime/debug"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/internal/lab/chance"
)

// Test is synctest.Test for a test of nodes, which it runs in parallel with others.
//
// The virtual clock starts just after the real time, and not in 2000, so the client's uptime is not negative.
// The point of a slot at which it starts is drawn by package chance. A panic in the test's goroutine fails only that test.
// When the test has cleaned up, the clock runs on until timeouts have ended what was left.
// A goroutine that is still there then has leaked, and fails the test.
func Test(t *testing.T, test func(t *testing.T)) {
	t.Helper()
	if os.Getenv(RealClock) != "" {
		t.Skip("it needs the virtual clock, so it runs without " + RealClock)
	}
	t.Parallel()
	now := time.Now().Truncate(time.Second).Add(time.Second + time.Duration(chance.For(t).Int64N(int64(time.Second))))
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(now))
		t.Cleanup(func() { time.Sleep(2 * time.Minute) })
		defer FailOnPanic(t)
		test(t)
	})
}

// Run is t.Run for a subtest under Test. A test that is itself under Test can have no subtests.
func Run(t *testing.T, name string, test func(t *testing.T)) {
	t.Helper()
	t.Run(name, func(t *testing.T) { Test(t, test) })
}

// RealClock names the environment variable that moves the tests under TestOnEitherClock to the real clock,
// and leaves out those under Test. scripts/test sets it for a second run of the index's tests.
const RealClock = "KESTREL_TEST_REAL_CLOCK"

// TestOnEitherClock is Test with a new network. If RealClock is set, it runs the test on the real clock instead, and
// gives it nil for a network. Work takes no time on the virtual clock, so only the real one interrupts it with timers.
func TestOnEitherClock(t *testing.T, test func(*testing.T, *Net)) {
	t.Helper()
	if os.Getenv(RealClock) == "" {
		Test(t, func(t *testing.T) { test(t, New()) })
		return
	}
	t.Parallel()
	defer FailOnPanic(t)
	test(t, nil)
}

// FailOnPanic is for a test to defer. It fails that test, where a panic would end the package's other tests too.
func FailOnPanic(t *testing.T) {
	if cause := recover(); cause != nil {
		t.Errorf("panic: %v\n%s", cause, debug.Stack())
	}
}

// Listener listens on a new port.
func (n *Net) Listener() net.Listener {
	listener, err := n.Listen("127.0.0.1:0")
	if err != nil {
		panic(err)
	}
	return listener
}

// UnstartedServer is httptest.NewUnstartedServer on this network.
func (n *Net) UnstartedServer(handler http.Handler) *httptest.Server {
	return &httptest.Server{Listener: n.Listener(), Config: &http.Server{Handler: handler}}
}

// Server is httptest.NewServer on this network. Reach it with Client, and not with the server's own.
func (n *Net) Server(handler http.Handler) *httptest.Server {
	server := n.UnstartedServer(handler)
	server.Start()
	return server
}

// Client returns the HTTP client for this network. It reuses connections, as http.DefaultClient does.
func (n *Net) Client() *http.Client { return n.client }
