package validator

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"kestrel/chain"
	"kestrel/internal/transport/peer"
)

var (
	peerRoundTrip    = peerMetric("round_trip_seconds", "The recent round trip to a validator, queues included.")
	peerMinRoundTrip = peerMetric("min_round_trip_seconds", "The round trip to a validator without any queue.")
	peerLoss         = peerMetric("loss_ratio", "The share of the datagrams to a validator that were lost lately.")
	peerQueued       = peerMetric("queued_bytes", "Bytes that wait for the live TCP connection to a validator.")
	peerDatagrams    = peerMetric("datagrams", "1 if UDP gets through to a validator and back, or else 0.")
	peerSent         = peerMetric("sent_bytes_total", "Bytes sent to a validator.", "transport")
	peerReceived     = peerMetric("received_bytes_total", "Bytes received from a validator.", "transport")
)

func peerMetric(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("kestrel_peer_"+name, help, append([]string{"peer"}, labels...), nil)
}

// peerMetrics is a prometheus.Collector of the path to each other validator.
type peerMetrics struct {
	mesh   *peer.Mesh
	self   chain.Validator
	epochs interface{ Network() *chain.Network }
}

func (m peerMetrics) Describe(out chan<- *prometheus.Desc) { prometheus.DescribeByCollect(m, out) }

func (m peerMetrics) Collect(out chan<- prometheus.Metric) {
	for _, other := range m.epochs.Network().Voters() {
		if other != m.self {
			m.collect(out, other)
		}
	}
}

func (m peerMetrics) collect(out chan<- prometheus.Metric, other chain.Validator) {
	label, stats, datagrams := strconv.Itoa(int(other)), m.mesh.Stats(other), 0.0
	if stats.Datagrams {
		datagrams = 1
	}
	for metric, value := range map[*prometheus.Desc]float64{
		peerRoundTrip: stats.RoundTrip.Seconds(), peerMinRoundTrip: stats.MinRoundTrip.Seconds(),
		peerLoss: stats.Loss, peerQueued: float64(stats.QueuedBytes), peerDatagrams: datagrams,
	} {
		out <- prometheus.MustNewConstMetric(metric, prometheus.GaugeValue, value, label)
	}
	tcp, udp := m.mesh.Traffic(other)
	for transport, traffic := range map[string]peer.Traffic{"tcp": tcp, "udp": udp} {
		out <- prometheus.MustNewConstMetric(peerSent, prometheus.CounterValue, float64(traffic.Sent), label, transport)
		out <- prometheus.MustNewConstMetric(peerReceived, prometheus.CounterValue, float64(traffic.Received), label, transport)
	}
}
