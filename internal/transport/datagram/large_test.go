package datagram

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"
)

func (s fakeSocket) MTU(netip.AddrPort) (mtu int) {
	s.network.locked(func() { mtu = s.network.hostMTU })
	return mtu
}

// push sends a sub-block amid other traffic, requires it to arrive, and returns the largest packet that node 0 has written meanwhile.
func (n *fakeNetwork) push(t *testing.T) (largest int) {
	t.Helper()
	n.locked(func() { n.packets = nil })
	data := content(30_000)
	n.nodes[0].Path(1).Send(Message{Data: data, Priority: Pushed, Protect: true})
	n.traffic(400 * time.Millisecond)
	if !slices.ContainsFunc(n.take(1), func(got []byte) bool { return bytes.Equal(got, data) }) {
		t.Fatal("the message did not arrive")
	}
	n.locked(func() {
		for _, packet := range n.packets {
			largest = max(largest, len(packet))
		}
	})
	return largest
}

func TestLargePacketsNeedTheHostAndThePath(t *testing.T) {
	for name, c := range map[string]struct {
		hostMTU, pathMTU int
		jumbo            bool
	}{
		"all":            {9000, 9000, true},
		"a small MTU":    {1500, 9000, false},
		"a narrow point": {9000, 1500, false},
	} {
		simulate(t, 2, func(t *testing.T, n *fakeNetwork) {
			n.locked(func() { n.hostMTU, n.pathMTU = c.hostMTU, c.pathMTU })
			n.traffic(30 * time.Second)
			if largest, status := n.push(t), n.nodes[0].Path(1).Status(); largest > MaxPacket != c.jumbo || status.State < Quiet || status.Loss > 0.001 {
				t.Errorf("%s: packets of %d bytes, and %+v", name, largest, status)
			}
		})
	}
}

func TestAPathThatNarrowsLosesNoMessage(t *testing.T) {
	simulate(t, 2, func(t *testing.T, n *fakeNetwork) {
		n.locked(func() { n.hostMTU = 9000 })
		n.traffic(time.Second)
		n.locked(func() { n.pathMTU = 1500 })
		if first, second := n.push(t), n.push(t); first <= MaxPacket || second > MaxPacket {
			t.Errorf("the messages were tried in packets of %d and %d bytes", first, second)
		}
		n.locked(func() { n.pathMTU = 0 })
		if n.traffic(2 * time.Minute); n.push(t) <= MaxPacket {
			t.Error("large packets have not come back")
		}
	})
}
