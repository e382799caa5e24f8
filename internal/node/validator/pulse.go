package validator

import (
	"context"
	"time"

	"kestrel/internal/protocol/consensus"
	"kestrel/internal/protocol/health"
)

// pulse shows the other validators that this process is running, while they depend on it.
func (n *node) pulse(ctx context.Context) {
	ticker := time.NewTicker(health.PulseInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			if n.currentView().Pulsing {
				consensus.Pulse(n.replica.Network(), n.self, n)
			}
		}
	}
}
