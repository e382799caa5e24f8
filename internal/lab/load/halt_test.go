package load

import (
	"testing"
	"time"

	"kestrel/client"
	"kestrel/internal/retry"
)

func TestAShippedWalletWaitsOutAShortHalt(t *testing.T) {
	nodes := newNodes(make([]Endpoint, 2), 1)
	for _, n := range nodes {
		n.conns[0].Store(&connection{Conn: new(client.Conn)})
		n.stale.Store(true)
	}
	shipped := &shippedClient{nodes: nodes, advisor: retry.NewAdvisor(len(nodes), 0)}
	w := &pursuit{Course: shipped.advisor.Begin(), client: shipped, latest: &send{state: sendAccepted}} // It does not hedge.
	p, now := &purchase{pursuit: w}, time.Duration(0)
	for w.review(p, now); !p.moving && now < time.Second; w.review(p, now) {
		now += 10 * ms
	}
	if now != 700*ms { // twice a new client's limit for a receipt
		t.Errorf("it sends again after %s", now)
	}
}
