package daemon

import (
	"context"
	"log/slog"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"kestrel/chain"
	"kestrel/internal/node/monitor"
	"kestrel/internal/node/rpc"
	"kestrel/internal/wait"
)

const (
	// haltAfter is how long without a new final block makes a stale node speak of a halt.
	haltAfter = 3 * chain.SlotDuration
	// pauseAfter is how late a sample must be, for the process to say that it was paused.
	pauseAfter = 500 * time.Millisecond
	// newReasonAfter is how soon a node that is still in trouble may log another reason.
	newReasonAfter = 10 * time.Second
)

// A trouble is a way of not being current, and the message that reports it.
type trouble string

const (
	starting trouble = "this node has not caught up since it started"
	stale    trouble = "this node is not current, though blocks still become final"
	halted   trouble = "no new final block: the chain has halted, or this node is cut off from it"
)

// progress logs when the node stops being current, why, and when that ends.
type progress struct {
	log *slog.Logger
	// explain returns the role's own attributes for a line about trouble.
	explain func() []any
	paused  prometheus.Counter
	// finalAt is when final last changed.
	finalAt atomic.Pointer[time.Time]
	// madeAt is when the latest final block was made, or nil if there is none.
	madeAt atomic.Pointer[time.Time]

	final               uint64
	sampledAt, loggedAt time.Time
	tracker             monitor.Tracker[trouble]
	reason              string
}

func newProgress(log *slog.Logger, explain func() []any, registry *prometheus.Registry) *progress {
	p, register := &progress{log: log, explain: explain, sampledAt: time.Now()}, promauto.With(registry)
	p.finalAt.Store(new(time.Now()))
	p.paused = register.NewCounter(prometheus.CounterOpts{
		Name: "kestrel_paused_seconds_total", Help: "Time in which the whole process did not run, in pauses of over half a second.",
	})
	register.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "kestrel_final_block_age_seconds", Help: "The age of this node's latest final block, or NaN if it has none.",
	}, p.finalAge)
	return p
}

func (p *progress) finalAge() float64 {
	if at := p.madeAt.Load(); at != nil {
		return time.Since(*at).Seconds()
	}
	return math.NaN()
}

// date follows observe. Only a current node learns of a block as it is made. Any other goes by the block's slot, and so by its host's clock.
func (p *progress) date(health rpc.Health, final *chain.Header) {
	at := p.finalAt.Load()
	if end := (final.Slot + 1).Start(); final.Block == 0 {
		at = nil
	} else if (health.Stale || !health.CaughtUp) && end.Before(*at) {
		at = &end
	}
	p.madeAt.Store(at)
}

// reportProgress runs until the context ends. It is silent while reportFork or reportEpochs says what has stopped the node.
func (d *Shell) reportProgress(ctx context.Context, p *progress, node rpc.Node) {
	for wait.For(ctx, monitor.Interval) {
		if d.chain.Forks().Open() == nil && d.chain.Epochs.Obstacle() == nil {
			health, final := node.Health(), d.chain.Tips().Final
			p.observe(time.Now(), health, final.Block)
			p.date(health, &final)
		} else {
			p.sampledAt = time.Now()
		}
	}
}

func (p *progress) observe(now time.Time, health rpc.Health, final uint64) {
	if pause := now.Sub(p.sampledAt) - monitor.Interval; pause > pauseAfter {
		p.paused.Add(pause.Seconds())
		p.log.Warn("this process did not run for a while: it was paused, or its host was short of CPU or memory", "for", pause.Round(monitor.Interval/2))
	}
	if p.sampledAt = now; final != p.final {
		p.final = final
		p.finalAt.Store(&now)
	}
	var state trouble
	switch {
	case !health.CaughtUp:
		state = starting
	case health.Stale && now.Sub(*p.finalAt.Load()) > haltAfter:
		state = halted
	case health.Stale:
		state = stale
	}
	before, quiet := p.tracker.Reported, now.Sub(p.loggedAt)
	changed := p.tracker.Observe(now, state)
	facts := []any{"for", p.tracker.Lasted(), "final_block", final}
	if p.tracker.Episodes > 1 {
		facts = append(facts, "episodes", p.tracker.Episodes)
	}
	switch {
	case changed && state == "" && before == halted:
		p.log.Info("blocks become final again, and this node is current", facts...)
	case changed && state == "":
		p.log.Info("this node is current", facts...)
	case state == "" || p.tracker.Reported == "":
	case changed || quiet >= monitor.Reminder || health.Reason != p.reason && quiet >= newReasonAfter:
		level := slog.LevelWarn
		if state == halted {
			level = slog.LevelError
		}
		p.loggedAt, p.reason = now, health.Reason
		p.log.Log(context.Background(), level, string(state), slices.Concat([]any{"reason", health.Reason}, facts, p.explain())...)
	}
}
