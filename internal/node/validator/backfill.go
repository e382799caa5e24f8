package validator

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kestrel/chain"
	"kestrel/internal/node/backfill"
	"kestrel/internal/protocol/consensus"
	"kestrel/internal/state/replica"
)

// idleBacklog is the longest that work may wait at the validators while old history is being moved.
const idleBacklog = 50 * time.Millisecond

func (n *node) newBackfill() *backfill.Backfill {
	n.daemon.Metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "kestrel_missing_blocks", Help: "At most so many old blocks are still to be fetched, after a snapshot or a long absence.",
	}, func() float64 { return float64(n.replica.Missing()) }))
	return backfill.New(backfill.Config{Store: n.store, Replica: n.replica, Host: n, Log: n.Log})
}

// SendBulk implements backfill.Host.
func (n *node) SendBulk(to chain.Validator, message []byte) { n.Send(to, consensus.Bulk, message) }

// Live implements backfill.Host.
func (n *node) Live(peer chain.Validator) bool { return n.currentView().Live[peer] }

// Idle implements backfill.Host.
func (n *node) Idle() bool {
	view := n.currentView()
	return n.steady() < view.FreshUntil && max(view.Load.Backlog, view.Load.Received.Lateness) < idleBacklog
}

// Mend implements backfill.Host. The rows go to the disk with the core's next commit.
func (n *node) Mend(mend *replica.Mend) bool {
	applied := make(chan bool, 1)
	n.post(func() { applied <- n.core.Replica.Mend(mend) })
	select {
	case ok := <-applied:
		return ok
	case <-n.done:
		return false
	}
}
