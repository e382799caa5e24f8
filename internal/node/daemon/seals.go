package daemon

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"

	"kestrel/internal/node/rpc"
	"kestrel/internal/wait"
)

func (d *Shell) sealMetrics() []prometheus.Collector {
	seals := d.chain.Seals()
	gauge := func(name, help string, read func() uint64) prometheus.Collector {
		return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(read()) })
	}
	return []prometheus.Collector{
		gauge("kestrel_unsealed_blocks", "Final blocks that are not sealed. Those of a version without seals do not count.", seals.Unsealed),
		gauge("kestrel_equivocators", "Keys that the node can prove to have signed for two chains.", func() uint64 { return uint64(len(seals.Culprits())) }),
	}
}

// reportSeals logs each pause in the sealing, and each key that has signed for two chains, until the context ends.
func (d *Shell) reportSeals(ctx context.Context, node rpc.Node) {
	seals, log := d.chain.Seals(), d.settings.Log
	for paused, named := false, 0; wait.For(ctx, forkPoll); {
		switch why := seals.Paused(); {
		case node.Health().Stale || paused == (why != ""):
		case paused:
			log.Info("blocks are being sealed again")
			paused = false
		default:
			log.Warn("sealing has paused; blocks still become final", "reason", why)
			paused = true
		}
		for _, culprit := range seals.Culprits()[named:] {
			log.Error("a validator has signed for two chains; 'kestrel evidence collect' saves the proof", "validator", culprit.Validator, "key", culprit.Key)
			named++
		}
	}
}
