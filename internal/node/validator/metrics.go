package validator

import (
	"github.com/prometheus/client_golang/prometheus"

	"kestrel/internal/protocol/consensus"
	"kestrel/internal/protocol/env"
	"kestrel/internal/protocol/recovery"
)

// register exposes what only a validator knows. The API server adds what every node does.
func (n *node) register(registry *prometheus.Registry) {
	registry.MustRegister(peerMetrics{n.mesh, &n.peers})
	n.syncs.Register(registry)
	gauge := func(name, help string, value func(consensus.View) float64) {
		registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Namespace: "kestrel", Name: name, Help: help},
			func() float64 { return value(*n.currentView()) }))
	}
	counter := func(name, help string, value func(env.Counts) uint64) {
		registry.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{Namespace: "kestrel", Name: name, Help: help},
			func() float64 { return float64(value(n.currentView().Counts)) }))
	}
	gauge("live_peers", "Other validators that are in touch, both ways, and can vote now. It is 0 while this one cannot.",
		func(v consensus.View) float64 { return float64(n.peers.latest().fellowVoters(v)) })
	gauge("validators", "How many validators the chain has now.",
		func(consensus.View) float64 { return float64(n.replica.Network().Members()) })
	gauge("validator", "This validator's number, by which the others' logs and metrics name it.",
		func(consensus.View) float64 { return float64(n.self) })
	gauge("rejoin_witnesses_missing", "How many more validators this one must hear from before it may vote.",
		func(v consensus.View) float64 { return float64(v.Wait.Missing) })
	for _, reason := range recovery.Reasons {
		options := prometheus.GaugeOpts{Namespace: "kestrel", Name: "rejoin_wait", Help: "1 for the reason why this validator may not vote yet.", ConstLabels: prometheus.Labels{"reason": string(reason)}}
		registry.MustRegister(prometheus.NewGaugeFunc(options, func() float64 {
			if n.currentView().Wait.Because == reason {
				return 1
			}
			return 0
		}))
	}
	gauge("clock_error_seconds", "How far this host's wall clock is ahead of chain time.",
		func(v consensus.View) float64 { return n.clockError(v).Seconds() })
	gauge("stalled_share", "The share of the last few seconds in which this process got no processor.",
		func(v consensus.View) float64 { return float64(v.LostPercent) / 100 })
	gauge("shedding", "1 while this validator's processors are too slow for the load, so that it follows by receipts and does not vote.",
		func(v consensus.View) float64 {
			if v.Sheds {
				return 1
			}
			return 0
		})
	gauge("round", "The current round.",
		func(v consensus.View) float64 { return float64(v.Term.Round()) })
	gauge("backlog_seconds", "How long the waiting work will take at the validators that the chain depends on, where payments are limited from 0.15 on. It is this one's own backlog, or how far it trails, if that is worse.",
		func(v consensus.View) float64 { return max(v.Load.Backlog, v.Load.OwnBacklog, v.Load.Behind).Seconds() })
	gauge("lateness_seconds", "How late sub-blocks arrive there, or here if that is worse. Payments are limited from 0.09 on.",
		func(v consensus.View) float64 { return v.Load.Received.Lateness.Seconds() })
	gauge("throughput", "Payments a second that those validators are getting through.",
		func(v consensus.View) float64 { return v.Load.Throughput })
	gauge("lane_delay_seconds", "How late this lane's own sub-blocks reach them.",
		func(v consensus.View) float64 { return v.Load.Sent.Lateness.Seconds() })
	gauge("link_capacity", "This lane's payments a second that probes show room for on its link. It is 0 on a thin or full link, where bursts must wait.",
		func(v consensus.View) float64 { return v.Load.LinkCapacity })
	gauge("lane_limit", "Payments a second that this lane admits under overload, or 0 without a limit.",
		func(consensus.View) float64 { return n.door.Limit() })
	gauge("evidence", "Proofs held that a validator signed two conflicting things.",
		func(consensus.View) float64 { return float64(len(n.Evidence())) })
	counter("proposed_partials_total", "Partial blocks that this validator proposed.",
		func(c env.Counts) uint64 { return c.Proposed })
	counter("failovers_total", "Times that this validator campaigned to replace a lost proposer.",
		func(c env.Counts) uint64 { return c.Failovers })
	counter("revoked_partials_total", "Partial blocks that this validator had shown, and has revoked.",
		func(c env.Counts) uint64 { return c.Revoked })
	counter("fetched_partials_total", "Partial blocks taken on a certificate while catching up.",
		func(c env.Counts) uint64 { return c.Fetched })
	counter("executed_ahead_total", "Payments that had been executed before their partial block came.",
		func(c env.Counts) uint64 { return c.Ahead })
	counter("repairs_total", "Requests for a sub-block that had not arrived.",
		func(c env.Counts) uint64 { return c.Repairs })
	counter("rejected_messages_total", "Messages from peers that no honest validator sends.",
		func(c env.Counts) uint64 { return c.Rejected })
}
