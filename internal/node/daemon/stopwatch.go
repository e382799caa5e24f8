package daemon

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/replica"
)

const (
	// One payment in sampleEvery is timed, drawn at random so that no moment of a slot is favoured.
	sampleEvery = 64
	maxSamples  = 1024
)

// A stopwatch is a node that times a sample of the payments sent through it,
// from their arrival until its own chain shows them at each level.
type stopwatch struct {
	rpc.Node
	blocks   *replica.Blocks
	payments *replica.Payments
	accepted chan sample
	waits    [chain.Final + 1]prometheus.Observer // by level, after one for acceptance
}

type sample struct {
	id       chain.ID
	arrived  time.Time
	lastSlot chain.Slot
	reached  chain.Level
}

func newStopwatch(node rpc.Node, blocks *replica.Blocks, payments *replica.Payments, registry *prometheus.Registry) *stopwatch {
	waits := promauto.With(registry).NewHistogramVec(prometheus.HistogramOpts{
		Name: "kestrel_payment_wait_seconds", Help: "Time from a payment's arrival here until it reaches a level here, for a sample.",
		Buckets: []float64{0.005, 0.01, 0.025, 0.05, 0.1, 0.15, 0.2, 0.25, 0.3, 0.4, 0.5, 0.6, 0.75, 1, 1.5, 3},
	}, []string{"level"})
	s := &stopwatch{Node: node, blocks: blocks, payments: payments, accepted: make(chan sample, maxSamples)}
	s.waits[0] = waits.WithLabelValues(string(api.StateAccepted))
	for level := chain.Provisional; level <= chain.Final; level++ {
		s.waits[level] = waits.WithLabelValues(level.String())
	}
	return s
}

// Submit implements rpc.Node.
func (s *stopwatch) Submit(payment *chain.Payment, reply func(api.Acceptance, *api.Error)) {
	if rand.IntN(sampleEvery) != 0 {
		s.Node.Submit(payment, reply)
		return
	}
	id, arrived := payment.ID, time.Now()
	s.Node.Submit(payment, func(acceptance api.Acceptance, err *api.Error) {
		if err == nil {
			s.waits[0].Observe(time.Since(arrived).Seconds())
			select {
			case s.accepted <- sample{id: id, arrived: arrived, lastSlot: acceptance.LastSlot}:
			default:
			}
		}
		reply(acceptance, err)
	})
}

func (s *stopwatch) run(ctx context.Context) {
	var samples []*sample
	for {
		changed := s.blocks.Changed()
		for len(s.accepted) > 0 && len(samples) < maxSamples {
			samples = append(samples, new(<-s.accepted))
		}
		samples = slices.DeleteFunc(samples, s.look)
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

// look records the levels that a payment has reached since the last look, and reports whether it has ended.
func (s *stopwatch) look(p *sample) (ended bool) {
	answer, err := s.payments.Payment(p.id, p.lastSlot, false)
	for ; p.reached < answer.State.Level(); p.reached++ {
		s.waits[p.reached+1].Observe(time.Since(p.arrived).Seconds())
	}
	return err != nil || p.reached == chain.Final || answer.Scope != ""
}
