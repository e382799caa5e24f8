package validator

import (
	"strconv"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"kestrel/internal/protocol/health"
	"kestrel/internal/transport/peer"
)

var (
	peerStateMetric  = peerMetric("state", "1, with a validator's address and what this one makes of it: healthy, or what is wrong.", "address", "state")
	peerUp           = peerMetric("up", "1 if a validator and this one hear each other, or else 0.")
	peerSilence      = peerMetric("silence_seconds", "Time since a validator's last heartbeat, or since this one started.")
	peerLosses       = peerMetric("losses_total", "Times that this validator has lost touch with another.")
	peerReach        = peerMetric("reach_seconds", "How long a validator says that it takes to sync its disk and hear back from a majority.")
	peerBacklog      = peerMetric("backlog_seconds", "How long a validator says that its waiting work will take.")
	peerRoundTrip    = peerMetric("round_trip_seconds", "The quickest round trip of heartbeats to a validator in about the last second.")
	peerMinRoundTrip = peerMetric("min_round_trip_seconds", "The quickest round trip of heartbeats to a validator in the last 10 to 20 minutes.")
	peerLoss         = peerMetric("loss_ratio", "The share of the datagrams to a validator that were lost lately.")
	peerQueued       = peerMetric("queued_bytes", "Bytes that wait for the congestion window or the live TCP connection to a validator.")
	peerDatagrams    = peerMetric("datagrams", "1 if UDP gets through to a validator and back, or else 0.")
	peerSent         = peerMetric("sent_bytes_total", "Bytes sent to a validator.", "transport")
	peerReceived     = peerMetric("received_bytes_total", "Bytes received from a validator.", "transport")
)

func peerMetric(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("kestrel_peer_"+name, help, append([]string{"peer"}, labels...), nil)
}

// peerMetrics is a prometheus.Collector of each other validator, and the path to it.
// What can be measured only while the two are in touch is left out while they are not.
type peerMetrics struct {
	mesh  *peer.Mesh
	watch *peerWatch
}

// Describe describes nothing, since the series come and go.
func (peerMetrics) Describe(chan<- *prometheus.Desc) {}

func (m peerMetrics) Collect(out chan<- prometheus.Metric) {
	for _, p := range m.watch.latest().peers {
		m.collect(out, &p)
	}
}

func (m peerMetrics) collect(out chan<- prometheus.Metric, p *peerSample) {
	emit := func(kind prometheus.ValueType, metric *prometheus.Desc, value float64, labels ...string) {
		out <- prometheus.MustNewConstMetric(metric, kind, value, append([]string{strconv.Itoa(int(p.Validator))}, labels...)...)
	}
	const gauge, counter = prometheus.GaugeValue, prometheus.CounterValue
	stats := m.mesh.Stats(p.Validator)
	emit(gauge, peerStateMetric, 1, strings.ToValidUTF8(p.address, "?"), peerStates[p.state].label)
	emit(gauge, peerUp, oneIf(p.Live))
	emit(gauge, peerSilence, p.Silence.Seconds())
	emit(gauge, peerQueued, float64(stats.QueuedBytes))
	emit(gauge, peerDatagrams, oneIf(stats.Datagrams))
	emit(counter, peerLosses, float64(p.losses))
	tcp, udp := m.mesh.Traffic(p.Validator)
	for transport, traffic := range map[string]peer.Traffic{"tcp": tcp, "udp": udp} {
		emit(counter, peerSent, float64(traffic.Sent), transport)
		emit(counter, peerReceived, float64(traffic.Received), transport)
	}
	if !p.Live {
		return
	}
	emit(gauge, peerRoundTrip, p.RoundTrip.Seconds())
	emit(gauge, peerMinRoundTrip, p.usualRoundTrip.Seconds())
	emit(gauge, peerLoss, stats.Loss)
	emit(gauge, peerBacklog, p.Backlog.Seconds())
	if p.Reach != health.Unreachable {
		emit(gauge, peerReach, p.Reach.Seconds())
	}
}

func oneIf(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}
