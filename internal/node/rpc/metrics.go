package rpc

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"kestrel/api"
)

// The counters are looked up once here, and only read from the maps afterwards.
type metrics struct {
	calls   map[string]prometheus.Counter
	errors  map[api.Code]prometheus.Counter
	publish prometheus.Histogram
}

func newMetrics(s *server) *metrics {
	register := promauto.With(s.Metrics)
	counters := func(name, help, label string) *prometheus.CounterVec {
		return register.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{label})
	}
	gauge := func(name, help string, read func() int) {
		register.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(read()) })
	}
	m := &metrics{calls: map[string]prometheus.Counter{}, errors: map[api.Code]prometheus.Counter{}}
	calls := counters("kestrel_rpc_calls_total", "Calls admitted.", "method")
	for name := range methods {
		m.calls[name] = calls.WithLabelValues(name)
	}
	failures := counters("kestrel_rpc_errors_total", "Errors sent to clients.", "reason")
	for code, kind := range api.Kinds {
		m.errors[code] = failures.WithLabelValues(kind.Reason)
	}
	m.publish = register.NewHistogram(prometheus.HistogramOpts{
		Name: "kestrel_rpc_publish_seconds", Help: "Time to queue one event for all live subscriptions.",
		Buckets: prometheus.ExponentialBuckets(0.00025, 2, 10),
	})
	gauge("kestrel_rpc_connections", "Open client connections.", s.connections.count)
	gauge("kestrel_rpc_subscriptions", "Open subscriptions.", func() int { open, _ := s.hub.Held(); return open })
	gauge("kestrel_rpc_waiting_calls", "Calls that wait for a payment.", func() int { return int(s.room.seated.Load()) })
	gauge("kestrel_rpc_ready", "1 while /readyz succeeds.", func() int {
		if health := s.Node.Health(); health.current() {
			return 1
		}
		return 0
	})
	return m
}
