package netem

import (
	"context"
	"errors"
	"io"
	"math"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/internal/lab/geo"
)

const ms = time.Millisecond

// onMap runs a test on three sites. v0, v1 and r0 are at site 0, v2 is at site 1, and v3 and r1 are at site 2.
func onMap(t *testing.T, jitterMS float64, test func(n *testNetwork)) {
	path := filepath.Join(t.TempDir(), "network")
	control := must(Create(path, 4, 2, &geo.Map{
		Sites: []string{"a", "b", "c"}, RoundTripsMS: [][]float64{{4, 30, 60}, {30, 4, 50}, {60, 50, 4}}, JitterMS: jitterMS,
		Validators: []int{0, 0, 1, 2}, Clients: []int{0, 0, 2},
	}))
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // for what is still on its way
		test(&testNetwork{control, t, path})
	})
}

// client connects a client to a node at another site, and returns both ends.
func (n *testNetwork) client(clientSite, nodeSite int) (client, node net.Conn) {
	socket, node := net.Pipe()
	dial := n.ClientDialer(func(context.Context, string, string) (net.Conn, error) { return socket, nil }, clientSite, nodeSite)
	client = must(dial(n.t.Context(), "tcp", ""))
	n.t.Cleanup(func() { check(errors.Join(client.Close(), node.Close())) })
	return client, node
}

// timeByte returns how long a byte takes from a writer to its reader.
func timeByte(from io.Writer, to io.Reader) time.Duration {
	start := time.Now()
	var writing sync.WaitGroup
	defer writing.Wait()
	writing.Go(func() { must(from.Write([]byte{1})) })
	must(io.ReadFull(to, []byte{0}))
	return time.Since(start)
}

func TestAMapGivesTheDistancesAndTheJitter(t *testing.T) {
	onMap(t, 0, func(n *testNetwork) {
		for to, want := range map[string]time.Duration{"v1": 2 * ms, "r0": 2 * ms, "v2": 15 * ms, "r1": 30 * ms} {
			if got := timeByte(n.stream("v0", to)); got != want {
				n.t.Errorf("from v0 to %s took %s, want %s", to, got, want)
			}
		}
	})
	onMap(t, 10, func(n *testNetwork) {
		v0 := n.node("v0")
		sender, receiver := n.stream("v0", "v2")
		client, node := n.client(0, 1)
		for name, cross := range map[string]func() time.Duration{
			"a datagram": func() time.Duration { due, _ := v0.Datagram("v2", 1); return time.Until(due) },
			"a stream":   func() time.Duration { return timeByte(sender, receiver) },
			"a client":   func() time.Duration { return timeByte(client, node) },
		} {
			took := make([]time.Duration, 200)
			for i := range took {
				took[i] = cross()
			}
			if least, most := slices.Min(took), slices.Max(took); least < 15*ms || least > 16*ms || most < 19*ms || most > 20*ms {
				n.t.Errorf("%s took from %s to %s, want 15 to 20 ms", name, least, most)
			}
		}
	})
}

func TestAClientAtAnotherSitePaysForTheDistanceAndForNoFaultBetweenNodes(t *testing.T) {
	onMap(t, 0, func(n *testNetwork) {
		v3 := []string{"v3"}
		check(errors.Join(n.Delay(v3, time.Second), n.Mute(v3), n.Throttle(v3, 0.001), n.Squeeze(1, 0.001)))
		start := time.Now()
		client, node := n.client(0, 2)
		if dial, there, back := time.Since(start), timeByte(client, node), timeByte(node, client); dial != 60*ms || there != 30*ms || back != 30*ms {
			n.t.Errorf("the dial took %s, the way there %s, and the way back %s", dial, there, back)
		}
		start = time.Now()
		must(node.Write([]byte("last words")))
		check(node.Close())
		if heard := string(must(io.ReadAll(client))); heard != "last words" || time.Since(start) != 30*ms {
			n.t.Errorf("the client heard %q and the close after %s", heard, time.Since(start))
		}
	})
}

// Each node maps the file for itself, as its process would.
func TestAllOfASitesNodesAndClientsShareItsSqueezedLink(t *testing.T) {
	for _, outwards := range []bool{true, false} {
		onMap(t, 0, func(n *testNetwork) {
			check(n.Squeeze(0, 12))
			between := func(inside, outside string) (from, to string) {
				if outwards {
					return inside, outside
				}
				return outside, inside
			}
			busyBetween := func(inside, outside net.Conn) *meter {
				if outwards {
					return busy(inside, outside)
				}
				return busy(outside, inside)
			}
			stranger, nodeInside := n.client(2, 0)
			from, to := between("v1", "v2")
			// The datagrams take 2.084 Mbit/s, and four streams share the rest.
			const each = (12 - 2.084) / 4 * streamYield
			n.expectMegabits(map[*meter]float64{
				n.busyStream(between("v0", "v3")): each, n.busyStream(between("r0", "r1")): each,
				busyBetween(n.client(0, 1)): each, busyBetween(nodeInside, stranger): each,
				n.datagrams(from, to, 4*ms): 2,
				// These do not cross the link.
				n.datagrams("v0", "r0", 200*time.Microsecond): 40, n.datagrams("v2", "v3", 200*time.Microsecond): 40,
			})
		})
	}
}

func TestEachDirectionOfASqueezedLinkHasItsOwnLimitUntilItEnds(t *testing.T) {
	onMap(t, 0, func(n *testNetwork) {
		out, in := n.datagrams("v0", "v2", 400*time.Microsecond), n.datagrams("v3", "r0", 400*time.Microsecond)
		check(errors.Join(n.Squeeze(0, 4), n.Squeeze(0, 10)))
		n.expectMegabits(map[*meter]float64{out: 4 * datagramYield, in: 4 * datagramYield})
		check(n.Unsqueeze(0, 4))
		n.expectMegabits(map[*meter]float64{out: 10 * datagramYield, in: 10 * datagramYield})
		check(n.Unsqueeze(0, 10))
		n.expectMegabits(map[*meter]float64{out: 20, in: 20})
	})
}

func TestASqueezedLinkQueues100msForEverybodyTogether(t *testing.T) {
	onMap(t, 0, func(n *testNetwork) {
		check(n.Squeeze(0, 1514*8/1000.0)) // a packet each millisecond
		client, node := n.client(0, 1)
		go func() { _, _ = io.Copy(io.Discard, node) }()
		stream, _ := n.stream("r0", "v3")
		start := time.Now()
		must(client.Write(make([]byte, 40*maxSegment)))
		must(stream.Write(make([]byte, 40*maxSegment)))
		// 80 ms of the queue are taken. Datagrams wait behind that, and once they have had their half of the link, are lost.
		var takes []time.Duration
		for v0, ok := n.node("v0"), true; ok && len(takes) < 1000; {
			var due time.Time
			if due, ok = v0.Datagram("v2", maxFrame-datagramHeader); ok {
				takes = append(takes, (due.Sub(start) - 15*ms).Round(ms))
			}
		}
		if time.Since(start) != 0 || len(takes) != 50 || takes[0] != 81*ms || slices.Max(takes) != 101*ms {
			n.t.Errorf("after %s, datagrams were queued for %v", time.Since(start), takes)
		}
		// The link is now taken for 130 ms, so the sender of 10 more packets waits for 40.
		must(client.Write(make([]byte, 10*maxSegment)))
		if got := time.Since(start); math.Abs(float64(got-40*ms)) > float64(ms) {
			n.t.Errorf("the client's write returned after %s, want 40 ms", got)
		}
	})
}

// oneConn is a listener with one connection to give.
type oneConn struct {
	net.Listener
	conn net.Conn
}

func (l oneConn) Accept() (net.Conn, error) { return l.conn, nil }

func TestAllThatASlowNodeSendsArrivesLater(t *testing.T) {
	onMap(t, 0, func(n *testNetwork) {
		r0 := []string{"r0"}
		client, socket := net.Pipe()
		node := must(n.node("r0").Listener(oneConn{conn: socket}).Accept())
		check(n.Slow(r0, 400*ms))
		for what, c := range map[string]struct{ got, want time.Duration }{
			"to a client": {timeByte(node, client), 400 * ms}, "from a client": {timeByte(client, node), 0},
			"to a node": {timeByte(n.stream("r0", "r1")), 430 * ms}, "from a node": {timeByte(n.stream("r1", "r0")), 30 * ms},
		} {
			if c.got != c.want {
				n.t.Errorf("%s took %s, want %s", what, c.got, c.want)
			}
		}

		// The writer does not wait, and nothing overtakes what is held when the fault ends, not even a close.
		start := time.Now()
		must(node.Write([]byte("a")))
		must(node.Write([]byte("b")))
		check(n.Slow(r0, -400*ms))
		must(node.Write([]byte("c")))
		check(node.Close())
		if wrote, heard := time.Since(start), string(must(io.ReadAll(client))); wrote != 0 || heard != "abc" || time.Since(start) != 400*ms {
			n.t.Errorf("the node wrote for %s, and the client heard %q after %s", wrote, heard, time.Since(start))
		}
	})
}

// At first a packet takes 10 s. Those who wait for room must not go on waiting for it once the link is wide.
func TestALinkThatWidensLetsItsWaitingSendersThrough(t *testing.T) {
	onMap(t, 0, func(n *testNetwork) {
		const thin = 1514 * 8 / 10e6
		check(n.Squeeze(0, thin))
		client, node := n.client(0, 1)
		flows := []*meter{n.busyStream("v0", "v2"), n.busyStream("r0", "v3"), busy(client, node)}
		time.Sleep(time.Second)
		check(errors.Join(n.Unsqueeze(0, thin), n.Squeeze(0, 10)))
		time.Sleep(300 * ms)
		for i, flow := range flows {
			if flow.Load() < 10*maxSegment {
				n.t.Errorf("flow %d has carried %d bytes", i, flow.Load())
			}
		}
	})
}
