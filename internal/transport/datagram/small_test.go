package datagram

import (
	"testing"
	"time"
)

func TestAPathThatBeginsToLoseOrdinaryPacketsLosesNoMessage(t *testing.T) {
	for _, mtu := range []int{576, 1000} {
		simulate(t, 2, func(t *testing.T, n *fakeNetwork) {
			n.traffic(time.Second)
			n.locked(func() { n.pathMTU = mtu })
			n.push(t)
			n.traffic(10 * time.Second)
			n.push(t)
			n.locked(func() { n.pathMTU = 0 })
			if n.traffic(5 * time.Second); n.push(t) <= smallPacket {
				t.Error("ordinary packets have not come back")
			}
		})
	}
}

func TestAnOldPeerIsSentNoSmallPackets(t *testing.T) {
	s := session{prober: prober{lostInARow: narrowAfter}}
	m := &Message{Data: content(3000)}
	if s.gaugeFor(m) != small {
		t.Error("a narrow path does not get small packets")
	}
	if s.oldPeer = true; s.gaugeFor(m) != ordinary {
		t.Error("an old peer gets them")
	}
}
