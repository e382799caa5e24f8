package netem

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/internal/lab/geo"
	"kestrel/internal/transport"
)

// A testNetwork has five validators, one in each region. Its time is synctest's.
type testNetwork struct {
	*Control
	t    *testing.T
	path string
}

func inNetwork(t *testing.T, test func(n *testNetwork)) {
	path := filepath.Join(t.TempDir(), "network")
	control := must(Create(path, 5, 0, geo.Regions()))
	synctest.Test(t, func(t *testing.T) { test(&testNetwork{control, t, path}) })
}

func (n *testNetwork) node(name string) *Emulator { return must(Open(transport.OS{}, n.path, name)) }

// A pipe is a one-way socket that, like a real one, has room for what is in flight.
type pipe struct {
	writes chan []byte
	unread bytes.Reader
	closed <-chan struct{}
}

func (p *pipe) Write(data []byte) (int, error) {
	select {
	case p.writes <- bytes.Clone(data):
		return len(data), nil
	case <-p.closed:
		return 0, net.ErrClosed
	}
}

func (p *pipe) Read(data []byte) (int, error) {
	if p.unread.Len() == 0 {
		select {
		case write := <-p.writes:
			p.unread.Reset(write)
		case <-p.closed:
			return 0, io.EOF
		}
	}
	return p.unread.Read(data)
}

func (p *pipe) Close() error { return nil }

func (n *testNetwork) stream(from, to string) (io.Writer, io.Reader) {
	socket := &pipe{writes: make(chan []byte, 1024), closed: n.t.Context().Done()}
	sender, receiver := must(n.node(from).Wrap(socket, to)), must(n.node(to).Wrap(socket, from))
	n.t.Cleanup(func() { check(errors.Join(sender.Close(), receiver.Close())) })
	return sender, receiver
}

// A meter counts the bytes of a flow.
type meter struct{ atomic.Int64 }

func (m *meter) Write(data []byte) (int, error) {
	m.Add(int64(len(data)))
	return len(data), nil
}

// busyStream sends as fast as it may, and counts what arrives.
func (n *testNetwork) busyStream(from, to string) *meter { return busy(n.stream(from, to)) }

func busy(sender io.Writer, receiver io.Reader) *meter {
	arrived := new(meter)
	go func() {
		for err := error(nil); err == nil; {
			_, err = sender.Write(make([]byte, 1<<20))
		}
	}()
	go func() { _, _ = io.Copy(arrived, receiver) }()
	return arrived
}

// datagrams sends 1,000 bytes at each interval, and counts what is not lost.
func (n *testNetwork) datagrams(from, to string, interval time.Duration) *meter {
	sender, arrived := n.node(from), new(meter)
	go func() {
		for tick := time.Tick(interval); ; {
			if due, ok := sender.Datagram(to, 1000); ok {
				arrived.Add(1000)
				if takes := time.Until(due); takes > queueLimit+45*time.Millisecond {
					n.t.Errorf("a datagram takes %s", takes)
					return
				}
			}
			select {
			case <-tick:
			case <-n.t.Context().Done():
				return
			}
		}
	}()
	return arrived
}

// expectMegabits measures flows for some seconds, once the queues have filled.
func (n *testNetwork) expectMegabits(want map[*meter]float64) {
	n.t.Helper()
	time.Sleep(time.Second)
	for flow := range want {
		flow.Store(0)
	}
	time.Sleep(4 * time.Second)
	for flow, want := range want {
		if got := float64(flow.Load()) * 8 / 4e6; math.Abs(got-want) > want/50 {
			n.t.Errorf("a flow carried %.2f Mbit/s, want %.2f", got, want)
		}
	}
}

// The shares of a link that are left for payload.
const (
	streamYield   = 1448.0 / 1514
	datagramYield = 1000.0 / 1042
)

func TestAThrottleIsSharedByAllOfANodesStreams(t *testing.T) {
	const half = 5 * streamYield
	inNetwork(t, func(n *testNetwork) {
		check(n.Throttle([]string{"v0"}, 10))
		n.expectMegabits(map[*meter]float64{n.busyStream("v0", "v1"): half, n.busyStream("v0", "v4"): half})
	})
	inNetwork(t, func(n *testNetwork) {
		check(n.Throttle([]string{"v0"}, 10))
		n.expectMegabits(map[*meter]float64{n.busyStream("v1", "v0"): half, n.busyStream("v4", "v0"): half})
	})
}

func TestAThinReceiverDoesNotHoldUpTheSendersOtherLinks(t *testing.T) {
	inNetwork(t, func(n *testNetwork) {
		check(n.Throttle([]string{"v0"}, 10))
		check(n.Throttle([]string{"v1"}, 1))
		n.expectMegabits(map[*meter]float64{n.busyStream("v0", "v1"): streamYield, n.busyStream("v0", "v2"): 9 * streamYield})
	})
}

func TestStreamsAndDatagramsDoNotStarveEachOther(t *testing.T) {
	for interval, share := range map[time.Duration]float64{8 * time.Millisecond: 1.042, 200 * time.Microsecond: 5} {
		inNetwork(t, func(n *testNetwork) {
			check(n.Throttle([]string{"v0"}, 10))
			n.expectMegabits(map[*meter]float64{
				n.busyStream("v0", "v1"): (10 - share) * streamYield, n.datagrams("v0", "v2", interval): share * datagramYield,
			})
		})
	}
}

func TestTheLowestThrottleHoldsUntilItEnds(t *testing.T) {
	inNetwork(t, func(n *testNetwork) {
		v0, flow := []string{"v0"}, n.datagrams("v1", "v0", 400*time.Microsecond)
		check(errors.Join(n.Throttle(v0, 4), n.Throttle(v0, 10)))
		n.expectMegabits(map[*meter]float64{flow: 4 * datagramYield})
		check(n.Unthrottle(v0, 4))
		n.expectMegabits(map[*meter]float64{flow: 10 * datagramYield})
		check(n.Unthrottle(v0, 10))
		n.expectMegabits(map[*meter]float64{flow: 20})
	})
}

func TestAStreamsSenderWaitsOnlyBeyondTheQueue(t *testing.T) {
	inNetwork(t, func(n *testNetwork) {
		check(n.Throttle([]string{"v0"}, 1514*8/1000.0)) // a packet each millisecond
		sender, _ := n.stream("v0", "v1")
		start := time.Now()
		for _, want := range []time.Duration{0, 80 * time.Millisecond} {
			must(sender.Write(make([]byte, 90*1448)))
			if got := time.Since(start).Round(time.Millisecond); got != want {
				n.t.Errorf("the write returned after %s, want %s", got, want)
			}
		}
	})
}

func TestLossDropsDatagramsAndStallsStreams(t *testing.T) {
	inNetwork(t, func(n *testNetwork) {
		check(n.AddLoss([]string{"v0"}, 20))
		n.expectMegabits(map[*meter]float64{n.datagrams("v0", "v4", 100*time.Microsecond): 64, n.datagrams("v4", "v0", time.Millisecond): 8})
	})
	inNetwork(t, func(n *testNetwork) {
		check(n.AddLoss([]string{"v0"}, 20))
		sender, receiver := n.stream("v0", "v4")
		took := map[time.Duration]int{}
		for range 2000 {
			start := time.Now()
			must(sender.Write([]byte{1}))
			must(receiver.Read([]byte{0}))
			took[time.Since(start)]++
		}
		// These are 1,600 and 320 on average, and six standard deviations from their bounds.
		if took[40*time.Millisecond] < 1490 || took[120*time.Millisecond] < 220 {
			n.t.Errorf("the packets took %v", took)
		}
	})
}

func TestMuteCutsOneWayAndVanishBoth(t *testing.T) {
	inNetwork(t, func(n *testNetwork) {
		v0 := []string{"v0"}
		for name, fault := range map[string]struct {
			apply, undo func([]string) error
			hears       bool
		}{"mute": {n.Mute, n.Unmute, true}, "vanish": {n.Vanish, n.Reappear, false}} {
			for from, to := range map[string]string{"v0": "v1", "v1": "v0"} {
				passes := to == "v0" && fault.hears
				check(errors.Join(fault.apply(v0), fault.apply(v0), fault.undo(v0)))
				if _, ok := n.node(from).Datagram(to, 1); ok != passes {
					n.t.Errorf("%s: a datagram from %s passed: %t", name, from, ok)
				}
				ctx, cancel := context.WithTimeout(n.t.Context(), time.Second)
				if n.node(from).Handshake(ctx, to, 1) == nil {
					n.t.Errorf("%s: a dial from %s was answered", name, from)
				}
				cancel()
				start := time.Now()
				time.AfterFunc(time.Second, func() { check(fault.undo(v0)) })
				sender, receiver := n.stream(from, to)
				must(sender.Write([]byte{1}))
				must(receiver.Read([]byte{0}))
				if took := time.Since(start); took < time.Second != passes {
					n.t.Errorf("%s: a byte from %s took %s", name, from, took)
				}
				time.Sleep(2 * time.Second)
			}
		}
	})
}

func TestAVanishedNodeTellsItsClientsNothing(t *testing.T) {
	path, v0 := filepath.Join(t.TempDir(), "network"), []string{"v0"}
	control := must(Create(path, 1, 0, nil))
	listener := must(Open(transport.OS{}, path, "v0")).Listener(must(net.Listen("tcp", "127.0.0.1:0")))
	defer listener.Close()
	dial := func() net.Conn {
		conn := must(net.Dial("tcp", listener.Addr().String()))
		t.Cleanup(func() { _ = conn.Close() })
		return conn
	}
	asking, served := dial(), must(listener.Accept())
	defer served.Close()
	dismissed, closing := dial(), must(listener.Accept())

	check(control.Vanish(v0))
	go func() { _, _ = io.Copy(served, served) }()
	must(asking.Write([]byte{1}))
	check(closing.Close())
	late := dial()
	go func() { check(must(listener.Accept()).Close()) }()
	clients := map[net.Conn]error{asking: nil, dismissed: io.EOF, late: io.EOF}
	for client := range clients {
		check(client.SetDeadline(time.Now().Add(50 * time.Millisecond)))
		if _, err := client.Read([]byte{0}); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("a client heard from the vanished node: %v", err)
		}
	}
	check(control.Reappear(v0))
	for client, want := range clients {
		check(client.SetDeadline(time.Time{}))
		if _, err := client.Read([]byte{0}); !errors.Is(err, want) {
			t.Errorf("afterwards a client got %v, want %v", err, want)
		}
	}
}
